"""Writes a release's fixture of replicas: a cluster in which they are some files' only copies.

    PYTHONPATH=RELEASE/src python -m tests.upgrade.make_replicas tests/upgrade/replicas-5.tar.xz

`one/worker-2` has drained, and is gone with its files. They have a map, which a later release
would inspect again.
"""

import shutil

import pyarrow as pa

import foresum
from tests.tables.rig import write
from tests.upgrade.make import make
from tests.waiting import eventually


def main():
    with foresum.LocalCluster("one", workers=3, planners=1) as cluster:
        db, leaver = foresum.connect(cluster.url), cluster.nodes[-1]
        for number, worker in enumerate(cluster.nodes[1:]):
            columns = {"x": [10**number], "m": pa.array([[("k", 1)]], pa.map_("string", "int64"))}
            write(worker.folder / f"chunks/logs/{number}.parquet", columns)
        db.add_table("logs", "workers:logs", copies=2, samples=False)
        db.drain(leaver.name)
        eventually(lambda: not leaver.is_running)
        eventually(
            lambda: len(list(cluster.folder.glob("worker-[01]/file-copies/*/*/.index"))) == 4
        )
        eventually(lambda: not db.system("tables")[0]["short_files"])
    shutil.rmtree(leaver.folder)


if __name__ == "__main__":
    make(main)
