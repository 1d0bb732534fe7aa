"""Records, twice a second and from inside a worker, what its machine's time goes to.

The throttle cannot be seen from outside, as a throttled worker looks idle. So workers.py puts these
two subclasses in place of the worker's own. They only count.

The file is gzipped CSV. Each line has the `COLUMNS` for one tick, in thousandths of a second or of
a megabyte. A second file has the `TURNS` of each task in each slice, in the same units.
"""

import gzip
import time
from collections import Counter
from pathlib import Path

import psutil
import usage

from foresum.model.messages.tasks import RollupRead
from foresum.worker import core, node
from foresum.worker.kinds import kind_of
from foresum.worker.queueing.timeshare import Timeshare

FILE = "{}.csv.gz"
LANES = "urgent", "exact", "build"
"""The work of jobs that are not ready, of those that are, and of tables."""
STATES = "computing", "cpu_throttle", "read_throttle"
"""A slice is in an executor, or its result is held back for its CPU or for its bytes."""
SUMS = (
    *(f"{lane}_{name}" for lane in LANES for name in (*STATES, "cpu", "mb")),
    "fetching",  # it has tasks, but none has its inputs
    "merging",  # these three are parts of the lanes' time
    "rollups",
    "dropped",  # in slices that were aborted, as a duplicate's loser is
    "main_cpu",
    "main_waited",  # for the core
    *usage.counters(),
)
PEAKS = "members", "tasks", "lag", "memory"
"""The workers enrolled with it as a relay, its queue, its loop's lateness, and the percent used."""
COLUMNS = "clock", "seconds", *SUMS, *PEAKS
TURNS = "clock", "job", "kind", "urgent", "slice", "need", "rank", "waited", "predicted", "took"
TURNS += "cpu", "mb", "shards"
"""`slice` is how many tasks it finished, or 0 if it was aborted. They share all that it took."""
totals, turns = Counter(), []


def lane_of(each):
    leader = next((turn for turn in each.turns if turn.slice is each), each.turns[0])
    return "build" if each.chore else "urgent" if leader.is_urgent else "exact"


class MeteredTimeshare(Timeshare):
    """Every event of a worker ends in a call of `run`, so its state changes only there."""

    _since, _states = 0.0, ()

    def count(self):
        now = time.monotonic()
        for state in self._states:
            totals[state] += now - self._since
        self._since = now

    def run(self, chosen):
        self.count()
        super().run(chosen)
        if chosen is None:
            self._states = [] if self._queue.is_empty else ["fetching"]
            return
        state = "computing"
        if result := chosen.result:
            is_cpu = result.cpu / self._machine.cpu >= chosen.owed
            state = "cpu_throttle" if is_cpu else "read_throttle"
        self._states = [f"{lane_of(chosen)}_{state}"]
        for work in chosen.works[:1]:
            self._states += ["merging"] * kind_of(work.task).fetches_runs
            self._states += ["rollups"] * isinstance(work.task, RollupRead)

    def bill(self, ended, result):
        totals[f"{lane_of(ended)}_cpu"] += result.cpu
        totals[f"{lane_of(ended)}_mb"] += result.size / 1e6
        super().bill(ended, result)

    def end(self, ended):
        totals["dropped"] += 0.0 if self.is_paid(ended) else ended.paid
        result, clock = ended.result, time.time()
        cpu, size, done = (result.cpu, result.size, len(result.products)) if result else (0, 0, 0)
        works = [work for work in ended.works[: done or None] if work.slice is ended]
        for work in works:
            share = ended.share_of(work) / sum(map(ended.share_of, works))
            waited = self._queue.now - work.since
            own = work.demand.need, self._queue.usage(work), waited, work.left
            own += share * ended.paid, share * cpu, share * size / 1e6
            what = work.job.name, type(work.task).__name__, int(work.is_urgent), done
            shards = len(getattr(work.task, "shards", ()))
            turns.append((round(1000 * clock), *what, *(f"{1000 * x:.1f}" for x in own), shards))
        return super().end(ended)


class MeteredWorker(node.Worker):
    path = None

    def __init__(self, *args):
        super().__init__(*args)
        self._file, self._last = gzip.open(self.path, "wt"), None  # noqa: SIM115
        self._turns = gzip.open(self.path.with_name(f"turns-{self.path.name}"), "wt")  # noqa: SIM115
        self._record(time.time())

    def _record(self, due):
        clock = time.time()
        self._core._time.count()
        waited = int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9
        own = {"seconds": clock, "main_cpu": time.process_time(), "main_waited": waited}
        now = {k: round(1000 * v) for k, v in {**totals, **usage.counters(), **own}.items()}
        if last := self._last:
            steps = (now.get(name, 0) - last.get(name, 0) for name in ("seconds", *SUMS))
            counts = len(self._relay._members), len(self._core._queue._account_of)
            peaks = *counts, max(0.0, clock - due), round(psutil.virtual_memory().percent)
            cells = now["seconds"], *steps, *(round(1000 * peak) for peak in peaks)
            print(*cells, sep=",", file=self._file, flush=True)
        if turns:
            print(*(",".join(map(str, turn)) for turn in turns), sep="\n", file=self._turns)
            self._turns.flush()
            turns.clear()
        self._last, pause = now, usage.TICK - (clock + 0.01) % usage.TICK + 0.01
        self._loop.call_later(pause, self._record, clock + pause)


def install(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    core.Timeshare, node.Worker, MeteredWorker.path = MeteredTimeshare, MeteredWorker, path
