"""Merged rollups give a scan's bits from few rows, and follow the table as it changes."""

import random

import pytest
from msgspec.structs import replace

from foresum.synopses import local
from foresum.synopses.rollups.spans import spans_of
from tests.rollups.rig import COLUMNS, Rig
from tests.rollups.test_answers import FILTERS, GROUPS, OUTPUTS

CHUNKS = 200
"""Of 45 minutes each."""


@pytest.fixture
def rig(tmp_path, monkeypatch):
    rig = Rig(tmp_path, monkeypatch, CHUNKS, 300)
    rig.store_rollups(rig.rollup("shop paid"), rig.rollup("colour discount", "zoned", 3600))
    return rig


def merged(synopsis):
    return [pack for pack in synopsis.packs if pack.spans]


def read(rig, sql, zone="UTC"):
    """The packs that a query reads, once its answer has been checked."""
    rig.check(sql, zone)
    return [pack for task in rig.paths(sql, zone)[2].reads for pack in task.packs]


def test_a_window_reads_far_fewer_rows_than_its_chunks_have(rig):
    sql = "SELECT shop, sum(price) FROM t WHERE ts >= '2026-10-23 07:00' GROUP BY 1"
    packs = read(rig, sql)
    apart = sum(p.rows for p in rig.synopsis.packs if p.part == packs[-1].part)
    assert len({pack.layer for pack in packs}) > 2
    assert sum(pack.rows for pack in packs) < apart / 8


def test_a_series_reads_no_span_that_crosses_its_buckets(rig):
    spans = spans_of(read(rig, "SELECT ts::DATE, max(score) FROM t WHERE shop < 9 GROUP BY 1"))
    assert 16 < max(map(len, spans)) <= 32


def test_random_queries_keep_their_bits(rig):
    chance, used = random.Random(1), 0
    for _ in range(120):
        keys = chance.sample(GROUPS, chance.choice([0, 1]))
        where = " AND ".join(f"({f})" for f in chance.sample(FILTERS, chance.choice([1, 1, 2])))
        sql = f"SELECT {', '.join([*keys, chance.choice(OUTPUTS)])} FROM t WHERE {where}"
        zone = chance.choice(["UTC", "Europe/London", "Asia/Kolkata"])
        used += bool(spans_of(read(rig, f"{sql} GROUP BY ALL", zone)))
    assert used > 20


def test_a_span_is_merged_again_only_when_it_loses_a_chunk_or_has_grown(rig):
    sql, before = "SELECT shop, count(*) FROM t GROUP BY 1", merged(rig.synopsis)
    rig.write(CHUNKS, COLUMNS, 300)
    assert {p.id for p in before} <= {p.id for p in merged(rig.update())}
    assert len(rig.check(sql)) == CHUNKS + 1

    stale = rig.synopsis
    sorted(rig.data.iterdir())[50].unlink()
    fresh = rig.update()
    assert all(span <= rig.table.everything for span in spans_of(fresh.packs))
    assert len(read(rig, sql)) < 8
    rig.synopsis = replace(fresh, packs=[p for p in fresh.packs if not p.spans] + merged(stale))
    assert all(50 not in span for span in spans_of(rig.paths(sql)[2].reads[0].packs))


def test_a_rollup_whose_keys_do_not_repeat_is_hardly_merged(rig):
    synopsis = rig.store_rollups(rig.rollup("micros price"))
    assert sum(p.rows for p in merged(synopsis)) < sum(p.rows for p in synopsis.packs) / 2
    assert max(len(span) for span in spans_of(synopsis.packs)) < CHUNKS / 2


def test_many_workers_merge_the_same_packs_in_fewer_steps(rig, monkeypatch):
    def built(hands):
        monkeypatch.setattr(local._Alone, "hands", hands)
        rig.synopsis, before = None, len(steps)
        synopsis = rig.store_rollups(rig.rollup("shop paid"), rig.rollup("micros price"))
        return [(pack.id, pack.rows) for pack in merged(synopsis)], len(steps) - before

    steps, merge = [], local._Alone.merge
    monkeypatch.setattr(local._Alone, "merge", lambda *args: steps.append(1) or merge(*args))
    (alone, more), (together, fewer) = built(1), built(1000)
    assert sorted(together) == sorted(alone) and fewer < more


def test_replaced_rollups_serve_until_the_new_ones_are_merged(tmp_path, monkeypatch):
    rig, shown = Rig(tmp_path, monkeypatch, 40, 300), []
    old = rig.store_rollups(rig.rollup("shop paid"))
    monkeypatch.setattr(local._Alone, "publish", lambda _, each, __: shown.append(each))
    new = rig.store_rollups(rig.rollup("colour"))
    assert merged(old) and merged(new) and set(old.packs).isdisjoint(merged(new))
    assert any(new.views.keys() <= each.views.keys() for each in shown)
    assert all(set(merged(old)) <= set(each.packs) for each in shown)


def test_a_kept_cover_is_the_one_that_would_be_found_afresh(rig):
    chance, asked = random.Random(2), []
    for _ in range(80):
        where = " AND ".join(f"({f})" for f in chance.sample(FILTERS, chance.choice([1, 1, 2])))
        items = ", ".join([*chance.sample(GROUPS, chance.choice([0, 1])), "count(*)"])
        sql = f"SELECT {items} FROM t WHERE {where} GROUP BY ALL"
        asked.append((sql, rig.paths(sql)[2].reads))
    assert 10 < len(rig.synopsis.covers) < sum(len(reads) for _, reads in asked)
    for sql, reads in asked:
        rig.synopsis.covers.clear()
        assert rig.paths(sql)[2].reads == reads, sql
