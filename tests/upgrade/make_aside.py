"""Writes a release's fixture of files that have only replicas, in each state that they can be in.

    PYTHONPATH=RELEASE/src python -m tests.upgrade.make_aside tests/upgrade/aside-6.tar.xz

Each table of `TABLES` has three files, whose `x` sum to 111. `one/worker-2` has drained, and is
gone with the third file of each. `dropped` was then dropped, so that file's replicas are set aside.
The first file of `doubted` has vanished with its folder, and the table is stale. `one.tar` is a
backup from just before the cluster stopped.
"""

import gzip
import shutil
from pathlib import Path

import foresum
from foresum.cluster import operate
from tests.tables.rig import write
from tests.upgrade.make import make
from tests.waiting import eventually

TABLES = {"logs": {}, "packed": {}, "pinned": {"pinned": True}, "dropped": {}, "doubted": {}}


def write_files(data, number):
    for name in TABLES.keys() - {"packed"}:
        write(data / f"{name}/{number}.parquet", {"x": [10**number]})
    (data / "packed").mkdir()
    (data / f"packed/{number}.csv.gz").write_bytes(gzip.compress(b"k,x\na,%d\n" % 10**number))


def is_repaired(db):
    return not any(table["short_files"] for table in db.system("tables"))


def main():
    with foresum.LocalCluster("one", workers=3, planners=1) as cluster:
        db, leaver = foresum.connect(cluster.url), cluster.nodes[-1]
        for number, worker in enumerate(cluster.nodes[1:]):
            write_files(worker.folder / "chunks", number)
        for name, options in TABLES.items():
            db.add_table(name, f"workers:{name}", copies=2, samples=False, **options)
        db.drain(leaver.name)
        eventually(lambda: not leaver.is_running)
        replicas = "worker-[01]/file-copies/all/*/.label"
        eventually(lambda: len(list(cluster.folder.glob(replicas))) == 4 * len(TABLES))
        eventually(lambda: is_repaired(db))
        db.table("dropped").drop()
        Path("one/worker-0/chunks/doubted").rename("away")
        Path("one/worker-0/chunks/doubted").mkdir()
        eventually(lambda: "may have been deleted" in (db.table("doubted").info.stale or ""))
        operate.backup(cluster.config, Path("one.tar"))
    shutil.rmtree(leaver.folder)
    shutil.rmtree("away")


if __name__ == "__main__":
    make(main)
