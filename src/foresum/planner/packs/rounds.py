"""Estimation rounds: when a job next estimates its answer, and the steps that it takes.

A round freezes the runs that are in hand, has the samples read for all other chunks, and only then
estimates, so an answer always rests on one exact set of scanned chunks. It goes back and forth
between an executor, which says what to read, and the workers, until the estimate is as good as
reading can make it. Rounds cost time, so they come the more seldom the longer they take and the
older the job is. Once in a job's life, a round may *defer* reads that cost too much beside the
exact answer. The next then comes only if that answer is late. In a large pool a round first has
held runs collected, and the more rows it takes in, the further the scan must get before the next.
"""

from collections.abc import Callable, Iterable
from functools import partial
from math import inf
from typing import Protocol

import pyarrow as pa

from foresum.estimate import Estimate, Ranking
from foresum.estimate.prices import reading_cpu
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import (
    ROW_BYTES,
    BlockProbe,
    CoverRead,
    ExtremesRead,
    KeyProbe,
    KeyRead,
    PointerRead,
    Probe,
    Read,
    weight,
)
from foresum.model.snapshot import Run
from foresum.model.synopses.excerpt import KEYS
from foresum.planner.accumulator import Accumulator
from foresum.planner.budgets.allotment import Allotment
from foresum.planner.compute import computations
from foresum.planner.compute.checkpoint import Checkpoint
from foresum.planner.compute.computations import Progress, Round
from foresum.planner.context import Context
from foresum.planner.packs.collecting import MergedRead, RunCollector

GOAL_MARGIN = 1.15


class Listener(Protocol):
    def chunks_wanted(self) -> int: ...

    def on_pruned(self, chunks: ChunkSet) -> None: ...

    def on_estimate(self, estimate: Estimate, scanned: ChunkSet, run: Run | None) -> None: ...

    def on_round_end(self, ranking: Ranking | None, scanned: int) -> None: ...


