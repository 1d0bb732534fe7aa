"""Holds EXPLAIN's figures against what drill-downs then take, one at a time on an idle pool.

python -m benchmarks.latency.forecast DATA --schema ads --workers 16 --throttle
"""

from pathlib import Path

import click
import numpy as np

import foresum
from foresum.bench.drilldowns import Drilldowns


def ratios(db: foresum.Connection, sql: str) -> list[float]:
    """Predicted over real: the cost, the time to ready and the time to exact, unless it is free."""
    (said,) = db.submit(f"EXPLAIN {sql}").result().to_pylist()
    job = db.submit(sql, reuse=False)
    ready, exact = job.wait_ready().manifest, job.wait_exact().manifest
    times = said["seconds_to_ready"] / ready.elapsed, said["seconds_to_exact"] / exact.elapsed
    return [said["cost"] / exact.cost, *times] if exact.cost else []


@click.command()
@click.argument("data", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--schema", default="ads")
@click.option("--workers", default=16)
@click.option("--throttle", is_flag=True)
@click.option("--hundreds", default=3)
@click.option("--seed", default=1)
def main(data: Path, schema: str, workers: int, throttle: bool, hundreds: int, seed: int) -> None:
    with (
        foresum.LocalCluster(None, 1, workers, throttle) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        table = db.add_table("events", data)
        for number in range(hundreds):
            table.wait()
            arrivals = Drilldowns(100, None, seed=seed + number, schema=schema).arrivals()
            found = [each for arrival in arrivals if (each := ratios(db, arrival.sql))]
            near = ((np.array(found) >= 0.5) & (np.array(found) <= 2)).mean(axis=0)
            figures = zip(("cost", "ready", "exact"), near, np.median(found, axis=0), strict=True)
            said = (f"{name} {share:.0%} (median {middle:.2f})" for name, share, middle in figures)
            print(f"hundred {number + 1}, within a factor of two: {', '.join(said)}", flush=True)


if __name__ == "__main__":
    main()
