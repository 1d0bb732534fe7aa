"""On a worker: what a job needs of an excerpt's rows. Each result has a row for each group.

Of a key sample, `marks{i}` lists the ids that count for aggregate i. They are sets, since an id may
come in other packs too. One more row has `bots`, the keys of the ids that lack some of their rows.

Of extremes, `seen{i}` is the best value. More rows give the `edge` of each `_chunk`.
"""

from functools import partial

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.estimate.binomial import MARKS
from foresum.estimate.measure import key_names, matching_sql, same_group_sql, state_keys_sql
from foresum.estimate.terms import terms_of
from foresum.model.messages.tasks import ExtremesRead, KeyRead, KeySpan
from foresum.model.plan import Plan
from foresum.model.rows import Rows
from foresum.model.synopses.excerpt import EDGE, IS_BOT, KEY
from foresum.synopses.excerpts import layout, needs
from foresum.synopses.excerpts.keys import key_sql, keyed_sql
from foresum.synopses.samples.loan import PackLoan

Pairs = npt.NDArray[np.uint64]
"""Each is a group's number times `MARKS`, plus a mark."""
Lookups = dict[str, pa.Table]

ALL = "_all"
"""The key of the one group of a query that has none."""
MOST_EXTREME_GROUPS = 50_000
"""A read of extremes that meets more gives a table with no columns."""


def read_excerpt(
    engine: Engine, plan: Plan, task: KeyRead | ExtremesRead, loan: PackLoan, lookups: Lookups
) -> pa.Table:
    engine.use_time_zone(plan.time_zone)
    if isinstance(task, KeyRead):
        return _read_keys(engine, plan, task, loan, lookups)
    return _read_extremes(engine, plan, task, loan, lookups)


def _read_keys(
    engine: Engine, plan: Plan, task: KeyRead, loan: PackLoan, lookups: Lookups
) -> pa.Table:
    plan = _counting(engine, plan, task.span)
    rows = layout.read(loan, task.packs, [*plan.columns, KEY, IS_BOT], task.skip)
    *_, keys, is_bot, _ = rows.tables["_packs"].columns
    bots = pa.table({"bots": pa.array([keys.filter(is_bot).unique()], pa.list_(pa.int64()))})
    marks = _marks(engine, plan, rows, task.span, lookups)
    return pa.concat_tables([marks, bots], promote_options="default").combine_chunks()


def list_keys(engine: Engine, plan: Plan, rows: Rows, span: KeySpan, lookups: Lookups) -> pa.Table:
    """Of rows that have the table's own columns, and no keys yet."""
    keyed = rows._replace(sql=keyed_sql(engine, span.hashing, rows.sql, span.ends[1]))
    return _marks(engine, _counting(engine, plan, span), keyed, span, lookups)


def _read_extremes(
    engine: Engine, plan: Plan, task: ExtremesRead, loan: PackLoan, lookups: Lookups
) -> pa.Table:
    asked = needs.needs_of(engine, plan)
    own = {i: asked[i] for i in task.aggregates}
    end, column = own[task.aggregates[0]].use.function, own[task.aggregates[0]].use.column
    plan = needs.narrowed(plan, own, end, f"t.{quote(column)}")
    rows = layout.read(loan, task.packs, [*{*plan.columns, column}, EDGE], task.skip)
    best = [f"{end}(seen{j}) AS seen{i}" for j, i in enumerate(own)]
    matching = matching_sql(plan, terms_of(plan), rows, f"true AS {ALL}")
    sql = f"SELECT {', '.join([*_groups_sql(plan), *best])} FROM ({matching}) u GROUP BY ALL"
    groups = engine.query(sql, **rows.tables, **lookups)
    if len(groups) > MOST_EXTREME_GROUPS:
        return pa.table({})
    sql = f"SELECT _chunk, first({quote(EDGE)}) AS edge FROM {rows.sql} GROUP BY _chunk"
    edges = engine.query(sql, **rows.tables)
    return pa.concat_tables([groups, edges], promote_options="default").combine_chunks()


def group_names(plan: Plan) -> list[str]:
    return key_names(plan) or [ALL]


def distinct_pairs(lists: pa.ChunkedArray, groups: npt.NDArray[np.intp]) -> Pairs:
    """In rising order, given the number of each list's group."""
    lengths = pc.list_value_length(lists).fill_null(0).to_numpy()
    pairs = np.repeat(groups.astype(np.uint64) * np.uint64(MARKS), lengths)
    pairs |= pc.list_flatten(lists).to_numpy()
    pairs.sort()
    return pairs[np.append(True, pairs[1:] != pairs[:-1])] if len(pairs) else pairs


def distinct_lists(lists: pa.ChunkedArray, groups: npt.NDArray[np.intp], count: int) -> pa.Array:
    """One for each of `count` groups."""
    pairs = distinct_pairs(lists, groups)
    starts = starts_of(pairs, count).astype(np.int32)
    return pa.ListArray.from_arrays(starts, pairs.astype(np.uint32))


def starts_of(pairs: Pairs, groups: int) -> npt.NDArray[np.intp]:
    """Where each group's pairs begin, and where the last one's end."""
    return pairs.searchsorted(np.arange(groups + 1, dtype=np.uint64) * np.uint64(MARKS))


def _counting(engine: Engine, plan: Plan, span: KeySpan) -> Plan:
    asked = needs.needs_of(engine, plan)
    own = {i: asked[i] for i in span.aggregates}
    plan = needs.narrowed(plan, own, "count_distinct", f"t.{quote(KEY)}")
    id, key = (
        (span.hashing.column, plan.aggregates[0].argument_type),
        partial(key_sql, span.hashing),
    )
    return replace(plan, filter=needs.by_keys(engine, plan.filter or "true", *id, key))


def _groups_sql(plan: Plan) -> list[str]:
    return state_keys_sql(plan, "u.") or [ALL]


def _marks(engine: Engine, plan: Plan, rows: Rows, span: KeySpan, lookups: Lookups) -> pa.Table:
    key, (low, high), tables = f"t.{quote(KEY)}", span.ends, rows.tables | lookups
    unit, is_near = f"true AS {ALL}, {key} AS key", f"{key} >= {low} AND {key} < {high}"
    matching = f"({matching_sql(plan, terms_of(plan), rows, unit, is_near)}) u"
    if span.only is not None:
        tables["_only"] = span.only
        matching += f""" LEFT JOIN _only o ON {same_group_sql(plan)}
            WHERE key >= coalesce(o.low, {span.low}) AND key < coalesce(o.high, {span.high})"""
    lists = [
        f"list((key & {MARKS - 1})::UINTEGER) FILTER (seen{j} NOT NULL) AS marks{i}"
        for j, i in enumerate(span.aggregates)
    ]
    select = ", ".join([*_groups_sql(plan), *lists])
    found = engine.query(f"SELECT {select} FROM {matching} GROUP BY ALL", **tables)
    columns = {name: found[name] for name in group_names(plan)}
    for name in (f"marks{i}" for i in span.aggregates):
        columns[name] = distinct_lists(found[name], np.arange(len(found)), len(found))
    return pa.table(columns)
