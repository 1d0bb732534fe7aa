"""The stored form of a shard, and the compiled loop that reads it.

    facts = segments.write(path, rows, chunks, columns, "user_id", {"country": 0.3})
    shelf, meter = segments.shelf_of(engine, path.parent, generation), segments.Meter()
    query = segments.Query(plan, layout, spans, chunks)
    state = segments.ShardScan(engine, shelf, query, shards, meter).state(shards)

| Modules | Job |
| --- | --- |
| `writing`, `forms`, `coding`, `dictionaries` | Values become small codes. |
| `tree`, `pages`, `file` | Rows are sorted into leaves, and packed. |
| `shelf`, `keys` | A process keeps segments open, and numbers each shard's keys. |
| `programs` | A planner translates a plan into formulas. |
| `assembly`, `conditions`, `tabulating`, `lowering` | Formulas become tests and instructions. |
| `totalling`, `grouping`, `measures`, `pairs` | Groups and totals are set up, and become state. |
| `sparing` | Leaves that add nothing to the answer are left out. |
| `machine`, `loop`, `selecting`, `fetching` | The compiled loop chooses rows, and reads them. |
| `computing`, `adding`, `extremes` | It then computes values, and totals them. |
| `scanning`, `decoding` | The loop's declined plans go to the kernel or DuckDB, as rows. |
"""

from foresum.synopses.shards.segments import keys, loop, pages, pairs
from foresum.synopses.shards.segments.assembly import Meter
from foresum.synopses.shards.segments.decoding import merge, read
from foresum.synopses.shards.segments.file import Damaged, Segment, check
from foresum.synopses.shards.segments.programs import serves, translate
from foresum.synopses.shards.segments.scanning import Query, ShardScan
from foresum.synopses.shards.segments.shelf import Lacking, Shelf, shelf_of
from foresum.synopses.shards.segments.writing import can_store, write

COMPILED = tuple(each.__name__ for each in (loop, pages, pairs, keys))
"""A read would wait for the compiler until these modules are loaded."""

__all__ = [
    "COMPILED",
    "Damaged",
    "Lacking",
    "Meter",
    "Query",
    "Segment",
    "ShardScan",
    "Shelf",
    "can_store",
    "check",
    "merge",
    "read",
    "serves",
    "shelf_of",
    "translate",
    "write",
]
