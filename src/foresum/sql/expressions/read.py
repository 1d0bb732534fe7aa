"""DuckDB's syntax tree for an expression becomes an `Expr`."""

import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial

from foresum.engine import Engine, literal, quote
from foresum.model.plan import Order
from foresum.sql.expressions.expression import BETWEEN, TRUE, Expr, Kind, operator, verbatim
from foresum.sql.syntax.functions import AGGREGATES, OPERATORS
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, parse, place, table_key, unparse

_SYMBOLS = {
    "COMPARE_EQUAL": "=",
    "COMPARE_NOTEQUAL": "<>",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    "COMPARE_DISTINCT_FROM": "IS DISTINCT FROM",
    "COMPARE_NOT_DISTINCT_FROM": "IS NOT DISTINCT FROM",
    "COMPARE_IN": "IN",
    "CONJUNCTION_AND": "AND",
    "CONJUNCTION_OR": "OR",
    "OPERATOR_NOT": "NOT",
    "OPERATOR_IS_NULL": "IS NULL",
}
_CALLS = {
    "OPERATOR_COALESCE": "coalesce",
    "OPERATOR_TRY": "try",
    "GROUPING_FUNCTION": "grouping",
    "ARRAY_CONSTRUCTOR": "list_value",
}
_EXCLUSIONS = {"CURRENT_ROW": "CURRENT ROW", "GROUP": "GROUP", "TIES": "TIES"}
_OPEN_END = Expr("call", "list_value")
"""How DuckDB marks the missing end of a slice."""
MOST_REMEMBERED, LONGEST_REMEMBERED = 1000, 1000
_remembered: dict[str, Expr] = {}
"""Trees by their text. Each pass over a plan reads the same few, and parsing is slow."""


def read_expressions(engine: Engine, texts: Sequence[str]) -> list[Expr]:
    """The trees of some of a plan's SQL. A subquery is kept as text, which has no parts."""
    trees = {text: _remembered.get(text) for text in texts}
    if new := [text for text, tree in trees.items() if tree is None]:
        query, reader = parse(engine, f"SELECT {', '.join(new)}"), Reader(partial(unparse, engine))
        read = dict(zip(new, reader.read_all(query["select_list"]), strict=True))
        if len(_remembered) > MOST_REMEMBERED:
            _remembered.clear()
        _remembered.update(item for item in read.items() if len(item[0]) <= LONGEST_REMEMBERED)
        trees |= read
    return [tree for text in texts if (tree := trees[text])]


def direction(order: Node) -> tuple[bool, bool]:
    """Whether a sort key is descending, and whether its nulls come first."""
    return order["type"] == "DESCENDING", order["null_order"].replace("_", " ") == "NULLS FIRST"


def sort_key(order: Order) -> str:
    way = "DESC" if order.descending else "ASC"
    return f"{order.sql} {way} NULLS {'FIRST' if order.nulls_first else 'LAST'}"


def sort_expression(key: Expr, descending: bool, nulls_first: bool) -> Expr:
    """One term of an aggregate's ORDER BY."""
    return Expr("sort", sort_key(Order("{}", descending, nulls_first)), (key,))


