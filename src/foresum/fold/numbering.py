"""Number the distinct rows of some key columns, in under half the time of Arrow's hash table.

Every row writes its position into the slot that its key hashes to, and then reads the slot back.
Rows with equal keys all read the same position: if the key there is their own, that row is their
leader. The few that lost their slot to another key try again, by themselves, with another hash.
There is no probing, so each step is one tight NumPy loop. Many rows go to a compiled hash table
instead.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.fold import loops, texts
from foresum.fold.limbs import array_of
from foresum.native import Flags

Positions = npt.NDArray[np.intp]
Words = npt.NDArray[np.uint64]

_MULTIPLIER = 0xD6E8FEB86659FD93
"""Unrelated to the hash that cuts partitions, whose rows would otherwise share slots."""
LEAST_RUN_ROWS, GLANCE_ROWS, MOST_FIRSTS = 20_000, 2_000, 0.5
"""Of so many rows, so many are glanced at. If at most this share of those begin a run of equal
rows, only the first of each run is numbered."""


def number_rows(
    keys: list[pa.ChunkedArray], ends: Sequence[int] = ()
) -> tuple[Positions, Positions]:
    """The position of one row of each group, and each row's group. There must be a row.

    It is quicker if told the `ends` of stretches of rows that share no key with each other.
    """
    if (firsts := _firsts_of_runs(keys)) is None:
        return _number_texts(keys, ends)
    stops = firsts.searchsorted(ends).tolist()
    chosen, numbers = _number_texts([key.take(firsts) for key in keys], stops)
    return firsts.take(chosen), numbers.repeat(np.diff(firsts, append=len(keys[0])))


def _firsts_of_runs(keys: list[pa.ChunkedArray]) -> Positions | None:
    """Where each run of equal rows begins, if a glance shows that most rows are within one."""
    if (rows := len(keys[0])) < LEAST_RUN_ROWS:
        return None
    if _begin_runs([key.slice(rows // 2, GLANCE_ROWS) for key in keys]).mean() > MOST_FIRSTS:
        return None
    return np.flatnonzero(_begin_runs(keys))


def _begin_runs(keys: list[pa.ChunkedArray]) -> Flags:
    flags = np.zeros(len(keys[0]), np.bool_)
    for key in keys:
        if key.type in texts.TEXT_TYPES:
            flags[1:] |= pc.not_equal(key[1:], key[:-1]).fill_null(True).to_numpy()
        else:
            for words in _words(key):
                flags |= changes(words)
    flags[0] = True
    return flags


def _number_texts(keys: list[pa.ChunkedArray], ends: Sequence[int]) -> tuple[Positions, Positions]:
    """Many texts are numbered by their hashes."""
    if long := [
        key for key in keys if key.type in texts.TEXT_TYPES and loops.are_worthwhile(len(key))
    ]:
        hashed = [texts.hashes(key) if key.type in texts.TEXT_TYPES else key for key in keys]
        chosen, numbers = _number(hashed + [key.is_valid() for key in long if key.null_count], ends)
        leaders = chosen.take(numbers)
        led = np.flatnonzero(leaders != np.arange(len(leaders)))
        if all(key.take(led).equals(key.take(leaders[led])) for key in long):  # no hashes collided
            return chosen, numbers
    return _number(keys, ends)


def number_groups(
    keys: pa.Table, rows: int, ends: Sequence[int] = ()
) -> tuple[Positions, Positions]:
    """The same, where no keys at all make one group of these rows."""
    if not keys.num_columns:
        return np.zeros(1, np.intp), np.zeros(rows, np.intp)
    return number_rows(keys.combine_chunks().columns, ends)


def changes(words: npt.NDArray[Any]) -> Flags:
    """Whether each differs from the one before it. The first does."""
    flags = np.ones(len(words), np.bool_)
    np.not_equal(words[1:], words[:-1], out=flags[1:])
    return flags


def _number(keys: list[pa.ChunkedArray], ends: Sequence[int]) -> tuple[Positions, Positions]:
    columns = _packed([words for key in keys for words in _words(key)])
    if loops.are_worthwhile(len(columns[0])):
        return _number_compiled(columns, ends or (0, len(columns[0])))
    leaders = _leaders([words.astype(np.uint64, copy=False) for words in columns])
    chosen = np.flatnonzero(leaders == np.arange(len(leaders)))
    numbers = np.empty_like(leaders)
    numbers[chosen] = np.arange(len(chosen))
    return chosen, numbers.take(leaders)


def _packed(columns: list[npt.NDArray[Any]]) -> list[npt.NDArray[Any]]:
    """As few unsigned columns as hold their bits."""
    packed: list[npt.NDArray[Any]] = []
    used = 8
    for column in sorted(columns, key=lambda column: column.itemsize):
        column, size = column.view(f"u{column.itemsize}"), column.itemsize
        if used + size > 8:
            packed.append(column)
            used = size
        else:
            used += size
            wider: npt.NDArray[Any] = packed[-1].astype(np.uint16 if used <= 2 else np.uint64)
            packed[-1] = wider << 8 * size | column
    return packed


def _number_compiled(
    columns: list[npt.NDArray[Any]], ends: Sequence[int]
) -> tuple[Positions, Positions]:
    """Columns after the first two are taken one at a time, beside the numbers so far."""
    count, (numbers, *rest) = len(columns[0]), columns
    chosen = np.empty(count, np.intp)
    if not rest and numbers.itemsize <= 2:
        keys, numbers = numbers.astype(np.uint16, copy=False), np.empty(count, np.intp)
        found = loops.number_short(keys, np.zeros(1 << 16, np.uint32), chosen, numbers)
        return chosen[:found], numbers
    stops = np.array(ends, np.int64)
    longest = int(np.diff(stops).max())
    for column in rest or [numbers]:
        firsts, seconds = (
            c.astype(np.uint64, copy=False).view(np.int64) for c in (numbers, column)
        )
        table = np.zeros((4 if len(ends) > 2 else 2) << longest.bit_length(), np.uint32)
        numbers = np.empty(count, np.intp)
        found = loops.number_pairs(firsts, seconds, stops, table, chosen, numbers)
    return chosen[:found], numbers


def as_integers(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Times, dates and booleans as the integers that they are, and anything else as it is.

    Floats become integers that compare as DuckDB has them: the zeros are equal, and NaN is last.
    """
    kind = column.type
    if pa.types.is_floating(kind):
        values = array_of(column).astype(np.float64, copy=False)
        if loops.are_worthwhile(len(values)):
            loops.order_floats(values.view(np.int64), codes := np.empty(len(values), np.int64))
        else:
            codes = _in_order(np.where(np.isnan(values), np.nan, values + 0.0).view(np.int64))
        mask = column.is_null().to_numpy() if column.null_count else None
        return pa.chunked_array([pa.array(codes, mask=mask)])
    if pa.types.is_timestamp(kind) or pa.types.is_time64(kind):
        return column.cast(pa.int64())
    if pa.types.is_date32(kind):
        return column.cast(pa.int32())
    return column.cast(pa.int8()) if pa.types.is_boolean(kind) else column


