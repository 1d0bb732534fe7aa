"""The contract of a task set, one message at a time."""

from unittest.mock import Mock

import pytest

from foresum.model.errors import ChunkError, QueryError
from foresum.model.machine import CLASSES, Hello
from foresum.model.messages.tasks import Failed, Outcome, Report
from foresum.model.tuning import Tuning
from foresum.scheduler import Dispatcher, Policy, Pool, TaskSet


class Splits(TaskSet):
    def __init__(self, count, names="abc", **policy):
        self.pool, self.now = Pool(Tuning().planner), 0.0
        for name in names:
            self.pool.join(Hello(name, name, CLASSES["fast"]), 0.0)
        super().__init__(Dispatcher("j", None, self.pool, Mock(), Tuning()), Policy(**policy))
        self.accepted, self.given_up, self.sources = [], [], {}
        self.add(range(count))

    def cost(self, split):
        return 1.0

    def task(self, splits, machine):
        return splits

    def inputs(self, split):
        return self.sources

    def accept(self, splits, outcome, worker, now):
        self.accepted += [(split, worker) for split in splits]

    def give_up(self, splits, now):
        self.given_up += splits

    def lose_inputs(self, ids, outcome, now):
        self.sources = {id: name for id, name in self.sources.items() if id not in ids}

    def wait(self, seconds=0.1, silent=""):
        for _ in range(round(seconds * 10)):
            self.now += 0.1
            for name in self.pool.machines.keys() - set(silent):
                self.pool.hear(name, Report([], 0.0, 0.0), self.now)
            self.check(self.now)
            self.schedule(self.now)
        return "".join(attempt.machine.name for attempt in self.attempts.values())

    def report(self, name, *failure, **more):
        [number] = [n for n, attempt in self.attempts.items() if attempt.machine.name == name]
        outcome = (Failed if failure else Outcome)(*failure, job="j", number=number, **more)
        self.hear(outcome, self.now)


@pytest.mark.parametrize("winner", "ab")
def test_a_late_attempt_is_duplicated_and_the_first_output_is_the_only_one(winner):
    tasks = Splits(1)
    assert (tasks.wait(3), tasks.wait(3)) == ("a", "ab")
    tasks.report(winner)
    assert (tasks.accepted, tasks.wait(), tasks.is_done) == ([(0, winner)], "", True)


def test_a_lost_worker_or_output_touches_no_other_split():
    tasks = Splits(3)
    tasks.wait()
    tasks.report("a")
    tasks.lose(tasks.pool.leave("b"), tasks.now)
    assert (list(tasks.waiting), list(tasks.done)) == ([1], [0])
    tasks.reopen([0, 2])
    assert list(tasks.waiting) == [0, 1]


def test_a_silent_worker_that_nobody_could_replace_is_counted_on_again():
    tasks = Splits(1, "a")
    tasks.wait()
    assert tasks.wait(2, silent="a") == "a" and tasks.waiting
    assert tasks.wait() == "a" and not tasks.waiting


def test_a_failing_split_goes_round_the_workers_unless_it_is_optional():
    needed, optional, rounds = Splits(1), Splits(1, lane="early", tries=2), ""
    for _ in range(6):
        while not (name := needed.wait()):
            pass
        needed.report(name, "transient", "no storage")
        rounds += name
    assert rounds == "abcabc" and "no storage" in needed.setback
    for _ in range(2):
        optional.report(optional.wait(), "internal", "a bug")
    assert (optional.given_up, optional.is_done) == ([0], True)


@pytest.mark.parametrize(
    ("kind", "tries", "error"),
    [("query", 1, QueryError), ("chunk", 3, ChunkError), ("disk", 3, QueryError)],
)
def test_a_job_fails_only_once_no_worker_is_left_to_try(kind, tries, error):
    tasks = Splits(1)
    for _ in range(tries - 1):
        tasks.report(tasks.wait(1), kind, "why")
    with pytest.raises(error, match="why"):
        tasks.report(tasks.wait(1), kind, "why")


@pytest.mark.parametrize(("holder", "left"), [("b", {}), ("c", {"x": "c"})])
def test_a_missing_input_is_lost_unless_it_has_moved_since(holder, left):
    tasks = Splits(1)
    tasks.sources = {"x": "b"}
    name, tasks.sources = tasks.wait(), {"x": holder}
    tasks.report(name, "missing", "gone", missing=["x"])
    assert tasks.sources == left


def test_a_large_set_is_sent_in_bursts_and_spread_over_a_large_pool():
    tasks, burst = Splits(2000, [f"w{n}" for n in range(1000)]), Tuning().planner.burst
    tasks.schedule(0.0)
    assert len(tasks.attempts) == burst and tasks.dispatcher.is_behind
    while tasks.waiting:
        tasks.schedule(0.0)
    assert max(machine.tasks for machine in tasks.pool.machines.values()) <= 3
