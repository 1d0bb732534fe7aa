"""Queries of several stages, or of none, give DuckDB's answers."""

import re
from pathlib import Path

import pytest

import foresum

CASES = Path(__file__).with_name("cut_up.sql").read_text()
CUT_UP = {sql: int(count) for count, sql in re.findall(r"-- stages: (\d+)\n([^;]*);", CASES)}
NEWEST = "WITH b AS (SELECT max(ts) AS newest FROM events)"
WHOLE = [
    "SELECT 1, now() > '2020-01-01' AS is_late",
    "SELECT region, unnest(tags) AS tag FROM regions",
    "SELECT region, tag FROM regions, unnest(tags) AS t(tag)",
    "SELECT sum(i) FROM generate_series(1, 10) AS g(i) JOIN range(5) AS r(i) USING (i)",
    "PIVOT regions ON region USING max(len(tags))",
    "SELECT a.auction_id, rank() OVER (ORDER BY b.ts) FROM small a JOIN small b USING (user_id)",
    "SUMMARIZE small",
    "DESCRIBE events",
    "DESCRIBE SELECT region, sum(price_micros) FROM events JOIN regions USING (region) GROUP BY 1",
]


@pytest.mark.parametrize("sql", CUT_UP)
def test_a_query_is_cut_into_stages(check, sql):
    job = check(sql)
    stages = job.snapshot().stages
    assert len(stages) == CUT_UP[sql]
    assert all(stage.exact for stage in stages)
    assert job.verify() == []


@pytest.mark.parametrize("sql", WHOLE)
def test_a_query_that_scans_nothing_is_run_whole(check, sql):
    job = check(sql)
    assert job.snapshot().stages == []
    assert job.verify() == []


def test_a_series_serves_as_a_lookup(check):
    check(
        "SELECT floor, count(*) FROM events JOIN generate_series(0, 200, 50) AS g(floor) "
        "ON latency_ms >= floor GROUP BY 1"
    )
    check(
        "SELECT day, coalesce(n, 0) "
        "FROM range(DATE '2026-10-30', DATE '2026-11-03', INTERVAL 1 DAY) "
        "AS days(day) LEFT JOIN (SELECT ts::DATE AS day, count(*) AS n FROM events GROUP BY 1) "
        "USING (day) ORDER BY 1"
    )


def test_a_constant_column_is_a_key_of_no_rows(check):
    check("SELECT kind, count(*) FROM (SELECT 'a' AS kind FROM events WHERE false) GROUP BY ALL")


def test_parameters_reach_every_stage(check):
    sql = (
        "SELECT count(*) * ? FROM events WHERE latency_ms > (SELECT ? * avg(latency_ms) FROM older)"
    )
    check(sql, params=[3, 2])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM events WHERE ts >= (SELECT max(ts) FROM events) - INTERVAL 1 HOUR",
        f"{NEWEST} SELECT count(*) FROM events WHERE ts >= (FROM b) - INTERVAL 1 HOUR",
        f"{NEWEST} SELECT count(*) FROM b, events WHERE ts >= newest - INTERVAL 1 HOUR",
        f"{NEWEST} SELECT newest, count(*) FROM events CROSS JOIN b "
        "WHERE ts >= b.newest - INTERVAL 1 HOUR GROUP BY ALL",
    ],
)
def test_an_earlier_result_prunes(check, sql):
    snapshot = check(sql).snapshot()
    first, last = snapshot.stages
    assert len(first.chunks.scanned) <= 12
    assert not snapshot.chunks.unread
    assert len(last.chunks.pruned) >= 16
    assert "2026-11-30 23:59" in last.sql


def test_a_snapshot_lists_the_chunks_of_each_table(check, folders):
    snapshot = check(
        "SELECT (SELECT count(*) FROM events), (SELECT sum(bid_cpm) FROM older)"
    ).snapshot()
    files = {name: sorted(map(str, folder.glob("*.parquet"))) for name, folder in folders.items()}
    assert {s.table: sorted(s.chunks.scanned) for s in snapshot.stages} == {
        name: files[name] for name in ("events", "older")
    }
    assert sorted(snapshot.chunks.scanned) == sorted(files["events"] + files["older"])


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT count(*) FROM events POSITIONAL JOIN older", "POSITIONAL"),
        ("SELECT first(e.ts) FROM events e JOIN older USING (user_id)", "first"),
        ("SELECT sum(tss) FROM events JOIN older USING (user_id)", "tss"),
        ("SELECT count(*) FROM events WHERE ts > (SELECT max(tss) FROM older)", "tss"),
        (
            "SELECT count(*) FROM events WHERE contry IN (SELECT region FROM regions)",
            "Did you mean",
        ),
        ("SELECT unnest([1, 2]), count(*) FROM read_csv('/etc/passwd')", "table function"),
        ("SELECT * FROM information_schema.nothing", "information_schema.tables"),
    ],
)
def test_a_refusal_comes_at_submit(db, sql, message):
    with pytest.raises(foresum.Error, match=message):
        db.submit(sql)


def test_a_scalar_of_several_rows_fails(db):
    job = db.submit("SELECT count(*) FROM events WHERE ts > (SELECT ts FROM older)")
    with pytest.raises(foresum.Error, match="More than one row"):
        job.result(120)
