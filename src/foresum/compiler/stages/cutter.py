"""A query that one plan cannot hold is cut into *stages*, each a query of one large table.

Every part of the tree that aggregates a large table is taken out, innermost first, and a scan of
its result left in its place. That result is a lookup to the stages after it. Where it can,
`constants.py` writes it into them, so that it prunes and rollups serve. Either the last stage
is the whole query, or what remains reads only lookups and results, and is run by one executor.
A query of no large table has no stage, and is all remainder.

Cutting is a function of the query and the results so far. It is done again as each one arrives,
and always numbers the stages alike. Until then an empty table stands in for a result.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import pyarrow as pa

from foresum.compiler.checking import everywhere, through
from foresum.compiler.determinism.serial import comes_from, serial_sql, with_ties_broken
from foresum.compiler.expressions import Expr, constant, escaped
from foresum.compiler.leaf.compiler import compile_query
from foresum.compiler.printer import renumbered, tree_sql
from foresum.compiler.query import binder_of, written_tree
from foresum.compiler.series import Listed
from foresum.compiler.sharing import inlined
from foresum.compiler.simplifying import with_conditions_in_joins
from foresum.compiler.stages.constants import Constants
from foresum.compiler.stages.subqueries import as_search, decorrelated, with_first_subquery
from foresum.compiler.stages.unions import by_arm, row_side, with_plain_sums
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Limit,
    Project,
    Rel,
    Scan,
    SetOperation,
    Sort,
    Subquery,
    TableFacts,
    Tree,
    Window,
    outer_columns,
)
from foresum.compiler.trimming import trim
from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.table import Column, Layout
from foresum.sql.syntax.mistake import Mistake, pointing_into, unsupported
from foresum.sql.syntax.parse import table_key
from foresum.sql.syntax.pivot import Values

MOST_STAGES = 64
LOOKUP_LIMIT = "limits.lookup_mb"


class Stage(NamedTuple):
    name: str
    """Of its result, as a lookup."""
    table: str
    sql: str
    lookups: tuple[str, ...]
    needs: frozenset[str]
    """The stages whose exact results it rests on. Until they are in, `sql` is only a likeness."""
    columns: list[Column]
    is_ordered: bool
    is_series: bool = False
    """Whether its groups are one, by conditions that may stand outside it."""


class Script(NamedTuple):
    stages: list[Stage]
    rest: str | None
    """The query over the results. None if the last stage's answer is the job's."""
    columns: list[Column] | None
    """None while a PIVOT's values are awaited. There are then more stages to come."""
    rough: str = ""
    """`rest`, in the form that is run over estimates."""
    measures: Sequence[int] = ()
    """As `Tree` has them."""
    is_eager: bool = False
    """Whether a stage runs a subquery for every key, and so may fail on one that no row has."""
    minds_order: bool = False
    """Whether it has a LIMIT, a window or an aggregate over lookups or results. Those take their
    rows in an order that fragments do not keep."""


def cut_up(
    engine: Engine,
    request: Request,
    layouts: Mapping[str, Layout],
    lookups: dict[str, pa.Table],
    results: Mapping[str, pa.Table],
    now: float,
) -> Script:
    """`layouts` has the large tables. `results` are by stage, with columns `v0`, `v1`, ..."""
    cutter, pivots = _Cutter(engine, [*layouts, *lookups], lookups, results), list[Values]()
    while True:
        try:
            tree = written_tree(engine, request, layouts, lookups, now, pivots)
        except QueryError as error:
            if layouts or not error.is_unsupported:
                raise
            binder = binder_of(request, layouts, lookups, now)
            return Script([], *binder.unread(request.sql, request.params, pivots))
        with pointing_into(request.sql):
            rest, is_last = cutter.cut(tree)
            stages, sql = cutter.stages, renumbered(serial_sql(rest, rest.root))
            if not tree.lists_values:
                plain, joined = everywhere(with_plain_sums), everywhere(with_conditions_in_joins)
                rough = through(rest, plain, joined, trim, inlined)
                final = None if is_last else sql
                script = Script(stages, final, tree.columns, tree_sql(rough), tree.measures)
                minds = _minds_order(tree) or _minds_order(rest)
                return script._replace(is_eager=_is_correlated(tree), minds_order=minds)
        if cutter.awaited(rest.root):
            return Script(stages, "", None)
        pivots.append(cutter.run(sql)[0].to_pylist())


