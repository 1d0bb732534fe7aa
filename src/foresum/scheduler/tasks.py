"""The one owner of attempts, lateness, loss and blame.

A *split* is a unit of work, which its user knows by a number. A *task* is a message that asks one
worker to do one or more splits. An *attempt* is a task that has been sent and is still awaited.
"""

from abc import ABC, abstractmethod
from bisect import insort
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from math import inf

from pyroaring import AbstractBitMap, BitMap

from foresum.model.errors import ChunkError, Error, QueryError
from foresum.model.tasks import Failed, Lane, Outcome, Task
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.placement import Placement, assign
from foresum.scheduler.pool import Machine

FIRST_BACKOFF = 0.125
UNMEASURED = 2.0
"""A long task is expected to take so many times its prediction, until half of its set are done."""


@dataclass(frozen=True)
class Policy:
    lane: Lane = "sweep"
    """Tasks of the early lane are short, and go ahead of scans."""
    tries: float = inf
    """If finite, the work is optional: a split is given up once so many workers have tried it."""
    is_batched: bool = False
    """Whether the splits that are placed on a worker at once travel as one task."""
    depth: float = inf
    """The most open attempts for each worker, on average. The other splits wait."""
    setup: float = 0.0
    """The seconds, at full speed, that a task takes beside its splits."""


@dataclass(slots=True, eq=False)
class Attempt:
    number: int
    machine: Machine
    left: BitMap
    """The splits that it has yet to report."""
    began: float
    predicted: float
    """The seconds from `began` until it should end."""
    due: float
    """It is late after this."""
    is_trusted: bool = True
    """Whether it is counted on. One that is late or silent is not, but may still win."""


@dataclass
class History:
    """What has gone wrong with one split."""

    tried: set[str] = field(default_factory=set)
    """The workers that failed at it or were late with it, since it last had been round all."""
    failures: int = 0
    retry_at: float = 0.0
    bugs: list[float] = field(default_factory=list)
    """When it met each."""
    workers: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """By kind of failure, the workers that reported one."""


