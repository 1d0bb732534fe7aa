"""Keeping a table's sharded rollups up to date, once its shards and its other rollups are.

No chunk is in two spans of one rollup. A block is of no use once it has lost a chunk, so jobs read
its others from the shards. A span is dealt again once it has lost a segment or many blocks, and so
are many small ones together. A new rollup first gets its newest span, which shows whether all of it
would fit. Those that it replaces serve until it is whole.
"""

import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from math import ceil

import numpy as np
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull, OutOfMemory
from foresum.model.synopses.rollup import BLOCK_WIDTHS, WHOLE
from foresum.model.synopses.shards import Facts, ShardedRollup, Shards, Span
from foresum.model.synopses.synopsis import Choice, Synopsis
from foresum.model.table import Table
from foresum.model.units import chunk_set
from foresum.synopses.rollups.layout import STATE
from foresum.synopses.samples.layers import cut
from foresum.synopses.shards.building import spans
from foresum.synopses.shards.building.calls import RollupLesson
from foresum.synopses.shards.building.upkeep import ShardExecutor, Stored, room_for_rollups
from foresum.synopses.shards.rollups.costs import Costs
from foresum.synopses.shards.rollups.layout import main_time, timeline_of
from foresum.synopses.shards.rollups.placing import Placer, grouped

LEEWAY = 1.1
"""They are chosen to fit their room with so much to spare, and are then kept while they fit."""
MOST_RATIO = 1 / 3
"""One that proves to keep a greater share of the rows would save nothing."""
LEAST_NEW, FEW_SPANS = 1 / 64, 8
"""Chunks wait until they have this share of the table's rows. So many small spans become one."""
LEAST_WHOLE = 7 / 8
"""A span is dealt again once a smaller share of its remaining chunks is in whole blocks."""
TRIAL_SHARE = 1 / 16
"""A new one's first span has at most this share of the table's rows, unless it is one block."""
DEALT_ROWS, PART_ROWS, MOST_SEGMENTS = 20_000_000, 750_000, 400
"""One segment is dealt at most so many rows, and a part of it so many. A span has so many."""
NARROWNESS = 2
"""Totals are written from narrow columns, so a segment may have so many times the usual rows."""
SAMPLED_BLOCKS = 6

log = logging.getLogger(__name__)


def keep_rollups(
    executor: ShardExecutor,
    table: Table,
    now: Synopsis,
    choice: Choice,
    is_review: bool,
    publish: Callable[[Synopsis], object],
) -> Synopsis:
    if not ((shards := now.shards) and (shards.rollups or (is_review and choice.demands))):
        return now
    thin = sum(span.size for each in now.thin for span in each.spans)
    room = room_for_rollups(now, shards, choice) - thin
    costs = Costs(choice.rows, len(shards.held))
    may_pay = choice.demands and costs.may_pay(len(choice.demands), choice.tuning)
    if room <= 0 or not (shards.rollups or may_pay):
        return replace(now, shards=replace(shards, rollups=()))
    keeper = _Keeper(executor, table, now, room, publish)
    keeper.run(keeper.choose(choice) if is_review and may_pay else [*keeper.shards.rollups])
    return replace(now, shards=keeper.shards)


