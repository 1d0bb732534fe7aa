"""Read the expressions of a plan that no optimizer has changed, as they were written.

Pruning, the kernel and rollups know `price > 5`, and not the casts that DuckDB adds to it. A cast
is left out only if its place in the text proves that the binder added it, and so will add it again.
Any other is kept, which may cost speed but never changes a value.
"""

import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

from foresum.compiler.binding.constants import literal_sql, type_sql
from foresum.compiler.binding.fields import UNSET, Node
from foresum.compiler.binding.scope import Bindings, Scope
from foresum.compiler.binding.zones import detour, gains_zone
from foresum.compiler.expressions import (
    Call,
    Expr,
    Namer,
    SortKey,
    compared,
    constant,
    escaped,
    function,
    slots,
)
from foresum.engine import quote
from foresum.model.arrow.scales import MARK_IN_TYPE
from foresum.model.sql.macros import ROUNDED_SUM, WHOLE_MICROS
from foresum.sql.expressions.expression import BETWEEN
from foresum.sql.syntax.functions import AGGREGATES
from foresum.sql.syntax.parse import walk

MARGIN = " " * 1000
"""It goes before the text, so that no place in it is also a place in one of DuckDB's macros."""

UNFOLDED = "unfolded"
"""A macro that gives its argument, and keeps the binder from folding it into a constant."""

_MARK = "the call of "
_WHOLE = {
    "nullif": ("a b", 'system.main."nullif"(a, b)'),
    "round_even": ("a b", "system.main.round_even(a, b)"),
    "split_part": ("a b c", "system.main.split_part(a, b, c)"),
    ROUNDED_SUM: ("a b c", "a"),
    UNFOLDED: ("a", "CASE WHEN random() < 2 THEN a END"),
}
_COLLATION = re.compile("normalized_interval|_byte_comparable|variant_comparator")
"""The binder puts these around the values that it compares."""
_HALVES = ["COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHANOREQUALTO"]
_OF_DOUBLES = ("fsum", "kahan_sum", "sumkahan", "favg")
"""These are read as `sum` and `avg`, which would not cast their argument again."""

Span = tuple[int, int]


def macros() -> Iterator[str]:
    """Statements after which a plan shows the calls of some macros, and not only their bodies."""
    yield f"CREATE OR REPLACE MACRO {WHOLE_MICROS}(x) AS x"  # A scope puts it back.
    for name, (parameters, value) in _WHOLE.items():
        mark, names = quote(_MARK + name), parameters.split()
        packed = f"struct_pack({mark} := {value}, {', '.join(f'{x} := {x}' for x in names)})"
        yield f"CREATE OR REPLACE MACRO {quote(name)}({', '.join(names)}) AS ({packed}).{mark}"


class Places:
    """What stands at each place in a query's text, which is bound after a `MARGIN`."""

    def __init__(self, nodes: list[Node]) -> None:
        """`nodes` are those of its syntax tree."""
        self._casts = Counter[Span]()
        self.columns: dict[Span, str] = {}
        self.calls: dict[Span, str] = {}
        self.literals: dict[Span, str] = {}
        for node in (node for node in nodes if "class" in node):
            span = node["query_location"] + len(MARGIN), node["query_location_length"]
            match node["class"]:
                case "CAST":
                    self._casts[span] += 1
                case "COLUMN_REF":
                    self.columns[span] = node["column_names"][-1].lower()
                case "FUNCTION":
                    self.calls[span] = node["function_name"].lower()
                case "WINDOW" | "SUBQUERY":
                    self.calls[span] = node["class"]
                case "CONSTANT":
                    self.literals[span] = node["literal"].get("text", "")
        selects = (node["select_list"] for node in nodes if "select_list" in node)
        self._ambiguous = {name for items in selects for name in _aliases_of_columns(items)}

    def is_implicit(self, node: Node) -> bool:
        """The binder gives its own cast the place of the operand. A column then loses its place."""
        if not is_cast(node) or not has_place(node) or detour(*cast_types(node)):
            return False
        span, (operand,) = span_of(node), node["children"]
        if operand["expression_class"] == "BOUND_CONSTANT":
            return span == span_of(operand) and (span in self.literals or span in self._casts)
        if self._casts[span] > is_cast(operand):
            return False
        if operand["expression_class"] not in ("BOUND_REF", "BOUND_COLUMN_REF"):
            return span == span_of(operand)
        if (call := self.calls.get(span)) in AGGREGATES or call in ("WINDOW", "SUBQUERY"):
            return True
        name = self.columns.get(span)  # If it is an alias, the cast may be that item's own.
        return name == operand["alias"].lower() and name not in self._ambiguous

    def bare(self, node: Node) -> Node:
        """An operand, without what the binder put around it."""
        node = uncollated(node)
        return node["children"][0] if self.is_implicit(node) else node


