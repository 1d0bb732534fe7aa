"""From groups to the exact answer: outputs, HAVING, ORDER BY and LIMIT, and the headline rows.

Rows that tie are ordered by their keys, so that an answer does not depend on how it was folded.
"""

from collections.abc import Sequence

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.limbs import Floats
from foresum.fold.plain import plain_rows
from foresum.fold.rollup import group_types, roll_up
from foresum.fold.runs import state_of
from foresum.fold.values import groups, groups_of
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Run
from foresum.scan import from_state
from foresum.scan.query import raw_sql

Lookups = dict[str, pa.Table]

MOST_HEADLINES = 100
MOST_POINTS = 1_000
"""Every row of a series is a headline row, up to this many."""
HEADLINE_SHARE = 0.9


def finish(
    engine: Engine, plan: Plan, run: Run, request: Request, lookups: Lookups | None = None
) -> Answer:
    """The exact answer, given a run over every chunk that holds a matching row."""
    return answer_of(engine, steps_of(plan), groups(engine, plan, run), request, lookups)


def steps_of(plan: Plan) -> tuple[Plan, ...]:
    return plan.steps or (plan,)


def answer_of(
    engine: Engine,
    steps: Sequence[Plan],
    groups: pa.Table,
    request: Request,
    lookups: Lookups | None,
) -> Answer:
    """From the groups of the first of these steps."""
    plan, *later = steps
    engine.use_time_zone(plan.time_zone)
    if needs_order(plan) and len(groups) > 1:
        names = ", ".join(group_types(plan))
        groups = engine.query(f"FROM _groups ORDER BY {names}", _groups=groups)
    if later:
        state = state_of(later[0], engine.query(onward_sql(plan, later[0]), _groups=groups))
        groups = groups_of(later[0], roll_up(engine, later[0], state))
        return answer_of(engine, later, groups, request, lookups)
    if (rows := plain_rows(engine, plan, groups, headline_sizes(plan))) is None:
        query = engine.query_whole if plan.is_part else engine.query
        rows = query(rows_sql(plan), _groups=groups, **(lookups or {}))
    cells = rows.select(range(len(plan.outputs)))
    if rows.num_columns == cells.num_columns:
        chosen = first_rows(len(rows), plan, request)
    else:
        chosen = headline(sizes_of(rows.drop_columns(cells.column_names)), plan, request)
    return Answer(cells, chosen.tolist(), ready=True)


def needs_order(plan: Plan) -> bool:
    """Whether its answer may turn on the order of the groups, as a window's sum of floats does."""
    return plan.has_windows and plan.window_keys is None and bool(group_types(plan))


def onward_sql(plan: Plan, following: Plan) -> str:
    """The next step's raw table, from the table `_groups` of this one."""
    relation = typed_groups(plan, "_groups")
    rows = answer_sql(plan, relation) if plan.is_cut else select_sql(plan, relation)
    return raw_sql(following, f"({rows})")


def rows_sql(plan: Plan) -> str:
    """The answer, from the table `_groups`. Sizes follow it, if the headline goes by them."""
    relation = typed_groups(plan, "_groups")
    if plan.outer is not None:
        return f"WITH _all_groups AS (FROM {relation}) FROM ({plan.outer})"
    return answer_sql(plan, relation, sizes_sql(plan) if headline_sizes(plan) else ())


def typed_groups(plan: Plan, name: str) -> str:
    """The Arrow table of groups called `name`, as a relation with DuckDB's own types."""
    types = group_types(plan) | {f"a{i}": a.type for i, a in enumerate(plan.aggregates)}
    values = {column: from_state(column, kind) for column, kind in types.items()}
    for i, key in enumerate(plan.keys):
        if key.spelling is not None:
            own, spelled = values[f"k{i}"], from_state(values[f"a{key.spelling}"], key.type)
            values[f"k{i}"] = f"CASE WHEN {spelled} = {own} THEN {spelled} ELSE {own} END"
    casts = [f"{sql} AS {column}" for column, sql in values.items()]
    return f"(SELECT * REPLACE ({', '.join(casts)}) FROM {name})" if casts else name