def from_integers(values: npt.NDArray[np.int64], is_null: Flags, kind: pa.DataType) -> pa.Array:
    """What `as_integers` was given."""
    if pa.types.is_floating(kind):
        return pa.array(_in_order(values).view(np.float64), mask=is_null).cast(kind, safe=False)
    whole = pa.array(values, mask=is_null)
    return (whole.cast(pa.int32()) if kind == pa.date32() else whole).cast(kind)


def has_integers(kind: pa.DataType) -> bool:
    """Whether `as_integers` gives it as signed ones of 64 bits, or as any of fewer."""
    types = pa.types
    kinds = types.is_integer, types.is_floating, types.is_boolean, types.is_date32
    is_time = types.is_timestamp(kind) or types.is_time64(kind)
    return is_time or (kind != pa.uint64() and any(is_a(kind) for is_a in kinds))


def _in_order(bits: npt.NDArray[np.int64]) -> npt.NDArray[np.int64]:
    """The bits of negative floats run backwards. This is its own inverse."""
    return bits ^ (bits >> 63 & 2**63 - 1)


def _words(key: pa.ChunkedArray) -> list[npt.NDArray[Any]]:
    """Arrays of integers that are all equal in two rows just when the key is."""
    if pa.types.is_dictionary(key.type):
        coded = key.combine_chunks()
        key = pa.chunked_array([coded.indices])
        if pa.types.is_floating(coded.dictionary.type):  # which may have both zeros
            same = as_integers(pa.chunked_array([coded.dictionary]))
            codes = same.combine_chunks().dictionary_encode()
            if len(codes.dictionary) < len(coded.dictionary):
                key = codes.indices.take(key)
    key = as_integers(key)
    if not pa.types.is_integer(key.type):
        encoded = key.dictionary_encode(null_encoding="encode")
        key = pa.chunked_array([part.indices for part in encoded.chunks], pa.int32())
    parts = [key.fill_null(0), key.is_valid()] if key.null_count else [key]
    return [array_of(part) for part in parts]


def _leaders(columns: list[Words]) -> Positions:
    multiplier = _MULTIPLIER
    leaders, lost = _contest(columns, multiplier)
    while len(lost):
        multiplier = multiplier * _MULTIPLIER % 2**64
        found, lost_again = _contest([column.take(lost) for column in columns], multiplier)
        leaders[lost] = lost.take(found)
        lost = lost.take(lost_again)
    return leaders


def _contest(columns: list[Words], multiplier: int) -> tuple[Positions, Positions]:
    """The row that won each row's slot, and the rows whose winner has another key."""
    slots = columns[0] * np.uint64(multiplier)
    for column in columns[1:]:
        slots ^= column
        slots *= np.uint64(multiplier)
    bits = len(slots).bit_length()
    slots >>= np.uint64(64 - bits)
    table = np.empty(1 << bits, np.int32)
    table[slots.view(np.int64)] = np.arange(len(slots), dtype=np.int32)
    winners = table.take(slots.view(np.int64)).astype(np.intp)
    differs = np.logical_or.reduce([column.take(winners) != column for column in columns])
    return winners, np.flatnonzero(differs)
