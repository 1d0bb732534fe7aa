"""The SQL that turns a column, as a Parquet file stores it, into the table's column.

A value that cannot be converted without changing it fails the read, with a message that names the
column and the remedy. For a plain file that has the table's types, the SQL is the bare column.
"""

import re
from collections.abc import Collection, Iterator
from functools import lru_cache

from foresum.engine import literal, quote
from foresum.model.sql.nesting import fields_of, members_of, unquoted
from foresum.model.sql.types import FLOATS, INTEGERS, is_numeric
from foresum.model.table import Column, Quirk
from foresum.tables.schema import UNTYPED, is_instant, is_temporal

GREGORIAN_DAY, STANDARD_TIME_DAY = -141_427, -25_567
"""15 October 1582 and 1 January 1900, in days from 1970."""
JULIAN_MARCH = -719_470
"""1 March of the Julian year 0."""
INSTANT = "TIMESTAMP WITH TIME ZONE"
IN_MICROSECONDS = {"TIMESTAMP_NS": "TIMESTAMP", "TIMESTAMPTZ_NS": INSTANT}
FINER_TIMES = {
    "TIMESTAMP_MS": ("TIMESTAMP", INSTANT),
    "TIMESTAMP_S": ("TIMESTAMP", INSTANT, "TIMESTAMP_MS"),
}
COARSE_TYPE = re.compile(r"\bTIMESTAMP_M?S(?=[,)\[]|$)")
SHARED_ZONE = r"(?i)(^|[^a-z])(ACT|ART|AST|BET|BST|CST|ECT|IST|NST|SST)($|[^a-z])"
"""Names that several time zones have. DuckDB takes BST for Bangladesh's."""
LONG_NUMBER = re.compile(r"BIGINT|HUGEINT|DECIMAL\((1[6-9]|[23]\d),\d+\)")
"""The types that have values that a DOUBLE lacks."""
FINE_DECIMAL = re.compile(r"DECIMAL\(\d+,\d\d\)")
WHOLE_TYPE = re.compile(r"\bU?(?:(?:TINY|SMALL|BIG|HUGE)INT|INTEGER)(?=[,)\[]|$)")
MOMENT_TYPE = re.compile(rf"\b(?:{INSTANT}|TIMESTAMP\w*|DATE)(?=[,)\[]|$)")
YEAR_FIRST, AT_UTC = r"^ *(\d{4}|-?(?i:infinity))", r"(Z|[-+]00(:?00)?| UTC) *$"
WITH_OFFSET = r"^ *\d{4}\D.*:\d\d(\.\d*)? ?(Z|[-+]\d[\d:]*| [A-Za-z].*) *$"
TIME_OF_DAY = r"(\d{4}[-/]\d\d?[-/]\d\d?[ T])?\d\d?:\d\d(:\d\d(\.\d*)?)?"
PLAIN_NUMBER = r"[-+]?((\d+\.?\d*|\.\d+)([eE][-+]?\d+)?|(?i:nan|inf|infinity))"
NULL_WORDS = ("", "null", "None", "nan", "NaT", "<NA>", "NA", "N/A", "\\N")
"""Programs name the folder of nulls so. In a column of text, each is a value."""
DOUBLE_WHOLE = 2**53
"""Every whole number up to this is a DOUBLE."""


