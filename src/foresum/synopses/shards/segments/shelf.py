"""The segments of one generation that a process has open, and what it knows of their columns.

Opening is lazy and is done once, so a later read costs Python something for each shard and column,
and nothing for each segment or leaf.
"""

import os
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from time import time_ns
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, proxy

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.executors.executor import when_idle
from foresum.model.codec import ChunkSet
from foresum.model.errors import Error
from foresum.model.synopses.shards import Extent, segment_id
from foresum.model.table import Column
from foresum.native import Int64s, address_of
from foresum.scan.decode import Texts, Unsupported, from_arrow
from foresum.scan.decode.numbering import grown
from foresum.scan.kernel.translate import Memos
from foresum.synopses.samples.store import SUFFIX
from foresum.synopses.shards.segments import dictionaries, forms
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.file import Damaged, Plane, Segment, Stored
from foresum.synopses.shards.segments.keys import Keys

USUAL_ROOM, CLOCK_TICK = 1 << 29, 20_000_000
MOST_TEXTS, MOST_TEXT_BYTES = 2**18, 2**24
"""A column with more is decoded for the kernel, unless it is the key."""
MOST_SELECTIONS, SEGMENT_BYTES = 256, 32 << 10
"""An open segment counts as so many bytes, which also bounds the process's mappings."""


class Lacking(Error):
    """A shard's segments are sound, but were made without some chunk or column."""

    def __init__(self, number: int) -> None:
        super().__init__(number)
        self.number = number


@dataclass
class Domain:
    """What holds for one column in every segment that has been opened. It only ever widens."""

    low: int = m.TOP
    high: int = m.BOTTOM
    """These two bound its values if they are whole, or their numbers in `texts`."""
    largest: float = 0.0
    """No float has a greater magnitude. A NaN counts as infinity."""
    rows: int = 0
    nulls: int = 0
    has_one_plane: bool = True
    has_minutes: bool = True
    """Whether it is a time whose first few planes say just which minute each row is in."""
    period: int = 1
    """If it is a time in several planes, no first one has a longer unit."""
    is_ordered: bool = True
    is_vast: bool = False
    most_recoded: int = 0
    """No segment has more codes than this, of those in which it is shuffled or derived."""
    texts: Texts = field(default_factory=Texts)

    def widen(self, stored: Stored, rows: int, extent: Extent) -> None:
        self.rows, self.nulls = self.rows + rows, self.nulls + stored.nulls
        self.largest = max(self.largest, -extent.low, extent.high)
        if stored.is_shuffled or stored.is_derived:
            self.most_recoded = max(self.most_recoded, stored.codes)
        if stored.codes and stored.kind != "VARCHAR":
            self.low, self.high = min(self.low, stored.least), max(self.high, stored.most)
            units, minute = [each.unit for each in stored.planes], forms.minute_of(stored.kind)
            self.period = max(self.period, units[0] if minute in units and units[1:] else 1)
            minute = minute or m.TOP
            is_even = minute in units or (len(units) == 1 and not units[0] % minute)
            self.has_minutes &= stored.form == m.WHOLE and is_even and not stored.origin % minute
            self.has_one_plane &= len(stored.planes) == 1
            self.is_ordered &= stored.form != m.BITS and not stored.is_shuffled

    def admit(self, stored: Stored) -> None:
        self.is_vast |= max(stored.codes, len(self.texts)) > MOST_TEXTS
        self.is_vast |= max(stored.dictionary_size, self.texts.size) > MOST_TEXT_BYTES
        if self.is_vast:
            raise Unsupported("a column with very many texts")

    def number(self, entries: pa.Array) -> Int64s:
        """Gives the number in `texts` of each code."""
        numbers = from_arrow(entries, self.texts).values
        self.low, self.high = 1, len(self.texts) - 1
        return numbers


class _Open(NamedTuple):
    segment: Segment
    arrays: list[np.ndarray]
    """The loop has their addresses."""
    planes: dict[Plane, list[int]]
    """These are the loop's fields for each plane, which two columns may share."""


