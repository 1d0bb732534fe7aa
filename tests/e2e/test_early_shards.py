"""Early answers from shards and from slices, on a real cluster."""

import duckdb
import pytest

import foresum
from foresum.bench.calibration_cases import SUITES
from foresum.model.config import Limits
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning

TUNING = Tuning(
    planner=PlannerTuning(quick_scan=0),
    rollups=RollupTuning(least_sharded_rows=0, total_budget=1000, least_shards=64, key_budget=0),
)
JOURNEYS = {case.name: case.sql for case in SUITES["journeys"].cases}
USERS = "SELECT count(DISTINCT user_id) FROM events"
QUERIES = {
    "waves": "SELECT kind, count(DISTINCT user_id), avg(price) FROM events GROUP BY 1",
    "stages": f"SELECT ({USERS} WHERE won) / ({USERS} WHERE delay > 20)",
    "retention": JOURNEYS["retention"],
    "sessions": JOURNEYS["rows for each session"],
    "first touches": "SELECT count(*) FROM (FROM events "
    "QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY ts) = 1)",
    "a histogram": "SELECT n > 4, count(*) FROM (SELECT count(*) n FROM events GROUP BY user_id) "
    "GROUP BY 1",
    "rolling reach": "SELECT day, count(DISTINCT user_id) FROM events JOIN generate_series("
    "DATE '2026-01-03', DATE '2026-01-06', INTERVAL 1 DAY) d(day) "
    "ON ts BETWEEN day - INTERVAL 2 DAY AND day GROUP BY 1",
    "a table with no shards": "SELECT count(DISTINCT user_id) FROM events e "
    "JOIN sales s USING (user_id) WHERE s.ts > e.ts AND won",
}


@pytest.fixture(scope="module")
def duck(tmp_path_factory):
    folder, duck = tmp_path_factory.mktemp("early"), duckdb.connect()
    (folder / "events").mkdir()
    SUITES["journeys"].write(folder / "events")
    duck.execute(f"CREATE VIEW events AS FROM '{folder}/events/*.parquet'")
    duck.execute(
        "CREATE VIEW sales AS SELECT user_id::INT user_id, ts, price FROM events WHERE value > 0"
    )
    duck.execute(f"COPY sales TO '{folder}/sales.parquet'")
    return duck, folder


@pytest.fixture(scope="module")
def db(duck):
    cluster = foresum.LocalCluster(workers=2, tuning=TUNING, limits=Limits(lookup_mb=1))
    with cluster, foresum.connect(cluster.url) as db:
        db.add_table("events", duck[1] / "events", seed=1).wait()
        db.add_table("sales", duck[1] / "sales.parquet", samples=False)
        yield db


@pytest.mark.parametrize("name", QUERIES)
def test_a_job_is_ready_early_is_verified_and_ends_exact(db, duck, name):
    sql = f"{QUERIES[name]} ORDER BY 1"
    job = db.submit(sql, error=0.6, confidence=0.99999, seed=1)
    early, wanted = job.wait_ready(), duck[0].sql(sql).fetchall()
    assert not early.exact and not early.chunks.scanned
    assert (
        early.manifest.fragments
        or early.manifest.shards
        or early.manifest.stages[0].manifest.shards
    )
    assert job.verify(early.version) == []
    lows, highs = early.low.columns[-1].to_pylist(), early.high.columns[-1].to_pylist()
    assert all(low <= row[-1] <= high for low, row, high in zip(lows, wanted, highs, strict=True))
    assert job.result().columns[-1].to_pylist() == pytest.approx([row[-1] for row in wanted])
    assert job.verify() == []


@pytest.mark.parametrize(
    "name",
    ["sessions of days with late rows and bursts", "cohorts at listed ages", "rows in each bucket"],
)
def test_small_groups_do_not_hold_up_a_series_or_a_histogram(db, duck, name):
    sql = JOURNEYS[name].replace("cohort < '2026-01-03'", "true") + " ORDER BY ALL"  # not in stages
    job = db.submit(sql, error=0.8, confidence=0.9999, seed=1)
    early, wanted = job.wait_ready(), duck[0].sql(sql).fetchall()
    assert not early.exact, [event.text for event in job.log()]
    assert job.verify(early.version) == []
    lows, highs = early.low.columns[-1].to_pylist(), early.high.columns[-1].to_pylist()
    assert all(low <= row[-1] <= high for low, row, high in zip(lows, wanted, highs, strict=True))
    assert [tuple(row.values()) for row in job.result().to_pylist()] == wanted


def test_ids_that_fail_a_having_in_their_shards_leave_the_answer_whole(db, duck):
    sql = "SELECT user_id, count(*) FROM events GROUP BY 1 HAVING count(*) > 150 ORDER BY 1"
    job = db.submit(sql)
    assert [tuple(row.values()) for row in job.result().to_pylist()] == duck[0].sql(sql).fetchall()
    assert not any("failed" in event.text for event in job.log())
    assert job.verify() == []


def test_a_join_stops_when_it_is_ready_if_asked_to(db):
    job = db.submit(JOURNEYS["retention"], error=0.3, reuse=False, stop_when_ready=True)
    *_, last = job.snapshots()
    assert last.ready and not last.exact


@pytest.mark.parametrize(
    ("only", "headline", "is_early"),
    [
        ("true", None, True),
        ("day(ts) < 6 OR user_id = 0", None, False),
        ("day(ts) < 6 OR user_id = 0", 3, True),
    ],
)
def test_a_series_over_a_join_is_not_ready_while_it_may_lack_a_row(db, only, headline, is_early):
    firsts = "SELECT user_id, min(ts) AS first FROM events GROUP BY user_id"
    sql = f"SELECT ts::DATE, count(DISTINCT user_id) FROM events JOIN ({firsts}) USING (user_id)"
    sql += f" WHERE ts > first AND ({only}) GROUP BY 1"
    job = db.submit(sql, error=0.5, headline=headline, reuse=False)
    assert job.wait_ready().exact != is_early


def test_the_log_says_why_a_join_has_no_early_answer(db):
    job = db.submit("SELECT count(DISTINCT e.team) FROM events e JOIN sales USING (user_id, ts)")
    assert job.wait_ready().exact
    assert any("no early answer, as a slice of keys cannot" in event.text for event in job.log())
