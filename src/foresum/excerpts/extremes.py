"""A chunk's most extreme rows in some columns.

Rows are kept if they lie strictly beyond the *edge*, so no other row of the chunk is more extreme
than that. A null edge means that no other row has a value. A chunk with no rows here, as when its
top values are all alike, has no edge, and its summaries say as much.
"""

import math

import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.excerpts.layout import select_sql
from foresum.model.excerpt import EDGE, Extremes
from foresum.model.table import Chunk, Layout
from foresum.scan.source import ChunkSource

MOST_ROWS = 100_000
"""Of one chunk, in one view."""


def derive(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, views: list[Extremes]
) -> list[list[pa.Table] | None]:
    """One pass over the ranked columns finds all edges, and a second takes the rows."""
    columns = list(dict.fromkeys(column for view in views for column in view.columns))
    edges, tests = [], []
    for i, view in enumerate(views):
        value, place = f"t.{quote(view.column)}", rows_of(view, chunk) + 1
        edges.append(f"{view.end}({value}, {place})[{place}] AS e{i}")
        edge = f"(SELECT e{i} FROM _edges)"
        is_beyond = f"{value} {'>' if view.end == 'max' else '<'} {edge}"
        tests.append(f"({value} IS NOT NULL AND ({is_beyond}) IS NOT FALSE)")
    select = [*select_sql(columns), *(f"{test} AS {quote(EDGE)}" for test in tests)]
    with source.open(engine, layout, [chunk], [column.name for column in columns]) as rows:
        found = engine.query(f"SELECT {', '.join(edges)} FROM {rows.sql} AS t", **rows.tables)
        sql = f"SELECT {', '.join(select)} FROM {rows.sql} AS t WHERE {' OR '.join(tests)}"
        kept = engine.query(sql, **rows.tables, _edges=found)
    tables: list[list[pa.Table] | None] = []
    for i, view in enumerate(views):
        own = kept.select([*(column.name for column in view.columns), "_chunk"])
        own = own.filter(pc.fill_null(kept[len(columns) + 1 + i], False))
        tables.append([own.append_column(EDGE, pa.repeat(found[i][0], len(own)))])
    return tables


def rows_of(view: Extremes, chunk: Chunk) -> int:
    return min(math.ceil(view.rows_a_byte * chunk.size), MOST_ROWS)
