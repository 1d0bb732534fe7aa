import random
from collections import Counter

import pytest

from foresum.model.machine import STANDARD_POOL
from foresum.model.synopses.placement import Site, place_shards


def mixed(count, each_host=1):
    classes = random.Random(0).choices(list(STANDARD_POOL), list(STANDARD_POOL.values()), k=count)
    return {f"w{n}": Site(f"h{n // each_host}", weight=c.cpu) for n, c in enumerate(classes)}


def furthest_from_quota(placed, pool):
    load = Counter(name for held in placed for name in held)
    each = 2 * len(placed) / sum(site.weight for site in pool.values())
    return max(abs(load[name] - each * site.weight) for name, site in pool.items())


def copies_made(before, after):
    return sum(len(set(new) - set(old)) for old, new in zip(before, after, strict=True))


@pytest.mark.parametrize(
    ("count", "workers", "each_host"), [(32, 100, 1), (256, 40, 8), (8192, 3000, 1)]
)
def test_shards_lie_on_two_hosts_and_follow_speed(count, workers, each_host):
    pool = mixed(workers, each_host=each_host)
    placed = place_shards(count, pool, 1)
    assert all(len({pool[name].host for name in held}) == 2 for held in placed)
    assert furthest_from_quota(placed, pool) <= 1.5
    middle = sorted(pool[name].weight for held in placed for name in held)[count]
    assert sum(pool[a].weight >= middle >= pool[b].weight for a, b in placed) > 0.95 * count
    assert placed == place_shards(count, dict(reversed(pool.items())), 1)
    assert placed == place_shards(count, pool, 1, placed)
    assert placed != place_shards(count, pool, 2)


def test_a_replaced_worker_moves_little_more_than_it_held():
    pool = mixed(40)
    placed = place_shards(512, pool, 1)
    for n in range(40):
        pool[f"new{n}"] = pool.pop(f"w{n}")._replace(host=f"new{n}")
        before, placed = placed, place_shards(512, pool, 1, placed)
        assert copies_made(before, placed) <= 1 + sum(f"w{n}" in held for held in before)
    assert furthest_from_quota(placed, pool) <= 1


@pytest.mark.parametrize("workers", [20, 500])
def test_a_doubled_pool_moves_half_of_the_copies(workers):
    pool = mixed(workers)
    before = place_shards(2048, pool, 1)
    pool |= {f"new-{name}": site._replace(host=name) for name, site in pool.items()}
    after = place_shards(2048, pool, 1, before)
    assert furthest_from_quota(after, pool) <= 1.5
    assert copies_made(before, after) < 0.6 * 4096


def test_a_fault_that_spares_the_files_spares_the_shards():
    pool, chance = mixed(300), random.Random(1)
    weights = [site.weight for site in pool.values()]
    files = [chance.choices(list(pool), weights, k=2) for _ in range(6000)]
    pairs, placed = set(map(frozenset, files)), []
    for lost in chance.sample(list(pool), 6):
        before, placed = placed, place_shards(2048, pool, 1, placed, files)
        assert pairs.issuperset(map(frozenset, placed))
        assert furthest_from_quota(placed, pool) <= 1.5
        assert placed == place_shards(2048, pool, 1, placed, files)
        if before:
            assert copies_made(before, placed) <= 1.5 * sum(not {*h} <= pool.keys() for h in before)
        del pool[lost]


def test_quotas_come_before_partners():
    pool = mixed(40)
    placed = place_shards(512, pool, 1, files=[("w0", name) for name in list(pool)[1:20]])
    assert furthest_from_quota(placed, pool) <= 1.5


def test_a_fast_worker_gets_its_share_by_way_of_those_that_are_at_theirs():
    pool = {name: Site(name, weight=0.15) for name in "abcd"} | {"fast": Site("fast")}
    before = [("fast", "a")] * 7 + [("fast", "b")] * 5 + [("c", "d")] * 4
    placed = place_shards(16, pool, 1, before)
    assert sum("fast" in held for held in placed) >= 15
    assert placed == place_shards(16, pool, 1, placed)


def test_tiny_pools_hold_what_they_can():
    assert place_shards(2, {}, 1) == [(), ()]
    assert place_shards(2, {"a": Site("h")}, 1) == [("a",), ("a",)]
    assert place_shards(2, {"a": Site("h", weight=0.1), "b": Site("h")}, 1) == [("b", "a")] * 2
    uneven = {"a": Site("h"), "b": Site("h"), "c": Site("h"), "far": Site("other")}
    assert all("far" in held for held in place_shards(32, uneven, 1))


def test_a_leaving_worker_is_struck_out_and_a_full_one_gets_no_more():
    pool = {name: Site(name) for name in "abcde"}
    before = place_shards(64, pool, 1)
    pool |= {"a": Site("a", is_leaving=True), "b": Site("b", weight=0)}
    after = place_shards(64, pool, 1, before)
    assert all(len(held) == 2 and "a" not in held for held in after)
    assert ["b" in held for held in after] == ["b" in held for held in before]
