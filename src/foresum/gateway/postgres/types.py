"""Postgres's types: which one stands for each of ours, and parameters in either format."""

import datetime as dt
import re
import struct
from collections.abc import Callable
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID

import pyarrow as pa

from foresum.gateway.postgres.messages import UNSUPPORTED, Fields, Heading, SqlError, utf8
from foresum.model.sql.parameters import Parameter, Typed, portable

EPOCH = dt.datetime(2000, 1, 1)
DAY = re.compile(r"(\d{4,}-\d\d-\d\d) ([+-]\d\d(:\d\d)*)", re.A)
NEGATIVE, SPECIAL = 0x4000, {0xC000: "NaN", 0xD000: "Infinity", 0xF000: "-Infinity"}


class PgType(NamedTuple):
    name: str
    oid: int
    array: int
    """The oid of its arrays."""
    size: int
    spelling: str
    """In SQL, for DuckDB too."""
    ours: str = ""
    """Matches the types that it stands for, as DuckDB or Arrow spell them, in lower case."""
    example: str = "0"


BOOL = PgType("bool", 16, 1000, 1, "boolean", "bool(ean)?")
BYTEA = PgType("bytea", 17, 1001, -1, "bytea", r"blob|.*binary(\[\d+\])?")
INT8 = PgType("int8", 20, 1016, 8, "bigint", "bigint|uinteger|int64|uint32")
INT2 = PgType("int2", 21, 1005, 2, "smallint", "u?tinyint|smallint|u?int8|int16")
INT4 = PgType("int4", 23, 1007, 4, "integer", "integer|usmallint|int32|uint16")
TEXT = PgType("text", 25, 1009, -1, "text")
JSON = PgType("json", 114, 199, -1, "json", r"json|(struct|map|union|.*list)[(<].*|.*\[\d*\]")
FLOAT4 = PgType("float4", 700, 1021, 4, "real", "(half)?float")
FLOAT8 = PgType("float8", 701, 1022, 8, "double precision", "double")
DATE = PgType("date", 1082, 1182, 4, "date", r"date(\d\d\[\w+\])?", "2000-01-01")
TIME = PgType("time", 1083, 1183, 8, "time without time zone", r"time(\d\d\[\w+\])?", "00:00:00")
TIMESTAMP = PgType(
    "timestamp", 1114, 1115, 8, "timestamp without time zone", r"timestamp(_\w+|\[\w+\])?", "epoch"
)
TIMESTAMPTZ = PgType(
    "timestamptz", 1184, 1185, 8, "timestamp with time zone", "timestamp.*(zone|tz=.*)", "epoch"
)
INTERVAL = PgType("interval", 1186, 1187, 16, "interval", ".*interval", "0 days")
NUMERIC = PgType("numeric", 1700, 1231, -1, "numeric", r"decimal.*\)|u?hugeint|ubigint|uint64")
UUID_ = PgType("uuid", 2950, 2951, 16, "uuid", "", str(UUID(int=0)))
OID = PgType("oid", 26, 1028, 4, "oid")
TYPES = (
    *(BOOL, INT8, INT2, INT4, FLOAT4, FLOAT8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, BYTEA, JSON),
    *(INTERVAL, NUMERIC, UUID_, OID, TEXT),
    PgType("name", 19, 1003, 64, "name"),
    PgType("bpchar", 1042, 1014, -1, "character"),
    PgType("varchar", 1043, 1015, -1, "character varying"),
)
TIMETZ = PgType("timetz", 1266, 1270, 12, "time with time zone", "", "00:00:00+00")
"""Only of parameters. In a result it is text."""
BY_OID, BY_ARRAY = {t.oid: t for t in (*TYPES, TIMETZ)}, {t.array: t for t in (*TYPES, TIMETZ)}
UNKNOWN = (0, 705)


class Untyped(NamedTuple):
    """A parameter whose type the client left open. Its place in the query says what it is."""

    text: str


Argument = Parameter | Untyped


def type_named(ours: str) -> PgType:
    """Whatever has no type of its own is sent as text."""
    return next((each for each in TYPES if re.fullmatch(each.ours, ours.lower(), re.S)), TEXT)


