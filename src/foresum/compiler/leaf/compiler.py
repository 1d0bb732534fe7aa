"""The steps from a query of one large table to its plan."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

import pyarrow as pa
from msgspec import structs

from foresum.compiler.checking import everywhere, through
from foresum.compiler.determinism.serial import serial_sql
from foresum.compiler.leaf.block import Block, Tangled
from foresum.compiler.leaf.cut import aggregate_number
from foresum.compiler.leaf.flattener import Flattener
from foresum.compiler.leaf.joins import arrange
from foresum.compiler.leaf.twins import with_signs
from foresum.compiler.leaf.typer import Typer
from foresum.compiler.leaf.windows import settle
from foresum.compiler.pivoting import with_bulky_cells_grouped
from foresum.compiler.printer import renumbered
from foresum.compiler.query import written_tree
from foresum.compiler.series import Listed
from foresum.compiler.tree import Rel, Scan, TableFacts, Tree
from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.plan import Aggregate, Order, Output, Plan
from foresum.model.table import Column, Layout
from foresum.sql.expressions.expression import Expr, conjoin, conjuncts
from foresum.sql.expressions.fallible import partition
from foresum.sql.expressions.read import sort_key
from foresum.sql.syntax.mistake import Mistake, pointing_into, suggest, unsupported

_CORE = "_core"


def compile_query(
    engine: Engine,
    request: Request,
    table: str,
    layout: Layout,
    lookups: dict[str, pa.Table],
    now: float,
    is_stage: bool = False,
) -> Plan:
    """The plan of a query that names only `table` and `lookups`, submitted at Unix time `now`.

    Raises a `QueryError` that `is_unsupported` if one plan cannot hold it. The text of a stage is
    printed from a query that has been checked, so it is not checked again.
    """
    tree = written_tree(engine, request, {table: layout}, lookups, now, is_checked=is_stage)
    lookups = {name: lookups[name] for name in tree.tables if name != table}
    with pointing_into(request.sql):
        if sum(isinstance(rel, Scan) and rel.table == table for rel in tree.walk()) != 1:
            raise unsupported(f"In one stage, a query that does not read {table} just once")
        if tree.has_summary:
            raise unsupported("In one stage, SUMMARIZE")
        tree = through(tree, everywhere(partial(with_bulky_cells_grouped, fresh=tree.fresh)))
        plan = _Compiler(engine, tree, table, lookups).plan()
        check_targets(request, [output.name for output in plan.outputs if output.is_measure])
    steps = tuple(structs.replace(step, time_zone=request.time_zone) for step in plan.steps)
    return structs.replace(plan, time_zone=request.time_zone, steps=steps)


class _Compiler:
    def __init__(
        self, engine: Engine, tree: Tree, table: str, lookups: dict[str, pa.Table]
    ) -> None:
        self._engine, self._tree, self._table, self._lookups = engine, tree, table, lookups

    def plan(self) -> Plan:
        flattener = Flattener(self._engine, self._tree, self._table, self._lookups)
        with suppress(Tangled):
            top = flattener.block(self._tree.root)
            return (
                self._stacked(top) if top.beneath else self._flat(top if top.cut else top.listed())
            )
        if flattener.core is None:
            raise unsupported(f"In one stage, this use of the rows of {self._table}")
        return self._enclosed(*flattener.core)

    def _groups(self, block: Block) -> tuple[Plan, Block]:
        """A plan that has all up to the groups of a block over the table, and that block closed."""
        columns, block = self._tree.tables[self._table].columns, block.closed()
        plan = _below(self._engine, block, self._table, columns, self._lookups)
        return self._marked(plan, block), with_signs(block, plan)

    def _marked(self, plan: Plan, block: Block) -> Plan:
        is_series = bool(block.keys) and Listed(self._tree).is_series(block.keys)
        return structs.replace(plan, is_series=is_series)

    def _flat(self, block: Block) -> Plan:
        _require_window(block)
        (plan, block), names = self._groups(block), [c.name for c in self._tree.columns]
        steps = (_step(self._engine, plan, block),) if block.has_windows else ()
        return structs.replace(_above(plan, block, names), steps=steps)

    def _stacked(self, top: Block) -> Plan:
        """Aggregations of aggregations have a step each. Raises `Tangled` if any is unusual."""
        blocks, steps = [top], list[Plan]()
        while inner := blocks[0].beneath:
            blocks.insert(0, inner if inner.is_limited else replace(inner, order=[]))
        first, block = self._groups(blocks[0])
        plan = first
        for later in [*blocks[1:], None]:
            _require_window(block)
            if block.cut and any(key.find("subquery") for key in block.cut.keys):
                raise Tangled
            steps.append(_step(self._engine, plan, block))
            if later:
                kinds = _types_over(self._engine, plan, list(block.columns.values()))
                plan, block = self._later(later, kinds)
        return self._outside(structs.replace(first, steps=tuple(steps)), "")

    def _later(self, block: Block, kinds: list[str]) -> tuple[Plan, Block]:
        """The same as `_groups`, for a block over columns of these types."""
        columns = [Column(f"v{i}", kind) for i, kind in enumerate(kinds)]
        try:
            plan = _below(self._engine, block := block.closed(), self._table, columns, {})
        except QueryError:
            raise Tangled from None
        if any(aggregate.formula for aggregate in plan.aggregates):
            raise Tangled  # `list` and its like see the groups in their order.
        return self._marked(plan, block), with_signs(block, plan)

    def _enclosed(self, core: Rel, block: Block) -> Plan:
        """A query that cannot be flattened runs whole, at the end, over the groups."""
        plan, block = self._groups(
            replace(block, columns={c: block.columns[c] for c in core.columns})
        )
        groups = Scan([], _CORE, {column: f"v{i}" for i, column in enumerate(block.columns)})
        tree = self._tree.replacing(core, groups)
        tree = replace(tree, tables={**tree.tables, _CORE: TableFacts(())})
        own = _over_groups(_settled(self._engine, plan, block)[0])
        rest = renumbered(serial_sql(tree, tree.root))
        names = ", ".join(f"v{i}" for i in range(len(tree.columns)))
        return self._outside(
            plan, f"WITH {_CORE} AS ({own}) SELECT * FROM ({rest}) AS answer({names})"
        )

    def _outside(self, plan: Plan, outer: str) -> Plan:
        measures = self._tree.measures
        outputs = (Output(c.name, f"v{i}", i in measures) for i, c in enumerate(self._tree.columns))
        return structs.replace(plan, outputs=tuple(outputs), outer=outer, has_windows=True)


def _require_window(block: Block) -> None:
    """DuckDB allows no QUALIFY without one."""
    if block.qualify and not any(
        x.find("window") for x in (*block.columns.values(), *block.qualify)
    ):
        raise Tangled


def _over_groups(block: Block) -> str:
    """All that the block does to `_all_groups`. Rows that tie go by their keys."""
    assert block.cut
    items = [f"{x.sql} AS v{i}" for i, x in enumerate(block.columns.values())]
    items += ["count(*) OVER ()"] * bool(block.qualify)  # It needs a window among these.
    sql = f"SELECT {', '.join(items) or 'true'} FROM _all_groups"
    if block.having:
        sql += f" WHERE {conjoin(block.having).sql}"
    if block.qualify:
        sql += f" QUALIFY {conjoin(block.qualify).sql}"
    keys = [sort_key(Order(s.value.sql, s.descending, s.nulls_first)) for s in block.order]
    if (block.order or block.is_limited) and (keys := keys + block.cut.names):
        sql += f" ORDER BY {', '.join(keys)}"
    if block.is_limited:
        sql += f" LIMIT {'ALL' if block.limit is None else block.limit} OFFSET {block.offset}"
    return sql


def _settled(engine: Engine, plan: Plan, block: Block) -> tuple[Block, tuple[int, ...] | None]:
    """The block with its windows' ties settled, and the keys that they all are partitioned by."""
    settled = block.has_windows and settle(block, lambda x: _types_over(engine, plan, [x])[0])
    return settled or (block, None)


