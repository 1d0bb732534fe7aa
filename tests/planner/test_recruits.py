"""A pack whose holders are all busy gets more, the same ones from every planner."""

from foresum.model.codec import ChunkSet
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.synopsis import Pack
from foresum.scheduler.pool import Machine
from foresum.scheduler.recruits import KEPT_SECONDS, Recruits

PACK = Pack("hot", "rollup", 0, ChunkSet([1]), 400_000, 3_000_000, ("w0", "w1"))


def pool(**busy):
    names = [f"w{number}" for number in range(40)]
    return {n: Machine(Hello(n, n, UNTHROTTLED), 0.0, reads_free=busy.get(n, 0.0)) for n in names}


def test_a_free_holder_or_a_pool_as_busy_needs_no_recruit():
    assert Recruits().readers(PACK, pool(w0=9.0), 0.0) == PACK.holders
    assert Recruits().readers(PACK, pool(**dict.fromkeys(pool(), 9.0)), 0.0) == PACK.holders


def test_recruits_are_added_one_at_a_time_while_all_are_busy_and_are_then_forgotten():
    recruits, machines = Recruits(), pool(w0=9.0, w1=9.0)
    *_, first = readers = recruits.readers(PACK, machines, 0.0)
    assert len(readers) == 3 and Recruits().readers(PACK, machines, 0.0) == readers
    assert recruits.readers(PACK, machines, 0.0) == readers
    machines[first].reads_free = 9.0
    assert len(set(recruits.readers(PACK, machines, 0.0))) == 4
    assert recruits.readers(PACK, machines, KEPT_SECONDS + 1) == PACK.holders


def test_nobody_is_recruited_for_a_pack_that_cannot_be_fetched():
    machines = pool(w1=9.0)
    del machines["w0"]
    assert Recruits().readers(PACK, machines, 0.0) == PACK.holders