class EstimationRounds:
    def __init__(
        self,
        context: Context,
        accumulator: Accumulator,
        allotment: Allotment,
        listener: Listener,
        first: Progress,
    ) -> None:
        """`first` is how far the first round has got, if it has begun."""
        self._context, self._tuning = context, context.shared.tuning.planner
        self._accumulator = accumulator
        self.collector = RunCollector(context.dispatcher, accumulator)
        self._is_collecting = False
        self._cpu, self._goal = 0.0, inf
        """The CPU of its reads so far, and how many scanned chunks should make it ready."""
        self._rows_collected = self._rows_read = self._rows_shown = 0
        """By the last round, by its last read, and by its answer."""
        self._allotment, self._listener, self._progress = allotment, listener, first
        self._after: Checkpoint | Round | None = first.checkpoint
        self._unsent = first.tasks
        self._results: list[tuple[Read | Probe, pa.Table | None]] = []
        self._unsettled = 0
        """The packs and chunks that are being read."""
        self._missed: set[str] = set()
        """The holders of lost packs that were not there to be asked."""
        self._seen: int | None = None
        """How many chunks the last round had."""
        self._must_regain = self._must_reread = self._has_deferred = self._has_failed = False
        self.is_computing = self.is_cold = False
        """The second: the table has no stored sample for this job."""
        self.is_pruning = _has_cover(first.tasks)
        """Whether a cover is being read, which may spare many scans."""
        self.next = 0.0
        self.asked = -inf
        """When it last asked for a read."""
        self.put_off = -inf
        """Nothing is read or estimated before this, as the exact answer may come as soon."""
        self.resting = -inf
        """No round begins before this, as shards serve the job."""
        self._freeze(context.shared.clock())
        if first.checkpoint is None:
            self.is_open = False
        elif first.is_hopeless and not (first.tasks or self._scanned):  # there is nothing to show
            self.is_open, self._seen = False, 0

    @property
    def is_hopeless(self) -> bool:
        """No snapshot can be ready before the exact one."""
        return self._progress.is_hopeless

    @property
    def is_deferred(self) -> bool:
        """Deeper reads cost too much beside the exact answer, unless that proves to be late."""
        return self._progress.is_deferred

    @property
    def shards_share(self) -> float:
        return self._progress.shards_share

    @property
    def is_wide(self) -> bool:
        return self._progress.is_wide

    @property
    def is_current(self) -> bool:
        """Whether the last round had all the runs that are in hand. A listing needs none."""
        return self._in_hand == self._seen or self._context.plan.listing is not None

    @property
    def is_caught_up(self) -> bool:
        """No newer estimate will come until more runs do."""
        return not self.is_open and self.is_current

    @property
    def has_ended(self) -> bool:
        """Whether any round has."""
        return self._seen is not None

    @property
    def _in_hand(self) -> int:
        return len(self._accumulator.inline) + self.collector.chunks

    @property
    def is_reading(self) -> bool:
        return bool(self._unsent or self._unsettled or self._is_collecting)

    def is_due(self, now: float, is_enough: Callable[[int], bool] | None, *, is_last: bool) -> bool:
        """In a priority scan, `is_enough` says if so many new chunks may make the job ready.

        `is_last`: nothing is being scanned, so to wait would bring no more.
        """
        is_early = now < max(self.next, self.resting) or self._is_deferring(now)
        if self.is_open or self.is_current or is_early:
            return False
        fresh = self._in_hand - (self._seen or 0)
        is_dear = self._must_reread and now < self.began + self._tuning.longest_pause
        if not (is_last or self._can_afford(fresh, now)) or (is_enough and is_dear):
            return bool(is_enough and is_enough(fresh))
        return True

    def begin(self, now: float) -> None:
        def go_on(rows: int) -> None:
            self._is_collecting, self._rows_collected, self._rows_read = False, rows, 0
            self._freeze(self._context.shared.clock())

        self.is_open = self._is_collecting = True
        is_full = self._accumulator.is_full(self._tuning)
        if is_full or self.is_wide or self._accumulator.rows > 2 * self._tuning.merged_rows:
            self.collector.stop()
        self.collector.collect(go_on, now)
        if self._missed and self._context.dispatcher.usable(now).keys() & self._missed:
            self._missed, self._must_regain = set(), True

    def read(self, now: float) -> None:
        """Send out the reads that the round wants, once there are workers."""
        if now < self.put_off or not (self._unsent and self._context.dispatcher.usable(now)):
            return
        tasks, self._unsent, clock = self._unsent, [], self._context.shared.clock
        self._rows_read = 0
        self._unsettled += sum(map(_items, tasks))
        self.is_cold = not any(isinstance(task, Read | KeyProbe | BlockProbe) for task in tasks)
        self.asked = now
        for task in tasks:
            if isinstance(task, Probe) and not self._allotment.can_probe(task, now):
                self._settle(task, None)
                continue
            MergedRead(self._context.dispatcher, clock, self._settle).start(task)
            if type(task) is Read and task.predict is None:
                self._must_reread = not task.by_chunk
        self._context.life.note("; ".join(map(_describe, tasks)))

    def estimate(
        self, now: float, *, may_rank: bool, coming: Iterable[int] = (), is_held: bool = False
    ) -> None:
        """Hand the round to an executor, if it waits for nothing else.

        Those chunks are `coming` from rollups, or have come. Shards may be `is_held` back.
        """
        if not self.is_open or self.is_reading or self.is_computing:
            return
        if self._has_failed:
            self._do_without()
            return
        context, source = self._context, self._context.source
        away = source.table.beyond(context.dispatcher.usable(now)) if may_rank else None
        may_defer = not (self._has_deferred or self._allotment.is_set)
        spared = ChunkSet(coming) if may_defer else None
        news = self._runs, self._results, self._must_regain
        round = Round(self._after, *news, away, context.compute.is_urgent, spared)
        round = self._after = round._replace(row_cpu=self._row_cpu(), is_held=is_held)
        self._results, self._must_regain, self.is_computing = [], False, True
        args = source, context.plan, round, context.shared.limits.result_mb
        call = partial(context.compute.call, otherwise=self._do_without)
        call("estimating", computations.advance, args, self._hear, source.reused)

    def _do_without(self) -> None:
        """An estimate has failed, so this round and all later ones end with none."""
        self._has_failed, self._after = True, None
        self._hear(Progress(None, [], is_hopeless=True, is_wide=True))

    def _row_cpu(self) -> float | None:
        """Gives `Round.row_cpu`, from the reads of samples since it was last asked."""
        packs = [p for task, _ in self._results if type(task) is Read for p in task.packs]
        if not (rows := sum(pack.rows for pack in packs)):
            return None
        before, self._cpu = self._cpu, self._context.dispatcher.timings.cpu_of(Read.__name__)
        return max(0.0, self._cpu - before - reading_cpu(packs)) / rows

    def _can_afford(self, fresh: int, now: float) -> bool:
        """Whether so many more chunks, or the time since, pay for another round like the last.

        The one that should make the job ready is always worth it.
        """
        tuning = self._tuning
        if not tuning.merges(len(self._context.dispatcher.machines)):
            return True
        if self._in_hand - fresh < self._goal <= self._in_hand:
            return True
        progress = fresh / max(1, self._listener.chunks_wanted())
        progress += (now - self.began) / tuning.round_seconds
        return (
            progress * tuning.job_rows >= self._rows_collected + self._rows_read + self._rows_shown
        )

    def _is_deferring(self, now: float) -> bool:
        context, tuning = self._context, self._tuning
        if not self.is_deferred:
            return False
        seconds = tuning.deferral * (1 + context.dispatcher.need)
        return now < self.began + seconds * (1 + context.shared.crowd() / tuning.crowd)

    def _freeze(self, now: float) -> None:
        self._runs, self._scanned = (
            list(self._accumulator.parts),
            ChunkSet(self._accumulator.inline),
        )
        self.is_open, self.began = True, now

    def _settle(self, task: Read | Probe, moments: pa.Table | None) -> None:
        self._results.append((task, moments))
        self._unsettled -= _items(task)
        if moments is not None:
            self._rows_read += weight(moments)
        else:
            self._context.life.note(f"gave up {_describe(task)}")
            if isinstance(task, Read) and task.predict is None:
                usable = self._context.dispatcher.usable(self._context.shared.clock())
                self._missed.update(n for p in task.packs for n in p.holders if n not in usable)

    def _hear(self, progress: Progress) -> None:
        self._progress = progress._replace(estimate=None, merged=None)
        self._unsent, self.is_computing = progress.tasks, False
        self.is_pruning = _has_cover(progress.tasks)
        self._listener.on_pruned(progress.pruned)
        if progress.checkpoint is not None:
            self._after = progress.checkpoint
        if not self._context.life.is_in("finishing", "stopping"):
            self.read(self._context.shared.clock())  # before the estimate, which they will replace
        if progress.merged is not None:
            self._accumulator.replace(self._runs, progress.merged)
            self._runs = [progress.merged]
        if progress.estimate is not None:
            self._rows_shown = progress.estimate.answer.cells.nbytes // ROW_BYTES
            self._listener.on_estimate(
                progress.estimate, self._scanned, next(iter(self._runs), None)
            )
        if not progress.tasks:
            self.is_open, self._seen, self._runs = False, len(self._scanned), []
            if progress.ranking:
                self._goal = self._seen + GOAL_MARGIN * progress.ranking.needed
            self._listener.on_round_end(progress.ranking, self._seen)
            self._rest()
            if progress.is_deferred:  # the next round is due even if no run has come by then
                self._seen, self._has_deferred = None, True

    def _rest(self) -> None:
        now, life = self._context.shared.clock(), self._context.life
        rest = now - self.began if self._seen else 0.0
        if not life.is_in("ranked"):
            rest = self._tuning.sweep_rest * max(rest, self._tuning.least_check_gap)
        # A wrong clock can make a job's age huge.
        least = min(self._tuning.round_gap * life.age, self._tuning.longest_pause)
        self.next = now + max(rest, least)


