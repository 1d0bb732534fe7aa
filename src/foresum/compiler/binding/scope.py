"""Read the expressions of DuckDB's serialized plan."""

from collections.abc import Iterable
from copy import copy
from dataclasses import replace
from typing import Self

from foresum.compiler.binding.constants import constant_sql, number_sql, type_sql
from foresum.compiler.binding.fields import Node, check_fields
from foresum.compiler.binding.zones import detour
from foresum.compiler.expressions import (
    Call,
    Expr,
    Frame,
    Namer,
    SortKey,
    cast,
    columns_in,
    compared,
    constant,
    escaped,
    function,
    listed,
    slots,
)
from foresum.compiler.tree import NULL_SAFE
from foresum.engine import quote
from foresum.model.sql.macros import WHOLE_MICROS
from foresum.model.sql.types import is_moment
from foresum.sql.syntax.mistake import unsupported

COMPARISONS = {
    "COMPARE_EQUAL": "=",
    "COMPARE_NOTEQUAL": "<>",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    "COMPARE_DISTINCT_FROM": "IS DISTINCT FROM",
    "COMPARE_NOT_DISTINCT_FROM": NULL_SAFE,
}
_CALENDAR = """
    age century date date_diff date_part date_sub date_trunc datediff datepart datesub datetrunc day
    dayname dayofmonth dayofweek dayofyear days_in_month decade era isodow isoyear julian last_day
    millennium month monthname quarter time_bucket week weekday weekofyear year yearweek
"""
CALENDAR_FUNCTIONS = frozenset(_CALENDAR.split())
_INFIX = {"+", "-", "*", "/", "//", "%", "||"}
_SYNONYMS = {
    synonym: name
    for name, synonyms in {
        "arg_max": "argmax max_by",
        "arg_min": "argmin min_by",
        "avg": "mean favg",
        "count_if": "countif",
        "dense_rank": "rank_dense",
        "first": "arbitrary",
        "list": "array_agg",
        "quantile_disc": "quantile",
        "stddev_samp": "stddev",
        "string_agg": "group_concat listagg",
        "sum": "fsum kahan_sum sumkahan",
        "var_samp": "variance",
    }.items()
    for synonym in synonyms.split()
}

Bindings = list[tuple[tuple[int, int], Expr]]
"""An operator's columns in DuckDB's order, each with the two numbers by which it may be named."""


def bindings(table: int, columns: Iterable[Expr]) -> Bindings:
    return [((table, i), column) for i, column in enumerate(columns)]


class Scope:
    """Reads expressions over some columns."""

    def __init__(self, columns: Bindings, fresh: Namer) -> None:
        self._columns, self._fresh = columns, fresh

    def over(self, columns: Bindings) -> Self:
        other = copy(self)
        other._columns = columns
        return other

    def values(self, nodes: Iterable[Node]) -> tuple[Expr, ...]:
        return tuple(map(self.value, nodes))

    def value(self, node: Node) -> Expr:
        family = check_fields(node)
        type = type_sql(node["return_type"]) if "return_type" in node else "BOOLEAN"
        match family:
            case "REF":
                found = self._columns[node["index"]][1]
                return found if found.type else replace(found, type=type)
            case "COLUMN_REF":  # Beneath a table function, DuckDB leaves positions unresolved.
                name = node["binding"]
                return dict(self._columns)[name["table_index"], name["column_index"]]
            case "CONSTANT":
                value = node["value"]
                return constant(constant_sql(value, value["type"]), type_sql(value["type"]))
            case "CASE":
                arms = [
                    arm[part] for arm in node["case_checks"] for part in ("when_expr", "then_expr")
                ]
                form = f"(CASE {'WHEN {} THEN {} ' * len(node['case_checks'])}ELSE {{}} END)"
                return Expr(form, type, self.values([*arms, node["else_expr"]]), "CASE")
            case "CONJUNCTION":
                word, args = node["type"].partition("_")[2], self.values(node["children"])
                return Expr("(" + f" {word} ".join("{}" for _ in args) + ")", type, args, word)
            case "FUNCTION" if node["type"] == "BOUND_FUNCTION":
                return _function(node, self._arguments(node), type)
            case "FUNCTION" | "OPERATOR":
                return _operator(node, self.values(node["children"]), type)
        raise unsupported(f"{family} in this place")

    def _arguments(self, node: Node) -> tuple[Expr, ...]:
        """A lambda's body sees its parameters, last first, and then the values that it captures."""
        children, own = node["children"], node["positional_arguments"]
        if all(child["type"] != "LAMBDA" for child in children):
            return self.values(children)

        def read(child: Node) -> Expr:
            if check_fields(child) != "LAMBDA":
                return self.value(child)
            names = [self._fresh.parameter() for _ in range(child["parameter_count"])]
            seen = bindings(-1, [*reversed(names), *self.values(children[own:])])
            body = self.over(seen).value(child["lambda_expr"])
            return Expr(f"lambda {listed(names)}: {{}}", "LAMBDA", (body,))

        return tuple(map(read, children[:own]))

    def order(self, nodes: Iterable[Node]) -> tuple[SortKey, ...]:
        """Constants are left out, as SQL would take them for positions."""
        ways = {"ASCENDING": "ASC", "DESCENDING": "DESC"}
        keys = (
            SortKey(self.value(node["expression"]), f"{ways[node['type']]} {node['null_order']}")
            for node in nodes
        )
        return tuple(key for key in keys if columns_in([key.value]))

    def aggregate(self, node: Node) -> Call:
        order = self.order((node["order_bys"] or {}).get("orders", ()))
        return self._call(node, node["filter"], node["aggregate_type"] == "DISTINCT", order)

    def window(self, node: Node) -> Call:
        call = self._call(node, node["filters"], node["distinct"], self.order(node["arg_orders"]))
        units = (unit for unit in ("GROUPS", "RANGE") if unit in node["start"] + node["end"])
        exclusion = node["exclude_clause"].replace("NO_OTHER", "").replace("_", " ")
        ends = self._frame_end(node, "start"), self._frame_end(node, "end")
        frame = Frame(next(units, "ROWS"), *ends, exclusion)
        return replace(call, frame=frame, ignores_nulls=node["ignore_nulls"])

    def _call(
        self, node: Node, only: Node | None, is_distinct: bool, order: tuple[SortKey, ...]
    ) -> Call:
        check_fields(node)
        name = node["qname"]["path"][-1] if "qname" in node else node["type"].partition("_")[2]
        name, args = _SYNONYMS.get(name.lower(), name.lower()), self.values(node["children"])
        if name.startswith("quantile") and len(args) == 2:  # It uses the shares as written.
            sign, shares = "-" * node["function_data"]["desc"], node["function_data"]["quantiles"]
            text = ", ".join(sign + number_sql(share) for share in shares)
            if sign and not any(share["value"] for share in shares):  # Minus zero is no sign.
                text = ", ".join("1" for _ in shares)
            args = args[0], constant(f"[{text}]" if "[" in args[1].type else text, args[1].type)
        condition = self.value(only) if only else None
        return Call(name, args, type_sql(node["return_type"]), condition, is_distinct, order)

    def _frame_end(self, node: Node, which: str) -> Expr:
        kind = node[which]
        if not kind.startswith("EXPR"):
            return Expr("CURRENT ROW" if "CURRENT" in kind else kind.replace("_", " "), "")
        offset = self.value(node[f"{which}_expr"])
        if kind.endswith("RANGE"):  # The binder has made `key - offset` of the offset.
            key, edge = _uncast(self.value(node["orders"][0]["expression"])), _uncast(offset)
            if edge == key:
                return Expr("CURRENT ROW", "")
            if edge.name not in ("+", "-") or _uncast(edge.args[0]) != key:
                hint = "Compute the sort key in a subquery."
                raise unsupported("This RANGE frame over a large table", hint=hint)
            offset = edge.args[1]
        return Expr(f"{{}} {kind.split('_')[1]}", "", (offset,))


