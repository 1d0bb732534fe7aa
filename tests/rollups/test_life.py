"""Rollups are built once, follow the table, and come back when they are lost."""

import pytest

from foresum.model.synopses.rollup import Measure, Rollup
from foresum.synopses import kinds
from foresum.synopses.rollups.spans import packs_by_rollup
from tests.rollups.rig import COLUMNS, ROWS

SQL = "SELECT shop, sum(score), min(price) FROM t GROUP BY 1"


@pytest.fixture
def derived(rig, monkeypatch):
    """The ids of the chunks that are rolled up from now on."""
    rig.store_rollups(rig.rollup("shop colour paid discount"))
    ids, kind = [], kinds.KINDS[Rollup]

    def derive(engine, source, layout, chunk, views):
        ids.append(chunk.id)
        return kind.derive(engine, source, layout, chunk, views)

    monkeypatch.setitem(kinds.KINDS, Rollup, kind._replace(derive=derive))
    return ids


def test_a_refresh_reads_only_new_and_rewritten_files(rig, derived):
    rig.write(12, COLUMNS, ROWS)
    rig.write(4, COLUMNS.replace("8 * n + 7", "8 * n + 70"), ROWS)
    (rig.data / "001.parquet").unlink()
    rig.survey()
    assert rig.synopsis.packs
    rig.update()
    assert derived == [12, 13]
    assert rig.check(SQL) == set(range(14)) - {1, 4}
    assert all(pack.chunks <= rig.table.everything for pack in rig.synopsis.packs)


def test_a_lost_pack_is_built_again_from_its_own_chunks(rig, derived):
    lost = next(pack for pack in rig.synopsis.packs if pack.part in rig.synopsis.views)
    rig.store.remove(lost.id)
    rig.update()
    assert 0 < len(derived) < 12
    assert derived == list(lost.chunks)
    assert len(rig.check(SQL)) == 12


def test_a_measure_that_fails_in_one_chunk_leaves_that_chunk_to_scans(rig):
    failing = Measure("avg", "CAST(if(t.\"score\" = 'inf', 1e30, 1) AS INTEGER)")
    rig.table.chunks.reverse()  # so that the measure is tried on a chunk where it works
    rollups = rig.rollup("paid", measures=[failing]), rig.rollup("shop")
    rig.table.chunks.reverse()
    rig.store_rollups(*rollups)
    assert rig.check("SELECT paid, count(*) FROM t GROUP BY 1") == set(range(1, 12))
    assert len(rig.check(SQL)) == 12


def test_what_overruns_the_budget_is_dropped(rig):
    small, large = rig.rollup("paid"), rig.rollup("shop colour paid discount", "ts", 3600)
    synopsis = rig.store_rollups(large, small, budget=0.045)
    assert list(synopsis.views.values()) == [small]
    assert packs_by_rollup(synopsis.packs).keys() <= {*synopsis.views, "estimate", "rank"}


def test_the_first_choice_serves_labels_and_traffic_then_adds_what_it_asks_for(rig):
    for number in range(12):
        rig.write(number, COLUMNS.replace("n * 9", "n // 4"), 60_000)
    first = rig.update()
    served = "SELECT colour, sum(micros), min(ts) FROM t WHERE paid GROUP BY 1"
    assert len(rig.check(served)) == 12
    assert rig.update(review=True, demands=[rig.paths(served)[2].demand]).views == first.views
    sql = "SELECT shop, sum(price * discount) FROM t WHERE colour = 'red' GROUP BY 1"
    assert not rig.check(sql)
    demands = [rig.paths(sql)[2].demand] * 40
    second = rig.update(review=True, demands=demands)
    assert second.views != first.views
    assert len(rig.check(sql.replace("red", "green"))) == 12
    assert rig.update(review=True, demands=demands).views == second.views
    size = sum(chunk.size for chunk in rig.table.chunks)
    assert sum(pack.size for pack in second.packs) <= 0.08 * size


def test_a_table_may_have_none(rig):
    assert not [v for v in rig.update(rollups=False).views.values() if isinstance(v, Rollup)]
    assert not rig.paths(SQL)[2].demand.left