def _step(engine: Engine, plan: Plan, block: Block) -> Plan:
    """`plan` has all up to the block's groups."""
    block, keys = _settled(engine, plan, block)
    return structs.replace(_above(plan, block, [""] * len(block.columns)), window_keys=keys)


def _types_over(engine: Engine, plan: Plan, values: list[Expr]) -> list[str]:
    """Of expressions over the plan's groups."""
    kinds = {f"k{i}": key.type for i, key in enumerate(plan.keys)} | {"_set": "INTEGER"}
    kinds |= {f"a{i}": aggregate.type for i, aggregate in enumerate(plan.aggregates)}
    groups = ", ".join(f"CAST(NULL AS {kind}) AS {name}" for name, kind in kinds.items())
    sql = f"SELECT {', '.join(value.sql for value in values)} FROM (SELECT {groups})"
    return [column.type for column in engine.describe(sql)]


def _below(
    engine: Engine, block: Block, table: str, stored: Sequence[Column], lookups: dict[str, pa.Table]
) -> Plan:
    """A plan that has all up to the groups, and no outputs yet."""
    cut = block.cut
    assert cut
    arguments = [p.argument for p in cut.primitives]
    conditions = [*(p.filter for p in cut.primitives), *(x for j in block.joins for x in j.reads)]
    read = {n for v in (*block.filter, *cut.keys, *arguments, *conditions) for n in v.columns()}
    columns = [column for column in stored if column.name in read]
    joins, where = arrange(block.joins, [part for c in block.filter for part in conjuncts(c)])
    typer = Typer(engine, columns, joins, lookups)
    where = typer.booleans(where)
    typer.check_constants(partition(where, {c.name: c.type for c in columns})[0])
    keys, aggregates = typer.aggregation(cut)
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
        fanout=typer.fanout(block.filter),
        lookup_ranges=typer.lookup_ranges(arguments),
        listing=cut.listing,
    )


def _above(plan: Plan, block: Block, names: list[str]) -> Plan:
    values = zip(names, block.columns.values(), strict=True)
    outputs = (_output(name, value, plan.aggregates) for name, value in values)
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
