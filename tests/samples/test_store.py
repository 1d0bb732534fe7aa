"""A worker's store of packs, and the choice of who holds them."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from uuid import uuid4

import pytest

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.errors import NotFound
from foresum.model.machine import STANDARD_POOL
from foresum.model.synopses.synopsis import Pack
from foresum.synopses.samples import PackStore, holders


@pytest.fixture
def packs(lab):
    lab.fill(8)
    return lab.build().packs


def count(store, packs):
    engine = Engine()
    with store.open(engine, packs, ["kind", "price"]) as rows:
        return engine.query(f"SELECT count(kind) FROM {rows.sql}", **rows.tables)[0][0].as_py()


def test_packs_on_disk_outlast_the_process_and_those_in_memory_leave_no_file(lab, packs, tmp_path):
    assert count(PackStore(lab.packs), packs) == sum(pack.rows for pack in packs)
    other = PackStore(tmp_path / "other")
    other.keep(packs[0].id, lab.store.fetch_bytes(packs[0].id))
    assert count(other, packs[:1]) == packs[0].rows
    assert not other.on_disk()
    with pytest.raises(NotFound):
        count(other, packs[:2])


@pytest.mark.parametrize(
    "damage", [lambda b: b[:-1], lambda b: b"", lambda b: b[:99] + b"?!" + b[101:]]
)
def test_a_damaged_pack_is_lost_and_never_read(lab, packs, damage):
    path = lab.packs / f"{packs[0].id}.pack"
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(NotFound, match="damaged"):
        count(lab.store, packs)
    assert not lab.store.has(packs[0].id)
    assert not path.exists()


def test_a_file_that_holds_another_pack_is_lost_and_never_read(lab, packs):
    mine, other = (lab.store.path(pack.id) for pack in packs[:2])
    mine.write_bytes(other.read_bytes())
    with pytest.raises(NotFound, match="damaged"):
        count(PackStore(lab.packs), packs[:1])
    assert not mine.exists()


def test_threads_read_right_with_no_room_to_cache(lab, packs):
    store = PackStore(lab.packs, memory_mb=0)
    with ThreadPoolExecutor(4) as threads:
        counts = list(threads.map(lambda pack: count(store, [pack]), packs * 3))
    assert counts == [pack.rows for pack in packs * 3]


def test_a_pack_that_a_task_waits_to_read_is_the_last_to_make_way(lab, packs, tmp_path):
    store, data = PackStore(tmp_path / "other", memory_mb=1), lab.store.fetch_bytes(packs[0].id)

    def flood():
        for number in range(2 + 2**19 // len(data)):
            store.keep(uuid4().hex + str(number), data)

    store.reserve(task := Event(), packs[:1])
    store.keep(packs[0].id, data)
    flood()
    assert store.has(packs[0].id) and store.size <= 2**19
    del task
    flood()
    assert not store.has(packs[0].id)


def test_only_the_columns_read_are_charged(lab, packs):
    loan = lab.store.lend_whole(packs[0])
    loan.warm(packs[0], room=0)
    kind, order_id = (loan.stored_bytes(packs[0], [name]) for name in ("kind", "order_id"))
    assert kind < 2 * packs[0].rows < 8 * packs[0].rows < order_id < packs[0].size


def test_two_copies_go_to_the_faster_classes_by_speed_and_a_third_to_the_others():
    speeds = {
        f"{m.name}{n}": m.cpu for m, share in STANDARD_POOL.items() for n in range(int(share * 100))
    }
    shallow = Pack("top", "estimate", 0, ChunkSet(), 100_000, 1, ("fast0",))
    deep = [
        Pack(str(n), "estimate", 5, ChunkSet(), 300_000, 1, (f"fast{n % 10}",)) for n in range(200)
    ]
    shallow, *deep = holders.spread([shallow, *deep], speeds)
    assert len(shallow.holders) == 35
    assert all(len(set(pack.holders)) == 3 for pack in deep)
    assert all(speeds[pack.holders[2]] < 0.6 for pack in deep)
    held = Counter(name for pack in deep for name in pack.holders[:2])
    assert {n: held[n] for n in speeds if speeds[n] < 0.6 and held[n]} == {}
    assert {held[f"standard{n}"] for n in range(25)} == {8}


@pytest.mark.parametrize(
    ("speeds", "left", "expected"),
    [
        ({"a": 1, "b": 1}, "a", "ab"),
        ({"a": 1, "b": 1, "c": 1, "d": 1}, "a", "abc"),
        ({"a": 1, "b": 1, "s": 0.3, "t": 0.3}, "as", "asb"),
    ],
)
def test_a_pack_that_lacks_holders_is_topped_up(speeds, left, expected):
    pack = Pack("p", "estimate", 5, ChunkSet(), 3_000_000, 1, tuple(left))
    assert holders.spread([pack], speeds)[0].holders == tuple(expected)


def test_in_a_pool_with_cells_a_merged_view_goes_to_all_but_the_relays_and_the_slowest():
    speeds = {
        f"{m.name}{n}": m.cpu for m, share in STANDARD_POOL.items() for n in range(int(share * 100))
    }
    relays, chunks = {name for name in speeds if speeds[name] == 1}, ChunkSet([1])
    merged = Pack("m", "merged", 1, chunks, 1000, 1, ("fast0",), spans=(chunks,))
    sample = Pack("s", "estimate", 0, chunks, 1000, 1, ("fast0",))
    spread = holders.spread([merged, sample], speeds, relays)
    assert {speeds[name] for name in spread[0].holders[1:]} == {0.6, 0.3}
    assert {speeds[name] for name in spread[1].holders} == {1, 0.6}
    assert holders.spread(spread, speeds, relays) == spread
