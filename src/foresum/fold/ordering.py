"""Very many groups that need each other: under a LIMIT, an ORDER BY, a window or an outer query.

Each partition first drops the groups that cannot be in the answer, which leaves N for a top N.
Where all that remains is to sort, it puts the rest in order of DuckDB's own sort key and marks
some of those keys. The marks cut the order into ranges of about equal size, each sorted by one
worker. Anything else is done by one worker, in DuckDB, which spills.
"""

from collections.abc import Iterable, Iterator

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.answer import Lookups, order_sql, order_terms, rows_sql, typed_groups
from foresum.fold.blocks import ORDER
from foresum.fold.rollup import group_types
from foresum.fold.values import groups_of
from foresum.model.plan import Plan

_MARKS = 32
"""For each load of groups."""
_STREAMED_ROWS = 200_000


def contenders(engine: Engine, plan: Plan, totals: pa.Table) -> pa.Table:
    """The totals of the groups that could be in the answer."""
    most = (plan.limit or 0) + plan.offset
    is_cut = plan.limit is not None and not plan.has_windows and most < len(totals)
    if not (is_cut or plan.having):
        return totals
    cut = f"{order_sql(plan)} LIMIT {most}" if is_cut else ""
    relation = typed_groups(plan, "_groups")
    sql = f"SELECT _row FROM {relation} AS groups WHERE {plan.having or 'true'} {cut}"
    groups = groups_of(plan, totals, is_transient=True)
    numbered = groups.append_column("_row", pa.arange(0, len(groups)))
    return totals.take(engine.query(sql, _groups=numbered)[0])


def in_order(engine: Engine, plan: Plan, groups: pa.Table) -> tuple[pa.Table, list[bytes]]:
    """If the answer can be sorted in ranges: the groups sorted, with their keys, and the marks."""
    if plan.limit is not None or plan.offset or plan.has_windows or not len(groups):
        return groups, []
    terms, relation = order_terms(plan), f"{typed_groups(plan, '_groups')} AS groups"
    values = f"SELECT {', '.join(sql for sql, _ in terms)} FROM {relation}"
    kinds = [column.type for column in engine.describe(values, _groups=groups)]
    if not terms or any(word in f"{values} {kinds}".upper() for word in ("COLLATE", "INTERVAL")):
        return groups, []  # a sort key tells apart some values of these that ORDER BY does not
    key = f"create_sort_key({', '.join(f'{sql}, {way!r}' for sql, way in terms)})"
    numbered = groups.append_column("_row", pa.arange(0, len(groups)))
    order = engine.query(f"SELECT {key}, _row FROM {relation} ORDER BY 1", _groups=numbered)
    marks = order[0].take(pa.arange(0, len(order), len(order) // _MARKS + 1))
    return groups.take(order[1]).append_column(ORDER, order[0]), marks.to_pylist()


def answer_rows(
    engine: Engine, plan: Plan, parts: Iterable[pa.Table], blank: pa.Table, lookups: Lookups
) -> Iterator[pa.Table]:
    """The rows that these groups give, in order, and in at least one piece."""
    try:
        typed = typed_groups(plan, "_part")
        engine.execute(f"CREATE OR REPLACE TABLE _groups AS FROM {typed}", _part=blank)
        for part in parts:
            engine.execute(f"INSERT INTO _groups FROM {typed}", _part=part)
        if plan.has_windows and (names := ", ".join(group_types(plan))):
            # A window adds floats in the order that it meets them.
            engine.execute(f"CREATE OR REPLACE TABLE _groups AS FROM _groups ORDER BY {names}")
        yield from engine.stream(rows_sql(plan), _STREAMED_ROWS, **lookups)
    finally:
        engine.execute("DROP TABLE IF EXISTS _groups")