def _aliases_of_columns(items: list[Node]) -> set[str]:
    """The names that a select list both reads and gives to what may be a cast."""
    items = [item for item in items if item.get("function_name", "").lower() not in AGGREGATES]
    given = {item["alias"] for item in items}
    given |= {each["key"] for item in items for each in item.get("replace_list", ())}
    parts = walk({"items": items}) if any(given) else ()
    read = {name.lower() for part in parts for name in part.get("column_names", ())}
    return read.intersection(map(str.lower, given))


def span_of(node: Node) -> Span:
    return node["query_location"], node["query_location_length"]


def has_place(node: Node) -> bool:
    return bool(len(MARGIN) <= node["query_location"] < UNSET)


def is_cast(node: Node) -> bool:
    return bool(node["type"] == "OPERATOR_CAST")


def cast_types(node: Node) -> tuple[str, str]:
    """The types from which and to which it casts."""
    (operand,) = node["children"]
    source = operand.get("return_type") or operand.get("value", {}).get("type")
    return type_sql(source) if source else "BOOLEAN", type_sql(node["return_type"])


def takes_utc(plan: Node) -> bool:
    """Whether a plan, or a part of one, has a cast in which DuckDB would ignore the time zone."""
    nodes = list(walk(plan))
    marks = (node for node in nodes if node.get("join_type") == "MARK")
    sides = [uncollated(x["right"]) for mark in marks for x in mark["conditions"] if x.get("right")]
    casts = (node for node in nodes if node.get("type") == "OPERATOR_CAST" and "children" in node)
    is_tested = any(is_cast(x) and gains_zone(*cast_types(x)) for x in sides)
    return is_tested or any(detour(*cast_types(x)) for x in casts)


def name_of(node: Node) -> str:
    return str(node["qname"]["path"][-1]) if "qname" in node else ""


def uncollated(node: Node) -> Node:
    """A value without the form in which it is compared. That of a nested one is a lambda's."""
    if node["type"] != "BOUND_FUNCTION" or node["query_location"] != UNSET:
        return node
    lambdas = [each for each in node["children"] if each["type"] == "LAMBDA"]
    is_own = all(each["query_location"] == UNSET for each in lambdas)
    if is_own and _COLLATION.search(f"{name_of(node)} {lambdas}"):
        (node,) = (each for each in node["children"] if each["type"] != "LAMBDA")
    return node


def with_betweens(conditions: list[Node]) -> list[Node]:
    """The binder splits a BETWEEN into two comparisons that have no place. This pairs them."""
    found, lower = list[Node](), list[int]()
    for node in conditions:
        kind = node["type"] if node["query_location"] == UNSET else ""
        if kind == _HALVES[1] and lower and _is_between([found[lower[0]], node]):
            at = lower.pop(0)
            halves = {"expression_class": "BOUND_CONJUNCTION", "children": [found[at], node]}
            found[at] = {"type": "CONJUNCTION_AND"} | halves
        else:
            lower += [len(found)] * (kind == _HALVES[0])
            found.append(node)
    return found


def _is_between(parts: list[Node]) -> bool:
    kinds = [part["type"] for part in parts if part["query_location"] == UNSET]
    are_ends = kinds == _HALVES
    return are_ends and len(parts) == 2 and parts[0]["children"][0] == parts[1]["children"][0]


def _is_default(arguments: list[Node]) -> bool:
    """Whether the last argument of a `lag` or a `lead` is the one that the binder would add."""
    last = arguments[-1]["children"][0] if is_cast(arguments[-1]) else arguments[-1]
    return "value" in last and (len(arguments), last["value"].get("value")) in ((2, 1), (3, None))


def membership(x: Expr, listed: Expr) -> Expr | None:
    """`x IN [...]` as an IN list, which prunes. They agree if all items are text, or all whole."""
    items = listed.args if listed.name == "list_value" else ()
    for pattern in ("'.*'", r"\(?-?\d{1,18}\)?") if items else ():
        if all(i.name == "constant" and re.fullmatch(pattern, i.sql, re.S) for i in items):
            return Expr(f"({{}} IN ({slots(items)}))", "BOOLEAN", (x, *items), "IN")
    return None


