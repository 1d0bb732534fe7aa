"""The ways in which values are written as text, and which of them a column keeps to.

A spelling fits a column only if it fits every value, and loses nothing of any. A value that could
be read in two ways, such as 01/02/2024, fits none but text.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from foresum.engine import Engine, literal
from foresum.model.sql.types import INTEGERS, is_moment, is_numeric
from foresum.model.table import Dialect, ReaderOptions
from foresum.tables.conversion import (
    COARSE_TYPE,
    MOMENT_TYPE,
    SHARED_ZONE,
    fitted,
    has_fractions,
    has_odd_times,
    inner_types,
    may_lose_fractions,
    plain_form,
)
from foresum.tables.schema import UNTYPED, is_instant

NO_VALUE = r"NA|N/A|n/a|#N/A|NULL|null|\\N|"
"""Null in a column of any type but text."""
WHOLE = r"[-+]?(0|[1-9]\d*)"
EXPONENT = r"([eE][-+]?\d+)?"
DAY, ZONE = r"\d{4}(-\d\d?-|/\d\d?/)\d\d?", r"(Z| UTC|[-+]\d\d(:?\d\d)?)"
CLOCK, FINE_CLOCK = (rf"\d\d?:\d\d(:\d\d(\.\d{{1,{digits}}}0*)?)?" for digits in (6, 9))
THOUSANDS = r" *[-+]?[1-9]\d{0,2}[%s]\d{3} *"
"""A decimal mark that might as well part thousands."""
JSON_ESCAPE = r"(^|[^\\])(\\\\)*\\[bfnrtux]"
"""A cast to a list or a struct would only drop its backslash."""
WINTER_ZONES = {"PST": "Etc/GMT+8", "WET": "UTC", "[CM]ET": "Etc/GMT-1", "EET": "Etc/GMT-2"}
"""Names of standard times, which DuckDB takes for regions. In summer they could mean either."""
SURE_DIGITS = 15
"""A DOUBLE keeps any number of this many digits."""
CHOSEN_AT_ONCE = 32
"""Columns in one query. The time that DuckDB takes to plan it grows with their square."""


class Spelling(NamedTuple):
    type: str
    pattern: str = ""
    """What every value must look like. If empty, any will do."""
    thousands: str = ""
    """The mark that may part them. If it is a point, the decimal mark is a comma."""
    needs_proof: bool = False
    """Whether some comma must be one that cannot part thousands."""
    date_format: str = ""


TEXT = Spelling("VARCHAR")
NOTHING = Spelling(UNTYPED, NO_VALUE)
TIMES = [
    Spelling("DATE", DAY),
    Spelling("TIMESTAMP", f"{DAY}([ T]{CLOCK})?"),
    Spelling("TIMESTAMP WITH TIME ZONE", f"{DAY}[ T]{CLOCK}{ZONE}"),
    Spelling("TIME", CLOCK),
    Spelling("TIMESTAMP_NS", f"{DAY}([ T]{FINE_CLOCK})?"),
    Spelling("TIMESTAMPTZ_NS", f"{DAY}[ T]{FINE_CLOCK}{ZONE}"),
    Spelling("TIME_NS", FINE_CLOCK),
]
WHOLES = [Spelling("BIGINT", WHOLE), Spelling("DECIMAL(38,0)", WHOLE)]
BOOLEAN = Spelling("BOOLEAN", "(?i:true|false|t|f|yes|no)")
DECIMAL_POINT = Spelling(
    "DOUBLE", rf"({WHOLE}(\.\d*)?|[-+]?\.\d+){EXPONENT}|[-+]?(?i:nan|inf|infinity)"
)
DECIMAL_COMMA = Spelling(
    "DOUBLE", rf"({WHOLE}|[-+]?[1-9]\d?\d?(\.\d{{3}})+)(,\d+)?{EXPONENT}", thousands="."
)
GROUPED = Spelling(
    "DOUBLE", rf"({WHOLE}|[-+]?[1-9]\d?\d?(,\d{{3}})+)(\.\d+)?{EXPONENT}", thousands=","
)


def fractions(decimal: str | None, separator: str) -> list[Spelling]:
    """The ways to write a fraction in CSV, if the `decimal` mark is stated and if it is not."""
    if decimal:
        return [DECIMAL_COMMA] if decimal == "," else [DECIMAL_POINT, GROUPED]
    return [DECIMAL_POINT] + [DECIMAL_COMMA._replace(needs_proof=True)] * (separator != ",")


def of_type(kind: str, reader: ReaderOptions, numbers: list[Spelling]) -> list[Spelling]:
    """The ways to write a stated type. They are strict wherever a cast would change a value."""
    if kind == "VARCHAR":
        return [TEXT]
    if is_numeric(kind):
        marked = [one._replace(type=kind) for one in numbers if one.thousands]
        has_point = DECIMAL_POINT in numbers
        if kind in INTEGERS:
            whole = rf"[-+]?\d+({'[.]' if has_point else ','}0*)?"
            return [Spelling(kind, r"[-+]?\d+(\.0)?" if has_point else r"[-+]?\d+")] + [
                one._replace(pattern=rf"{whole}|[-+]?\d{{1,3}}([{one.thousands}]\d{{3}})+")
                for one in marked
                if not one.needs_proof
            ]
        return [Spelling(kind, "[^,_]*")] * has_point + marked
    if is_moment(kind):
        zone = ZONE if is_instant(kind) else ""
        iso = Spelling(kind, f"{DAY}[ T]{FINE_CLOCK}{zone}" + ("" if zone else f"|{DAY}"))
        form = reader.date_format or ""
        is_fit = form and is_instant(kind) == ("%z" in form.lower())
        return [Spelling(kind, "(?s).*", date_format=form), iso] if is_fit else [iso]
    return [Spelling(kind, plain_form(kind) or "(?s).*")]


def record(dialect: Dialect, chosen: dict[str, Spelling]) -> Dialect:
    """The dialect, with what `recall` needs to know of each column."""
    return replace(
        dialect,
        decimal_commas=tuple(name for name, one in chosen.items() if one.thousands == "."),
        grouped=tuple(name for name, one in chosen.items() if one.thousands == ","),
        date_formats=tuple((n, one.date_format) for n, one in chosen.items() if one.date_format),
    )


def recall(dialect: Dialect, name: str, kind: str) -> Spelling:
    """How to read a column of some files as the table's type."""
    if kind == "VARCHAR":
        return TEXT
    thousands = "." if name in dialect.decimal_commas else "," if name in dialect.grouped else ""
    return Spelling(kind, thousands=thousands, date_format=dict(dialect.date_formats).get(name, ""))


