"""The passes from text to plan, in order."""

import re
from copy import deepcopy
from dataclasses import replace

import pyarrow as pa
from msgspec import structs

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.plan import Aggregate, Order, Output, Plan
from foresum.model.table import Column, Layout
from foresum.model.types import is_numeric
from foresum.sql import unnest
from foresum.sql.arrange import arrange
from foresum.sql.bind import Binder, output_columns
from foresum.sql.block import Block, Tangled
from foresum.sql.cut import aggregate_number
from foresum.sql.drafting import Drafter
from foresum.sql.enclose import enclose
from foresum.sql.expression import Expr, conjoin, conjuncts
from foresum.sql.fallible import partition
from foresum.sql.flatten import Flattener
from foresum.sql.intake import take_in
from foresum.sql.mistake import Mistake, pointing_into, suggest, unsupported
from foresum.sql.parse import Node, place, walk
from foresum.sql.relations import Lookups
from foresum.sql.series import is_series
from foresum.sql.twins import with_signs
from foresum.sql.untangle import untangle
from foresum.sql.windows import settle

_MAY_RESHAPE = re.compile("pivot|desc|show|summarize", re.IGNORECASE)


def compile_query(
    engine: Engine,
    request: Request,
    table: str,
    layout: Layout,
    lookups: dict[str, pa.Table],
    now: float,
) -> Plan:
    """The plan of a query that names only `table` and `lookups`, submitted at Unix time `now`."""
    sql, named, query, lookups = take_in(engine, request, {table: layout}, lookups, now)
    with pointing_into(sql):
        for node in walk(query) if _MAY_RESHAPE.search(sql) else ():
            if node.get("type") in ("PIVOT", "SHOW_REF"):
                raise unsupported("PIVOT, UNPIVOT or SUMMARIZE in this place", place(node))
        untangle(query)
        flattener = Flattener(table, layout, Lookups(engine, lookups, layout))
        drafter = Drafter(engine, {table: layout}, lookups)

        def untie(block: Block) -> Block:
            def type_of(x: Expr) -> str:
                if x.find("subquery"):  # it may name a lookup, so it is taken to be inexact
                    return "DOUBLE"
                return types_over(engine, below(engine, block, table, layout, lookups), [x])[0]

            settled = settle(block, type_of) if block.has_windows else None
            return settled[0] if settled else block

        with drafter.judging(query):
            block, outer, steps = _flat(flattener, query), None, None
            if block is None and (stacked := _stacked(engine, query, table, layout, lookups)):
                (block, steps), outer = stacked, ""
            if block is None:
                block, outer = enclose(drafter, query, table, flattener, untie)
        columns = output_columns(engine, sql, table, layout, lookups)
        if outer is None:
            block.require_named(columns)
        if named:
            columns = output_columns(engine, named, table, layout, lookups)
        plan = steps[0] if steps else below(engine, block, table, layout, lookups)
        block = with_signs(block, plan)
        if outer is None:
            steps = (_step(engine, plan, block),) if block.has_windows else ()
            plan = _above(plan, block, columns)
        else:
            plan = _outside(plan, block, columns, outer)
        check_targets(request, [output.name for output in plan.outputs if output.is_measure])
        steps = tuple(structs.replace(step, time_zone=request.time_zone) for step in steps or ())
        return structs.replace(plan, time_zone=request.time_zone, steps=steps)


def _flat(flattener: Flattener, query: Node) -> Block | None:
    try:
        block = flattener.select(query)
    except Tangled:
        return None
    block = block if block.cut else block.listed()
    if block.is_distinct or any(v.find("subquery") for v in block.above()):
        return None
    if unnest.calls_in(block.above()):
        return None
    return None if _lacks_window(block) else block.with_lookup_keys()


def _lacks_window(block: Block) -> bool:
    """DuckDB allows no QUALIFY without one."""
    shown = [*(b.value for b in block.columns), *block.qualify]
    return bool(block.qualify) and not any(v.find("window") for v in shown)


def _stacked(
    engine: Engine, query: Node, table: str, layout: Layout, lookups: dict[str, pa.Table]
) -> tuple[Block, tuple[Plan, ...]] | None:
    """For aggregations of aggregations: the first, and a step for each. None if any is unusual."""
    try:
        flattener = Flattener(table, layout, Lookups(engine, lookups, layout), stacks=True)
        top, steps = _flat(flattener, deepcopy(query)), list[Plan]()
        blocks = [top] if top and top.beneath else []
        while blocks and (inner := blocks[0].beneath):
            blocks.insert(0, inner if inner.is_limited else replace(inner, order=[]))
        for block in blocks:
            assert block.cut
            early = [*block.filter, *block.cut.keys]
            early += [x for each in block.cut.primitives for x in (each.argument, each.filter)]
            texts = [*block.above(), *(early if steps else block.cut.keys)]
            if _lacks_window(block) or any(x.find("subquery") or "COLLATE" in x.sql for x in texts):
                return None
            if steps and any(each.formula for each in block.cut.primitives):
                return None  # `list` and its like see the groups in their order
            plan = below(engine, block, table, layout, {} if steps else lookups)
            steps.append(_step(engine, plan, with_signs(block, plan)))
            kinds = types_over(engine, plan, [binding.value for binding in block.columns])
            layout = Layout("parquet", tuple(Column(f"v{i}", k) for i, k in enumerate(kinds)))
    except (Tangled, Mistake, QueryError):
        return None
    return (blocks[0], tuple(steps)) if steps else None


