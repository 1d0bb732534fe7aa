"""Making a segment from rows: each column is coded, the rows are sorted, and planes are packed."""

from collections.abc import Collection, Mapping, Sequence
from math import inf
from pathlib import Path
from typing import BinaryIO

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.shards import SPREAD, Extent, Facts
from foresum.model.table import Column
from foresum.model.types import decimal_scale, is_numeric
from foresum.native import Codes, Doubles, Flags, compiled, on_demand
from foresum.scan.decode import Texts, from_arrow, is_held
from foresum.synopses.shards.segments import dictionaries, file, forms, loop, pages, tree
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.file import CHUNK, Footer, Plane, Stored
from foresum.synopses.shards.segments.forms import Encoded
from foresum.system import drafted

on_demand(__name__)


def can_store(kind: str) -> bool:
    """Says whether a segment can have a column of this type of DuckDB's."""
    return is_held(kind) and "HUGEINT" not in kind


def write(
    path: Path,
    rows: pa.Table,
    chunks: ChunkSet,
    columns: Sequence[Column],
    key: str | None,
    sort_by: Mapping[str, float],
    ranged: Collection[str] = (),
) -> Facts:
    """Writes a segment whole, or not at all. Its file must keep the stem of this path.

    The rows are all that its shard has of these chunks. They have these columns, in DuckDB's own
    types or as dictionaries of them, and `_chunk` and `_spread`. `sort_by` has the share of jobs
    that filter by each column. They compare those that are `ranged` by order, and not for equality.
    Raises `Unsupported` if a value needs more than 64 bits.
    """
    loop.wait()  # so that no job ever has to
    kinds = {column.name: column.type for column in columns}
    is_spread = rows[SPREAD].to_numpy()
    owners = (~is_spread).astype(np.uint32)  # if the key is not stored, all could have the same
    encoded, extents, heavy = dict[str, Encoded](), dict[str, Extent](), list[int]()
    for name in sorted([*kinds, CHUNK], key=lambda name: name != key):
        if (kind := kinds.get(name, "")) == "VARCHAR":
            encoded[name] = forms.encode_texts(from_arrow(rows[name], texts := Texts()), texts)
        else:
            values, is_valid = _present(rows[name])
            minute, is_id = forms.minute_of(kind), name in (key, CHUNK)
            encoded[name] = forms.encode_numbers(values, is_valid, minute, is_id)
        if name == key:
            owners *= encoded[name].planes[0]
            heavy = (
                np.flatnonzero(np.bincount(encoded[name].planes[0][is_spread])[1:]) + 1
            ).tolist()
        if kind == "BOOLEAN" or is_numeric(kind):
            own = owners if is_valid is None else owners[is_valid]
            extents[name] = _extent(values, own, 10.0 ** decimal_scale(kind))
    labels = {name: encoded[name] for name in kinds if name != key and name not in ranged}
    shuffled, parents = dictionaries.shuffled(labels, kinds, sort_by)
    encoded |= shuffled
    order, starts = tree.sort(
        len(rows), encoded, kinds, tree.Traffic(sort_by, ranged, parents), key
    )
    key_rows = int(np.bincount(owners)[1:].max(initial=min(len(rows), 1)))
    with drafted(path) as draft, draft.open("wb", 1 << 20) as out:
        stored = {
            name: replace(_put(out, each, order, starts), kind=kinds.get(name, ""))
            for name, each in encoded.items()
        }
        region = file.put(out, starts)
        out.write(bytes(2 * m.LINE))  # unpacking reads past a page
        facts = Facts(len(rows), key_rows, extents, out.tell())
        stored_key = key if key in kinds else None
        file.close(out, Footer(path.stem, facts, chunks, region, stored, stored_key, heavy))
        return replace(facts, size=out.tell())


def _present(column: pa.ChunkedArray) -> tuple[np.ndarray, Flags | None]:
    """Gives the values that are not null, and which rows have them unless all do."""
    vector = from_arrow(column, Texts())
    values = (vector.by_row() if pa.types.is_dictionary(column.type) else vector.values)[1:]
    if not vector.has_nulls:
        return values, None
    return values.compress(is_valid := vector.codes != 0), is_valid


def _extent(values: np.ndarray, owners: Codes, unit: float) -> Extent:
    if not len(values):
        return Extent()
    doubles, totals = values.astype(np.float64, copy=False), np.zeros(int(owners.max()) + 1)
    _add_sizes(doubles, owners, totals)
    ends = np.fmin.reduce(doubles), doubles.max(), totals.max()
    low, high, peak = (inf if np.isnan(end) else float(end) / unit for end in ends)
    return Extent(low, high, max(peak, high))


@compiled
def _add_sizes(values: Doubles, owners: Codes, totals: Doubles) -> None:
    """Owner 0 stands for the spread rows, and gets only the largest of them."""
    largest = 0.0
    for i in range(len(values)):
        if owners[i]:
            totals[owners[i]] += abs(values[i])
        else:
            largest = max(largest, abs(values[i]))
    totals[0] = largest


def _put(out: BinaryIO, encoded: Encoded, order: Codes, starts: Codes) -> Stored:
    planes = list[Plane]()
    for unit, codes in zip(encoded.units, encoded.planes, strict=True):
        heads, words = pages.pack(codes, order, starts, has_nulls=not planes)
        planes.append(Plane(unit, file.put(out, heads), file.put(out, words, is_checked=False)))
    data, size = dictionaries.packed(encoded)
    stored = replace(encoded.stored, dictionary=file.put(out, data), dictionary_size=size)
    return replace(stored, planes=tuple(planes))
