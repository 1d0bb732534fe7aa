"""Which expressions can raise an error on some row, as a cast of text or an overflow does."""

from foresum.model.sql.macros import WHOLE_MICROS
from foresum.model.sql.types import FLOATS, is_moment
from foresum.plan.expressions import Expr, columns_in

_FUNCTIONS = f"""
    ~~ !~~ ~~* !~~* ~~~ ^@ contains starts_with ends_with prefix suffix lower upper trim ltrim rtrim
    length len strlen isnan isinf isfinite year quarter month week day hour minute dayofweek isodow
    dayofmonth dayofyear {WHOLE_MICROS}
"""
_TOTAL = {
    *("column", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"),
    *("IN", "NOT IN", "BETWEEN", "AND", "OR", "NOT", "IS NULL", "IS NOT NULL", "COALESCE", "CASE"),
    *("try_cast", "struct_extract", *_FUNCTIONS.split()),
}
_TOTAL_IN_ONE = {"date_trunc", "regexp_matches", "regexp_full_match"}
"""Whether these fail turns only on a unit or a pattern."""
_WIDENING = ["BOOLEAN", "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT"]


def may_fail(x: Expr) -> bool:
    """False only if the expression is built of the forms that are listed here."""
    if x.name in ("constant", "TRY"):
        return False
    if x.name == "cast":
        is_total = _is_total_cast(x.args[0].type, x.type)
    elif x.name in _TOTAL_IN_ONE:
        is_total = not columns_in([x.args[x.name != "date_trunc"]])
    else:
        is_total = x.name in _TOTAL
    return not is_total or any(map(may_fail, x.args))


def has_narrow_domain(x: Expr) -> bool:
    """Whether it may fail on quite usual values, which a query is likely to keep from it."""
    if x.name in ("/", "//", "%") and columns_in(x.args[1:]):
        return True
    is_parsed = x.name == "strptime" or (x.name == "cast" and x.args[0].type == "VARCHAR")
    is_own = is_parsed or x.name in ("ln", "log", "log2", "log10", "sqrt", "asin", "acos")
    return may_fail(x) and (bool(is_own and columns_in([x])) or any(map(has_narrow_domain, x.args)))


def _is_total_cast(source: str, target: str) -> bool:
    if target == "VARCHAR" or (is_moment(source) and is_moment(target)):
        return True
    if (signed := source.removeprefix("U")) in _WIDENING:
        return target in FLOATS or target in _WIDENING[_WIDENING.index(signed) + 1 :]
    return target == "DOUBLE" and source.startswith(("FLOAT", "DECIMAL"))
