"""A change of columns keeps every synopsis that is still true."""

import pytest

from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Pack
from foresum.synopses import local
from foresum.synopses.carrying import carry_over
from foresum.synopses.samples.update import compact
from tests.rollups.rig import COLUMNS, MEASURES, ROWS
from tests.samples.lab import assert_whole, down_to

BY_SHOP, BY_COLOUR = (f"SELECT {key}, sum(price) FROM t GROUP BY 1" for key in ("shop", "colour"))
WIDER = COLUMNS.replace("0)::INTEGER AS shop", "0) * 1e10::BIGINT AS shop").replace(
    "nullif(hash(8 * n + 1) % 40", "nullif((hash(8 * n + 1) % 40)::BIGINT"
)
NEWER = f"n % 3 AS fresh, INTERVAL (n) DAY AS wait, {COLUMNS}"


@pytest.fixture
def change(rig, monkeypatch):
    """Carries the synopsis over to the files as they are. Gives the chunks that builds read."""
    rig.store_rollups(*(rig.rollup(key, measures=MEASURES[3:6]) for key in ("shop", "colour")))
    read, real = [], local.read_chunk
    monkeypatch.setattr(local, "read_chunk", lambda *what: read.append(what[3].id) or real(*what))

    def change():
        read.clear()
        before = rig.table
        rig.synopsis = carry_over(rig.synopsis, before, rig.survey())
        return read

    return change


def sampled(rig, packs, select):
    names = [column.name for column in rig.table.layout.columns]
    loan = rig.store.lend(packs, names)
    with loan.open(rig.engine, packs, names, rig.table.layout) as rows:
        return rig.engine.query(f"SELECT {select} FROM {rows.sql}", **rows.tables).to_pylist()


def test_a_new_column_keeps_everything(rig, change):
    old = sampled(rig, down_to(rig.synopsis), "count(*) AS n, sum(price) AS price")
    rig.write(12, NEWER, ROWS)
    read = change()
    assert rig.check(BY_SHOP) == rig.check(BY_COLOUR) == set(range(12))
    assert rig.check("SELECT fresh, sum(price) FROM t GROUP BY 1") == set()
    assert sampled(rig, down_to(rig.synopsis), "count(fresh) AS n") == [{"n": 0}]
    rig.update()
    assert read == [12] and rig.check(BY_SHOP) == set(range(13))
    assert_whole(rig.synopsis, list(range(13)))
    before = "count(*) FILTER (fresh IS NULL) AS n, sum(price) FILTER (wait IS NULL) AS price"
    assert sampled(rig, down_to(rig.synopsis), before) == old


def test_a_wider_column_loses_only_what_uses_it_and_so_does_a_narrower_one(rig, change):
    old = sampled(rig, down_to(rig.synopsis), "sum(shop) AS shop")
    wider = rig.write(12, WIDER, ROWS)
    change()
    assert (rig.check(BY_SHOP), rig.check(BY_COLOUR)) == (set(), set(range(12)))
    assert sampled(rig, down_to(rig.synopsis), "sum(shop) AS shop") == old
    rig.store_rollups(*rig.synopsis.views.values())
    assert sampled(rig, down_to(rig.synopsis), "sum(shop) FILTER (_chunk < 12) AS shop") == old
    wider.unlink()
    read = change()
    assert rig.check(BY_COLOUR) == set(range(12)) and rig.synopsis.recipe is None
    rig.update()
    assert set(read) == set(range(12)) == rig.check(BY_COLOUR)
    assert_whole(rig.synopsis, list(range(12)))


def test_appending_rewrites_each_row_a_few_times_and_leaves_few_packs():
    class Merging:
        written = 0

        def merge(self, orders, views):
            merged = [order(o.part, 0, o.chunks, sum(p.rows for p in parts)) for o, parts in orders]
            self.written += sum(pack.rows for pack in merged)
            return merged

    def order(part, layer, chunks, rows=0):
        return Pack("", part, layer, chunks, rows, 0, ())

    executor, packs = Merging(), []
    for chunk in range(500):
        packs.append(order("rank", 0, ChunkSet([chunk]), 3000))
        packs = compact(executor, packs, ChunkSet(range(chunk + 1)), 300_000, order)
        assert len(packs) <= 2 * 3000 * chunk / 300_000 + 4
    assert executor.written < 10 * 500 * 3000