def converted(
    column: Column, quirks: Collection[Quirk], kind: str, is_stated: bool, written: str = ""
) -> str:
    """The column's value, ready to be cast to `kind`, which the user may have stated.

    `written` is its type with the names that the file has for its fields, if those differ.
    """
    value, name = quote(column.name), column.name
    value = _restated(value, written or column.type, column.type, quirks)
    if "julian" in quirks:
        value = _from_julian(value, column.type)
    if "local_julian" in quirks:
        value = _unless(
            f"epoch({value}) < {STANDARD_TIME_DAY * 86_400}",
            f"{name} has times before 1900 in Spark's legacy calendar, which depend on the "
            "writer's time zone. Rewrite the file with Spark's CORRECTED rebase mode",
            value,
        )
    value, stored = fitted(value, column.type, kind), _cut_type(column.type, kind)
    value = _in_utc(value, stored, kind)
    is_widened = LONG_NUMBER.search(column.type) and "DOUBLE" in kind and column.type != kind
    is_narrowed = is_numeric(column.type) and column.type not in INTEGERS and kind in INTEGERS
    if is_narrowed if is_stated else is_widened:
        # No DOUBLE is any of the tenths to the eighteenth place.
        back = column.type if is_stated else FINE_DECIMAL.sub("DECIMAL(38,9)", column.type)
        changes = f"TRY_CAST({value}::{kind} AS {back}) IS DISTINCT FROM {value}::{back}"
        return _unless(changes, would_round(name, kind), value)
    if is_stated and may_lose_fractions(column.type, kind):
        return _unless(has_fractions(value, kind), would_round(name, kind), value)
    if "wide" in quirks and not is_stated and column.type == "DOUBLE":
        return _unless(f"abs({value}) >= {DOUBLE_WHOLE}", would_round(name, kind), value)
    return value


def is_far(time: str) -> str:
    """Whether nanoseconds do not reach it."""
    return f"abs(epoch({time})) >= {2**63 / 1e9}"


def null_words(kind: str) -> list[str]:
    """The names of folders that mean null in a column of this type."""
    is_typed = is_numeric(kind) or is_temporal(kind)
    return [word for word in NULL_WORDS if is_typed and not (word == "nan" and kind in FLOATS)]


def given_column(kind: str) -> str:
    """As `given`, for the partition values in a column that is named `value`."""
    words = ", ".join(map(literal, null_words(kind)))
    return f"if(value IN ({words}), NULL, value)" if words else "value"


def given(text: str | None, kind: str) -> str:
    """A partition's value, ready to be cast to `kind`."""
    if text is None or text in null_words(kind):
        return "NULL"
    is_bare = is_instant(kind) and not re.search(WITH_OFFSET, text)
    return _in_utc(literal(text), "TIMESTAMP", kind) if is_bare else literal(text)


def may_lose_fractions(stored: str, kind: str) -> bool:
    has_room = re.search("VARCHAR|JSON|DOUBLE|FLOAT|DECIMAL", stored)
    return stored != kind and bool(has_room and WHOLE_TYPE.search(kind))


def has_fractions(value: str, kind: str) -> str:
    """Whether a cast to `kind` would round a fraction to a whole number, at any depth."""
    fine = WHOLE_TYPE.sub("DOUBLE", kind)
    whole, exact = (
        f"TRY_CAST(TRY_CAST({value} AS {kind}) AS {fine})",
        f"TRY_CAST({value} AS {fine})",
    )
    return f"({whole} <> {exact}) IS true"


def has_odd_times(value: str, kind: str, depth: int = 0) -> str:
    """Whether a cast would guess a zone or a century, or drop an offset, at any depth.

    `value` has text wherever `kind` has a date or a timestamp.
    """
    if not MOMENT_TYPE.search(kind):
        return "false"
    inner = inner_types(kind)
    if None in inner:
        items, item = f"map_values({value})" if kind[-1] == ")" else value, f"item{depth}"
        odd = has_odd_times(item, inner[None], depth + 1)
        return f"list_bool_or(list_transform({items}, lambda {item}: {odd}))"
    if inner:
        fields = (has_odd_times(f"({value}).{n}", one, depth) for n, one in fields_of(kind))
        return f"({' OR '.join(fields)})"
    offset, year, utc = (
        f"regexp_matches({value}, {literal(form)})" for form in (WITH_OFFSET, YEAR_FIRST, AT_UTC)
    )
    if is_instant(kind):
        return f"(NOT {offset} OR regexp_matches({value}, {literal(SHARED_ZONE)}))"
    return f"NOT {year}" if kind == "DATE" else f"(NOT {year} OR ({offset} AND NOT {utc}))"


