"""The chunks that a stage counts from shards.

A split is one shard of all those chunks, and a worker gets one task for all its shards. A shard
goes to whichever holder suits the job: the one that should finish soonest while the job is not
ready, and the cheaper one after that. The other holder stands in for one that is late, silent, gone
or damaged. If a shard has no holder left, all the chunks are counted from their files instead.

Workers serve first the job that needs least, and a prediction can be wrong tenfold. So in a crowd a
job first counts one shard as a *trial*, and sends the others with the need that this has shown.

Shards' runs are kept apart from chunks' runs until every shard is in, so that they can be dropped.
"""

from bisect import insort
from collections.abc import Callable, Iterable, Mapping
from math import inf
from statistics import median_low
from zlib import crc32

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Failed, Held, Outcome, ShardRead, ShardsCounted
from foresum.model.snapshot import Run, ShardList
from foresum.model.synopses.shards import Shards
from foresum.model.units import shards_in
from foresum.planner.accumulator import Accumulator
from foresum.planner.budgets.budget import Budget
from foresum.planner.context import Context
from foresum.planner.packs.rollups import checks_files
from foresum.scheduler import Attempt, Policy
from foresum.scheduler.machines import Machine, compare_speeds, usual_users
from foresum.scheduler.placement import Placement, Taker, balance, sample, without
from foresum.scheduler.races import RacingSet
from foresum.scheduler.speculation import Speculation
from foresum.synopses.shards.access import ShardPath
from foresum.synopses.shards.scouting import contest_of

NO_PATH = ShardPath(ChunkSet(), ShardRead("", (), ChunkSet()), 0.0, 0.0)
HEDGE_FACTOR, HEDGE_SLACK = 1.25, 0.02
"""An urgent read is late after so many times the time of its peers, and so many seconds more."""
THRIFT_MARGIN = 10
"""A ready job leans to cheap holders if its deadline leaves so many times the time it needs."""
CROWD = 4
"""So many jobs on the planner, or users on the usual worker, make the order of jobs matter."""
LEAST_TRIED = 0.01
"""A job that should need fewer seconds of the pool is not worth a trial."""
DOUBTED = 2.5
"""A trial is made again if it shows a need of so many times the job's calls. A cold executor or an
outsize shard would otherwise put a small job behind the whole crowd. The lesser time counts."""
TRIAL_LOTS = 8
TELLING_CPU = 0.02
"""Reads that are worth fewer seconds of a core say nothing of their workers' speeds."""
TASK_ROWS = 500_000_000
"""A worker's shards are cut into tasks of about so many rows, so that none holds it for long."""


