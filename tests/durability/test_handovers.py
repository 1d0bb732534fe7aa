"""Who takes a job that waits for a file's holder."""

import pytest

from foresum.coordinator.jobs.handovers import AGAIN_SECONDS, LASTING_SECONDS, Handovers
from foresum.coordinator.jobs.ownership import MOST_RESTARTS
from foresum.model.messages.control import Conclude
from tests.durability.rig import ANN, COUNT, until


def test_workers_that_come_and_go_move_no_job():
    handovers = Handovers()
    for second in range(100):
        handovers.note("owner", {f"w{second // 2 % 3}"}, second)
        assert not handovers.takes("job", "owner")


def test_a_lasting_cut_moves_it_once_for_each_worker():
    def takes(lacked, now):
        handovers.note("owner", lacked, now)
        return handovers.takes("job", "owner")

    handovers, lasting = Handovers(), LASTING_SECONDS
    assert [takes({"w1"}, n * lasting) for n in range(3)] == [False, True, False]
    assert handovers.takes("another job", "owner") and not handovers.takes("job", "another owner")
    assert [takes({"w1", "w2"}, n * lasting) for n in range(3, 6)] == [False, True, False]
    assert takes({"w1"}, 5 * lasting + AGAIN_SECONDS)


@pytest.mark.parametrize("awaits", ["holder", "worker"])
async def test_no_move_of_a_waiting_job_counts_against_it(node, monkeypatch, awaits):
    monkeypatch.setattr("foresum.coordinator.jobs.ownership.TICK", 0.001)
    monkeypatch.setattr("foresum.coordinator.jobs.stranded.Stranded._waits", lambda *_: False)
    await node.jobs.submit("job", ANN, COUNT)
    for moves in range(1, MOST_RESTARTS + 3):
        owned = node.ownership.owned_jobs["job"]
        await node.ownership.conclude(Conclude("job", owned.epoch, "running", "why", awaits=awaits))
        node.ownership._drop(owned)
        await until(lambda moves=moves: len(node.planner.starts) > moves)
    assert node.store.running["job"].progress.restarts == 0