def heading(name: str, kind: pa.DataType) -> Heading:
    """A list of plain values is an array. Anything else that is nested is JSON."""
    if pa.types.is_dictionary(kind):
        return heading(name, kind.value_type)
    if pa.types.is_list(kind) and not pa.types.is_nested(kind.value_type):
        return Heading(name, BY_OID[heading(name, kind.value_type).oid].array, -1)
    found = type_named(str(kind))
    return Heading(name, found.oid, found.size, modifier_of(str(kind)))


def column_oid(ours: str) -> int:
    """Of a table's column, in the catalog."""
    item = re.fullmatch(r"(.*)\[\]|list<\w+: (.*)>", ours, re.S)
    found = type_named(item[1] or item[2] or "") if item else JSON
    return type_named(ours).oid if found is JSON and ours != "JSON[]" else found.array


def modifier_of(ours: str) -> int:
    digits = re.fullmatch(r"decimal\d*\((\d+), ?(\d+)\)", ours.lower())
    return (int(digits[1]) << 16 | int(digits[2])) + 4 if digits else -1


def argument(oid: int, data: bytes | None, is_binary: bool) -> Argument:
    if data is None:
        return _null_like(example_of(oid))
    value = parameter(oid, data, is_binary)
    return Untyped(value) if oid in UNKNOWN else as_parameter(value)


def open_argument(told: int, data: bytes) -> Argument:
    """A binary value of no stated type. It is in the form of the type that the client was told."""
    value = parameter(told, data, True)
    if isinstance(value, Decimal) and value.is_finite() and value == int(value):
        value = int(value) if abs(int(value)) < 2**127 else value
    return Untyped(value) if told == TEXT.oid else as_parameter(value)


def has_binary_form(kind: PgType) -> bool:
    """One that is not its text."""
    return kind in _BINARY


def _null_like(example: Argument) -> Parameter:
    """A null keeps its stated type, so that the statement's columns keep theirs."""
    plain: dict[type, str] = {int: "INTEGER", float: "DOUBLE"}
    kind = example.type if isinstance(example, Typed) else plain.get(type(example))
    return Typed(kind, None) if kind else None


def as_parameter(value: Any) -> Parameter:
    """A `numeric` that is too long for a decimal keeps its digits, for a cast that has room."""
    (made,) = portable([value]) or []
    if isinstance(value, Decimal) and isinstance(made, Typed) and made.type == "DOUBLE":
        return Typed("DOUBLE", f"{value:f}")
    return made


def parameter(oid: int, data: bytes | None, is_binary: bool) -> Any:
    """A value that `model.sql.parameters.portable` takes. Text of no stated type stays text."""
    if data is None:
        return None
    try:
        if oid in BY_ARRAY:
            return (
                _binary_array(Fields(data)) if is_binary else text_array(BY_ARRAY[oid], utf8(data))
            )
        if is_binary and oid not in (*UNKNOWN, *BY_OID):
            raise SqlError(UNSUPPORTED, f"a binary parameter of type {oid} is not supported")
        kind = BY_OID.get(oid, TEXT)
        return _BINARY.get(kind, utf8)(data) if is_binary else from_text(kind, utf8(data))
    except (ValueError, ArithmeticError, struct.error) as error:
        raise SqlError("22P02", f"a parameter is not valid for its type, {oid}: {error}") from error


def example_of(oid: int) -> Argument:
    """It stands in for a parameter while a statement is described."""
    if oid in BY_ARRAY:
        return as_parameter([example_of(BY_ARRAY[oid].oid)])
    kind = BY_OID.get(oid, TEXT)
    return as_parameter(from_text(kind, kind.example)) if kind in _BINARY else None


def from_text(kind: PgType, text: str) -> Any:
    if kind in (INT2, INT4, OID):
        return int(text)
    if kind is INT8:
        return _long(int(text))
    if kind in (FLOAT4, FLOAT8):
        return float(text) if kind is FLOAT8 else _real(float(text))
    if kind is NUMERIC:
        return _bounded(Decimal(text))
    if kind is BYTEA:
        return bytes.fromhex(text[2:]) if text.startswith("\\x") else text.encode()
    if kind in (DATE, TIMESTAMP, TIMESTAMPTZ):
        text = midnight(text) or text
    return Typed(kind.name.upper(), text) if kind in _BINARY else text


def midnight(text: str) -> str | None:
    """Of a date with an offset, as JDBC writes one."""
    return f"{day[1]} 00:00:00{day[2]}" if (day := DAY.fullmatch(text)) else None


def _long(number: int) -> Typed:
    """Left bare, its type would turn on its size."""
    return Typed("BIGINT", str(number))


