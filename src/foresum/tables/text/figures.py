"""The columns and fields that are text, but hold only numbers or dates, and a few words.

Text sorts 900 above 1200. So each file notes such places, and `doubts` judges them together.
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import compress
from typing import Any

from foresum.engine import Engine, literal, quote
from foresum.model.sql.nesting import fields_of, members_of, unquoted
from foresum.model.table import Figures, Route
from foresum.tables.conversion import DOUBLE_WHOLE, inner_types
from foresum.tables.text import spelling

NUMBER = r"-?(0|[1-9]\d*)([eE][-+]\d+|\.\d+([eE][-+]?\d+)?)?"
PLACEHOLDER = (
    f"{spelling.NO_VALUE}|--?|[?.\N{EN DASH}\N{EM DASH}]|"
    r"(?i:none|nil|null|undefined|\(null\)|<NA>|nan|[-+]?inf(inity)?)|"
    r"#(DIV/0!|VALUE!|REF!|NUM!|NULL!|NAME\?)"
)
SYMBOL = "[-+()<>~%$£¥€₹₩₽]"
GROUPED = r"[1-9]\d?\d?((,\d\d\d?)*,\d{3}|(\.\d{3})+|([ '\x{a0}]\d{3})+)"
MARKED = rf"{SYMBOL}{{0,2}} ?(0|[1-9]\d*|{GROUPED})([.,]\d+)?[ \x{{a0}}]?{SYMBOL}{{0,2}}"
"""A number with separators, or with a symbol such as that of a currency."""
DATE = (
    r"(\d\d?[-/]\d\d?[-/]\d\d(\d\d)?|\d\d?\.\d\d?\.(19|20)\d\d|[A-Za-z]{3,9}\.? \d\d?,? \d{4}|"
    r"\d\d?[- /][A-Za-z]{3,9}\.?[- /]\d\d(\d\d)?)(,?[ T:]\d\d?:\d\d.*)?"
)
"""One that does not begin with its year."""
MOST_WORDS = 3
"""With more, besides the placeholders, a place is plainly text."""
ITEM = "_v"
FIRST_ROWS = 2048
MOST_DIGITS = {"BIGINT": 18, "HUGEINT": 38}


def may_be_among(*ends: str | None) -> bool:
    """Whether a column is worth a look that has these as its least and greatest values."""
    return any(
        end is not None and re.fullmatch(rf"(?s).*\d.*|\W.*|{PLACEHOLDER}", end) for end in ends
    )


def text_places(route: Route, kind: str) -> Iterator[tuple[Route, str]]:
    """Each place in a column that has text, with SQL for the list of one row's values there."""
    return _places(route, kind, quote(route[0] or ""), ())


def _places(
    route: Route, kind: str, value: str, lists: tuple[str, ...]
) -> Iterator[tuple[Route, str]]:
    if kind in ("VARCHAR", "JSON"):
        yield route, gathered(lists, value if kind == "VARCHAR" else f"({value} ->> '$')")
    elif kind.startswith("STRUCT(") and kind.endswith(")"):
        for name, inner in fields_of(kind):
            yield from _places((*route, unquoted(name)), inner, f"({value}).{name}", lists)
    elif inner := inner_types(kind).get(None, ""):
        items = value if kind[-1] == "]" else f"map_values({value})"
        yield from _places((*route, None), inner, ITEM, (*lists, items))


def gathered(lists: Sequence[str], value: str) -> str:
    """One list of a value, which lies in an `ITEM` of the last of these lists, and so on upwards.

    No list is made of a whole object, as that would copy all its fields for each one that is read.
    """
    values = f"[{value}]"
    for items in reversed(lists):
        values = f"flatten(list_transform({items}, lambda {ITEM}: {values}))"
    return values


