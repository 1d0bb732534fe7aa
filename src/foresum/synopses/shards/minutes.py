"""Times that are stored only to the minute, and the jobs that cannot tell.

The rest of a minute takes two thirds of a time's bits. So a span that must shed a time keeps it
*coarse*, as the start of each row's minute. That serves a plan which reads the time only through
the terms of `rollups.buckets`, in the chunks where no term changes within a minute.
"""

from collections.abc import Container

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.plan import Plan
from foresum.model.shortcuts import MINUTES
from foresum.model.synopses.rollup import Demand, Footprint
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Column, Layout, Table
from foresum.model.units import chunk_set
from foresum.sql import read_expressions
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.bids import Inquiry
from foresum.synopses.rollups.buckets import TICKS, Term, terms_of
from foresum.synopses.rollups.layout import demand_key, is_time

MINUTE, ENDLESS = 60, 2**62


def floored(times: pa.ChunkedArray) -> pa.Array:
    """Gives the start of each one's minute. Infinities stay as they are."""
    whole = times.combine_chunks()
    ticks = whole.cast(pa.int64()).fill_null(0).to_numpy()
    rests = ticks % (MINUTE * TICKS[whole.type.unit]) * ((ticks > -ENDLESS) & (ticks < ENDLESS))
    return pa.array(ticks - rests, whole.type, mask=whole.is_null().to_numpy(zero_copy_only=False))


def rough_times(engine: Engine, plan: Plan, layout: Layout) -> dict[Column, list[Term]]:
    """Gives the times that the plan only compares, or cuts to whole minutes, with their terms."""
    texts = [plan.filter, *(key.sql for key in plan.keys)]
    texts += [text for each in plan.aggregates for text in (each.argument, each.filter)]
    times, found = [c for c in layout.columns if c.name in plan.columns and is_time(c.type)], {}
    for time in times if times and MINUTES.applies_to(plan) else ():
        written = f"t.{quote(time.name)}"
        own = [text for text in texts if text and written in text]
        trees = read_expressions(engine, own) if own else []
        reads = sum(list(tree.columns()).count(time.name) for tree in trees)
        if written not in plan.joins and reads == sum(text.count(written) for text in own):
            terms = terms_of(engine, trees, time, plan.time_zone)
            if terms is not None and not any(term.grain % MINUTE for term in terms):
                found[time] = terms
    return found


def insisting(table: Table, synopsis: Synopsis | None, columns: Container[str]) -> Demand | None:
    """Gives the demand of a listing or a fragment, which takes from shards only whole times."""
    times = tuple(c.name for c in table.layout.columns if c.name in columns and is_time(c.type))
    if not (times and synopsis and synopsis.shards):
        return None
    footprint = Footprint((), times, (), 0.0, 0.0)
    return Demand(demand_key(table.name, table.layout), (), (), 0.0, (), footprint=footprint)


def cut_chunks(inquiry: Inquiry, time: Column, terms: list[Term]) -> ChunkSet:
    """Gives the chunks in which a comparison may change within a minute."""
    engine, _, table, synopsis, *_ = inquiry
    is_round = (
        t.grain or (t.cutoff and not t.cutoff.micros % (MINUTE * TICKS["us"])) for t in terms
    )
    if not (asked := {term.sql for term, own in zip(terms, is_round, strict=True) if not own}):
        return ChunkSet()
    known = Summaries(table.layout, synopsis.summaries)
    if not ((least := known.name("min", time.name)) and (most := known.name("max", time.name))):
        return table.everything
    rows = f"SELECT CAST(value AS {time.type}) AS {quote(time.name)} FROM _ends"
    selected = ", ".join(f"{sql} AS x{i}" for i, sql in enumerate(sorted(asked)))
    try:
        ends = pa.concat_arrays([floored(known.table[least]), known.table[most].combine_chunks()])
        found = engine.query(
            f"SELECT {selected} FROM ({rows}) AS t", _ends=pa.table({"value": ends})
        )
    except (QueryError, pa.ArrowException):  # such as a term that fails outside its CASE
        return table.everything
    count = len(table.ids)
    changes = [pc.not_equal(x[:count], x[count:]).fill_null(True).to_numpy() for x in found.columns]
    return chunk_set(table.ids[np.logical_or.reduce(changes)])
