"""Which expressions can raise an error on some row, as a cast of text or an overflow does."""

from foresum.compiler.expressions import Expr, columns_in
from foresum.model.sql.totality import COMPARISONS, family_of, is_total_cast, total_call

_FORMS = {
    *("column", "BETWEEN", "AND", "OR", "NOT", "IS NULL", "IS NOT NULL", "COALESCE", "CASE"),
    *("try_cast", "struct_extract", *COMPARISONS),
}


def may_fail(x: Expr) -> bool:
    """False only if it is built of these forms, and of what `totality` lists."""
    if x.name in ("constant", "TRY"):
        return False
    if x.name == "cast":
        is_total = is_total_cast(x.args[0].type, x.type)
    elif not (is_total := x.name in _FORMS):
        operands = [family_of(arg.type) if columns_in([arg]) else None for arg in x.args]
        is_total = bool(total_call(x.name, operands))
    return not is_total or any(map(may_fail, x.args))


def has_narrow_domain(x: Expr) -> bool:
    """Whether it may fail on quite usual values, which a query is likely to keep from it."""
    if x.name in ("/", "//", "%") and columns_in(x.args[1:]):
        return True
    is_parsed = x.name == "strptime" or (x.name == "cast" and x.args[0].type == "VARCHAR")
    is_own = is_parsed or x.name in ("ln", "log", "log2", "log10", "sqrt", "asin", "acos")
    return may_fail(x) and (bool(is_own and columns_in([x])) or any(map(has_narrow_domain, x.args)))
