"""A rollup gives the bits that a scan gives, and serves just the chunks that it can.

A chunk spans seven and a half hours, the first from 21:10 on 22 October. London's clocks go back at
01:00 on the 25th, in chunk 6.
"""

import random

import pytest

from foresum.scan.pieces import read_bundle
from foresum.synopses.rollups import building
from tests.rollups.rig import Rig

ALL = set(range(12))
KEYS = "shop colour paid discount"
OUTPUTS = [
    "count(*)",
    "sum(micros), avg(micros), count(micros)",
    "sum(price), avg(price)",
    "sum(score), avg(score)",
    "min(score), max(score), max(price), min(micros), min(ts)",
    "count_if(paid), avg(paid::INT), bool_or(paid)",
    "sum(micros) FILTER (shop > 20), max(price) FILTER (colour = 'red')",
    "sum(CASE WHEN colour = 'red' THEN micros ELSE 0 END)",
    "avg(CASE WHEN shop < 9 THEN price ELSE 0 END) FILTER (paid), sum(if(paid, score, NULL))",
    "sum(price * shop), count(*) FILTER (score > 0)",
    "sum(discount), avg(shop * 2), count(colour), max(colour)",
    "count(DISTINCT shop), sum(price)",
    "count(DISTINCT ts::DATE) FILTER (paid)",
    "median(shop), quantile_disc(shop, 0.9), count(*)",
]
FILTERS = [
    "shop = 7",
    "shop IS NULL OR colour = 'it''s'",
    "colour IN ('red', 'green')",
    "NOT paid",
    "discount > 0.3",
    "shop IN (SELECT shop FROM shops)",
    "shop = 1000",
    "ts >= '2026-10-24'",
    "ts > '2026-10-23 05:00'",
    "ts < '2026-10-25 13:37'",
    "ts BETWEEN '2026-10-23 02:05' AND '2026-10-23 02:20'",
    "ts::DATE = '2026-10-25'",
    "zoned >= '2026-10-25 01:00' OR paid",
    "zoned IS NOT NULL",
    "hour(zoned) BETWEEN 9 AND 17",
    "ts <= TIMESTAMPTZ '2026-10-25 00:59:59.999999+00'",
    "millis >= 1792900000000",
]
GROUPS = [
    "shop",
    "upper(colour)",
    "shop % 3",
    "ts::DATE",
    "date_trunc('hour', zoned)",
    "date_trunc('day', zoned)",
    "strftime(ts, '%a')",
    "time_bucket(INTERVAL 90 MINUTE, ts)",
]


def test_random_queries_keep_their_bits(rig):
    rig.store_rollups(
        rig.rollup("colour paid"),
        rig.rollup(KEYS),
        rig.rollup(KEYS, "ts", 3600),
        rig.rollup(KEYS, "zoned", 3600),
        rig.rollup("shop paid", "zoned", 86_400),
    )
    chance, served = random.Random(1), []
    for _ in range(250):
        where = (
            " AND ".join(f"({f})" for f in chance.sample(FILTERS, chance.randrange(3))) or "true"
        )
        items = ", ".join([*chance.sample(GROUPS, chance.randrange(3)), chance.choice(OUTPUTS)])
        zone = chance.choice(["UTC", "UTC", "Europe/London", "Asia/Kolkata"])
        served.append(len(rig.check(f"SELECT {items} FROM t WHERE {where} GROUP BY ALL", zone)))
    assert served.count(12) > 80
    assert sum(0 < count < 12 for count in served) > 30


@pytest.mark.parametrize("outputs", OUTPUTS)
def test_each_kind_of_aggregate_is_served(rig, outputs):
    rig.store_rollups(rig.rollup(KEYS, "ts", 86_400))
    assert rig.check(f"SELECT paid, {outputs} FROM t GROUP BY ROLLUP (paid)") == ALL


