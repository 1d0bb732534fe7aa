"""A job's states and log, and the ways in which it could wait without saying so."""

import pytest
from msgspec.structs import replace

from foresum.model.errors import Crashed, Error
from foresum.model.job import Request
from foresum.model.messages.control import Conclude, Publish
from foresum.model.messages.tasks import Assign, Forget, Measured, Probe
from foresum.planner.lifecycle import FIRST_EVENTS, LAST_EVENTS, Lifecycle
from simulation.counting import Query
from tests.planner.rig import KEY, Rig


def test_a_move_that_the_table_lacks_is_refused():
    life = Lifecycle(lambda: 0.0, 0.0)
    with pytest.raises(RuntimeError, match="from sampling to sweeping"):
        life.move("sweeping", "")
    life.move("over", "cancelled")
    with pytest.raises(RuntimeError, match="from over to queued"):
        life.move("queued", "")


def test_the_log_keeps_both_its_ends():
    life = Lifecycle(lambda: 0.0, 0.0)
    for number in range(1000):
        life.note(str(number))
    texts = [event.text for event in life.events()]
    assert (texts[0], texts[-1], len(texts)) == ("0", "999", FIRST_EVENTS + 1 + LAST_EVENTS)
    assert texts[FIRST_EVENTS] == f"({1000 - FIRST_EVENTS - LAST_EVENTS} events are left out)"


def test_an_ended_jobs_story_tells_its_states_and_troubles():
    rig = Rig(4, a="fast", b="fast").start()
    rig.planner.leave("b")
    rig.wait()
    for task, chunks in enumerate(rig.assignments("a")):
        rig.scanned("a", chunks, task)
    rig.wait()
    events = rig.planner.story("j").events
    states = list(dict.fromkeys(event.state for event in events))
    assert states == ["sampling", "queued", "sweeping", "finishing", "over"]
    assert any(event.text.startswith("lost b") for event in events)


@pytest.mark.parametrize(("rejections", "is_stored"), [(2, True), (3, False)])
def test_a_snapshot_that_is_not_stored_is_sent_again_and_then_fails_the_job(rejections, is_stored):
    rig = Rig(2, a="fast").start()
    rig.answer_snapshot = lambda: None
    rig.scanned("a", [0, 1])
    rig.wait()
    for _ in range(rejections):
        rig.planner.reject("j", 1, Error("the disk is full"))
    rig.planner.acknowledge("j", 1)
    rig.wait()
    assert [told.manifest.version for told in rig.told if isinstance(told, Publish)] == [1, 1, 1]
    why = "its snapshot cannot be stored: the disk is full"
    failure = Conclude("j", 1, "failed", why, cause="internal")
    assert (failure not in rig.told, rig.planner.jobs) == (is_stored, {})


@pytest.mark.parametrize("can_resume", [True, False])
def test_a_new_owner_that_could_prune_scanned_chunks_still_ends_exact(can_resume):
    first = Rig(6, a="fast").start()
    first.scanned("a", [0, 3])
    first.wait(0.1)
    second = Rig(6, a="fast")
    second.load.queries["q"] = Query(needs=None, pruned=2)
    second.start(first.last if can_resume else replace(first.last, resume=None))
    second.scanned("a", *second.assignments("a"))
    second.wait()
    assert (second.last.exact, list(second.last.pruned)) == (True, [1])
    assert second.counted == [0, 2, 3, 4, 5]


def test_a_slow_computation_is_named_in_the_message_and_withdrawn_by_a_cancel():
    rig = Rig(2, a="fast").start()
    rig.compute = lambda: None
    rig.scanned("a", [0, 1])
    rig.wait(5.0)
    assert rig.told[-1] == Conclude("j", 1, "running", "finishing on the coordinator")
    rig.planner.stop("j", 1)
    assert (rig.computations, rig.planner.jobs) == ([], {})


def test_a_deadline_ends_a_slow_computation():
    rig = Rig(2, a="fast").start(deadline=2)
    rig.compute = lambda: None
    rig.scanned("a", [0, 1])
    rig.wait(2.9)
    assert (rig.told[-1].state, rig.computations) == ("stopped", [])


def test_a_computation_that_fails_ends_its_job_and_frees_the_workers():
    rig = Rig(2, a="fast").start()
    rig.compute = lambda: None
    rig.scanned("a", [0, 1])
    rig.wait()
    rig.planner.computed(rig.computations[0], None, Crashed("while finishing, it died"))
    assert rig.told[-1] == Conclude("j", 1, "failed", "while finishing, it died", cause="internal")
    assert rig.sent[-1] == ("a", Forget("j/1"))


def test_an_estimate_that_fails_leaves_its_job_to_end_exactly():
    rig = Rig(3, a="fast").start()
    rig.compute = lambda: None
    rig.scanned("a", [0])
    rig.wait()
    rig.planner.computed(rig.computations.pop(), None, Crashed("while estimating, it died"))
    del rig.compute
    for chunk in 1, 2:
        rig.scanned("a", [chunk])
        rig.wait(1)
    assert rig.last.exact and rig.counted == [0, 1, 2]


def test_a_job_with_no_worker_says_so():
    rig = Rig(2).start()
    assert "waiting for a worker" in rig.told[-1].message


def test_an_estimate_that_came_too_soon_is_published_if_the_scans_then_stall():
    def wait(seconds):
        for _ in range(round(seconds / 0.01)):
            for name, order in rig.sent[len(seen) :]:
                seen.append(order)
                if isinstance(order, Assign) and isinstance(order.task, Probe):
                    moments = rig.load.measure(plan, order.task)
                    rig.report(name, Measured(moments, job=KEY, number=order.number))
            rig.wait(0.01)

    rig, seen = Rig(8, a="fast"), []
    rig.load.queries["q"] = Query(needs=8)
    plan = rig.load.compile(None, Request("q"), "t")
    rig.start()
    while not any(isinstance(order, Publish) for order in rig.told):
        wait(0.01)
    wait(0.05)
    chunk = rig.assignments("a")[0][0]
    rig.scanned("a", [chunk], task=0)
    wait(0.1)
    assert not rig.last.scanned and rig.planner.jobs[KEY].publisher.is_withholding
    wait(2.0)
    assert list(rig.last.scanned) == [chunk]