def answer_sql(plan: Plan, groups: str, extra: Sequence[str] = ()) -> str:
    """The query over the relation `groups` that gives `v0`, `v1`, ... and then `extra`."""
    limit = "" if plan.limit is None else f"LIMIT {plan.limit}"
    offset = f"OFFSET {plan.offset}" if plan.offset else ""
    return f"{select_sql(plan, groups, extra)} {order_sql(plan)} {limit} {offset}"


def select_sql(plan: Plan, groups: str, extra: Sequence[str] = ()) -> str:
    """The same, in no order and with no limit."""
    select = [*(f"{output.sql} AS v{i}" for i, output in enumerate(plan.outputs)), *extra]
    conditions = f"WHERE {plan.having or 'true'}"
    if plan.qualify:
        conditions += f" QUALIFY {plan.qualify}"
    return f"SELECT {', '.join(select)} FROM {groups} AS groups {conditions}"


def order_sql(plan: Plan) -> str:
    """The ORDER BY clause, if there can be more than one row."""
    terms = ", ".join(f"{sql} {way}" for sql, way in order_terms(plan))
    return f"ORDER BY {terms}" if group_types(plan) else ""


def order_terms(plan: Plan) -> list[tuple[str, str]]:
    """Each value that the rows are ordered by, and which way."""
    ways = [
        f"{'DESC' if term.descending else 'ASC'} NULLS {'FIRST' if term.nulls_first else 'LAST'}"
        for term in plan.order
    ]
    ties = [(name, "ASC NULLS LAST") for name in group_types(plan)]
    return [(term.sql, way) for term, way in zip(plan.order, ways, strict=True)] + ties


def size_columns(plan: Plan) -> list[str]:
    """The columns of `groups` that say how large a group is."""
    return ["_rows", *(f"a{i}" for i, a in enumerate(plan.aggregates) if a.function == "sum")]


def sizes_sql(plan: Plan) -> list[str]:
    """A listing has none, so its headline is its first rows."""
    return [f"{name}::DOUBLE AS size_{name}" for name in size_columns(plan) if not plan.listing]


def headline_sizes(plan: Plan) -> list[str]:
    """Those of its `size_columns` that follow the answer in `rows_sql`."""
    return size_columns(plan) if plan.limit is None and not plan.listing else []


def sizes_of(table: pa.Table) -> Floats:
    """Its columns as a matrix of magnitudes, with zero for any that is null or not finite."""
    return _magnitudes(np.array([column.to_numpy() for column in table.columns], np.float64).T)


def most_headlines(plan: Plan) -> int:
    """Unless the request says how many."""
    return MOST_POINTS if plan.is_series else MOST_HEADLINES


def first_rows(rows: int, plan: Plan, request: Request) -> npt.NDArray[np.intp]:
    """The headline rows under a LIMIT, of so many rows."""
    wanted = rows if request.headline == "all" else request.headline or most_headlines(plan)
    return np.arange(min(wanted, rows))


def headline(
    sizes: Floats, plan: Plan, request: Request, totals: Floats | None = None
) -> npt.NDArray[np.intp]:
    """The headline rows, in rising order, given a row of sizes for each group.

    `totals` are the sums of the sizes' magnitudes, where some small groups have been left out.
    """
    if request.headline == "all":
        return np.arange(len(sizes))
    sizes = _magnitudes(sizes)
    totals = sizes.sum(axis=0) if totals is None else totals
    shares = sizes[:, totals > 0] / totals[totals > 0]
    size, most = shares.max(axis=1, initial=0.0), request.headline or most_headlines(plan)
    least = np.partition(size, -most)[-most] if len(size) > most else 0.0
    large = np.flatnonzero(size >= least)
    largest = large[np.argsort(-size[large], kind="stable")[:most]]
    if request.headline is None and not plan.is_series:
        is_short = (np.cumsum(shares[largest], axis=0) < HEADLINE_SHARE - 1e-12).any(axis=1)
        largest = largest[: is_short.sum() + 1]
    return np.sort(largest)


def _magnitudes(sizes: Floats) -> Floats:
    return np.where(np.isfinite(sizes), np.abs(sizes), 0.0)