def plain_form(kind: str) -> str:
    """A pattern for the text of a number or a time of day, or else nothing.

    A cast takes more: it reads `1_2` and `0x1F` as numbers, and drops an offset or a PM.
    """
    if kind in ("TIME", "TIME_NS"):
        return f"{TIME_OF_DAY}(Z|[-+]00(:?00)?| UTC)?"
    if kind == "TIME WITH TIME ZONE":
        return rf"{TIME_OF_DAY} ?(Z|[-+]\d[\d:]*)?"
    return PLAIN_NUMBER if is_numeric(kind) else ""


def is_misspelt(text: str, kind: str) -> str:
    """SQL for whether it lacks the `plain_form` of its type, if that has one."""
    form = plain_form(kind)
    return form and f"NOT regexp_full_match({text}, {literal(f'[[:space:]]*({form})[[:space:]]*')})"


def fitted(value: str, stored: str, kind: str, depth: int = 0) -> str:
    """Does, at any depth, what a cast to `kind` would get wrong. If nothing, it is `value`.

    A cast escapes bytes, rounds times (even into the next day), and fails on a struct that has
    none of the fields.
    """
    if stored == kind:
        return value
    if stored.endswith("[]") and kind.endswith("[]"):
        inner = _nested(item := f"item{depth}", stored[:-2], kind[:-2], depth + 1)
        return value if inner == item else f"list_transform({value}, lambda {item}: {inner})"
    if stored.endswith("]") or kind.endswith("]"):
        return value
    if stored.startswith("MAP(") and kind.startswith("MAP("):
        entries = f"map_entries({value})"
        inner = fitted(entries, _entries(stored), _entries(kind), depth)
        return value if inner == entries else f"map_from_entries({inner})"
    if stored.startswith("STRUCT(") and kind.startswith("STRUCT("):
        return _fitted_struct(value, stored, kind, depth)
    if (stored, kind) in (("BLOB", "VARCHAR"), ("VARCHAR", "BLOB")):
        return f"{'decode' if stored == 'BLOB' else 'encode'}({value})"
    if stored == "VARCHAR" and MOMENT_TYPE.fullmatch(kind):
        needs = "an offset" if is_instant(kind) else "its year first, and no offset"
        message = f"text that is stated to be {kind} must have {needs}"
        value = _unless(has_odd_times(value, kind), message, value)
        return fitted(f"{value}::TIMESTAMP", "TIMESTAMP", kind) if kind in FINER_TIMES else value
    if stored == "VARCHAR" and (is_odd := is_misspelt(value, kind)):
        return _unless(is_odd, f"text that is stated to be {kind} is not plainly one", value)
    if kind == "BOOLEAN" and is_numeric(stored):
        message = "a number that is stated to be BOOLEAN must be 0 or 1"
        return _unless(f"{value} NOT IN (0, 1)", message, value)
    if (stored, kind) == ("TIME_NS", "TIME"):
        return f"{value}::VARCHAR::TIME"
    if (cut := _cut_type(stored, kind)) != stored:
        make = "make_timestamptz" if cut == INSTANT else "make_timestamp"
        micros = f"epoch_ns({value}) // 1000 - (epoch_ns({value}) % 1000 < 0)::INTEGER"
        value = f"coalesce({make}({micros}), {value}::{cut})"  # infinity has no epoch
    if cut in FINER_TIMES.get(kind, ()):
        return f"date_trunc('{'second' if kind == 'TIMESTAMP_S' else 'millisecond'}', {value})"
    return value


def field_paths(path: str, kind: str) -> Iterator[str]:
    """The path and those of all that is nested in it, in lower case, as Iceberg names them."""
    yield path.lower()
    if kind.endswith("[]"):
        yield from field_paths(f"{path}.element", kind[:-2])
    elif kind.startswith(("MAP(", "STRUCT(")):
        for name, inner in fields_of(_entries(kind)[:-2] if kind.startswith("MAP(") else kind):
            yield from field_paths(f"{path}.{unquoted(name)}", inner)


