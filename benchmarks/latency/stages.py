"""Jobs of several stages: how soon they are ready, and how often their bounds hold.

    python -m benchmarks.latency.stages times FOLDER      # an ad log, as `foresum generate` writes
    python -m benchmarks.latency.stages coverage FOLDER   # a small one will do

The tables have no rollups, which would make these queries exact at once.
"""

import statistics
import time
from collections import Counter
from pathlib import Path

import click

import foresum
from foresum.bench.oracle import Oracle

LATE, EARLY = "ts >= '2026-11-16'", "ts < '2026-11-16'"
HALVES = (
    f"WITH a AS (SELECT {{key}} AS k, count(*) AS n FROM events WHERE won AND {LATE} GROUP BY 1), "
    f"b AS (SELECT {{key}} AS k, count(*) AS n FROM events WHERE won AND {EARLY} GROUP BY 1) "
)
QUERIES = {
    "ratio": HALVES + "SELECT k, a.n / b.n AS x FROM a JOIN b USING (k)",
    "ratio, as one stage": f"SELECT {{key}} AS k, count(*) FILTER ({LATE}) / "
    f"count(*) FILTER ({EARLY}) AS x FROM events WHERE won GROUP BY 1",
    "weighted difference": HALVES + "SELECT k, 2 * a.n - b.n AS x FROM a JOIN b USING (k)",
    "stacked": HALVES + "SELECT 'a' || k AS k, n AS x FROM a UNION ALL SELECT 'b' || k, n FROM b",
    "share": "SELECT {key} AS k, sum(latency_ms) / (SELECT sum(latency_ms) FROM events) AS x "
    "FROM events GROUP BY 1",
    "after a maximum": "SELECT {key} AS k, sum(latency_ms) AS x FROM events "
    "WHERE ts >= (SELECT max(ts) FROM events) - INTERVAL 14 DAY GROUP BY 1",
}
folder_argument = click.argument("folder", type=click.Path(exists=True, path_type=Path))


@click.group()
def main() -> None:
    pass


@main.command()
@folder_argument
@click.option("--repeats", default=3)
def times(folder: Path, repeats: int) -> None:
    oracle, seconds = Oracle(folder, threads=2), {name: [] for name in QUERIES}
    with foresum.LocalCluster(workers=4, throttle=True) as c, foresum.connect(c.url) as db:
        db.add_table("events", folder, seed=1, rollups=False).wait()
        for _ in range(repeats):
            for name, template in QUERIES.items():
                sql, began = template.format(key="device"), time.monotonic()
                job = db.submit(sql, reuse=False)
                job.wait_ready()
                ready, found = time.monotonic() - began, _by_key(job.result())
                seconds[name].append((ready, time.monotonic() - began))
                truth = _by_key(oracle.answer(sql)[0])
                assert all(abs(found[k] - x) <= 1e-9 * abs(x) for k, x in truth.items())
    for name, runs in seconds.items():
        ready, exact = zip(*runs, strict=True)
        each = ", ".join(f"{x:.2f}" for x in ready)
        click.echo(f"{name:<22} ready in {each} s; exact in {statistics.median(exact):.1f} s")


@main.command()
@folder_argument
@click.option("--seeds", default=40, help="Each draws the table's samples anew.")
def coverage(folder: Path, seeds: int) -> None:
    oracle, cells, misses = Oracle(folder, threads=2), Counter(), Counter()
    queries = {name: template.format(key="country") for name, template in QUERIES.items()}
    truths = {name: _by_key(oracle.answer(sql)[0]) for name, sql in queries.items()}
    with foresum.LocalCluster(workers=2) as cluster, foresum.connect(cluster.url) as db:
        for seed in range(seeds):
            db.add_table("events", folder, seed=seed, rollups=False, replace=True).wait()
            for name, sql in queries.items():
                job = db.submit(sql, error=0.3, stop_when_ready=True, reuse=False)
                if (first := job.wait_ready() and job.snapshot(1)).exact:
                    continue
                columns = first.values["k"], first.low["x"], first.high["x"]
                for k, low, high in zip(*(c.to_pylist() for c in columns), strict=True):
                    if low is not None and high is not None:
                        cells[name] += 1
                        misses[name] += not low <= truths[name][k] <= high
    for name, count in cells.items():
        click.echo(f"{name:<22} {1 - misses[name] / count:.1%} of {count} bounds held")


def _by_key(rows) -> dict:
    return dict(zip(rows["k"].to_pylist(), map(float, rows["x"].to_pylist()), strict=True))


if __name__ == "__main__":
    main()
