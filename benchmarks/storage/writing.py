"""Times `CREATE TABLE AS` against `COPY`, and a day's INSERT and DELETE as its table grows tenfold.

python -m benchmarks.storage.writing DATA SCRATCH --workers 16
"""

import shutil
import time
from pathlib import Path
from statistics import median

import click

import foresum

DAY = "SELECT {} AS day, * FROM events WHERE hash(auction_id) % {} = 0"


@click.command()
@click.argument("data", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.argument("scratch", type=click.Path(resolve_path=True, path_type=Path))
@click.option("--workers", default=16)
@click.option("--share", default=100, help="A day has one in so many of the rows.")
def main(data: Path, scratch: Path, workers: int, share: int) -> None:
    def timed(sql: str) -> float:
        began = time.monotonic()
        db.submit(sql).result()
        return time.monotonic() - began

    def digest(rows: str) -> object:
        return db.submit(f"SELECT count(*), sum(hash(COLUMNS(*))) FROM {rows}").result().to_pylist()

    (outputs := scratch / "outputs").mkdir(parents=True)
    with (
        foresum.LocalCluster(scratch / "cluster", 3, workers, outputs=[outputs]) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", data, samples=False)
        truth, times = digest("events"), {}
        for name in "warm", "copy":
            times[name] = timed(f"COPY events TO '{outputs / name}'")
            shutil.rmtree(outputs / name)
        for name, using in ("stated", "USING iceberg"), ("unstated", ""):
            times[name] = timed(f"CREATE TABLE saved {using} AS FROM events")
            size = db.table("saved").alter(samples=False).info.bytes
            assert digest("saved") == truth
            timed("DROP TABLE saved")
        print(f"{size / 1e9:.1f} GB:", *(f"{name} {each:.1f} s" for name, each in times.items()))
        timed(f"CREATE TABLE today USING iceberg AS {DAY.format(0, share)}")
        timed("CREATE TABLE daily USING iceberg AS FROM today")
        day = "INSERT INTO daily SELECT * REPLACE ({} AS day) FROM today"
        for first, last in (1, 4), (4, 40):
            for number in range(first, last):
                timed(day.format(number))
            pairs = []
            for _ in range(5):
                db.table("daily").wait()
                pairs.append((timed(day.format(99)), timed("DELETE FROM daily WHERE day = 99")))
            adding, deleting = map(median, zip(*pairs, strict=True))
            info = db.table("daily").info
            assert info.rows == last * db.table("today").info.rows
            print(
                f"{last} days, {info.chunks} files, {info.bytes / 1e9:.2f} GB: "
                f"INSERT {adding:.2f} s, DELETE {deleting:.2f} s"
            )
    shutil.rmtree(scratch)
    print(f"unstated {times['unstated'] / times['copy']:.2f}")
    print(f"against COPY: {times['stated'] / times['copy']:.2f}")


if __name__ == "__main__":
    main()
