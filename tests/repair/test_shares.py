"""New workers are given their share of a table's files, and keep no more than that."""

from collections import Counter

from msgspec.structs import replace

from foresum.coordinator.replicas.copy_counts import Pool, reckon
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.synopses.placement import Site
from foresum.tables.replicas import piece_of, with_chunks
from simulation.cluster import table_of


def settle(table, stocks):
    """Gives the table once nothing is left to do, and how many copies that took."""
    entry, copied = Entry(name="t", samples=False, sampled=False, lineage="0", table="t"), 0
    for _ in range(10):
        pool = Pool({name: Site(name) for name in stocks}, stocks, {}, dict.fromkeys(stocks, 1.0))
        found = reckon(entry, table, SourceState(), pool, stocks.keys(), set())
        if not (found.changed or found.extra or any(found.spare.values())):
            assert not found.short
            return table, copied
        table, copied = with_chunks(table, found.changed), copied + len(found.extra)
        for copy, _ in found.extra:
            stocks[copy.target].add(copy.key)
        for name, ids in found.spare.items():
            stocks[name] -= ids
    raise AssertionError("the copies never settled")


def on_four_workers(size):
    pairs = iter([(f"old{n % 4}", f"old{(n + 1) % 4}") for n in range(80)])
    table = table_of([size] * 80, pairs.__next__)
    table = replace(table, chunks=[replace(chunk, stamps=(1, 1)) for chunk in table.chunks])
    return table, {f"old{n}": set() for n in range(4)}


def replicas(table):
    return Counter(name for chunk in table.chunks for name in chunk.replicas)


def test_new_workers_get_their_share_and_give_it_up_as_the_pool_grows_again():
    table, stocks = on_four_workers(64 << 20)
    assert settle(table, stocks)[1] == 0
    table, copied = settle(table, stocks := stocks | {f"new{n}": set() for n in range(4)})
    assert copied == 40 and set(replicas(table).values()) == {10}
    table, copied = settle(table, stocks := stocks | {f"newer{n}": set() for n in range(8)})
    assert copied == 40 and set(replicas(table).values()) == {5}
    assert sum(map(len, stocks.values())) == 60


def test_a_small_table_stays_where_it_is():
    table, stocks = on_four_workers(1 << 20)
    assert settle(table, stocks | {f"new{n}": set() for n in range(4)})[1] == 0


def test_only_a_replica_that_someone_may_wait_for_must_be_named_at_once():
    def is_urgent(sites):
        stocks = {name: set() for name in sites} | {"old2": {piece_of("t", table.chunks[0])}}
        found = reckon(entry, table, SourceState(), pool := Pool(sites, stocks), set(), set())
        assert "old2" in found.changed[0].replicas
        return found.is_urgent(table, pool)

    table, _ = on_four_workers(1 << 20)
    entry = Entry(name="t", samples=False, sampled=False, lineage="0", table="t")
    sites = {name: Site(name) for name in ("old2", "old3")}
    assert is_urgent(sites) and not is_urgent(sites | {"old1": Site("old1")})
    assert is_urgent(sites | {"old1": Site("old1", is_leaving=True)})