class WrittenScope(Scope):
    def __init__(self, columns: Bindings, fresh: Namer, places: Places) -> None:
        super().__init__(columns, fresh)
        self._places = places

    def value(self, node: Node) -> Expr:
        node = uncollated(node)
        match node["expression_class"]:
            case "BOUND_CONSTANT":
                return self._constant(node)
            case "BOUND_CASE":
                return self._case(node)
            case "BOUND_CONJUNCTION" if "AND" in node["type"] and _is_between(node["children"]):
                (x, low), (_, high) = (part["children"] for part in node["children"])
                return self._between([x, low, high])
            case "BOUND_FUNCTION" if node["type"] == "COMPARE_BETWEEN":
                return self._between(node["children"])
            case "BOUND_FUNCTION" if is_cast(node):
                x = super().value(node)  # A cast to a literal's own type keeps it from adapting.
                form = f"CAST({{}} AS {escaped(x.type)})"
                return Expr(form, x.type, (x,), "cast") if x.name == "constant" else x
            case "BOUND_FUNCTION" | "BOUND_OPERATOR":
                return self._operation(node)
        return super().value(node)

    def window(self, node: Node) -> Call:
        ends = (f"{end}_expr" for end in ("start", "end") if "RANGE" not in node[end])
        return super().window(node | {x: self._places.bare(node[x]) for x in ends if node[x]})

    def _between(self, operands: list[Node]) -> Expr:
        return Expr(BETWEEN, "BOOLEAN", self.values(map(self._places.bare, operands)), "BETWEEN")

    def _constant(self, node: Node) -> Expr:
        """A literal adapts to the other operand, and a constant that DuckDB has folded must not."""
        x, written = super().value(node), self._places.literals.get(span_of(node))
        is_folded = written is None and has_place(node)
        if written is None and x.type == "VARCHAR":  # `typeof` or SUMMARIZE may have given it.
            x = constant(re.sub(MARK_IN_TYPE.replace("'", "''"), "", x.sql), x.type)
        if is_folded and x.type in ("VARCHAR", "INTEGER") and not x.sql.startswith("CAST"):
            return constant(f"CAST({x.sql} AS {x.type})", x.type)
        sql = "" if is_folded else literal_sql(node["value"], written or "") or ""
        return constant(f"({sql})" if sql[0] == "-" else sql, x.type) if sql else x

    def _case(self, node: Node) -> Expr:
        bare, otherwise = self._places.bare, node["else_expr"]
        checks = [{part: bare(x) for part, x in arm.items()} for arm in node["case_checks"]]
        if is_cast(otherwise) and otherwise["query_location"] == UNSET:
            (inner,) = otherwise["children"]
            otherwise = inner if inner.get("value", {}).get("is_null") else otherwise
        x = super().value(node | {"case_checks": checks, "else_expr": bare(otherwise)})
        is_if = self._places.calls.get(span_of(node)) == "if" and len(x.args) == 3
        return function("if", x.type, *x.args) if is_if else x

    def _operation(self, node: Node) -> Expr:
        """The casts of half a BETWEEN suit its third operand too, so they stay."""
        is_half = node["type"] in _HALVES and node["query_location"] == UNSET
        children = node["children"] if is_half else list(map(self._places.bare, node["children"]))
        if name_of(node) == "struct_extract" and name_of(children[0]) == "struct_pack":
            name = str(children[1].get("value", {}).get("value"))
            if name.startswith(_MARK) and (name := name.removeprefix(_MARK)) in _WHOLE:
                value, *args = children[0]["children"]
                if name == UNFOLDED:
                    return self.value(args[0])
                if takes_utc(value):
                    return self.value(value)
                return function(
                    name,
                    type_sql(value.get("return_type") or value["value"]["type"]),
                    *self.values(args),
                )
        x = super().value(node | {"children": children})
        if x.name == "contains" and (test := membership(x.args[1], x.args[0])):
            return test
        is_widened = any(arg.name == "cast" and arg.args[0].name != "constant" for arg in x.args)
        if x.form.startswith("CAST(") and x.type.startswith("DECIMAL") and not is_widened:
            return replace(x, form=x.form.removeprefix("CAST(").removesuffix(f" AS {x.type})"))
        return x

    def _call(
        self, node: Node, only: Node | None, is_distinct: bool, order: tuple[SortKey, ...]
    ) -> Call:
        is_collated = any(each is not uncollated(each) for each in node["children"])
        while node["type"] in ("WINDOW_LAG", "WINDOW_LEAD") and _is_default(node["children"]):
            node = node | {"children": node["children"][:-1]}
        if name_of(node) not in _OF_DOUBLES:
            node = node | {"children": list(map(self._places.bare, node["children"]))}
        is_quantile = name_of(node).startswith("quantile")  # Its share's sign has its order.
        call = super()._call(node, only, is_distinct, () if is_quantile else order)
        if is_collated and call.name in ("arg_min", "arg_max") and call.args[1:] == call.args[:1]:
            call = replace(call, name=call.name.removeprefix("arg_"), args=call.args[:1])
        if call.name == "string_agg" and call.is_distinct and call.order:
            call = _as_it_is_sorted(call)
        return replace(call, filter=_as_equality(call.filter)) if call.filter else call


def _as_it_is_sorted(call: Call) -> Call:
    """A cast to text that no sort key has is the binder's, as it would refuse such a call."""
    x, *rest = call.args
    is_added = x.name == "cast" and not any(x in key.value.walk() for key in call.order)
    return replace(call, args=(x.args[0], *rest)) if is_added and x.type == "VARCHAR" else call


def _as_equality(condition: Expr) -> Expr:
    """A PIVOT's test of a value, in the form that rollups and samples know."""
    match condition.name, condition.args:
        case "IS NOT DISTINCT FROM", (x, value) if x.type == "VARCHAR":
            if text := re.fullmatch(r"CAST\(('[^']*') AS VARCHAR\)", value.sql):
                return compared(x, "=", constant(text[1], x.type))
    return condition
