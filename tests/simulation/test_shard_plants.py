"""The simulation catches a job that mishandles its shards."""

import pytest

from foresum.planner.shards.reads import ShardReads
from foresum.planner.shards.scouting import Scouting
from simulation.counting import Counting
from simulation.plants import Plant
from simulation.schedule import play

PLANTS = {
    "a missing shard counts as read": Plant(
        ShardReads, "_reported", "not isinstance(outcome, ShardsCounted)", "True"
    ),
    "some shards pass for whole chunks": Plant(ShardReads, "fold", "self.is_done", "self.done"),
    "winners are chosen before the other chunks are in": Plant(
        Scouting, "step", ">= self._chunks_wanted()", ">= 0"
    ),
    "winners' runs are taken over as whole ones": Plant(
        ShardReads, "adopt", "contest_of(self._context.plan)", "False"
    ),
}


@pytest.mark.parametrize("bug", PLANTS)
def test_a_planted_bug_is_caught(bug, monkeypatch):
    if bug.startswith("winners"):  # only a query that is scouted reaches that code
        monkeypatch.setattr(Counting, "_may_be_scouted", lambda *_: True)
    with PLANTS[bug].planted():
        seed = next(seed for seed in range(1, 1000) if play(seed, sharded=True).problem)
    assert play(seed, sharded=True).problem is None


def test_no_schedule_breaks_an_invariant_when_sharded_chunks_are_pruned_late():
    outcomes = [play(seed, sharded=True, covered=True) for seed in range(1, 60)]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}
