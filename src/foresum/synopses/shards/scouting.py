"""A top N by a MAX or a MIN, whose winners are found before their other aggregates are counted.

The winners are among the table's most extreme rows, which lie in a few leaves. So a *scout* reads
just those, and reports its best groups and a floor that none of its others passes. If N groups pass
every floor, they are the answer's. The exact read then counts only the rows that have their keys.

That read may also count some rows of other groups. A part of a group is never more extreme than the
whole, so those cannot enter the answer.
"""

from collections.abc import Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum import fold
from foresum.engine import Engine, literal
from foresum.fold.compact import plain
from foresum.fold.leaders import LEAST_SCORE, MARGIN, MOST_SCORE, Race
from foresum.model.codec import encode
from foresum.model.plan import Order, Plan
from foresum.model.snapshot import Run
from foresum.model.table import Layout
from foresum.model.types import FLOATS, INTEGERS
from foresum.scan.decode import Unsupported
from foresum.scan.kernel.formulas import Formula
from foresum.sql import read_expressions
from foresum.sql.expression import column
from foresum.sql.fallible import partition
from foresum.synopses.shards.segments import Meter, Query, ShardScan, Shelf, translate
from foresum.synopses.shards.segments.assembly import MOST_MEMBERS, Assembly, Source
from foresum.synopses.shards.segments.machine import BOTTOM, LEAF_ROWS
from foresum.synopses.shards.segments.programs import Program, program_of

LEAST_SHARE, MOST_SHARE = 0.01, 0.25
"""A scout reads two leaves for each group that it is to report, within these shares of those that
the filter meets."""
FEW_LEAVES = 64
"""It reads them all if they are no more than this."""
MOST_TIED = 2
"""Ties may make the winners so many times N."""


def contest_of(plan: Plan) -> Plan | None:
    """Gives the plan with only the extreme that ranks it, if it is worth scouting."""
    race, bare = fold.race_of(plan), {column("t", name).sql for name in plan.columns}
    if race is None or race.function not in ("min", "max") or race.nulls_first or plan.joins:
        return None
    ranked = plan.aggregates[race.aggregate]
    if ranked.filter or ranked.argument not in bare or not _listable(plan):
        return None
    order = (Order("a0", race.function == "max", False),)
    return replace(plan, aggregates=(ranked,), outputs=(), order=order)


def scout(
    engine: Engine, shelf: Shelf, query: Query, shards: Sequence[int], meter: Meter, count: int
) -> pa.Table:
    """Gives the keys and `score` of at most so many groups. Its last row has only the floor.

    Raises `Damaged` or `Lacking`.
    """
    race = fold.race_of(plan := contest_of(query.plan) or query.plan)
    assert race and len(plan.aggregates) == 1
    program, floor = program_of(translate(engine, plan, query.layout)), np.inf
    columns = {each.name: each for each in query.layout.columns if each.name in plan.columns}
    selections = [shelf.shard(number).select(query.spans) for number in shards]
    state = fold.empty(engine, plan).state
    with suppress(Unsupported):
        source = Source(shelf, selections, query.chunks, columns, meter)
        program, floor = _with_threshold(source, program, race, count)
        query = query._replace(plan=plan, program=encode(program), owns_keys=False)
        state = ShardScan(engine, shelf, query, shards, meter).state(shards)
    scored = _scored(race, state)
    order = np.argsort(-(scores := scored["score"].to_numpy()))
    last = pa.table({"score": [scores[order[count:]].max(initial=floor)]})
    return pa.concat_tables([scored.take(order[:count]), last], promote_options="default")


def narrowed(
    engine: Engine, plan: Plan, layout: Layout, reports: list[Run], others: list[Run]
) -> tuple[bytes, int] | None:
    """Gives the program that counts only the winners, and their number, if they are certain.

    The scouts' `reports` must cover every shard, and the runs of `others` every other chunk.
    """
    race = fold.race_of(plan)
    assert race
    floor = max(report.state["score"][-1].as_py() for report in reports)
    found = [report.state[:-1] for report in reports]
    found += [_scored(race, run.state) for run in others]
    if floor == np.inf or not any(map(len, found)) or _may_fail(engine, plan, layout):
        return None
    scored = pa.concat_tables(filter(len, found), promote_options="permissive").combine_chunks()
    best = race.best_groups(scored, MOST_TIED * race.wanted + 1)
    if len(scores := best["score"].to_numpy()) < race.wanted:
        return None
    least = scores[race.wanted - 1]
    if plan.order[0].sql != f"a{race.aggregate}":  # scaling may round near scores into ties
        least = least - MARGIN * abs(least) if LEAST_SCORE < abs(least) < MOST_SCORE else -np.inf
    if least <= floor or len(winners := best.filter(scores >= least)) > MOST_TIED * race.wanted:
        return None
    tests = [_among(plan.keys[k].sql, winners[f"k{k}"].unique()) for k in _listable(plan)]
    where = " AND ".join(f"({test})" for test in (plan.filter, *tests) if test)
    program = translate(engine, replace(plan, filter=where), layout)
    return (program, len(winners)) if program_of(program).is_whole else None


