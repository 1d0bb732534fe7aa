import random
from collections import Counter

import pytest

from foresum.model.machine import CLASSES, Hello
from foresum.model.tuning import StateTuning
from foresum.planner.reduce.apportioning import Load, level_shares
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import at_once

LOAD, TASK_BYTES = Load(10**7, 10**8, 100), 10**9


def pool(kinds):
    hellos = (Hello(f"w{n}", "", CLASSES[kind]) for n, kind in enumerate(kinds))
    return {hello.name: Machine(hello, 0.0) for hello in hellos}


@pytest.mark.parametrize("seed", range(30))
def test_shares_have_each_partition_once_and_keep_within_a_range_and_a_tasks_bytes(seed):
    rng = random.Random(seed)
    machines, ranges = (
        pool(rng.choices(list(CLASSES), k=rng.randint(1, 300))),
        2 ** rng.randint(0, 8),
    )
    most, count = rng.choice([1, 10**6, 10**7, 10**9]), rng.randint(1, 400)
    shares = at_once(level_shares)(LOAD, count, 256, ranges, machines, lambda _: rng.random(), most)
    assert [n for first, span, _ in shares for n in range(first, first + span)] == [*range(256)]
    assert len({share.machine for share in shares}) <= count
    for first, span, _ in shares:
        assert first * ranges // 256 == (first + span - 1) * ranges // 256
        assert span == 1 or LOAD.size * span <= most * 256


def test_unlike_machines_have_one_task_each_and_end_together():
    machines = pool(["fast", "standard", "slow", "cheap"])
    shares = at_once(level_shares)(LOAD, 8, 1024, 1, machines, lambda _: 0.0, TASK_BYTES)
    assert Counter(share.machine for share in shares) == Counter(list(machines))
    ends = [span * LOAD.seconds(machines[name].speed) for _, span, name in shares]
    assert max(ends) < 1.02 * min(ends)


def test_a_few_tasks_go_to_the_fastest_machines_that_are_free():
    machines = pool(["cheap", "fast", "fast", "standard"])
    shares = at_once(level_shares)(
        LOAD, 2, 256, 1, machines, lambda m: 60 * (m.name == "w1"), TASK_BYTES
    )
    assert {share.machine for share in shares} == {"w2", "w3"}


def test_a_pool_too_large_to_keep_links_has_only_the_tasks_that_are_worth_their_dials():
    load, tuning = Load(10**8, 10**9, 16), StateTuning()
    small, large = (
        load.reducers(pool(["fast"] * size), tuning, 1, is_urgent=True) for size in (100, 1000)
    )
    assert large < 100 <= small