def plain(field: str, spelling: Spelling) -> str:
    """A field as a cast takes it."""
    if spelling.date_format:
        return f"try_strptime({field}, {literal(spelling.date_format)})"
    if spelling.thousands:
        return f"translate({field}, {literal(',.' if spelling.thousands == '.' else '.,')}, '.')"
    return field


def parsed(field: str, spelling: Spelling) -> str:
    """A field as a value. Inspection has shown that what fails to parse means null."""
    if spelling.type == UNTYPED:
        return "NULL"
    value = plain(field, spelling)
    is_fine = "%n" in spelling.date_format and not is_instant(spelling.type)
    found = "TIMESTAMP_NS" if is_fine else COARSE_TYPE.sub("TIMESTAMP", spelling.type)
    if found != spelling.type:
        value = fitted(f"TRY_CAST({value} AS {found})", found, spelling.type)
    return f"TRY_CAST({value} AS {spelling.type})"


def is_absent(field: str) -> str:
    return f"regexp_full_match({field}, {literal(f' *({NO_VALUE}) *')})"


def is_spelt(field: str, spelling: Spelling) -> str:
    """Whether one value is written this way, or means null."""
    if spelling is NOTHING:
        return is_absent(field)
    looks = f"regexp_full_match({field}, {literal(f' *({spelling.pattern}) *')})"
    if "%Y" in spelling.date_format:  # which takes 24 for the year 24
        looks += (
            f" AND (year({parsed(field, spelling)}) > 99 OR regexp_matches({field}, '00\\d\\d'))"
        )
    if "%Z" in spelling.date_format:
        looks += f" AND NOT regexp_matches({field}, {literal(SHARED_ZONE)})"
        fixed = field
        for name, zone in WINTER_ZONES.items():
            fixed = rf"regexp_replace({fixed}, '(?i)(^|[^a-z]){name}($|[^a-z])', '\1{zone}\2')"
        looks += f" AND ({parsed(fixed, spelling)} <> {parsed(field, spelling)}) IS NOT true"
    if spelling.type == "FLOAT":
        looks += f" AND NOT (isinf({parsed(field, spelling)}) AND regexp_matches({field}, '\\d'))"
    if spelling.type not in INTEGERS and may_lose_fractions("VARCHAR", spelling.type):
        looks += f" AND NOT {has_fractions(field, spelling.type)}"
    if inner_types(spelling.type):  # TRY_CAST makes an item null if it does not fit
        looks += f" AND try(CAST({field} AS {spelling.type})) IS NOT NULL"
        is_escaped = f"regexp_matches({field}, {literal(JSON_ESCAPE)})"
        looks += f""" AND NOT ({is_escaped} AND regexp_matches({field}, '["'']'))"""
    if inner_types(spelling.type) and MOMENT_TYPE.search(spelling.type):
        as_text = f"TRY_CAST({field} AS {MOMENT_TYPE.sub('VARCHAR', spelling.type)})"
        looks += f" AND ({has_odd_times(as_text, spelling.type)}) IS NOT true"
    return f"if({parsed(field, spelling)} IS NULL, {is_absent(field)}, {looks})"


