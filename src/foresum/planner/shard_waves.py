"""Early answers from shards: which to count before the others, and when to stop waiting for them.

A job with a few large groups tries the stored samples, which then cost the least. Any other job
first asks for the significant shards and a few at random, from the machines that should finish
soonest. Their estimate tells how many more would make the job ready, or that the row samples would
for less, or that nothing would. The other shards are held back until then, and go to cheap machines
if the job is ready. Every shard of a wave is part of the exact answer.

A wave is fixed before it is read, and is estimated only once all of it is in. Small shards finish
first, so to go by those that have come would bias the answer.
"""

import heapq
import random
from collections.abc import Callable, Iterator
from math import inf
from typing import Literal

from foresum.engine import Engine
from foresum.estimate import Estimate
from foresum.estimate.shards import (
    Forecast,
    Prospect,
    ShardEstimator,
    can_estimate,
    prospect_of,
    significant,
)
from foresum.estimate.shards.estimator import NEW_BATCHES
from foresum.estimate.shards.prospects import MANY_GROUPS
from foresum.estimate.shards.tally import FIRST_WAVE
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.tasks import ShardsCounted
from foresum.model.units import shards_in, units_of
from foresum.planner import computations
from foresum.planner.accumulator import Accumulator
from foresum.planner.context import Context
from foresum.planner.graphs import most_values
from foresum.planner.inputs import Source
from foresum.planner.publisher import Publisher
from foresum.planner.rounds import EstimationRounds, Listener
from foresum.planner.shards import ShardReads
from foresum.scheduler.placement import sample, without
from foresum.scheduler.pool import Machine
from foresum.sql.summary import Summaries

Phase = Literal["new", "waves", "samples", "over"]

LEAST_GAIN = 3
"""A job has waves only if its exact answer costs so many times as much as the first would."""
WAVE_DELAY, SAMPLES_DELAY = 1, 4
"""A wave, and reads of samples, pay only if the exact answer takes so many of `quick_scan`."""
DISTINCT_EFFORT = 50
"""With the merging of its ids, a distinct count may take so many times its predicted reads. If
those are quick, it has one wave and holds nothing back."""
SAMPLES_SECONDS = 0.1
"""Two reads of samples and their estimates cost so much machine time, beside their rows."""
FEW_SHARDS = 64
"""A table of no more has a first wave of half the size."""
MOST_WORKERS = 32
"""A wave calls no more, so that its estimate costs the same in a pool of any size."""
WEIGHED = 384
"""In a pool of over twice as many, a wave chooses among a sample of the machines."""
MOST_WAVES = 4
SOME_CHUNKS = 64
"""A column's values are guessed from the summaries of so many chunks."""