def _real(number: float) -> Typed:
    return Typed("FLOAT", repr(number))


def _bounded(number: Decimal) -> Decimal:
    if number.is_snan() or (number.is_finite() and abs(number.adjusted()) > 400):
        raise ValueError("it is out of range")
    return number


def _numeric(data: bytes) -> Decimal:
    """Its digits are in base 10,000."""
    count, weight, sign, scale = struct.unpack_from("!HhHH", data)
    if sign in SPECIAL:
        return Decimal(SPECIAL[sign])
    if max(count, abs(weight), scale) > 400:
        raise ValueError("it is out of range")
    digits = "".join(f"{digit:04}" for digit in struct.unpack(f"!{count}H", data[8:]))
    shift = 4 * (weight + 1 - count) + scale
    whole = int(digits or 0) * 10 ** max(shift, 0) // 10 ** max(-shift, 0)
    return Decimal(f"{'-' * (sign == NEGATIVE)}{whole}e-{scale}")


def _plain(form: str, convert: Callable[..., Any] = lambda value: value) -> Callable[[bytes], Any]:
    return lambda data: convert(*struct.unpack(form, data))


def _after_epoch(micros: int) -> dt.datetime:
    return EPOCH + dt.timedelta(microseconds=micros)


def _zoned(micros: int, seconds_west: int) -> dt.time:
    return _after_epoch(micros).time().replace(tzinfo=dt.timezone(dt.timedelta(0, -seconds_west)))


def _endless(kind: str, form: str, convert: Callable[[int], Any]) -> Callable[[bytes], Any]:
    """The least and greatest counts are infinite. asyncpg sends `date.max` so."""
    most = 1 << 8 * struct.calcsize(form) - 1
    ends = {-most: Typed(kind, "-infinity"), most - 1: Typed(kind, "infinity")}
    return _plain(form, lambda count: ends.get(count) or convert(count))


_BINARY: dict[PgType, Callable[[bytes], Any]] = {
    BOOL: _plain("?"),
    BYTEA: bytes,
    INT2: _plain("!h"),
    INT4: _plain("!i"),
    INT8: _plain("!q", _long),
    OID: _plain("!I"),
    FLOAT4: _plain("!f", _real),
    FLOAT8: _plain("!d"),
    NUMERIC: _numeric,
    DATE: _endless("DATE", "!i", lambda days: EPOCH.date() + dt.timedelta(days)),
    TIME: _plain("!q", lambda micros: _after_epoch(micros).time()),
    TIMETZ: _plain("!qi", _zoned),
    TIMESTAMP: _endless("TIMESTAMP", "!q", _after_epoch),
    TIMESTAMPTZ: _endless(
        "TIMESTAMPTZ", "!q", lambda micros: _after_epoch(micros).replace(tzinfo=dt.UTC)
    ),
    INTERVAL: _plain(
        "!qii", lambda us, d, m: Typed("INTERVAL", f"{m} months {d} days {us} microseconds")
    ),
    UUID_: lambda data: UUID(bytes=data),
}


def _binary_array(fields: Fields) -> list[Any]:
    dimensions, _, oid = (fields.number(4) for _ in range(3))
    if dimensions not in (0, 1) or oid in BY_ARRAY:
        raise SqlError(UNSUPPORTED, "an array of arrays is not supported")
    length, _ = (fields.number(4), fields.number(4)) if dimensions else (0, 0)
    return [parameter(oid, fields.value(), True) for _ in range(length)]


_ITEM = re.compile(r'\s*+(?:"((?:[^"\\]|\\.)*+)"\s*+|((?:[^",{}\\]|\\.)++))(?:,(?!\Z)|\Z)', re.S)


def text_array(kind: PgType, text: str) -> list[Any]:
    inner, items, at = text.strip()[1:-1].strip(), list[Any](), 0
    if text.strip()[:1] + text.strip()[-1:] != "{}":
        raise ValueError("an array is written in braces")
    while at < len(inner):
        if (item := _ITEM.match(inner, at)) is None:
            raise ValueError("it is not an array of plain values")
        written = item[1] if item[2] is None else item[2].strip()
        word = re.sub(r"\\(.)", r"\1", written, flags=re.S)
        is_null = item[2] is not None and written.upper() == "NULL"
        items.append(None if is_null else from_text(kind, word))
        at = item.end()
    return items