@pytest.mark.parametrize(
    "rest",
    [
        "sum(price) FROM t WHERE score > 0",
        "sum(least(price, 5)) FROM t",
        "stddev(price) FROM t",
        "sum(shop / 3) FROM t",
        "sum(CASE WHEN paid THEN micros ELSE 1 END) FROM t",
        "sum(CASE WHEN paid THEN micros ELSE 0.0 END) FROM t",
        "count(DISTINCT shop), count(DISTINCT colour) FROM t",
        "max(ts) FROM t",
        "count(DISTINCT ts) FROM t",
        "count(*) FROM t WHERE ts = '2026-10-23 00:00:09'",
        "count(*) FROM t WHERE second(ts) = 9",
        "count(*) FROM t WHERE millis % 2000 = 0",
        "count(*) FROM t WHERE ts < zoned",
    ],
)
def test_what_a_rollup_cannot_know_is_scanned(rig, rest):
    rig.store_rollups(rig.rollup(KEYS, "ts", 3600))
    assert rig.check(f"SELECT {rest}") == set()


def test_only_the_chunk_at_a_windows_edge_is_scanned(rig):
    rig.store_rollups(rig.rollup("paid"))
    assert rig.check("SELECT sum(price) FROM t WHERE ts >= '2026-10-24'") == ALL - {3}
    assert rig.check("SELECT sum(price) FROM t WHERE millis < 1792800000000") == ALL - {3}
    rig.store_rollups(rig.rollup("paid"), rig.rollup("paid", "ts", 3600))
    _, _, paths = rig.paths("SELECT sum(price) FROM t WHERE ts >= '2026-10-24'")
    assert [set(read.chunks) for read in paths.reads] == [ALL - {3}, {3}]
    for edge in (">= '2026-10-24 00:01'", "> '2026-10-24'"):
        assert rig.check(f"SELECT sum(price) FROM t WHERE ts {edge}") == ALL - {3}


@pytest.mark.parametrize("low", ["TIMESTAMPTZ '2020-01-01'", "DATE '2020-01-01'", "'2020-01-01'"])
@pytest.mark.parametrize("high", ["'2026-10-23 12:00:00-11'", "'2026-10-25 12:00:00+11'"])
def test_one_end_of_a_range_decides_whether_the_other_keeps_its_offset(rig, low, high):
    rig.store_rollups(rig.rollup("paid"), rig.rollup("paid", "ts", 3600))
    rig.check(f"SELECT count(*) FROM t WHERE ts BETWEEN {low} AND {high}")


@pytest.mark.parametrize("constant", ["1", "2", "0", "1.0", "NULL::INT", "-9223372036854775807"])
@pytest.mark.parametrize("only", ["", "FILTER (paid)"])
def test_aggregates_of_a_constant(rig, constant, only):
    rig.store_rollups(rig.rollup("colour paid"))
    for call in ("sum(", "avg(", "min(", "max(", "count(", "count(DISTINCT ", "median("):
        rig.check(f"SELECT colour, {call}{constant}) {only} FROM t GROUP BY ROLLUP (1)")


def test_hours_serve_the_days_of_a_zone_unless_it_is_half_an_hour_off(rig):
    rig.store_rollups(rig.rollup("paid", "zoned", 3600))
    sql = "SELECT zoned::DATE, sum(score) FROM t GROUP BY 1"
    assert rig.check(sql, "Europe/London") == ALL
    assert rig.check(sql, "Asia/Kolkata") == ALL - {2, 6, 9}


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN", "SEMI JOIN", "ANTI JOIN"])
def test_a_lookup_joins_to_its_keys(rig, join):
    rig.store_rollups(rig.rollup("shop", "ts", 86_400))
    key = "town" if join in ("JOIN", "LEFT JOIN") else "t.shop"
    on = "ON shops.shop = t.shop AND ts::DATE > '2026-10-23'"
    sql = f"SELECT {key}, sum(micros), avg(score), count(*) FROM t {join} shops {on} GROUP BY 1"
    assert rig.check(sql) == ALL


def test_small_files_are_rolled_up_together_though_the_kernel_declines(tmp_path, monkeypatch):
    rig = Rig(tmp_path, monkeypatch, chunks=3, rows=200)
    rollup, layout, chunks = rig.rollup("colour"), rig.table.layout, rig.table.chunks
    names = building.columns_of(layout, rollup)
    bundle = read_bundle(rig.engine, rig.source, layout, chunks, names)
    monkeypatch.setattr(building.Kernel, "finish", lambda *_: [])
    ((rows,),) = building.of_bundle(rig.engine, rig.source, layout, bundle, [rollup])
    counts = rows.group_by("_chunk").aggregate([("_rows", "sum")])
    assert counts["_rows_sum"].to_pylist() == [200] * 3
