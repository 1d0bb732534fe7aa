"""One job's pointers: what to read for them next, and the tally that they give.

Blocks are read in waves of rising effort. A wave counts only while every one of its live blocks is
in hand, as those that come first, or at all, are no random part of it.
"""

from bisect import bisect_left
from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec import Struct

from foresum.estimate.evidence import places
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.pointers.aiming import Aim, Aiming, terms_to_point
from foresum.estimate.pointers.frame import Frame
from foresum.estimate.pointers.measure import uniforms
from foresum.estimate.pointers.outlook import FIRST_EFFORT, MOST_GROUPS, can_point, least_effort
from foresum.estimate.pointers.tally import Reading, at_best
from foresum.estimate.reads import Reads
from foresum.estimate.study import Study
from foresum.estimate.tally import Tally
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import BlockProbe, PointerRead, Probe, Read
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import OPENING_BYTES

HOPE = 0.9
"""Pointers are tried if, with no variance at all, they would bring the shortfall down to this."""
STEPS = 1.1 ** np.arange(1, 48)
"""The further efforts that are weighed, against the last."""
MARGIN = 0.95
"""The shortfall that a further wave must be expected to give."""
FIRST_GAIN = 1.5
"""The first wave is read if the scans that it should spare cost so many times as much."""
SMALL_SHARE = 0.05
"""Deeper reads are hopeful for the sake of pointers if their first wave takes under this share."""
MOST_CELLS = 1_000_000
"""Groups × blocks that are read."""
MOST_FRAME, MOST_SEEN = 5_000_000, 100_000
"""With more blocks in the table, or more groups in the sample, there are no pointers."""


class Pointing(Struct, frozen=True):
    """All that settles which blocks an estimate rests on, and those blocks."""

    aim: Aim
    effort: float
    blocks: dict[int, list[int]]
    """By chunk id. An empty list is the whole chunk."""


class Standing(NamedTuple):
    """Where a job is, once its deepest sample has not made it ready."""

    plain: Tally
    shortfall: Callable[[Tally], float]
    scans: Callable[[], Places]
    """Gives the chunks whose scans the ranking expects to make it ready."""
    exact: float
    """What its exact answer costs, against a scan of its live chunks. Shards make that less."""
    rows: int
    """How many headline rows its answer has."""
    only: pa.Table | None
    """Its shortlist."""
    ranked: Reads | None
    """As `Ranker.whole_reads`."""


class Wave(NamedTuple):
    effort: float
    blocks: Places
    among: Flags
    """The chunks that were live."""