def _uncast(x: Expr) -> Expr:
    return _uncast(x.args[0]) if x.name == "cast" else x


def _function(node: Node, args: tuple[Expr, ...], type: str) -> Expr:
    name = node["qname"]["path"][-1]
    if name in CALENDAR_FUNCTIONS:
        args = tuple(map(_in_whole_micros, args))
    labels = node["named_arguments"]
    if name == "struct_pack":
        labels = [each["first"] for each in node["return_type"]["type_info"]["child_types"]]
    places = ["{}"] * (len(args) - len(labels)) + [f"{escaped(quote(n))} := {{}}" for n in labels]
    is_infix = name in _INFIX and len(args) == 2
    form = f"({{}} {name} {{}})" if is_infix else f"{escaped(quote(name))}({', '.join(places)})"
    if type.startswith("DECIMAL"):  # Bound again over its widened arguments, it would widen again.
        form = f"CAST({form} AS {type})"
    return Expr(form, type, args, name)


def _operator(node: Node, args: tuple[Expr, ...], type: str) -> Expr:
    kind = node["type"]
    words = kind.partition("_")[2].replace("_", " ")
    if kind in COMPARISONS:
        return compared(args[0], COMPARISONS[kind], args[1])
    match words:
        case "CAST":
            return _cast(args[0], type, node["function_data"]["try_cast"])
        case "IN" | "NOT IN":
            return Expr(f"({{}} {words} ({slots(args[1:])}))", type, args, words)
        case "BETWEEN":
            ends = node["function_data"]
            low = compared(args[0], ">" + "=" * ends["lower_inclusive"], args[1])
            high = compared(args[0], "<" + "=" * ends["upper_inclusive"], args[2])
            return compared(low, "AND", high)
        case "IS NULL" | "IS NOT NULL":
            return Expr(f"({{}} {words})", type, args, words)
        case "NOT" | "COALESCE" | "TRY":
            return Expr(f"({words}({slots(args)}))", type, args, words)
    raise unsupported(f"{words} with a large table")


def _in_whole_micros(x: Expr) -> Expr:
    """Nanoseconds are cut off, where DuckDB would round them into the next second or day."""
    return function(WHOLE_MICROS, x.type, x) if x.type in ("TIMESTAMP_NS", "TIMESTAMPTZ_NS") else x


def _cast(x: Expr, type: str, is_tried: bool) -> Expr:
    if (is_moment(type) or type == "TIME") and not type.endswith("_NS"):
        x = _in_whole_micros(x)
    if between := detour(x.type, type):
        x = _cast(x, between, is_tried)
    if is_tried:
        return Expr(f"TRY_CAST({{}} AS {escaped(type)})", type, (x,), "try_cast")
    return cast(x, type)