def find(engine: Engine, rows: str, places: Mapping[Route, str]) -> tuple[Figures, ...]:
    """`places` are as `text_places` gives them. Most are ruled out by the first rows."""
    is_number, is_marked, is_date, is_placeholder = (
        f"regexp_full_match(_, {literal(form)})" for form in (NUMBER, MARKED, DATE, PLACEHOLDER)
    )
    has_digit = r"regexp_matches(_, '\d')"
    is_code = r"regexp_matches(_, '[A-DF-SU-Za-df-z]\d|^[A-Za-z]\d')"
    is_figure = f"({is_number} OR {is_marked} OR {is_date})"
    is_word = f"NOT ({has_digit} OR {is_placeholder})"
    words = f"approx_count_distinct(_) FILTER ({is_word})"
    fits = (
        f"bool_and(NOT {has_digit} OR {is_placeholder} OR {is_figure}) AND "
        f"{words} <= if(bool_or({has_digit} AND NOT {is_placeholder}), {MOST_WORDS}, 0)"
    )
    is_begun = f"bool_or({has_digit} OR {is_placeholder}) AND bool_and(NOT {is_code})"
    for test in is_begun, fits:  # the first takes far less time to plan
        first = for_each(
            engine, f"(FROM {rows} LIMIT {FIRST_ROWS})", places, f"({test}) IS NOT false"
        )
        places = dict(compress(places.items(), first))
    plain = r"if(_[1] = '-', 0, length(regexp_extract(_, '\d+')))"
    digits = f"CASE WHEN {is_number} THEN {plain} WHEN {is_figure} THEN 0 END"
    facts = (
        f"struct_pack(fits := {fits}, "
        f"width := if(min({digits}) < max({digits}), 0, min({digits})), "
        f"words := list_sort(list(DISTINCT _) FILTER ({is_placeholder})), "
        f"form := CASE WHEN bool_or({is_date}) THEN 'dates' "
        f"WHEN bool_or({is_marked} AND NOT {is_number}) THEN 'marked' "
        f"WHEN bool_or({is_word}) THEN 'worded' ELSE '' END)"
    )
    return tuple(
        Figures(route, own["width"], tuple(own["words"] or ()), own["form"])
        for route, own in zip(places, for_each(engine, rows, places, facts), strict=True)
        if own["fits"]
    )


def number_types(engine: Engine, rows: str, places: Mapping[Route, str]) -> dict[Route, str]:
    """For places that hold only numbers: a type that keeps them all, or the empty string.

    One that spells a number in two ways, as the versions 16.1 and 16.10 do, is left out.
    """
    wholes = " ".join(
        f"WHEN bool_and(regexp_full_match(_, '-?\\d{{1,{most}}}') OR _ IS NULL) THEN '{kind}'"
        for kind, most in MOST_DIGITS.items()
    )
    is_rounded = spelling.is_rounded("_", spelling.DECIMAL_POINT)
    is_twice = "count(DISTINCT _) > count(DISTINCT TRY_CAST(_ AS DOUBLE))"
    kind = f"CASE {wholes} WHEN bool_or({is_rounded}) THEN '' WHEN NOT {is_twice} THEN 'DOUBLE' END"
    found = zip(places, for_each(engine, rows, places, kind), strict=True)
    return {route: kind for route, kind in found if kind is not None}


def past_double(engine: Engine, rows: str, places: Mapping[Route, str]) -> list[Route]:
    """The places that have a whole number which a DOUBLE may lack."""
    is_long = f"bool_or(abs(TRY_CAST(_ AS HUGEINT)) > {DOUBLE_WHOLE})"
    return list(compress(places, for_each(engine, rows, places, is_long)))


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


def for_each(engine: Engine, rows: str, places: Mapping[Route, str], aggregate: str) -> list[Any]:
    """By place, an aggregate of its values, which it calls `_`."""
    lists, found = list(places.values()), list[Any]()
    for start in range(0, len(lists), spelling.CHOSEN_AT_ONCE):
        some = list(enumerate(lists[start : start + spelling.CHOSEN_AT_ONCE]))
        values = ", ".join(f"unnest({each}) AS v{i}" for i, each in some)
        items = ", ".join(re.sub(r"\b_\b", f"v{i}", aggregate) + f" AS c{i}" for i, _ in some)
        row = engine.query(f"SELECT {items} FROM (SELECT {values} FROM {rows})")
        found += [column[0].as_py() for column in row.columns]
    return found
