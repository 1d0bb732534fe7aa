"""Very many groups that need each other: under a LIMIT, an ORDER BY, a window or an outer query.

Each partition first drops the groups that cannot be in the answer, which leaves N for a top N.
Where all that remains is to sort, it puts the rest in order of DuckDB's own sort key and marks
some of those keys. The marks cut the order into ranges of about equal size, each sorted by one
worker. Windows that are partitioned by keys are evaluated on groups that were cut by those.
Anything else is done by one worker, in DuckDB, which spills.
"""

from collections.abc import Iterable, Iterator

import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.fold.answer import Lookups, needs_order, order_sql, order_terms, typed_groups
from foresum.fold.blocks import ORDER
from foresum.fold.rollup import group_types
from foresum.model.plan import Aggregate, Plan
from foresum.model.sql.types import in_byte_order
from foresum.scan import to_state

_MARKS = 32
"""For each load of groups."""
_STREAMED_ROWS = 200_000


def contenders(engine: Engine, plan: Plan, groups: pa.Table) -> pa.Table:
    """The groups that could be in the answer."""
    most = (plan.limit or 0) + plan.offset
    is_cut = plan.limit is not None and not plan.has_windows and most < len(groups)
    if not (is_cut or plan.having):
        return groups
    cut = f"{order_sql(plan)} LIMIT {most}" if is_cut else ""
    relation = typed_groups(plan, "_groups")
    sql = f"SELECT _row FROM {relation} AS groups WHERE {plan.having or 'true'} {cut}"
    numbered = groups.append_column("_row", pa.arange(0, len(groups)))
    return groups.take(engine.query(sql, _groups=numbered)[0])


def past_windows(engine: Engine, plan: Plan, blank: pa.Table) -> tuple[str, Plan]:
    """SQL over `_groups` that evaluates the windows, and a plan with none for the groups it gives.

    What had a window is a further aggregate of those. `blank` has the columns of the groups.
    """
    every = [output.sql for output in plan.outputs] + [term.sql for term in plan.order]
    texts = [sql for sql in every if " OVER (" in sql]
    names = {sql: f"a{i}" for i, sql in enumerate(dict.fromkeys(texts), len(plan.aggregates))}
    rows = f"FROM {typed_groups(plan, '_groups')} AS groups"
    found = engine.describe(f"SELECT {', '.join([*names, '1'])} {rows}", _groups=blank)
    kinds = {sql: column.type for sql, column in zip(names, found, strict=False)}
    own = group_types(plan) | {f"a{i}": a.type for i, a in enumerate(plan.aggregates)}
    select = [f"{to_state(name, kind)} AS {name}" for name, kind in own.items()]
    select += [f"{to_state(sql, kinds[sql])} AS {name}" for sql, name in names.items()]
    qualify = f"QUALIFY {plan.qualify}" if plan.qualify else ""
    return f"SELECT {', '.join(select)}, _rows {rows} {qualify}", replace(
        plan,
        aggregates=(*plan.aggregates, *(Aggregate("max", "", k, k) for k in kinds.values())),
        outputs=tuple(replace(each, sql=names.get(each.sql, each.sql)) for each in plan.outputs),
        order=tuple(replace(each, sql=names.get(each.sql, each.sql)) for each in plan.order),
        having=None,
        qualify=None,
        has_windows=False,
    )


def in_order(engine: Engine, plan: Plan, groups: pa.Table) -> tuple[pa.Table, list[bytes]]:
    """If the answer can be sorted in ranges: the groups sorted, with their keys, and the marks."""
    if plan.limit is not None or plan.offset or plan.has_windows or not len(groups):
        return groups, []
    terms, relation = order_terms(plan), f"{typed_groups(plan, '_groups')} AS groups"
    values = f"SELECT {', '.join(sql for sql, _ in terms)} FROM {relation}"
    kinds = [column.type for column in engine.describe(values, _groups=groups)]
    if not terms or any(word in f"{values} {kinds}".upper() for word in ("COLLATE", "INTERVAL")):
        return groups, []  # a sort key tells apart some values of these that ORDER BY does not
    terms = [(in_byte_order(sql, kind), way) for (sql, way), kind in zip(terms, kinds, strict=True)]
    terms.append(("''", "ASC NULLS LAST"))  # or a short key would come as an integer
    key = f"create_sort_key({', '.join(f'{sql}, {way!r}' for sql, way in terms)})"
    numbered = groups.append_column("_row", pa.arange(0, len(groups)))
    order = engine.query(f"SELECT {key}, _row FROM {relation} ORDER BY 1", _groups=numbered)
    marks = order[0].take(pa.arange(0, len(order), len(order) // _MARKS + 1))
    return groups.take(order[1]).append_column(ORDER, order[0]), marks.to_pylist()


def streamed(
    engine: Engine,
    plan: Plan,
    sql: str,
    parts: Iterable[pa.Table],
    blank: pa.Table,
    lookups: Lookups,
) -> Iterator[pa.Table]:
    """What `sql` gives, in order and in at least one piece, with these groups as `_groups`."""
    try:
        typed = typed_groups(plan, "_part")
        engine.execute(f"CREATE OR REPLACE TABLE _groups AS FROM {typed}", _part=blank)
        for part in parts:
            engine.execute(f"INSERT INTO _groups FROM {typed}", _part=part)
        if needs_order(plan):
            names = ", ".join(group_types(plan))
            engine.execute(f"CREATE OR REPLACE TABLE _groups AS FROM _groups ORDER BY {names}")
        yield from engine.stream(sql, _STREAMED_ROWS, **lookups)
    finally:
        engine.execute("DROP TABLE IF EXISTS _groups")