def is_rounded(field: str, spelling: Spelling) -> str:
    """Whether a number has digits that its DOUBLE would not print.

    An exponent marks a float, which is lost only if it is out of range.
    """
    number = f"trim({plain(field, spelling)})"
    places = rf"length(regexp_extract({number}, '\.(\d*[1-9])', 1))"
    printed = f"printf('%.*f', {places}, abs(TRY_CAST({number} AS DOUBLE)))"
    return (
        f"CASE WHEN {_is_out_of_range(field, spelling)} THEN true "
        f"WHEN strlen({field}) <= {SURE_DIGITS} THEN false "
        f"WHEN TRY_CAST({number} AS DOUBLE)::VARCHAR = {number} THEN false "
        f"WHEN regexp_matches({number}, '[a-zA-Z]') THEN false "
        f"ELSE trim({printed}, '.0') <> trim({number}, '+-.0') END"
    )


def is_code(field: str, spelling: Spelling) -> str:
    """Whether it has only digits and an `e`, as a short hash may, and is no DOUBLE."""
    return rf"regexp_full_match({field}, ' *\d+[eE]\d+ *') AND {_is_out_of_range(field, spelling)}"


def _is_out_of_range(field: str, spelling: Spelling) -> str:
    is_other = rf"regexp_matches({field}, '[1-9].*[eE]|^ *0[eE][1-9]\d\d')"
    return f"if(abs({parsed(field, spelling)}) IN (0, 'inf'::DOUBLE), {is_other}, false)"


def fits(field: str, spelling: Spelling) -> str:
    """An aggregate: whether every value of the column is spelt this way."""
    if not spelling.pattern:
        return "true"
    found = f"bool_and({is_spelt(field, spelling)}) IS NOT false"
    return f"{found} AND {proves(field, ',')}" if spelling.needs_proof else found


def proves(field: str, mark: str) -> str:
    """An aggregate: whether some value has this mark where it cannot part thousands."""
    is_doubtful = f"regexp_full_match({field}, {literal(THOUSANDS % mark)})"
    return f"bool_or(contains({field}, '{mark}') AND NOT {is_doubtful}) IS true"


def choose(
    engine: Engine, rows: str, fields: Sequence[str], options: Sequence[list[Spelling]]
) -> list[Spelling]:
    """For each field, the first of its options that fits, or else the last."""
    lists = [
        f"[{', '.join(fits(field, spelling) for spelling in spellings[:-1])}]::BOOLEAN[] AS c{i}"
        for i, (field, spellings) in enumerate(zip(fields, options, strict=True))
        if len(spellings) > 1
    ]
    found: dict[str, list[bool]] = {}
    for start in range(0, len(lists), CHOSEN_AT_ONCE):
        items = ", ".join(lists[start : start + CHOSEN_AT_ONCE])
        found |= engine.query(f"SELECT count(*), {items} FROM {rows}").to_pylist()[0]
    return [each[[*found.get(f"c{i}", ()), True].index(True)] for i, each in enumerate(options)]
