"""The differential test of second attempts: `python -m tests.differential.retried`.

The logs of `sharded` are asked queries whose state is reduced in many parts. A worker is killed
during each reduce, so its shards are read again in other tasks, and maybe by another path.
"""

import sys
import time
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import duckdb

import foresum
from foresum.model.config import Limits
from foresum.model.tuning import RollupTuning, StateTuning, Tuning
from tests.differential.compare import SECONDS
from tests.differential.logs import Asker, write_file
from tests.sql.messy import difference

FILES, WORKERS = 9, 4
KINDS = ("declined",) * 4 + ("totals", "top")
TUNING = Tuning(
    state=StateTuning(task_bytes=5000, sent_pairs=0),
    rollups=RollupTuning(least_sharded_rows=0, total_budget=1000, budget=0, key_budget=0),
)


def _is_reducing(job: foresum.Job) -> bool:
    """Waits until it is, or has ended."""
    while job.refresh().state == "running":
        if any("counting values" in event.text for event in job.log()):
            return True
        time.sleep(0.005)
    return False


def run_round(seed: int, queries: int) -> Iterator[tuple[str, bool, str]]:
    """Gives each query, whether it lost a worker, and any complaint."""
    asker, duck = Asker(seed, KINDS), duckdb.connect(config={"threads": 1})
    options = {"planners": 1, "tuning": TUNING, "limits": Limits(lookup_mb=1)}
    with (
        TemporaryDirectory() as folder,
        foresum.LocalCluster(workers=WORKERS, **options) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        for number in range(FILES):
            write_file(Path(folder), number, seed)
        duck.execute(f"CREATE TABLE shown AS FROM '{folder}/shown/*.parquet'")
        table = db.add_table("shown", Path(folder, "shown"), seed=seed)
        workers = [node for node in cluster.nodes if node.role == "worker"]
        for _ in range(queries):
            table.wait()
            job = db.submit(sql := asker.query().sql, reuse=False)
            victim, pause = asker.pick(*workers), asker.rng.uniform(0.02, 0.2)
            if is_hit := _is_reducing(job):
                time.sleep(pause)
                victim.kill()
            try:
                complaint = difference(job.result(SECONDS), duck.sql(sql).to_arrow_table(), True)
            except foresum.Error as error:
                complaint = repr(error)
                job.cancel()
            yield sql, is_hit, complaint
            if is_hit:
                victim.start()
                cluster.wait()


@click.command(context_settings={"show_default": True})
@click.option("--queries", default=30)
@click.option("--seed", default=0)
def main(queries: int, seed: int) -> None:
    hit = wrong = 0
    for asked, (sql, is_hit, complaint) in enumerate(run_round(seed, queries), 1):
        hit, wrong = hit + is_hit, wrong + bool(complaint)
        if complaint:
            click.echo(f"seed {seed}: {sql}\n    {complaint[:400]}")
        click.echo(f"{asked} asked, {hit} lost a worker, {wrong} wrong", err=True)
    sys.exit(wrong > 0 or not hit)


if __name__ == "__main__":
    main()
