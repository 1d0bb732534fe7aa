"""One machine's time, given to one slice at a time.

The machine goes to whatever the queue puts first: urgent work before exact work, but for the floor
that exact work keeps, and the share that builds keep. The floor waits a while for a crowd. Without
the share, jobs that scan for want of a synopsis would keep it from ever being built.

A slice that loses its turn is paused where it is, so nothing waits for the end of a longer one. A
paused slice keeps its executor, and those are few. When none is free, the slice nearest its end is
finished first. If all are far from it, one is killed and done again later.

A slice computes at the host's full speed. It then owes what it would have taken on a machine of the
worker's class, and its result is held back until it has had the machine for that long.
"""

from collections import defaultdict
from math import inf

from foresum.model.costs import machine_seconds
from foresum.model.errors import Unavailable
from foresum.model.machine import MachineClass
from foresum.model.messages.tasks import ShardRead
from foresum.model.tuning import WorkerTuning
from foresum.worker.costs import expect
from foresum.worker.queueing.first_samples import FirstSamples
from foresum.worker.queueing.pace import Pace
from foresum.worker.queueing.queue import Queue
from foresum.worker.queueing.slowness import Slowness
from foresum.worker.queueing.yielding import HEAVY_SECONDS
from foresum.worker.work import (
    TABLE_WORK,
    Abort,
    Computing,
    Instruction,
    Pause,
    Result,
    Resume,
    Slice,
    Turn,
    Work,
)

ROUNDING = 1e-6
MUCH_LONGER = 4
OVERRUN = 2.5
"""A slice keeps its rank until it has taken so many times its prediction. In a crowd the next job
is barely larger, so otherwise every slice would be put back just before its end."""
SEVERAL_USERS = 3
BUILD_SHARE, BUILD_TURN = 0.3, 0.3
"""Of a machine that several users wait for, and the seconds of it that a build is given at a time.
Beside one user, a build is like any exact work, but see `first_samples`."""
CHORE_SECONDS, SLOWEST_BYTES_S = 120.0, 1e6
"""A chore is taken to hang once it has had the machine for so long, and for its bytes at this
speed, without reading or writing any. The time that it waits for its turn does not count."""


