"""From runs that cover every chunk to the exact answer.

Small state is finished in an executor. Large state stays on the workers, where it is gathered and
then reduced stage by stage, and an executor only puts the partitions' digests together.

A run that is lost meanwhile is made again only if a task still needs it. All else goes on.
"""

from collections.abc import Callable, Container
from hashlib import sha256

from foresum import fold
from foresum.model.codec import ChunkSet
from foresum.model.job import Note
from foresum.model.messages.tasks import Held
from foresum.model.snapshot import Answer
from foresum.model.units import has_shards, shards_in
from foresum.planner.accumulator import Accumulator
from foresum.planner.compute import computations
from foresum.planner.context import Context
from foresum.planner.reduce.custody import Salvage, Spares
from foresum.planner.reduce.gathering import Gathering, Sketches
from foresum.planner.reduce.reduction import Reduction
from foresum.planner.scans.tasks import Scans
from foresum.planner.shards.reads import ShardReads
from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import without

LIGHT_ROWS, LIGHT_BYTES = 1500, 1 << 20
"""To finish so much takes a planner about as long as to hand it to an executor and back."""


class Finishing:
    def __init__(
        self,
        context: Context,
        accumulator: Accumulator,
        scans: Scans,
        shards: ShardReads,
        salvage: Salvage,
        on_answer: Callable[[Answer], None],
    ) -> None:
        self._context, self._tuning = context, context.shared.tuning.planner
        self._accumulator, self._scans, self._on_answer = accumulator, scans, on_answer
        self._shards = shards
        dispatcher, plan = context.dispatcher, context.plan
        self.gathering = Gathering(dispatcher, accumulator, plan, self._lose_runs)
        self.spares, self._salvage = Spares(dispatcher), salvage
        self.reduction = Reduction(dispatcher, self.gathering, plan, self.spares, self._lose_runs)
        accumulator.on_held.append(self.spares.protect)
        self._split: list[fold.Block] = []
        self._split_chunks = ChunkSet()
        """The inline state, by partition, and the chunks that are in that."""
        self._is_computing = self._is_answering = False

    @property
    def needs_no_runs(self) -> bool:
        """Whether the answer will come even if held runs are lost."""
        return self._is_answering or self.reduction.is_done()

    @property
    def needs_scans(self) -> bool:
        """Whether the answer waits for chunks or shards that are not counted."""
        is_counted = self._shards.is_done and not self._scans.uncounted
        return not (self._is_answering or self.reduction.current or is_counted)

    def progress(self) -> Note:
        """For the job's message, while its state is being reduced."""
        if self._is_answering:
            return Note()
        if self.needs_scans and self._context.life.is_in("finishing"):
            if count := len(self._shards.wanted - self._shards.done):
                return Note(f"reading {count} shards again, as their state was lost")
            return Note(
                f"scanning {len(self._scans.uncounted)} chunks again, as their state was lost"
            )
        if count := len(self.gathering.wanted - self.gathering.done):
            return Note(f"shrinking the state on the workers: {count} parts are left")
        return self.reduction.progress() if self.reduction.stages else Note()

    def lose(self, machine: Machine) -> None:
        """Call it after the machine's attempts have been dropped."""
        self._forget(lambda run: run.worker == machine.name)

    def keep_spares(self, now: float) -> None:
        spares, held = self.spares, self._accumulator.held.values()
        if (held or self.reduction.stages) and spares.is_due(self._context.life.age, now):
            spares.is_on = True
            self._context.life.note("workers keep leaving, so its state is kept on two of them")
            for run in [*held, *self.reduction.outputs()]:
                spares.protect(run)
        spares.schedule(now)

    def advance(self, now: float) -> None:
        """Call it once every chunk has been counted."""
        if self._is_answering or self._is_computing:
            return
        if self.reduction.is_done():
            self._answer(fold.finish_digests, self.reduction.outcomes(), self.reduction.step)
        elif self.reduction.has_inputs(self.reduction.current):
            self.reduction.advance(now)
        elif not self.needs_scans:
            self._prepare(now)

    def _prepare(self, now: float) -> None:
        """Shrink the runs, and then finish them here or give them to the reducers."""
        accumulator = self._accumulator
        self.gathering.advance(now)
        if not self.gathering.is_done:
            return
        is_small = not accumulator.held and accumulator.rows <= self._tuning.planner_rows
        if is_small and not self.reduction.stages:
            size = sum(run.state.nbytes for run in accumulator.parts)
            is_light = accumulator.rows <= LIGHT_ROWS and size <= LIGHT_BYTES
            self._answer(computations.finish, list(accumulator.parts), is_light=is_light)
        elif not (accumulator.merge() and self._is_split()):
            return
        elif (sketches := self.gathering.sketches()) is not None:
            self._find_brackets(sketches)
        elif self.gathering.has_gathered:
            self.reduction.take_inputs(self._split)
            is_repeatable = not (self._context.plan.listing or has_shards(accumulator.counted))
            if is_repeatable and not self.gathering.has_thinned:
                chunks = sha256(accumulator.counted.to_array()).hexdigest()[:32]
                self.reduction.inherit(self._salvage.lineage + chunks, self._salvage.reduces)
        self._context.dispatcher.is_behind = not (self._is_answering or self._is_computing)

    def _lose_runs(self, ids: set[str], unreached: Container[str] = ()) -> None:
        self._forget(lambda r: r.id in ids and (r.worker not in unreached or self._can_move(r)))

    def _can_move(self, run: Held) -> bool:
        """If only barred workers can read its chunks, it stays until it can be fetched."""
        shards = shards_in(run.chunks)
        if not (shards or (self._scans.is_local and run.chunks)):
            return True
        dispatcher, now = self._context.dispatcher, self._context.shared.clock()
        others = without(dispatcher.usable(now), dispatcher.bars.at(now)).keys()
        if shards:  # at worst they are counted from the files
            return bool(others)
        return any(not others.isdisjoint(self._scans.holders(chunk)) for chunk in run.chunks)

    def _forget(self, is_gone: Callable[[Held], bool]) -> None:
        """A run that `is_gone` from its holder is lost, unless it has a spare."""

        def has_no_holder(run: Held) -> bool:
            return is_gone(run := self.spares.locate(run)) and not run.spare

        is_lost = has_no_holder if self.spares.is_on else is_gone
        self.gathering.forget(is_lost)
        self.reduction.forget(is_lost)
        if chunks := self._accumulator.drop(is_lost):
            self.reduction.expect_rescans(chunks)
        self._scans.reopen(chunks)
        self._shards.reopen(shards_in(chunks))
        if self.spares.is_on:
            self._accumulator.move(self.spares.drop(is_gone))

    def _answer(
        self, function: Callable[..., Answer], state: object, *more: object, is_light: bool = False
    ) -> None:
        context, source, self._is_answering = self._context, self._context.source, True
        args = function, context.plan, state, source.job.request, source.lookups, *more
        context.compute.call(
            "finishing",
            computations.within_limit,
            (context.shared.limits.result_mb, *args),
            self._on_answer,
            tuple(source.lookups.values()),
            is_light,
        )

    def _is_split(self) -> bool:
        """Whether the inline run has been cut into partitions. If not, that is seen to."""

        def take(blocks: list[fold.Block]) -> None:
            self._split, self._split_chunks, self._is_computing = blocks, run.chunks, False

        context = self._context
        if self._split_chunks == self._accumulator.inline:
            return True
        run, self._is_computing = self._accumulator.parts[0], True
        args = context.plan, run, context.dispatcher.partitions
        context.compute.call("splitting", fold.split, args, take)
        return False

    def _find_brackets(self, sketches: list[Sketches]) -> None:
        def take(brackets: Sketches) -> None:
            self._is_computing = False
            self.gathering.take_brackets(brackets)

        args, self._is_computing = (self._context.plan, sketches, self._split), True
        self._context.compute.call("thinning the state", fold.find_brackets, args, take)
