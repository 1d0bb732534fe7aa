"""The last part of a build, which brings a table's shards up to date.

1. Choose a generation and a design, if the table has none or a review is due.
2. Deal again the segments that have no copy left, and only those.
3. Deal the chunks that no span has, the newest first.
4. Deal again each span that lacks a column of the design.
5. Merge small spans. Write again, on their holders, those that are mostly masked or badly sorted.
6. If the shards overrun their room, take the least useful column from the oldest chunks.

Each span is published as soon as it is stored. So jobs are served throughout, and a build that is
cut off loses only the spans that it was at. Only so many are made at once as keep the disks within
`PEAK`.
"""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import accumulate
from math import inf
from typing import NamedTuple, Protocol, TypeVar

from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull, OutOfMemory
from foresum.model.synopses.placement import COPIES
from foresum.model.synopses.rollup import Footprint
from foresum.model.synopses.shards import Facts, ShardedRollup, Shards, Span, tabulate
from foresum.model.synopses.synopsis import Choice, Pack, Synopsis
from foresum.model.table import Chunk, Table
from foresum.synopses.samples.draw import SAMPLES
from foresum.synopses.shards import peaks
from foresum.synopses.shards.building import spans
from foresum.synopses.shards.building.calls import Chosen, Lesson, RollupLesson

T = TypeVar("T")

SAMPLE_ROWS = 250_000
"""Shards are chosen from as many layers of the ranking sample as it takes to have about so many."""
MOST_DEEP_ROWS, MOST_DEEP_BYTES, DEEP_SHARE = 2_500_000, 160 << 20, 0.01
"""A large table's heavy keys are ranked by more rows, as the largest that is missed widens every
early answer. See journal/design/estimates/the-largest-light-key.md."""
MERGED_SHARE, VIEWS_SHARE = 0.5, 0.04
"""Merged rollups are guessed to add the first share to the views' bytes. Views that may yet be
built are guessed to take the second share of the table's."""
STRETCH = 1.15
"""A design may need this much of the room. The oldest chunks then shed a column to fit."""
PEAK, PARCEL_RATIO = 2.0, 1.35
"""While they are built, synopses may take so many times the table's bytes, or their budget if that
is more. A span's parcels take the second number times one copy of its segments."""
log = logging.getLogger(__name__)


class Stored(NamedTuple):
    """What came of dealing a span."""

    chunks: ChunkSet
    """These were dealt. If there are none, no segment was written."""
    refused: ChunkSet
    facts: dict[int, Facts]
    holders: tuple[tuple[str, ...], ...]
    """These are for all shards, if any chunk was dealt. One with no usable holder has new ones."""


class ShardExecutor(Protocol):
    """Does the work on shards.

    Its methods raise `DiskFull` if a shard's holders have no room, and `OutOfMemory` if a segment
    is too large to write.
    """

    spans_at_once: int
    """So many threads may call `deal` or `merge` together."""
    totals_at_once: int
    """So many may deal a rollup's spans, as most of each one's time is that of a few writers."""

    def choose(self, chunks: list[Chunk], choice: Choice, lesson: Lesson) -> Chosen | None:
        """Makes the choice on a few of these chunks."""

    def choose_rollups(
        self, chunks: list[Chunk], choice: Choice, lesson: RollupLesson
    ) -> list[ShardedRollup]:
        """Makes the choice on a few neighbours among these chunks."""

    def lost(self, shards: Shards) -> set[tuple[str, int]]:
        """Gives the span's name and the shard of each segment that no worker has."""

    def deal(self, shards: Shards, span: Span, only: list[int] | None = None) -> Stored:
        """Writes a span's segments from those of its chunks that can be read.

        With `only`, it writes just those shards' segments, and none unless all chunks can be read.
        """

    def merge(self, shards: Shards, span: Span, parts: Sequence[Span]) -> dict[int, Facts] | None:
        """Writes a span's segments from those of the parts. None means that one was lost."""

    def tally(self, shards: Shards) -> dict[int, Facts]:
        """Gives the facts of the shards whose holders can tell them."""