class TaskSet(ABC):
    """Gets each of some splits done once. A subclass says what they are, through the hooks below.

    The subclass promises that a split may be attempted any number of times, on any of its
    `holders`, also at once, and that any attempt's output will do. In return:

    1. **Once.** `accept` gets an output only if none of its splits is done. So each split is
       accepted once, until it is `reopen`ed. The output of every other attempt is dropped.
    2. **Never forgotten.** A wanted split that is not done is `waiting`, or in a trusted attempt.
       `schedule` sends those that wait and are `runnable`.
    3. **Loss.** When a worker leaves or falls silent, its attempts' splits wait again. No other
       split is touched. An accepted output is the user's, who reopens its splits if it is lost.
    4. **Lateness.** An attempt is late after about twice its predicted time. It is duplicated once
       others could finish it within the time that it is overdue, as the pool's budget allows.
    5. **Blame.** A split that fails goes round the other workers, with growing pauses, for as long
       as it takes. A worker that cannot keep or serve data gets only what no other can do. The job
       fails, by an `Error` from `hear`, only for its query, for a chunk that no holder can read,
       for a split that fits on no disk, or for one that keeps meeting a bug.
    6. **Optional work** blames nobody and fails no job. It is tried again at once, and a split that
       no worker is left to try is passed to `give_up` in place of `accept`.

    The dispatcher calls `hear`, `lose` and `check`. A hook may call any public method.
    """

    def __init__(self, dispatcher: Dispatcher, policy: Policy) -> None:
        self.dispatcher, self.policy = dispatcher, policy
        self.wanted, self.waiting, self.done = BitMap(), BitMap(), BitMap()
        self.attempts: dict[int, Attempt] = {}
        """By number."""
        self.stranded = BitMap()
        """The splits that no worker could take, when they were last scheduled."""
        self.setback = ""
        """The latest failure, if nothing has succeeded since."""
        self._is_optional = policy.tries < inf
        self._histories: dict[int, History] = defaultdict(History)
        self._doubled = BitMap()
        """The splits that may be in several attempts."""
        self._slowness: list[float] = []
        """Of each attempt that has won, its time over its prediction. They are sorted."""

    # Hooks

    @abstractmethod
    def cost(self, split: int) -> float:
        """About how many seconds of a full core the split takes."""

    @abstractmethod
    def task(self, splits: list[int], machine: Machine) -> Task:
        """The message of a new attempt. It is made as it is sent, so its inputs are current."""

    @abstractmethod
    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        """Take the output of these splits, which now count as done."""

    def holders(self, split: int) -> Collection[str]:
        """The only workers that can do the split. Empty means any."""
        return ()

    def preferred(self, split: int) -> Collection[str]:
        """The workers to choose among, while any of them is sound and has not tried the split."""
        return ()

    def runnable(self, splits: AbstractBitMap) -> Iterable[int]:
        """Those of the splits whose inputs all exist, in the order in which to send them."""
        return splits

    def inputs(self, split: int) -> Mapping[str, str]:
        """The worker from which the split would now fetch each input, by the input's id."""
        return {}

    def lose_inputs(self, ids: set[str], outcome: Failed, now: float) -> None:  # noqa: B027
        """A task found that these `inputs` cannot be had. Its splits wait, to be run once they
        are `runnable`."""

    def give_up(self, splits: AbstractBitMap, now: float) -> None:  # noqa: B027
        """These optional splits are wanted no more, and have no output."""

    def machines(self, now: float) -> dict[str, Machine]:
        """The workers that may be given tasks."""
        return self.dispatcher.usable(now)

    def speed(self, machine: Machine) -> float:
        """The `cost` that a machine gets through in a second."""
        return machine.speed

    # For the user

    @property
    def is_done(self) -> bool:
        return self.wanted <= self.done

    def add(self, splits: Iterable[int]) -> None:
        fresh = BitMap(splits) - self.wanted
        self.wanted |= fresh
        self.waiting |= fresh - self.done

    def reopen(self, splits: Iterable[int]) -> None:
        """The outputs of those that are done have been lost, so they wait again."""
        lost = BitMap(splits) & self.done
        self.done -= lost
        self._requeue(lost)

    def withdraw(self, splits: Iterable[int]) -> None:
        """Want these no more. An attempt that has no other split to do is recalled."""
        unwanted = BitMap(splits)
        self.wanted -= unwanted
        self.waiting -= unwanted
        self._drop_needless(unwanted)

    def schedule(self, now: float) -> None:
        """Send the splits that wait and can run, each to the worker that should end it soonest."""
        if not self.waiting:
            return
        machines, room = self.machines(now), inf
        if machines and self.policy.depth < inf:
            trusted = sum(attempt.is_trusted for attempt in self.attempts.values())
            if (room := self.policy.depth * len(machines) - trusted) <= 0:
                return
        resting = BitMap(split for split, h in self._histories.items() if now < h.retry_at)
        placement = self._place(self.runnable(self.waiting - resting), machines, now, room)
        before, self.stranded = self.waiting - self._doubled, BitMap(placement.stranded)
        self._launch(placement, now)
        self.dispatcher.pool.duplicates.earn(len(before - self.waiting), now)
        if self._is_optional and self.stranded:
            self._give_up(self.stranded.difference(*(a.left for a in self.attempts.values())), now)

    # For the dispatcher

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        splits = self._reported(attempt, outcome)
        if isinstance(outcome, Failed):
            self._strike(attempt, splits)
            self._fail(attempt.machine.name, (splits & self.wanted) - self.done, outcome, now)
        elif splits and splits <= self.wanted and not splits.intersect(self.done):
            self.done |= splits
            self.waiting -= splits
            self._strike(attempt, splits)
            self._drop_needless(splits & self._doubled)
            if self.policy.lane == "sweep" and attempt.predicted and not attempt.left:
                insort(self._slowness, (now - attempt.began) / attempt.predicted)
            self.setback = ""
            self.accept(splits, outcome, attempt.machine.name, now)
        else:
            self._strike(attempt, splits)
        self._retry(now)

    def lose(self, machine: Machine, now: float) -> None:
        for attempt in [a for a in self.attempts.values() if a.machine is machine]:
            self._write_off(attempt)
        self._retry(now)

    def check(self, now: float) -> None:
        """Look for attempts that are silent or late."""
        late = []
        for attempt in list(self.attempts.values()):
            if not attempt.machine.is_silent(now):
                if not attempt.is_trusted and attempt.left <= self.waiting:  # it has no duplicate
                    self.waiting -= attempt.left
                    attempt.is_trusted = True
                if attempt.is_trusted and now > self._due(attempt):
                    self.dispatcher.speculation.note_late(attempt.machine, now)
                    late.append(attempt)
            elif self._is_optional:
                self._write_off(attempt)
            elif attempt.is_trusted:
                self._distrust(attempt, now)
        if late:
            self._speculate(late, now)
        self._retry(now)

    # Placing

    def _wait(self, machine: Machine, now: float) -> float:
        if self.policy.lane == "early":
            return machine.read_wait(now)
        return self.dispatcher.wait(machine, "sweep", now)

    def _shunned(self, now: float) -> set[str]:
        """The workers that get only what no other can do."""
        late = {a.machine.name for a in self.attempts.values() if not a.is_trusted}
        return late | self.dispatcher.bars.at(now)

    def _place(
        self, splits: Iterable[int], machines: dict[str, Machine], now: float, room: float = inf
    ) -> Placement[int]:
        """The splits that only some workers may take are placed first. `room` is the most."""
        sound = machines
        if shunned := self._shunned(now):
            sound = {name: m for name, m in machines.items() if name not in shunned} or machines
        choosy: dict[int, list[str]] = {}
        free, stranded = [], []
        for split in splits:
            if (takers := self._takers(split, machines, sound)) is None:
                free.append(split)
            elif takers:
                choosy[split] = takers
            else:
                stranded.append(split)
            if len(free) + len(choosy) >= room:
                break
        loads: dict[Machine, float] = defaultdict(float)
        for attempt in self.attempts.values() if self.policy.lane == "sweep" else ():
            loads[attempt.machine] += sum(map(self.cost, attempt.left))

        def wait(machine: Machine) -> float:
            own = loads.get(machine, 0.0) / self.speed(machine)
            return finish.get(machine.name) or max(self._wait(machine, now), own)

        finish: dict[str, float] = {}
        cost, setup = self.cost, self.policy.setup
        first = assign(
            choosy, cost, machines, wait, choosy.__getitem__, setup=setup, speed=self.speed
        )
        finish = first.finish
        first.extend(assign(free, cost, sound, wait, setup=setup, speed=self.speed))
        first.stranded += stranded
        return first

    def _takers(
        self, split: int, machines: dict[str, Machine], sound: dict[str, Machine]
    ) -> list[str] | None:
        """The likeliest workers for a split. None stands for all the `sound`."""
        tried = self._histories[split].tried if split in self._histories else set()
        if len(tried) >= self.policy.tries:
            return []
        if names := [n for n in self.preferred(split) if n in sound and n not in tried]:
            return names
        holders = self.holders(split)
        if not (holders or tried or split in self._doubled):
            return None
        rivals = self.attempts.values() if split in self._doubled else ()
        busy = {attempt.machine.name for attempt in rivals if split in attempt.left}
        able = [name for name in holders or machines if name in machines and name not in busy]
        if able and tried.issuperset(able) and not self._is_optional:
            tried.clear()
        fresh = [name for name in able if name not in tried]
        return [name for name in fresh if name in sound] or fresh

    def _launch(self, placement: Placement[int], now: float) -> None:
        dispatcher, lane = self.dispatcher, self.policy.lane
        for name, own in placement.assignments.items():
            machine, finish = dispatcher.machines[name], placement.finish[name]
            if lane == "early":
                machine.book_read(finish, now)
            else:
                machine.book(dispatcher.queue(lane), sum(map(self.cost, own)) / machine.speed, now)
            for splits in [own] if self.policy.is_batched else ([split] for split in own):
                task, peers = self.task(splits, machine), self._peers(splits)
                number = dispatcher.send(machine, lane, task, now, peers)
                due = now + dispatcher.speculation.allowance(finish)
                self._open(Attempt(number, machine, BitMap(splits), now, finish, due))

    def _peers(self, splits: Iterable[int]) -> set[str]:
        return set().union(*(self.inputs(split).values() for split in splits))

    def _open(self, attempt: Attempt) -> None:
        self.attempts[attempt.number] = attempt
        self.dispatcher.owners[attempt.number] = self
        self.waiting -= attempt.left

    def _retry(self, now: float) -> None:
        if self._is_optional:
            self.schedule(now)

    # Lateness

    def _due(self, attempt: Attempt) -> float:
        """A long task's cost is only a guess, so it is judged by the others of its set."""
        if self.policy.lane == "early":
            return attempt.due
        ratios = self._slowness
        slowness = ratios[len(ratios) // 2] if len(ratios) >= len(self.attempts) else UNMEASURED
        return attempt.began + self.dispatcher.speculation.allowance(slowness * attempt.predicted)

    def _speculate(self, late: list[Attempt], now: float) -> None:
        """Only a worker that has done its own long tasks takes the duplicate of one."""
        speculation, budget = self.dispatcher.speculation, self.dispatcher.pool.duplicates
        helpers, is_long = speculation.helpers(self.machines(now), now), self.policy.lane == "sweep"
        for attempt in self.attempts.values() if is_long else ():
            helpers.pop(attempt.machine.name, None)
        for due, attempt in sorted(((self._due(a), a) for a in late), key=lambda pair: pair[0]):
            if not (helpers and budget.has_room(now)):
                return
            known = (self._histories[split] for split in attempt.left if split in self._histories)
            splits = list(self.runnable(attempt.left))
            if len(splits) < len(attempt.left) or any(now < each.retry_at for each in known):
                continue
            placement = self._place(splits, helpers, now)
            if placement.stranded:
                continue
            if max(placement.finish.values()) > speculation.horizon(due, now):
                if self.holders(splits[0]):
                    continue
                return  # the others have the same helpers, and are less late
            budget.spend(len(splits))
            self._distrust(attempt, now)
            self._launch(placement, now)
            for name in placement.assignments if is_long else ():
                del helpers[name]

    def _distrust(self, attempt: Attempt, now: float) -> None:
        """Stop counting on an attempt, so that its splits wait."""
        attempt.is_trusted = False
        self._doubled |= attempt.left
        self._note_tried(attempt)
        self._requeue(attempt.left)

    # Ends

    def _reported(self, attempt: Attempt, outcome: Outcome) -> BitMap:
        """The splits that an outcome ends."""
        return BitMap(attempt.left)

    def _strike(self, attempt: Attempt, splits: AbstractBitMap) -> None:
        attempt.left -= splits
        if not attempt.left:
            del self.attempts[attempt.number]
            self.dispatcher.close(attempt.number)
        self._requeue(splits)

    def _abandon(self, attempt: Attempt) -> None:
        del self.attempts[attempt.number]
        self.dispatcher.abandon(attempt.number, len(attempt.left))
        self._requeue(attempt.left)

    def _write_off(self, attempt: Attempt) -> None:
        self._note_tried(attempt)
        self._abandon(attempt)

    def _note_tried(self, attempt: Attempt) -> None:
        for split in attempt.left if self._is_optional else ():
            self._histories[split].tried.add(self._worker(attempt.machine.name, split))

    def _worker(self, machine: str, split: int) -> str:
        """The worker that did a split for a machine, which may be a group."""
        return machine

    def _drop_needless(self, splits: AbstractBitMap) -> None:
        """Recall the attempts that have any of these, as their outputs can no longer be taken."""
        for attempt in (
            [a for a in self.attempts.values() if a.left.intersect(splits)] if splits else ()
        ):
            self._abandon(attempt)
            for split in filter(self._histories.__contains__, attempt.left):  # it may try again
                self._histories[split].tried.discard(self._worker(attempt.machine.name, split))

    def _requeue(self, splits: AbstractBitMap) -> None:
        missing = (self.wanted & splits) - self.done
        if missing.intersect(self._doubled):
            for attempt in self.attempts.values():
                if attempt.is_trusted:
                    missing -= attempt.left
        self.waiting |= missing

    def _give_up(self, splits: BitMap, now: float) -> None:
        if splits:
            self.withdraw(splits)
            self.give_up(splits, now)

    # Failures

    def _fail(self, worker: str, splits: BitMap, outcome: Failed, now: float) -> None:
        """An input that is already being made again is no news, and is nobody's failure."""
        inputs = {id: name for split in splits for id, name in self.inputs(split).items()}
        lost = inputs.keys() & outcome.missing
        if not self._is_optional and outcome.missing and not lost:
            return
        for split in splits:
            self._histories[split].tried.add(self._worker(worker, split))
            if not self._is_optional:
                self._judge(worker, split, outcome, now)
        if not self._is_optional:
            lost = self.dispatcher.blame.judge_fetch(worker, inputs, outcome, now)
        elif outcome.kind == "query":  # it would fail anywhere
            self._give_up(splits, now)
        if lost:
            self.lose_inputs(lost, outcome, now)

    def _judge(self, worker: str, split: int, outcome: Failed, now: float) -> None:
        """Raises if the job cannot go on."""
        dispatcher, history, holders = self.dispatcher, self._histories[split], self.holders(split)
        tuning, able = dispatcher.tuning.state, holders or dispatcher.machines
        self.setback, history.failures = f"{outcome.message}, on {worker}", history.failures + 1
        pause = FIRST_BACKOFF * 2 ** min(history.failures, 16)
        history.retry_at = now + min(pause, tuning.reduce_patience / 8)
        (failed := history.workers[outcome.kind]).add(worker)
        if outcome.kind == "query":
            raise QueryError(outcome.message)
        if outcome.kind == "disk":
            dispatcher.blame.judge_disk(worker, outcome, able, len(failed), now)
        elif outcome.kind == "chunk":
            is_tried = not holders and len(failed) >= dispatcher.tuning.planner.tries
            if is_tried or failed.issuperset(able):
                raise ChunkError(outcome.message, outcome.chunk)
        elif outcome.kind == "internal":
            history.bugs.append(now)
            is_long = now >= history.bugs[0] + tuning.reduce_patience
            is_open = any(split in attempt.left for attempt in self.attempts.values())
            if len(history.bugs) >= tuning.reduce_tries and is_long and not is_open:
                raise Error(f"a task has failed {len(history.bugs)} times: {self.setback}")
