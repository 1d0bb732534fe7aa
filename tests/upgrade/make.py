"""Writes the fixture of a release: what its clusters leave on disk, and what they answered.

    PYTHONPATH=RELEASE/src python tests/upgrade/make.py tests/upgrade/format-4.tar.xz

It holds `shared/` (tables' files), `one/` and `three/` (cluster folders, by their number of
coordinators), and for each a `.tar` (a backup) and a `.json` (`facts`, just before it stopped).
`misread/` is the folder of a cluster with the tables of `MISREAD`, or those that the release took.
Shared files are named through /proc/self/cwd, so that the fixture works wherever it is unpacked.
"""

import json
import os
import struct
import sys
import tarfile
import tempfile
import time
from contextlib import suppress
from inspect import signature
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from foresum.cluster import operate

PORT = 9_300
"""etcd's members know each other by their ports. These lie below those that tests are dealt."""
ROWS = 60_000
"""Enough to have samples."""
TOTALS = "SELECT k, sum(x) AS x, count(*) AS n FROM {} GROUP BY k ORDER BY k"
MADE = f"CREATE TABLE made AS {TOTALS.format('own')}"
JOINED = "SELECT label, sum(x) AS x FROM events JOIN labels USING (k) GROUP BY 1 ORDER BY 1"
MISREAD = {"hidden": "hidden.parquet", "headless": "headless.csv", "shadowed": "shadowed"}


def facts(db):
    tables = {t.name: [t.info.source, t.info.chunks, t.info.rows, t.columns()] for t in db.tables()}
    jobs = {}
    for job in db.jobs():
        progress = job.refresh()
        snapshots = [job.snapshot(version) for version in range(1, progress.version + 1)]
        jobs[job.id] = {
            "sql": job.request.sql,
            "state": progress.state,
            "snapshots": [
                [s.exact, s.chunks.scanned, *(t.to_pylist() for t in (s.values, s.low, s.high))]
                for s in snapshots
            ],
        }
    return json.loads(json.dumps({"tables": tables, "jobs": jobs}, default=str))


def write_chunk(folder, number):
    folder.mkdir(parents=True, exist_ok=True)
    rows = range(number * ROWS // 4, (number + 1) * ROWS // 4)
    table = pa.table({"k": ["abc"[n % 3] for n in rows], "x": [n % 17 for n in rows]})
    pq.write_table(table, folder / f"{number}.parquet", compression="none", use_dictionary=False)


def fill(cluster, db):
    db.add_table("events", "/proc/self/cwd/shared/events", seed=1).wait()
    db.add_table("notes", "/proc/self/cwd/shared/notes.csv", samples=False)
    scanned = {"rollups": False} if "rollups" in signature(db.add_table).parameters else {}
    db.add_table("own", "workers:own", seed=1, **scanned).wait()
    db.upload("labels", pa.table({"k": ["a", "b", "c"], "label": ["first", "other", "other"]}))
    for sql in (TOTALS.format("events"), TOTALS.format("notes"), JOINED):
        db.submit(sql).result()
    db.submit("SELECT sum(x) * ? AS x FROM events WHERE k = ?", params=[2, "a"]).result()
    if has_statements := hasattr(db, "purge"):
        db.submit("CREATE VIEW firsts AS FROM events WHERE k = 'a'").result()
        db.upload("erased", pa.table({"x": [1]}))
        db.purge("erased")
    cluster.nodes[-1].kill()  # the only holder of some chunks, so jobs over them cannot end
    running, cancelled = (db.submit(TOTALS.format("own"), reuse=False) for _ in range(2))
    for job in (running, cancelled):
        next(job.snapshots())
    cancelled.cancel()
    if has_statements:
        db.submit(MADE, reuse=False)
    time.sleep(3)


def add_misread():
    """A minimum above the maximum, a CSV with no header, and a folder at odds with a column."""
    pq.write_table(pa.table({"x": [1000, 3000]}), hidden := Path("shared/hidden.parquet"))
    data = hidden.read_bytes()
    start = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    footer = data[start:].replace(struct.pack("<q", 1000), struct.pack("<q", 5000))
    hidden.write_bytes(data[:start] + footer)
    Path("shared/headless.csv").write_text("ann,1\nbob,2\ncy,3\n")
    write_chunk(Path("shared/shadowed/k=z"), 0)
    with foresum.LocalCluster("misread", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        for name, source in MISREAD.items():
            with suppress(foresum.TableError):
                db.add_table(name, f"/proc/self/cwd/shared/{source}", seed=1).wait()
        db.submit(TOTALS.format("shadowed")).result()


def main():
    for number in range(4):
        write_chunk(Path("shared/events"), number)
    Path("shared/notes.csv").write_text("k;x;day\na;1;2024-01-01\nb;2;2024-01-02\n")
    for name, size, port in (("one", 1, None), ("three", 3, PORT)):
        for number in range(4):
            write_chunk(Path(f"{name}/worker-{number % 2}/chunks/own"), number)
        cluster = foresum.LocalCluster(name, size, workers=2, planners=1, port=port)
        with cluster, foresum.connect(cluster.url) as db:
            fill(cluster, db)
            Path(f"{name}.json").write_text(json.dumps(facts(db)))
            operate.backup(cluster.config, Path(f"{name}.tar"))
    add_misread()


def pack(target):
    for path in Path().rglob("*"):
        if path.name == "node.log" or path.suffix == ".tmp":
            path.unlink()
        elif path.suffix == ".wal":  # etcd sets 64 MB aside
            path.write_bytes(path.read_bytes().rstrip(b"\0") + bytes(4096))
    with tarfile.open(target, "w:xz") as tar:
        for path in sorted(Path().iterdir()):
            tar.add(path)


def make(write):
    """Runs `write` in an empty folder, and packs that into the file which the command names."""
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        write()
        pack(target)


if __name__ == "__main__":
    make(main)