class Shard:
    """Each open segment of a shard has a place, which is its row in each of the loop's tables."""

    def __init__(self, shelf: "Shelf", number: int) -> None:
        self._shelf: Shelf = proxy(shelf)
        self.number = number
        self.open: dict[int, _Open] = {}
        self._places: dict[str, int] = {}
        self._selections: dict[tuple[str, ...], tuple[int, Int64s, ChunkSet, int]] = {}
        self._records: dict[Column, Int64s] = {}
        self._filled: dict[tuple[Column, int], int] = {}
        """By column and by what it is loaded as, this has a bit for each place that is ready."""
        self.keys = Keys()

    def select(self, spans: tuple[str, ...]) -> "Selection":
        if spans not in self._selections:
            if len(self._selections) > MOST_SELECTIONS:
                self._selections.clear()
            for span in spans:
                if span not in self._places:
                    self.add(span, Segment(self._shelf.path(span, self.number)))
            chosen = {p: self.open[p].segment for p in map(self._places.__getitem__, spans)}
            table = [(0, 0)] * (max(chosen, default=-1) + 1)
            for place, segment in chosen.items():
                table[place] = len(segment.starts) - 1, segment.starts_at
            chunks = ChunkSet().union(ChunkSet(), *(s.footer.chunks for s in chosen.values()))
            rows = sum(segment.footer.facts.rows for segment in chosen.values())
            places = sum(1 << place for place in chosen)
            self._selections[spans] = places, np.array(table, np.int64), chunks, rows
        return Selection(self, *self._selections[spans])

    def add(self, span: str, segment: Segment) -> None:
        place = next(p for p in range(len(self.open) + 1) if p not in self.open)
        self._places[span], self.open[place] = place, _Open(segment, [], {})
        self._shelf.size += SEGMENT_BYTES

    def close(self, place: int) -> None:
        if self.open[place].segment is self.keys.only or len(self.open) == 1:
            self.keys = Keys()
        self._shelf.size -= SEGMENT_BYTES + sum(a.nbytes for a in self.open.pop(place).arrays)
        self._places = {span: each for span, each in self._places.items() if each != place}
        self._filled = {use: places & ~(1 << place) for use, places in self._filled.items()}
        self._selections.clear()

    def records(self, column: Column, mode: int, places: int) -> Int64s:
        """Gives the loop's table of a column, ready for those places to be loaded in that mode."""
        if missing := places & ~self._filled.get((column, mode), 0):
            if mode != m.AS_CODE:
                self.records(column, m.AS_CODE, places)
            known = self._records.get(column, _NO_RECORDS)
            self._records[column] = table = grown(known, places.bit_length())
            for place in (each for each in self.open if missing >> each & 1):
                self._fill(self.open[place], column, mode, table[place])
                self._filled[column, mode] = self._filled.get((column, mode), 0) | 1 << place
        return self._records.get(column, _NO_RECORDS)

    def _keep(self, opened: _Open, array: np.ndarray) -> int:
        opened.arrays.append(array)
        self._shelf.size += array.nbytes
        return address_of(array)

    def _number_keys(self, opened: _Open, column: Column, record: Int64s) -> None:
        """The first segment's dictionary is charged for too, once others' numbers rest on it."""
        size, first = self.keys.size, self.keys.only
        if (numbers := self.keys.number(opened.segment)) is not None:
            record[m.NUMBERS] = self._keep(opened, numbers)
        for place in (place for place, each in self.open.items() if each.segment is first):
            own = self._records[column][place]
            own[m.NUMBERS] = self._keep(self.open[place], np.arange(own[m.CODES] + 1, dtype="u4"))
        self._shelf.size += self.keys.size - size

    def _fill(self, opened: _Open, column: Column, mode: int, record: Int64s) -> None:
        kept = partial(self._keep, opened)
        segment, domain = opened.segment, self._shelf.domain(column)
        stored = segment.footer.columns.get(column.name)
        if stored is None or stored.kind != column.type:
            raise Lacking(self.number)
        if mode == m.AS_CODE:
            facts = segment.footer.facts
            domain.widen(stored, facts.rows, facts.columns.get(column.name, Extent()))
            fields = [stored.form, stored.is_float, stored.origin, stored.least, stored.most]
            fields += [stored.scale, stored.codes, stored.nulls > 0, len(stored.planes)]
            fields += [0, 0, 0, stored.dictionary.size, 0, 0]
            fields += [kept(segment.read(stored.rests)) if stored.rests.size else 0]
            for plane in stored.planes:
                if plane not in opened.planes:
                    heads, notes = map(kept, segment.heads(plane))
                    if plane is stored.planes[0] or plane.pages.size < facts.rows:
                        segment.expect(plane.pages)  # wide, fine planes are seldom read
                    at = segment.address + plane.pages.at
                    opened.planes[plane] = [plane.unit, heads, at, notes]
                fields += opened.planes[plane]
            record[: len(fields)] = fields
        elif mode == m.AS_NUMBER:
            self._number_keys(opened, column, record)
        elif stored.form == m.LISTED:
            if column.type == "VARCHAR":
                domain.admit(stored)
            entries, order = dictionaries.read(segment, stored)
            record[m.ENTRIES] = kept(
                domain.number(entries) if column.type == "VARCHAR" else entries
            )
            record[m.ORDER] = 0 if order is None else kept(order)