def keep_shards(
    executor: ShardExecutor,
    table: Table,
    now: Synopsis,
    choice: Choice,
    footprints: list[Footprint],
    is_review: bool,
    publish: Callable[[Synopsis], object],
) -> Synopsis:
    """`now` has its samples, but its views may be unfinished."""
    tuning, room = choice.tuning, _room(now, choice)
    if now.ranged is None or room <= 0 or choice.rows < max(tuning.least_sharded_rows, 1):
        return replace(now, shards=None, next_shards=None)
    keeper = Keeper(executor, table.everything, now, room, publish, _peak(choice))
    shards, most = now.next_shards or now.shards, STRETCH * room / choice.rows
    if not (shards or is_review or choice.size > 2 * now.unsharded_at):
        return now
    for limit in (most, inf):  # a design that proves too large is chosen once more
        if is_review or shards is None or spans.row_bytes(shards) > most:
            publish(keeper.now)
            present = Chosen(shards.sharding, shards.design) if shards else None
            proved = spans.row_bytes(shards) if shards else 0.0
            lesson = Lesson(*lesson_sample(now), footprints, present, room, proved)
            choose = partial(executor.choose, [table.by_id[id] for id in keeper.rows], choice)
            chosen = _choose(choose, lesson, *lesson_sample(now, DEEP_SHARE * choice.rows))
            if chosen is None:
                return replace(now, shards=None, next_shards=None, unsharded_at=choice.size)
            if shards is None or shards.sharding != chosen.sharding:
                shards = Shards(
                    chosen.sharding, (), (), tabulate([Facts()] * chosen.sharding.count)
                )
            shards = replace(shards, design=chosen.design)
        taken = sum(each.size for each in shards.rollups)
        keeper.room = room - min(taken, room_for_rollups(now, shards, choice))
        if spans.row_bytes(shards := keeper.run(shards, limit)) <= limit:
            break
    return keeper.now


def room_for_rollups(now: Synopsis, shards: Shards, choice: Choice) -> float:
    """Gives the bytes that one copy of the sharded rollups may take. No column goes for them."""
    row_bytes = spans.row_bytes(shards) or shards.design.row_bytes
    free = _room(now, choice) - row_bytes * choice.rows
    return max(0.0, min(free, choice.tuning.sharded_budget * choice.size / COPIES))


def _peak(choice: Choice) -> float:
    """It leaves room for new rollups, which are built meanwhile."""
    tuning = choice.tuning
    return (PEAK * max(tuning.total_budget, 1) - (1 + MERGED_SHARE) * tuning.budget) * choice.size


def _room(now: Synopsis, choice: Choice) -> float:
    """Gives the bytes that packs leave of the budget, for each copy."""
    tuning = choice.tuning
    sampled = sum(pack.size for pack in now.packs if pack.part in SAMPLES)
    views = (1 + MERGED_SHARE) * sum(pack.size for pack in now.packs if pack.part in now.views)
    taken = sampled + max(views, min(tuning.budget, VIEWS_SHARE) * choice.size)
    taken = max(taken, sum(pack.size for pack in now.packs))
    return (tuning.total_budget * choice.size - taken) / COPIES


def lesson_sample(now: Synopsis, deep_rows: float = 0) -> tuple[list[Pack], float]:
    """Gives some packs, and the rate at which they hold the rows."""
    packs, rate = list[Pack](), 0.0
    for layer, own in enumerate(now.recipe.rates["rank"] if now.recipe else ()):
        more = packs + [pack for pack in now.packs_of("rank") if pack.layer == layer]
        if deep_rows and sum(pack.size for pack in more) > MOST_DEEP_BYTES:
            break
        packs, rate = more, own
        if 2 * sum(pack.rows for pack in packs) >= max(SAMPLE_ROWS, min(deep_rows, MOST_DEEP_ROWS)):
            break
    return packs, rate


def _choose(
    choose: Callable[[Lesson], Chosen | None], lesson: Lesson, deep: list[Pack], rate: float
) -> Chosen | None:
    """Only a new sharding needs the deep sample, and a table's first can do without."""
    if (more := len(deep) - len(lesson.sample)) <= 0:
        return choose(lesson)
    deeper = replace(lesson, sample=deep, deeper=more, deeper_rate=rate)
    if not (present := lesson.present):
        return choose(deeper) or choose(lesson)
    chosen = choose(lesson)
    return choose(deeper) if chosen and chosen.sharding != present.sharding else chosen


