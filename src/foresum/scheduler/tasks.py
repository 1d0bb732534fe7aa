"""The one owner of attempts, lateness, loss and blame.

A *split* is a unit of work, which its user knows by a number. A *task* is a message that asks one
worker to do one or more splits. An *attempt* is a task that has been sent and is still awaited.
"""

from abc import ABC, abstractmethod
from bisect import insort
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from heapq import nsmallest
from itertools import chain
from math import inf

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from foresum.model.messages.tasks import Failed, Lane, Outcome, Task
from foresum.scheduler.blame import History
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import Placement, assign, sample, without

USUAL_INPUTS = 16
"""A burst has fewer tasks if they have more inputs than this."""
DUPLICATED_AT_ONCE = 4
"""The most long tasks that one check duplicates."""
SHORTLIST = 64
"""A check weighs at most so many attempts to help, and machines to take a duplicate."""
ROUNDING = 1e-12
UNMEASURED = 2.0
"""A long task is expected to take so many times its prediction, until half of its set are done."""


@dataclass(frozen=True)
class Policy:
    lane: Lane = "sweep"
    """Tasks of the early lane are short, go ahead of scans, and are tried again at once."""
    tries: float = inf
    """If finite, the work is optional: a split is given up once so many workers have tried it.
    Those that have since left or fallen silent do not count, as many may go together."""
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
    weighed_again: float = 0.0
    """No duplicate is looked for before this, as the last search found none."""
    work: float = 0.0
    """Its part of its machine's load."""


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
       for a split that fits on no disk, or for a bug that keeps coming.
    6. **Optional work** blames nobody and fails no job. A split that no worker is left to try
       is passed to `give_up` in place of `accept`.

    The dispatcher calls `hear`, `lose` and `check`. A hook may call any public method.
    """

    def __init__(self, dispatcher: Dispatcher, policy: Policy) -> None:
        self.dispatcher, self.policy = dispatcher, policy
        self.speculation = dispatcher.speculation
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
        self._distrusted: dict[int, Attempt] = {}
        self._loads: dict[Machine, float] = defaultdict(float)
        """The cost of each machine's attempts."""
        self._sent: dict[int, Mapping[str, str]] = {}
        """The `inputs` that each attempt was given."""
        self._turn = 0

    # Hooks

    @abstractmethod
    def cost(self, split: int) -> float:
        """About how many seconds of a full core the split takes."""

    def task(self, splits: list[int], machine: Machine) -> Task:
        """The message of a new attempt. It is made as it is sent, so its inputs are current.

        Only a subclass that starts its attempts by other means does without it.
        """
        raise NotImplementedError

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

    def cancel(self) -> None:
        """Withdraw all that is not done."""
        self.withdraw(self.wanted - self.done)

    def schedule(self, now: float) -> None:
        """Send the splits that wait and can run, each to the worker that should end it soonest.

        Long tasks go a burst at a time, each burst to a sample of a large pool, so that a call is
        short however many there are. If any are left over, the job is given another step at once.
        """
        if not self.waiting:
            return
        resting = BitMap(split for split, h in self._histories.items() if now < h.retry_at)
        if (first := next(splits := iter(self.runnable(self.waiting - resting)), None)) is None:
            return
        machines, burst, room = self.machines(now), self.dispatcher.tuning.planner.burst, inf
        if machines and self.policy.lane == "sweep":
            burst = -(-burst * USUAL_INPUTS // max(USUAL_INPUTS, len(self.inputs(first))))
            trusted = len(self.attempts) - len(self._distrusted)
            if (room := min(burst, self.policy.depth * len(machines) - trusted)) <= 0:
                return
        placement = self._place(chain([first], splits), machines, now, room)
        self.stranded, count = BitMap(placement.stranded), placement.count
        self._launch(placement, now)
        self.dispatcher.pool.duplicates.earn(count, now)
        self.dispatcher.is_behind |= count == room == burst
        if self._is_optional and self.stranded:
            self._give_up(
                self.stranded.difference(*(a.left for a in self._distrusted.values())), now
            )

    def late(self, now: float) -> list[Attempt]:
        """The trusted attempts that are overdue. Their workers are marked as late."""
        then = now - self.speculation.slack  # none is late sooner
        old = (a for a in self._running() if a.began < then and a.is_trusted)
        late = [attempt for attempt in old if now > self._due(attempt)]
        for attempt in late:
            self.speculation.note_late(attempt.machine, now)
        return late

    def distrust(self, attempt: Attempt, now: float) -> None:
        """Stop counting on an attempt, so that its splits wait for a duplicate."""
        attempt.is_trusted, self._distrusted[attempt.number] = False, attempt
        splits = attempt.left - self.done
        self.dispatcher.pool.duplicates.spend(len(splits))
        self._requeue(splits)
        self._doubled |= splits

    # For the dispatcher

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        splits = self._reported(attempt, outcome)
        if isinstance(outcome, Failed):
            news = self._news_in(outcome, undone := (splits & self.wanted) - self.done)
            self._strike(attempt, splits)
            if news:
                self._fail(attempt.machine.name, undone, news, now)
        elif splits and splits <= self.wanted and self._claim(splits, outcome):
            self.waiting -= splits
            self._strike(attempt, splits)
            self._drop_needless(splits & self._doubled)
            self._learn(attempt, splits, outcome, now)
            self.setback = ""
            if not self._is_optional:
                self.dispatcher.blame.note_success()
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
        self._heed_silence(now)
        self._heed_lateness(now)
        self._retry(now)

    def stop(self) -> None:
        """Recall every attempt. Their splits wait."""
        for attempt in list(self.attempts.values()):
            self._abandon(attempt)

    # Placing

    def _wait(self, machine: Machine, now: float) -> float:
        if self.policy.lane == "early":
            return machine.read_wait(now)
        own = self._loads.get(machine, 0.0) / self.speed(machine)
        return max(self.dispatcher.wait(machine, "sweep", now), own)

    def _shunned(self, now: float) -> set[str]:
        """The workers that get only what no other can do."""
        late = {a.machine.name for a in self._distrusted.values()}
        return late | self.dispatcher.bars.at(now)

    def _place(
        self, splits: Iterable[int], machines: dict[str, Machine], now: float, room: float = inf
    ) -> Placement[int]:
        """The splits that only some workers may take are placed first. `room` is the most."""
        sound = without(machines, self._shunned(now)) or machines
        choosy: dict[int, list[str]] = {}
        free, stranded, avoided = [], [], set[str]()
        for split in splits:
            tried = self._passed_over(split)
            if tried and len(self.dispatcher.usable(now).keys() & tried) >= self.policy.tries:
                stranded.append(split)
            elif names := [n for n in self.preferred(split) if n in sound and n not in tried]:
                choosy[split] = names
            elif not self.holders(split) and 2 * len(avoided | tried) < len(sound):
                free.append(split)
                avoided |= tried
            elif names := self._takers(split, machines, now):
                choosy[split] = [name for name in names if name in sound] or names
            else:
                stranded.append(split)
            if len(free) + len(choosy) >= room:
                break

        def wait(machine: Machine) -> float:
            return result.finish.get(machine.name) or self._wait(machine, now)

        result = Placement(stranded=stranded)
        place = partial(assign, setup=self.policy.setup, speed=self.speed)
        result.extend(place(choosy, self.cost, machines, wait, choosy.__getitem__))
        if free:
            among = self._sample(without(sound, avoided), max(len(free), SHORTLIST) * 4)
            result.extend(place(free, self.cost, among, wait))
        return result

    def _sample(self, machines: dict[str, Machine], least: int) -> dict[str, Machine]:
        self._turn += 1
        return sample(machines, least, self._turn)

    def _passed_over(self, split: int) -> set[str]:
        """The workers that have failed at a split, or are at it now."""
        tried = self._histories[split].tried if split in self._histories else ()
        return self._busy_with(split).union(tried)

    def _busy_with(self, split: int) -> set[str]:
        rivals = (a.machine.name for a in self._distrusted.values() if split in a.left)
        return {self._worker(name, split) for name in rivals}

    def _takers(self, split: int, machines: Collection[str], now: float) -> list[str]:
        """The workers that may take a split now. Once all have failed at it, they take turns."""
        busy = self._busy_with(split)
        able = [n for n in self.holders(split) or machines if n in machines and n not in busy]
        if (history := self._histories.get(split)) is None:
            return able
        tried, barred = history.tried, self.dispatcher.bars.at(now)
        fresh = [name for name in able if name not in tried]
        if history.excused in able and history.excused not in barred and barred.issuperset(fresh):
            return [history.excused]
        if fresh:
            return fresh
        return [name for name in nsmallest(1, able, key=tried.__getitem__) if now >= tried[name]]

    def _launch(self, placement: Placement[int], now: float) -> None:
        dispatcher = self.dispatcher
        for name, own in placement.assignments.items():
            machine, finish = dispatcher.machines[name], placement.finish[name]
            due = now + self.speculation.allowance(finish)
            if self.policy.lane == "early":
                machine.book_read(finish, now)
            for splits in [own] if self.policy.is_batched else ([split] for split in own):
                work = sum(map(self.cost, splits))
                self._book(machine, work, now)
                number = self._send(splits, machine, now)
                self._open(Attempt(number, machine, BitMap(splits), now, finish, due, work=work))

    def _book(self, machine: Machine, work: float, now: float) -> None:
        if self.policy.lane == "sweep":
            machine.book(self.dispatcher.queue("sweep"), work / machine.speed, now)

    def _send(self, splits: list[int], machine: Machine, now: float) -> int:
        task, inputs = self.task(splits, machine), self._inputs_of(splits)
        number = self.dispatcher.send(machine, self.policy.lane, task, now, self._peers(splits))
        self._sent[number] = inputs
        return number

    def _inputs_of(self, splits: Iterable[int]) -> Mapping[str, str]:
        each = list(map(self.inputs, splits))
        return each[0] if len(each) == 1 else {id: n for own in each for id, n in own.items()}

    def _peers(self, splits: Iterable[int]) -> set[str]:
        return set(self._inputs_of(splits).values())

    def _open(self, attempt: Attempt) -> None:
        self.attempts[attempt.number] = attempt
        self.dispatcher.owners[attempt.number] = self
        self._loads[attempt.machine] += attempt.work
        self.waiting -= attempt.left

    def _retry(self, now: float) -> None:
        if self.policy.lane == "early":
            self.schedule(now)

    # Lateness

    def _running(self) -> Iterable[Attempt]:
        return self.attempts.values()

    def _silent(self, now: float) -> list[Attempt]:
        return [attempt for attempt in self._running() if now > attempt.machine.expected]

    def _heed_silence(self, now: float) -> list[Attempt]:
        """Returns the attempts that it has distrusted."""
        for attempt in list(self._distrusted.values()):
            if attempt.left <= self.waiting and not attempt.machine.is_silent(now):
                self.waiting -= attempt.left  # it has no duplicate, so it is counted on again
                self._distrusted.pop(attempt.number).is_trusted = True
        distrusted = []
        for attempt in self._silent(now):
            if self._is_optional:
                self._write_off(attempt)
            elif attempt.is_trusted and self.dispatcher.pool.duplicates.has_room(now):
                self.distrust(attempt, now)
                distrusted.append(attempt)
        return distrusted

    def _due(self, attempt: Attempt) -> float:
        """A long task's cost is only a guess, so it is judged by the others of its set."""
        if self.policy.lane == "early":
            return attempt.due
        ratios = self._slowness
        slowness = ratios[len(ratios) // 2] if len(ratios) >= len(self.attempts) else UNMEASURED
        return attempt.began + self.speculation.allowance(slowness * attempt.predicted)

    def _learn(self, attempt: Attempt, splits: BitMap, outcome: Outcome, now: float) -> None:
        if attempt.predicted:
            insort(self._slowness, (now - attempt.began) / attempt.predicted)

    def _heed_lateness(self, now: float) -> None:
        if late := [attempt for attempt in self.late(now) if now >= attempt.weighed_again]:
            self._speculate(late, now)

    def _speculate(self, late: list[Attempt], now: float) -> None:
        budget, is_long = self.dispatcher.pool.duplicates, self.policy.lane == "sweep"
        is_dear = is_long and not self.policy.is_batched
        late = nsmallest(DUPLICATED_AT_ONCE if is_dear else SHORTLIST, late, key=self._due)
        helpers = self._helpers(late, now)
        for attempt in late:
            if not (helpers and budget.has_room(now)):
                return
            due = self._due(attempt)
            pause = min((now - due) / 2, self.dispatcher.tuning.planner.longest_pause)
            attempt.weighed_again = now + pause
            taken = self._duplicate(attempt, helpers, self.speculation.horizon(due, now), now)
            helpers = without(helpers, taken) if is_long else helpers

    def _helpers(self, late: list[Attempt], now: float) -> dict[str, Machine]:
        machines = self._volunteers(late, now)
        if not any(self.holders(attempt.left.min()) for attempt in late):
            machines = self._sample(machines, SHORTLIST)
        return self.speculation.helpers(machines, now)

    def _volunteers(self, late: list[Attempt], now: float) -> dict[str, Machine]:
        """Only a worker that has done its own long tasks takes the duplicate of one."""
        busy = self._loads if self.policy.lane == "sweep" else ()
        return without(self.machines(now), (machine.name for machine in busy))

    def _duplicate(
        self, attempt: Attempt, helpers: dict[str, Machine], horizon: float, now: float
    ) -> Collection[str]:
        """Gives the helpers that have taken its splits, if they should end within the horizon."""
        splits = list(self.runnable(attempt.left))
        known = (self._histories[split] for split in splits if split in self._histories)
        if len(splits) < len(attempt.left) or any(now < each.retry_at for each in known):
            return ()
        self._distrusted[attempt.number] = attempt
        placement = self._place(splits, helpers, now)  # as if it were distrusted
        del self._distrusted[attempt.number]
        if placement.stranded or max(placement.finish.values()) >= horizon:
            return ()
        self.distrust(attempt, now)
        self._launch(placement, now)
        return placement.assignments

    # Ends

    def _reported(self, attempt: Attempt, outcome: Outcome) -> BitMap:
        """The splits that an outcome ends."""
        return BitMap(attempt.left)

    def _claim(self, splits: BitMap, outcome: Outcome) -> bool:
        """Count the splits as done, unless any is already."""
        if splits.intersect(self.done):
            return False
        self.done |= splits
        return True

    def _strike(self, attempt: Attempt, splits: AbstractBitMap) -> None:
        attempt.left -= splits
        if not attempt.left:
            self._close(attempt)
            self.dispatcher.close(attempt.number)
        self._requeue(splits)

    def _abandon(self, attempt: Attempt) -> None:
        self._close(attempt)
        self.dispatcher.abandon(attempt.number, len(attempt.left))
        self._requeue(attempt.left)

    def _close(self, attempt: Attempt) -> None:
        del self.attempts[attempt.number]
        self._distrusted.pop(attempt.number, None)
        self._sent.pop(attempt.number, None)
        if (load := self._loads.pop(attempt.machine, 0.0) - attempt.work) > ROUNDING:
            self._loads[attempt.machine] = load

    def _write_off(self, attempt: Attempt) -> None:
        """Its worker has left, or is not worth waiting for."""
        for split in attempt.left if self._is_optional else ():
            self._histories[split].tried[self._worker(attempt.machine.name, split)] = inf
        self._abandon(attempt)

    def _worker(self, machine: str, split: int) -> str:
        """The worker that did a split for a machine, which may be a group."""
        return machine

    def _drop_needless(self, splits: AbstractBitMap) -> None:
        """These splits are done or unwanted, which may leave some attempts with nothing to give."""
        for attempt in list(self.attempts.values()) if splits else ():
            if attempt.left.intersect(splits) and not self._is_of_use(attempt):
                self._abandon(attempt)

    def _is_of_use(self, attempt: Attempt) -> bool:
        """Whether an output of the attempt could still be accepted."""
        return attempt.left <= self.wanted and not attempt.left.intersect(self.done)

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

    def _news_in(self, outcome: Failed, splits: BitMap) -> Failed | None:
        """An input that has since moved, or is being made again, is nobody's failure."""
        sent = self._sent.get(outcome.number, {})
        if self._is_optional or sent.keys().isdisjoint(outcome.missing):
            return outcome
        same = dict(self._inputs_of(splits).items() & sent.items())
        missing = [id for id in outcome.missing if id in same]
        return replace(outcome, missing=missing) if missing else None

    def _fail(self, worker: str, splits: BitMap, outcome: Failed, now: float) -> None:
        inputs = self._inputs_of(splits)
        lost = inputs.keys() & outcome.missing
        if self._is_optional:
            for split in splits:
                self._histories[split].tried[self._worker(worker, split)] = inf
            if outcome.kind == "query":  # it would fail anywhere
                self._give_up(splits, now)
        else:
            blame, self.setback = self.dispatcher.blame, f"{outcome.message}, on {worker}"
            blame.judge_fault(outcome, now)
            for split in splits:
                history = self._histories[split]
                is_running = split not in self.waiting or bool(self._busy_with(split))
                blame.judge_split(worker, outcome, history, self.holders(split), is_running, now)
            lost = blame.judge_fetch(worker, inputs, outcome, now)
            for split in splits:
                blame.excuse(worker, outcome, self._histories[split], now)
        if lost:
            self.lose_inputs(lost, outcome, now)
