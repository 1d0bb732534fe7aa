"""Read a plan that no optimizer has changed, into a tree that keeps the query's own shape.

Its conditions and joins stand where they were written. DuckDB's binder turns each subquery into a
join, and this reader makes it a `Subquery` again.
"""

from collections.abc import Mapping
from dataclasses import replace

from foresum.compiler.binding.constants import type_sql
from foresum.compiler.binding.fields import UNSET, Node, check_fields
from foresum.compiler.binding.reader import Read, Reader
from foresum.compiler.binding.scope import COMPARISONS, Bindings, bindings
from foresum.compiler.binding.written_scope import (
    Places,
    WrittenScope,
    cast_types,
    is_cast,
    membership,
    name_of,
    uncollated,
    with_betweens,
)
from foresum.compiler.binding.zones import gains_zone
from foresum.compiler.expressions import Expr, compared, constant, not_null, only_if
from foresum.compiler.tree import (
    NULL_SAFE,
    Aggregate,
    Filter,
    Join,
    Outer,
    Pair,
    Project,
    Rel,
    Scan,
    Series,
    Subquery,
    TableFacts,
    Tree,
    Unnest,
    Values,
    adding,
    outer_columns,
)
from foresum.sql.syntax.mistake import unsupported


class WrittenReader(Reader):
    def __init__(self, tables: Mapping[str, TableFacts], places: Places) -> None:
        super().__init__(tables)
        self._places = places
        self._outer: list[tuple[Expr, ...]] = []
        """For each subquery that is being read, the values that it takes from outside."""
        self._depths: dict[int, int] = {}
        """For each CTE, how many subqueries enclose it."""

    def read(self, node: Node) -> Read:
        return self._dependent(node) if node["type"] == "LOGICAL_DELIM_JOIN" else super().read(node)

    def _scope(self, columns: Bindings) -> WrittenScope:
        return WrittenScope(columns, self.fresh, self._places)

    def _get(self, node: Node, source: Read | None = None) -> Read:
        if node["qname"]["path"][-1] == "seq_scan":
            return self._table(node)
        rel, scope = super()._get(node, source)
        if isinstance(rel, Unnest) and not source:
            ((column, call),) = rel.lists.items()
            if call.name in ("range", "generate_series"):
                return Series([], call, [column, *filter(None, [rel.position])]), scope
        return rel, scope

    def _table(self, node: Node) -> Read:
        table, count = node["function_data"]["table"], len(node["names"])
        places = [each["index"] for each in node["column_indexes"]]
        if max(places) >= count and "rowid" in self._places.columns.values():
            raise unsupported("The name rowid")
        read = range(count) if max(places) >= count else places
        own = {at: self.fresh(type_sql(node["returned_types"][at])) for at in read}
        rows: Rel = Scan([], table, {own[at]: self._tables[table].columns[at].name for at in read})
        for at in (at for at in places if at >= count):
            # A row's id. A scan that needs no column has one that nothing reads. Otherwise it is
            # for `count(t.*)` after an outer join, which over files skips a row that is all null.
            tests = tuple(not_null(own[each]) for each in read)
            is_there = Expr(f"({' OR '.join(['{}'] * count)})", "BOOLEAN", tests)
            own[at], one = self.fresh("BIGINT"), constant("CAST(1 AS BIGINT)", "BIGINT")
            rows = adding(rows, {own[at]: only_if(is_there, one)})
        return rows, bindings(node["table_index"], (own[at] for at in places))

    def _filter(self, node: Node, source: Read) -> Read:
        return super()._filter(node | {"expressions": with_betweens(node["expressions"])}, source)

    def _aggregate_and_group_by(self, node: Node, source: Read) -> Read:
        """DuckDB groups an interval by its normal form, and shows it by a `first` of its own."""
        rel, scope = super()._aggregate_and_group_by(node, source)
        for i, call in enumerate(node["expressions"], len(node["groups"])):
            for at, key in enumerate(
                node["groups"] if name_of(call) == "first" and not call["filter"] else ()
            ):
                if key is not uncollated(key) and call["children"] == [uncollated(key)]:
                    scope[i] = scope[i][0], scope[at][1]
        return rel, scope

    def _positional_join(self, node: Node, left: Read, right: Read) -> Read:
        return Join([left[0], right[0]], "POSITIONAL", [], []), left[1] + right[1]

    def _pair(self, node: Node, left: Bindings, right: Bindings) -> Pair:
        """The casts of USING and IN have no place. Those of a BETWEEN suit all three operands."""
        operator = COMPARISONS[node["comparison"]]

        def side(x: Node, columns: Bindings) -> Expr:
            x, scope = uncollated(x), self._scope(columns)
            is_added = is_cast(x) and (x["query_location"] == UNSET or self._places.is_implicit(x))
            whole = scope.value(x)
            if not is_added or (operator in ("<=", ">=") and "INT" not in whole.type):
                return whole
            if gains_zone(*cast_types(x)):
                return whole
            return scope.value(x["children"][0])

        return Pair(side(node["left"], left), operator, side(node["right"], right))

    def _cross_product(self, node: Node, left: Read, right: Read) -> Read:
        """DuckDB joins to a scalar subquery, and first checks that it has no second row."""
        (inner, scope), below = right, right[0]
        while isinstance(below, Project):
            below = below.inputs[0]
        if len(scope) != 1 or not isinstance(below, Aggregate) or below.keys or below.sets:
            return super()._cross_product(node, left, right)
        ((name, value),) = scope
        if any(part.name == "error" for x in inner.reads for part in x.walk()):
            inner, value = below.inputs[0], next(iter(below.calls.values())).args[0]
        column = self.fresh(value.type)
        return Subquery([left[0], inner], column, value), [*left[1], (name, column)]

    def _comparison_join(self, node: Node, left: Read, right: Read) -> Read:
        join, scope = super()._comparison_join(node, left, right)
        if not (isinstance(join, Join) and join.mark):
            return join, scope
        if join.rest or len({pair.operator for pair in join.pairs}) > 1:
            raise unsupported("This subquery")
        subquery = Subquery(join.inputs, join.mark, tests=join.pairs)
        return _as_list(subquery) or subquery, scope

    def _delim_get(self, node: Node) -> Read:
        items = {self.fresh(x.type): x for x in self._outer[-1]}
        return Outer([], items), bindings(node["table_index"], items)

    def _dependent(self, node: Node) -> Read:
        """DuckDB runs the right side for all the left rows at once, and joins them back by those
        values. For one row at a time, these conditions always hold."""
        check_fields(node)
        first, second = node["children"]
        rows, scope = self.read(first)
        aliases = [each["alias"] for each in first.get("expressions", ())]
        if is_numbered := (first["type"], aliases) == ("LOGICAL_WINDOW", ["limit_rownum"]):
            rows = adding(rows.inputs[0], {scope[-1][1]: constant("CAST(1 AS BIGINT)", "BIGINT")})
        self._outer.append(taken := self._scope(scope).values(node["duplicate_eliminated_columns"]))
        right = self.read(second)
        self._outer.pop()
        if node["join_type"] in ("MARK", "SINGLE"):
            node = node | {"conditions": node["conditions"][1 if is_numbered else len(taken) :]}
        join, scope = self._comparison_join(node, (rows, scope), right)
        if not isinstance(join, Join):
            return join, scope
        if join.kind != "SINGLE":
            return _lateral(join), scope
        own = {value: self.fresh(value.type) for _, value in right[1]}
        for value, column in own.items():  # Trimming drops those that nothing reads.
            rows = Subquery([rows, right[0]], column, value)
        return rows, [(name, own.get(x, x)) for name, x in scope]

    def _with(self, node: Node) -> Read:
        self._depths[node["table_index"]] = len(self._outer)
        return super()._with(node)

    def _cte_ref(self, node: Node) -> Read:
        """One that is read again sees the outer queries of its definition, and no nearer ones."""
        nearer, self._outer = self._outer, self._outer[: self._depths[node["cte_index"]]]
        found, self._outer = super()._cte_ref(node), nearer
        return found

    def _is_read_again(self, cte: Rel) -> bool:
        """So is one that has a large table's rows, or that reads an outer query's columns."""
        tree = Tree(cte, [], self.ctes, self._tables, self.fresh)
        return tree.has_large_rows(cte) or bool(outer_columns(cte)) or super()._is_read_again(cte)


