"""A pack whose holders are all busy gets more, the same ones from every planner."""

from foresum.model.codec import ChunkSet
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.messages.tasks import Prefetch, RollupRead
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Pack
from foresum.planner.packs.reads import Reads
from foresum.scheduler.machines import Machine
from foresum.scheduler.recruits import EARNING_READS, EARNING_SECONDS, KEPT_SECONDS, Recruits
from foresum.synopses.samples import holders
from tests.planner.rig import KEY, Rig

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


def test_each_read_of_a_large_pack_doubles_its_readers_once_they_have_fetched_it():
    recruits, machines, counts = Recruits(), pool(), []
    for now in range(0, 50, 10):
        before = recruits.readers(PACK, machines, now)
        new = recruits.foresee(PACK, 1, machines, now)
        assert recruits.readers(PACK, machines, now) == before
        assert recruits.readers(PACK, machines, now + 9) == before + new
        counts.append(len({*before, *new}))
    assert counts == [2, 4, 8, 16, 20]


def test_a_read_that_many_packs_spread_anyway_recruits_nobody():
    recruits = Recruits()
    assert not any(recruits.foresee(PACK, 12, pool(), 0.0) for _ in range(10))


def test_the_planner_has_recruits_fetch_the_pack_down_a_tree():
    rig = Rig(1, **dict.fromkeys(pool(), "fast")).start()
    dispatcher = rig.planner.jobs[KEY].dispatcher
    task = RollupRead([PACK], PACK.chunks, Rollup((), (), "", 1, ()), [])
    for _ in range(3):
        Reads(dispatcher, task, lambda *_: None).start(rig.now)
    orders = {name: order for name, order in rig.sent if isinstance(order, Prefetch)}
    parents = [holders.sources(order.pack, name)[0] for name, order in orders.items()]
    assert len(orders) == 6 and max(map(parents.count, parents)) == holders.FAN
    assert all(parent in o.peers for parent, o in zip(parents, orders.values(), strict=True))


def test_a_crowd_reads_on_a_relay_only_until_the_pack_has_earned_a_recruit():
    relays, machines = {f"w{number}" for number in range(30)}, pool()
    assert Recruits(relays).readers(PACK, machines, 0.0) == PACK.holders
    assert Recruits({"w0"}).readers(PACK, machines, 0.0, is_crowded=True) == ("w1",)
    recruits = Recruits(relays)
    for _ in range(EARNING_READS - 1):
        assert recruits.readers(PACK, machines, 0.0, is_crowded=True) == PACK.holders
    [recruit] = recruits.readers(PACK, machines, 0.0, is_crowded=True)
    assert recruit not in relays


def test_a_crowd_copies_a_pack_once_for_several_reads_and_never_for_rare_ones():
    recruits, machines = Recruits(), pool()
    for _ in range(4 * EARNING_READS):
        for name in recruits.all_of(PACK):
            machines[name].reads_free = 99.0
        recruits.readers(PACK, machines, 0.0, is_crowded=True)
    assert len(recruits.all_of(PACK)) == len(PACK.holders) + 4
    recruits = Recruits()
    for read in range(2 * EARNING_READS):
        recruits.readers(PACK, machines, read * (EARNING_SECONDS + 1), is_crowded=True)
    assert recruits.all_of(PACK) == PACK.holders