_NO_RECORDS = np.zeros((0, m.COLUMN_SIZE), np.int64)


class Selection(NamedTuple):
    """Some segments of one shard. It is good until its shelf is next asked for."""

    shard: Shard
    places: int
    """This has a bit for each."""
    table: Int64s
    """In the loop's table of segments, the others have no leaves."""
    chunks: ChunkSet
    rows: int

    @property
    def segments(self) -> dict[int, Segment]:
        return {p: each.segment for p, each in self.shard.open.items() if self.places >> p & 1}


class Shelf:
    def __init__(self, engine: Engine, folder: Path, generation: str) -> None:
        self.engine: Engine = proxy(engine)
        self._folder, self._generation, self._changed_at = folder, generation, -1
        self._shards: dict[int, Shard] = {}
        self._domains: dict[Column, Domain] = {}
        self.size, self.room = 0, USUAL_ROOM
        """It uses about so many bytes of the process's own memory, and may keep so many."""
        self.windows: dict[object, tuple[int, int]] = {}
        """These sums of doubles have needed more than the usual range of exponents."""
        self.forget_tables()

    def forget_tables(self) -> None:
        self.texts, self.memos = Texts(), Memos()
        """Tables of results have their texts in these."""
        self.tables: dict[object, Any] = {}
        self.table_bytes = 0

    def path(self, span: str, shard: int) -> str:
        return f"{self._folder}/{segment_id(self._generation, span, shard)}{SUFFIX}"

    def shard(self, number: int) -> Shard:
        if number not in self._shards:
            self._shards[number] = Shard(self, number)
        return self._shards[number]

    def domain(self, column: Column) -> Domain:
        if column not in self._domains:
            self._domains[column] = Domain()
        return self._domains[column]

    def discard(self, error: Damaged) -> int:
        """Removes a damaged segment, so that it is made again. Gives the number of its shard."""
        error.path.unlink(missing_ok=True)
        self._changed_at = -1
        self.refresh()
        return int(error.path.stem.rpartition("x")[2])

    def refresh(self) -> None:
        """Closes the segments whose files have been removed or replaced."""
        changed_at = _identity(self._folder)[1]
        if changed_at != self._changed_at:
            is_settled = time_ns() - changed_at > CLOCK_TICK  # or it may change again, unseen
            self._changed_at = changed_at if is_settled else -1
            for shard in self._shards.values():
                for place, (segment, *_) in list(shard.open.items()):
                    if _identity(segment.path) != segment.identity:
                        shard.close(place)

    @property
    def is_empty(self) -> bool:
        return not any(shard.open for shard in self._shards.values())


def _identity(path: Path | str) -> tuple[int, int]:
    try:
        status = os.stat(path)  # noqa: PTH116
    except OSError:
        return 0, 0
    return status.st_ino, status.st_mtime_ns


_shelves: WeakKeyDictionary[Engine, dict[tuple[Path, str], Shelf]] = WeakKeyDictionary()


def shelf_of(
    engine: Engine, folder: Path, generation: str, room: int = USUAL_ROOM, rollup: str = ""
) -> Shelf:
    """Gives the shelf for the segments in a store of packs. Each sharded `rollup` has its own.

    The engine's shelves are first brought within `room` bytes, by dropping the least lately used.
    """
    shelves, key = _shelves.setdefault(engine, {}), (folder, f"{generation} {rollup}")
    if own := shelves.pop(key, None):
        shelves[key] = own
    _refresh([shelves])
    for shelf in shelves.values():
        if shelf.table_bytes + shelf.texts.size > room // 8 // len(shelves):
            shelf.forget_tables()
    for name in list(shelves):
        if sum(each.size for each in shelves.values()) > room:
            del shelves[name]
    if key not in shelves:
        shelves[key] = Shelf(engine, folder, generation)
    shelves[key].room = room
    return shelves[key]


def _refresh(all_shelves: Iterable[dict[tuple[Path, str], Shelf]]) -> None:
    """A deleted file keeps its room on the disk for as long as it is mapped."""
    for shelves in all_shelves:
        for name, shelf in list(shelves.items()):
            shelf.refresh()
            if shelf.is_empty:
                del shelves[name]


when_idle.append(lambda: _refresh(_shelves.values()))
