"""Which conditions can raise an error on some row, as a cast of text or an overflow does.

Skipping the rows that an infallible part of a filter excludes hides no error that a scan would
raise. A condition is infallible only if it is built of the forms listed here, over operands that
need no cast from one family of types to another.
"""

from collections.abc import Mapping

from foresum.model.sql.macros import WHOLE_MICROS
from foresum.model.sql.types import is_moment, is_numeric
from foresum.sql.expressions.expression import BETWEEN, NULL, Expr
from foresum.sql.pruning.probe import MIRRORS

_COMPARISONS = {*MIRRORS, "IN", BETWEEN, "IS DISTINCT FROM", "IS NOT DISTINCT FROM"}
_TOTAL_CASTS = {("moment", "moment"), ("flag", "flag"), ("number", "flag"), ("flag", "number")}
_RESULTS = {
    (operand, name): result
    for operand, result, names in [
        ("text", "flag", "~~ !~~ ~~* !~~* ~~~ ^@ contains starts_with ends_with prefix suffix"),
        ("text", "flag", "regexp_matches regexp_full_match"),
        ("text", "text", "lower upper lcase ucase trim ltrim rtrim left right substr substring"),
        ("text", "text", "split_part replace"),
        ("text", "number", "length len strlen"),
        ("number", "flag", "isnan isinf isfinite"),
        ("moment", "moment", f"date date_trunc datetrunc {WHOLE_MICROS}"),
        ("moment", "number", "date_part datepart year quarter month week day hour minute"),
        ("moment", "number", "dayofweek isodow dayofmonth dayofyear epoch epoch_ms epoch_us"),
    ]
    for name in names.split()
}
"""The family of a function's result, where one operand is of that family and the rest are fixed."""


def partition(conditions: list[Expr], types: Mapping[str, str]) -> tuple[list[Expr], list[Expr]]:
    """Those that cannot fail, and those that can. `types` has the table's columns."""
    safe = [c for c in conditions if _is_constant(c) or _family(c, types) in ("flag", "number")]
    return safe, [c for c in conditions if c not in safe]


def _is_constant(x: Expr) -> bool:
    return not x.find("name", "subquery")


def _family(x: Expr, types: Mapping[str, str]) -> str | None:
    """None if it may fail."""
    if x.is_column():
        return _family_of_type(types[x.text])
    operands = {_family(arg, types) for arg in x.args if not _is_constant(arg)}
    if None in operands or not operands or x.kind == "subquery":
        return None
    if x.kind == "operator" and x.text in ("AND", "OR", "NOT", "IS NULL"):
        return "flag" if x.text == "IS NULL" or operands <= {"flag", "number"} else None
    if len(operands) > 1:
        return None
    family = operands.pop()
    constants = list(filter(_is_constant, x.args))
    if x.kind == "cast":
        is_total = (family, _family_of_type(x.text)) in _TOTAL_CASTS
        return _family_of_type(x.text) if is_total else None
    if x.text in (*_COMPARISONS, "coalesce"):
        if family == "text" and any(c.string is None and c != NULL for c in constants):
            return None
        return family if x.text == "coalesce" else "flag"
    if (x.text, family) == ("%", "number"):
        return family if (x.args[-1].number or 0) > 0 else None
    is_unary = x.kind in ("call", "operator") and len(constants) == len(x.args) - 1
    return _RESULTS.get((family or "", x.text)) if is_unary else None


def _family_of_type(type: str) -> str:
    if is_numeric(type):
        return "number"
    return "moment" if is_moment(type) else {"VARCHAR": "text", "BOOLEAN": "flag"}.get(type, type)
