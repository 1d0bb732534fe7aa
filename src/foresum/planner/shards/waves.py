"""Early answers from shards: which to count before the others, and when to stop waiting for them.

`routes` says whether a job tries waves, samples or scouts. A first wave has the significant
shards, and about as many at random as the job is guessed to need. Its estimate tells how many more
would make the job ready, or that the row samples would for less, or that nothing would. The other
shards are held back until then, and go to cheap machines if the job is ready. Every shard of a wave
is part of the exact answer. A slow job that needs most of its shards has a *late* wave, which holds
nothing back. In a crowd, where its time is spent in queues, it holds the rest back even so.

A wave is fixed before it is read, and is estimated only once all of it is in. Small shards finish
first, so to go by those that have come would bias the answer.
"""

import random
from functools import partial
from math import inf
from typing import Literal

from foresum.engine import Engine
from foresum.estimate import Estimate
from foresum.estimate.shards import (
    Forecast,
    ShardEstimator,
    can_estimate,
    significant,
)
from foresum.estimate.shards.digests import most_rows, usual_bins
from foresum.estimate.shards.estimator import NEW_BATCHES
from foresum.estimate.shards.tally import FIRST_SHARE, FIRST_WAVE
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import ShardsCounted
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.units import shards_in, units_of
from foresum.planner.accumulator import Accumulator
from foresum.planner.compute import computations
from foresum.planner.context import Context
from foresum.planner.inputs import Source
from foresum.planner.packs.rounds import EstimationRounds, Listener
from foresum.planner.publisher import Publisher
from foresum.planner.shards.drawing import WEIGHED, Drawing
from foresum.planner.shards.reads import ShardReads
from foresum.planner.shards.routes import (
    LEAST_GAIN,
    QUICK,
    SAMPLES_DELAY,
    WAVE_DELAY,
    Route,
    ShardRoutes,
)
from foresum.planner.shards.scouting import Scouting
from foresum.scheduler.placement import sample

Phase = Literal["new", "scouts", "waves", "samples", "over"]

SAMPLES_SECONDS = 0.1
"""Two reads of samples and their estimates cost so much machine time, beside their rows."""
FEW_SHARDS = 64
"""A table of no more has a first wave of half the size."""
FIRST_MARGIN = 1.5
"""The first wave has so many times the guess, as a second costs more than a few shards too many."""
MOST_WAVES = 4
LATE_DELAY = 10
"""A job has a late wave only if its other shards take so many of `quick_scan`."""