def _listable(plan: Plan) -> list[int]:
    """Gives the keys that are columns of whole numbers or of texts."""
    bare, kinds = {column("t", name).sql for name in plan.columns}, (*INTEGERS, "VARCHAR")
    return [k for k, key in enumerate(plan.keys) if key.sql in bare and key.type in kinds]


def _scored(race: Race, state: pa.Table) -> pa.Table:
    return pa.table({key: plain(state[key]) for key in race.keys} | {"score": race.scores(state)})


def _with_threshold(
    source: Source, program: Program, race: Race, count: int
) -> tuple[Program, float]:
    """Gives the program for the rows past a threshold, and the best score of any other row.

    The threshold is found by bisection, on the leaves' bounds alone.
    """
    if not program.is_whole or (argument := program.measures[0].argument).kind != "Column":
        raise Unsupported("an extreme that the loop does not read as it is stored")
    ranked, sign = source.columns[argument.columns[0]], 1 if race.function == "max" else -1
    is_float = ranked.type in FLOATS

    def past(rank: int) -> tuple[Formula, ...]:
        word = BOTTOM - sign * rank if is_float and sign * rank < 0 else sign * rank
        operands = argument, Formula("Constant", (), (word, is_float))
        test = Formula("Compare", operands, (">" if sign > 0 else "<",), argument.columns, 3)
        return (*program.conditions, test)

    def rows_met(conditions: tuple[Formula, ...]) -> int:
        assembly = Assembly(source)
        assembly.slot(ranked)
        assembly.add_tests(conditions)
        return assembly.rows_met()

    if (whole := rows_met(program.conditions)) <= FEW_LEAVES * LEAF_ROWS:
        return program, -np.inf
    wanted = np.clip(2 * count * LEAF_ROWS, LEAST_SHARE * whole, MOST_SHARE * whole)
    domain = source.shelf.domain(ranked)
    top = int(np.float64(domain.largest).view(np.int64))
    low, high = sorted((-top, top) if is_float else (sign * domain.low, sign * domain.high))
    tried = {low: whole}
    while high - low > 1 and tried[low] > 2 * wanted:
        middle = (low + high) // 2
        tried[middle] = rows_met(past(middle))
        low, high = (middle, high) if tried[middle] >= wanted else (low, middle)
    if tried[low] > 2 * MOST_SHARE * whole:
        raise Unsupported("an extreme that most leaves share")
    rank = min(rank for rank, met in tried.items() if met == tried[low])
    floor = np.copysign(np.int64(abs(rank)).view(np.float64), rank) if is_float else rank
    return replace(program, conditions=past(rank)), float(floor)


def _may_fail(engine: Engine, plan: Plan, layout: Layout) -> bool:
    """Whether a row of some other group could fail the query."""
    values = [key.sql for key in plan.keys] + [each.argument for each in plan.aggregates]
    texts = [f"({value}) IS NULL" for value in values]
    texts += filter(None, (plan.filter, *(each.filter for each in plan.aggregates)))
    types = {each.name: each.type for each in layout.columns}
    return bool(partition(list(read_expressions(engine, texts)), types)[1])


def _among(key: str, values: pa.Array) -> str:
    """The loop matches short lists even where the column has too many values for a table."""
    items = sorted(values.drop_null().to_pylist())
    items = [literal(item) if isinstance(item, str) else str(item) for item in items]
    lists = (items[at : at + MOST_MEMBERS] for at in range(0, len(items), MOST_MEMBERS))
    tests = [f"{key} IN ({', '.join(each)})" for each in lists]
    return " OR ".join(tests + [f"{key} IS NULL"] * values.null_count)
