"""Writes a release's second fixture: one cluster with a table of each kind of source.

    PYTHONPATH=RELEASE/src python -m tests.upgrade.make_sources tests/upgrade/sources-4.tar.xz

It holds `shared/` (the tables' files), `one/` (the cluster's folder), `one.tar` (its backup) and
`one.json` (`state`, just before it stopped). The job `running` needs a worker that was killed.
`one/worker-2` was forgotten, and still has a file that a purge has erased.
"""

import gzip
import json
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

import foresum
from foresum.cluster import operate
from tests.upgrade.make import TOTALS, facts, make

SHARED = Path("/proc/self/cwd/shared")
LINES = "k,x\na,1\nb,2\n"
LONG_LINE = f"{'a' * 1000},3\n"
SOURCES = {
    "parts": {},
    "plain.csv.gz": {},
    "unended.csv": {},
    "stated.csv": {"header": False, "columns": ["k", "x"], "separator": "|", "decimal": ","},
    "nested.jsonl": {},
    "log.csv": {},
    "long_log.csv": {},
    "pinned_log.csv": {"pinned": True},
    "delta": {},
    "iceberg": {},
    "people": {"private": True, "refresh_every": 3600},
    "large": {},
}
LAID_OUT = "SELECT k, sum(least(x, 7)) AS x FROM large WHERE y = 3 GROUP BY k ORDER BY k"
STAGED = "SELECT k, x / (SELECT sum(x) FROM parts) AS share FROM delta ORDER BY k"
SCANNED = TOTALS.format("long_log WHERE sin(x) < 2")
PURGED = ("people", "own", "dropped")


def state(db, stale=()):
    """What must be the same in every later release. Only the tables in `stale` may be so."""
    tables = db.tables()
    answers = {}
    for name in (table.name for table in tables):
        job = db.submit(TOTALS.format(name), reuse=False)
        answers[name] = job.wait_exact(60).values if name in stale else job.result(60)
    found = {
        "answers": {name: rows.to_pylist() for name, rows in answers.items()},
        "options": {t.name: [t.info.pinned, t.info.private, t.info.readers] for t in tables},
        "purges": {name: db.last_purge(name).began for name in PURGED},
    }
    return plain(found)


def plain(value):
    return json.loads(json.dumps(value, default=str))


def rows(*numbers):
    return pa.table({"k": ["ab"[n % 2] for n in numbers], "x": numbers})


def write(path, table, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path, **options)


def write_sources():
    write(SHARED / "parts/day=2024-01-01/month=01/0.parquet", rows(1, 2))
    write(SHARED / "parts/day=2024-12-01/month=12/0.parquet", rows(3, 4))
    for number in range(2):
        write(SHARED / f"people/{number}.parquet", rows(number))
        n = np.arange(number << 20, (number + 1) << 20)
        large = pa.table({"k": n % 3, "x": n % 17, "y": n % 5})
        write(SHARED / f"large/{number}.parquet", large, compression="none", use_dictionary=False)
    for worker, numbers in enumerate([(0, 2), (1,), (0, 2)]):
        for number in numbers:
            write(Path(f"one/worker-{worker}/chunks/own/{number}.parquet"), rows(number))
    (SHARED / "plain.csv.gz").write_bytes(gzip.compress(LINES.encode()))
    (SHARED / "unended.csv").write_text(LINES.strip())
    (SHARED / "stated.csv").write_text("a|1,5\nb|2,25\n")
    (SHARED / "nested.jsonl").write_text('{"k": "a", "x": 1, "geo": {"city": "Oslo"}}\n')
    for name in ("log", "pinned_log"):
        (SHARED / f"{name}.csv").write_text(LINES)
    (SHARED / "long_log.csv").write_text(LINES + LONG_LINE * 9000)  # it is known by its ends
    for number in range(3):
        write_deltalake("shared/delta", rows(number), mode="append", partition_by=["k"])
    DeltaTable("shared/delta").delete("x = 0")
    catalog = SqlCatalog("lake", uri="sqlite:///:memory:")
    catalog.create_namespace("n")
    lake = catalog.create_table("n.t", rows(0).schema, location=f"file://{SHARED}/iceberg")
    lake.append(rows(1, 2, 3))
    lake.delete("x = 3")
    (SHARED / "iceberg/metadata/version-hint.text").write_text(Path(lake.metadata_location).name)


def fill(cluster, db):
    for source, options in SOURCES.items():
        db.add_table(source.partition(".")[0], f"{SHARED}/{source}", seed=1, **options).wait()
    for name in ("log", "long_log", "pinned_log") * 2:
        with (SHARED / f"{name}.csv").open("a") as log:
            log.write("c,4\n")
        db.table(name).refresh().wait()
    sizes = pa.DictionaryArray.from_arrays([1, 0], ["small", "large"], ordered=True)
    db.upload("ordered", pa.table({"k": sizes, "x": [1, 2]}))
    db.upload("dropped", rows(1)).drop()
    db.add_table("own", "workers:own", samples=False)
    cluster.nodes[-1].kill()
    time.sleep(3)
    db.table("own").refresh(forget_absent=True)
    for erased in (SHARED / "people/1.parquet", Path("one/worker-0/chunks/own/2.parquet")):
        erased.unlink()
    for name in PURGED:
        db.purge(name)
    db.grant("people", "ann", columns=["k"])
    for sql in (
        "CREATE TABLE made AS FROM people",
        "CREATE VIEW firsts AS FROM parts WHERE k = 'a'",
        "CREATE VIEW twice AS SELECT k, 2 * x AS x FROM firsts",
        STAGED,
        *[LAID_OUT] * 3,
    ):
        db.submit(sql, reuse=False).result()
    for name in ("people", "large"):
        db.table(name).wait()


def main():
    write_sources()
    time.sleep(2)
    cluster = foresum.LocalCluster("one", workers=3, planners=1)
    with cluster, foresum.connect(cluster.url) as db:
        fill(cluster, db)
        before = state(db)
        for worker in cluster.nodes[1:]:
            worker.kill()
        before["running"] = db.submit(SCANNED, reuse=False).id
        time.sleep(3)
        Path("one.json").write_text(json.dumps(before | facts(db)))
        operate.backup(cluster.config, Path("one.tar"))


if __name__ == "__main__":
    make(main)
