"""Arrow's values as JSON can hold them, at any depth and with nothing lost."""

import math
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.model.arrow.taking import members_of
from foresum.model.arrow.zones import offsets

Column: TypeAlias = pa.Array | pa.ChunkedArray

PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
FAR_SECONDS = 30_000 * 365 * 86_400
"""Arrow spells no year past 32,767."""


def to_python(column: Column) -> list[Any]:
    """JSON has no NaN or infinity, and Python's own types lack nanoseconds and far years."""
    if isinstance(column, pa.ChunkedArray) and pa.types.is_nested(column.type):
        return [value for piece in column.chunks for value in to_python(piece)]
    kind = column.type
    if pa.types.is_nested(kind):
        return _nested(column)
    if is_moment(kind):
        column = moments(column)
    elif pa.types.is_time(kind):
        return [n if n is None else clock(n, kind.unit) for n in _counts(column).to_pylist()]
    values: list[Any] = column.to_pylist()
    if pa.types.is_floating(kind):
        names = {math.inf: "Infinity", -math.inf: "-Infinity"}
        return [v if v is None or math.isfinite(v) else names.get(v, "NaN") for v in values]
    if pa.types.is_interval(kind):
        return [v and _interval(*v) for v in values]
    return values


def _nested(array: pa.Array) -> list[Any]:
    kind = array.type
    if pa.types.is_union(kind):
        members = dict(zip(kind.type_codes, map(to_python, parts_of(array)), strict=True))
        codes = np.frombuffer(array.buffers()[1], np.int8)[array.offset :][: len(array)]
        return [members[code][row] for row, code in enumerate(codes.tolist())]
    if pa.types.is_struct(kind):
        names, rows = kind.names, zip(*map(to_python, parts_of(array)), strict=True)
        is_named = len(set(names)) == len(names)
        values = [dict(zip(names, row, strict=True)) if is_named else list(row) for row in rows]
    else:
        items = to_python(*parts_of(array))
        items = [list(item.values()) for item in items] if pa.types.is_map(kind) else items
        ends = accumulate(pc.list_value_length(_as_list(array)).fill_null(0).to_pylist(), initial=0)
        values = [items[start:end] for start, end in pairwise(ends)]
    return [
        v if is_there else None
        for v, is_there in zip(values, array.is_valid().to_pylist(), strict=True)
    ]


def parts_of(array: pa.Array) -> list[pa.Array]:
    """A list's or a map's items, or the fields of a struct or of DuckDB's kind of union."""
    if pa.types.is_union(array.type):
        return [array.field(n) for n in range(array.type.num_fields)]
    return members_of(array) if pa.types.is_struct(array.type) else [_as_list(array).flatten()]


def _as_list(array: pa.Array) -> pa.Array:
    return array.view(pa.list_(array.type.field(0))) if pa.types.is_map(array.type) else array


def types_in(kind: pa.DataType) -> Iterator[pa.DataType]:
    """The type, and all that are nested in it."""
    yield kind
    for n in range(kind.num_fields):
        yield from types_in(kind.field(n).type)


def is_moment(kind: pa.DataType) -> bool:
    return bool(pa.types.is_timestamp(kind) or pa.types.is_date(kind))


def has_infinite_moment(array: pa.Array) -> bool:
    if pa.types.is_nested(array.type):
        return any(map(has_infinite_moment, parts_of(array)))
    return is_moment(array.type) and pc.all(_is_finite(array)).as_py() is False


def _counts(column: Column) -> Column:
    return column.cast(pa.int32() if column.type.bit_width == 32 else pa.int64())


def _is_finite(column: Column) -> Column:
    """DuckDB's infinities are the largest numbers of the type."""
    return pc.less(pc.abs(_counts(column)), 2 ** (column.type.bit_width - 1) - 1)


def in_unit(times: pa.Array, unit: str) -> pa.Array:
    """Timestamps, cut to that unit. Arrow would scale DuckDB's infinities as any other number."""
    if times.type.unit == unit:
        return times
    kind, is_finite = pa.timestamp(unit, times.type.tz), _is_finite(times)
    finite = pc.if_else(is_finite, times, None).cast(pa.timestamp(times.type.unit))
    if times.type.unit == "ns":
        finite = pc.floor_temporal(finite, 10**9 // PER_SECOND[unit], "nanosecond")
    return pc.if_else(is_finite, finite.cast(kind), times.view(kind))


def moments(column: Column) -> Column:
    """Dates or timestamps as text."""
    is_finite = _is_finite(column)
    infinities = pc.if_else(pc.less(_counts(column), 0), "-infinity", "infinity")
    return pc.if_else(is_finite, _finite_moments(pc.if_else(is_finite, column, None)), infinities)


def _finite_moments(column: Column) -> Column:
    kind, counts = column.type, _counts(column)
    unit, zone = (kind.unit, kind.tz) if pa.types.is_timestamp(kind) else ("D", None)
    per_second = PER_SECOND.get(unit, 1 / 86_400)
    least, most = ((end.as_py() or 0) / per_second for end in pc.min_max(counts).values())
    is_far = max(-least, most) >= FAR_SECONDS
    near = (
        pc.less(pc.abs(counts), int(min(FAR_SECONDS * per_second, 2**63 - 1))) if is_far else None
    )
    texts = _near_moments(pc.if_else(near, column, None) if is_far else column, zone)
    if not is_far:
        return texts
    spelt = texts.to_pylist()
    for row, count in enumerate(counts.to_pylist()):
        if count is not None and spelt[row] is None:
            spelt[row] = str(np.array(count, f"M8[{unit}]")).replace("T", " ") + "Z" * bool(zone)
    return pa.array(spelt, pa.string())


def _near_moments(column: Column, zone: str | None) -> Column:
    if zone in (None, "UTC") or zone[0] in "+-" or not len(column):
        return column.cast(pa.string())
    per_second, counts = PER_SECOND[column.type.unit], _counts(column).fill_null(0)
    seconds, places = np.unique(counts.to_numpy() // per_second, return_inverse=True)
    if (found := offsets(zone, pa.array(seconds))) is None:
        return column.cast(pa.timestamp(column.type.unit, "UTC")).cast(pa.string())
    each, places = (found := found.dictionary_encode()).dictionary, found.indices.take(places)
    local = pc.add(_counts(column), pc.multiply(each.take(places), per_second))
    ends = pa.array(map(_offset, each.to_pylist()), pa.string()).take(places)
    texts = local.cast(pa.timestamp(column.type.unit)).cast(pa.string())
    return pc.binary_join_element_wise(texts, ends, "")


def _offset(seconds: int) -> str:
    text = clock(abs(seconds), "s")
    return "-+"[seconds >= 0] + (text if seconds % 60 else text[:5].replace(":", ""))


def clock(count: int, unit: str) -> str:
    """So many of that unit, as hours, minutes and seconds."""
    seconds, fraction = divmod(count, PER_SECOND[unit])
    text = f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
    return f"{text}.{fraction:0{len(str(PER_SECOND[unit])) - 1}}" if fraction else text


def length_of_time(nanoseconds: int) -> str:
    text = clock(abs(nanoseconds), "ns")
    return "-" * (nanoseconds < 0) + (text.rstrip("0") if "." in text else text)


def _interval(months: int, days: int, nanoseconds: int) -> str:
    """In a form that DuckDB reads back."""
    units = [f"{count} {unit} " for count, unit in ((months, "months"), (days, "days")) if count]
    return "".join(units) + length_of_time(nanoseconds)
