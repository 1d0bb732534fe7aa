"""One aggregation of one table, from its first sample read to its exact answer.

A stage counts what it can from rollups and shards, and scans the rest at once if that is little.
Otherwise it reads samples, going deeper while that pays, and beside them any covers, which may
prune it down to little after all. If that does not make it ready, its top-ranked chunks are
scanned, and it estimates and ranks again as they arrive. Once it is ready, or if the sweep would
make it so as soon, the rest goes to the sweep.

This module decides which state comes next, as `lifecycle` lists them, and drives the parts that do
each state's work. An event only updates a part. `step` then acts on it. Every part reaches workers
through the stage's `Dispatcher`, and what the stage finds goes to its `Owner`.
"""

from hashlib import sha256
from math import inf
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from foresum.estimate import Estimate, Ranking
from foresum.model.codec import ChunkSet, encode
from foresum.model.job import ANSWERS_EDITION, Note
from foresum.model.messages.tasks import Held, JobSpec
from foresum.model.snapshot import Answer, Run
from foresum.model.units import has_shards, shards_in
from foresum.planner.accumulator import Accumulator
from foresum.planner.budgets.allotment import Allotment
from foresum.planner.budgets.budget import Budget
from foresum.planner.compute.calls import Compute
from foresum.planner.compute.computations import Prepared, is_quick
from foresum.planner.context import Context, Shared
from foresum.planner.inputs import Inputs
from foresum.planner.lifecycle import Lifecycle, State
from foresum.planner.packs.rollups import RollupReads
from foresum.planner.packs.rounds import EstimationRounds
from foresum.planner.publisher import Publisher
from foresum.planner.reduce.custody import Salvage
from foresum.planner.reduce.finishing import Finishing
from foresum.planner.scans.listing import Waves
from foresum.planner.scans.priority import PriorityScan
from foresum.planner.scans.stealing import Stealing
from foresum.planner.scans.sweep import Sweep, is_racing, quick_bulk, usual_urgent_wait
from foresum.planner.scans.tasks import Scans
from foresum.planner.shards.cells import CellShardReads
from foresum.planner.shards.scouting import Scouting
from foresum.planner.shards.waves import ShardWaves
from foresum.planner.status import Status
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Pace, Steps, step_on
from foresum.synopses.access import Paths

SALVAGE_SECONDS = 0.02
FEW_FILES = 16
"""Shards give the early answers unless over one chunk in so many must be scanned."""
RESTART_SECONDS, RESTART_SHARE = 1.0, 1 / 3
"""A stage starts again for new samples only if it has taken so long, and has so much left."""
RETURN_GAIN = 1.5
"""A stage that has left its shards goes back if its other files cost so many times as much."""
WAVES_GUESS = 0.4
"""Waves are tried before ranked files that cost over this part of the shards."""
QUEUES = 3
"""A quick job is late once it has taken so many times the usual worker's urgent queue."""


class Rival(NamedTuple):
    """Ranked files, as a way to be ready for a job that has shards."""

    files: float
    shards: float
    """So much of a scan of all the files should make it ready, and all the shards cost so much."""

    def beats(self, part: float) -> bool:
        """Whether it costs less than this part of the shards."""
        return self.files < part * self.shards


class Owner(Protocol):
    """The job, as a stage sees it."""

    budget: Budget
    compute: Compute
    publisher: Publisher

    def on_estimate(self, estimate: Estimate, scanned: ChunkSet, run: Run | None) -> None: ...

    def on_answer(self, answer: Answer) -> None: ...

    def on_message(self, note: Note) -> None:
        """Why the stage waits, or how far it has got."""