def _minds_order(tree: Tree) -> bool:
    minding = (rel for rel in tree.walk() if isinstance(rel, Limit | Window | Aggregate))
    return not all(map(tree.reads_large, minding))


def _is_correlated(tree: Tree) -> bool:
    inner = (each for rel in tree.walk() for each in rel.inputs[1:])
    return any(outer_columns(rel) and tree.reads_large(rel) for rel in inner)


def plans_of(
    engine: Engine,
    script: Script,
    request: Request,
    layouts: Mapping[str, Layout],
    lookups: dict[str, pa.Table],
) -> list[Plan]:
    """Of each stage, as if the results before it were empty. Raises if any is refused."""
    tables = lookups | {stage.name: blank(engine, stage.columns) for stage in script.stages}
    plans = []
    for stage in script.stages:
        asked = Request(stage.sql, time_zone=request.time_zone)
        own = stage.table, layouts[stage.table], {name: tables[name] for name in stage.lookups}
        plans.append(compile_query(engine, asked, *own, now=0.0, is_stage=True))
    return plans


def blank(engine: Engine, columns: Sequence[Column]) -> pa.Table:
    items = (f"CAST(NULL AS {column.type}) AS v{i}" for i, column in enumerate(columns))
    return engine.query(f"SELECT {', '.join(items)} LIMIT 0")