def _step(engine: Engine, plan: Plan, block: Block) -> Plan:
    """`plan` has all up to the block's groups."""
    settled = (
        settle(block, lambda x: types_over(engine, plan, [x])[0]) if block.has_windows else None
    )
    block, keys = settled or (block, None)
    columns = [Column(binding.name, "") for binding in block.columns]
    return structs.replace(_above(plan, block, columns), window_keys=keys)


def types_over(engine: Engine, plan: Plan, values: list[Expr]) -> list[str]:
    """Of expressions over the plan's groups."""
    kinds = {f"k{i}": key.type for i, key in enumerate(plan.keys)} | {"_set": "INTEGER"}
    kinds |= {f"a{i}": aggregate.type for i, aggregate in enumerate(plan.aggregates)}
    groups = ", ".join(f"CAST(NULL AS {kind}) AS {name}" for name, kind in kinds.items())
    sql = f"SELECT {', '.join(value.sql for value in values)} FROM (SELECT {groups})"
    return [column.type for column in engine.describe(sql)]


def below(
    engine: Engine, block: Block, table: str, layout: Layout, lookups: dict[str, pa.Table]
) -> Plan:
    """A plan that has all up to the groups, and no outputs yet."""
    cut = block.cut
    assert cut
    arguments = [p.argument for p in cut.primitives]
    conditions = [*(p.filter for p in cut.primitives), *(x for j in block.joins for x in j.reads)]
    read = {n for v in (*block.filter, *cut.keys, *arguments, *conditions) for n in v.columns()}
    columns = [column for column in layout.columns if column.name in read]
    joins, where = arrange(block.joins, [part for c in block.filter for part in conjuncts(c)])
    binder = Binder(engine, columns, joins, lookups)
    where = binder.booleans(where)
    binder.check_constants(partition(where, {c.name: c.type for c in columns})[0])
    keys, aggregates = binder.aggregation(cut)
    return Plan(
        table=table,
        columns=tuple(column.name for column in columns),
        filter=_condition(where),
        keys=keys,
        aggregates=aggregates,
        outputs=(),
        grouping_sets=None if cut.is_plain else cut.sets,
        joins=" ".join(join.sql for join in joins),
        lookups=tuple(lookups),
        is_series=not cut.listing and is_series(list(cut.keys), keys, block.filter, columns),
        fanout=binder.fanout(block.filter),
        lookup_ranges=binder.lookup_ranges(arguments),
        listing=cut.listing,
    )


def _above(plan: Plan, block: Block, columns: list[Column]) -> Plan:
    outputs = (
        _output(c.name, b.value, plan.aggregates)
        for c, b in zip(columns, block.columns, strict=True)
    )
    return structs.replace(
        plan,
        outputs=tuple(outputs),
        having=_condition(block.having),
        qualify=_condition(block.qualify),
        order=tuple(Order(s.value.sql, s.descending, s.nulls_first) for s in block.order),
        limit=block.limit,
        offset=block.offset,
        has_windows=block.has_windows,
    )


def _outside(plan: Plan, block: Block, columns: list[Column], outer: str) -> Plan:
    """Columns are not traced through an outer query: a number not named as a key is a measure."""
    keys = {b.name.lower() for b in block.columns if not _is_measure(b.value)}
    outputs = tuple(
        Output(c.name, f"v{i}", is_numeric(c.type) and c.name.lower() not in keys)
        for i, c in enumerate(columns)
    )
    outer = outer and f"SELECT * FROM ({outer}) AS answer({', '.join(o.sql for o in outputs)})"
    plan = structs.replace(plan, having=None, qualify=None, order=(), limit=None, offset=0)
    return structs.replace(plan, outputs=outputs, outer=outer, has_windows=True, window_keys=None)


def _condition(parts: list[Expr]) -> str | None:
    return conjoin(parts).sql if parts else None


def _is_measure(value: Expr) -> bool:
    return any(p.kind == "window" or aggregate_number(p) is not None for p in value.walk())


def _output(name: str, value: Expr, aggregates: tuple[Aggregate, ...]) -> Output:
    """What a sum's rounding leaves out is of no use until it is exact, so it gets no bounds."""
    number = aggregate_number(value)
    if number is not None and aggregates[number].term:
        return Output(name, value.sql, is_measure=False)
    is_total = number is not None and aggregates[number].function in ("sum", "count")
    return Output(name, value.sql, _is_measure(value), number if is_total else None)


def check_targets(request: Request, measures: list[str]) -> None:
    for name in request.targets:
        if name not in measures:
            hint = suggest(name, measures)
            raise Mistake(f"The target {name} is not an aggregated column of the answer.{hint}")
