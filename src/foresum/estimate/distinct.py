"""Distinct counts from a key sample: which keys have been read for each group, and which are next.

Distinct counts do not add across chunks, so every step covers all chunks in range, scanned or not.
They do add across keys. A *step* therefore lists the ids in one further span of keys, the lists
from all workers are united, and only their sizes are kept.

The first step is a shallow one for all groups. The next takes each group that matters just as deep
as its size requires, so about 10,000 ids a group travel for ±2%, however large the table. Where the
sample lacks a few chunks, or is too thin for a group that few chunks hold, those chunks' own files
are read in its place.
"""

from collections.abc import Callable
from itertools import pairwise
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from foresum.estimate.answer import Findings
from foresum.estimate.cells import find_rows, number_rows
from foresum.estimate.excerpt_measure import ALL, distinct_pairs, group_names, starts_of
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.key_depth import chances
from foresum.estimate.study import Study
from foresum.estimate.tally import Drawn, Tally
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import KeyProbe, KeyRead, KeySpan
from foresum.model.synopses.excerpt import KEYS, KeySample
from foresum.model.synopses.synopsis import Pack
from foresum.synopses.samples.layers import chunks_of

FIRST_STEP = 2
"""It reads no more rows in range than so many times the whole of the shallowest layer."""
MOST_STEPS = 4
FILE_SHARE, FEW_FILES = 0.25, 1
"""A step may read this share of the chunks from their files, or so few."""
MOST_IDS = 12_000_000
"""That one step may bring back."""

Outlook = Literal["deeper", "too thin", "not at fault"]


class Step(Struct, frozen=True):
    span: KeySpan
    packs: list[str]
    files: ChunkSet
    """The chunks that are read from their blocks or files, and not from the packs."""
    lost: ChunkSet
    """Those that are read from their files as well, since a pack of theirs could not be."""


