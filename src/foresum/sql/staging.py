"""A query that one plan cannot hold is cut into *stages*, each a query of one large table.

Every part of the tree that aggregates a large table is taken out, innermost first, and a SELECT of
its result left in its place. That result is a lookup to the stages after it. Where it can,
`constants.py` writes it into them, so that it prunes and rollups serve. Either the last stage
is the whole query, or what remains reads only lookups and results, and is run by one executor.
A query of no large table has no stage, and is all remainder.

Cutting is a function of the query and the results so far. It is done again as each one arrives,
and always numbers the stages alike. Until then an empty table stands in for a result.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from copy import deepcopy
from typing import NamedTuple

import pyarrow as pa

from foresum.engine import Engine, literal, quote
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.table import Column, Layout
from foresum.sql import pivot
from foresum.sql.choices import RESULT_PREFIX, settle_calls, settle_finished
from foresum.sql.compile import compile_query
from foresum.sql.constants import Constants
from foresum.sql.correlation import decorrelate
from foresum.sql.drafting import (
    Drafter,
    as_subquery,
    become,
    clauses,
    is_sorted,
    is_subquery,
    makes_groups,
    outermost,
    subqueries_in,
)
from foresum.sql.forks import fork_in, limit_above
from foresum.sql.intake import take_in
from foresum.sql.latest import seek_extreme
from foresum.sql.mistake import Mistake, pointing_into, unsupported
from foresum.sql.parse import Node, children, modifier, place, table_key, walk
from foresum.sql.regroup import by_arm, has_totals, lift_totals
from foresum.sql.reused import Reused
from foresum.sql.scalars import keep_steady
from foresum.sql.sums import roughly
from foresum.sql.ties import numbers_rows
from foresum.sql.untangle import untangle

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


class Script(NamedTuple):
    stages: list[Stage]
    rest: str | None
    """The query over the results. None if the last stage's answer is the job's."""
    columns: list[Column] | None
    """None while a PIVOT's values are awaited. There are then more stages to come."""
    rough: str = ""
    """`rest`, in the form that is run over estimates."""


class _Unknown(Exception):
    """The columns of a PIVOT."""


def cut_up(
    engine: Engine,
    request: Request,
    layouts: Mapping[str, Layout],
    lookups: dict[str, pa.Table],
    results: Mapping[str, pa.Table],
    now: float,
) -> Script:
    """`layouts` has the large tables. `results` are by stage, with columns `v0`, `v1`, ..."""
    sql, named, query, lookups = take_in(engine, request, layouts, lookups, now)
    with pointing_into(sql):
        cutter = _Cutter(Drafter(engine, layouts, lookups), results)
        with cutter.drafter.open():
            return cutter.cut(query, sql, named)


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
        plans.append(compile_query(engine, asked, stage.table, layouts[stage.table], tables, 0.0))
    return plans


def blank(engine: Engine, columns: Sequence[Column]) -> pa.Table:
    items = (f"CAST(NULL AS {column.type}) AS v{i}" for i, column in enumerate(columns))
    return engine.query(f"SELECT {', '.join(items)} LIMIT 0")


