"""Copies go to different zones, and three of them stay within small groups."""

import random
from collections import Counter

import pytest

from foresum.coordinator.pool.groups import Groups
from foresum.coordinator.pool.placement import Need, plan
from foresum.model.catalog.entry import SourceState
from foresum.model.synopses import placement
from foresum.model.synopses.placement import RINGS, Site, place_shards
from foresum.model.table import Chunk, Layout, Table
from foresum.tables import summaries
from foresum.tables.safety import Safety


def pool_of(workers, zones):
    return {f"w{n}": Site(f"h{n // 2}", zone=f"z{n // 2 % zones}") for n in range(workers)}


def placed(pool, homes, speeds, copies=3):
    chunks = [Chunk(n, f"{n}.parquet", "", 1, (home,), (1,)) for n, home in enumerate(homes)]
    groups = Groups(Table("t", Layout("parquet", ()), chunks, summaries.of_nothing()), pool, speeds)
    needs = [Need(c.path, 1, c.holders, copies, preferred=groups.of(c, copies)) for c in chunks]
    held = {chunk.path: set(chunk.holders) for chunk in chunks}
    for copy in plan(needs, pool):
        held[copy.key].add(copy.target)
    return list(held.values())


@pytest.mark.parametrize("zones", [2, 3, 10])
def test_no_zone_has_both_copies_of_a_shard(zones):
    pool = pool_of(60, zones)
    crowded = place_shards(256, {name: Site(site.host) for name, site in pool.items()}, 1)
    assert any(pool[a].zone == pool[b].zone for a, b in crowded)
    for before in (), crowded:
        assert all(pool[a].zone != pool[b].zone for a, b in place_shards(256, pool, 1, before))


@pytest.mark.parametrize("zones", [2, 3, 10])
def test_three_copies_of_shards_begin_in_groups_and_stay_in_their_own_zones(zones):
    dice, pool = random.Random(1), pool_of(200, zones)
    pool = {name: site._replace(weight=dice.choice([1.0, 0.3])) for name, site in pool.items()}
    held = place_shards(4096, pool, 1, copies=3)
    assert held == place_shards(4096, pool, 1, held, copies=3)
    assert zones < 3 or len(set(map(frozenset, held))) <= RINGS * len(pool)
    each = 4096 * 3 / sum(site.weight for site in pool.values())
    load = Counter(name for names in held for name in names)
    assert all(0.8 < load[name] / (each * site.weight) < 1.2 for name, site in pool.items())
    sites, pool = pool, dict(dice.sample(sorted(pool.items()), 190))
    for names in *held, *(after := place_shards(4096, pool, 1, held, copies=3)):
        assert len({sites[name].zone for name in names}) == min(zones, 3)
        assert len({sites[name].host for name in names}) == len(names) == 3
    assert all(name in pool for names in after for name in names)


@pytest.mark.parametrize("small", [1, 2, 5])
def test_three_copies_of_shards_reach_a_small_zone_or_host_and_then_stay(small):
    for site in lambda far: Site("h", zone="ab"[far]), lambda far: Site("ab"[far]):
        pool = {f"w{n}": site(n < small) for n in range(10)}
        held = place_shards(64, pool, 1, [("w7", "w8", "w9")] * 64, copies=3)
        assert all(len(set(names)) == 3 for names in held)
        assert all(len({pool[name] for name in names}) == 2 for names in held)
        assert held == place_shards(64, pool, 1, held, copies=3)


def test_with_fewer_zones_than_copies_the_rest_go_to_other_hosts():
    pool = pool_of(12, 2)
    safety, chunk = Safety(pool, SourceState(), 3), Chunk(0, "a", "", 1, ("w0",), (1,))
    for names in placed(pool, ["w0"] * 50, dict.fromkeys(pool, 1.0)):
        assert len({pool[n].zone for n in names}) == 2 and len({pool[n].host for n in names}) == 3
        assert not safety.lack(chunk, names)
    assert safety.lack(chunk, ["w0", "w4", "w8"]) == 1


def test_there_are_about_as_many_groups_as_workers_and_each_has_its_share():
    dice, pool = random.Random(1), pool_of(200, 10)
    speeds = {name: dice.choice([1.0, 3.0]) for name in pool}
    held = placed(pool, dice.choices(list(pool), list(speeds.values()), k=8000), speeds)
    assert all(len({pool[name].zone for name in names}) == 3 for names in held)
    assert len(set(map(frozenset, held))) <= len(pool)
    each = 3 * len(held) / sum(speeds.values())
    load = Counter(name for names in held for name in names)
    assert all(0.5 < load[name] / (each * speeds[name]) < 1.5 for name in pool)


def test_one_worker_with_all_the_originals_fills_no_other():
    pool = pool_of(60, 3)
    held = placed(pool, ["w0"] * 1000, dict.fromkeys(pool, 1.0))
    assert Counter(name for names in held for name in names - {"w0"}).most_common(1)[0][1] < 100


@pytest.mark.parametrize(("zones", "copies"), [(3, 3), (2, 3), (2, 2)])
def test_to_place_shards_is_not_quadratic_with_few_zones(monkeypatch, zones, copies):
    def steps_for(workers):
        draw, steps[:] = random.Random(1), []
        pool = {
            name: site._replace(weight=draw.choice([1, 0.6, 0.3]))
            for name, site in pool_of(workers, zones).items()
        }
        rest = {name: site for name, site in pool.items() if site.zone != "z0"}
        before = ()
        for sites in pool, rest, pool:
            before = place_shards(8 * workers, sites, 1, before, copies=copies)
        return len(steps)

    def is_apart(*arguments):
        steps.append(None)
        return real(*arguments)

    steps, real = [], placement._Deal._is_apart
    monkeypatch.setattr(placement._Deal, "_is_apart", is_apart)
    assert steps_for(384) < 6 * steps_for(96)