class ShardWaves:
    def __init__(
        self,
        context: Context,
        shards: ShardReads,
        runs: Accumulator,
        rounds: EstimationRounds,
        publisher: Publisher,
        listener: Listener,
    ) -> None:
        """`runs` has the job's other chunks, which are the exact part of each estimate."""
        self._context, self._shards, self._runs, self._rounds = context, shards, runs, rounds
        self._publisher, self._listener = publisher, listener
        job = context.source.job
        self._request = job.request
        self._chance = random.Random(job.id if job.request.seed is None else job.request.seed)
        self._phase: Phase = "new" if shards.chunks else "over"
        self._asked = self._missing = self._first = ChunkSet()
        self._digests: list[Run] = []
        self._waves, self._is_computing = 0, False
        self._outdoes = False
        """Whether a wave has been shown, and the samples could not make the job ready either."""
        self._until = inf
        """The samples have until then to make the job ready."""
        self._known: tuple[object, dict[str, Machine]] = None, {}
        """The usable machines when it last looked, and those of them that hold shards."""
        shards.listeners.append(self._hear)

    @property
    def is_holding(self) -> bool:
        """Whether shards are being held back for an early answer."""
        return self._phase in ("waves", "samples")

    def step(self, now: float, has_files: bool) -> None:
        """`has_files` says that much must be scanned from files, which only samples estimate."""
        if has_files or not self._shards.chunks:
            self._phase, self._rounds.resting = "over", -inf
            self._shards.release()
        if self._phase == "over":
            return
        if self._publisher.is_ready:
            self._end(now, "")
        elif self._phase == "new" and self._holders(now):
            self._begin(now)
        elif self._phase == "new":  # only a released shard can be found to be lost
            if self._context.dispatcher.usable(now):
                self._end(now, "")
        elif self._phase == "samples":
            rounds = self._rounds
            has_failed = now > self._until or rounds.is_hopeless or rounds.has_ended
            if has_failed and not self._waves and self._can_estimate:
                self._begin_waves(now)
            elif has_failed:
                self._end(now, "the samples have not made it ready")
        elif not (self._missing - self._shards.done or self._is_computing):  # a found run is done
            self._estimate(now)

    def _begin(self, now: float) -> None:
        context, shards, request = self._context, self._shards, self._request
        delay = WAVE_DELAY / (DISTINCT_EFFORT if context.plan.counts_distinct else 1)
        may_stop = request.deadline or request.max_cost  # and then needs some answer
        is_thrifty = may_stop or request.stop_when_ready
        if shards.done or context.source.job.is_input:
            self._end(now, "")
        elif shards.total < LEAST_GAIN * FIRST_WAVE or self._is_quick(now, delay):
            self._end(now, "the exact answer costs little more than an estimate")
        elif not ((prospect := self._prospect()).suits_shards(context.plan) or may_stop):
            self._end(now, "its groups are too small for a sample")
        elif self._is_quick(now, WAVE_DELAY / 2):
            if self._can_estimate:
                self._begin_waves(now)
                self._release(now)
            else:
                self._end(now, "shards cannot bound this query")
        elif (synopsis := context.source.synopsis) and prospect.suits_samples(
            context.plan, synopsis
        ):
            self._sample(now, "they should make it ready for less than shards")
        elif self._can_estimate:
            self._begin_waves(now)
            if prospect.is_long_shot(context.plan) and not is_thrifty:
                self._release(now)
        elif self._is_quick(now, SAMPLES_DELAY) or not context.plan.aggregates:
            self._end(now, "shards cannot bound this query")
        else:
            self._sample(now, "shards cannot bound this query")
            if prospect.groups > MANY_GROUPS and not is_thrifty:
                self._phase = "over"
                self._release(now)

    @property
    def _can_estimate(self) -> bool:
        return can_estimate(self._context.plan, self._request, self._shards.catalog.sharding)

    def _begin_waves(self, now: float) -> None:
        self._phase, self._rounds.resting, self._until = "waves", inf, inf
        if self._request.order == "significance":
            self._first = significant(self._context.plan, self._shards.catalog)
        self._ask(FIRST_WAVE if self._shards.total > FEW_SHARDS else -(-FIRST_WAVE // 2), now)

    def _hear(self, outcome: ShardsCounted) -> None:
        if self._phase == "waves":
            self._digests += outcome.digests
            for units in [run.chunks for run in outcome.runs] + [r.chunks for r in outcome.held]:
                self._missing -= shards_in(units)

    def _estimate(self, now: float) -> None:
        context, runs, chunks = self._context, self._runs, self._shards.chunks
        if runs.held or sum(len(each.chunks) for each in self._digests) < len(self._asked):
            self._end(now, "its state is too large to estimate")
        elif self._is_quick(now, WAVE_DELAY):
            self._end(now, "the exact answer costs little more than an estimate")
        elif len(runs.inline) + len(chunks) >= self._listener.chunks_wanted():
            source, self._is_computing = context.source, True
            digests = sorted(self._digests, key=lambda each: each.chunks.min())
            args = source, context.plan, chunks, list(runs.parts), digests, self._first
            context.compute.call("estimating", estimate_wave, args, self._go_on, source.reused)
        elif now > (until := min(self._until, now + self._exact_seconds(now))):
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
        machines, shards = list(sample(self._holders(now), WEIGHED, 0).values()), self._shards
        if estimate.answer.ready or not (machines and shards.waiting):
            self._end(now, "")
            return
        best = min(machines, key=shards.seconds)
        has_wave = forecast.shards and self._waves < MOST_WAVES
        by_shards = (forecast.shards if has_wave else len(shards.waiting)) * shards.seconds(best)
        by_samples = costs.machine_seconds(best.hello.machine, *forecast.samples) + SAMPLES_SECONDS
        if 2 * by_samples < by_shards and not self._is_quick(now, SAMPLES_DELAY):
            self._sample(now, "the row samples should make it ready for less than shards")
        elif has_wave:
            self._ask(forecast.shards, now)
        else:
            self._end(now, "no sample of the shards would make it ready")

    def _sample(self, now: float, why: str) -> None:
        self._phase, self._rounds.resting, self._rounds.put_off = "samples", -inf, -inf
        self._until = (
            now + self._context.shared.tuning.planner.direct_wait + self._exact_seconds(now)
        )
        self._context.life.note(f"reading samples, as {why}")

    def _end(self, now: float, why: str) -> None:
        """Samples are read after all if the exact answer proves to be late, and none is ready."""
        context, tuning = self._context, self._context.shared.tuning.planner
        late = tuning.direct_wait + tuning.deferral * self._exact_seconds(now)
        late *= 1 + context.shared.crowd() / tuning.crowd
        self._rounds.resting = inf if self._publisher.is_ready or self._outdoes else now + late
        self._phase, self._digests = "over", []
        self._release(now)
        if why:
            context.life.note(f"counting all the shards, as {why}")

    def _release(self, now: float) -> None:
        self._context.dispatcher.need = self._shards.need(now)
        self._shards.release()

    # Costs

    def _holders(self, now: float) -> dict[str, Machine]:
        usable, held = self._context.dispatcher.usable(now), self._shards.catalog.held
        if self._known[0] is not usable:
            self._known = usable, without(usable, sorted(usable.keys() - held))
        return self._known[1]

    def _exact_seconds(self, now: float) -> float:
        """Predicts how long the whole pool would take over the shards that are left, if idle."""
        machines = list(self._holders(now).values())
        some = machines[:: 1 + len(machines) // MOST_WORKERS]
        pace = sum(1 / self._shards.seconds(machine) for machine in some)
        left = self._shards.total - len(self._shards.done)
        return left * len(some) / (pace * len(machines) or 1)

    def _is_quick(self, now: float, delay: float) -> bool:
        """A large or crowded pool's time is worth more than a job's own short wait."""
        shared, tuning = self._context.shared, self._context.shared.tuning.planner
        worth = max(1.0, len(self._holders(now)) / MOST_WORKERS)
        worth *= LEAST_GAIN if shared.crowd() > tuning.crowd else 1
        return worth * self._exact_seconds(now) < delay * tuning.quick_scan

    def _prospect(self) -> Prospect:
        source, shards = self._context.source, self._shards

        def values(name: str) -> float | None:
            summaries = (source.synopsis or source.table).summaries
            return most_values(Summaries(source.table.layout, summaries[-SOME_CHUNKS:]), name)

        stored = sum(span.rows for span in shards.catalog.spans) / len(shards.catalog.chunks)
        return prospect_of(self._context.plan, self._request, stored * len(shards.chunks), values)

    # Waves

    def _ask(self, count: int, now: float) -> None:
        """Each shard in turn goes to the machine that would finish one more soonest."""
        shards, dispatcher, machines = self._shards, self._context.dispatcher, self._holders(now)
        taken, shares = {*self._asked, *self._first}, dict[str, list[int]]()
        seconds = self._timer(machines)

        def finish(name: str) -> float:
            if (machine := machines.get(name)) is None:
                return inf
            return machine.wait("early", now) + (len(shares.get(name, ())) + 1) * seconds(machine)

        def drawn(name: str) -> Iterator[int]:
            own = shards.catalog.held[name]
            yield from (shard for shard in self._chance.sample(own, len(own)) if shard not in taken)

        for shard in self._first - self._asked:
            shares.setdefault(min(shards.holders(shard), key=finish, default=""), []).append(shard)
        place = self._chance.getrandbits(16) if len(machines) > WEIGHED else 0
        some = sorted(sample(machines, max(WEIGHED, 2 * count), place))
        others = sorted((finish(name), self._chance.random(), name) for name in some)
        others.reverse()
        turns, draws = list[tuple[float, float, str]](), dict[str, Iterator[int]]()
        while count and (turns or others):
            while others and len(turns) < MOST_WORKERS:
                heapq.heappush(turns, turn := others.pop())
                draws[turn[2]] = drawn(turn[2])
            _, lot, name = heapq.heappop(turns)
            if (pick := next(draws[name], None)) is not None:
                taken.add(pick)
                shares.setdefault(name, []).append(pick)
                heapq.heappush(turns, (finish(name), lot, name))
                count -= 1
        self._missing, self._asked = ChunkSet(taken) - self._asked, ChunkSet(taken)
        count, self._waves = len(self._missing), self._waves + 1
        dispatcher.need = shards.need(now) * count / max(len(shards.waiting), 1)
        is_apart = self._waves == 1 or (len(shares) < NEW_BATCHES and count <= 2 * NEW_BATCHES)
        self._context.life.note(
            f"asking {len(shares)} workers for {count} of {shards.total} shards"
        )
        shards.ask(shares, is_apart, now)

    def _timer(self, machines: dict[str, Machine]) -> Callable[[Machine], float]:
        """In random order, a job takes all machines to be alike."""
        if self._request.order == "significance":
            return self._shards.seconds
        mean = sum(map(self._shards.seconds, machines.values())) / len(machines)
        return lambda _: mean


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