class Pointers:
    def __init__(self, study: Study, synopsis: Synopsis | None, seed: int) -> None:
        self._study, self._synopsis, self._seed = study, synopsis, seed
        self._is_over = synopsis is None or not can_point(study.plan, study.request)
        """No more is to be read."""
        self.is_thrifty = True
        """Whether a wave must cost less than the scans. Only a calibration does without."""
        self._share = 0.0
        self.replayed: Pointing | None = None
        self._judged_at = np.zeros(0)
        self._put_off = 0
        """If scans seemed cheaper than a first wave, it is weighed again after so many."""
        self._aiming: Aiming | None = None
        self._waves: list[Wave] = []
        self._read: Places = np.zeros(0, np.intp)
        self._found: list[pa.Table] = []

    def go_on(self, job: Standing) -> bool:
        """Want more, if that should make the job ready and cost less than the scans that would."""
        if self._is_over or self.replayed:
            return False
        if self._aiming is None:
            return self._may_do(job) and self._begin(job)
        if not (aim := self._aim):
            return False
        if self._put_off:
            return bool(np.sum(~job.plain.room.live) >= self._put_off) and self._may_pay(aim, job)
        live, money = job.plain.room.live, self._money(aim, job)
        blocks, efforts = self._candidates(aim, live)

        def is_dear(effort: float, gain: float = 1.0) -> bool:
            chosen = blocks[efforts < effort]
            is_large = len(chosen) * len(aim.groups) > MOST_CELLS or 2 * len(chosen) > len(blocks)
            return is_large or gain * self._frame.bulk(np.setdiff1d(chosen, self._read)) > money

        if wave := self._last_whole(live):
            reading, ladder = self._reading(aim, job.plain, wave), (wave.effort * STEPS).tolist()
            ladder = ladder[: bisect_left(ladder, True, key=is_dear)]
            at = bisect_left(ladder, True, key=lambda e: job.shortfall(reading.tally(e)) <= MARGIN)
            ladder = ladder[at:]
        elif is_dear(self._first, FIRST_GAIN):
            return self._wait(live)
        else:
            ladder = [self._first]
        self._waves += [Wave(effort, blocks[efforts < effort], live) for effort in ladder[:1]]
        self._is_over = not ladder
        return not self._is_over

    def may_serve(self, groups: float, live: Flags) -> bool:
        """Whether a job of so many groups may yet be ready from a small share of the blocks."""
        is_able = not self._is_over and groups <= MOST_GROUPS and not self._study.terms.quantiles
        return is_able and self._first_share(groups, live) < SMALL_SHARE

    def replay(self, was: Pointing | None, seed: int) -> None:
        self._is_over, self.replayed, self._seed = was is None, was, seed

    @np.errstate(all="ignore")
    def wants(self, live: ChunkSet) -> list[Read | Probe]:
        aiming, tasks = self._aiming, list[Read | Probe]()
        self._is_over |= bool(aiming and aiming.chunks is not None and not live <= aiming.chunks)
        if self._is_over or self._put_off or not (live and (aiming or self.replayed)):
            return []
        tasks += aiming.wants(live) if aiming else []
        groups = aiming.groups if aiming else self._aim and self._aim.groups
        if groups is not None:
            like = PointerRead([], 0, ChunkSet(), by_chunk=True, only=groups, seed=self._seed)
            tasks += self._rows.wants(live, like)
        if tasks or not (aim := self._aim):
            return tasks
        table, flags = self._study.table, np.zeros(len(self._study.table.ids), np.bool_)
        flags[places(table, live)] = True
        if self.replayed and not self._waves:
            (blocks, efforts), effort = self._candidates(aim, flags), self.replayed.effort
            self._waves = [Wave(effort, blocks[efforts < effort], flags)]
        if not (self._waves and (due := self._frame.listed(self._unread(self._waves[-1], flags)))):
            return []
        return [BlockProbe([table.by_id[id] for id in due], 0, 1, only=aim.groups, blocks=due)]

    def receive(self, task: Read | Probe, moments: pa.Table) -> None:
        if isinstance(task, PointerRead):
            self._rows.receive(task, moments)
        elif isinstance(task, Read):
            assert self._aiming
            self._aiming.receive(task, moments)
        else:
            assert isinstance(task, BlockProbe)
            self._found.append(moments.filter(~np.isin(self._frame.numbers(moments), self._read)))
            self._read = np.union1d(self._read, self._frame.of_task(task))

    def lose(self, task: Read | Probe) -> None:
        self._is_over = True

    def tally(self, plain: Tally) -> tuple[Tally, Pointing] | None:
        """From the last wave that is whole, if there is one."""
        if not ((aim := self._aim) and (wave := self._last_whole(plain.room.live))):
            return None
        blocks = {id: own for id, (_, own) in self._frame.listed(wave.blocks).items()}
        return self._reading(aim, plain, wave).tally(), Pointing(aim, wave.effort, blocks)

    @property
    def share_ahead(self) -> float:
        """About how much of the live chunks the first wave will read, until that is known."""
        aiming = self._aiming
        is_ahead = aiming and (aiming.chunks is None or aiming.groups is not None)
        is_ahead = is_ahead and not (self._waves or self._is_over or self._put_off)
        return self._share if is_ahead else 0.0

    @property
    def _aim(self) -> Aim | None:
        source = self.replayed or self._aiming
        return source.aim if source else None

    @cached_property
    def _frame(self) -> Frame:
        assert self._synopsis and self._synopsis.recipe
        return Frame(self._study.table, self._study.summaries, self._synopsis.recipe)

    @cached_property
    def _rows(self) -> Reads:
        """Of the estimating sample, for the blocks that they point at."""
        reads = Reads("estimate", self._synopsis, self._study.pruned)
        reads.depth = len(reads.rates) - 1
        return reads

    @property
    def _first(self) -> float:
        return FIRST_EFFORT * least_effort(self._study.plan, self._study.request)

    def _first_share(self, groups: float, live: Flags) -> float:
        return float(-np.expm1(-(1 + groups) * self._first / self._frame.counts[live].sum()))

    def _may_do(self, job: Standing) -> bool:
        """It judges again only once scans have changed τ."""
        plain, terms = job.plain, terms_to_point(self._study, job.plain.tau)
        if np.array_equal(self._judged_at, plain.tau) or plain.size > MOST_SEEN:
            return False
        self._judged_at = plain.tau
        if not terms or np.isinf(plain.tau[terms]).any() or self._frame.counts.sum() > MOST_FRAME:
            return False
        self._share = self._first_share(min(job.rows, MOST_GROUPS), plain.room.live)
        most = min(1 / 2, job.exact / (FIRST_GAIN * costs.BLOCK_SCANS))
        is_small = self._share < most or not self.is_thrifty
        return is_small and job.shortfall(at_best(plain, terms)) <= HOPE

    def _begin(self, job: Standing) -> bool:
        assert self._synopsis
        count, live = job.rows + job.rows // 4 + 1, job.plain.room.live
        self._aiming = Aiming(self._study, self._synopsis, self._frame, count, job.only)
        if job.ranked:
            self._aiming.borrow(job.ranked, self._ids(live))
            self._is_over = self._aim is None
        return self._may_pay(aim, job) if (aim := self._aim) else not self._is_over

    def _may_pay(self, aim: Aim, job: Standing) -> bool:
        """Before any row has pointed, the tickets alone may show that the first wave is dear."""
        blocks, efforts = self._candidates(aim, live := job.plain.room.live)
        effort = self._first * (1 if self._rows.parts(self._ids(live)) else 2)
        self._put_off = 0
        is_cheap = FIRST_GAIN * self._frame.bulk(blocks[efforts < effort]) <= self._money(aim, job)
        return is_cheap or self._wait(live)

    def _wait(self, live: Flags) -> bool:
        """Scans that count a burst leave a cell that is spread thinly, and are then no cheaper."""
        pruned = len(self._study.pruned)
        self._put_off = pruned + 2 * (int(np.sum(~live)) - pruned + 1)
        return False

    def _ids(self, live: Flags) -> ChunkSet:
        return ChunkSet(self._study.table.ids[live].tolist())

    def _money(self, aim: Aim, job: Standing) -> float:
        """The bulk of the scans that would make the job ready, unless its shards cost less.

        A ranking takes its sample's luck for knowledge, and may expect a third of what it needs.
        The guesses do not, but know only of the groups that are aimed at.
        """
        if not self.is_thrifty:
            return np.inf
        bulks, live = self._study.table.sizes + OPENING_BYTES, job.plain.room.live
        worth = np.mean([*aim.worths(self._frame).values()], axis=0)
        shares = aim.spread(self._frame).shares.max(axis=0) * worth * self._frame.rows * live
        order = np.argsort(-shares / bulks, kind="stable")
        removed = shares.sum() * (1 - job.shortfall(job.plain) ** -2)
        guessed = order[: np.searchsorted(shares[order].cumsum(), removed)]
        scans = max(bulks[guessed].sum(), bulks[job.scans()].sum())
        return float(min(scans, job.exact * bulks[live].sum()))

    def _candidates(self, aim: Aim, live: Flags) -> tuple[Places, Floats]:
        """The live blocks, each with the least effort at which it is read."""
        frame, ids = self._frame, self._study.table.ids
        tickets, blocks = aim.spread(frame).tickets, frame.of(live)
        hazards = tickets[frame.chunks(blocks)] * frame.likely_rows(blocks)
        efforts = np.full(frame.counts.sum(), np.inf)
        efforts[blocks] = -np.log(uniforms(blocks, self._seed, 1)) / hazards
        for part in self._rows.parts(self._ids(live)):
            own = part.moments.filter(np.isin(part.moments["_chunk"].to_numpy(), ids))
            np.minimum.at(efforts, frame.numbers(own), own["effort"].to_numpy())
        return blocks, efforts[blocks]

    def _unread(self, wave: Wave, live: Flags) -> Places:
        return np.setdiff1d(wave.blocks[live[self._frame.chunks(wave.blocks)]], self._read)

    def _last_whole(self, live: Flags) -> Wave | None:
        for wave in reversed(self._waves):
            if wave.among[live].all() and not len(self._unread(wave, live)):
                return wave._replace(blocks=wave.blocks[live[self._frame.chunks(wave.blocks)]])
        return None

    def _reading(self, aim: Aim, plain: Tally, wave: Wave) -> Reading:
        found = pa.concat_tables(self._found) if self._found else None
        return Reading(self._study, self._frame, aim, plain, wave.effort, wave.blocks, found)
