"""What a job tells workers that it needs, and where its shards go on an uneven or busy pool."""

import random

import pytest
from msgspec.structs import replace
from pytest import approx

from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.synopses.placement import Site, place_shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.scheduler.placement import Taker, balance, usual
from simulation.cluster import layer_of
from simulation.counting import Query
from simulation.scale import Setting
from tests.planner.rig import KEY, Rig
from tests.planner.test_shards import ShardRig, pair


def test_a_windows_edge_does_not_need_the_chunks_that_rollups_serve():
    rig = Rig(500, a="fast")
    table, [pack] = rig.load.table, layer_of(rig.load.table, 0, 1, 1000)
    rig.load.synopsis, rig.load.queries["q"] = Synopsis(table.summaries), Query(is_rolled=True)
    rig.load.rollup = [replace(pack, part="rollup", chunks=ChunkSet(range(499)), holders=("a",))]
    [edge] = rig.start().scans("a")
    assert edge.need == approx(rig.planner.jobs[KEY].output.scans.cost(499))


def crowded():
    rig = ShardRig([("a", "b")] * 32, rows=4 * 10**8, a="fast", b="fast")
    rig.planner._shared.__dict__["crowd"] = lambda: 10
    return rig


@pytest.mark.parametrize("seconds", [0.012, 1.002])
def test_in_a_crowd_one_shard_shows_what_the_others_need(seconds):
    rig = crowded().start()
    [(name, trial)] = [(name, read) for name in "ab" for read in rig.reads(name)]
    assert len(trial.task.shards) == 1
    rig.count(name, seconds=seconds)
    rig.wait(0.01)
    for name in "ab":
        need = 31 * (seconds - costs.SHARD_CALL_CPU) / 2 + costs.CALL_CPU
        assert rig.reads(name)[-1].need == approx(need, rel=0.01)
        rig.count(name)
    rig.require_exact()


def test_a_trial_whose_worker_leaves_goes_to_the_other_holder():
    rig = crowded().start()
    gone, other = sorted("ab", key=lambda name: not rig.reads(name))
    with rig.load.installed():
        rig.planner.leave(gone)
    for _ in range(2):
        rig.wait(0.01)
        rig.count(other)
    rig.require_exact()


def test_a_slightly_longer_queue_gets_slightly_less_of_a_job():
    rig = ShardRig([("a", "b")] * 64, rows=4 * 10**8, a="fast", b="fast")
    for name, backlog in ("a", 10.0), ("b", 12.0):
        rig.backlogs[name] = backlog
        rig.report(name)
    rig.start()
    shards, machines = rig.stage.shards, rig.planner.pool.machines
    shards.cancel()
    rig.stage.dispatcher.need = 0.0
    assert 26 <= len(shards._place(range(64), machines, rig.now).assignments["b"]) < 32


def test_a_worker_that_proves_slower_than_its_class_gets_fewer_shards():
    rig = ShardRig([("a", "b")] * 64, rows=4 * 10**8, a="fast", b="fast").start()
    rig.planner.pool.duplicates.spend(1000)
    for name in "ab":
        rig.wait(0.2)
        rig.count(name, seconds=rig.now)
    placement = rig.stage.shards._place(range(64), rig.planner.pool.machines, rig.now)
    assert len(placement.assignments["b"]) <= 30


def race():
    """The late worker has two shards, which are duplicated on two others."""
    holders = [("late", "a"), ("b", "late"), ("a", "b"), ("a", "b")]
    holders += [("a",), ("b",)] * 2
    rig = ShardRig(holders, rows=10**7, late="fast", a="fast", b="fast").start()
    rig.count("a")
    rig.count("b")
    rig.wait(0.15)
    assert [rig.shares(name)[-1] for name in ("late", "a", "b")] == [[0, 1], [0], [1]]
    return rig


@pytest.mark.parametrize("winner", ["late", "b"])
def test_a_late_read_may_win_until_its_last_duplicate_ends(winner):
    (rig := race()).count("a")
    rig.wait(0.1)
    assert not rig.recalls("late")
    rig.count(winner)
    rig.require_exact()


@pytest.mark.parametrize("end", ["leaves", "is silent", "lacks them"])
def test_an_output_that_was_set_aside_counts_once_the_race_is_off(end):
    (rig := race()).count("a")
    if end == "leaves":
        with rig.load.installed():
            rig.planner.leave("late")
    elif end == "is silent":
        rig.wait(0.8, silent=["late"])
    else:
        rig.count("late", without=[0, 1])
    assert 0 in rig.stage.shards.done and 1 not in rig.stage.shards.done


def test_an_output_that_was_set_aside_is_lost_with_its_worker():
    (rig := race()).count("a", is_held=True)
    with rig.load.installed():
        rig.planner.leave("a")
    rig.count("b")
    assert 0 not in rig.stage.shards.done
    rig.count("late", 0)
    rig.require_exact()


def test_a_job_that_is_cancelled_in_a_race_leaves_no_count_behind():
    (rig := race()).count("a")
    rig.planner.stop("j", 1)
    assert {(m.tasks, m.answered) for m in rig.planner.pool.machines.values()} == {(0, 0)}


def test_a_worker_that_has_done_its_part_helps_though_larger_jobs_wait_there():
    rig = pair(rows=10**7).start()
    rig.stage.dispatcher.need, rig.backlogs["a"] = 9.0, 9.0
    rig.count("a")
    rig.wait(0.2)
    assert rig.shares("a") == [[0, 2], [1, 3]]


def test_the_log_says_where_the_time_went():
    rig = pair().start()
    rig.count("a", seconds=0.03)
    rig.wait(0.01)
    rig.count("b", seconds=0.04)
    rig.require_exact()
    [line] = [e.text for e in rig.planner.story("j").events if "time in ShardRead" in e.text]
    assert "2 on 2 workers" in line and "ran 0.070" in line and "on b (fast)" in line


@pytest.mark.parametrize("seed", range(3))
def test_shards_are_levelled_and_most_stay_with_their_usual_holder(seed):
    chance, kinds = random.Random(seed), {m.name: m.kind for m in Setting(100).machines()}
    holders = place_shards(512, {n: Site(n, weight=kind.cpu) for n, kind in kinds.items()}, seed)
    speeds = {name: kind.cpu * 2 ** chance.uniform(-0.5, 0.5) for name, kind in kinds.items()}
    takers = {name: Taker(0.0, 1 / speed, 0.0, 1.0) for name, speed in speeds.items()}
    placement = balance(dict(enumerate(holders)), takers)
    pairs = sorted((shard, name) for name, own in placement.assignments.items() for shard in own)
    assert [shard for shard, name in pairs if name in holders[shard]] == list(range(512))
    assert max(placement.finish.values()) < 1.15 * 512 / sum(speeds.values())
    assert sum(name == usual(shard, holders[shard]) for shard, name in pairs) > 0.75 * 512
