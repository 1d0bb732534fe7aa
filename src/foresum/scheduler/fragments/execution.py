"""Running a graph of fragments: its stages are scheduled, and lost workers are made up for."""

from collections.abc import Callable, Mapping
from math import inf

from foresum.model.fragments import FragmentGraph
from foresum.model.job import Note
from foresum.model.messages.exchange import ToAnswer
from foresum.model.snapshot import Answer
from foresum.model.unload import Destination
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.fragments.copying import Copies
from foresum.scheduler.fragments.forecast import TableScan
from foresum.scheduler.fragments.inheriting import Inheritance
from foresum.scheduler.fragments.programs import Work
from foresum.scheduler.fragments.shaping import Shaper
from foresum.scheduler.fragments.stage import SILENCE, Outputs
from foresum.scheduler.machines import Machine


class FragmentExecution:
    """An `Execution`. It has no I/O and no clock. A refusal is a `QueryError` from `step`."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        graph: FragmentGraph,
        scans: Mapping[int, TableScan],
        lookups: Mapping[str, str],
        lookup_bytes: int,
        finish: Callable[[Answer], None],
        is_resumed: bool = False,
        files: Destination | None = None,
    ) -> None:
        """`Work` describes the arguments. `finish` is called once, with no headline rows.

        A job that `is_resumed` first asks the workers what they hold of it.
        """
        answer = ToAnswer(0, files, tuple(c.name for c in graph.columns if files))
        self._work = Work(graph, scans, lookups, lookup_bytes, answer)
        self._dispatcher, self._finish, self._outputs = dispatcher, finish, Outputs()
        self._inheritance = Inheritance(dispatcher, self._outputs) if is_resumed else None
        self._next_roll_call = 0.0
        self._begin()

    def _begin(self) -> None:
        self._copies = Copies(self._dispatcher, self._outputs.lineage)
        self._shaper = Shaper(self._dispatcher, self._outputs, self._work, self._finish)

    @property
    def skew(self) -> list[str]:
        return self._shaper.skew

    @property
    def scanned(self) -> tuple[int, int]:
        """How many chunks have been read, and how many must be. Each counts once for each scan."""
        wanted = sum(len(scan.chunks) for scan in self._work.scans.values())
        return round(self._outputs.chunks_read), wanted

    def step(self, now: float) -> float:
        if self._inheritance and not self._inheritance.step(now):
            return inf
        has_moved = self._shaper.stepper.step()
        if self._shaper.stepper.is_done:  # the answer has been given
            return inf
        self._dispatcher.need = self._outputs.cpu_left / max(1, len(self._dispatcher.machines))
        if now >= self._next_roll_call:
            self._write_off_silent_holders(now)
            self._heed_lost_shards(now)
        self._write_off_cut_workers(now)
        self._outputs.effort = 0
        for stage in self._shaper.stages:
            stage.schedule(now)
        return now if self._copies.step(now) or has_moved else inf

    def lose(self, machine: Machine, now: float) -> None:
        self._outputs.lost_workers += 1
        self._outputs.lineage.lose(machine.name)

    def progress(self) -> Note:
        busy = [stage for stage in self._shaper.stages if not stage.is_done]
        if not busy:
            return Note()
        if files := [path for stage in busy for path in stage.stranded_files()]:
            return Note(f"waiting for a worker that can read {files[0]}", "holder")
        done, wanted = sum(len(s.done) for s in busy), sum(len(s.wanted) for s in busy)
        number, count = busy[-1].program.fragment + 1, len(self._work.graph.fragments)
        setbacks = [f"trying again: {stage.setback}" for stage in busy if stage.setback]
        state = f"fragment {number} of {count}: {done:,} of {wanted:,} tasks are done"
        return Note("; ".join([state, *self.skew[:3], *setbacks[:1]]), "retry" if setbacks else "")

    def _write_off_silent_holders(self, now: float) -> None:
        """A frozen worker's link stays open, and a fetch from it would wait long to fail."""
        self._next_roll_call, lineage = now + SILENCE / 6, self._outputs.lineage
        for name, machine in self._dispatcher.machines.items():
            if machine.is_silent(now - SILENCE) and lineage.is_holder(name):
                self._dispatcher.note(f"{name} is silent, so its outputs are made again")
                lineage.lose(name)
                for stage in self._shaper.stages:
                    stage.recall_readers(name)

    def _write_off_cut_workers(self, now: float) -> None:
        """Else each task that is queued on one, or reads from one, would wait long to fail."""
        cut_off = self._dispatcher.blame.cut_off
        for name in sorted(cut_off.intersection(self._dispatcher.bars.at(now))):
            chunks = (chunk for scan in self._work.scans.values() for chunk in scan.chunks)
            if any(chunk.holders == (name,) for chunk in chunks):
                continue  # the job can end nowhere else
            self._outputs.lineage.write_off(name)
            for stage in self._shaper.stages:
                stage.recall_readers(name)
                stage.recall_from(name)
        cut_off.clear()

    def _heed_lost_shards(self, now: float) -> None:
        """Without one shard, no chunk is whole. So the job begins again, and reads only files."""
        pool = self._dispatcher.pool
        lost = {stage.stranded_shard(now) for stage in self._shaper.stages} - {None}
        if not lost or now < pool.first_met + pool.silence:  # a holder may be about to connect
            return
        self._dispatcher.note(f"no worker can give shard {lost.pop()}, so files are read instead")
        for tasks in (*self._shaper.stages, self._copies):
            tasks.cancel()
        self._outputs.forget()
        scans = {id: scan._replace(sharded=None) for id, scan in self._work.scans.items()}
        self._work = self._work._replace(scans=scans)
        self._begin()
        self._dispatcher.is_behind = True