class _Cutter:
    def __init__(self, drafter: Drafter, results: Mapping[str, pa.Table]) -> None:
        self.drafter, self._results = drafter, results
        self._stages: dict[str, Stage] = {}
        """By their text before any result is written into it."""
        self._shared: list[Node] = []
        """The CTEs that are used more than once."""
        self._last: Node = {}
        """The node that gave way to the last stage."""
        self._whole: Node = {}
        self._reused = Reused(drafter, {}, [])
        self._prefix = RESULT_PREFIX
        taken = [*drafter.layouts, *drafter.lookups]
        while any(table_key(name).startswith(self._prefix) for name in taken):
            self._prefix += "#"

    def cut(self, query: Node, sql: str, named: str | None) -> Script:
        drafter, self._whole = self.drafter, query
        try:
            has_pivots = self._pivots(query)
        except _Unknown:
            return Script(list(self._stages.values()), "", None)
        columns = drafter.columns(query) if has_pivots else self._as_written(named or sql)
        for node in walk(query):
            if node.get("show_type") == "DESCRIBE":
                become(node, as_subquery(node, self._description(node["query"])))
        if has_pivots:
            settle_calls(drafter, query)
        self._name_in_full(query)
        untangle(query)
        self._shared = list(_shared(query))
        self._reused = Reused(drafter, query, self._shared)
        for node in walk(query):
            for correlated in node["cte_map"]["map"] if "cte_map" in node else ():
                self._query(correlated["value"]["query_node"])
        self._query(query, is_answer=True)
        stages = list(self._stages.values())
        if self._last is query:
            return Script(stages, None, columns)
        settle_finished(drafter, query)
        drafter.columns(query)  # so that a fault in it is found at submit
        rough = roughly(query, {stage.name for stage in stages})
        return Script(stages, drafter.sql(query), columns, drafter.sql(rough))

    def _as_written(self, sql: str) -> list[Column]:
        engine, lookups = self.drafter.engine, self.drafter.lookups
        try:
            return engine.describe(sql, **lookups)
        except QueryError:
            engine.execute(sql, **lookups)  # This fails too, and its message shows the place.
            raise

    def _name_in_full(self, query: Node) -> None:
        """DuckDB numbers repeated names after the aliases, and a rewrite would do so before."""
        for table in walk(query):
            if table.get("column_name_alias") and self.drafter.reads_large(table):
                with suppress(QueryError):  # it is correlated
                    columns = self.drafter.columns(self.drafter.query("FROM _0", table))
                    table["column_name_alias"] = [column.name for column in columns]

    def _pivots(self, node: Node) -> bool:
        """Lower them, innermost first. Gives whether there were any."""
        has_any = sum(map(self._pivots, list(children(node)))) > 0
        if node.get("type") != "PIVOT" or node["unpivot_names"]:
            return has_any
        found = [self._values(query) for query in pivot.unlisted(self.drafter, node)]
        if None in found:
            raise _Unknown
        pivot.lower(self.drafter, node, lambda: found.pop(0) or [])
        return True

    def _values(self, query: Node) -> pivot.Values | None:
        self.drafter.columns(query)  # which raises for a mistake in it
        rows = query["from_table"]  # the cells read these too, so a top N in them is made once
        self._shared = [n for n in walk(rows) if "cte_map" in n and modifier(n, "LIMIT")]
        self._shared += filter(numbers_rows, subqueries_in(rows))
        self._reused = Reused(self.drafter, self._whole, [rows])
        self._query(query)
        return None if self._awaited(query) else self.drafter.run(query)[0].to_pylist()

    def _description(self, query: Node) -> Node:
        rows = (f"({literal(c.name)}, {literal(c.type)})" for c in self.drafter.columns(query))
        return self.drafter.query(
            'SELECT *, \'YES\' AS "null", NULL::TEXT AS key, NULL::TEXT AS "default", '
            f"NULL::TEXT AS extra FROM (VALUES {', '.join(rows)}) AS c(column_name, column_type)"
        )

    def _query(self, query: Node, is_answer: bool = False) -> None:
        """After this it reads no large table. Only rows of the answer itself may be listed."""
        drafter = self.drafter
        if not drafter.reads_large(query):
            return None
        if query["type"] != "SELECT_NODE" and not limit_above(drafter, query):
            return self._arms(query, is_answer)
        is_few = makes_groups(query) or modifier(query, "LIMIT")
        if (is_answer or is_few) and fork_in(drafter, query["from_table"]):
            return self._forked(query)
        if drafter.rows_in(query["from_table"]) and not is_answer:
            seek_extreme(drafter, query)
        elif drafter.rows_in(query["from_table"]) and has_totals(drafter, query):
            self._within(query)
            if groups := lift_totals(drafter, query):
                return self._query(groups)
        if not (stack := self._stack(query)):
            return self._within(query)
        if not (is_answer or makes_groups(stack[-1]) or modifier(stack[-1], "LIMIT")):
            raise self._too_many_rows(drafter.rows_of(query))
        self._within(stack[-1])
        for select in stack[:-1]:
            self._subqueries(clauses(select), select)
        first, *others = drafter.rows_in(stack[-1]["from_table"])
        if others or fork_in(drafter, stack[-1]["from_table"]):
            raise self._too_many_rows([first, *others])
        is_ordered = any(is_sorted(select) or modifier(select, "LIMIT") for select in stack)
        return self._take(query, drafter.large(first) or "", is_ordered)

    def _forked(self, select: Node) -> None:
        """Its rows come from several arms, so it is run in each."""
        drafter = self.drafter
        if not drafter.binds(select):
            raise unsupported("This correlated subquery over a large table", _first_place(select))
        self._within(select)
        fork = fork_in(drafter, select["from_table"])
        assert fork
        for arm in by_arm(drafter, select, fork):
            self._query(arm, is_answer=not makes_groups(arm))

    def _arms(self, query: Node, is_answer: bool) -> None:
        is_stacking = query["setop_all"] and query["setop_type"].startswith("UNION")
        for i, arm in enumerate(arms := query["children"]):
            if not query["setop_all"] and self.drafter.rows_of(arm):
                arms[i] = self._distinct(arm)
            self._query(arms[i], is_answer and is_stacking)
        self._subqueries(clauses(query), query)

    def _stack(self, select: Node) -> list[Node]:
        """If it is one stage: its SELECTs, down to the one over the large table's rows.

        What is done to groups stays in their stage, so that the workers finish large state.
        """
        drafter, source = self.drafter, select["from_table"]
        if drafter.rows_in(source):
            return [select]
        inner = source["subquery"]["node"] if source["type"] == "SUBQUERY" else {}
        if inner.get("type") != "SELECT_NODE" or any(inner is each for each in self._shared):
            return []
        if drafter.reads_large({"items": select["select_list"]}) or not drafter.binds(select):
            return []
        if fork_in(drafter, inner["from_table"]):
            return []
        if drafter.rows_in(inner["from_table"]):
            seek_extreme(drafter, inner)
        beneath = self._stack(inner)
        return [select, *beneath] if beneath and makes_groups(beneath[-1]) else []

    def _within(self, select: Node) -> None:
        """Take out the stages that it reads, and leave the rows that it aggregates."""
        self._subqueries(clauses(select), select)
        self._source(select["from_table"], select)

    def _source(self, source: Node, host: Node) -> None:
        inner = source["subquery"]["node"] if source["type"] == "SUBQUERY" else source.get("query")
        if source["type"] in ("JOIN", "PIVOT"):
            sides = [key for key in ("left", "right", "source") if key in source]
            for side in sides:
                self._source(source[side], host)
            self._subqueries({k: v for k, v in source.items() if k not in sides}, host)
        elif inner is None:
            self._subqueries(source, host)
        elif source["type"] == "SUBQUERY" and self.drafter.rows_of(inner):
            if inner["type"] == "SELECT_NODE":  # a union's arms are cut up when they are run
                self._within(inner)
        elif source["type"] == "SHOW_REF" and self.drafter.rows_of(inner):
            hint = "Summarize some of its rows, as in SUMMARIZE FROM t LIMIT 100000."
            raise unsupported("SUMMARIZE of a large table", hint=hint)
        else:
            self._query(inner)

    def _subqueries(self, expressions: Node, host: Node) -> None:
        drafter = self.drafter
        for node in list(outermost(expressions, is_subquery)):
            self._subqueries({"child": node["child"]}, host)
            query = node["subquery"]["node"]
            if not drafter.reads_large(query):
                continue
            is_over_rows = query["type"] == "SELECT_NODE" and drafter.rows_in(query["from_table"])
            if is_over_rows and not drafter.binds(query):
                decorrelate(drafter, node, host)
            elif drafter.rows_of(query) and node["subquery_type"] == "ANY":
                node["subquery"] = {"node": self._distinct(query)}
            elif drafter.rows_of(query):  # to know of a second row is enough to fail
                node["subquery"] = {"node": drafter.query("FROM _0 LIMIT 2", query)}
            if is_subquery(node):
                self._query(node["subquery"]["node"])
            else:  # it gave way to its select list
                self._subqueries(node, host)

    def _distinct(self, query: Node) -> Node:
        names = [quote(column.name) for column in self.drafter.columns(query)]
        ours = [f"c{i}" for i in range(len(names))]
        items = ", ".join(f"{own} AS {name}" for own, name in zip(ours, names, strict=True))
        return self.drafter.query(f"SELECT DISTINCT {items} FROM _0 AS r({', '.join(ours)})", query)

    def _take(self, query: Node, table: str, is_ordered: bool) -> None:
        drafter = self.drafter
        if not drafter.binds(query):
            raise unsupported("This correlated subquery over a large table", _first_place(query))
        if (text := drafter.sql(query)) not in self._stages:
            if len(self._stages) == MOST_STAGES:
                raise Mistake(
                    f"The query has more than {MOST_STAGES} aggregations of large tables."
                )
            name, columns = f"{self._prefix}{len(self._stages) + 1}", drafter.columns(query)
            needs = frozenset(self._stages_in(query))
            own = deepcopy(query)  # another stage may share a CTE with it
            settle_finished(drafter, own)
            Constants(drafter, needs, self._awaited(query)).write_into(own)
            lookups = tuple(drafter.lookups_of(own))
            stage = Stage(name, table, drafter.sql(own), lookups, needs, columns, is_ordered)
            self._stages[text] = stage
            rows = self._results.get(name)
            drafter.lookups[name] = blank(drafter.engine, columns) if rows is None else rows
            self._last = query
        stage = self._stages[text]
        items = (f"CAST(v{i} AS {c.type}) AS {quote(c.name)}" for i, c in enumerate(stage.columns))
        become(query, drafter.query(f"SELECT {', '.join(items)} FROM {quote(stage.name)}"))
        keep_steady(drafter, self._whole)
        self._reused.break_ties()

    def _stages_in(self, node: Node) -> set[str]:
        return self.drafter.lookups_of(node).keys() & {s.name for s in self._stages.values()}

    def _awaited(self, node: Node) -> set[str]:
        return self._stages_in(node) - self._results.keys()

    def _too_many_rows(self, tables: list[Node]) -> Mistake:
        names = " and ".join(dict.fromkeys(table["table_name"] for table in tables))
        if len(tables) == 1:
            what = f"This use of the rows of the large table {names}"
        else:
            what = f"A join or UNION between the rows of large tables ({names})"
        hint = f"Aggregate them first in a CTE. Only a table within {LOOKUP_LIMIT} is a lookup."
        return unsupported(what, place(tables[-1]), hint)


def _first_place(query: Node) -> int | None:
    return next(filter(None, map(place, walk(query))), None)


def _shared(query: Node) -> Iterator[Node]:
    seen, stack = set[int](), [query]
    while stack:
        for child in children(stack.pop()):
            if id(child) not in seen:
                seen.add(id(child))
                stack.append(child)
            elif "cte_map" in child:
                yield child