@lru_cache(maxsize=4096)
def inner_types(kind: str) -> dict[str | None, str]:
    """A struct's fields by lower-case name, or under None, a list's items or a map's values."""
    if kind.endswith("]"):
        return {None: kind[: kind.rindex("[")]}
    if kind.startswith("MAP("):
        return {None: members_of(kind)[1]}
    is_struct = kind.startswith("STRUCT(")
    return {unquoted(name).lower(): inner for name, inner in fields_of(kind)} if is_struct else {}


def with_open_gaps(stored: str, kind: str) -> str:
    """`kind`, with JSON where a JSON file has no value, but may have a `{}` that would not fit."""
    if stored == kind or UNTYPED not in stored:
        return kind
    if stored == UNTYPED:
        return kind if re.fullmatch(r"(?s)VARCHAR|(STRUCT|MAP)\(.*\)", kind) else "JSON"
    had = inner_types(stored)
    if kind.endswith("[]"):
        return f"{with_open_gaps(had.get(None, ''), kind[:-2])}[]"
    if kind.startswith("MAP(VARCHAR"):
        value = inner_types(kind)[None]
        opened = {with_open_gaps(inner, value) for inner in had.values()} - {value}
        return f"MAP(VARCHAR, {'JSON' if len(opened) > 1 else min(opened, default=value)})"
    if kind.startswith("STRUCT("):
        fields = (
            f"{name} {with_open_gaps(had.get(unquoted(name).lower(), ''), inner)}"
            for name, inner in fields_of(kind)
        )
        return f"STRUCT({', '.join(fields)})"
    return kind


@lru_cache(maxsize=4096)
def as_bytes(stored: str, kind: str) -> str:
    """`stored`, with a BLOB wherever it has text and `kind` has a BLOB, at any depth."""
    if "BLOB" not in kind or stored == kind:
        return stored
    inner = inner_types(kind)
    if stored.endswith("[]"):
        return f"{as_bytes(stored[:-2], inner.get(None, ''))}[]"
    if stored.startswith("MAP(") and kind.startswith("MAP(") and kind.endswith(")"):
        return f"MAP({', '.join(map(as_bytes, members_of(stored), members_of(kind)))})"
    if stored.startswith("STRUCT("):
        fields = (
            f"{name} {as_bytes(own, inner.get(unquoted(name).lower(), ''))}"
            for name, own in fields_of(stored)
        )
        return f"STRUCT({', '.join(fields)})"
    return "BLOB" if (stored, kind) == ("VARCHAR", "BLOB") else stored


def _nested(value: str, stored: str, kind: str, depth: int) -> str:
    return _in_utc(fitted(value, stored, kind, depth), _cut_type(stored, kind), kind)


def _fitted_struct(value: str, stored: str, kind: str, depth: int) -> str:
    had = {
        unquoted(name).lower(): (f"({value}).{name}", inner) for name, inner in fields_of(stored)
    }
    fields, plain = {}, set()
    for name, inner in fields_of(kind):
        if found := had.get(unquoted(name).lower()):
            fields[name] = _nested(*found, inner, depth)
            plain.add(found[0])
    if fields and plain.issuperset(fields.values()):
        return value
    packed = [f"{name} := {fields.get(name, 'NULL')}" for name, _ in fields_of(kind)]
    return f"(CASE WHEN {value} IS NOT NULL THEN struct_pack({', '.join(packed)}) END)"


def _cut_type(stored: str, kind: str) -> str:
    """The type of a time, once it has lost the nanoseconds that `kind` has no room for."""
    is_coarser = is_temporal(kind) and "_NS" not in kind
    return IN_MICROSECONDS.get(stored, stored) if is_coarser else stored