class _Keeper:
    def __init__(
        self,
        executor: ShardExecutor,
        table: Table,
        now: Synopsis,
        room: float,
        publish: Callable[[Synopsis], object],
    ) -> None:
        assert now.shards
        self._executor, self._table, self._now, self._room = executor, table, now, room
        self._publish, self._line = publish, timeline_of(table, now, main_time(table, now))
        self._read, self._rows = chunk_set(self._line.ids), float(self._line.rows.sum())
        self.shards: Shards = now.shards
        lost = {name for name, _ in executor.lost(self.shards)} if self.shards.rollups else set()
        for each in self.shards.rollups:
            self._put(replace(each, spans=tuple(s for s in each.spans if s.name not in lost)))
        self._placer = Placer(self.shards)

    def choose(self, choice: Choice) -> list[ShardedRollup]:
        line, had = self._line, {each.name: each for each in self.shards.rollups}
        present = [(replace(r, spans=()), *self._per_row(r)) for r in had.values() if r.spans]
        widths = BLOCK_WIDTHS if line.time else [WHOLE]
        if not (sample := self._typical_blocks(widths[0])):
            return list(had.values())
        sampled, shards = ChunkSet().union(*sample), self.shards
        lesson = RollupLesson(
            line.time,
            {width: line.block_rows(width) for width in widths},
            [(block, line.rows_of(block)) for block in sample],
            {width: line.blocks(sampled, width) for width in widths},
            [replace(span, peaks=None) for span in shards.spans if span.chunks.intersect(sampled)],
            len(shards.held),
            present,
            self._room / LEEWAY,
            shards.sharding,
        )
        chunks = [self._table.by_id[id] for id in self._read]
        return [had.get(r.name, r) for r in self._executor.choose_rollups(chunks, choice, lesson)]

    def _typical_blocks(self, width: int) -> list[ChunkSet]:
        """Gives a few that the shards have, the newest first, and none that has only begun."""
        blocks = self._line.blocks(self._read & self.shards.chunks, width)
        rows = list(map(self._line.rows_of, blocks))
        least = max(0.75 * sum(count**2 for count in rows) / max(sum(rows), 1), 1)
        typical = [block for block, count in zip(blocks, rows, strict=True) if count >= least]
        return typical[::-1][:SAMPLED_BLOCKS]

    def run(self, wanted: list[ShardedRollup]) -> None:
        names = [each.name for each in wanted]
        for each in wanted:
            self._put(each)
        with ThreadPoolExecutor(self._executor.totals_at_once) as threads:
            try:
                names = self._deal(names, threads)
            finally:
                threads.shutdown(cancel_futures=True)
        kept = (self._without_needless(self._get(name)) for name in self._fitting(names))
        self.shards = replace(self.shards, rollups=tuple(kept))

    def _get(self, name: str) -> ShardedRollup:
        return next(each for each in self.shards.rollups if each.name == name)

    def _put(self, new: ShardedRollup) -> None:
        rollups = {each.name: each for each in (*self.shards.rollups, new)}
        self.shards = replace(self.shards, rollups=tuple(rollups.values()))

    def _per_row(self, source: ShardedRollup) -> tuple[float, float]:
        """Gives its rows and its bytes for each of the table's rows, going by its spans."""
        usual = self._rows / len(self._read)
        rows = sum(
            self._line.rows_of(s.chunks) + usual * len(s.chunks - self._read) for s in source.spans
        )
        return sum(span.rows for span in source.spans) / max(rows, 1), source.size / max(rows, 1)

    def _fitting(self, names: Iterable[str]) -> Iterator[str]:
        """One that could not be dealt at all stays, for the next build to try."""
        room = self._room
        for source in map(self._get, names):
            ratio, size = self._per_row(source)
            if ratio <= MOST_RATIO and size * self._rows <= room:
                room -= size * self._rows
                yield source.name

    def _whole_blocks(self, span: Span) -> ChunkSet:
        blocks = (block for block in span.blocks if block <= self._table.everything)
        return ChunkSet().union(ChunkSet(), *blocks)

    def _is_sound(self, span: Span) -> bool:
        whole, live = len(self._whole_blocks(span)), len(span.chunks & self._table.everything)
        return whole >= max(spans.LEAST_LIVE * len(span.chunks), LEAST_WHOLE * live)

    def _segment_rows(self, source: ShardedRollup) -> float:
        """Gives the table's rows for a full segment. It is dealt no more than a worker's share."""
        most = NARROWNESS * min(spans.SEGMENT_CELLS / (len(source.columns) + 2), spans.SEGMENT_ROWS)
        usual = max(self._rows / max(len(self.shards.held), 1), PART_ROWS)
        dealt = min(usual, DEALT_ROWS)
        return min(min(most, self.shards.segment_rows) / source.kept, dealt / source.dealt)

    def _most_rows(self, source: ShardedRollup) -> float:
        """Gives the table's rows in a full span. Its segments are half full at least."""
        return self._segment_rows(source) * min(self.shards.sharding.count, MOST_SEGMENTS) / 2

    def _trial(self, source: ShardedRollup) -> Span | None:
        most = min(self._most_rows(source), TRIAL_SHARE * self._rows)
        return next(self._planned(source, self._read - source.refused, most), None)

    def _due(self, source: ShardedRollup) -> Iterator[Span]:
        most = self._most_rows(source)
        sound = list(filter(self._is_sound, source.spans))
        small = [
            s for s in sound if self._line.rows_of(s.chunks) < min(most, self._rows) / FEW_SPANS
        ]
        kept = [span for span in sound if len(small) < FEW_SPANS or span not in small]
        due = self._read - ChunkSet().union(source.refused, *(span.chunks for span in kept))
        if len(kept) < len(source.spans) or self._line.rows_of(due) >= LEAST_NEW * self._rows:
            yield from self._planned(source, due, most)

    def _planned(self, source: ShardedRollup, chunks: ChunkSet, most: float) -> Iterator[Span]:
        """Cuts the chunks into spans of about so many rows at most, the newest first."""
        rollup, line, design = source.rollup, self._line, self.shards.design
        if rollup.ranged != tuple(filter(None, [line.time])):
            line = timeline_of(self._table, self._now, next(iter(rollup.ranged), None))
        blocks = [
            block[run]
            for block in line.blocks(chunks, rollup.width)
            for run in cut(
                line.rows[line.ids.searchsorted(block.to_array())], self._most_rows(source)
            )
        ]
        rows = np.array([line.rows_of(block) for block in blocks], np.float64)
        keys = [column.name for column in (*rollup.keys, *rollup.ranged)]
        order = {name: max(design.order.get(name, 0.0), 0.01) for name in keys}
        ranged = (
            *(name for name in design.ranged if name in keys),
            *(b.column for b in rollup.bins),
        )
        for run in reversed(cut(rows, most)) if rows.any() else ():
            own, dealt = tuple(blocks[run]), int(source.dealt * rows[run].sum())
            loads = rows[run] / self._segment_rows(source)
            while (groups := grouped(loads))[-1].stop > self.shards.sharding.count:
                loads = loads * 0.9
            fan = ceil(min(2 * dealt / groups[-1].stop, dealt, DEALT_ROWS) / PART_ROWS) or 1
            span = Span(spans.new_name(), ChunkSet().union(*own), source.columns, order, dealt)
            starts = tuple(line.start_of(block, rollup.width) for block in own)
            span = replace(span, ranged=ranged, rollup=rollup, blocks=own, starts=starts)
            yield replace(span, homes=self._placer.homes(groups), fan=fan)

    def _deal(self, names: list[str], threads: ThreadPoolExecutor) -> list[str]:
        """Each goes on once it and all before it have shown their sizes. Gives those that fit."""

        def has_room(span: Span) -> bool:
            """For as many bytes of parcels as all the table's rows would make."""
            rows = span.rows + sum(each.rows for _, each in begun.values())
            return len(begun) < self._executor.spans_at_once or rows <= NARROWNESS * self._rows

        begun, waiting, fitting = dict[Future[Stored], tuple[str, Span]](), [*names], list[str]()
        new = (each for each in map(self._get, names) if not each.spans)
        due = deque((each.name, span) for each in new if (span := self._trial(each)))
        while begun or due or waiting:
            if due and has_room(first := due[0][1]):
                begun[threads.submit(self._executor.deal, self.shards, first)] = due.popleft()
            elif waiting and all(name != waiting[0] for name, _ in (*begun.values(), *due)):
                source = self._get(waiting.pop(0))
                if source.name in self._fitting([*fitting, source.name]):
                    fitting.append(source.name)
                    due.extend((source.name, span) for span in self._due(source))
                else:
                    log.info("%s proves too large", source.title)
            else:
                for future in wait(begun, return_when=FIRST_COMPLETED).done:
                    self._settle(future, *begun.pop(future))
        return fitting

    def _settle(self, future: Future[Stored], name: str, span: Span) -> None:
        """Jobs lose only time without a span, so the build goes on if one cannot be made."""
        source = self._get(name)
        try:
            self._take(source, span, future.result())
        except OutOfMemory:
            self._put(replace(source, dealt=2 * source.dealt, kept=2 * source.kept))
        except DiskFull as error:
            log.warning("some chunks are left out of %s: %s", source.title, error)

    def _take(self, source: ShardedRollup, span: Span, stored: Stored) -> None:
        source = replace(source, refused=source.refused | stored.refused)
        if stored.chunks:
            total = sum(stored.facts.values(), Facts())
            pairs = zip((block & stored.chunks for block in span.blocks), span.homes, strict=True)
            blocks, homes = zip(*(pair for pair in pairs if pair[0]), strict=True)
            span = replace(span, chunks=stored.chunks, blocks=blocks, homes=homes, starts=())
            span = replace(span, rows=total.rows, size=total.size, shed=tuple(_zeros(span, total)))
            sent = total.rows + sum(each.merged for each in stored.facts.values())
            rows = self._line.rows_of(span.chunks) + 1
            dealt = max((sent + 1) / rows, source.dealt / 2)
            kept = max((total.rows + 1) / rows, source.kept / 2)
            others = [s for s in source.spans if not s.chunks.intersect(span.chunks)]
            source = replace(source, spans=(*others, span), dealt=dealt, kept=kept)
            self.shards = replace(self.shards, holders=stored.holders)
        self._put(source)
        if stored.chunks:
            self._publish(replace(self._now, shards=self.shards))

    def _without_needless(self, source: ShardedRollup) -> ShardedRollup:
        return replace(source, spans=tuple(filter(self._whole_blocks, source.spans)))


def _zeros(span: Span, facts: Facts) -> Iterator[str]:
    """Gives the totals that are zero in every row."""
    for name, extent in facts.columns.items():
        is_total = name.startswith(STATE) and not name.startswith((f"{STATE}m", f"{STATE}_rows"))
        if is_total and extent.low == extent.high == 0:
            yield name
