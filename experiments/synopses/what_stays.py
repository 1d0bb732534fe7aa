"""What samples, excerpts and stages gain beside shards and fragments, on throttled workers.

    python -m experiments.synopses.what_stays DATA FOLDER [WORKERS]

DATA is an ad log, and a second table has two ids. Both are built once, in FOLDER. The jobs are run
as they are, and then with only shards and fragments. A line has the medians of the seconds and
microdollars to be ready, and how many jobs were ready before they were exact. Rollups are left out,
as they would answer some of these. Answers and bounds are held against DuckDB's.
"""

import os
import sys
import time
from pathlib import Path
from statistics import median

import duckdb

import foresum
from foresum.bench.trial import run_trial
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning

RUNS = 5
TUNING = Tuning(planner=PlannerTuning(quick_scan=0.01), rollups=RollupTuning(budget=0))
"""As on a larger table, no exact answer is taken to be too quick to estimate."""
CLUSTER = {"planners": 1, "throttle": True, "tuning": TUNING}
QUERIES = {
    "a skewed sum": "SELECT sum(price_micros) FROM t WHERE won",
    "a skewed sum, by device": "SELECT device, sum(price_micros) FROM t GROUP BY 1 ORDER BY 1",
    "a rare, skewed sum": "SELECT sum(conversion_value)::DOUBLE FROM t",
    "a 95th percentile": "SELECT quantile_cont(bid_cpm, 0.95) FROM t",
    "users": "SELECT count(DISTINCT user_id) FROM t",
    "users by device": "SELECT device, count(DISTINCT user_id) FROM t GROUP BY 1 ORDER BY 1",
    "a maximum and a mean": "SELECT max(bid_cpm), avg(bid_cpm) FROM t WHERE device = 'phone'",
    "a ratio of two sums": "SELECT (SELECT sum(price_micros) FROM t WHERE device = 'phone') "
    "/ (SELECT sum(price_micros) FROM t WHERE latency_ms > 20)",
    "a join of two groupings": "SELECT device, a.n / b.n "
    "FROM (SELECT device, count(*) AS n FROM t WHERE won GROUP BY 1) a "
    "JOIN (SELECT device, count(*) AS n FROM t WHERE bid_cpm > 1 GROUP BY 1) b USING (device) "
    "ORDER BY 1",
    "one id of two": "SELECT count(DISTINCT user_id) FROM visits",
    "the other id": "SELECT count(DISTINCT session_id) FROM visits",
}
VISITS = """
    SELECT range // 500000 AS day, (hash(range) % 2000000)::BIGINT AS user_id,
        (hash(range, 1) % 3000000)::BIGINT AS session_id, md5(range::TEXT)[:12] AS url
    FROM range(8000000)
"""


def misses(trial, truth):
    """Of the cells in the last column: the exact ones that differ, and the bounds that fail."""
    found = trial.answer.columns[-1].to_pylist()
    wrong = sum(abs(a - b) > 1e-9 * abs(b) for a, b in zip(found, truth, strict=True))
    if not trial.early or len(trial.early[0]) != len(truth):
        return wrong, 0
    low, high = (table.columns[-1].to_pylist() for table in trial.early[1:])
    return wrong, sum(not a <= x <= b for a, x, b in zip(low, truth, high, strict=True))


def play(db, way, truths):
    for name, sql in QUERIES.items():
        trials = [run_trial(db, sql, time.monotonic()) for _ in range(RUNS + 1)][1:]
        seconds = median(trial.ready for trial in trials)
        cost = median(trial.cost_at_ready for trial in trials) * 1e6
        early = sum(bool(trial.early) for trial in trials)
        wrong, out = map(sum, zip(*(misses(trial, truths[name]) for trial in trials), strict=True))
        figures = f"{seconds:5.2f} s {cost:6.0f} µ$  early {early}/{RUNS}  wrong {wrong}  out {out}"
        print(f"{way:10}{name:25}{figures}", flush=True)


if __name__ == "__main__":
    data, folder, workers = sys.argv[1], Path(sys.argv[2]), int([*sys.argv, 4][3])
    duckdb.sql(f"CREATE VIEW visits AS {VISITS}")
    if not (visits := folder.with_suffix(".visits")).exists():
        duckdb.sql(f"COPY visits TO '{visits}' (FORMAT parquet, PARTITION_BY day)")
    duckdb.sql(f"CREATE VIEW t AS FROM '{data}/*.parquet'")
    truths = {name: [row[-1] for row in duckdb.sql(q).fetchall()] for name, q in QUERIES.items()}
    for way in "as it is", "without":
        if way == "without":
            os.environ["PYTHONPATH"] = str(
                Path(__file__).with_name("shards_and_fragments").absolute()
            )
        with foresum.LocalCluster(folder, workers=workers, **CLUSTER) as cluster:
            db = foresum.connect(cluster.url)
            for name, source in {"t": data, "visits": str(visits)}.items():
                if name not in [table.name for table in db.tables()]:
                    db.add_table(name, source).wait()
            print({(row["table_name"], row["kind"]): row["bytes"] for row in db.system("synopses")})
            play(db, way, truths)
