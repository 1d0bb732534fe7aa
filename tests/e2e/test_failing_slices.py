"""An early answer is only an offer: a job whose slice is refused still gives its exact answer."""

import duckdb
import pytest

import foresum
from foresum.model.config import Limits
from foresum.model.tuning import ExchangeTuning, PlannerTuning, RollupTuning, Tuning

TUNING = Tuning(
    planner=PlannerTuning(quick_scan=0),
    rollups=RollupTuning(least_sharded_rows=0, least_shards=16, total_budget=9),
    exchange=ExchangeTuning(task_bytes=200_000, one_node_bytes=400_000),
)
HISTOGRAM = """SELECT least(n, 3) AS k, count(*) AS users, sum(spend) AS spend
    FROM (SELECT user_id, count(*) AS n, sum(price) AS spend FROM events WHERE {} GROUP BY 1)
    GROUP BY 1 ORDER BY 1"""


def test_a_key_that_is_too_large_for_a_slice_fails_no_job(tmp_path):
    duck = duckdb.connect()
    duck.sql("""CREATE TABLE events AS SELECT i, (hash(i) % 1000000000)::BIGINT AS price,
        CASE WHEN i % 2 = 0 THEN i // 10 END AS user_id FROM range(400000) r(i)""")
    for n in range(4):
        duck.sql(f"COPY (FROM events WHERE i // 100000 = {n}) TO '{tmp_path}/{n}.parquet'")
    with (
        foresum.LocalCluster(workers=2, tuning=TUNING, limits=Limits(lookup_mb=1)) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", str(tmp_path)).wait()
        job = db.submit(sql := HISTOGRAM.format("true"), error=0.3)
        rows = [tuple(row.values()) for row in job.result(120).to_pylist()]
        assert rows == duck.sql(sql).fetchall()
        notes = [each.text for each in job.log()]
        assert any("a slice failed" in note for note in notes), notes
        with pytest.raises(foresum.Error, match="out of range"):
            db.submit(HISTOGRAM.format("price::TINYINT % 2 = 0"), error=0.3).result(120)
