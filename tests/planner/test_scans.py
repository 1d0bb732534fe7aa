from itertools import pairwise

import numpy as np
import pytest

from foresum.estimate import Ranking
from foresum.model.codec import ChunkSet
from foresum.model.machine import CLASSES, Hello
from foresum.model.messages.control import Conclude, Loss
from foresum.model.messages.tasks import Failed, Held, Scanned
from foresum.model.tuning import Tuning
from foresum.planner.scans.sweep import Sweep
from simulation.counting import Query
from tests.planner.rig import KEY, Rig


@pytest.mark.parametrize("exact_work", [0.0, 60.0])
def test_a_worker_with_no_urgent_work_gets_the_unstarted_half_of_a_late_ones_task(exact_work):
    rig = Rig(16, a="fast", b="fast").start()
    rig.exact_work = exact_work
    [mine], [theirs] = rig.assignments("a"), rig.assignments("b")
    rig.backlogs["b"] = 5.0
    rig.scanned("a", mine)
    rig.wait(0.2)
    assert (rig.recalls("b"), rig.assignments("a")) == ([4], [mine])
    rig.released("b", theirs[4:])
    rig.wait()
    assert rig.assignments("a") == [mine, theirs[4:]]


def test_nothing_is_recalled_while_all_are_busy():
    rig = Rig(16, a="fast", b="cheap")
    rig.backlogs = {"a": 3.0, "b": 9.0}
    rig.start().wait(2.0)
    assert rig.recalls("a") + rig.recalls("b") == []


def test_a_silent_workers_chunks_are_duplicated_singly_and_each_counts_once():
    rig = Rig(4, a="fast", b="fast").start()
    [mine], [theirs] = rig.assignments("a"), rig.assignments("b")
    rig.scanned("a", mine)
    rig.wait(1.0, silent=["b"])
    assert (rig.assignments("a")[1:], rig.scans("a")[1].task.report_every) == ([theirs], 0)
    rig.scanned("a", theirs[:1])
    rig.scanned("b", theirs)  # the original overlaps the duplicate, so all of it is refused
    rig.wait()
    assert not rig.last.exact
    rig.scanned("a", theirs[1:])
    rig.wait()
    assert (rig.last.exact, rig.counted) == (True, [0, 1, 2, 3])


@pytest.mark.parametrize(("groups", "is_full"), [(10**9, True), (400_000, False)])
def test_duplicates_that_are_small_enough_to_send_are_held_once_they_add_up(groups, is_full):
    rig = Rig(120, a="fast", b="fast")
    rig.load.queries["q"] = Query(needs=None, rows=400_000, groups=groups)
    [mine], [theirs] = rig.start().assignments("a"), rig.assignments("b")
    first = rig.scans("a")[0].number
    rig.report("a", Scanned(held=Held("r", "a", ChunkSet(mine), 1, 1), job=KEY, number=first))
    rig.wait(1.0, silent=["b"])
    assert rig.assignments("a")[1:] == [theirs] and rig.scans("a")[1].task.inline_rows > 400_000
    rig.backlogs["a"] = 1.0
    for chunk in theirs[:45]:  # 6.4 MB each
        rig.scanned("a", [chunk])
        rig.wait(0.01, silent=["b"])
    assert rig.recalls("a") == [19] * is_full
    rig.released("a", theirs[45:])
    rig.wait(silent=["b"])
    assert rig.assignments("a")[2:] == [theirs[45:]]
    assert (rig.scans("a")[2].task.inline_rows == 0) == is_full
    assert len(rig.recalls("a")) == is_full


def test_a_begun_chunk_that_is_late_is_duplicated_on_an_idle_worker():
    rig = Rig(2, a="fast", b="fast").start()
    rig.backlogs["b"] = 5.0
    rig.scanned("a", *rig.assignments("a"))
    rig.wait(0.2)
    rig.released("b", [])
    rig.wait(0.5)
    assert rig.assignments("a")[1:] == rig.assignments("b")


def test_a_worker_that_leaves_has_its_chunks_assigned_again():
    rig = Rig(6, a="fast", b="fast").start()
    rig.planner.leave("b")
    rig.wait()
    assert rig.assignments("a")[1:] == rig.assignments("b")


def test_a_job_waits_for_a_holder_and_says_which():
    rig = Rig(2, holders=("away",), a="fast").start()
    assert "away to read 0.parquet and 1 more" in rig.told[-1].message
    rig.planner.join(Hello("away", "", CLASSES["slow"]))
    rig.backlogs["away"] = 0.1
    rig.wait(0.1)
    assert (rig.assignments("away"), rig.assignments("a"), rig.told[-1].message) == (
        [[0, 1]],
        [],
        "",
    )


