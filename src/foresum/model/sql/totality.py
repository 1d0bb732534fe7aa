"""The casts and calls that raise no error on any row. Any other is taken to be able to.

Conditions as they are written and expressions as they are bound are both judged by these lists.
"""

from collections.abc import Sequence

from foresum.model.sql.macros import WHOLE_MICROS
from foresum.model.sql.types import FLOATS, is_moment, is_numeric

COMPARISONS = frozenset(
    ("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM", "IN", "NOT IN")
)
_OF_TWO_TEXTS = "~~ !~~ ~~* !~~* ~~~ ^@ contains starts_with ends_with prefix suffix"
_RESULTS = {
    (operand, name): result
    for operand, result, names in [
        ("text", "flag", f"{_OF_TWO_TEXTS} regexp_matches regexp_full_match"),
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
_CASTS = {("moment", "moment"), ("flag", "flag"), ("number", "flag"), ("flag", "number")}
_WIDENING = ["TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT"]


def family_of(type: str) -> str:
    if is_numeric(type):
        return "number"
    return "moment" if is_moment(type) else {"VARCHAR": "text", "BOOLEAN": "flag"}.get(type, type)


def total_call(name: str, operands: Sequence[str | None]) -> str | None:
    """The family of its result, or None if it may fail. A fixed operand's family is None."""
    varying = [family for family in operands if family]
    if name in _OF_TWO_TEXTS.split():
        return "flag" if set(varying) == {"text"} else None
    if len(varying) != 1 or (varying == ["text"] and not operands[0]):  # It may be a pattern.
        return None
    return _RESULTS.get((varying[0], name))


def is_total_cast(source: str, target: str) -> bool:
    """`source` is a type, or just a family."""
    if target == "VARCHAR" or (family_of(source), family_of(target)) in _CASTS:
        return True
    if (signed := source.removeprefix("U")) in _WIDENING:
        return target in FLOATS or target in _WIDENING[_WIDENING.index(signed) + 1 :]
    return target == "DOUBLE" and source.startswith(("FLOAT", "DECIMAL"))