class RunningStage:
    def __init__(
        self, shared: Shared, owner: Owner, name: str, inputs: Inputs, prepared: Prepared
    ) -> None:
        """Workers know it by `name`. `inputs` has its table, and the snapshot to resume from."""
        job, table, last, plan = inputs.job, inputs.table, inputs.last, prepared.plan
        self.table, self.plan, self._shared, self._owner = table, plan, shared, owner
        self._tuning, self._publisher = shared.tuning.planner, owner.publisher
        is_direct = prepared.progress.checkpoint is None and not plan.listing
        first: State = "direct" if is_direct else "sampling"
        self.life = life = Lifecycle(shared.clock, inputs.age, first)
        size = table.sizes.sum() * table.layout.share(plan.columns)
        partitions = shared.tuning.state.partitions(size)
        path = prepared.paths.shards
        spec = JobSpec(job.user, job.submitted, plan, table.layout, job.lookups, partitions)
        units = path and (replace(path.read, size=0, rows=0, work=0.0, files=[]), path.chunks)
        self._lineage = sha256(encode((spec, job.table, ANSWERS_EDITION, units))).hexdigest()[:32]
        self._has_no_estimate = plan.outer is not None or job.is_input
        recipe = inputs.synopsis.recipe if inputs.synopsis else None
        is_sampled = recipe is not None and not recipe.is_provisional
        is_hopeless = self._has_no_estimate or prepared.progress.is_hopeless
        spec = replace(spec, awaits="" if is_sampled or is_hopeless else job.lineage)
        spec = replace(spec, lineage=self._lineage, is_racing=is_racing(job))
        spec = replace(spec, allowance=job.allowance)
        self.dispatcher = Dispatcher(
            name, spec, shared.pool, shared.outlet, shared.tuning, job.table, life.note
        )
        self.dispatcher.timings.trail = owner.compute.trail
        self._context = Context(shared, inputs.source, plan, life, self.dispatcher, owner.compute)
        self._inputs, self._prepared = inputs, prepared
        self._placing = Pace(shared, 1 - self._tuning.checking_part)
        self._checking = Pace(shared, self._tuning.checking_part)
        self._patience = self._tuning.direct_wait * (1 + shared.crowd() / self._tuning.crowd)
        self.first_ranking: Ranking | None = None
        self._may_pass_gap = True
        self._assemble(prepared)
        if self._is_worth_salvage(inputs):
            self.salvage.take_over(shared.clock())
        if is_direct:
            self._put_off(shared.clock())
        resumed = f", resumed from version {last.version}" if last else ""
        life.note(f"compiled{resumed}: {len(self.pruned)} of {len(table.chunks)} chunks are pruned")
        for reason in prepared.paths.reasons:
            life.note(reason)
        self._heed_readiness()

    def _assemble(self, prepared: Prepared) -> None:
        """Make the parts, with nothing counted but what is resumed or reused."""
        context, inputs, owner, life = self._context, self._inputs, self._owner, self.life
        table, last, plan = inputs.table, inputs.last, prepared.plan
        self.pruned = prepared.pruned - owner.publisher.floor
        """A chunk that an earlier owner listed as scanned stays so, though it could be pruned."""
        self.empty = self.pruned
        """Known to hold no matching row. One that is being scanned is pruned if it comes back."""
        self.wanted = table.everything - self.pruned
        self.accumulator = runs = Accumulator(owner.compute, plan, inputs.resume)
        self._recorder = recorder = prepared.recorder
        if recorder:
            runs.on_inline = lambda run: recorder.add(run, life.is_in("finishing"))
            for run in recorder.taken.runs:
                runs.take(run)
            if runs.counted:
                life.note(f"took {len(runs.counted)} chunks from the last job that asked this")
        self.shards = shards = CellShardReads(context, runs, owner.budget, prepared.paths.shards)
        if recorder and shards.chunks and not shards.path.read.sole_key:
            recorder.shards = shards.listed(shards.wanted)
        at_once = ChunkSet() if prepared.lineup else self.wanted - shards.chunks
        self.scans = scans = Scans(
            self.dispatcher, table.by_id, at_once, runs, is_local=table.is_local
        )
        scans.tranches = recorder.taken.tranches if recorder else []
        self._stealing = Stealing(scans)
        self.rollups = RollupReads(context, runs, scans, prepared.paths.reads, last)
        self._allotment = allotment = Allotment(owner.budget, scans, self._tuning)
        self._rounds = EstimationRounds(context, runs, allotment, self, prepared.progress)
        self._scouting = Scouting(context, shards, runs, owner.budget, self.chunks_wanted)
        self._shard_waves = ShardWaves(
            context, shards, runs, self._rounds, self._scouting, owner.publisher, self
        )
        self._priority_scan = PriorityScan(context, scans, allotment)
        self._sweep = Sweep(context, scans, allotment, self._rounds, owner.publisher)
        lineup, floor = prepared.lineup, owner.publisher.floor
        self._waves = lineup and Waves(
            context, runs, scans, self._sweep, lineup, floor, shards.chunks
        )
        self.salvage = Salvage(self.dispatcher, self._lineage, self._adopt)
        self.finishing = Finishing(context, runs, scans, shards, self.salvage, self._on_answer)
        self.status = Status(
            context, runs, scans, shards, allotment, self.finishing, owner.on_message
        )
        self._placement: Steps[None] | None = None
        """What is left of one that takes several steps."""
        self._was_complete = False
        """From then on nothing is pruned: a finished part of the answer may list any chunk."""
        self._put_off_at = -inf
        self._rival: Rival | None = None

    # Events

    def lose(self, machine: Machine) -> None:
        counted = len(self.accumulator.counted)
        had_tasks = machine in self.dispatcher.open.values()
        self.dispatcher.lose(machine, self._shared.clock())
        self.finishing.lose(machine)
        had_tasks |= any(run.worker == machine.name for run in self.shards.runs.held.values())
        self.shards.forget(machine.name)
        if (lost := counted - len(self.accumulator.counted)) or had_tasks:
            self.salvage.absent.add(machine.name)
            self.life.note(f"lost {machine.name}, with its tasks and the state of {lost} chunks")

    def _adopt(self, run: Held) -> bool:
        return (self.shards if has_shards(run.chunks) else self.scans).adopt(run)

    def _is_worth_salvage(self, inputs: Inputs) -> bool:
        """In a large pool, to ask every worker must cost less than the work that it may save."""
        if not (inputs.last or inputs.spent):
            return False
        machines = self.dispatcher.machines.values()
        price = SALVAGE_SECONDS * sum(machine.hello.machine.price for machine in machines) / 3600
        return not self._shared.pool.cells or self._owner.budget.spent >= price

    @property
    def counted(self) -> ChunkSet:
        """The chunks that are counted in full."""
        sharded = self.shards.chunks if self.shards.is_done else ChunkSet()
        return sharded | self.table.everything & self.accumulator.counted

    def chunks_wanted(self) -> int:
        return len(self.wanted)

    def unscanned(self) -> ChunkSet:
        """The chunks that are left to scan, if the stage would gain by starting again with samples
        of them. It would keep only what its last snapshot carries."""
        left, runs, age = self.scans.to_scan, self.accumulator, self.life.age
        is_able = not (self._has_no_estimate or self._rounds.is_hopeless or self.plan.listing)
        is_small = not runs.held and runs.size <= self._tuning.resume_bytes
        is_long = min(age, age * len(left) / max(len(runs.counted), 1)) > RESTART_SECONDS
        is_due = is_long and RESTART_SHARE * len(self.wanted) < len(left)
        is_wanted = not (self._publisher.is_ready or self.life.is_in("stopping", "over"))
        return ChunkSet(left if is_able and is_small and is_due and is_wanted else ())

    def on_pruned(self, chunks: ChunkSet) -> None:
        if not (fresh := chunks - self.empty - self._publisher.floor):
            return
        self.empty |= fresh
        self._prune()
        self.life.note(f"rollups rule out {len(fresh)} more chunks")
        now, assigned = self._shared.clock(), self.scans.uncounted - self.scans.waiting
        if self.life.is_in("sweeping") and 2 * len(assigned & fresh) > len(assigned):
            self.scans.recall("sweep")
        if self.life.is_in("sampling") and self._is_quick(now):
            self.life.move("queued", f"the {len(self.scans.waiting)} chunks to scan are quick")
            self._put_off(now)

    def on_estimate(self, estimate: Estimate, scanned: ChunkSet, run: Run | None) -> None:
        if not (scanned or estimate.sampled):
            return
        answer = estimate.answer
        self._owner.on_estimate(estimate, scanned, run)
        verdict = "ready" if answer.ready else answer.waiting_on or "not ready"
        shards = len(shards_in(scanned))
        counted = f"{shards} shards counted" if shards else f"{len(scanned)} chunks scanned"
        self.life.note(f"estimated with {counted}: {verdict}")
        self._heed_readiness()

    def on_round_end(self, ranking: Ranking | None, scanned: int) -> None:
        self._heed_readiness()
        if not self.life.is_in("sampling", "ranked"):
            return
        if ranking is None:
            again = "it must scan again what its last snapshot listed"
            laid = "no ranked files would cost less than its shards"
            self.life.move("queued", laid if self.shards.chunks else again)
            return
        self._sweep.ranking, self.first_ranking = ranking, self.first_ranking or ranking
        if self._rounds.shards_share:
            self._rival = Rival(ranking.needed / len(ranking.order), self._rounds.shards_share)
            if self._shard_waves.has_hope and not self._rival.beats(WAVES_GUESS):
                self.life.move("queued", "waves may cost less than its ranked files")
                return
            self._leave_shards()
        needs = f"it needs about {ranking.needed} more chunks to be ready"
        stays = self._priority_scan.follow(ranking, scanned) and not self._sweep.is_racing
        self.life.move("ranked" if stays else "queued", needs)

    def _on_answer(self, answer: Answer) -> None:
        if self._recorder and self._scouting.has_narrowed:
            self._recorder.shards = None
        if self._recorder:
            self._recorder.add_answer(self.wanted, answer)
        self._owner.on_answer(answer)

    # Turns

    def take_stock(self) -> None:
        """Before each step: see whether every chunk is counted, and more runs have room."""
        if self.shards.loss:
            self._do_without_shards()
        elif self._rival and self.shards.chunks and not self._shard_waves.is_holding:
            self._leave_shards()
        elif self._rival and not self.shards.chunks:
            self._review_shards(self._rival.shards)
        self._prune()
        self.scans.hold_runs(self.accumulator.is_full(self._tuning))
        if self._waves and not self._was_complete:
            self.wanted = self._waves.review()
        shards, counted = self.shards, len(self.accumulator.counted)
        counted += len(shards.chunks) if shards.is_awaited and shards.is_done else 0
        if not self._was_complete and counted == len(self.wanted):
            shards.hand_over()
            self.life.move("finishing", "every chunk is counted")
            self._rounds.collector.stop()
            self._was_complete = True

    def _do_without_shards(self) -> None:
        """State that has been mixed with theirs cannot be parted from it, and is made again."""
        why = f"counting {len(self.shards.chunks)} chunks from their files, as {self.shards.loss}"
        if self.shards.is_awaited and self._may_pass_gap and self._shard_waves.may_pass_gap:
            self._may_pass_gap = False
            why = f"estimating from the other shards, as {self.shards.loss}"
            self._start_again(why, self._prepared.paths)
        elif self.shards.is_awaited:
            self.scans.add(self.shards.drop())
            self.life.note(why)
        elif self.finishing.needs_scans:
            self._start_again(why, self._prepared.paths._replace(shards=None))

    def _leave_shards(self) -> None:
        """For its ranked files, unless the shards that are left cost less by now."""
        shards, is_due = self.shards, not self._publisher.is_ready and self.shards.is_awaited
        if is_due and self._rival and self._rival.beats(1 - len(shards.done) / shards.total):
            self.scans.add(shards.drop())
            self.life.note("its ranked files should make it ready for less than its shards")
        else:
            self._rival = None

    def _review_shards(self, share: float) -> None:
        """Go back to them once the files have made it ready, or have cost as much in vain."""
        left = len(self.scans.uncounted) / len(self.wanted)
        is_over = self._publisher.is_ready or 1 - left > share
        is_settled = self._publisher.is_idle() and not self._was_complete
        if is_over and is_settled and RETURN_GAIN * share < left:
            self._start_again("the shards cost less than the files left", self._prepared.paths)
            self._shard_waves.give_up(self._shared.clock())

    def _start_again(self, why: str, paths: Paths) -> None:
        for tasks in dict.fromkeys(self.dispatcher.owners.values()):
            tasks.stop()
        self._owner.compute.dismiss()
        self.life.start_again(why)
        self._assemble(self._prepared._replace(paths=paths, recorder=None))

    def step(self, now: float) -> float:
        """Returns when it next has something to do."""
        if now < (until := self.salvage.step(now)):
            self.dispatcher.check(now)
            return min(until, now + self._tuning.straggler_slack)
        self.finishing.keep_spares(now)
        if self.life.is_in("finishing"):
            known = self._recorder and self._recorder.taken.answered
            if known and known.chunks == self.wanted:
                self.life.note("the last job that asked this counted the same chunks")
                self._on_answer(known.answer)
                return inf
            self.finishing.advance(now)
            if self.finishing.needs_scans:
                self._read_shards(now)
        else:
            self._read_shards(now)
            self._allow_for_queues(now)
            self._go_direct(now)
            self._estimate(now)
        return self._scan(self._shared.clock())

    @property
    def costs_no_more(self) -> bool:
        is_whole = self.life.is_in("finishing") and not self.finishing.needs_scans
        return is_whole and not self.accumulator.held

    def lack_of_money(self, now: float) -> str:
        """Why the job must stop now, if the money does not cover this stage."""
        is_published = self._rounds.is_caught_up or self._is_futile or self.life.is_in("finishing")
        if self.shards.is_awaited and not self.scans.waiting:
            self._allotment.is_broke = self.shards.is_broke
        return self._allotment.excuse(
            now, is_ready=self._publisher.is_ready, is_published=is_published
        )

    def wind_down(self, now: float) -> bool:
        """Estimate what has been scanned since the last round, if that needs no reading.

        False once no answer is on its way.
        """
        rounds = self._rounds
        rounds.collector.stop()
        if has_shards(self.accumulator.inline):
            return self.finishing.needs_no_runs
        if not (rounds.is_open or rounds.is_current):
            rounds.begin(now)
        rounds.estimate(now, may_rank=False)
        return rounds.is_computing or self.finishing.needs_no_runs

    def _heed_readiness(self) -> None:
        """Leave the states that only serve to be ready early, once that is done or cannot be."""
        is_awaited = self._inputs.job.request.awaits_exact
        if self._publisher.is_ready and self._owner.compute.is_urgent and not is_awaited:
            self._owner.compute.is_urgent = False
            now = self._shared.clock()
            self.dispatcher.demote(self._sweep.need(now) + self.shards.need(now))
        if self.life.is_in("sampling", "ranked"):
            if self._publisher.is_ready:
                self.life.move("queued", "it is ready")
            elif self._rounds.is_deferred:
                self.life.move("queued", "its exact answer costs little more than deeper samples")
            elif self._rounds.is_hopeless:
                self.life.move("queued", "it can be ready only when it is exact")
            elif self._sweep.is_racing:
                self.life.move("queued", "its files keep going, so the oldest cannot wait")

    def _prune(self) -> None:
        if self.empty and not self._was_complete and (chunks := self.empty & self.scans.waiting):
            self.scans.withdraw(chunks)
            self.pruned, self.wanted = self.pruned | chunks, self.wanted - chunks

    def _read_shards(self, now: float) -> None:
        shards, dispatcher = self.shards, self.dispatcher
        if not shards.total:
            return
        has_files = FEW_FILES * len(self.scans.waiting) > len(shards.chunks) > 0
        is_dear, rounds = shards.is_awaited and shards.is_dear(now), self._rounds
        self._shard_waves.step(now, is_dear or (has_files and not self._is_quick(now)))
        may_sample = not (self._has_no_estimate or rounds.has_ended or rounds.is_caught_up)
        may_fold = self.scans.waiting or now >= rounds.put_off
        if is_dear and may_sample and self._publisher.is_blank:  # the money may buy only samples
            rounds.put_off = self._put_off_at = -inf
        elif shards.waiting:
            dispatcher.need = dispatcher.need or shards.need(now)
            shards.schedule(now)
        elif may_fold and not self._scouting.has_narrowed:  # the rest may be estimated
            shards.fold()
        dispatcher.is_behind |= bool(shards.loss)

    def _go_direct(self, now: float) -> None:
        """Read the rollups. Estimates wait for those, and for the scans too if they are quick."""
        self.rollups.send(now)
        if not self.life.is_in("direct"):
            return
        # The ids in the shards may be in the files too, so their count would not narrow a bound.
        may_help = self.shards.is_awaited and not self.plan.counts_distinct
        is_reading = self.rollups.awaited or (may_help and not self.shards.runs.held)
        if self.scans.waiting and self._is_quick(now):
            self.life.move("queued", f"the {len(self.scans.waiting)} chunks to scan are quick")
        elif self.scans.waiting and self._sweep.is_racing:
            self.life.move("queued", "its files keep going, so the oldest cannot wait")
        elif now < self._rounds.resting:
            if self.scans.waiting:
                self.life.move("queued", f"{len(self.scans.waiting)} chunks are not in the shards")
        elif now >= self._rounds.put_off or (self.scans.waiting and not is_reading):
            self.life.move("sampling", f"{len(self.scans.uncounted)} chunks are left to estimate")
            self._rounds.put_off, self._put_off_at = now, -inf

    def _put_off(self, now: float) -> None:
        """Estimate nothing for a while, as the exact answer may come as soon."""
        self._put_off_at, self._rounds.put_off = now, now + self._patience

    def _allow_for_queues(self, now: float) -> None:
        """Sample reads help a job that is stuck on a few workers. Where all have long queues, they
        would only wait in the same ones, and lengthen them."""
        if self._shard_waves.is_holding:
            self._put_off_at = -inf
        if now >= self._rounds.put_off and self._put_off_at > -inf:
            wait = usual_urgent_wait(self.scans.machines(now), now)
            until = self._put_off_at + self._patience + min(QUEUES * wait, self._tuning.deferral)
            if until > now:
                self._rounds.put_off = until
            else:
                self._put_off_at = -inf

    @property
    def _has_a_lead(self) -> bool:
        """Whether the oldest files that can be read are counted. Samples would go before them."""
        left = self.scans.uncounted & ChunkSet(self._sweep.next_to_go)
        return left.issubset(self.status.stranded)

    def _is_quick(self, now: float) -> bool:
        quick = quick_bulk(self.scans.machines(now), self._tuning, now)
        return is_quick(self.plan, self.table, self.scans.waiting, quick)

    @property
    def _is_futile(self) -> bool:
        """Whether a round would merge the state, and then show or keep none of it."""
        return self._has_no_estimate and self.accumulator.size > self._tuning.resume_bytes

    def _estimate(self, now: float) -> None:
        life, rounds = self.life, self._rounds
        if now < rounds.put_off or (self._sweep.is_racing and not self._has_a_lead):
            return
        is_eager = not (self._publisher.is_ready or rounds.is_hopeless)
        is_enough = self._priority_scan.is_nearly_done if life.is_in("ranked") else None
        is_futile = self._is_futile
        is_wanted = (is_eager or life.age >= self._publisher.due) and not is_futile
        if is_futile and life.is_in("sampling", "ranked"):
            life.move("queued", "it can be ready only when it is exact")
        if is_wanted and rounds.is_due(now, is_enough, is_last=not self.scans.tasks):
            rounds.begin(now)
        elif life.age >= self._publisher.due and rounds.is_caught_up:
            self._publisher.release()  # if the scans are stalled, no newer answer will come
        rounds.read(now)
        if rounds.is_cold and life.is_in("sampling"):
            life.move("queued", "the table has no stored sample for it")
        if not rounds.is_open:
            return
        is_held = self._shard_waves.is_holding
        coming = self.rollups.chunks if is_held else self.rollups.chunks | self.shards.chunks
        may_rank = life.is_in("sampling", "ranked")
        rounds.estimate(now, may_rank=may_rank, coming=coming, is_held=is_held)

    def _scan(self, now: float) -> float:
        life, tuning, rounds = self.life, self._tuning, self._rounds
        is_check_due = now >= self._checking.next
        is_unplaced = self.scans.waiting and (is_check_due or not self.status.stranded)
        wants_placement = life.is_in("ranked") or (is_unplaced and self._is_sweeping)
        is_put_off = wants_placement and now < self._placing.next
        if life.is_in("queued") and not self._is_answer_on_its_way(now):
            life.move("sweeping", f"sweeping {len(self.scans.waiting)} chunks")
            self._placement = self._place(now, is_first=True)
        elif wants_placement and not (is_put_off or self._placement):
            self._placement = self._place(now, is_first=False)
        if self._placement:
            with self._placing.spending():
                if step_on(self._placement):
                    return now
            # To place stranded chunks again and again would leave no time to accept their holders.
            is_stranded = self._is_sweeping and self.scans.waiting.intersect(self.status.stranded)
            most = tuning.give_up if is_stranded else tuning.longest_placement_pause
            self._placing.keep_within(0.0, most)
            self._placement, is_put_off = None, False
        if is_check_due:
            with self._checking.spending():
                self._check_stragglers(now)
            gap = min(tuning.check_gap * life.age, tuning.longest_check_gap)
            self._checking.keep_within(max(gap, tuning.least_check_gap), tuning.longest_pause)
        self.status.update(now)
        wake = min(self._checking.next, self._placing.next if is_put_off else inf)
        if rounds.next > now and not rounds.is_current:
            wake = min(wake, rounds.next)
        if life.is_in("queued"):
            wake = min(wake, max(now, rounds.began + self._head_start))
        return wake

    def _is_answer_on_its_way(self, now: float) -> bool:
        """A first or ready answer gets a head start, as the sweep may take the cores it needs.

        So does a cover, which may leave the sweep little to do.
        """
        publisher, rounds = self._publisher, self._rounds
        is_first = publisher.is_blank and rounds.is_open and not rounds.is_hopeless
        is_coming = (is_first or rounds.is_pruning) and now >= rounds.put_off
        is_recent = now < rounds.began + self._head_start and not self._sweep.is_racing
        return is_recent and (is_coming or (publisher.is_ready and not publisher.is_idle()))

    @property
    def _head_start(self) -> float:
        return self._patience if self._rounds.is_pruning else self._tuning.head_start

    @property
    def _is_sweeping(self) -> bool:
        is_mending = self.life.is_in("finishing") and self.finishing.needs_scans
        return is_mending or self.life.is_in("sweeping")

    def _place(self, now: float, *, is_first: bool) -> Steps[None]:
        if is_first:
            yield from self._sweep.begin(now)
        if not self.life.is_in("ranked"):
            if self.scans.waiting:
                self.status.stranded = yield from self._sweep.spread(self._shared.clock())
            return
        stays = yield from self._priority_scan.push(now, is_estimated=self._rounds.is_current)
        if not stays and self.life.is_in("ranked"):
            self.life.move("queued", "its ranked chunks are used up, or out of reach")

    def _check_stragglers(self, now: float) -> None:
        is_reading = self._rounds.is_reading
        self.dispatcher.check(now)
        helpers = self._allotment.sweepers(now) if self._is_sweeping else {}
        self._stealing.check(helpers, now)
        if is_reading and not self.life.is_in("finishing"):  # the last read may have been given up
            self._estimate(now)
