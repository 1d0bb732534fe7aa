"""Early answers from shards: which to count before the others, and when to stop waiting for them.

The catalog tells roughly what share of the shards a job needs. One that needs most of them goes
straight to the exact answer, and one with a few large groups tries the stored samples. Any other
asks the machines that should finish soonest for the significant shards, and for about that share at
random. Their estimate tells how many more would make the job ready, or that the row samples would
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

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate import Estimate
from foresum.estimate.shards import (
    Forecast,
    Prospect,
    Prospector,
    ShardEstimator,
    can_estimate,
    significant,
)
from foresum.estimate.shards.digests import most_rows, ranks_by_total
from foresum.estimate.shards.estimator import FIRST_SHARE, NEW_BATCHES
from foresum.estimate.shards.prospects import (
    FEW_GROUPS,
    MANY_GROUPS,
    SMALL_WAVE,
    Spread,
    can_sample,
)
from foresum.estimate.shards.tally import FIRST_WAVE
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.table import Table
from foresum.model.tasks import ShardsCounted
from foresum.model.types import is_moment
from foresum.model.units import shards_in, units_of
from foresum.planner import computations
from foresum.planner.accumulator import Accumulator
from foresum.planner.context import Context
from foresum.planner.graphs import most_values
from foresum.planner.inputs import Source
from foresum.planner.publisher import Publisher
from foresum.planner.rounds import EstimationRounds, Listener
from foresum.planner.scouting import Scouting
from foresum.planner.shards import ShardReads
from foresum.planner.sweep import usual_urgent_wait
from foresum.scheduler.placement import sample, usual, without
from foresum.scheduler.pool import Machine
from foresum.sql.summary import Summaries
from foresum.synopses.shards.scouting import contest_of

Phase = Literal["new", "scouts", "waves", "samples", "over"]

LEAST_GAIN = 3
"""A job has waves only if its exact answer costs so many times as much as the first would."""
WAVE_DELAY, SAMPLES_DELAY = 1, 4
"""A wave, and reads of samples, pay only if the exact answer takes so many of `quick_scan`."""
DISTINCT_EFFORT = 5
"""With the merging of its ids, a distinct count may take so many times its predicted reads. If
those are quick, it has one wave and holds nothing back."""
SAMPLES_SECONDS = 0.1
"""Two reads of samples and their estimates cost so much machine time, beside their rows."""
FEW_SHARDS = 64
"""A table of no more has a first wave of half the size."""
MOST_PROSPECT, FIRST_MARGIN = 0.75, 1.5
"""Waves hold back the other shards if they are guessed to need at most this share. The first has so
many times the guess, since a second costs more time than a few shards too many."""
PREVIEW_DELAY = 25
"""A job that no wave should make ready has one for show, if it takes so many of `quick_scan`."""
SOME_WORKERS, MOST_WORKERS, MOST_CELLS = 32, 160, 100_000
"""A pool of more than the first is large. A wave may call that many at a time, and up to the second
if their digests should have no more rows than the third. That bounds the cost of its estimate."""
WEIGHED = 384
"""In a pool of over twice as many, a wave chooses among a sample of the machines."""
MOST_WAVES = 4
SCOUTED_EXTREMES, SCOUTED_TOTALS, CLEAR_ROWS = 10**5, 10**7, 1000
"""Scouts pay if so many groups are possible: for a job of extremes alone, and for one that ranks by
a total. The second also needs winners with so many rows in each shard."""
SOME_CHUNKS = 64
"""A column's values are guessed from the summaries of so many chunks."""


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
        self._waves, self._is_computing = 0, False
        self._outdoes = False
        """Whether a wave has been shown, and the samples could not make the job ready either."""
        self._until = inf
        """The samples have until then to make the job ready."""
        self._share, self._width = 0.0, SOME_WORKERS
        """The job is guessed to need this share of the shards. A wave calls so many workers."""
        self._progress = 0
        """So many shards had been counted when the samples were last put off."""
        self._known: tuple[object, dict[str, Machine]] = None, {}
        """The usable machines when it last looked, and those of them that hold shards."""
        shards.listeners.append(self._hear)

    @property
    def is_holding(self) -> bool:
        """Whether shards are being held back for an early answer."""
        return self._phase in ("scouts", "waves", "samples")

    def step(self, now: float, has_files: bool) -> None:
        """`has_files` says that much must be scanned from files, which only samples estimate."""
        if has_files or not self._shards.chunks:
            self._phase, self._rounds.resting = "over", -inf
            self._scouting.stop()
            self._shards.release()
        elif self._phase == "over":
            self._watch(now)
        elif self._publisher.is_ready:
            self._end(now, "")
        elif self._phase == "new" and self._holders(now):
            self._begin(now)
        elif self._phase == "new":  # only a released shard can be found to be lost
            if self._context.dispatcher.usable(now):
                self._end(now, "")
        elif self._phase == "scouts":
            self._scout(now)
        elif self._phase == "samples":
            rounds = self._rounds
            has_failed = now > self._until or rounds.is_hopeless or rounds.has_ended
            has_hope = self._share <= MOST_PROSPECT and not self._waves
            if has_failed and has_hope and self._can_estimate:
                self._begin_waves(now)
            elif has_failed:
                self._end(now, "the samples have not made it ready")
        elif not (self._missing - self._shards.done or self._is_computing):  # a found run is done
            self._estimate(now)

    def _begin(self, now: float) -> None:
        context, shards = self._context, self._shards
        delay = WAVE_DELAY / (DISTINCT_EFFORT if context.plan.counts_distinct else 1)
        if shards.done or context.source.job.is_input:
            self._end(now, "")
        elif shards.total < LEAST_GAIN * FIRST_WAVE or self._is_quick(now, delay):
            self._end(now, "the exact answer costs little more than an estimate")
        elif self._is_worth_scouting(prospect := self._prospect(), now):
            self._scout(now)
        elif self._can_estimate:
            self._choose_waves(prospect, now)
        else:
            self._choose_samples(prospect, now)

    def _is_worth_scouting(self, prospect: Prospect, now: float) -> bool:
        plan = self._context.plan
        if self._may_stop or not contest_of(plan) or self._is_quick(now, SAMPLES_DELAY):
            return False
        if ranks_by_total(plan):
            is_clear = prospect.rows > CLEAR_ROWS * self._shards.total
            is_vast = prospect.groups > SCOUTED_TOTALS and not self._shards.path.read.sole_key
            return is_clear and is_vast and prospect.shards > SMALL_WAVE
        has_totals = any(each.function not in ("min", "max") for each in plan.aggregates)
        return prospect.groups > (MANY_GROUPS if has_totals else SCOUTED_EXTREMES)

    def _scout(self, now: float) -> None:
        self._phase, self._rounds.resting = "scouts", inf
        self._scouting.step(now)
        if self._scouting.is_over:
            self._end(
                now, "" if self._scouting.has_narrowed else "scouts could not tell the winners"
            )

    def _choose_waves(self, prospect: Prospect, now: float) -> None:
        plan, synopsis = self._context.plan, self._context.source.synopsis
        self._share, is_quick = prospect.shards, self._is_quick(now, WAVE_DELAY / 2)
        rows = min(prospect.groups, most_rows(plan))
        self._width = int(min(max(MOST_CELLS / rows, SOME_WORKERS), MOST_WORKERS))
        preview = PREVIEW_DELAY * self._context.shared.tuning.planner.quick_scan
        waved = prospect._replace(shards=max(prospect.shards, self._least / self._shards.total))
        if not is_quick and synopsis and waved.suits_samples(plan, synopsis):
            self._sample(now, "they should make it ready for less than shards")
        elif prospect.shards <= MOST_PROSPECT or self._may_stop:
            self._begin_waves(now)
            if is_quick:
                self._release(now)
        elif self._exact_seconds(now) > preview and prospect.shards < inf:
            self._begin_waves(now)
            self._release(now)
        else:
            self._end(now, "its groups are too small for a sample")

    def _choose_samples(self, prospect: Prospect, now: float) -> None:
        plan, why = self._context.plan, "shards cannot bound this query"
        is_useful = self._may_stop or can_sample(plan, self._request)
        if self._is_quick(now, SAMPLES_DELAY) or not (plan.aggregates and is_useful):
            self._end(now, why)
            return
        most = MANY_GROUPS if plan.counts_distinct else FEW_GROUPS
        if self._may_stop or prospect.groups <= most:
            self._sample(now, why)
        else:
            self._end(now, why)

    @property
    def _may_stop(self) -> bool:
        """Such a job needs some answer soon, however wide."""
        return bool(self._request.deadline or self._request.max_cost)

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
        total, share = self._shards.total, self._share if self._share <= MOST_PROSPECT else 0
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
        may_sample = not (self._rounds.has_ended or self._is_quick(now, SAMPLES_DELAY))
        if may_sample and 2 * by_samples < by_shards:
            self._sample(now, "the row samples should make it ready for less than shards")
        elif has_wave:
            self._share = 0.0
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
        self._phase, self._digests = "over", []
        self._scouting.stop()
        self._put_off_samples(now)
        self._release(now)
        if why:
            self._context.life.note(f"counting all the shards, as {why}")

    def _put_off_samples(self, now: float) -> None:
        """They are read after all if the exact answer stalls, and none is ready."""
        context, tuning = self._context, self._context.shared.tuning.planner
        late = tuning.direct_wait + tuning.deferral * self._exact_seconds(now, self._shards.total)
        late *= 1 + context.shared.crowd() / tuning.crowd
        self._rounds.resting = inf if self._publisher.is_ready or self._outdoes else now + late
        self._progress = len(self._shards.done)

    def _watch(self, now: float) -> None:
        """A job has not stalled while shards come in, or while most workers have long queues.
        Reads of samples would then only lengthen those."""
        if -inf < self._rounds.resting <= now:
            wait = usual_urgent_wait(self._holders(now), now)
            is_queued = wait > self._context.shared.tuning.planner.direct_wait
            if not self._may_stop and (is_queued or len(self._shards.done) > self._progress):
                self._put_off_samples(now)
            else:
                self._rounds.resting = -inf

    def _release(self, now: float) -> None:
        self._context.dispatcher.need = self._shards.need(now)
        self._shards.release()

    # Costs

    def _holders(self, now: float) -> dict[str, Machine]:
        usable, held = self._context.dispatcher.usable(now), self._shards.catalog.held
        if self._known[0] is not usable:
            self._known = usable, without(usable, sorted(usable.keys() - held))
        return self._known[1]

    def _exact_seconds(self, now: float, shards: int = 0) -> float:
        """Predicts how long an idle pool would take over so many shards, or those that are left."""
        machines = list(self._holders(now).values())
        some = machines[:: 1 + len(machines) // SOME_WORKERS]
        pace = sum(1 / self._shards.seconds(machine) for machine in some)
        left = shards or self._shards.total - len(self._shards.done)
        return left * len(some) / (pace * len(machines) or 1)

    def _is_quick(self, now: float, delay: float) -> bool:
        """A large or crowded pool's time is worth more than a job's own short wait."""
        shared, tuning = self._context.shared, self._context.shared.tuning.planner
        worth = max(1.0, len(self._holders(now)) / SOME_WORKERS)
        worth *= LEAST_GAIN if shared.crowd() > tuning.crowd else 1
        return worth * self._exact_seconds(now) < delay * tuning.quick_scan

    def _prospect(self) -> Prospect:
        source, plan, chunks = self._context.source, self._context.plan, self._shards.chunks
        spread = spread_of(source.table, (source.synopsis or source.table).summaries, plan, chunks)
        return Prospector(plan, self._shards.catalog, chunks, spread).prospect(self._request)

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
            """Those that it usually reads come first, as they are in its memory."""
            own = self._chance.sample(held := shards.catalog.held[name], len(held))
            own.sort(key=lambda shard: usual(shard, shards.holders(shard)) != name)
            yield from (shard for shard in own if shard not in taken)

        for shard in self._first - self._asked:
            shares.setdefault(min(shards.holders(shard), key=finish, default=""), []).append(shard)
        place = self._chance.getrandbits(16) if len(machines) > WEIGHED else 0
        some = sorted(sample(machines, max(WEIGHED, 2 * count), place))
        others = sorted((finish(name), self._chance.random(), name) for name in some)
        others.reverse()
        turns, draws = list[tuple[float, float, str]](), dict[str, Iterator[int]]()
        while count and (turns or others):
            while others and len(turns) < self._width:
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
        until_ready = max(count / max(len(shards.waiting), 1), min(self._share, 1))
        dispatcher.need = shards.need(now) * until_ready
        self._context.life.note(
            f"asking {len(shares)} workers for {count} of {shards.total} shards"
        )
        # A swollen shard is no part of the sample, so its digest is its own.
        swollen = {name: [s for s in own if s in self._first] for name, own in shares.items()}
        is_few = len(shares) < 2 * NEW_BATCHES and (self._waves == 1 or count <= 4 * NEW_BATCHES)
        if not is_few and any(swollen.values()):
            shards.ask(swollen, True, now)
        shards.ask(shares, is_few, now)

    def _timer(self, machines: dict[str, Machine]) -> Callable[[Machine], float]:
        """In random order, a job takes all machines to be alike."""
        if self._request.order == "significance":
            return self._shards.seconds
        mean = sum(map(self._shards.seconds, machines.values())) / len(machines)
        return lambda _: mean


@np.errstate(all="ignore")
def spread_of(table: Table, summaries: pa.Table, plan: Plan, chunks: ChunkSet) -> Spread:
    first, last = table.ids.searchsorted([chunks.min(), chunks.max()])
    oldest = Summaries(table.layout, summaries[first : first + 1])
    newest = Summaries(table.layout, summaries[: last + 1][-SOME_CHUNKS:])
    seconds = {
        name: abs(newest.seconds(name).high.max() - oldest.seconds(name).low.min())
        for name in plan.columns
        if is_moment(newest.types[name])
    }
    return Spread({name: most_values(newest, name) for name in plan.columns}, seconds)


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