def test_an_unreadable_chunk_is_tried_on_its_other_copy_and_then_fails_the_job():
    rig = Rig(1, holders=("a", "b"), a="fast", b="slow", c="fast").start()
    rig.cannot_read("a", 0)
    assert rig.assignments("b") == [[0]]
    rig.cannot_read("b", 0)
    assert rig.told[-1] == Conclude(
        "j", 1, "failed", "0.parquet is corrupt", Loss("t", 0), cause="files"
    )


def test_it_fails_the_job_too_when_the_only_worker_that_has_not_tried_it_leaves():
    rig = Rig(1, a="fast", b="slow").start()
    rig.cannot_read("a", 0)
    rig.planner.leave("b")
    rig.wait(7)
    assert rig.assignments("a") == [[0], [0]]
    rig.cannot_read("a", 0)
    assert rig.told[-1].awaits == "worker"  # as it may only be restarting
    rig.wait(Tuning().state.reduce_patience - 7)
    rig.cannot_read("a", 0)
    assert rig.told[-1] == Conclude(
        "j", 1, "failed", "0.parquet is corrupt", Loss("t", 0), cause="files"
    )


def test_it_is_read_again_while_its_other_holder_is_away():
    rig = Rig(1, holders=("a", "b"), a="fast").start()
    for tries in 1, 2:
        rig.cannot_read("a", 0)
        rig.wait(2)
        assert len(rig.assignments("a")) == tries and "waiting for one of" in rig.told[-1].message
        rig.wait(5)
    rig.scanned("a", [0])
    rig.wait()
    assert rig.last.exact


def test_a_shared_file_is_tried_on_three_workers_at_most():
    rig = Rig(1, a="fast", b="standard", c="slow", d="cheap").start()
    for name in "abc":
        rig.cannot_read(name, 0)
    assert (rig.told[-1].state, rig.assignments("d")) == ("failed", [])


@pytest.mark.parametrize(("kind", "state"), [("internal", "failed"), ("transient", "running")])
def test_a_bug_that_keeps_coming_fails_the_job_but_an_outage_does_not(kind, state):
    rig = Rig(2, a="fast").start()
    for _ in range(4):
        rig.report("a", Failed(kind, "TypeError()", job=KEY, number=rig.scans("a")[-1].number))
        rig.wait(1.3)
    assert {told.state for told in rig.told if "TypeError()" in told.message} >= {state}
    assert (rig.told[-1].state == "failed") == (state == "failed")


def test_a_job_rests_between_placements_that_find_no_worker(monkeypatch):
    def slow_spread(sweep, now):
        began.append(rig.now)
        rig.now += 0.1
        return spread(sweep, now)

    spread, began = Sweep.spread, []
    monkeypatch.setattr(Sweep, "spread", slow_spread)
    rig = Rig(2, holders=("away",), a="fast")
    rig.start().wait(3.0)
    gaps = [later - earlier for earlier, later in pairwise(began)]
    rest, step = 0.1 + 0.4, 0.16
    assert len(gaps) >= 3 and rest - 1e-9 <= min(gaps) <= max(gaps) <= rest + step


def test_the_top_chunk_goes_to_its_only_holder_however_far_that_lags_behind_the_pool():
    rig = Rig(40, holders=("late",), a="fast").start()
    rig.planner.join(Hello("late", "", CLASSES["slow"]))
    job = rig.planner.jobs[KEY].output
    job.scans._lags[rig.planner.pool.machines["late"]], priority = 60.0, job._priority_scan
    priority.follow(Ranking(np.arange(39, -1, -1), np.ones(40), needed=30), scanned=0)
    list(priority.push(rig.now, is_estimated=True))
    assert rig.assignments("late") == [[39]]


@pytest.mark.parametrize("has_unsampled", [False, True])
def test_scanning_new_files_first_does_not_keep_a_long_job_from_the_sweep(has_unsampled):
    priority = Rig(40, a="fast").start().planner.jobs[KEY].output._priority_scan
    order, significance = np.arange(40), np.ones(40)
    assert priority.follow(Ranking(order, significance, 2, has_unsampled), scanned=0)
    stays = priority.follow(Ranking(order[2:], significance[2:], 38), scanned=2)
    assert stays != has_unsampled