class KeyReads:
    """Of one id column."""

    def __init__(
        self, study: Study, sample: KeySample, packs: list[Pack], aggregates: tuple[int, ...]
    ) -> None:
        self._study, self._sample, self.aggregates = study, sample, aggregates
        self.is_awaited = not set(aggregates).isdisjoint(study.awaited)
        self._packs = [pack for pack in packs if pack.chunks.intersect(study.wanted)]
        self.groups = pa.table({})
        """Those that were met or listed, once a step is done."""
        self._ids, self._bots_met = np.zeros((2, len(aggregates), 1))
        self._limits = np.zeros(1)
        """These three are by group, and the last place is for any other."""
        self._bots = np.zeros(0, np.int64)
        self.steps: list[Step] = []
        """Those that are done."""
        self._coming: list[Step] = []
        self._parts: list[pa.Table] = []
        self._unread: list[Pack] = []
        self._unprobed = ChunkSet()
        self._is_spent = False

        rows = np.zeros(sample.layers)
        for pack in self._packs:
            rows[pack.layer] += pack.rows * len(pack.chunks & study.wanted) / len(pack.chunks)
        most = FIRST_STEP * sum(pack.rows for pack in packs if pack.layer == 0)
        first = sample.limits[max(int(np.searchsorted(rows.cumsum(), most)) - 1, 0)]
        if study.wanted:
            self._plan(
                KeySpan(sample.hashing, aggregates, 0, first), ChunkSet(), lambda _: study.wanted
            )

    def wants(self) -> list[KeyRead | KeyProbe]:
        if not self._coming:
            return []
        span, files = self._coming[0].span, self._coming[0].files
        skip = chunks_of(self._unread) - (self._study.wanted - files)
        chunks = [self._study.table.by_id[id] for id in self._unprobed]
        return [
            *([KeyRead(self._unread, 0, skip, span=span)] if self._unread else []),
            *([KeyProbe(chunks, 0, 1, span=span)] if chunks else []),
        ]

    def receive(self, task: KeyRead | KeyProbe, lists: pa.Table) -> None:
        if not self._coming:
            return
        self._parts.append(lists)
        self._tick_off(task)
        if not (self._unread or self._unprobed):
            self._finish()

    def lose(self, task: KeyRead | KeyProbe) -> None:
        if not self._coming:
            return
        self._tick_off(task)
        step, packs = self._coming[0], task.packs if isinstance(task, KeyRead) else []
        lost = step.lost | (self._study.wanted & chunks_of(packs)) - step.files
        if packs and self._are_few(step.files | lost):
            self._unprobed |= lost - step.lost
            left = [id for id in step.packs if all(pack.id != id for pack in packs)]
            self._coming[0] = replace(step, packs=left, lost=lost)
        else:
            self._give_up()

    def replay(self, steps: list[Step]) -> None:
        self._coming, self._is_spent = list(steps), True
        self._begin()

    def drawn(self, tally: Tally) -> dict[int, Drawn]:
        if not self.steps:
            return {}
        at = self._places(tally)
        limits = self._limits[at]
        bots = self._bots.searchsorted(limits).astype(np.float64)
        return {
            i: Drawn(self._ids[j, at], limits / KEYS, np.maximum(bots - self._bots_met[j, at], 0))
            for j, i in enumerate(self.aggregates)
        }

    def deepen(self, tally: Tally, findings: Findings) -> Outlook:
        """Begin the step that should make these counts narrow enough, if there is one."""
        study, deepest = self._study, self._sample.limits[-1] / KEYS
        if self._is_spent or len(self.steps) >= MOST_STEPS or not len(findings.choice.headline):
            return "too thin"
        asked = chances(study.request, tally, findings, self.aggregates, len(self.steps) == 1)
        in_range = np.isin(study.table.ids, study.wanted.to_array())
        holders, is_thin = tally.domain.holders(asked.groups, in_range), asked.wanted > deepest
        # Files are dear, and no use to a job that will scan anyway to find all its groups.
        is_complete = all(each.sql or each.shortfall <= 1 for each in findings.obstacles)
        if not (is_complete and self._are_few(self._holding(holders[is_thin]))):
            is_thin &= asked.least > deepest
        files = self._holding(holders[is_thin])
        wanted = np.where(is_thin, asked.wanted, np.minimum(asked.wanted, deepest))
        if (files and not is_complete) or np.sum(asked.counts * wanted) > MOST_IDS:
            return "too thin"
        others = max(self._limits[-1] / KEYS, min(asked.others, deepest))
        if np.all(wanted <= asked.now) and others * KEYS <= self._limits[-1]:
            return "not at fault" if np.all(asked.least <= asked.now) else "too thin"
        span = self._span(tally, asked.groups, wanted, others)

        def needed(start: int) -> ChunkSet:
            is_for_all = span.high > max(start, span.low)
            return study.wanted if is_for_all else self._holding(holders[wanted * KEYS > start])

        self._plan(span, files, needed)
        return "deeper" if self._coming else "too thin"

    def _span(self, tally: Tally, groups: Places, wanted: Floats, base: float) -> KeySpan:
        """Every group that has been read deeper than the others is listed, with these."""
        hashing, low, high = self._sample.hashing, int(self._limits[-1]), round(base * KEYS)
        if not tally.plan.keys:
            return KeySpan(hashing, self.aggregates, low, round(max(wanted[0] * KEYS, high)))
        names, at = group_names(tally.plan), self._places(tally)[groups]
        others = np.setdiff1d(np.flatnonzero(self._limits > low), at)
        keys = tally.exact.select(names).take(groups).cast(self.groups.schema)
        lows = self._limits[np.concatenate([at, others])]
        highs = np.maximum(np.append(wanted * KEYS, np.zeros(len(others))), np.maximum(lows, high))
        only = pa.concat_tables([keys, self.groups.take(others)]).combine_chunks()
        for name, ends in (("low", lows), ("high", highs)):
            only = only.append_column(name, pa.array(np.round(ends).astype(np.int64)))
        return KeySpan(hashing, self.aggregates, low, high, only)

    def _plan(self, span: KeySpan, files: ChunkSet, needed: Callable[[int], ChunkSet]) -> None:
        """`needed` gives the chunks to read of the layer that starts at some key."""
        (low, high), chunks = span.ends, {}
        for layer, (start, end) in enumerate(pairwise((0, *self._sample.limits))):
            if low < end and start < high:
                chunks[layer] = needed(start)
                files |= chunks[layer] - chunks_of(p for p in self._packs if p.layer == layer)
        packs = [
            p.id for p in self._packs if p.chunks.intersect(chunks.get(p.layer, files) - files)
        ]
        if self._are_few(files) and (packs or files):
            self._coming = [Step(span, packs, files, ChunkSet())]
            self._begin()
        else:
            self._give_up()

    def _begin(self) -> None:
        for step in self._coming[:1]:
            ids, self._unprobed = set(step.packs), step.files | step.lost
            self._unread = [pack for pack in self._packs if pack.id in ids]

    def _finish(self) -> None:
        engine, names = self._study.engine, group_names(self._study.plan)
        step, parts, self._parts = self._coming.pop(0), self._parts, []
        lists = pa.concat_tables(parts, promote_options="default")
        if "bots" in lists.column_names:
            self._bots = np.union1d(self._bots, pc.list_flatten(lists["bots"]).to_numpy())
            lists = lists.filter(lists["bots"].is_null())
        met, only = lists.select(names), step.span.only
        known = self.groups if self.steps else met[:0]
        listed = met[:0] if only is None else only.select(names)
        every = pa.concat_tables([known, listed.cast(known.schema), met.cast(known.schema)])
        numbers, first = number_rows(engine, every)
        self.groups, new = every.take(first).combine_chunks(), len(first) - len(known)
        self._ids, self._bots_met = np.pad([self._ids, self._bots_met], [(0, 0), (0, 0), (0, new)])
        self._limits = np.maximum(np.pad(self._limits, (0, new), "edge"), step.span.high)
        if only is not None:
            self._limits[numbers[len(known) :][: len(only)]] = only["high"].to_numpy()
        for j, i in enumerate(self.aggregates):
            pairs = distinct_pairs(lists[f"marks{i}"], numbers[len(every) - len(met) :])
            self._ids[j, :-1] += np.diff(starts_of(pairs, len(first)))
            if len(self._bots):
                is_bot = np.isin(pairs.astype(np.uint32), self._bots.astype(np.uint32))
                self._bots_met[j, :-1] += np.diff(starts_of(pairs[is_bot], len(first)))
        self.steps.append(step)
        self._begin()

    def _places(self, tally: Tally) -> Places:
        """By the tally's group, its place here. An unseen one has the last."""
        if self.groups.column_names == [ALL]:
            return np.array([len(self.groups) - 1, -1])
        keys = tally.exact.select(self.groups.column_names)
        return np.append(find_rows(self._study.engine, self.groups.cast(keys.schema), keys), -1)

    def _tick_off(self, task: KeyRead | KeyProbe) -> None:
        if isinstance(task, KeyRead):
            done = {pack.id for pack in task.packs}
            self._unread = [pack for pack in self._unread if pack.id not in done]
        else:
            self._unprobed -= ChunkSet(chunk.id for chunk in task.chunks)

    def _give_up(self) -> None:
        """The steps that are done still hold."""
        self._coming, self._parts, self._is_spent = [], [], True

    def _are_few(self, files: ChunkSet) -> bool:
        return len(files) <= max(FILE_SHARE * len(self._study.wanted), FEW_FILES)

    def _holding(self, holders: Flags) -> ChunkSet:
        return ChunkSet(self._study.table.ids[holders.any(axis=0)].tolist())