@dataclass(frozen=True)
class Reader:
    subquery: Callable[[Node], str | Expr]
    """Gives the SQL of a query inside an expression, or a form of it in parentheses."""
    locals: Mapping[str, Expr] = field(default_factory=dict)
    """The parameters of enclosing lambdas, renamed so that they hide none of our names."""
    depth: int = 0

    def read_all(self, nodes: list[Node]) -> list[Expr]:
        return [self.read(node) for node in nodes]

    def read(self, node: Node) -> Expr:
        match node["class"]:
            case "COLUMN_REF":
                return self._path(node["column_names"], place(node))
            case "CONSTANT":
                return Expr("literal", _constant(node["literal"]), at=place(node))
            case "FUNCTION":
                return self._call(node)
            case "COMPARISON":
                return self._node("operator", _SYMBOLS[node["type"]], node, "left", "right")
            case "CONJUNCTION" | "OPERATOR":
                return self._operator(node)
            case "BETWEEN":
                return self._node("form", BETWEEN, node, "input", "lower", "upper")
            case "CASE":
                parts = [c[key] for c in node["case_checks"] for key in ("when_expr", "then_expr")]
                return operator("CASE", *self.read_all([*parts, node["else_expr"]]))
            case "CAST":
                kind: Kind = "try_cast" if node["try_cast"] else "cast"
                return self._node(kind, _type(node["type_expr"]), node, "child")
            case "LAMBDA":
                return self._lambda(node)
            case "WINDOW":
                return self._window(node)
            case "SUBQUERY":
                return self._subquery(node)
        raise unsupported("* or COLUMNS inside an expression", place(node))

    def _node(self, kind: Kind, text: str, node: Node, *keys: str) -> Expr:
        return Expr(kind, text, tuple(self.read(node[key]) for key in keys), place(node))

    def _path(self, names: list[str], at: int | None) -> Expr:
        value = self.locals.get(table_key(names[0])) or Expr("name", names[0], at=at)
        for name in names[1:]:
            value = Expr("field", name, (value,), at)
        return value

    def _arguments(self, node: Node) -> list[Expr]:
        args = []
        for argument in node["arguments"]:
            value, name = self.read(argument["expression"]), argument["name"]
            args.append(
                Expr("form", f"{verbatim(quote(name))} := {{}}", (value,)) if name else value
            )
        return args

    def _call(self, node: Node) -> Expr:
        name, args, at = node["function_name"].lower(), self._arguments(node), place(node)
        if name not in AGGREGATES:
            return Expr("operator" if name in OPERATORS else "call", name, tuple(args), at)
        orders = node["order_bys"]["orders"]
        keys = [self.read(order["expression"]) for order in orders]
        args += [sort_expression(k, *direction(o)) for k, o in zip(keys, orders, strict=True)]
        condition = self.read(node["filter"]) if node["filter"] else TRUE
        return Expr("aggregate", name + " distinct" * node["distinct"], (condition, *args), at)

    def _operator(self, node: Node) -> Expr:
        kind, args, at = node["type"], tuple(self.read_all(node["children"])), place(node)
        if kind in _SYMBOLS:
            return Expr("operator", _SYMBOLS[kind], args, at)
        if kind in _CALLS:
            return Expr("call", _CALLS[kind], args, at)
        if kind == "OPERATOR_IS_NOT_NULL":
            return operator("NOT", operator("IS NULL", *args))
        if kind == "COMPARE_NOT_IN":
            return operator("NOT", operator("IN", *args))
        if kind == "STRUCT_EXTRACT":
            return Expr("field", args[1].string or "", args[:1], at)
        if kind == "ARRAY_EXTRACT":
            return Expr("form", "({})[{}]", args, at)
        if kind == "ARRAY_SLICE":
            ends = ["" if end == _OPEN_END else "{}" for end in args[1:]]
            if len(ends) == 3:
                ends[1] = ends[1] or "-"
            given = (args[0], *(end for end in args[1:] if end != _OPEN_END))
            return Expr("form", f"({{}})[{':'.join(ends)}]", given, at)
        raise unsupported(kind, at)

    def _lambda(self, node: Node) -> Expr:
        if node["syntax_type"] != "LAMBDA_KEYWORD":
            return self._node("operator", "->", node, "lhs", "expr")
        head = Reader(self.subquery).read(node["lhs"])
        names = {
            table_key(name.text): Expr("form", f"_p{self.depth}_{i}")
            for i, name in enumerate(head.args or [head])
        }
        inner = replace(self, locals={**self.locals, **names}, depth=self.depth + 1)
        text = f"lambda {', '.join(name.text for name in names.values())}: {{}}"
        return inner._node("form", text, node, "expr")

    def _subquery(self, node: Node) -> Expr:
        query = self.subquery(node["subquery"]["node"])
        query = Expr("form", f"({verbatim(query)})") if isinstance(query, str) else query
        if node["subquery_type"] == "ANY":
            text = f"({{}} {_SYMBOLS[node['comparison_type']]} ANY {query.text})"
            return Expr("subquery", text, (self.read(node["child"]), *query.args), place(node))
        prefix = {"SCALAR": "", "EXISTS": "EXISTS ", "NOT_EXISTS": "NOT EXISTS "}
        text = f"({prefix[node['subquery_type']]}{query.text})"
        return Expr("subquery", text, query.args, place(node))

    def _window(self, node: Node) -> Expr:
        args = self._arguments(node)
        text = f"{node['function_name'].lower()}({'DISTINCT ' * node['distinct']}"
        text += ", ".join("{}" for _ in args) + self._sorting(node["arg_orders"], args)
        text += " IGNORE NULLS" * node["ignore_nulls"] + ")"
        if node["filter_expr"]:
            text += " FILTER (WHERE {})"
            args.append(self.read(node["filter_expr"]))
        over = ""
        if node["partitions"]:
            over = f"PARTITION BY {', '.join('{}' for _ in node['partitions'])}"
            args += self.read_all(node["partitions"])
        over += self._sorting(node["orders"], args) + self._frame(node, args)
        return Expr("window", f"{text} OVER ({over.strip()})", tuple(args), place(node))

    def _sorting(self, orders: list[Node], args: list[Expr]) -> str:
        args += [self.read(order["expression"]) for order in orders]
        keys = [sort_key(Order("{}", *direction(order))) for order in orders]
        return f" ORDER BY {', '.join(keys)}" if keys else ""

    def _frame(self, node: Node, args: list[Expr]) -> str:
        start, end, excluded = node["start"], node["end"], _EXCLUSIONS.get(node["exclude_clause"])
        if (start, end, excluded) == ("UNBOUNDED_PRECEDING", "CURRENT_ROW_RANGE", None):
            return ""
        args += self.read_all([node[key] for key in ("start_expr", "end_expr") if node[key]])
        unit = next((u for u in ("RANGE", "GROUPS") if u in start or u in end), "ROWS")
        span = f"{start} AND {end}".replace(f"_{unit}", "").replace("EXPR", "{}").replace("_", " ")
        return f" {unit} BETWEEN {span}" + (f" EXCLUDE {excluded}" if excluded else "")


def _constant(value: Node) -> str:
    match value["kind"]:
        case "NULL_LITERAL":
            return "NULL"
        case "STRING":
            return literal(value.get("text", ""))
        case "HEX":
            return "x" + literal(value["text"])
        case "BIT":
            return "b" + literal(value["text"])
    return str(value["text"]).replace("_", "")


def _type(node: Node) -> str:
    if node["class"] == "CONSTANT":
        return _constant(node["literal"])
    name = node.get("type_name", "").upper()
    if not re.fullmatch(r"[A-Z][A-Z0-9_ ]*", name):
        raise unsupported(f"The type {name}", place(node))
    parts = [
        f"{quote(child['alias'])} {_type(child)}" if child["alias"] else _type(child)
        for child in node["children"]
    ]
    if name in ("LIST", "ARRAY"):
        return f"{parts[0]}[{''.join(parts[1:])}]"
    return f"{name}({', '.join(parts)})" if parts else name
