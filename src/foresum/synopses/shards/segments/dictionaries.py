"""The dictionaries of a segment's columns, and the order in which their entries are given codes.

A dictionary is sorted, and is stored as the steps between rising numbers, and then any text. A
*shuffled* one also has a class for each entry, and codes are given by class. A class is the code of
the entry's *parent*, as a country's region is, and then its rarity. So a cut by either column
narrows the bounds of both, and rare values share leaves with no common ones.

A parent with nearly as many values as its child is *derived* from it, and needs no pages.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.model.sql.types import INTEGERS
from foresum.native import Bytes, Codes
from foresum.scan.decode.vector import take
from foresum.synopses.shards.segments import coding
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.file import Segment, Stored
from foresum.synopses.shards.segments.forms import GLANCE, Encoded, ranks_of

MOST_SHUFFLED, MOST_PARENTS = 2**16, 8
LEAST_AGREEMENT = 0.95
"""Of the rows that repeat a child's value, this share must repeat its parent's too."""
MOST_CHILDREN = 4
"""A derived column has on average at most so many entries for each value."""
_CODEC = pa.Codec("zstd", 1)


class Dictionary(NamedTuple):
    entries: Any
    """These are texts from code 1, or else numbers from code 0, with floats as their bits."""
    order: Codes | None
    """If it is shuffled, this has a zero and then the codes in the order of their entries."""


def shuffled(
    columns: Mapping[str, Encoded], kinds: Mapping[str, str], weights: Mapping[str, float]
) -> tuple[dict[str, Encoded], dict[str, str]]:
    """Codes some of these labels and ids again. Gives them, and the parent of each that has one."""
    few = {
        name: column.planes[0][:: len(column.planes[0]) // GLANCE + 1].astype(np.uint16)
        for name, column in columns.items()
        if kinds[name] in (*INTEGERS, "VARCHAR") and len(column.planes) == 1
        if 2 < column.stored.codes < MOST_SHUFFLED
    }
    seen = {name: np.bincount(codes) for name, codes in few.items()}
    made, parents, candidates = dict[str, Encoded](), dict[str, str](), list[str]()
    for name in sorted(few, key=lambda name: np.count_nonzero(seen[name])):
        order = np.argsort(few[name], kind="stable")
        repeats = np.flatnonzero(np.diff(few[name][order]) == 0)[:: len(order) // 512 + 1]
        a, b = order[repeats], order[repeats + 1]
        for other in candidates if len(repeats) > 64 else ():
            if np.count_nonzero(few[other][a] == few[other][b]) > LEAST_AGREEMENT * len(a):
                parents[name] = other
        if name in parents or kinds[name] == "VARCHAR":
            parent = (
                (made.get(parents[name]) or columns[parents[name]]) if name in parents else None
            )
            made[name] = _shuffle(columns[name], parent)
        if weights.get(name) and seen[name].max() < 0.8 * len(order):
            candidates = [*candidates, name][-MOST_PARENTS:]
    return made, parents


def derived(parent: Encoded, child: Encoded) -> Encoded | None:
    """Gives a column of integers with the codes of its shuffled child, if that has no exception."""
    stored, (codes,) = parent.stored, child.planes
    if stored.is_shuffled or stored.nulls != child.stored.nulls:
        return None
    coding.scatter(parent.planes[0], codes, above := np.zeros(child.stored.codes + 1, np.uint32))
    if above[0] or len(above) > MOST_CHILDREN * np.count_nonzero(np.diff(above)):
        return None
    if not np.array_equal(take(above, codes), parent.planes[0]):
        return None
    places = above[1:].astype(np.int64) - 1
    is_listed = stored.form == m.LISTED
    rising = parent.rising[places] if is_listed else stored.origin + places * parent.units[0]
    stored = replace(stored, form=m.LISTED, codes=len(places), is_derived=True)
    return Encoded(stored, (), [], rising)


def packed(column: Encoded) -> tuple[Bytes, int]:
    """Gives the bytes of a column's dictionary, and their size before they were compressed."""
    if column.stored.form != m.LISTED:
        return column.text, 0
    parts = [np.diff(column.rising, prepend=0), column.classes]
    data = np.concatenate(
        [*(a.view(np.uint8).reshape(-1, a.itemsize).T.ravel() for a in parts), column.text]
    )
    return np.frombuffer(_CODEC.compress(data), np.uint8), len(data)


def read(segment: Segment, stored: Stored) -> Dictionary:
    def joined(start: int, out: np.ndarray) -> None:
        for byte in range(out.itemsize):
            out.view(np.uint8)[byte :: out.itemsize] = data[(start + byte) * count :][:count]

    compressed, count = segment.read(stored.dictionary), stored.codes
    data = np.frombuffer(_CODEC.decompress(compressed, stored.dictionary_size), np.uint8)
    rising, classes = np.zeros(count + 1, np.int64), np.zeros(count * stored.is_shuffled, np.uint32)
    joined(0, rising[1:])
    entries: Any = np.cumsum(rising, out=rising)
    if stored.kind == "VARCHAR":
        text = data[rising[1:].nbytes + classes.nbytes :]
        buffers = [None, pa.py_buffer(rising), pa.py_buffer(text)]
        entries = pa.Array.from_buffers(pa.large_string(), count, buffers)
    if not stored.is_shuffled:
        return Dictionary(ranks_of(entries) if stored.is_float else entries, None)
    joined(8, classes)
    places, order = _arranged(classes)
    return Dictionary(
        entries.take(places if stored.kind == "VARCHAR" else np.append(0, places + 1)), order
    )


def _arranged(classes: Codes) -> tuple[np.ndarray, Codes]:
    """Gives the entry that has each code from 1, and the code of each entry from 1."""
    places, codes = np.argsort(classes, kind="stable"), np.zeros(len(classes) + 1, np.uint32)
    codes[places + 1] = np.arange(1, len(codes))
    return places, codes


def _shuffle(column: Encoded, parent: Encoded | None) -> Encoded:
    stored, (old,), rising = column.stored, column.planes, column.rising
    counts = coding.tally(old, stored.codes)
    used, above = np.flatnonzero(counts[1:]) + 1, np.zeros(len(counts), np.uint32)
    if parent:
        coding.scatter(parent.planes[0], old, above)
    if stored.form != m.LISTED:
        rising = stored.origin + (used - 1) * column.units[0]
    classes = above[used] << 8 | (64 - 2 * np.log2(counts[used])).astype(np.uint32)
    codes = np.zeros(len(counts), np.uint32)
    codes[used] = _arranged(classes)[1][1:]
    stored = replace(stored, form=m.LISTED, codes=len(used), is_shuffled=True)
    return Encoded(stored, (1,), [take(codes, old)], rising, column.text, classes)
