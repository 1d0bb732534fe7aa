"""`EXPLAIN`, and the outlook of a job that is running."""

import psycopg
import pytest

import foresum
from foresum.client import present
from tests.waiting import eventually

SPEND = "SELECT device, sum(price_micros) FROM events {} GROUP BY 1"


def explain(db, sql, *params):
    job = db.submit(f"explain {sql}", params=params or None)
    (row,) = job.result().to_pylist()
    assert not job.refresh().served_by
    return row


def test_a_forecast_follows_the_work(db):
    whole = explain(db, SPEND.format(""))
    part = explain(db, SPEND.format("WHERE region = ?"), "emea")
    joined = explain(db, "SELECT count(*) FROM events JOIN older USING (user_id, auction_id)")
    assert "18 of 24 chunks are pruned" in part["plan"] and "fragments" in joined["plan"]
    for figure in "bytes", "cost":
        assert 0 < part[figure] < whole[figure] < joined[figure]
    assert whole["seconds_to_ready"] <= whole["seconds_to_exact"]


def test_the_query_is_not_run_but_its_mistakes_are_told(db):
    assert explain(db, "SELECT sum(device::INT) FROM events")["cost"] > 0
    with pytest.raises(foresum.QueryError, match="nope"):
        explain(db, "SELECT sum(nope) FROM events")
    for rest in "ANALYZE SELECT 1", "DROP TABLE events", "COPY events TO '/a'":
        with pytest.raises(foresum.QueryError, match="takes only a query"):
            explain(db, rest)


def test_over_postgres(cluster, db):
    with psycopg.connect(cluster.postgres_url) as connection:
        sql = SPEND.format("WHERE region = %s")
        row = connection.execute(f"EXPLAIN {sql}", ["emea"], prepare=True).fetchone()
    assert row[0] == explain(db, sql.replace("%s", "?"), "emea")["bytes"]


def test_a_held_job_has_a_clock_and_counts_for_its_user(cluster, hold):
    hold(1, 2)
    with foresum.connect(cluster.url, user="patient") as db:
        sql = "SELECT count(*) FROM events WHERE latency_ms > (SELECT avg(latency_ms) FROM older)"
        job = db.submit(sql, reuse=False, error=1e-9)
        first = job.outlook()
        eventually(lambda: job.outlook().elapsed > first.elapsed)
        (row,) = (row for row in db.system("users") if row["user_name"] == "patient")
        assert (row["running"], row["waiting"]) == (1, 1)
        hold()
        job.result()
        assert job.outlook().cost > 0 and job.outlook().left is None


def test_the_commands_words():
    now = foresum.model.messages.outlook.Outlook(7.2, 0.000123, 11.5, 6)
    assert present.outlook(now) == "7 s so far, about 12 s left, 0.00012 credits, behind 6 jobs"
    assert present.margin(100, 100, 168) == "100 to 168"