class ShardReads(RacingSet):
    def __init__(
        self, context: Context, accumulator: Accumulator, budget: Budget, path: ShardPath | None
    ) -> None:
        """`accumulator` is the stage's. No shard is read until it is asked for or released."""
        policy = Policy("early", is_batched=True, setup=costs.SHARD_CALL_CPU)
        super().__init__(context.dispatcher, policy)
        self._context, self._tuning = context, context.shared.tuning.planner
        self.speculation = Speculation(self._tuning, self.dispatcher.user, HEDGE_SLACK)
        self.path, self._budget = path or NO_PATH, budget
        self.chunks = self.path.chunks
        """They are counted this way, or are about to be. It is empty if the shards are lost."""
        self._stage_runs, self.runs = accumulator, Accumulator(context.compute, context.plan, None)
        self.listeners: list[Callable[[ShardsCounted], None]] = []
        """Each is given every outcome that is accepted, so it meets no shard twice."""
        self.loss = ""
        """Why some shard cannot be had. The stage must then `drop` them all."""
        self.is_broke = False
        """The money left buys no shard, and none is being read."""
        self.pace, self._paces = 1.0, 0
        """A shard's measured time over its predicted time, and how many reports that rests on."""
        self._work = self.dispatcher.pool.work(self.path.cpu, self.path.read.size)
        self._finished: set[Machine] = set()
        """These have done their part of the present read, so its turn has come there."""
        self._is_released = self._is_folded = False
        self._asked: dict[int, str] = {}
        self._apart = BitMap()
        self._trial: list[int] | None = None
        """The other shards wait for one of these. It is None until that has been decided."""
        self._observed: dict[Machine, float] = {}
        """Each worker's time over its prediction, in the present read."""
        self._times: list[float] = []
        """Its replies have taken so long. They are sorted."""
        self._merging = 0.0
        """The seconds of a full core that each shard's state should take to merge."""
        self._stranded_since, self._crowd = inf, 0
        self._inline_rows = 0
        self.total = self.catalog.sharding.count if path else 0
        self.add(range(self.total))
        if blank := self.path.blank:
            self._count_done(blank)
        self._places = {shard: n for n, shard in enumerate(self.waiting)} if blank else None
        """The shards that are read, by their turns at checking the files."""

    @property
    def catalog(self) -> Shards:
        synopsis = self._context.source.synopsis
        assert synopsis and synopsis.shards
        return synopsis.shards

    @property
    def is_awaited(self) -> bool:
        """Whether the stage's accumulator has yet to be given the runs."""
        return bool(self.chunks) and not self._is_folded and self.runs is not self._stage_runs

    def listed(self, counted: AbstractBitMap) -> ShardList:
        return ShardList(self.path.read.generation, self.total, self.chunks, ChunkSet(counted))

    # For the stage

    def ask(self, shares: Mapping[str, Iterable[int]], is_apart: bool, now: float) -> None:
        """Count these shards now, with digests, on those workers for as long as they are sound."""
        asked = {shard: name for name, share in shares.items() for shard in share}
        self._asked |= asked
        self._apart.update(asked if is_apart else ())
        self.dispatcher.need += self.calls(len(shares), now)
        self.schedule(now)

    def release(self) -> None:
        """Let `schedule` send the shards that nobody has asked for."""
        self._is_released = True

    def need(self, now: float) -> float:
        """About how many seconds of the whole pool the shards that are left need."""
        work = (
            (self.total - len(self.done)) * (self.cost(0) + self._merging) if self.chunks else 0.0
        )
        return work and work / (self.dispatcher.pool.speed(now) or 1.0)

    def calls(self, workers: int, now: float) -> float:
        """The seconds of the pool that it takes to call on so many workers, beside the `need`."""
        return workers * costs.CALL_CPU / (self.dispatcher.pool.speed(now) or 1.0)

    def is_dear(self, now: float) -> bool:
        """Whether the money left would not buy the shards that wait, even from the cheapest."""
        if self._budget.most == inf or not self.waiting:
            return False
        prices = (self._price(m, len(self.waiting)) for m in self.machines(now).values())
        return self.is_broke or min(prices, default=0.0) > self._budget.money

    def adopt(self, run: Held) -> bool:
        """Count a run that an earlier owner left on a worker.

        If that one may have had scouts, the run may have only some of its shards' groups.
        """
        if contest_of(self._context.plan):
            return False
        shards = BitMap(shards_in(run.chunks))
        if len(shards) < len(run.chunks) or not shards <= self.wanted - self.done:
            return False
        self._count_done(run)
        self._drop_needless(shards)
        return True

    def _count_done(self, run: Run | Held) -> None:
        self.runs.take(run)
        self.done |= (shards := BitMap(shards_in(run.chunks)))
        self.waiting -= shards

    def forget(self, worker: str) -> None:
        """Read again the shards whose runs that worker held, unless the stage has those."""
        if self.is_awaited:
            self.reopen(shards_in(self.runs.drop(lambda run: run.worker == worker)))

    def hand_over(self) -> None:
        """Give the runs to the stage as they are. Every shard and other chunk must be counted."""
        if self.is_awaited:
            assert self.is_done and not self._stage_runs.counted.intersect(self.chunks)
            self._stage_runs.absorb(self.runs)
            self.runs = self._stage_runs

    def fold(self) -> None:
        """Once all the runs are here, give the stage their merge as a run of whole chunks."""
        is_whole = self.is_awaited and self.is_done and not self.runs.held
        if is_whole and not self.path.read.sole_key and self.runs.merge():
            self._is_folded = self._stage_runs.take(Run(self.chunks, self.runs.parts[0].state))

    def drop(self) -> ChunkSet:
        """Stop, and return the chunks, which the stage must count in another way."""
        chunks, self.chunks, self.loss = self.chunks, ChunkSet(), ""
        self.withdraw(self.wanted)
        return chunks

    def schedule(self, now: float) -> None:
        self.stranded = BitMap()
        if self.waiting and not self.loss:
            self._review_trial(now)
            super().schedule(now)
        self._stranded_since = min(self._stranded_since, now) if self.stranded else inf
        self._crowd = max(self._crowd, self._context.shared.crowd()) if self.stranded else 0
        if self.stranded and (lost := self._first_lost(now)) is not None:
            holders = " or ".join(self.holders(lost)) or "any worker"
            self.loss = f"shard {lost} cannot be read from {holders}"

    @property
    def _is_free(self) -> bool:
        """Whether any shard may be sent."""
        return self._is_released and not self._trial

    def _review_trial(self, now: float) -> None:
        dispatcher = self.dispatcher
        if self._trial is None and self._is_released:
            self._trial = []
            if self._is_worth_trial(now):
                self._trial = list(self._asked) or [self._draw_trial()]
                self._apart.update(() if self._asked else self._trial)
                dispatcher.need = self.need(now) / self.total
                return
        elif self._trial and (self.done.intersect(BitMap(self._trial)) or not dispatcher.is_urgent):
            if self.done and self._is_doubted(now):
                self._trial = [self._draw_trial()]
                self._apart.update(self._trial)
                return
            self._trial = []
        else:
            return
        calls = self.calls(min(len(self.waiting), len(dispatcher.machines)), now)
        dispatcher.need = max(dispatcher.need, self.need(now) + calls)

    def _is_doubted(self, now: float) -> bool:
        dispatcher, is_first = self.dispatcher, len(self.done) == 1 and not self._asked
        calls = self.calls(len(dispatcher.machines), now)
        is_open = is_first and dispatcher.is_urgent and bool(dispatcher.pool.cells and self.waiting)
        return is_open and self.need(now) > DOUBTED * calls

    def _draw_trial(self) -> int:
        """A busy relay would take several times too long."""
        first, relays = crc32(self._context.source.job.id.encode()), self.dispatcher.pool.cells
        first += len(self.done) * self.total // 2
        lots = [(first + step) % self.total for step in range(TRIAL_LOTS)]
        lots = [lot for lot in lots if lot in self.waiting] or [self.waiting.min()]
        return next((lot for lot in lots if relays.keys().isdisjoint(self.holders(lot))), lots[0])

    def _is_worth_trial(self, now: float) -> bool:
        if self.done or not self.dispatcher.is_urgent or self.need(now) < LEAST_TRIED:
            return False
        users = usual_users(sample(self.dispatcher.machines, 16, 0))
        return max(self._context.shared.crowd(), users) >= CROWD

    # Hooks

    def cost(self, split: int) -> float:
        return self.pace * self._work

    def holders(self, split: int) -> tuple[str, ...]:
        return self.catalog.holders[split]

    def machines(self, now: float) -> dict[str, Machine]:
        """A draining worker still reads what no other can, until its shards have new holders."""
        usable, all = self.dispatcher.usable(now), self.dispatcher.machines
        others = (
            [all[name] for name in sorted(all.keys() - usable)] if len(usable) < len(all) else []
        )
        draining = {m.name: m for m in others if m.draining and not m.is_silent(now)}
        return usable | draining if draining else usable

    def runnable(self, splits: AbstractBitMap) -> Iterable[int]:
        if self._is_free:
            return splits
        return [shard for shard in self._trial or self._asked if shard in splits]

    def task(self, splits: list[int], machine: Machine) -> ShardRead:
        read, source, count = self.path.read, self._context.source, len(splits)
        ids = self.chunks.to_array() if checks_files(source, len(self.chunks)) else ()
        turns = [self._places[shard] for shard in splits] if self._places else splits
        step = len(self._places) if self._places else self.total
        return replace(
            read,
            shards=splits,
            is_apart=splits[0] in self._apart,
            digest=self.catalog.sharding if splits[0] in self._asked else None,
            inline_rows=self._inline_rows,
            files=[source.table.by_id[id] for turn in turns if ids for id in ids[turn::step]],
            size=count * read.size,
            rows=count * read.rows,
            work=self.cost(0),
        )

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, ShardsCounted)
        for run in _runs_of(outcome):
            if not self.runs.take(run):
                raise RuntimeError(f"{worker} counted a shard twice")
        self._merging = sum(run.rows for run in outcome.held) * costs.MERGED_ROW_CPU / len(splits)
        dispatcher, served = self.dispatcher, len(splits) * self.cost(0)
        left = dispatcher.need - served / (dispatcher.pool.speed(now) or inf)
        dispatcher.need = max(left, dispatcher.need / 2)
        for listener in self.listeners:
            listener(outcome)

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        if lacking := attempt.left - self._reported(attempt, outcome):
            name = attempt.machine.name
            self.dispatcher.note(f"{len(lacking)} shards are missing or damaged on {name}")
            self._pass_over(name, lacking)
            self._strike(attempt, lacking)
        if attempt.left:
            super().hear(outcome, now)
        else:
            self._judge(now)

    # Placing

    def seconds(self, machine: Machine) -> float:
        """What one shard takes there."""
        alone = costs.machine_seconds(machine.hello.machine, self.path.cpu, self.path.read.size)
        return self.pace * alone * machine.hello.machine.cpu / machine.speed

    def _shunned(self, now: float) -> set[str]:
        able, usable = self.machines(now), self.dispatcher.usable(now)
        return super()._shunned(now).union(() if able is usable else able.keys() - usable)

    def _wait(self, machine: Machine, now: float) -> float:
        own = self._loads.get(machine, 0.0) / machine.speed
        if machine in self._finished and self.attempts:
            return own
        return max(self.dispatcher.wait(machine, "sweep", now), own)

    def _place(
        self, splits: Iterable[int], machines: dict[str, Machine], now: float, room: float = inf
    ) -> Placement[int]:
        sound, holders = without(machines, self._shunned(now)), self.catalog.holders
        choices: dict[int, tuple[str, ...]] = {shard: holders[shard] for shard in splits}
        for shard in self._asked.keys() & choices:
            if self._asked[shard] in sound and self._asked[shard] in holders[shard]:
                choices[shard] = (self._asked[shard],)
        held, troubled = self.catalog.held, BitMap(self._histories)
        troubled.update((), *(held[name] for name in held.keys() - sound.keys()))
        troubled.update((), *(attempt.left for attempt in self._distrusted.values()))
        for shard in filter(choices.__contains__, troubled):
            able = self._takers(shard, machines, now) if holders[shard] else []
            usual = [name for name in choices[shard] if name in able and name in sound]
            choices[shard] = tuple(usual or [name for name in able if name in sound] or able)
        budget, is_few = self._budget, len(choices) < len(machines)
        has_time = budget.seconds(now) > THRIFT_MARGIN * self.need(now)
        is_thrifty = budget.most < inf or (has_time and self._may_save)
        names = dict.fromkeys(n for own in choices.values() for n in own) if is_few else machines
        waits = {name: self._wait(machines[name], now) for name in names}
        heed = 1.0 if is_few else self._heed(list(waits.values()), now)
        takers = {n: self._taker(machines[n], is_thrifty, heed * waits[n]) for n in names}
        return balance(choices, takers)

    @property
    def _may_save(self) -> bool:
        """Whether time may be traded for price. In a crowd, all would wait for the cheap class."""
        return not self.dispatcher.is_urgent and self._context.shared.crowd() < CROWD

    def _heed(self, waits: list[float], now: float) -> float:
        """How much of each worker's wait counts. A job that tried to level long queues by itself
        would pile onto half of the workers, as would all that were placed before the next reports.
        So a worker whose queue is a tenth longer than usual only gets a tenth less of each job."""
        need = self.need(now)
        return need / (need + median_low(waits)) if need and waits else 1.0

    def _taker(self, machine: Machine, is_thrifty: bool, wait: float) -> Taker:
        setup, weight = self.policy.setup / machine.speed, weight_of(machine, is_thrifty)
        return Taker(wait + setup, self.seconds(machine), setup * min(machine.users, 2), weight)

    def _launch(self, placement: Placement[int], now: float) -> None:
        if shares := self._affordable(placement.assignments):
            if not self.attempts:  # these are predicted at another pace than the earlier ones were
                self._slowness.clear()
                self._times.clear()
                self._finished.clear()
                self._note_prediction(sum(map(len, shares.values())), placement)
            self._choose_inline_rows()
            self._send_shares(shares, placement.finish, now)

    def _note_prediction(self, count: int, placement: Placement[int]) -> None:
        read, seconds = self.path.read, max(placement.finish.values())
        work = f"{count * read.rows:,} rows and {count * read.size / 1e6:.0f} MB"
        self.dispatcher.note(f"{count} shards should have {work}, and take {seconds:.3f} s")

    def _choose_inline_rows(self) -> None:
        dispatcher, workers = self.dispatcher, len(self.dispatcher.machines)
        rows = self._tuning.inline_rows(workers, min(workers, self.total))
        if self._context.plan.counts_distinct:
            rows = min(rows, dispatcher.tuning.state.sent_pairs)
        self._inline_rows = 0 if self.runs.is_full(self._tuning) else rows

    def _send_shares(
        self, shares: dict[str, list[int]], ends: Mapping[str, float], now: float
    ) -> None:
        dispatcher = self.dispatcher
        for name, share in shares.items():
            machine, finish = dispatcher.machines[name], ends[name]
            machine.book(dispatcher.queue("sweep"), len(share) * self.seconds(machine), now)
            due = now + dispatcher.speculation.allowance(finish)
            for shards in self._tasks_of(share):
                task, work = self.task(shards, machine), len(shards) * self.cost(0)
                number = dispatcher.send(machine, "early" if task.digest else "sweep", task, now)
                self._open(Attempt(number, machine, BitMap(shards), now, finish, due, work=work))

    def _tasks_of(self, shards: list[int]) -> Iterable[list[int]]:
        """The shards of one task are all to be reported in the same way."""
        asked = sorted(self._asked.keys() & shards) if self._asked else []
        apart = [shard for shard in asked if shard in self._apart]
        rest = [shard for shard in shards if shard not in self._asked] if asked else shards
        for own in apart, [shard for shard in asked if shard not in self._apart], rest:
            count = min(len(own), 1 + len(own) * self.path.read.rows // TASK_ROWS)
            yield from (own[first::count] for first in range(count))

    def _affordable(self, shares: dict[str, list[int]]) -> dict[str, list[int]]:
        """As much of the shares as the money covers, beside what is being read."""
        if self._budget.most == inf:
            return shares
        if not self._paces:  # one shard shows what the others will cost
            first = [(name, share[:1]) for name, share in shares.items()]
            return {} if any(a.is_trusted for a in self.attempts.values()) else dict(first[:1])
        money, price = self._budget.money, self._price
        money -= sum(price(each.machine, len(each.left)) for each in self.attempts.values())
        paid = {}
        for name, share in shares.items():
            machine, count = self.dispatcher.machines[name], len(share)
            while count and price(machine, count) > money:
                count //= 2
            if count:
                paid[name], money = share[:count], money - price(machine, count)
        self.is_broke = bool(shares) and not (paid or self.attempts)
        return paid

    def _price(self, machine: Machine, shards: int) -> float:
        seconds = self.policy.setup / machine.speed + shards * self.seconds(machine)
        return seconds * machine.hello.machine.price / 3600

    def _first_lost(self, now: float) -> int | None:
        """A holder that is only silent is waited for, as long as a scan of the files would take if
        the planner's other jobs made one too. A crowd is what most often silences a holder. Jobs
        that end meanwhile still count, as they most often end because the holder is back."""
        pool = self.dispatcher.pool
        if now < pool.first_met + pool.silence or not pool.usable(now):
            return None
        scanning = self._crowd * self.path.files_cpu / pool.speed(now)
        is_overdue = now > self._stranded_since + scanning
        for shard in self.stranded:
            tried = self._histories[shard].tried if shard in self._histories else {}
            left = (pool.machines.get(name) for name in self.holders(shard) if name not in tried)
            if is_overdue or not any(left):
                return shard
        return None

    # Lateness

    def _due(self, attempt: Attempt) -> float:
        """A read is judged by its peers, once half of them have ended."""
        if len(ratios := self._slowness) < len(self.attempts):
            return attempt.due
        usual = ratios[len(ratios) // 2] * attempt.predicted
        if times := self._times:  # a long wait is no multiple of the read's own time
            usual = min(usual, times[len(times) // 2] + 2 * attempt.predicted)
        if self.dispatcher.is_urgent:
            return attempt.began + HEDGE_FACTOR * usual + HEDGE_SLACK
        return attempt.began + self.speculation.allowance(usual)

    def distrust(self, attempt: Attempt, now: float) -> None:
        super().distrust(attempt, now)
        self.dispatcher.timings.note_late(attempt.number, attempt.machine, now)

    def _learn(self, attempt: Attempt, splits: BitMap, outcome: Outcome, now: float) -> None:
        super()._learn(attempt, splits, outcome, now)
        insort(self._times, now - attempt.began)
        self._finished.add(attempt.machine)
        seconds = max(outcome.seconds - self.policy.setup / attempt.machine.speed, 0.0)
        slowdown = max(seconds, outcome.seconds / 2) / len(splits) / self.seconds(attempt.machine)
        self._paces += 1
        if self._trial and not self._asked and self._paces > 1:
            self.pace *= min(max(slowdown, 0.01), 1.0)
        else:
            self.pace *= 1 + (max(slowdown, 0.01) - 1) / min(self._paces, 8)
        if not splits.intersect(self._doubled):
            self._observe(attempt, now)
        if not self.attempts:
            self._learn_speeds()

    def _observe(self, attempt: Attempt, now: float) -> None:
        if attempt.predicted and now > attempt.began:
            self._observed[attempt.machine] = (now - attempt.began) / attempt.predicted

    def _learn_speeds(self) -> None:
        """Shards are alike, so workers' times for one job show how much each can really give it.

        Those include the waits that were not foreseen, as on a worker that small jobs keep busy.
        """
        observed, self._observed = self._observed, {}
        if len(observed) > 1 and len(self.done) * self.cost(0) > TELLING_CPU * len(observed):
            compare_speeds(observed)

    # Ends

    def _close(self, attempt: Attempt) -> None:
        if not attempt.is_trusted:
            self._observe(attempt, self._context.shared.clock())
        super()._close(attempt)

    def _reported(self, attempt: Attempt, outcome: Outcome) -> BitMap:
        if not isinstance(outcome, ShardsCounted):
            return BitMap(attempt.left)
        return BitMap(shards_in(BitMap().union(BitMap(), *(r.chunks for r in _runs_of(outcome)))))

    def _fail(self, worker: str, splits: BitMap, outcome: Failed, now: float) -> None:
        """Only a scan of the files can fail the job, as it would without shards."""
        self._pass_over(worker, splits)
        if outcome.kind == "query" and splits:
            self.loss = "the query failed on the shards"

    def _pass_over(self, worker: str, shards: AbstractBitMap) -> None:
        for shard in shards:
            self._histories[shard].tried[worker] = inf


def weight_of(machine: Machine, is_thrifty: bool) -> float:
    """As in a `Taker`."""
    kind = machine.hello.machine
    return kind.price / kind.cpu if is_thrifty and kind.price else 1.0


def _runs_of(outcome: ShardsCounted) -> list[Run | Held]:
    return [*outcome.runs, *outcome.held]
