"""The loop takes the common shapes, reads only what it needs, and keeps each error's meaning."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum import fold
from foresum.bench.adlog import AdLog
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.snapshot import Run
from foresum.synopses.shards import segments
from foresum.synopses.shards.segments import shelf, totalling
from tests.segments.rig import Sharded

SORT_BY = {"ts": 0.5, "advertiser_id": 0.3, "region": 0.1, "bid_cpm": 0.1}
BOT = 0x5DEECE66D


@pytest.fixture(scope="module")
def ads(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ads")
    for number in range(8):
        AdLog(8, 30_000, users=20_000).write(folder, number)
    return Sharded(folder, "user_id", [BOT], SORT_BY, span_chunks=6)


def table_of(folder, **columns):
    pq.write_table(pa.table(columns), folder / "0.parquet")
    return Sharded(folder)


@pytest.mark.parametrize(
    "select",
    [
        "count(*)",
        "sum(price_micros), min(ts) FROM events WHERE advertiser_id = -1",
        "ts::DATE, sum(least(price_micros, 4000)) FILTER (won), avg(won::INT)",
        "date_trunc('hour', ts), max(bid_cpm), min(ts), max(ts) FROM events WHERE bid_cpm >= 8",
        "region, sum(CASE WHEN is_fraud THEN price_micros ELSE 0 END), stddev(bid_cpm)",
        "campaign_id, publisher_id, sum(conversion_value) FROM events WHERE campaign_id > 2000",
        "country, count(DISTINCT user_id) FROM events WHERE ts >= '2026-11-09 10:17:03.25'",
        "publisher_id, count(DISTINCT user_id) FILTER (won), count(DISTINCT user_id)",
        "device, median(latency_ms), count(DISTINCT user_id), count(DISTINCT country)",
        "user_id, sum(bid_cpm) FROM events WHERE country IN ('DE', 'US') AND format <> 'ctv'",
        "auction_id, bid_cpm, ts, count(*) FROM events WHERE latency_ms > price_micros",
        "region, device, count(DISTINCT user_id) FROM events GROUP BY CUBE (1, 2)",
    ],
)
def test_the_loop_takes_the_common_shapes(ads, select):
    sql = f"SELECT {select}" + " FROM events" * ("FROM" not in select)
    for owns_keys in True, False:
        ads.compare(sql + " GROUP BY ALL" * ("GROUP" not in sql), owns_keys=owns_keys)


def test_sums_that_share_their_totals_are_widened_together(tmp_path):
    table = table_of(tmp_path, x=[1.5, 1e11, 3.0] * 100, y=[1.5, 1e11, 3.0] * 100)
    table.compare("SELECT sum(x) FROM events")
    table.compare("SELECT sum(x), sum(greatest(x)) FROM events")
    table.compare("SELECT sum(greatest(x)), avg(least(x)), sum(x) FROM events")
    table.compare("SELECT sum(y), sum(greatest(y)) FROM events")


def test_a_distinct_count_of_the_key_lists_only_its_heavy_values(ads):
    plan = ads.plan("SELECT region, count(DISTINCT user_id) FROM events GROUP BY 1")
    assert (
        sorted(ads.scan(plan).state(ads.shards)["d0"].fill_null(0).to_pylist())
        == [0] * 4 + [BOT] * 4
    )


def test_a_worker_that_is_sent_the_program_asks_duckdb_nothing(ads, monkeypatch):
    sql = "SELECT ts::DATE, count(*) FROM events WHERE country = {!r} AND bid_cpm > {} GROUP BY 1"
    ads.compare(sql.format("US", 50))
    plan = ads.plan(sql.format("DE", 1))
    program = segments.translate(ads.engine, plan, ads.table.layout)
    monkeypatch.setattr(ads.engine, "_session", None)
    monkeypatch.setattr(segments.scanning, "translate", None)
    assert len(ads.scan(plan, program=program).state(ads.shards)) == 30


@pytest.mark.parametrize(
    "order",
    [
        "sum(price_micros) / 1e6 DESC",
        "sum(-bid_cpm) FILTER (won) DESC",
        "sum(price_micros) DESC NULLS FIRST",
        "count_if(clicked) DESC",
        "min(price_micros)",
    ],
)
def test_a_top_of_keys_drops_the_beaten_groups_in_each_shard(ads, order):
    sql = f"SELECT user_id, won FROM events GROUP BY 1, 2 ORDER BY {order} LIMIT 9 OFFSET 2"
    plan = ads.plan(sql)
    state, raw = ads.scan(plan).state(ads.shards), ads.by_duckdb(plan)
    runs = Run(ads.chunks, state), fold.run_of(ads.engine, plan, ads.chunks, raw)
    ours, theirs = (fold.finish(ads.engine, plan, run, Request(sql)).cells for run in runs)
    assert ours == theirs and BOT in state["k0"].to_pylist() and len(state) < 0.6 * len(raw)
    ads.compare(sql, owns_keys=False)


def test_keys_keep_their_numbers_as_more_spans_are_opened(tmp_path):
    for number in range(2):
        keys = [None if n % 50 == 0 else f"u{n * (number + 2) % 700}" for n in range(3000)]
        pq.write_table(pa.table({"s": keys}), tmp_path / f"{number}.parquet")
    events = Sharded(tmp_path, "s", ["u6"], span_chunks=1)
    layout, chunks = events.place
    for first in 1, 0, 1:
        events.place = layout, chunks[first:]
        some = {"spans": events.spans[first:], "chunks": ChunkSet(c.id for c in chunks[first:])}
        for select in "count(DISTINCT s)", "s, count(*)":
            events.compare(f"SELECT {select} FROM events GROUP BY ALL", **some)
            events.compare(f"SELECT {select} FROM events GROUP BY ALL", owns_keys=False, **some)


def test_a_segment_that_another_job_opened_is_not_touched(tmp_path):
    for number in range(2):
        rows = pa.table({"s": ["a", "b", None] * (9 + number)})
        pq.write_table(rows, tmp_path / f"{number}.parquet")
    events = Sharded(tmp_path, span_chunks=1)
    events.compare("SELECT count(s) FROM events")  # which opens no dictionary
    events.place = events.table.layout, events.table.chunks[1:]
    last = {"spans": events.spans[1:], "chunks": ChunkSet([events.chunks.max()])}
    events.compare("SELECT count(*) FROM events WHERE s = 'a'", **last)


def test_other_chunks_are_masked(ads, monkeypatch):
    layout, chunks = ads.place
    monkeypatch.setattr(ads, "place", (layout, kept := [chunks[0], chunks[3], chunks[4]]))
    sql = "SELECT region, count(DISTINCT user_id), sum(bid_cpm) FROM events GROUP BY 1"
    ads.compare(sql, chunks=ChunkSet(chunk.id for chunk in kept))
    sql = "SELECT max(country), count(*) FROM events"
    ads.compare(sql, is_compiled=False, chunks=ChunkSet(chunk.id for chunk in kept))


def test_shards_with_many_rows_are_totalled_apart(ads, monkeypatch):
    monkeypatch.setattr(totalling, "MOST_ROWS", 150_000)
    ads.compare("SELECT device, sum(bid_cpm), min(ts), median(latency_ms) FROM events GROUP BY 1")


@pytest.mark.parametrize(
    ("cheap", "dear", "share"),
    [
        ("sum(latency_ms) WHERE advertiser_id = 9", "sum(latency_ms + advertiser_id)", 0.4),
        ("sum(latency_ms) WHERE campaign_id = 0", "sum(latency_ms + campaign_id)", 0.5),
        ("count_if(latency_ms > 9) WHERE is_fraud AND clicked", "sum(latency_ms)", 0.1),
        ("count(*) WHERE bid_cpm > 2", "sum(bid_cpm)", 0.3),
        ("count(*) WHERE bid_cpm * 4 > 9", "sum(bid_cpm)", 0.3),
        ("max(bid_cpm)", "sum(bid_cpm)", 0.1),
        ("max(hour(ts))", "count(DISTINCT ts)", 0.4),
        ("max(country) WHERE advertiser_id = 9", "max(country), max(latency_ms)", 0.4),
    ],
)
def test_only_the_leaves_and_planes_that_matter_are_read(ads, cheap, dear, share):
    cheap = f"FROM events SELECT {cheap}"
    assert 0 < ads.bytes_read(cheap) < share * ads.bytes_read(f"SELECT {dear} FROM events")


def test_bytes_are_charged_each_time_but_once_for_jobs_that_share(ads):
    stored = sum(segments.Segment(path).sizes["user_id"] for path in ads.packs.iterdir())
    sql = "SELECT count(DISTINCT user_id) FROM events"
    assert ads.bytes_read(sql) == ads.bytes_read(sql) == pytest.approx(stored, rel=0.04)
    assert ads.bytes_read(sql, "SELECT max(user_id) FROM events") == ads.bytes_read(sql)


@pytest.mark.parametrize("measure", ["sum(n * n)", "sum(s::INTEGER)", "min(n::INT1)"])
def test_a_row_fails_a_job_only_if_the_filter_keeps_it(tmp_path, measure):
    events = table_of(tmp_path, n=[1, 2, 3, 2**62], s=["1", "2", "3", "x"], k=[0, 0, 0, 1])
    plan = events.plan(f"SELECT {measure} FROM events WHERE s::INTEGER > 1 AND k = 0")
    assert events.from_shards(plan)[0] == events.from_files(plan)
    for where in "k = 1", "k < 2 AND s::INTEGER > 1":
        with pytest.raises(QueryError, match=r"Overflow|Conversion"):
            events.from_shards(events.plan(f"SELECT {measure} FROM events WHERE {where}"))


@pytest.mark.parametrize(
    "values",
    [
        [1e-300, -1e300, 1e300, 5e-324, 0.1, 0.0, None],
        [1.7e308, -1.7e308, 1.0],
        [1e-100, -3e-90, 1e100, 2.5],
        [np.nan, np.inf, -np.inf, 1 / 3, -1 / 3, None],
        [-0.0, 1 / 3, -2.0, 2.0, np.nextafter(2, 3)],
    ],
)
def test_doubles_of_any_size_keep_their_bits(tmp_path, values):
    events = table_of(tmp_path, x=values * 3, k=np.arange(3 * len(values)) % 4)
    for select in "sum(x), avg(x)", "min(x) + 0 < 0, max(x) + 0 > 0", "var_pop(x / 1e200)":
        for where in "true", "x > 2", "x >= 2", "x <= 0", "x = 'nan'", "x < -1 / 3":
            plan = events.plan(f"SELECT k, {select} FROM events WHERE {where} GROUP BY 1")
            assert events.from_shards(plan)[0] == events.from_files(plan), (select, where)


@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_arithmetic_in_a_filter_rounds_as_it_does_for_each_row(tmp_path, kind):
    near = np.array([0, 0.1, 1 / 3, 0.7, 7.5, -7.5, 10, 30], kind)
    events = table_of(
        tmp_path, x=np.concatenate([np.nextafter(near, near + d) for d in (-1, 0, 1)])
    )
    for left in "x * 3", "x / -7", "0.2::DOUBLE + x", "(1 - x) * 4", "x * 0", "x + 1e17", "9 / x":
        for test in "> 30", ">= 1", "< 0.3", "<= -26", "= 1", "<> 1", "= 0", "= 1e17":
            plan = events.plan(f"SELECT count(*), sum(x) FROM events WHERE {left} {test}")
            assert events.from_shards(plan)[0] == events.from_files(plan), (left, test)


def test_whole_numbers_at_their_ends_keep_their_meaning(tmp_path):
    events = table_of(tmp_path, n=[2**63 - 1, -(2**63), -1, 0, None], k=[0, 1, 0, 1, 2])
    selects = "k, min(n), max(n)", "n, sum(n)", "sum(k % 10000000000000000000)", "sum(n // 7)"
    for select in selects:
        for where in "true", f"n > {2**63 - 1}", f"n < {-(2**63)}", f"n >= {2**63 - 1}", "n <= -1":
            plan = events.plan(f"SELECT {select} FROM events WHERE {where} GROUP BY ALL")
            assert events.from_shards(plan)[0] == events.from_files(plan), (select, where)


def test_a_nan_is_greatest_whatever_its_sign(tmp_path):
    events = table_of(tmp_path, x=[-np.nan, np.nan, 1 / 3, -np.inf, None])
    for test in "x > 2", "x < 2", "x = 'nan'", "x <> 'nan'":
        events.compare(f"SELECT count(*) FROM events WHERE {test}")


def test_a_column_with_no_value_passes_only_tests_for_null(tmp_path):
    events = table_of(tmp_path, s=pa.nulls(9, pa.string()), n=pa.nulls(9, pa.int32()))
    for test in "s IS NOT NULL", "s IS NULL", "s <> 'a'", "s = ''", "n IS NULL", "n IN (0, 1)":
        events.compare(f"SELECT s, n, upper(s), count(s) FROM events WHERE {test} GROUP BY ALL")


def test_very_many_texts_are_decoded_unless_they_are_the_key(tmp_path, monkeypatch):
    monkeypatch.setattr(shelf, "MOST_TEXTS", 100)
    pq.write_table(pa.table({"s": [f"u{n % 999}" for n in range(3000)]}), tmp_path / "0.parquet")
    events = Sharded(tmp_path, "s", ["u5"])
    events.compare("SELECT count(DISTINCT s) FROM events")
    events.compare("SELECT s, count(*) FROM events GROUP BY 1")
    for test in "s <> 'u5'", "s = 'u77'", "s IS NULL OR s IN ('u5', 'u6', 'x', '')":
        events.compare(f"SELECT count(DISTINCT s), count(s) FROM events WHERE {test}")
        events.compare(f"SELECT count(DISTINCT s) FILTER ({test}), count_if({test}) FROM events")
    events.compare("SELECT count(DISTINCT s) FROM events WHERE s LIKE '%5'", is_compiled=False)


@pytest.mark.parametrize("groups", ["id % 3", "id % 900", "id", "id, x"])
@pytest.mark.parametrize("key", ["user", "name"])
def test_heavy_keys_count_once_in_any_number_of_shards_and_groups(tmp_path, key, groups):
    random, rows = np.random.default_rng(3), 30_000
    for number in range(2):
        users = pa.array(random.zipf(1.2, rows) % 400, mask=random.random(rows) < 0.1)
        columns = {"user": users, "name": users.cast(pa.string())}
        columns |= {"x": random.integers(-3, 4, rows), "id": random.integers(0, 9000, rows) * 997}
        pq.write_table(pa.table(columns), tmp_path / f"{number}.parquet")
    heavy = [n if key == "user" else str(n) for n in range(1, 140, 2)]
    table = Sharded(tmp_path, key, heavy, bits=2, span_chunks=1)
    counts = f"count(DISTINCT {key}), count(DISTINCT {key}) FILTER (x > 0), sum(x)"
    sql = f"SELECT {groups}, {counts} FROM events GROUP BY ALL"
    table.compare(sql)
    state = table.scan(plan := table.plan(sql)).state(table.shards)
    assert len(fold.runs.combined(table.engine, plan, [state])) == len(state)
    sent = fold.narrowed(plan, Run(table.chunks, state))
    assert table.rows(plan, sent) == table.from_files(plan)
    assert sent.state.nbytes < 0.7 * state.nbytes
