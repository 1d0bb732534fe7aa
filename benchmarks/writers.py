"""Many clients insert single rows into one table: `python -m benchmarks.writers --help`.

Each line is one number of clients on a new table. Every acknowledged row must be there once.
"""

import json
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

import foresum

CROWD = 100


def measure(url: str, using: str, clients: int, rows: int, before: int) -> dict[str, object]:
    def insert(number: int) -> float:
        began = time.monotonic()
        try:
            db.submit(f"INSERT INTO t VALUES ({number})").result(600)
        except foresum.Error as error:
            failed[str(error)] += 1
        return time.monotonic() - began

    failed = Counter[str]()
    with foresum.connect(url) as db, ThreadPoolExecutor(clients) as threads:
        db.submit(f"CREATE OR REPLACE TABLE t (i BIGINT) {using}").result()
        with ThreadPoolExecutor(CROWD) as crowd:
            list(crowd.map(insert, range(-before, 0)))
        began = time.monotonic()
        seconds = list(threads.map(insert, range(rows)))
        took = time.monotonic() - began
        found = db.submit("SELECT count(*) AS n, count(DISTINCT i) AS ids FROM t").result(600)
    return {
        "clients": clients,
        "rows a second": round(rows / took, 1),
        "median of the first 50": round(statistics.median(seconds[:50]), 3),
        "of the last 50": round(statistics.median(seconds[-50:]), 3),
        "slowest": round(max(seconds), 2),
        "failed": dict(failed),
        "is right": set(found.to_pylist()[0].values()) == {before + rows - failed.total()},
    }


@click.command(help=__doc__)
@click.option("--clients", multiple=True, default=(1, 100), show_default=True)
@click.option("--rows", default=300, show_default=True, help="In all, for each line.")
@click.option("--before", default=0, help="INSERTs that the table has had, and are not timed.")
@click.option("--coordinators", default=3, show_default=True)
@click.option("--lookup", is_flag=True, help="A lookup, in place of an Iceberg table.")
def main(clients: tuple[int, ...], rows: int, before: int, coordinators: int, lookup: bool) -> None:
    with tempfile.TemporaryDirectory() as folder:
        (outputs := Path(folder, "outputs")).mkdir()
        with foresum.LocalCluster(workers=2, coordinators=coordinators, outputs=[outputs]) as up:
            for count in clients:
                using = "" if lookup else "USING iceberg"
                click.echo(json.dumps(measure(up.url, using, count, rows, before)))


if __name__ == "__main__":
    main()