class ShardWaves:
    def __init__(
        self,
        context: Context,
        shards: ShardReads,
        runs: Accumulator,
        rounds: EstimationRounds,
        scouting: Scouting,
        publisher: Publisher,
        listener: Listener,
    ) -> None:
        """`runs` has the job's other chunks, which are the exact part of each estimate."""
        self._context, self._shards, self._runs, self._rounds = context, shards, runs, rounds
        self._scouting, self._publisher, self._listener = scouting, publisher, listener
        job = context.source.job
        self._request = job.request
        self._chance = random.Random(job.id if job.request.seed is None else job.request.seed)
        self._phase: Phase = "new" if shards.chunks else "over"
        self._asked = self._missing = self._first = ChunkSet()
        self._digests: list[Run] = []
        self._waves, self._is_computing, self._is_released = 0, False, False
        self._outdoes = False
        """Whether a wave has been shown, and the samples could not make the job ready either."""
        self._until, self._patience = inf, 0.0
        """The samples have until then to make the job ready, and were given so long."""
        self._routes, self._route = ShardRoutes(context, shards), Route("exact")
        self._has_passed_gap = False
        """Whether it has asked for every shard that still has a holder."""
        self._progress = 0
        """So many shards had been counted when the samples were last put off."""
        self._put_aside = 0
        """A wave of so many shards was forgone for the samples, which are tried only once."""
        shards.listeners.append(self._hear)

    @property
    def is_holding(self) -> bool:
        """Whether shards are being held back for an early answer."""
        return self._phase in ("scouts", "waves", "samples")

    @property
    def has_hope(self) -> bool:
        """Whether waves would follow, should the samples fail."""
        return self._phase == "samples" and self._route.share is not None and not self._waves

    @property
    def may_pass_gap(self) -> bool:
        """Whether a new start might make the job ready from the shards that are left."""
        is_able = not (self._shards.path.read.totals or self._context.source.job.is_input)
        is_due = is_able and not (self._publisher.is_ready or self._has_passed_gap)
        return is_due and self._can_estimate and self._routes.has_gap()

    def step(self, now: float, has_files: bool) -> None:
        """`has_files` says that much must be scanned from files, which only samples estimate."""
        if has_files or not self._shards.chunks:
            self._phase, self._rounds.resting = "over", -inf
            self._scouting.stop()
            self._shards.release()
        elif self._phase == "over":
            self._watch(now)
        elif self._phase == "scouts":
            self._scout(now)
        elif self._publisher.is_ready:
            self._end(now, "")
        elif self._phase == "new" and self._routes.holders(now):
            self._begin(now)
        elif self._phase == "new":  # only a released shard can be found to be lost
            if self._context.dispatcher.usable(now):
                self._end(now, "")
        elif self._phase == "samples":
            rounds = self._rounds
            until = max(self._until, rounds.asked + self._patience)  # each read has so long
            is_late = now > until and not self._is_waiting_its_turn(now)
            has_failed = is_late or rounds.is_hopeless or rounds.has_ended
            if has_failed and self.has_hope:
                self._begin_waves(now)
            elif has_failed and self._put_aside:
                self._phase, rounds.resting, self._until = "waves", inf, inf
                self._ask(self._put_aside, now)
            elif has_failed:
                self._end(now, "the samples have not made it ready")
        elif not (self._missing - self._shards.done or self._is_computing):  # a found run is done
            self._estimate(now)

    def give_up(self, now: float) -> None:
        """Count all the shards, and estimate no more."""
        self._outdoes = True
        self._end(now, "")

    def _begin(self, now: float) -> None:
        if self._shards.path.read.totals:
            self._route = Route("exact", "their totals are no sample of the rows")
        elif self._shards.total < LEAST_GAIN * FIRST_WAVE:
            self._route = Route("exact", QUICK)
        elif not (self._shards.done or self._context.source.job.is_input):
            self._route = self._routes.choose(now, self._can_estimate, self._least)
        match self._route.way:
            case "exact":
                self._end(now, self._route.why)
            case "samples":
                self._sample(now, self._route.why)
            case way:
                self._begin_waves(now)
                if way == "preview":
                    self._release(now)

    def _scout(self, now: float) -> None:
        self._phase, self._rounds.resting = "scouts", inf
        self._scouting.step(now)
        if self._scouting.is_over:
            why = "" if self._scouting.has_narrowed else "scouts could not tell the winners"
            self._end(now, why)

    @property
    def _least(self) -> int:
        """The size of the smallest wave."""
        return FIRST_WAVE if self._shards.total > FEW_SHARDS else -(-FIRST_WAVE // 2)

    @property
    def _can_estimate(self) -> bool:
        return can_estimate(self._context.plan, self._request, self._shards.catalog.sharding)

    def _begin_waves(self, now: float) -> None:
        self._phase, self._rounds.resting, self._until = "waves", inf, inf
        if self._request.order == "significance":
            self._first = significant(self._context.plan, self._shards.catalog)
        total, share = self._shards.total, self._route.share or 0.0
        self._ask(max(self._least, int(total * min(FIRST_MARGIN * share, FIRST_SHARE))), now)

    def _hear(self, outcome: ShardsCounted) -> None:
        if self._phase == "waves":
            self._digests += outcome.digests
            for units in [run.chunks for run in outcome.runs] + [r.chunks for r in outcome.held]:
                self._missing -= shards_in(units)

    def _estimate(self, now: float) -> None:
        context, runs, chunks = self._context, self._runs, self._shards.chunks
        if runs.held or sum(len(each.chunks) for each in self._digests) < len(self._asked):
            self._end(now, "its state is too large to estimate")
        elif sum(bool(shards_in(each.chunks) - self._first) for each in self._digests) < 2:
            self._end(now, "too few shards could be drawn to estimate from")
        elif self._routes.is_quick(now, WAVE_DELAY):
            self._end(now, QUICK)
        elif len(runs.inline) + len(chunks) >= self._listener.chunks_wanted():
            source, self._is_computing = context.source, True
            digests = sorted(self._digests, key=lambda each: each.chunks.min())
            args = source, context.plan, chunks, list(runs.parts), digests, self._first
            call = partial(context.compute.call, otherwise=self._do_without)
            call("estimating", estimate_wave, args, self._go_on, source.reused)
        elif now > (until := min(self._until, now + self._routes.exact_seconds(now))):
            self._end(now, "its other chunks are late")
        else:
            self._until = until

    def _go_on(self, found: tuple[Estimate, Forecast, Run]) -> None:
        (estimate, forecast, exact), context = found, self._context
        now, self._is_computing = context.shared.clock(), False
        if self._phase != "waves" or context.life.is_in("finishing"):
            return
        if estimate.answer.cells.nbytes <= context.shared.limits.result_mb << 20:
            self._listener.on_estimate(estimate, exact.chunks | units_of(self._asked), exact)
            self._outdoes = inf in forecast.samples and len(estimate.answer.cells) > 0
        if context.life.is_in("stopping"):
            return
        machines, shards = (
            list(sample(self._routes.holders(now), WEIGHED, 0).values()),
            self._shards,
        )
        if estimate.answer.ready or not (machines and shards.waiting):
            self._end(now, "")
            return
        best = min(machines, key=shards.seconds)
        more = forecast.shards or forecast.dear * self._routes.is_busy(now)
        has_wave = more and self._waves < MOST_WAVES
        by_shards = (more if has_wave else len(shards.waiting)) * shards.seconds(best)
        by_samples = costs.machine_seconds(best.hello.machine, *forecast.samples) + SAMPLES_SECONDS
        may_sample = not (self._rounds.has_ended or self._routes.is_quick(now, SAMPLES_DELAY))
        if may_sample and not self._put_aside and 2 * by_samples < by_shards:
            self._put_aside = more if has_wave else 0
            self._sample(now, "the row samples should make it ready for less than shards")
        elif has_wave:
            self._ask(more, now)
        elif forecast.late and self._waves <= MOST_WAVES and self._routes.has_gap():
            self._ask(forecast.late, now)  # to release the lost shard would give up all
        elif not (self._has_passed_gap or self._is_released) and self._routes.has_gap():
            self._pass_gap(now)
        elif forecast.late and self._may_wait_long(now):
            self._ask(forecast.late, now)
            self._release(now)
            self._waves = MOST_WAVES
        else:
            self._end(now, "no sample of the shards would make it ready")

    def _do_without(self) -> None:
        self._is_computing = False
        if self._phase == "waves" and not self._context.life.is_in("finishing", "stopping"):
            self.give_up(self._context.shared.clock())

    def _pass_gap(self, now: float) -> None:
        """The last wave has every shard that can be had, as all the files would be read next."""
        self._has_passed_gap, shards, live = True, self._shards, self._routes.holders(now).keys()
        if count := sum(not live.isdisjoint(shards.holders(shard)) for shard in shards.waiting):
            self._ask(count, now)
        else:
            self._end(now, "no sample of the shards would make it ready")

    def _may_wait_long(self, now: float) -> bool:
        """Whether the shards that are still held back are slow enough for a late wave to pay."""
        slow = LATE_DELAY * self._context.shared.tuning.planner.quick_scan
        is_free = not (self._is_released or self._routes.is_crowded)
        return is_free and self._routes.exact_seconds(now) > slow

    def _sample(self, now: float, why: str) -> None:
        self._phase, self._rounds.resting, self._rounds.put_off = "samples", -inf, -inf
        patience = self._context.shared.tuning.planner.direct_wait + self._route.patience
        self._patience = patience + self._routes.exact_seconds(now)
        self._until = now + self._patience
        self._context.life.note(f"reading samples, as {why}")

    def _end(self, now: float, why: str) -> None:
        if self._route.has_scouts and not self._scouting.is_over:
            self._scout(now)
            return
        self._phase, self._digests = "over", []
        self._put_off_samples(now)
        self._release(now)
        if why:
            self._context.life.note(f"counting all the shards, as {why}")

    def _put_off_samples(self, now: float) -> None:
        """They are read after all if the exact answer stalls, and none is ready."""
        context, tuning = self._context, self._context.shared.tuning.planner
        late = tuning.direct_wait + tuning.deferral * self._routes.exact_seconds(
            now, self._shards.total
        )
        late *= 1 + context.shared.crowd() / tuning.crowd
        self._rounds.resting = inf if self._publisher.is_ready or self._outdoes else now + late
        self._progress = len(self._shards.done)

    def _is_waiting_its_turn(self, now: float) -> bool:
        """If it is, the samples are given more time."""
        if is_busy := self._routes.is_busy(now):
            self._until = now + self._context.shared.tuning.planner.direct_wait
        return is_busy

    def _watch(self, now: float) -> None:
        """A job has not stalled while shards come in, or while most workers have long queues."""
        if -inf < self._rounds.resting <= now:
            is_moving = len(self._shards.done) > self._progress or self._routes.is_queued(now)
            if is_moving and not self._routes.may_stop:
                self._put_off_samples(now)
            else:
                self._rounds.resting = -inf

    def _release(self, now: float) -> None:
        self._context.dispatcher.need = self._shards.need(now)
        self._shards.release()
        self._is_released = True

    def _ask(self, count: int, now: float) -> None:
        shards, machines = self._shards, self._routes.holders(now)
        drawing = Drawing(shards, machines, self._chance, now, self._request.order == "random")
        drawing.give(self._first - self._asked)
        rows = min(most_rows(self._context.plan), self._route.groups)
        rows += usual_bins(self._context.plan, rows)
        drawing.draw(count, self._asked | self._first, rows, self._routes.is_contended(now))
        taken = self._asked.union(*map(ChunkSet, (shares := drawing.shares).values()))
        self._missing, self._asked = taken - self._asked, taken
        count, self._waves = len(self._missing), self._waves + 1
        until_ready = count / max(len(shards.waiting), 1)
        if self._waves == 1:
            until_ready = max(until_ready, self._route.share or 0.0)
        self._context.dispatcher.need = shards.need(now) * until_ready
        self._context.life.note(
            f"asking {len(shares)} workers for {count} of {shards.total} shards"
        )
        # A swollen shard is no part of the sample, so its digest is its own.
        swollen = {name: [s for s in own if s in self._first] for name, own in shares.items()}
        is_few = len(shares) < 2 * NEW_BATCHES and (self._waves == 1 or count <= 4 * NEW_BATCHES)
        if not is_few and any(swollen.values()):
            shards.ask(swollen, True, now)
        shards.ask(shares, is_few, now)


def estimate_wave(
    engine: Engine,
    source: Source,
    plan: Plan,
    chunks: ChunkSet,
    runs: list[Run],
    digests: list[Run],
    first: ChunkSet,
) -> tuple[Estimate, Forecast, Run]:
    """An executor runs this. It also gives back the exact part, as one run."""
    synopsis, exact = source.synopsis, computations.merge(engine, plan, runs)
    assert synopsis and synopsis.shards
    asked = engine, plan, source.job.request, source.table, synopsis, source.lookups
    return *ShardEstimator(*asked, synopsis.shards, chunks).estimate(exact, digests, first), exact
