"""Making a segment from rows: each column is coded, the rows are sorted, and planes are packed."""

from collections.abc import Collection, Mapping, Sequence
from math import inf, isnan
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.sql.types import INTEGERS, decimal_scale, is_numeric
from foresum.model.synopses.shards import SPREAD, Extent, Facts
from foresum.model.table import Column
from foresum.native import Codes, Doubles
from foresum.scan.decode import Texts, from_arrow, is_held
from foresum.scan.decode.arrow import stored_numbers
from foresum.scan.decode.vector import take
from foresum.synopses.samples.weights import names_a_thing
from foresum.synopses.shards import peaks
from foresum.synopses.shards.segments import coding, dictionaries, file, forms, loop, pages, tree
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.file import CHUNK, Footer, Plane, Stored
from foresum.synopses.shards.segments.forms import Encoded
from foresum.system import drafted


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
    loop.wait()  # so that the segment can be read as soon as it is stored
    kinds = {column.name: column.type for column in columns}
    is_spread = rows[SPREAD].to_numpy()
    owners, keys = (~is_spread).astype(np.uint32), 1  # a key that is not stored could be just one
    encoded, extents, heavy = dict[str, Encoded](), dict[str, Extent](), dict[int, int | str]()
    totals, key_rows = dict[str, Doubles](), 0
    for name in sorted([*kinds, CHUNK], key=lambda name: name != key):
        if (kind := kinds.get(name, "")) == "VARCHAR":
            made = forms.encode_texts(from_arrow(rows[name], texts := Texts()), texts)
        else:
            values, places = _present(rows[name])
            made = forms.encode_numbers(values, forms.minute_of(kind), name in (key, CHUNK))
            made = made if places is None else forms.with_nulls(made, places, len(rows))
        encoded[name] = made
        if name == key:
            owners, keys = owners * made.planes[0], made.stored.codes
            heavy = _heavy(made.planes[0], keys, rows[name], np.flatnonzero(is_spread))
        if not key_rows:
            key_rows = int(coding.tally(owners, keys)[1:].max(initial=min(len(rows), 1)))
            light = int(owners.max(initial=0))
        if kind in INTEGERS and len(values) and (name == key or names_a_thing(name)):
            low, high = float(made.stored.least), float(made.stored.most)
            extents[name] = Extent(low, high, max(-low, high) * key_rows)  # nobody adds these up
        elif kind == "BOOLEAN" or is_numeric(kind):
            own, totals[name] = (
                owners if places is None else take(owners, places),
                np.zeros(light + 1),
            )
            extents[name] = _extent(values, own, 10.0 ** decimal_scale(kind), totals[name])
    labels = {name: encoded[name] for name in kinds if name != key and name not in ranged}
    shuffled, parents = dictionaries.shuffled(labels, kinds, sort_by)
    encoded |= shuffled
    order, starts = tree.sort(
        len(rows), encoded, kinds, tree.Traffic(sort_by, ranged, parents), key
    )
    sources = dict[str, str]()
    for child, name in parents.items():
        is_due = name not in sources and kinds[name] != "VARCHAR"
        if is_due and (lean := dictionaries.derived(encoded[name], encoded[child])):
            encoded[name], sources[name] = lean, child
    with drafted(path) as draft, draft.open("wb", 1 << 20) as out:
        stored = {
            name: _put(out, each, kinds.get(name, ""), order, starts)
            for name, each in encoded.items()
        }
        for name, child in sources.items():
            stored[name] = replace(stored[name], planes=stored[child].planes)
        region = file.put(out, starts)
        out.write(bytes(4 * m.LINE))  # unpacking reads past a page
        facts = Facts(len(rows), key_rows, extents, out.tell())
        stored_key = key if key in kinds else None
        file.close(out, Footer(path.stem, facts, chunks, region, stored, stored_key, heavy))
        return replace(facts, size=out.tell(), peaks=peaks.of(rows, stored_key, owners, totals))


def _present(column: pa.ChunkedArray) -> tuple[np.ndarray, Codes | None]:
    """Gives the values that are not null, and the rows that have them unless all do."""
    array = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    array = array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
    if not array.null_count:
        return stored_numbers(array), None
    places = np.flatnonzero(stored_numbers(array.is_valid()).view(bool)).astype(np.uint32)
    return stored_numbers(pc.take(array, places, boundscheck=False)), places


def _heavy(codes: Codes, most: int, keys: pa.ChunkedArray, spread: np.ndarray) -> dict[int, Any]:
    after = np.zeros(most + 1, np.uint32)
    coding.scatter(spread.astype(np.uint32) + 1, codes[spread], after)
    found = np.flatnonzero(after[1:]) + 1
    return dict(zip(found.tolist(), keys.take(after[found] - 1).to_pylist(), strict=True))


def _extent(values: np.ndarray, owners: Codes, unit: float, totals: Doubles) -> Extent:
    """It also puts each owner's total of magnitudes in `totals`."""
    if not len(values):
        return Extent()
    some = np.flatnonzero(values != 0) if values.itemsize == 1 else slice(None)
    coding.add_sizes(values[some].astype(np.float64, copy=False), owners[some], totals)
    totals /= unit
    ends = float(np.fmin.reduce(values)) / unit, float(values.max()) / unit, float(totals.max())
    return Extent(*(inf if isnan(end) else end for end in ends))


def _put(out: BinaryIO, encoded: Encoded, kind: str, order: Codes, starts: Codes) -> Stored:
    planes = list[Plane]()
    for unit, codes in zip(encoded.units, encoded.planes, strict=True):
        heads, words = pages.pack(codes, order, starts, has_nulls=not planes)
        planes.append(Plane(unit, file.put(out, heads), file.put(out, words, is_checked=False)))
    data, size = dictionaries.packed(encoded)
    stored = replace(encoded.stored, dictionary=file.put(out, data), dictionary_size=size)
    if forms.minute_of(kind) and planes[1:]:
        rests = pages.rests(encoded.planes, encoded.units, order, starts)
        stored = replace(stored, rests=file.put(out, rests))
    return replace(stored, planes=tuple(planes), kind=kind)