def would_round(name: str, kind: str) -> str:
    return f"{name} has values that its type, {kind}, would round. State its type in `types`"


def _unless(condition: str, message: str, value: str) -> str:
    return f"(CASE WHEN {condition} THEN error({literal(message)}) ELSE {value} END)"


def _in_utc(value: str, stored: str, kind: str) -> str:
    """Where a time gains or loses a zone, a cast would take that of the query."""
    if is_instant(stored) == is_instant(kind) or stored in ("VARCHAR", UNTYPED):
        return value
    if "_NS" in stored and is_instant(stored):
        return f"make_timestamp_ns(epoch_ns({value}))"
    if is_instant(stored):
        return f"timezone('UTC', {value})"
    if "_NS" in kind:
        return f"({value}::TIMESTAMP_NS::VARCHAR || '+00')"
    return f"timezone('UTC', {value}::TIMESTAMP)"


def _restated(
    value: str, written: str, kind: str, quirks: Collection[Quirk], depth: int = 0
) -> str:
    """Makes what DuckDB reads into the `kind` that its shape says, at any depth.

    Fields get their present names. INT96 times that are instants get their zone. A map keeps only
    the last value of a repeated key, as Parquet's specification asks. A list's items get back the
    struct that DuckDB has unwrapped: see `parquet.lists`.
    """
    if kind == INSTANT and "instant" in quirks:
        return f"make_timestamptz(epoch_us({value}))"
    if written == kind and "instant" not in quirks and "repeats" not in quirks:
        return value
    item = f"item{depth}"
    if kind.endswith("[]"):
        if lone_fields(kind[:-2]) > lone_fields(written[:-2]):
            [(name, own)] = fields_of(kind[:-2])
            field = _restated(item, written[:-2], own, quirks, depth + 1)
            inner = f"struct_pack({name} := {field})"
        else:
            inner = _restated(item, written[:-2], kind[:-2], quirks, depth + 1)
        return value if inner == item else f"list_transform({value}, lambda {item}: {inner})"
    if kind.startswith("MAP("):
        entries = plain = f"map_entries({value})"
        if "repeats" in quirks:
            is_last = f"NOT list_contains(map_keys({value})[n{depth} + 1:], {item}.key)"
            entries = f"list_filter({entries}, lambda {item}, n{depth}: {is_last})"
        entries = _restated(entries, _entries(written), _entries(kind), quirks, depth + 1)
        return value if entries == plain else f"map_from_entries({entries})"
    if not kind.startswith("STRUCT("):
        return value
    pairs = list(zip(fields_of(written), fields_of(kind), strict=True))
    fields = [
        f"{name} := {_restated(f'({value}).{own}', was, inner, quirks, depth)}"
        for (own, was), (name, inner) in pairs
    ]
    if fields == [f"{own} := ({value}).{own}" for (own, _), _ in pairs]:
        return value
    return f"(CASE WHEN {value} IS NOT NULL THEN struct_pack({', '.join(fields)}) END)"


def _entries(kind: str) -> str:
    return "STRUCT(key {}, value {})[]".format(*members_of(kind))


def lone_fields(kind: str) -> int:
    """How many structs of one field each lie directly inside one another, from this type down."""
    fields = fields_of(kind) if kind.startswith("STRUCT(") and kind.endswith(")") else []
    return 1 + lone_fields(fields[0][1]) if len(fields) == 1 else 0


def _from_julian(value: str, kind: str) -> str:
    """The same year, month and day, by the Gregorian calendar."""
    day = f"floor(epoch({value}) / 86400)::BIGINT"
    century = f"floor((4 * ({day} - ({JULIAN_MARCH})) + 3) / 146100)::BIGINT"
    days = f"({century} - floor({century} / 4) - 2)::INTEGER"
    shifted = f"{value} - {days if kind == 'DATE' else f'to_hours(24 * {days})'}"
    return f"(CASE WHEN {day} < {GREGORIAN_DAY} THEN {shifted} ELSE {value} END)"
