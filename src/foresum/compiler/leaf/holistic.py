"""Aggregates that need each distinct value of a group: `sum(DISTINCT)`, `mode`, `string_agg`.

The state lists those values with their counts, as it does for a quantile. Each value is a struct of
the call's arguments and sort keys. A *formula* is one of DuckDB's own aggregates over that list, in
which `{0}` is a value and `{1}` its count. Every formula puts its values in a total order, so its
result does not depend on how the rows were read.
"""

from typing import NamedTuple

from foresum.model.sql.macros import ROUNDED_PARTS, SUM_PARTS
from foresum.model.sql.types import FLOATS
from foresum.sql.expressions.expression import Expr, verbatim
from foresum.sql.expressions.read import sort_expression

_SAME_WITH_REPEATS = ("bit_and", "bit_or")
_COUNTING = {
    "mode": "first({x} ORDER BY {{1}} DESC, {x})",
    "approx_top_k": "list({x} ORDER BY {{1}} DESC, {x})",
    "histogram": "list(struct_pack(key := {x}, value := {{1}}::UBIGINT) ORDER BY {x})",
    "entropy": "sum({{1}} * log2({{1}}) ORDER BY {{1}})",
}


class Holistic(NamedTuple):
    value: Expr
    formula: str
    skips_nulls: bool = False
    """Whether the rows in which the first argument is null must be left out."""


def holistic(name: str, args: list[Expr], sorts: list[Expr]) -> Holistic | None:
    """`name` ends in ` distinct` if the call does. Each of `sorts` is as `{} DESC`."""
    name, _, distinct = name.partition(" ")
    if name == "mode" and sorts == [sort_expression(args[0], False, False)]:
        sorts = []
    varying = [arg for i, arg in enumerate(args) if not i or arg.find("name", "subquery")]
    parts = list(dict.fromkeys([*varying, *(sort.args[0] for sort in sorts)]))
    fields = {part: f"({{0}}).f{i}" for i, part in enumerate(parts)}
    text = ", ".join(f"f{i} := {{}}" for i in range(len(parts)))
    value = Expr("form", f"struct_pack({text})", tuple(parts))
    x = fields[args[0]]
    rest = [fields[arg] if arg in varying[1:] else verbatim(arg.sql) for arg in args[1:]]
    order = ", ".join([*(sort.text.format(fields[sort.args[0]]) for sort in sorts), "{0}"])
    if name.startswith("quantile"):  # Its share's sign has its order.
        return Holistic(value, f"{name}({', '.join([x, *rest])})")
    if distinct or name in _SAME_WITH_REPEATS:
        return Holistic(value, f"{name}({', '.join([x, *rest])} ORDER BY {order})")
    if name == "list" and not rest:
        return Holistic(value, f"list(repeat([{x}], {{1}}) ORDER BY {order})")
    if name == "string_agg" and len(varying) == 1:
        gap = rest[0] if rest else "','"
        x = f"CAST({x} AS VARCHAR)"
        text = f"concat(repeat(concat({x}, {gap}), {{1}} - 1), {x})"
        return Holistic(value, f"string_agg({text}, {gap} ORDER BY {order})", skips_nulls=True)
    if name in _COUNTING and not (sorts or varying[1:]) and len(rest) == (name == "approx_top_k"):
        return Holistic(value, _COUNTING[name].format(x=x), skips_nulls=True)
    return None


def rounded_once(formula: str, value_type: str) -> tuple[str, str | None]:
    """A sum or mean of distinct floats gives way to their list, and what makes it of that."""
    name = formula.partition("(")[0]
    is_summed = name in ("sum", "avg") and formula == f"{name}(({{0}}).f0 ORDER BY {{0}})"
    if not (is_summed and value_type in (f"STRUCT(f0 {kind})" for kind in FLOATS)):
        return formula, None
    sums = (f"list_sum(list_transform({{0}}, lambda _x: {part}(_x)))" for part in SUM_PARTS)
    total = f"{ROUNDED_PARTS}(NULL, {', '.join(sums)}, 0)"
    return "list(({0}).f0)", total + " / list_count({0})" * (name == "avg")
