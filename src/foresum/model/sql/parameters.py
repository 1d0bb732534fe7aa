"""A query's parameters, in a form that JSON and MessagePack carry without loss.

Text, booleans, null, finite doubles and 64-bit integers go as they are, and a list as an array.
Every other value is `Typed`: its text, with the type that DuckDB's Python driver would give it.
"""

import datetime as dt
import math
from collections.abc import Iterable, Mapping
from decimal import Decimal
from enum import Enum
from typing import Annotated, Any, TypeAlias
from uuid import UUID

import numpy as np
import pyarrow as pa
from msgspec import Meta, Struct

from foresum.model.errors import QueryError
from foresum.model.libraries import if_imported

Scalar: TypeAlias = str | int | float | bool | None
TypeName = Annotated[str, Meta(pattern=r"\A[A-Za-z][A-Za-z0-9_ ]*(\(\d+(, ?\d+)?\))?(\[\])*\Z")]


class Typed(Struct, frozen=True):
    """A parameter of a stated SQL type, as `Typed("DECIMAL(3,2)", "0.85")`."""

    type: TypeName
    value: "str | list[Parameter] | dict[str, Parameter] | None"
    """Text to cast. Or the items of a `LIST`, the fields of a `STRUCT`, or for a `MAP` two lists:
    its keys and its values. None is a null of the type."""


Parameter: TypeAlias = Scalar | Typed | list[Scalar | Typed]
Parameters: TypeAlias = list[Parameter] | dict[str, Parameter]

_INTEGER_RANGES = {
    "INTEGER": range(-(2**31), 2**31),
    "BIGINT": range(-(2**63), 2**63),
    "UBIGINT": range(2**64),
    "HUGEINT": range(-(2**127), 2**127),
    "UHUGEINT": range(2**128),
}
_DECIMAL_DIGITS = 38


def portable(params: Iterable[Any] | Mapping[str, Any] | None) -> Parameters | None:
    """Python's, NumPy's, pandas's or Arrow's values. What is portable already stays as it is."""
    if params is None:
        return None
    if isinstance(params, Mapping):
        return {name: _parameter(value) for name, value in params.items()}
    if isinstance(params, str | bytes | set | frozenset) or not isinstance(params, Iterable):
        raise QueryError(f"bad option: params is a list or a dict, not a {type(params).__name__}")
    return [_parameter(value) for value in params]


def as_inferred(value: Parameter) -> Parameter:
    """A type in lower case tells the translation that no Postgres client has stated it."""
    return Typed(value.type.lower(), value.value) if isinstance(value, Typed) else value


def integer_type(value: int) -> str:
    for name, values in _INTEGER_RANGES.items():
        if value in values:
            return name
    raise QueryError("bad option: an integer parameter may have 128 bits at most")


def _parameter(value: object) -> Parameter:
    match value := _builtin(value):
        case None | bool() | Typed():
            return value
        case str():
            return str(value)
        case int():
            kind = integer_type(value := int(value))
            return Typed(kind, str(value)) if "HUGE" in kind else value
        case float():
            return float(value) if math.isfinite(value) else Typed("DOUBLE", str(value))
        case Decimal():
            return _decimal(value)
        case bytes() | bytearray() | memoryview():
            return Typed("BLOB", "".join(f"\\x{byte:02X}" for byte in bytes(value)))
        case UUID():
            return Typed("UUID", str(value))
        case dt.date() | dt.time() | dt.timedelta():
            return _temporal(value)
        case Mapping() if list(value) == ["key", "value"] and _are_lists(value.values()):
            return Typed("MAP", [_parameter(part) for part in value.values()])
        case Mapping():
            return Typed("STRUCT", {str(name): _parameter(v) for name, v in value.items()})
        case Iterable():
            items = map(_parameter, value)
            return [Typed("LIST", list(i)) if isinstance(i, list) else i for i in items]
    raise QueryError(f"bad option: no parameter can be of type {type(value).__name__}")


def _are_lists(values: Iterable[object]) -> bool:
    return all(isinstance(value, list | tuple) for value in values)


def _builtin(value: object) -> object:
    """The standard library's value for another library's scalar."""
    pandas = if_imported("pandas")
    if value is np.ma.masked or (pandas and (value is pandas.NA or value is pandas.NaT)):
        return None
    if isinstance(value, np.ndarray) and value.ndim == 0:
        return _builtin(value[()])
    if isinstance(value, np.datetime64 | np.timedelta64):
        return _numpy_time(value)
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, pa.Scalar):
        return value.as_py()
    return _builtin(value.value) if isinstance(value, Enum) else value


def _numpy_time(value: np.datetime64 | np.timedelta64) -> object:
    """`item` alone would give a bare count for nanoseconds, months and far years."""
    unit = np.datetime_data(value.dtype)[0]
    if np.isnat(value):
        return None
    if isinstance(value, np.timedelta64):
        if unit in ("Y", "M"):
            return Typed("INTERVAL", f"{value.astype('m8[M]').astype(np.int64)} months")
        return dt.timedelta(microseconds=int(value.astype("m8[us]").astype(np.int64)))
    if unit in ("Y", "M", "W", "D"):
        return Typed("DATE", str(value.astype("M8[D]")))
    if value == (micros := value.astype("M8[us]")):
        return Typed("TIMESTAMP", str(micros))
    return Typed("TIMESTAMP_NS", str(value.astype("M8[ns]")))


def _decimal(value: Decimal) -> Typed:
    _, digits, exponent = value.as_tuple()
    if not isinstance(exponent, int):
        return Typed("FLOAT", "nan" if value.is_nan() else str(value))
    scale = max(-exponent, 0)
    width = scale + 1 if scale > len(digits) else len(digits) + max(exponent, 0)
    if width > _DECIMAL_DIGITS:
        return Typed("DOUBLE", repr(float(value)))
    return Typed(f"DECIMAL({width},{scale})", f"{value:f}")


def _temporal(value: dt.date | dt.time | dt.timedelta) -> Typed:
    """The base classes print them, which drops the nanoseconds of pandas's subclasses."""
    if isinstance(value, dt.timedelta):
        micros = value.seconds * 10**6 + value.microseconds
        return Typed("INTERVAL", f"{value.days} days {micros} microseconds")
    if isinstance(value, dt.datetime):
        kind = "TIMESTAMP" if value.utcoffset() is None else "TIMESTAMPTZ"
        return Typed(kind, dt.datetime.isoformat(value, " "))
    if isinstance(value, dt.time):
        return Typed("TIME" if value.utcoffset() is None else "TIMETZ", value.isoformat())
    return Typed("DATE", value.isoformat())