def _lateral(join: Join) -> Rel:
    """Steps that only unnest the left row's values follow the left rows themselves."""
    (rows, inner), steps = join.inputs, list[Rel]()
    own = {(x, c) for rel in inner.walk() if isinstance(rel, Outer) for c, x in rel.items.items()}
    pairs = [p for p in join.pairs if p.operator != NULL_SAFE or (p.left, p.right) not in own]
    while isinstance(inner, Project | Filter | Unnest):
        steps.insert(0, inner)
        inner = inner.inputs[0]
    if join.kind != "INNER" or not isinstance(inner, Outer):
        return replace(join, pairs=pairs, is_lateral=True)
    result, kept = adding(rows, inner.items), {column: column for column in rows.columns}
    for step in steps:
        if isinstance(step, Project):
            step = replace(step, items=kept | step.items)
        result = step.over(result)
    conditions = [*(compared(*pair) for pair in pairs), *join.rest]
    return Filter([result], conditions) if conditions else result


def _as_list(subquery: Subquery) -> Rel | None:
    """`x = ANY([...])` as an IN list, where that means the same."""
    rows, inner = subquery.inputs
    if not (isinstance(inner, Project) and isinstance(unnest := inner.inputs[0], Unnest)):
        return None
    if not (isinstance(one := unnest.inputs[0], Values) and len(one.rows) == 1):
        return None
    match subquery.tests, list(unnest.lists.items()):
        case [(x, "=", y)], [(item, items)] if y.given(inner.items) == item:
            test = membership(x, items)
            return adding(rows, {subquery.column: test}) if test else None
    return None