def _has_cover(tasks: list[Read | Probe]) -> bool:
    return any(isinstance(task, CoverRead) for task in tasks)


def _items(task: Read | Probe) -> int:
    return len(task.chunks if isinstance(task, Probe) else task.packs)


def _describe(task: Read | Probe) -> str:
    if isinstance(task, KeyRead | KeyProbe):
        items, share = "packs" if isinstance(task, Read) else "chunks", task.span.ends[1] / KEYS
        return f"reading {_items(task)} {items} for up to {share:.3%} of {task.span.hashing.column}"
    if isinstance(task, CoverRead):
        return f"reading {len(task.packs)} packs of {task.rollup.title}, to prune and rank"
    if isinstance(task, ExtremesRead):
        return f"reading {len(task.packs)} packs of extremes"
    if isinstance(task, PointerRead):
        return f"reading {len(task.packs)} packs of the estimating sample for pointers"
    if isinstance(task, BlockProbe):
        count = sum(len(chosen) or 1 for _, chosen in task.blocks.values())
        return f"reading {count} row groups of {len(task.chunks)} chunks, by pointers"
    if isinstance(task, Probe):
        return f"probing {len(task.chunks)} chunks"
    sample = "estimating" if task.predict is None else "ranking"
    return f"reading {len(task.packs)} packs of the {sample} sample at depth {task.depth}"
