"""Read the operators of DuckDB's serialized plan into a tree."""

from collections.abc import Iterator, Mapping

from foresum.compiler.binding.constants import constant_sql, type_sql
from foresum.compiler.binding.fields import UNSET, Node, check_fields
from foresum.compiler.binding.laterals import Use, identities, without_join
from foresum.compiler.binding.scope import COMPARISONS, Bindings, Scope, bindings
from foresum.compiler.expressions import (
    Call,
    Expr,
    Namer,
    SortKey,
    cast,
    columns_in,
    constant,
    function,
)
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Limit,
    Pair,
    Project,
    Rel,
    Scan,
    SetOperation,
    Shared,
    Sort,
    TableFacts,
    Unnest,
    Values,
    Window,
    adding,
    first_rows,
)
from foresum.sql.syntax.mistake import unsupported

STAND_IN = "repeat_row"
"""The table function that stands for a table. Its last argument is the table's name."""
_JOINS = ("INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI", "MARK", "SINGLE")

Read = tuple[Rel, Bindings]


class Reader:
    """Reads one plan. Each kind of operator has a method, which is given its inputs as read."""

    def __init__(self, tables: Mapping[str, TableFacts]) -> None:
        self.fresh = Namer()
        self.ctes: dict[int, Rel] = {}
        self._tables = tables
        self._definitions: dict[int, Node | tuple[int, list[Expr]]] = {}
        """By DuckDB's number for a CTE: its plan, or our number for it and its columns."""
        self._correlations: set[int] = set()
        self._uses: dict[Rel, Use] = {}
        """The CTEs that DuckDB has made of the outer rows of subqueries, and their uses."""

    def read(self, node: Node) -> Read:
        kind = check_fields(node).lower()
        if kind == "materialized_cte":
            return self._with(node)
        if not hasattr(self, f"_{kind}"):
            raise unsupported(f"{kind.upper().replace('_', ' ')} with a large table")
        found: Read = getattr(self, f"_{kind}")(node, *map(self.read, node["children"]))
        return found

    def _scope(self, columns: Bindings) -> Scope:
        return Scope(columns, self.fresh)

    def _get(self, node: Node, source: Read | None = None) -> Read:
        name, given = node["qname"]["path"][-1], node["parameters"]
        places = [each["index"] for each in node["column_indexes"]]
        if any(each["index_type"] != "FULL_READ" for each in node["column_indexes"]):
            raise unsupported("A plan that reads part of a column")
        columns = [self.fresh(type_sql(type)) for type in node["returned_types"]]
        if name == STAND_IN:
            table = given[-1]["value"]
            stored = zip(columns[:-1], self._tables[table].columns, strict=True)
            names = {column: each.name for column, each in stored}
            read = (columns[i if i < len(names) else 0] for i in places)
            return Scan([], table, names), bindings(node["table_index"], read)
        if name not in ("range", "generate_series", "unnest"):
            raise unsupported(f"The table function {name} with a large table")
        below, scope = source or (Values([], [], [[]]), [])
        args = [constant(constant_sql(v, v["type"]), type_sql(v["type"])) for v in given]
        args = [x for _, x in scope[: len(node["input_table_types"])]] if source else args
        items = args[0] if name == "unnest" else function(name, f"{columns[0].type}[]", *args)
        position = None if node["ordinality_idx"] == UNSET else self.fresh("BIGINT")
        own = (position if position and i == 1 else columns[0] for i in places)
        result = bindings(node["table_index"], own) + [scope[i] for i in node["projected_input"]]
        return Unnest([below], {columns[0]: items}, position), result

    def _dummy_scan(self, node: Node) -> Read:
        column = self.fresh("INTEGER")
        rel = Values([], [column], [[constant("0", "INTEGER")]])
        return rel, bindings(node["table_index"], [column])

    def _empty_result(self, node: Node) -> Read:
        columns = [self.fresh(type_sql(type)) for type in node["return_types"]]
        names = [(each["table_index"], each["column_index"]) for each in node["bindings"]]
        return Values([], columns, []), list(zip(names, columns, strict=True))

    def _expression_get(self, node: Node, source: Read) -> Read:
        """VALUES gives its rows for each row of its input, whose columns they may read."""
        below, scope = source
        rows = [list(self._scope(scope).values(row)) for row in node["expressions"]]
        columns = [self.fresh(type_sql(type)) for type in node["expr_types"]]
        result = bindings(node["table_index"], columns)
        if node["children"][0]["type"] == "LOGICAL_DUMMY_SCAN":
            return Values([], columns, rows), result
        lists = {
            column: function("list_value", f"{column.type}[]", *(cast(x, column.type) for x in own))
            for column, *own in zip(columns, *rows, strict=True)
        }
        return Unnest([below], lists), result

    def _projection(self, node: Node, source: Read) -> Read:
        below, scope = source
        values = self._scope(scope).values(node["expressions"])
        columns = [x if x.is_column else self.fresh(x.type) for x in values]
        items = dict(zip(columns, values, strict=True))
        if isinstance(below, Project) and all(x.is_column for x in values):
            items, below = {c: below.items[c] for c in items}, below.inputs[0]
        return Project([below], items), bindings(node["table_index"], columns)

    def _filter(self, node: Node, source: Read) -> Read:
        below, scope = source
        conditions = [x for y in self._scope(scope).values(node["expressions"]) for x in _parts(y)]
        if isinstance(below, Filter):
            conditions, below = below.conditions + conditions, below.inputs[0]
        return Filter([below], conditions), _picked(scope, node["projection_map"])

    def _unnest(self, node: Node, source: Read) -> Read:
        below, scope = source
        lists = {}
        for each in node["expressions"]:
            check_fields(each)
            column = self.fresh(type_sql(each["return_type"]))
            lists[column] = self._scope(scope).value(each["child"])
        return Unnest([below], lists), scope + bindings(node["unnest_index"], lists)

    def _window(self, node: Node, source: Read) -> Read:
        """Windows with fewer keys come first, as their exchange may serve the others too."""
        (below, scope), columns = source, []
        over = self._scope(scope)
        alike: dict[tuple[tuple[Expr, ...], tuple[SortKey, ...]], dict[Expr, Call]] = {}
        for each in node["expressions"]:
            call = over.window(each)
            columns.append(self.fresh(call.type))
            partition = tuple(x for x in over.values(each["partitions"]) if columns_in([x]))
            alike.setdefault((partition, over.order(each["orders"])), {})[columns[-1]] = call
        for partition, order in sorted(alike, key=lambda each: (not each[0], len(each[0]))):
            below = Window([below], alike[partition, order], partition, order)
        return below, scope + bindings(node["window_index"], columns)

    def _aggregate_and_group_by(self, node: Node, source: Read) -> Read:
        """Under grouping sets each key is a column of its own, since it may be made null."""
        below, over, sets = source[0], self._scope(source[1]), node["grouping_sets"]
        values = over.values(node["groups"])
        is_plain = len(sets) <= 1 and all(len(each) == len(values) for each in sets)
        keys = [x if x.is_column and is_plain else self.fresh(x.type) for x in values]
        below = adding(below, {key: x for key, x in zip(keys, values, strict=True) if key != x})
        calls = {self.fresh(call.type): call for call in map(over.aggregate, node["expressions"])}
        marks = {self.fresh("BIGINT"): [keys[i] for i in at] for at in node["grouping_functions"]}
        own_sets = None if is_plain else [[keys[i] for i in each] for each in sets]
        scope = bindings(node["group_index"], keys) + bindings(node["aggregate_index"], calls)
        scope += bindings(node["groupings_index"], marks)
        return Aggregate([below], list(dict.fromkeys(keys)), calls, own_sets, marks), scope

    def _distinct(self, node: Node, source: Read) -> Read:
        """DISTINCT is an aggregation, and DISTINCT ON keeps the first row of each partition."""
        below, scope = source
        keys = list(dict.fromkeys(self._scope(scope).values(node["distinct_targets"])))
        if set(keys) == {column for _, column in scope}:
            return Aggregate([below], keys, {}), scope
        order = self._scope(scope).order((node["order_by"] or {}).get("orders", ()))
        return first_rows(below, keys, order, self.fresh), scope

    def _order_by(self, node: Node, source: Read) -> Read:
        below, scope = source
        order = self._scope(scope).order(node["orders"])
        return Sort([below], order) if order else below, _picked(scope, node["projections"])

    def _limit(self, node: Node, source: Read) -> Read:
        ends = [node["limit_val"], node["offset_val"]]
        if any(end["type"] not in ("UNSET", "CONSTANT_VALUE") for end in ends):
            raise unsupported("A LIMIT or OFFSET that is not a whole number")
        most, offset = (None if end["type"] == "UNSET" else end["constant_integer"] for end in ends)
        most = most if most is not None and most < 2**62 else None
        return Limit([source[0]], most, offset or 0), source[1]

    def _union(self, node: Node, *sides: Read) -> Read:
        arms = [[column for _, column in scope] for _, scope in sides]
        columns = [self.fresh(x.type) for x in arms[0]]
        operator = node["type"].removeprefix("LOGICAL_")
        is_all = node["setop_all"] or operator == "UNION"
        rel: Rel = SetOperation(
            [rel for rel, _ in sides], operator + " ALL" * is_all, columns, arms
        )
        if is_all != node["setop_all"]:
            rel = Aggregate([rel], columns, {})
        return rel, bindings(node["table_index"], columns)

    _except = _intersect = _union

    def _cross_product(self, node: Node, left: Read, right: Read) -> Read:
        return Join([left[0], right[0]], "INNER", [], []), left[1] + right[1]

    def _comparison_join(self, node: Node, left: Read, right: Read) -> Read:
        kind, pairs, rest = node["join_type"].replace("OUTER", "FULL"), [], list[Expr]()
        if kind not in _JOINS:
            raise unsupported(f"A {kind} join")
        for each in node.get("conditions", [{"left": node.get("condition")}]):
            if each.get("right"):
                pairs.append(self._pair(each, left[1], right[1]))
            else:
                rest += _parts(self._scope(left[1] + right[1]).value(each["left"]))
        scope = _picked(left[1], node["left_projection_map"])
        mark = self.fresh("BOOLEAN") if kind == "MARK" else None
        if mark:
            scope = scope + bindings(node["mark_index"], [mark])
        elif kind not in ("SEMI", "ANTI"):
            scope = scope + _picked(right[1], node["right_projection_map"])
        is_asof = node["type"] == "LOGICAL_ASOF_JOIN"
        join = Join([left[0], right[0]], kind, pairs, rest, mark, is_asof)
        return without_join(join, self._uses), scope

    _any_join = _asof_join = _comparison_join

    def _pair(self, node: Node, left: Bindings, right: Bindings) -> Pair:
        a = _as_text(self._scope(left).value(node["left"]))
        b = _as_text(self._scope(right).value(node["right"]))
        return Pair(a, COMPARISONS[node["comparison"]], cast(b, a.type))

    def _is_read_again(self, cte: Rel) -> bool:
        """A CTE that only filters and projects tables is read again for each use."""
        return all(map(_is_cheap, cte.walk()))

    def _with(self, node: Node) -> Read:
        definition, body = node["children"]
        if node["table_index"] in self._definitions:  # It is within one that is read again.
            return self.read(body)
        if node["ctename"].startswith("__duckdb_delim"):
            self._correlations.add(node["table_index"])
        rel, scope = self.read(definition)
        if self._is_read_again(rel):
            self._definitions[node["table_index"]] = definition
        else:
            self._definitions[node["table_index"]] = len(self.ctes), [c for _, c in scope]
            self.ctes[len(self.ctes)] = rel
        return self.read(body)

    def _cte_ref(self, node: Node) -> Read:
        definition = self._definitions[node["cte_index"]]
        if isinstance(definition, dict):
            rel, scope = self.read(definition)
            own, unique = [column for _, column in scope], []
        else:
            number, columns = definition
            rel = Shared([], number, {self.fresh(column.type): column for column in columns})
            own, unique = rel.columns, identities(self.ctes[number], columns)
        if node["cte_index"] in self._correlations:
            self._uses[rel] = Use(node["cte_index"], own, unique)
        return rel, bindings(node["table_index"], own)


def _is_cheap(rel: Rel) -> bool:
    is_union = isinstance(rel, SetOperation) and rel.operator == "UNION ALL"
    return is_union or isinstance(rel, Scan | Values | Project | Filter | Shared)


def _as_text(x: Expr) -> Expr:
    """JSON is compared as text. DuckDB's own cast to it checks nothing, and a printed one would."""
    if x.type != "JSON":
        return x
    return x.args[0] if x.name == "cast" and x.args[0].type == "VARCHAR" else cast(x, "VARCHAR")


def _picked(scope: Bindings, places: list[int]) -> Bindings:
    return [scope[i] for i in places] if places else scope


def _parts(condition: Expr) -> Iterator[Expr]:
    if condition.name != "AND":
        yield condition
    else:
        for arg in condition.args:
            yield from _parts(arg)