class _Cutter:
    """Cuts the trees of one query: those that find its PIVOTs' values, and then its own."""

    def __init__(
        self,
        engine: Engine,
        taken: list[str],
        lookups: dict[str, pa.Table],
        results: Mapping[str, pa.Table],
    ) -> None:
        self._engine, self._lookups, self._results = engine, {**lookups, **results}, results
        self._stages: dict[str, Stage] = {}
        """By their text before any result is written into it."""
        self._prefix = "stage "
        while any(table_key(name).startswith(self._prefix) for name in taken):
            self._prefix += "#"

    @property
    def stages(self) -> list[Stage]:
        return list(self._stages.values())

    def cut(self, tree: Tree) -> tuple[Tree, bool]:
        """Gives what remains of the tree, and whether that is only its last stage's result."""
        self._tables, self._values = dict(tree.tables), Listed(tree)
        tree = through(tree, everywhere(partial(with_first_subquery, tree)))
        tree = through(tree, everywhere(partial(decorrelated, tree)), trim)
        rest = through(replace(tree, tables=self._tables), self._in_stages)
        return rest, rest.root is self._last

    def _in_stages(self, tree: Tree) -> Tree:
        self._tree = tree
        ties = partial(with_ties_broken, fresh=tree.fresh)
        for number, cte in tree.ctes.items():  # Each stage that copies one must get the same rows.
            tree.ctes[number] = self._small(cte).rewritten(ties)
        self._last: Rel | None = None
        return replace(tree, root=self._listed(tree.root))

    def run(self, sql: str) -> pa.Table:
        named = {name: rows for name, rows in self._lookups.items() if quote(name) in sql}
        return self._engine.query(sql, **named)

    def awaited(self, rel: Rel) -> set[str]:
        return self._needs(rel) - self._results.keys()

    def _needs(self, rel: Rel) -> set[str]:
        return {stage.name for stage in self.stages}.intersection(self._tree.tables_in(rel))

    def _listed(self, rel: Rel) -> Rel:
        """As `_small`, for the answer's own rows. Only these may be all the rows of a table."""
        if not self._tree.has_large_rows(rel):
            return self._small(rel)
        if not (arms := by_arm(self._tree, rel)):
            return self._take(self._rows(rel), rel)
        union = next(each for each in arms.walk() if isinstance(each, SetOperation))
        cut = union.over(*map(self._listed, union.inputs))
        return self._tree.under(arms).replacing(union, cut).root

    def _small(self, rel: Rel) -> Rel:
        """The same relation, which reads stages' results in the place of large tables."""
        if not self._tree.reads_large(rel):
            return rel
        if isinstance(rel, Scan):
            raise _too_many_rows(rel.table)
        if not (stack := self._stack(rel)):
            return rel.over(*map(self._small, rel.inputs))
        *above, first = stack
        changed = first if rel is self._tree.root else as_search(self._tree, first)
        if (changed := by_arm(self._tree, changed) or changed) is not first:
            return self._small(self._tree.under(rel).replacing(first, changed).root)
        stage = first.over(self._rows(first.inputs[0]))
        for each in reversed(above):
            stage = each.over(stage, *map(self._small, each.inputs[1:]))
        return self._take(stage, rel)

    def _stack(self, rel: Rel) -> list[Rel]:
        """If the relation is one stage: its operators, down to the one that takes the table's rows.

        What is done to groups stays in their stage, so that the workers finish large state. But a
        total in the select list stays above, if that lets both run at once and have early bounds.
        """
        tree, stack = self._tree, [rel]
        while not (rel.inputs and tree.has_large_rows(rel.inputs[0])):
            is_cut = any(isinstance(each, Filter | Limit | Window) for each in stack)
            if isinstance(rel, Subquery):
                if tree.reads_large(rel.inputs[1]) and not is_cut:
                    return []
            elif len(rel.inputs) != 1:
                return []
            stack.append(rel := rel.inputs[0])
        is_listing = isinstance(rel, Limit) and all(isinstance(x, Project) for x in stack[:-1])
        return stack if isinstance(rel, Aggregate) or is_listing else []

    def _rows(self, rel: Rel) -> Rel:
        """The same rows of a large table, with stages' results for all else that they read."""
        if isinstance(rel, Scan):
            return rel
        if (side := row_side(self._tree, rel)) is None:
            raise _too_many_rows(self._large_table(rel))
        inputs = enumerate(rel.inputs)
        return rel.over(*(self._rows(x) if i == side else self._small(x) for i, x in inputs))

    def _take(self, rel: Rel, uncut: Rel) -> Rel:
        """Make a stage of a relation that reads one large table. Gives a scan of its result."""
        if outer_columns(rel):
            raise unsupported("In stages, this correlated subquery over a large table")
        tree = self._tree
        items = {c: c for c in rel.columns} or {tree.fresh("BOOLEAN"): constant("true", "BOOLEAN")}
        rel = rel if isinstance(rel, Project) and rel.items else Project([rel], items)
        rel = trim(tree.under(rel)).root
        is_new = (text := renumbered(tree_sql(tree.under(rel)))) not in self._stages
        if is_new:
            names = [c.name for c in tree.columns] if uncut is tree.root else []
            self._stages[text] = self._stage(rel, names)
        name = self._stages[text].name
        self._tables[name], stored = TableFacts(()), [tree.fresh(c.type) for c in items]
        scan = Scan([], name, {column: f"v{i}" for i, column in enumerate(stored)})
        casts = (Expr(f"CAST({{}} AS {escaped(x.type)})", x.type, (x,), "cast") for x in stored)
        result = Project([scan], dict(zip(items, casts, strict=True)))
        self._last = result if is_new else self._last
        return result

    def _stage(self, rel: Rel, names: list[str]) -> Stage:
        if len(self._stages) == MOST_STAGES:
            raise Mistake(f"The query has more than {MOST_STAGES} aggregations of large tables.")
        tree, table, needs = self._tree, self._large_table(rel), frozenset(self._needs(rel))
        names = names or [f"v{i}" for i in range(len(rel.columns))]
        own = through(tree.under(rel), Constants(tree, self.run, needs, self.awaited(rel)).put).root
        keys = next((each.keys for each in rel.walk() if isinstance(each, Aggregate)), [])
        return Stage(
            name=f"{self._prefix}{len(self._stages) + 1}",
            table=table,
            sql=renumbered(tree_sql(tree.under(own), names)),
            lookups=tuple(name for name in tree.tables_in(own) if name != table),
            needs=needs,
            columns=[Column(n, c.type) for n, c in zip(names, rel.columns, strict=True)],
            is_ordered=comes_from(rel, Sort) or comes_from(rel, Limit),
            is_series=self._values.is_series(keys),
        )

    def _large_table(self, rel: Rel) -> str:
        return next(name for name in self._tree.tables_in(rel) if self._tables[name].is_large)


def _too_many_rows(table: str) -> Mistake:
    hint = f"Aggregate them first in a CTE. Only a table within {LOOKUP_LIMIT} is a lookup."
    return unsupported(f"This use of the rows of the large table {table}", hint=hint)
