from collections import Counter

import pytest

from foresum.model.machine import CLASSES, Hello
from foresum.model.messages.tasks import Report
from foresum.model.tuning import PlannerTuning
from foresum.planner.scans.affinity import Affinity
from foresum.scheduler.placement import assign
from foresum.scheduler.pool import Pool
from simulation.cluster import table_of
from simulation.scale import Setting

SILENCE = PlannerTuning().silence


def pool_of(*kinds: str) -> Pool:
    pool = Pool(PlannerTuning())
    for kind in kinds:
        pool.join(Hello(kind, "", CLASSES[kind]), 0.0)
    return pool


def counts(assignments) -> dict[str, int]:
    return {name: len(assignment) for name, assignment in assignments.items()}


def test_shares_follow_speed_and_the_best_go_to_the_fastest():
    placement = assign(
        range(38), lambda _: 1.0, pool_of("slow", "standard", "fast").machines, lambda _: 0
    )
    assert counts(placement.assignments) == {"fast": 20, "standard": 12, "slow": 6}
    assert placement.assignments["fast"][0] == 0


def test_a_queue_counts_against_a_fast_machine():
    waits = {"fast": 10.0, "slow": 0.0}
    placement = assign(range(3), lambda _: 1.0, pool_of(*waits).machines, lambda m: waits[m.name])
    assert placement.assignments == {"slow": [0, 1, 2]}


def test_only_holders_take_a_chunk_and_one_with_none_up_is_stranded():
    holders = {0: ["slow", "gone"], 1: ["gone"], 2: ["slow", "fast"]}
    machines = pool_of("fast", "slow").machines
    placement = assign(holders, lambda _: 1.0, machines, lambda _: 0, holders.get)
    assert (placement.assignments, placement.stranded) == ({"slow": [0], "fast": [2]}, [1])


def test_what_cannot_start_within_the_horizon_is_kept_back():
    placement = assign(range(9), lambda _: 1.0, pool_of("fast").machines, lambda _: 0, horizon=2.5)
    assert (placement.assignments, placement.stranded) == ({"fast": [0, 1, 2]}, [])


def test_planners_agree_on_affinity_whatever_they_have_measured():
    table, one, other = table_of([10**7] * 50), pool_of("fast", "slow"), pool_of("slow", "fast")
    other.machines["fast"].speed_ratio = 0.1
    assert Affinity().of("t", table, one.machines) == Affinity().of("t", table, other.machines)


def test_a_silent_or_draining_machine_is_not_usable_until_it_is_back():
    pool = pool_of("fast", "slow")
    pool.machines["fast"].tasks = 1
    pool.hear("fast", Report([], 0, 0), 0.0)
    assert list(pool.usable(0.1)) == ["fast", "slow"]
    assert list(pool.usable(SILENCE + 0.01)) == ["slow"]
    pool.hear("fast", Report([], 0, 0), SILENCE + 0.02)
    pool.hear("slow", Report([], 0, 0, draining=True), SILENCE + 0.02)
    assert list(pool.usable(SILENCE + 0.03)) == ["fast"]
    pool.leave("fast")
    assert not pool.usable(SILENCE + 0.04)


def test_workers_of_a_large_pool_may_be_silent_for_longer():
    def is_silent_after_a_second(workers):
        pool = Pool(PlannerTuning())
        for number in range(workers):
            pool.join(Hello(f"w{number}", "", CLASSES["fast"]), 0.0)
        pool.machines["w0"].take_task(0.0, pool.silence)
        return pool.machines["w0"].is_silent(1.0)

    assert [is_silent_after_a_second(workers) for workers in (100, 1000)] == [True, False]


def test_reads_are_spread_over_an_idle_pool_and_kept_together_on_a_busy_one():
    machines = pool_of("fast", "unthrottled").machines

    def tasks() -> int:
        placement = assign(
            range(4), lambda _: 0.005, machines, lambda _: 0, lambda _: machines, setup=0.01
        )
        return len(placement.assignments)

    assert tasks() == 2
    for machine in machines.values():
        machine.users = 10
    assert tasks() == 1


@pytest.mark.parametrize("copies", [0, 2])
def test_affinity_is_even_and_a_lost_worker_moves_few_chunks_but_its_own(copies):
    setting = Setting(workers=100, chunks=4000, copies=copies, jobs=1)
    table, pool = setting.workload(None)[0].table, Pool(PlannerTuning())
    for machine in setting.machines():
        pool.join(Hello(machine.name, "", machine.kind), 0.0)
    before, loads = Affinity().of("t", table, pool.machines), Counter()
    for chunk in table.chunks:
        assert not copies or before[chunk.id] in chunk.holders
        loads[before[chunk.id]] += chunk.size / pool.machines[before[chunk.id]].speed
    speed = sum(machine.speed for machine in pool.machines.values())
    assert max(loads.values()) < 1.15 * table.sizes.sum() / speed
    pool.leave("w20")
    after = Affinity().of("t", table, pool.machines)
    assert len(after) == 4000 and "w20" not in after.values()
    assert sum(after[id] != name != "w20" for id, name in before.items()) < 200
