"""Times `COPY ... TO` against DuckDB's on the same cores, and then once more with nodes killed.

python -m benchmarks.storage.unload DATA SCRATCH --workers 16
"""

import shutil
import time
from pathlib import Path

import click
import duckdb

import foresum


@click.command()
@click.argument("data", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.argument("scratch", type=click.Path(resolve_path=True, path_type=Path))
@click.option("--workers", default=16)
def main(data: Path, scratch: Path, workers: int) -> None:
    out, peer = scratch / "outputs/all", duckdb.connect(config={"threads": workers})
    out.parent.mkdir(parents=True, exist_ok=True)

    def digest(folder: Path) -> object:
        rows = f"read_parquet('{folder}/**/*.parquet', hive_partitioning = false)"
        return peer.sql(f"SELECT count(*), sum(hash(t)) FROM {rows} t").fetchall()

    def check(name: str, seconds: float) -> float:
        size = sum(file.stat().st_size for file in out.iterdir())
        assert digest(out) == truth, name
        print(f"{name}: {size / 1e9:.1f} GB in {seconds:.1f} s", flush=True)
        shutil.rmtree(out)
        return seconds

    truth, began = digest(data), time.monotonic()
    peer.sql(f"COPY (FROM '{data}/**/*.parquet') TO '{out}' (FORMAT parquet, PER_THREAD_OUTPUT)")
    theirs = check("DuckDB", time.monotonic() - began)
    with (
        foresum.LocalCluster(scratch / "cluster", 3, workers, outputs=[out.parent]) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("t", data, samples=False)
        ours = check("Foresum", db.submit(f"COPY t TO '{out}'").wait_exact().manifest.elapsed)
        job = db.submit(f"COPY t TO '{out}'")
        (owner,) = (node for node in cluster.nodes if node.name == job.progress.owner)
        for node in *cluster.nodes[-2:], owner:
            time.sleep(ours / 5)
            assert not out.exists()
            node.kill()
        check("with two workers and the owner killed", job.wait_exact().manifest.elapsed)
        time.sleep(15)
        assert not any(out.parent.iterdir())
    shutil.rmtree(scratch / "cluster")
    print(f"rate against DuckDB's: {theirs / ours:.2f}")


if __name__ == "__main__":
    main()
