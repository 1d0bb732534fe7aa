"""Whether quiet workers are blamed, on a pool of 40."""

from foresum.model.tuning import PlannerTuning
from tests.planner.rig import Rig

NAMES = [f"w{number}" for number in range(40)]


def silenced(quiet, seconds):
    rig = Rig(400, **dict.fromkeys(NAMES, "fast")).start()
    rig.backlogs = dict.fromkeys(NAMES, 60.0)
    rig.wait(0.1)
    rig.sent.clear()
    rig.wait(seconds, quiet)
    return rig


def reassigned(rig):
    return sum(len(assignment) for name in NAMES for assignment in rig.assignments(name))


def test_the_work_of_a_few_quiet_workers_is_duplicated():
    assert reassigned(silenced(NAMES[:3], 1.0)) == 30


def test_when_many_fall_quiet_together_nothing_is_duplicated():
    rig = silenced(NAMES[:30], 5.0)
    assert reassigned(rig) == 0
    assert len(rig.planner.pool.usable(rig.now)) == 40
    assert rig.planner.pool.lost(rig.now) == []


def test_those_that_stay_quiet_after_the_correlated_silence_are_blamed():
    rig = silenced(NAMES[:30], 5.0)
    rig.wait(1.0, NAMES[:2])
    assert reassigned(rig) == 20


def test_a_correlated_silence_puts_off_no_closing_of_links():
    rig = silenced(NAMES[:30], PlannerTuning().give_up + 1.0)
    assert rig.planner.pool.lost(rig.now) == NAMES[:30]


def test_a_worker_whose_orders_wait_to_leave_is_not_silent_as_soon():
    rig = silenced([], 0.1)
    for _ in range(15):
        rig.planner.pool.await_orders(NAMES[0])
        rig.wait(0.1, NAMES[:1])
    assert reassigned(rig) == 0
    for _ in range(10):
        rig.planner.pool.await_orders(NAMES[0])
        rig.wait(0.1, NAMES[:1])
    assert reassigned(rig) == 10


def test_duplicates_wait_while_their_budget_is_spent():
    rig = silenced([], 0.1)
    rig.planner.pool.duplicates.spend(600)
    rig.wait(1.5, NAMES[:3])
    assert reassigned(rig) == 0
    rig.wait(8.0, NAMES[:3])
    assert reassigned(rig) == 30
