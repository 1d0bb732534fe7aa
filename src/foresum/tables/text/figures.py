"""The columns and fields that are text, but hold only numbers and words for a missing number.

Text sorts 900 above 1200. So each file notes such places, and `ambiguity` judges them together.
"""

import re
from collections.abc import Iterator, Mapping
from itertools import compress
from typing import Any

from foresum.engine import Engine, literal, quote
from foresum.model.table import Figures, Route
from foresum.tables.conversion import DOUBLE_WHOLE, fields_of, inner_types, members_of, unquoted
from foresum.tables.text import spelling

NUMBER = r"-?(0|[1-9]\d*)([eE][-+]\d+|\.\d+([eE][-+]?\d+)?)?"
PLACEHOLDER = (
    f"{spelling.NO_VALUE}|--?|[?.\N{EN DASH}\N{EM DASH}]|"
    r"(?i:none|nil|null|undefined|\(null\)|<NA>|nan|[-+]?inf(inity)?)|"
    r"#(DIV/0!|VALUE!|REF!|NUM!|NULL!|NAME\?)"
)
IDENTIFIER = re.compile(
    r"(?:^|[\W_])(?i:u?u?ids?|guid|key|code|zip|postal|phone|sku|version|ver|build|name|string)"
    r"(?:$|[\W_A-Z])|[a-z](?:Id|ID|Key|Code|Version|Name)s?$|(?i:zipcode|postcode|userid)"
)
"""A name under which digits are a label, and so rightly text."""
FIRST_ROWS = 2048
MOST_DIGITS = {"BIGINT": 18, "HUGEINT": 38}


def is_identifier(route: Route) -> bool:
    return bool(IDENTIFIER.search(next(key for key in reversed(route) if key is not None)))


def may_be_among(*texts: str | None) -> bool:
    """Whether a column that has these values may have only figures."""
    return all(t is not None and re.fullmatch(f"{NUMBER}|{PLACEHOLDER}", t.strip()) for t in texts)


def text_places(route: Route, kind: str, values: str = "") -> Iterator[tuple[Route, str]]:
    """Each place in a column that has text, with SQL for the list of one row's values there."""
    values = values or f"[{quote(route[0] or '')}]"
    if kind == "VARCHAR":
        yield route, values
    elif kind == "JSON":
        yield route, f"list_transform({values}, lambda _v: _v ->> '$')"
    elif kind.startswith("STRUCT(") and kind.endswith(")"):
        for name, inner in fields_of(kind):
            fields = f"list_transform({values}, lambda _v: _v.{name})"
            yield from text_places((*route, unquoted(name)), inner, fields)
    elif inner := inner_types(kind).get(None, ""):
        lists = (
            values if kind[-1] == "]" else f"list_transform({values}, lambda _v: map_values(_v))"
        )
        yield from text_places((*route, None), inner, f"flatten({lists})")


def find(engine: Engine, rows: str, places: Mapping[Route, str]) -> tuple[Figures, ...]:
    """`places` are as `text_places` gives them. Most are ruled out by the first rows."""
    is_number, is_word = (
        f"regexp_full_match(_, {literal(form)})" for form in (NUMBER, PLACEHOLDER)
    )
    fits = f"bool_and({is_number} OR {is_word})"
    first = _for_each(engine, f"(FROM {rows} LIMIT {FIRST_ROWS})", places, f"{fits} IS NOT false")
    places = dict(compress(places.items(), first))
    digits = f"if({is_number}, if(_[1] = '-', 0, length(regexp_extract(_, '\\d+'))), NULL)"
    facts = (
        f"struct_pack(fits := {fits}, "
        f"width := if(min({digits}) < max({digits}), 0, min({digits})), "
        f"words := list_sort(list(DISTINCT _) FILTER ({is_word})))"
    )
    return tuple(
        Figures(route, own["width"], tuple(own["words"] or ()))
        for route, own in zip(places, _for_each(engine, rows, places, facts), strict=True)
        if own["fits"]
    )


def number_types(engine: Engine, rows: str, places: Mapping[Route, str]) -> dict[Route, str]:
    """For places that hold only numbers: a type that keeps them all, or the empty string."""
    wholes = " ".join(
        f"WHEN bool_and(regexp_full_match(_, '-?\\d{{1,{most}}}') OR _ IS NULL) THEN '{kind}'"
        for kind, most in MOST_DIGITS.items()
    )
    is_rounded = spelling.is_rounded("_", spelling.DECIMAL_POINT)
    kind = f"CASE {wholes} WHEN bool_or({is_rounded}) THEN '' ELSE 'DOUBLE' END"
    return dict(zip(places, _for_each(engine, rows, places, kind), strict=True))


def past_double(engine: Engine, rows: str, places: Mapping[Route, str]) -> list[Route]:
    """The places that have a whole number which a DOUBLE may lack."""
    is_long = f"bool_or(abs(TRY_CAST(_ AS HUGEINT)) > {DOUBLE_WHOLE})"
    return list(compress(places, _for_each(engine, rows, places, is_long)))


def retyped(route: Route, kind: str, types: Mapping[Route, str]) -> str:
    """A column's type, with these types at some of its places."""
    if kind.startswith("STRUCT(") and kind.endswith(")"):
        fields = (f"{n} {retyped((*route, unquoted(n)), k, types)}" for n, k in fields_of(kind))
        return f"STRUCT({', '.join(fields)})"
    if kind.endswith("[]"):
        return f"{retyped((*route, None), kind[:-2], types)}[]"
    if kind.startswith("MAP("):
        return f"MAP(VARCHAR, {retyped((*route, None), members_of(kind)[1], types)})"
    return types.get(route, kind)


def _for_each(engine: Engine, rows: str, places: Mapping[Route, str], aggregate: str) -> list[Any]:
    """By place, an aggregate of its values, which it calls `_`."""
    lists, found = list(places.values()), list[Any]()
    for start in range(0, len(lists), spelling.CHOSEN_AT_ONCE):
        some = list(enumerate(lists[start : start + spelling.CHOSEN_AT_ONCE]))
        values = ", ".join(f"unnest({each}) AS v{i}" for i, each in some)
        items = ", ".join(re.sub(r"\b_\b", f"v{i}", aggregate) + f" AS c{i}" for i, _ in some)
        row = engine.query(f"SELECT {items} FROM (SELECT {values} FROM {rows})")
        found += [column[0].as_py() for column in row.columns]
    return found