class Timeshare:
    def __init__(
        self, machine: MachineClass, tuning: WorkerTuning, queue: Queue, out: list[Instruction]
    ) -> None:
        """Instructions are appended to `out`."""
        self._machine, self._tuning, self._queue, self._out = machine, tuning, queue, out
        self._is_throttled = machine.cpu < 1 or machine.read_mb_s is not None
        self.first_samples = FirstSamples(tuning, queue)
        self._slowness, self.pace = Slowness(), Pace()
        self.slices: dict[Slice, None] = {}
        """All that have begun, and are neither settled nor aborted."""
        self._current: Slice | None = None
        self._spent: dict[int, dict[str, float]] = defaultdict(dict)
        """By link and job, the price of the time that has not been reported."""
        self._is_passing_exact_work = self._is_floors_turn = False
        self._is_crowded, self._crowded_for = False, 0.0
        """The second rises while a crowd waits, and falls as quickly while none does."""
        self._floor, self._floor_owed = tuning.floor, 0.0
        self._floor_due = tuning.floor * tuning.floor_delay
        self._build_owed, self._build_rate, self._is_builds_turn = 0.0, 0.0, False

    def advance(self, now: float) -> None:
        seconds, self._queue.now = now - self._queue.now, now
        share = self._floor if self._is_passing_exact_work else self._floor - 1
        crowded = self._crowded_for + (seconds if self._is_crowded else -seconds)
        self._crowded_for = min(max(0.0, crowded), self._tuning.crowd_seconds)
        if self._is_crowded and crowded < self._tuning.crowd_seconds:
            share = min(share, 0.0)
        self._floor_owed = min(max(0.0, self._floor_owed + share * seconds), 2 * self._floor_due)
        self._build_owed = min(
            max(0.0, self._build_owed + self._build_rate * seconds), 3 * BUILD_TURN
        )
        if (current := self._current) is not None:
            current.paid += seconds
            self._meter(current, seconds)
            self.first_samples.note_time(current, seconds)
            self._end_if_hung(current)
            if current.paid >= current.look_at - ROUNDING:
                current.look_at = current.paid + self._tuning.quantum
                if current.paid > OVERRUN * current.predicted:
                    self._charge(current, current.paid)

    def first(self) -> Turn | None:
        """What should have the machine now."""
        first, current = self._first_in_queue(), self._current
        if first and (chore := self._build_that_is_owed(first)):
            return chore
        if first is None or current is None or current.result is not None:
            return first
        # A pause takes another executor, which is not worth it for a trifle or for an equal.
        # Nor does a job gain if its rollup passes its own short read of shards.
        running = current.leader
        is_short = max(current.predicted, current.paid) <= self._tuning.short_cpu / 2
        is_equal = self._queue.place(running)[:2] == self._queue.place(first)[:2]
        is_own = isinstance(first, Work) and [work.job for work in current.works] == [first.job]
        is_peer = running.is_urgent == first.is_urgent and running.is_early >= first.is_early
        is_peer |= is_own and first.is_closing and is_short and not current.chunks
        return running if is_peer and (is_equal or (is_short and not current.chunks)) else first

    def _build_that_is_owed(self, first: Turn) -> Turn | None:
        """Light urgent work always passes it."""
        self._is_builds_turn = self._build_owed >= (
            ROUNDING if self._is_builds_turn else BUILD_TURN
        )
        if not self._is_builds_turn or (chore := self._queue.first_of(TABLE_WORK)) is None:
            return None
        assert isinstance(chore, Turn)
        is_light = first.is_urgent and self._queue.usage(first) <= self._tuning.light
        return None if is_light else chore

    def _end_if_hung(self, current: Slice) -> None:
        chore = current.chore
        if (
            chore
            and not current.result
            and current.paid - current.progressed > CHORE_SECONDS + chore.reads / SLOWEST_BYTES_S
        ):
            self._out.append(Abort(current))
            error = Unavailable(f"it did not end within {current.paid:.0f} s of a worker's time")
            self.bill(current, Result(0.0, 0, [], error))

    def _first_in_queue(self) -> Turn | None:
        urgent, exact = (self.first_samples.first(is_urgent=each) for each in (True, False))
        if self._floor_owed >= self._floor_due:
            self._is_floors_turn = True
        elif self._floor_owed <= self._floor_due - self._tuning.quantum / 2:
            self._is_floors_turn = False
        assert isinstance(urgent, Turn | None) and isinstance(exact, Turn | None)
        if urgent and exact and self._has_outstayed(urgent, exact):
            return exact
        if urgent is None or exact is None or not self._is_floors_turn:
            return urgent or exact
        is_light = self._queue.usage(urgent) <= self._tuning.light
        return urgent if is_light and self._floor_owed < 1.5 * self._floor_due else exact

    def _has_outstayed(self, urgent: Turn, exact: Turn) -> bool:
        """A job that is long in getting ready, or never will be, no longer passes short ones."""
        if not (isinstance(urgent, Work) and isinstance(exact, Work)):
            return False
        is_longer = urgent.job.used > self._tuning.urgent_seconds > exact.job.used + exact.left
        return is_longer and self._queue.usage(exact) < self._queue.usage(urgent)

    @property
    def computing(self) -> Computing:
        current = self._current
        if current is None or current.result is not None or not current.leader.is_urgent:
            return "nothing urgent"
        return "light" if self._queue.usage(current.leader) <= HEAVY_SECONDS else "heavy"

    def common_scan(self, *, is_urgent: bool) -> Slice | None:
        """One that serves several users, and is finished before another scan as urgent begins.

        Its jobs could not join that one, so the crowd would break up into many small passes.
        """
        for each in self.slices:
            users = {work.user for work in each.works}
            if len(users) >= SEVERAL_USERS and each.leader.is_urgent == is_urgent:
                return each
        return None

    def has_room(self, length: float, *, is_scan: bool) -> bool:
        """One executor is kept for short tasks, and one more for slices that are not long."""
        cpu, tuning = length * self._machine.cpu, self._tuning
        kept = (is_scan or cpu > tuning.short_cpu) + (cpu >= tuning.evict_after)
        return len(self._computing()) < tuning.executors - kept

    def soonest_to_end(self, length: float) -> Slice | None:
        """What to run until an executor is free for a slice of this length, if that is not long."""

        def left(each: Slice) -> float:
            """One that is past its prediction is taken to need as long again."""
            return abs(each.predicted * self._machine.cpu - each.paid)

        soonest = min(self._computing(), key=left)
        is_soon = left(soonest) <= max(self._tuning.evict_after, MUCH_LONGER * length)
        return soonest if is_soon else None

    def youngest(self) -> Slice:
        """What to kill for its executor. The others keep theirs, and so end some day."""
        return min(self._computing(), key=lambda each: each.paid)

    def run(self, chosen: Slice | None) -> None:
        """Give it the machine. One that has not begun does so."""
        before, self._current = self._current, chosen
        if chosen is not before:
            if before is not None and before.result is None:
                self._out.append(Pause(before))
            if chosen is not None and chosen not in self.slices:
                self.slices[chosen], chosen.look_at = None, self._tuning.quantum
                self._out.append(chosen)
            elif chosen is not None and chosen.result is None:
                self._out.append(Resume(chosen))
        self._set_floor(chosen.leader if chosen else None)
        is_building = chosen is not None and chosen.leader.user == TABLE_WORK
        is_crowded_out = self._queue.first_of(TABLE_WORK) and self._queue.users() >= SEVERAL_USERS
        self._build_rate = BUILD_SHARE - is_building if is_crowded_out else -1.0 * is_building

    def _set_floor(self, running: Turn | None) -> None:
        """A user who has long kept the machine busy must leave more of it to others."""
        exact = self._queue.first(is_urgent=False) if running and running.is_urgent else None
        self._is_passing_exact_work, self._is_crowded = exact is not None, self._queue.is_crowded
        if running and exact:
            is_hog = running.user != exact.user and self._queue.given(running) > self._tuning.hog
            self._floor = self._tuning.floor_under_hog if is_hog else self._tuning.floor

    def bill(self, ended: Slice, result: Result) -> None:
        ended.result, ended.abort_at = result, inf
        ended.owed = machine_seconds(self._machine, result.cpu, result.size)

    def is_paid(self, each: Slice) -> bool:
        is_covered = not self._is_throttled or each.owed <= each.paid + ROUNDING
        return each.result is not None and is_covered

    def is_overdue(self, each: Slice) -> bool:
        is_shared_read = len(each.works) > 1 and not each.chunks  # which cuts itself short
        least = self._tuning.overdue * (MUCH_LONGER if is_shared_read else 1)
        limit = max(least, self._tuning.overdue_factor * each.predicted)
        return each.result is None and each.paid > limit

    def end(self, ended: Slice) -> float:
        """Settle or abort a slice, and give the machine time that it took."""
        del self.slices[ended]
        if ended is self._current:
            self._current = None
        if ended.result is None:
            self._out.append(Abort(ended))
        seconds = max(ended.paid, ended.owed) if self.is_paid(ended) else ended.paid
        if self.is_paid(ended) and not ended.chunks and any(w.is_urgent for w in ended.works):
            self._slowness.note(ended.predicted, seconds, self._queue.now)  # scans learn their own
        if (
            any(w.is_urgent for w in ended.works)
            and self._queue.users() >= self._tuning.crowd_users
        ):
            self.pace.note(self._due_for_shards(ended), seconds, self._queue.now)
        self._meter(ended, seconds - ended.paid)
        self.first_samples.note_time(ended, seconds - ended.paid)
        self._charge(ended, seconds)
        return seconds

    def _due_for_shards(self, ended: Slice) -> float:
        """A wave's reads do not count, as their cost has not been measured."""
        done = ended.works[: len(ended.result.products)] if ended.result else []
        reads = (work for work in done if isinstance(work.task, ShardRead) and not work.is_early)
        return sum(expect(self._machine, work) for work in reads) if self.is_paid(ended) else 0.0

    def read_meter(self, origin: int) -> dict[str, float]:
        """What each job of a link has cost since the last reading, whatever came of its tasks."""
        return self._spent.pop(origin, {})

    def move_meter(self, old: tuple[int, str], new: tuple[int, str]) -> None:
        """Each is a link, and the name of one of its jobs."""
        if cost := self._spent.get(old[0], {}).pop(old[1], 0.0):
            self._spent[new[0]][new[1]] = self._spent[new[0]].get(new[1], 0.0) + cost

    def wake_at(self) -> float:
        wake_at = min((each.abort_at for each in self.slices), default=inf)
        if (current := self._current) is not None:
            due = min(current.look_at, current.owed) if current.result else current.look_at
            wake_at = min(wake_at, self._queue.now + due - current.paid)
        return wake_at

    def backlogs(self) -> tuple[float, float]:
        """The queue's, less what slices have done since they were charged."""
        seconds = list(self._queue.backlogs())
        for each in self.slices:
            done = max(0.0, min(each.paid, each.predicted) - each.charged)
            seconds[not self._queue.is_ahead(each.leader)] -= done
        return self.slowness * max(0.0, seconds[0]), max(0.0, seconds[1])

    @property
    def slowness(self) -> float:
        return self._slowness.at(self._queue.now)

    def _computing(self) -> list[Slice]:
        return [each for each in self.slices if each.result is None]

    def _meter(self, each: Slice, seconds: float) -> None:
        for work in each.works if seconds else ():
            work.job.used += seconds * each.share_of(work)
            if work.state != "over":
                spent, cost = self._spent[work.job.origin], seconds * self._machine.price / 3600
                spent[work.job.name] = spent.get(work.job.name, 0.0) + cost * each.share_of(work)

    def _charge(self, each: Slice, total: float) -> None:
        seconds, each.charged = total - each.charged, total
        for turn in each.turns:
            self._queue.charge(turn, seconds * each.share_of(turn))
