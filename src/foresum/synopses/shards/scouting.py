"""A top N of many groups, whose winners are found before their state is made.

A *scout* reads some shards for the ranking aggregate alone. It reports its best groups, and a floor
that none of its others passes. For a MAX or a MIN it reads only the few leaves that have extreme
rows. For a total it first adds up by each key alone, as no group passes any of its keys' values,
and then counts only the groups of the large values. If the reports leave few groups that can make
the limit, the exact read counts only the rows that have their keys.

That read may also count some rows of other groups. A part of a group never scores more than the
whole, so those cannot enter the answer. See journal/design/sql/top-n-winners-first.md.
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
from foresum.model.sql.types import FLOATS, INTEGERS
from foresum.model.table import Layout
from foresum.scan.decode import Unsupported
from foresum.scan.kernel.formulas import Formula
from foresum.sql import limits, read_expressions
from foresum.sql.expressions.expression import column
from foresum.sql.expressions.fallible import partition
from foresum.synopses.shards.segments import Meter, Query, ShardScan, Shelf, translate
from foresum.synopses.shards.segments.assembly import MOST_MEMBERS, Assembly, Source
from foresum.synopses.shards.segments.machine import BOTTOM, LEAF_ROWS
from foresum.synopses.shards.segments.programs import Program, program_of

LEAST_SHARE, MOST_SHARE = 0.01, 0.25
"""A scout of extremes reads two leaves for each group that it is to report, within these shares of
those that the filter meets."""
FEW_LEAVES = 64
"""It reads them all if they are no more than this."""
MOST_RIVALS = 4
"""The read is narrowed only if at most so many times N groups can make the limit."""
HEADROOM, MOST_VALUES = 3, 600
"""A scout of totals keeps a key's values down to this many times under its guess of the Nth group,
and at most so many of them."""


def contest_of(plan: Plan) -> Plan | None:
    """Gives the plan with only the aggregate that ranks it, if its form lets it be scouted."""
    race, bare = fold.race_of(plan), {column("t", name).sql for name in plan.columns}
    if race is None or race.nulls_first or plan.joins or not _listable(plan):
        return None
    ranked = plan.aggregates[race.aggregate]
    if race.combine is np.add and not 1 < len(plan.keys) == len(_listable(plan)):
        return None
    if race.combine is not np.add and (ranked.filter or ranked.argument not in bare):
        return None
    order = (Order("a0", race.function != "min", False),)
    return replace(plan, aggregates=(ranked,), outputs=(), order=order)


def is_safe(engine: Engine, plan: Plan, layout: Layout, summaries: pa.Table) -> bool:
    """Whether no row that a narrowed read skips could fail the query, or lower a group's total."""
    race = fold.race_of(plan)
    assert race
    if race.combine is np.add:
        ends = limits(engine, plan, layout, summaries, None)
        if not (ends.low[race.aggregate].min() >= 0 and ends.high[race.aggregate].max() < np.inf):
            return False
    values = [key.sql for key in plan.keys] + [each.argument for each in plan.aggregates]
    texts = [f"({value}) IS NULL" for value in values]
    texts += filter(None, (plan.filter, *(each.filter for each in plan.aggregates)))
    types = {each.name: each.type for each in layout.columns}
    return not partition(list(read_expressions(engine, texts)), types)[1]


def scout(
    engine: Engine, shelf: Shelf, query: Query, shards: Sequence[int], meter: Meter, count: int
) -> pa.Table:
    """Gives the keys and `score` of its best groups. Its last row has only the floor.

    There are at most `count` for an extreme. Raises `Damaged` or `Lacking`.
    """

    def state_of(plan: Plan, program: bytes = b"") -> pa.Table:
        own = query._replace(plan=plan, program=program, owns_keys=False)
        return ShardScan(engine, shelf, own, shards, meter).state(shards)

    race = fold.race_of(plan := contest_of(query.plan) or query.plan)
    assert race and len(plan.aggregates) == 1
    state, floor = fold.empty(engine, plan).state, np.inf
    if race.combine is np.add:
        ranked = plan.aggregates[0]
        plan = _only(plan, [ranked.filter, f"({ranked.argument}) > 0" * (race.function == "sum")])
        margins = [state_of(replace(plan, keys=(key,))) for key in plan.keys]
        values, floor = _large_values(race, margins)
        state, count = state_of(_keeping(plan, values)), MOST_RIVALS * race.wanted
    else:
        columns = {each.name: each for each in query.layout.columns if each.name in plan.columns}
        selections = [shelf.shard(number).select(query.spans) for number in shards]
        source = Source(shelf, selections, query.chunks, columns, meter)
        with suppress(Unsupported):
            program = program_of(translate(engine, plan, query.layout))
            program, floor = _with_threshold(source, program, race, count)
            state = state_of(plan, encode(program))
    scored = _scored(race, state)
    best = race.best_groups(scored, count + 1) if len(scored) else scored
    last = pa.table({"score": [best["score"][count:].to_numpy().max(initial=floor)]})
    return pa.concat_tables([best[:count], last], promote_options="default")


