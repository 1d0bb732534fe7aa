"""The ranges of numbers that are computed from texts and lists: JSON fields and lengths."""

import re

from foresum.model.plan import Plan
from foresum.sql.expressions.expression import Expr
from foresum.sql.pruning.span import Span
from foresum.sql.pruning.summary import Summaries

_TO_JSON = {"->", "json_extract", "json_extract_path"}
_TO_TEXT = {"->>", "json_extract_string", "json_extract_path_text", "json_value"}
_PATH = re.compile(r"(?:\$(?:\.\w+|\[\d+\])*\.)?([A-Za-z_][\w-]*)", re.A)
_LENGTHS = {"len", "length", "strlen", "char_length", "character_length", "array_length"}
_PARTS = {"split_part", "regexp_extract", "substr", "substring", "left", "right"}
_PARTS |= {"trim", "ltrim", "rtrim", "list_filter", "list_distinct", "list_slice", "array_slice"}
"""None of these gives more bytes or items than its first argument has."""
_UNNESTING = re.compile(r' ?CROSS JOIN \(SELECT unnest\(t\."([^"]+)"\) AS c0\) AS l0\("c0"\) ?')


def json_span(x: Expr, known: Summaries) -> Span | None:
    """Of a field that is being cast to a number. As text, it has another order."""
    if not _extracts(x, _TO_JSON | _TO_TEXT) or not (
        path := _PATH.fullmatch(x.args[1].string or "")
    ):
        return None
    base = x.args[0]
    while _extracts(base, _TO_JSON) or (base.kind, base.text) == ("cast", "JSON"):
        base = base.args[0]
    return known.json_span(base.text, path[1]) if base.is_column() else None


def length_span(x: Expr, known: Summaries) -> Span | None:
    if x.kind != "call" or x.text not in _LENGTHS or not x.args:
        return None
    if any(dimension.number != 1 for dimension in x.args[1:]):
        return None
    base = x.args[0]
    while base.kind == "call" and base.text in _PARTS and _is_one_part(base):
        base = base.args[0]
    return known.length_span(base.text) if base.is_column() else None


def fanout_of(plan: Plan, known: Summaries) -> int:
    """`Plan.fanout`, or the longest list if the plan only unnests a column of them."""
    if (found := _UNNESTING.fullmatch(plan.joins)) and found[1] in known.types:
        longest = known.length_span(found[1]).high.max(initial=1)
        return int(min(longest, plan.fanout))
    return plan.fanout


def _extracts(x: Expr, names: set[str]) -> bool:
    return x.kind in ("operator", "call") and x.text in names and len(x.args) == 2


def _is_one_part(call: Expr) -> bool:
    """Given a list of names, `regexp_extract` gives a struct."""
    return bool(call.args) and all(arg.kind == "literal" for arg in call.args[2:])
