"""Keys in few bytes, as they are kept in large state: narrow integers, and dictionaries.

Every byte of a key is written, sent and read several times over, and a dictionary's codes are also
far quicker to hash and compare than its text. Each table has the encoding that suits its own rows.
"""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.fold import limbs
from foresum.fold.texts import TEXT_TYPES

_NARROW_TYPES = (pa.int8(), pa.int16(), pa.int32())
_TRIED_ROWS, _MOST_CODES = 2_000, 1_000
"""A dictionary travels with every slice of its column, so it must be short."""
_LONG_TEXT, _MOST_RESERVED = 64, 64 << 20


def narrowest(largest: int) -> pa.DataType:
    """The least signed type that holds this magnitude."""
    return next((kind for kind in _NARROW_TYPES if largest >> kind.bit_width - 1 == 0), pa.int64())


def narrowed(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """A column of integers, in the least type that holds it."""
    if column.type == pa.int8():
        return column
    kind = narrowest(limbs.largest_size(column))
    return column if kind == column.type else column.cast(kind, safe=False)


def compact(rows: pa.Table, keys: Iterable[str]) -> pa.Table:
    """These keys must be of types that Arrow compares as DuckDB does."""
    for name in keys if len(rows) else ():
        column = rows[name]
        if pa.types.is_signed_integer(column.type):
            column = narrowed(column)
        elif pa.types.is_dictionary(column.type):
            column = _shortened(column)
        elif _is_worth_codes(column):
            coded = column.combine_chunks().dictionary_encode()
            if len(coded.dictionary) <= _MOST_CODES:
                column = _coded(coded.indices, coded.dictionary)
        rows = rows.set_column(rows.schema.get_field_index(name), name, column)
    return rows


def expand(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """The column as it was before `compact`, when it was of this type."""
    is_compact = pa.types.is_dictionary(column.type) or pa.types.is_signed_integer(column.type)
    return _cast(column, kind) if is_compact and column.type != kind else column


def bulk(rows: pa.Table) -> int:
    """Their bytes, with those that long texts in dictionaries will take once they are expanded."""
    size = int(rows.nbytes)
    for column in rows.columns:
        if pa.types.is_dictionary(column.type) and column.type.value_type in TEXT_TYPES:
            for chunk in column.chunks:
                lengths = pc.binary_length(chunk.dictionary)
                if (pc.max(lengths).as_py() or 0) > _LONG_TEXT:
                    size += pc.sum(lengths.take(chunk.indices)).as_py() or 0
    return size


def plain(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Without a dictionary."""
    return _cast(column, column.type.value_type) if pa.types.is_dictionary(column.type) else column


def share_dictionaries(tables: list[pa.Table]) -> list[pa.Table]:
    """The same tables, in which a column has one dictionary throughout, or none."""
    coded = {f.name: f.type for t in tables for f in t.schema if pa.types.is_dictionary(f.type)}
    for name, kind in coded.items():
        columns = _shared([table[name] for table in tables], kind.value_type)
        tables = [
            table.set_column(table.schema.get_field_index(name), name, column)
            for table, column in zip(tables, columns, strict=True)
        ]
    return tables


def _cast(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """Arrow reserves a dictionary's mean length for each row, however rare its long texts are."""
    if not (pa.types.is_dictionary(column.type) and column.num_chunks):
        return column.cast(kind)
    mean = max(c.dictionary.nbytes // max(1, len(c.dictionary)) for c in column.chunks)
    if len(column) <= (step := max(1, _MOST_RESERVED // max(1, mean))):
        return column.cast(kind)
    parts = (column[start : start + step].cast(kind) for start in range(0, len(column), step))
    return pa.chunked_array([pa.concat_arrays(part.chunks) for part in parts], kind)


def _shortened(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """A column that came with a dictionary, in narrow codes, or without if that is too long."""
    if not column.num_chunks or len(column.chunk(0).dictionary) > _MOST_CODES:
        return plain(column)
    return _shared([column], column.type.value_type)[0]


def _is_worth_codes(column: pa.ChunkedArray) -> bool:
    kinds = pa.types.is_integer, pa.types.is_boolean
    if len(column) < _TRIED_ROWS or any(is_a(column.type) for is_a in kinds):
        return False
    spread = column.take(np.arange(_TRIED_ROWS) * len(column) // _TRIED_ROWS)  # it may be sorted
    return len(pc.unique(spread)) <= _MOST_CODES // 2


def _coded(codes: pa.Array, dictionary: pa.Array) -> pa.DictionaryArray:
    codes = codes.cast(narrowest(len(dictionary)), safe=False)
    return pa.DictionaryArray.from_arrays(codes, dictionary, safe=False)


def _recode(codes: pa.Array, new: pa.Array) -> pa.Array:
    if codes.null_count:
        return new.take(codes)
    return pa.array(new.to_numpy().take(codes.to_numpy()))  # in a third of Arrow's time


def _shared(columns: list[pa.ChunkedArray], kind: pa.DataType) -> list[pa.ChunkedArray]:
    uncoded = sum(len(column) for column in columns if not pa.types.is_dictionary(column.type))
    if 4 * uncoded > sum(map(len, columns)):
        return [_cast(column, kind) for column in columns]
    coded = [c if pa.types.is_dictionary(c.type) else c.dictionary_encode() for c in columns]
    chunks = [chunk for column in coded for chunk in column.chunks]
    if not chunks:
        return [column.cast(kind) for column in columns]
    whole = pa.concat_arrays([chunk.dictionary for chunk in chunks]).dictionary_encode()
    codes, dictionary, shared = (
        whole.indices.cast(narrowest(len(whole.dictionary))),
        whole.dictionary,
        [],
    )
    for column in coded:
        parts = []
        for chunk in column.chunks:
            own, codes = codes[: len(chunk.dictionary)], codes[len(chunk.dictionary) :]
            is_same = np.array_equal(own, np.arange(len(own)))
            parts.append(
                _coded(chunk.indices if is_same else _recode(chunk.indices, own), dictionary)
            )
        shared.append(pa.chunked_array(parts, pa.dictionary(codes.type, kind)))
    return shared