def narrowed(
    engine: Engine, plan: Plan, layout: Layout, reports: list[Run], others: list[Run]
) -> tuple[bytes, int] | None:
    """Gives the program that counts the groups which can make the limit, and their number.

    The scouts' `reports` must cover every shard, and the runs of `others` every other chunk.
    """
    race = fold.race_of(plan)
    assert race
    floors = np.array([report.state["score"][-1].as_py() for report in reports])
    found = [report.state[:-1] for report in reports] + [_scored(race, r.state) for r in others]
    if not (floor := race.combine.reduce(floors)) < np.inf or not any(map(len, found)):
        return None
    scored = pa.concat_tables(filter(len, found), promote_options="permissive").combine_chunks()
    if len(best := race.best_groups(scored, race.wanted)) < race.wanted:
        return None
    least, is_total = best["score"][-1].as_py(), race.combine is np.add
    if is_total or plan.order[0].sql != f"a{race.aggregate}":  # adding and scaling both round
        least = least - MARGIN * abs(least) if LEAST_SCORE < abs(least) < MOST_SCORE else -np.inf
    if least <= floor:
        return None
    if is_total:  # a group has at most the floor of each scout that left it out
        own = np.repeat(np.append(floors, np.zeros(len(others))), list(map(len, found)))
        scored = scored.select(race.keys).append_column("score", [scored["score"].to_numpy() - own])
        least -= floor
    best = race.best_groups(scored, MOST_RIVALS * race.wanted + 1)
    if len(best := best.filter(best["score"].to_numpy() >= least)) > MOST_RIVALS * race.wanted:
        return None
    values = {k: best[f"k{k}"].unique() for k in _listable(plan)}
    program = translate(engine, _keeping(plan, values), layout)
    return (program, len(best)) if program_of(program).is_whole else None


def _large_values(race: Race, margins: list[pa.Table]) -> tuple[dict[int, pa.Array], float]:
    """From the state by each key alone, gives its values to keep, and the best total of any other.

    The guess of the Nth group takes the keys to be independent. The floor does not rest on it.
    """
    single = race._replace(keys=["k0"])
    if not len(margins[0]):
        return {}, 0.0
    ranked = [single.best_groups(_scored(single, state), MOST_VALUES + 1) for state in margins]
    totals = [each["score"].to_numpy() for each in ranked]
    guess, whole = totals[0][: race.wanted], race.scores(margins[0]).sum() or 1.0
    for own in totals[1:]:
        guess = np.sort(np.outer(guess, own[: race.wanted] / whole), None)[-race.wanted :]
    values, floor = {}, 0.0
    for k, own in enumerate(totals):
        kept = int(np.clip(np.count_nonzero(HEADROOM * own > guess.min()), 1, MOST_VALUES))
        values[k], floor = ranked[k]["k0"][:kept], own[kept:].max(initial=floor)
    return values, floor


def _keeping(plan: Plan, values: dict[int, pa.Array]) -> Plan:
    """Gives the plan for the rows that have these values, by the place of the key."""
    return _only(plan, [_among(plan.keys[k].sql, own) for k, own in values.items()])


def _only(plan: Plan, conditions: Sequence[str | None]) -> Plan:
    tests = [plan.filter, *conditions]
    return replace(plan, filter=" AND ".join(f"({test})" for test in tests if test) or None)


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


def _among(key: str, values: pa.Array) -> str:
    """The loop matches short lists even where the column has too many values for a table."""
    items = sorted(values.drop_null().to_pylist())
    items = [literal(item) if isinstance(item, str) else str(item) for item in items]
    lists = (items[at : at + MOST_MEMBERS] for at in range(0, len(items), MOST_MEMBERS))
    tests = [f"{key} IN ({', '.join(each)})" for each in lists]
    return " OR ".join(tests + [f"{key} IS NULL"] * values.null_count)