class Keeper:
    def __init__(
        self,
        executor: ShardExecutor,
        everything: ChunkSet,
        now: Synopsis,
        room: float,
        publish: Callable[[Synopsis], object],
        peak: float = inf,
    ) -> None:
        self._executor, self.now, self._publish, self._peak = executor, now, publish, peak
        ids, rows = (now.summaries[name].to_pylist() for name in ("id", "rows"))
        self.rows = {id: count for id, count in zip(ids, rows, strict=True) if id is not None}
        self._everything, self.room = everything, room
        self._shards: Shards
        self._begun: Span
        self._published = now

    def run(self, shards: Shards, most_row_bytes: float) -> Shards:
        """Stops early if the design proves to take more bytes a row than that."""
        self._take(shards)
        try:
            self._restore()
            while not self._advance(most_row_bytes):
                log.warning("segments are cut to %d rows for memory", self._shards.segment_rows)
        except DiskFull as error:
            log.warning("some chunks are left without shards: %s", error)
        self._tally()
        return self._shards

    def _advance(self, most_row_bytes: float) -> bool:
        """Takes steps 3 to 6. If a span is too large for memory, it lowers the limit and fails."""
        try:
            dealt = COPIES + PARCEL_RATIO
            for sets in self._in_turns(spans.to_deal(self._shards, self.rows), lambda c: c, dealt):
                self._add(sets)
                if spans.row_bytes(self._shards) > most_row_bytes:
                    return True
            lacking = [s for s in reversed(self._shards.spans) if spans.is_lacking(self._shards, s)]
            lacking = list(filter(self._is_to_deal_again, lacking))
            others = [span for span in self._shards.spans if span not in lacking]
            for some in self._in_turns(lacking, lambda span: span.chunks, dealt):
                self._add([self._live([span]) for span in some], instead_of=some)
            for span in filter(self._is_to_deal_again, reversed(others)):  # each takes some room
                self._add([self._live([span])], instead_of=[span])
            runs = list(filter(self._live, spans.to_merge(self._shards, self.rows)))
            for turn in self._in_turns(runs, self._live, COPIES):
                self._merge_each(turn)
            while (due := spans.to_shed(self._shards, self.rows, self.room)) and self._shed(*due):
                pass
        except OutOfMemory:
            shards, span = self._shards, self._begun
            refused = shards.refused | span.chunks if len(span.chunks) == 1 else shards.refused
            rows = min(span.rows / shards.sharding.count, shards.segment_rows) / 2
            self._take(replace(shards, refused=refused, segment_rows=rows))
            return False
        return True

    def _in_turns(
        self, due: list[T], chunks_of: Callable[[T], ChunkSet], copies: float
    ) -> Iterator[list[T]]:
        """Gives the new spans to make together. Each takes so many copies' room meanwhile.

        What the last turn has replaced is still on the disks. One is made even if it does not fit,
        so a turn leaves room for the next one's first, once its own parcels have gone.
        """
        before = self._stored()
        while due:
            now, shards = self._stored(), self._shards
            row_bytes = copies * (spans.row_bytes(shards) or shards.design.row_bytes)
            some = map(chunks_of, due[: self._executor.spans_at_once + 1])
            needs = [row_bytes * sum(self.rows.get(id, 0) for id in own) for own in some]
            free = self._peak - sum((before | now).values())
            pairs = zip(accumulate(needs), [*needs[1:], 0], strict=True)
            fit = [max(taken, taken * COPIES / copies + later) <= free for taken, later in pairs]
            count, before = min([*fit, False].index(False) or 1, self._executor.spans_at_once), now
            if count < min(len(due), self._executor.spans_at_once):
                log.info("%d spans wait for room, as %d bytes are free", len(due) - count, free)
            yield due[:count]
            due = due[count:]

    def _stored(self) -> dict[str, int]:
        """Gives the bytes of each pack and span."""
        own = (span for each in self.now.generations for span in each.all_spans)
        return {p.id: p.size for p in self.now.packs} | {s.name: COPIES * s.size for s in own}

    def _begin(self, chunks: ChunkSet, shed: tuple[str, ...] = ()) -> Span:
        self._show()
        self._begun = spans.planned(self._shards.design, chunks, self.rows, shed)
        return self._begun

    def _restore(self) -> None:
        """A span that cannot be made whole is given up, and its chunks are then in none."""

        def deal(shards: Shards, some: list[Span], n: int) -> Stored | None:
            with suppress(DiskFull, OutOfMemory):
                live = replace(some[n], chunks=self._live([some[n]]))
                return self._executor.deal(shards, live, hurt[live.name])
            return None

        lost, hurt = self._executor.lost(self._shards), defaultdict[str, list[int]](list)
        for name, shard in sorted(lost):
            hurt[name].append(shard)
        due = [span for span in reversed(self._shards.spans) if span.name in hurt]
        for start in range(0, len(due), at_once := self._executor.spans_at_once):
            some = due[start : start + at_once]
            for n, stored in self._at_once(some, partial(deal, self._shards, some)):
                if stored and stored.chunks:
                    self._take(replace(self._shards, holders=stored.holders))
                else:
                    self._exchange([some[n]], None, {})

    def _is_to_deal_again(self, span: Span) -> bool:
        return spans.is_to_deal_again(self._shards, span, self.rows, self.room)

    def _add(self, sets: list[ChunkSet], instead_of: Sequence[Span] = ()) -> None:
        """Deals some spans side by side, so that each fills the others' waits."""
        shards, begun = self._shards, list(map(self._begin, sets))
        for n, stored in self._at_once(begun, lambda n: self._executor.deal(shards, begun[n])):
            refused = self._shards.refused | stored.refused
            holders = stored.holders or self._shards.holders
            self._take(replace(self._shards, holders=holders, refused=refused))
            if stored.chunks:
                new = replace(begun[n], chunks=stored.chunks)
                self._exchange(instead_of[n : n + 1], new, stored.facts)

    def _merge_each(self, runs: list[Sequence[Span]]) -> None:
        merge = partial(self._executor.merge, self._shards)
        begun = [self._begin(self._live(parts), parts[0].shed) for parts in runs]
        for n, facts in self._at_once(begun, lambda n: merge(begun[n], runs[n])):
            if facts:
                self._exchange(runs[n], begun[n], facts)

    def _at_once(self, begun: list[Span], make: Callable[[int], T]) -> Iterator[tuple[int, T]]:
        """Gives each span's place and result in turn, and publishes between them.

        A span that finds no room beside the others is made again once they are done.
        """
        crowded_out = []
        with ThreadPoolExecutor(len(begun)) as threads:
            others = {n: threads.submit(make, n) for n in range(1, len(begun))}
            for n, self._begun in enumerate(begun):
                self._show()
                try:
                    yield n, others[n].result() if n else make(0)
                except DiskFull:
                    if not others:
                        raise
                    crowded_out.append(n)
        for n in crowded_out:
            self._show()
            yield n, make(n)

    def _shed(self, span: Span, oldest: ChunkSet, column: str) -> bool:
        """Splits off the oldest chunks without that column, and says whether it could.

        Both parts repeat the dictionaries. If that undoes the gain, the whole span sheds it.
        """
        live, shed = self._live([span]), (*span.shed, column)
        size = span.size * sum(self.rows.get(id, 0) for id in live) / max(span.rows, 1)
        for into in {shed: oldest, span.shed: live - oldest}, {shed: live}:
            new = [self._begin(chunks, names) for names, chunks in into.items() if chunks]
            with ThreadPoolExecutor(self._executor.spans_at_once) as threads:
                merge = partial(self._executor.merge, self._shards, parts=[span])
                made = [facts or {} for facts in threads.map(merge, new)]
            if not all(made):
                return False
            if len(new) == 1 or sum(f.size for facts in made for f in facts.values()) < size:
                break
        for each, facts in zip(new, made, strict=True):
            self._exchange([span], each, facts)
        return True

    def _exchange(self, old: Sequence[Span], new: Span | None, facts: dict[int, Facts]) -> None:
        """The old spans' facts stay in the bounds until the next tally."""
        shards = self._shards
        kept = [span for span in shards.spans if all(span.name != each.name for each in old)]
        if new:
            total = sum(facts.values(), Facts())
            own = [each.peaks for each in facts.values() if each.peaks is not None]
            distinct = list({id(table): table for table in own}.values())
            whole = peaks.widest(distinct) if len(own) == shards.sharding.count else None
            kept.append(replace(new, rows=total.rows, size=total.size, peaks=whole))
            added = [own + facts[shard] for shard, own in enumerate(shards.by_shard())]
            shards = replace(shards, facts=tabulate(added))
        self._take(replace(shards, spans=tuple(sorted(kept, key=lambda span: span.chunks.max()))))

    def _tally(self) -> None:
        """Makes the facts exact again, if they still count a span that has gone."""
        shards = self._shards
        if sum(shards.facts["rows"].to_pylist()) > sum(span.rows for span in shards.spans) > 0:
            found = self._executor.tally(shards)
            facts = [found.get(shard, own) for shard, own in enumerate(shards.by_shard())]
            self._take(replace(shards, facts=tabulate(facts)))

    def _live(self, parts: Sequence[Span]) -> ChunkSet:
        return self._everything & ChunkSet().union(*(span.chunks for span in parts))

    def _take(self, shards: Shards) -> None:
        self._shards, served = shards, self.now.shards
        own = shards if shards.spans else None
        is_next = served and served.sharding != shards.sharding
        lacking = self._live(served.spans) - shards.chunks if served and is_next else ChunkSet()
        if any(map(self.rows.get, lacking - shards.refused)):
            self.now = replace(self.now, next_shards=own)
        else:
            self.now = replace(self.now, shards=own, next_shards=None)

    def _show(self) -> None:
        """Publishes the spans so far, before a long step. The build's end publishes the last."""
        if _spans_of(self.now) != _spans_of(self._published):
            self._publish(self.now)
            self._published = self.now


def _spans_of(synopsis: Synopsis) -> list[object]:
    return [(each.holders, [span.name for span in each.spans]) for each in synopsis.generations]
