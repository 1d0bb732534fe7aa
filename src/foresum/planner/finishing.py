"""From runs that cover every chunk to the exact answer.

Small state is finished in an executor. Large state stays on the workers, where it is gathered and
then reduced partition by partition, and an executor only puts the partitions' digests together.
"""

from collections.abc import Callable

from foresum import fold
from foresum.model.codec import ChunkSet
from foresum.model.snapshot import Answer, Run
from foresum.model.tasks import Failed, Gathered, Outcome, Reduced
from foresum.planner import computations
from foresum.planner.accumulator import Accumulator
from foresum.planner.context import Context
from foresum.planner.gathering import Gathering
from foresum.planner.pool import Machine
from foresum.planner.reduction import Reduction
from foresum.planner.scans import Scans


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
        self.gathering = Gathering(context.dispatcher, accumulator, context.plan)
        self.reduction = Reduction(context.dispatcher, self.gathering)
        self._split: list[Run] = []
        """The inline state, by partition."""
        self._is_splitting = self._is_answering = False

    @property
    def needs_no_runs(self) -> bool:
        """Whether the answer will come even if held runs are lost."""
        return self._is_answering or self.reduction.is_done()

    def progress(self) -> str:
        """For the job's message, while its state is being reduced."""
        if not (self.reduction.open or self.reduction.done) or self._is_answering:
            return ""
        return f"reducing: {len(self.reduction.done)} parts are done"

    def hear(self, outcome: Outcome, now: float) -> bool:
        """False if the task is none of these stages'."""
        if isinstance(outcome, Gathered | Failed) and outcome.number in self.gathering.open:
            self.gathering.hear(outcome, now)
        elif isinstance(outcome, Reduced | Failed) and outcome.number in self.reduction.open:
            self.reduction.hear(outcome, now)
        else:
            return False
        if isinstance(outcome, Failed):
            self.gathering.forget(outcome.missing)
            self._scans.requeue(self._accumulator.drop(lambda run: run.id in outcome.missing))
        return True

    def lose(self, machine: Machine) -> None:
        """Call it after the machine's grants have been dropped."""
        self.gathering.lose(machine)
        self.reduction.lose(machine)
        self._scans.requeue(self._accumulator.drop(lambda run: run.worker == machine.name))

    def advance(self, now: float) -> None:
        """Call it while every chunk is counted, or no run is needed."""
        if self._is_answering:
            return
        accumulator, machines = self._accumulator, self._scans.machines(now)
        self.gathering.advance(machines, self._tuning.sent_rows, now)
        if self.gathering.open:
            return
        is_small = not accumulator.held and accumulator.rows <= self._tuning.planner_rows
        if self.reduction.is_done():
            self._answer(
                fold.finish_digests, [part for _, part in sorted(self.reduction.done.items())]
            )
        elif is_small and not self.reduction.done:
            self._answer(computations.finish, list(accumulator.parts))
        elif accumulator.merge() and self._is_split():
            self.reduction.advance(self._split, machines, now)

    def _answer(self, function: Callable[..., Answer], state: object) -> None:
        context, inputs, self._is_answering = self._context, self._context.inputs, True
        args = function, context.plan, state, inputs.job.request, inputs.lookups
        context.compute.call(
            "finishing",
            computations.within_limit,
            (context.shared.limits.result_mb, *args),
            self._on_answer,
            tuple(inputs.lookups.values()),
        )

    def _is_split(self) -> bool:
        """Whether the inline run has been cut into partitions. If not, that is seen to."""

        def take(parts: list[Run]) -> None:
            self._split, self._is_splitting = parts, False

        context = self._context
        if (self._split[0].chunks if self._split else ChunkSet()) == self._accumulator.inline:
            return True
        if not self._is_splitting:
            args = context.plan, self._accumulator.parts[0], context.dispatcher.partitions
            self._is_splitting = True
            context.compute.call("splitting", fold.split, args, take)
        return False
