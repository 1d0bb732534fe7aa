"""Which conditions can raise an error on some row, as a cast of text or an overflow does.

Skipping the rows that an infallible part of a filter excludes hides no error that a scan would
raise. A condition is infallible only if it is built of what `totality` lists, over operands that
need no cast from one family of types to another.
"""

from collections.abc import Mapping

from foresum.model.sql.totality import COMPARISONS, family_of, is_total_cast, total_call
from foresum.sql.expressions.expression import BETWEEN, NULL, Expr


def partition(conditions: list[Expr], types: Mapping[str, str]) -> tuple[list[Expr], list[Expr]]:
    """Those that cannot fail, and those that can. `types` has the table's columns."""
    safe = [c for c in conditions if _is_constant(c) or _family(c, types) in ("flag", "number")]
    return safe, [c for c in conditions if c not in safe]


def _is_constant(x: Expr) -> bool:
    return not x.find("name", "subquery")


def _family(x: Expr, types: Mapping[str, str]) -> str | None:
    """None if it may fail."""
    if x.is_column():
        return family_of(types[x.text])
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
        source = types[x.args[0].text] if x.args[0].is_column() else family
        is_total = is_total_cast(source or "", x.text)
        return family_of(x.text) if is_total else None
    if x.text in (*COMPARISONS, BETWEEN, "coalesce"):
        if family == "text" and any(c.string is None and c != NULL for c in constants):
            return None
        return family if x.text == "coalesce" else "flag"
    if (x.text, family) == ("%", "number"):
        return family if (x.args[-1].number or 0) > 0 else None
    families = [None if _is_constant(arg) else family for arg in x.args]
    return total_call(x.text, families) if x.kind in ("call", "operator") else None
