"""From runs that cover every chunk to the exact answer.

Small state is finished in an executor. Large state stays on the workers, where it is gathered and
then reduced stage by stage, and an executor only puts the partitions' digests together.
"""

from collections.abc import Callable

from foresum import fold
from foresum.model.codec import ChunkSet
from foresum.model.snapshot import Answer
from foresum.model.tasks import Failed, Gathered, Held, Outcome, Reduced
from foresum.planner import computations
from foresum.planner.accumulator import Accumulator
from foresum.planner.blame import Blame
from foresum.planner.context import Context
from foresum.planner.gathering import Gathering, Sketches
from foresum.planner.reduction import Reduction
from foresum.planner.scans import Scans
from foresum.scheduler.pool import Machine


class Finishing:
    def __init__(
        self,
        context: Context,
        accumulator: Accumulator,
        scans: Scans,
        on_answer: Callable[[Answer], None],
    ) -> None:
        self._context, self._tuning = context, context.shared.tuning.planner
        self._accumulator, self._scans, self._on_answer = accumulator, scans, on_answer
        self.gathering = Gathering(context.dispatcher, accumulator, context.plan, context.life.note)
        self.reduction = Reduction(
            context.dispatcher, self.gathering, context.plan, context.life.note
        )
        self._blame = Blame(context, scans)
        self._split: list[fold.Block] = []
        self._split_chunks = ChunkSet()
        """The inline state, by partition, and the chunks that are in that."""
        self._is_computing = self._is_answering = False

    @property
    def needs_no_runs(self) -> bool:
        """Whether the answer will come even if held runs are lost."""
        return self._is_answering or self.reduction.is_done()

    def progress(self) -> str:
        """For the job's message, while its state is being reduced."""
        if self._is_answering:
            return ""
        if count := len(self.gathering.open):
            return f"shrinking the state on the workers: {count} parts are left"
        return self.reduction.progress() if self.reduction.stages else ""

    def hear(self, outcome: Outcome, now: float) -> bool:
        """False if the task is none of these stages'."""
        if isinstance(outcome, Failed):
            is_gone = self._lay_blame(outcome, now)
        if isinstance(outcome, Gathered | Failed) and outcome.number in self.gathering.open:
            self.gathering.hear(outcome, now)
        elif isinstance(outcome, Reduced | Failed) and outcome.number in self.reduction.open:
            self.reduction.hear(outcome, now)
        else:
            return False
        if isinstance(outcome, Failed):
            self._forget(lambda run: run.id in outcome.missing and is_gone(run))
        return True

    def lose(self, machine: Machine) -> None:
        """Call it after the machine's grants have been dropped."""
        self._blame.lose(machine.name, self._context.shared.clock())
        self.gathering.lose(machine)
        self.reduction.lose(machine)
        self._forget(lambda run: machine.keeps(run.worker))

    def advance(self, now: float) -> None:
        """Call it while every chunk is counted, or no run is needed."""
        if self._is_answering or self._is_computing:
            return
        if self.reduction.is_done():
            self._answer(fold.finish_digests, self.reduction.outcomes(), self.reduction.step)
            return
        accumulator, machines = self._accumulator, self._scans.machines(now)
        self.gathering.advance(machines, now)
        if self.gathering.open:
            return
        is_small = not accumulator.held and accumulator.rows <= self._tuning.planner_rows
        if is_small and not self.reduction.stages:
            self._answer(computations.finish, list(accumulator.parts))
        elif not (accumulator.merge() and self._is_split()):
            return
        elif (sketches := self.gathering.sketches()) is not None:
            self._find_brackets(sketches)
        else:
            self.reduction.advance(self._split, machines, now)

    def _lay_blame(self, outcome: Failed, now: float) -> Callable[[Held], bool]:
        """Gives whether a run that the task lacked is to be made again."""
        number, machine = outcome.number, self._context.dispatcher.open.get(outcome.number)
        attempt, inputs = self.reduction.open.get(number), list[Held]()
        if machine is None:
            return lambda _: False
        if attempt:
            inputs = self.reduction.inputs(attempt.part)
        elif gather := self.gathering.open.get(number):
            inputs = [run for run in gather.held if run.id in self._accumulator.held]
        if outcome.kind == "disk":
            tried = len(attempt.part.outgrown | {machine.name}) if attempt else 1
            self._blame.heed_disk(machine.name, outcome, tried, now)
        return self._blame.heed_fetch(machine.name, inputs, outcome, now)

    def _forget(self, is_lost: Callable[[Held], bool]) -> None:
        self.gathering.forget(is_lost)
        self.reduction.forget(is_lost)
        if chunks := self._accumulator.drop(is_lost):
            self.reduction.expect_rescans()
        self._scans.requeue(chunks)

    def _answer(self, function: Callable[..., Answer], state: object, *more: object) -> None:
        context, source, self._is_answering = self._context, self._context.source, True
        args = function, context.plan, state, source.job.request, source.lookups, *more
        context.compute.call(
            "finishing",
            computations.within_limit,
            (context.shared.limits.result_mb, *args),
            self._on_answer,
            tuple(source.lookups.values()),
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
