"""Writes a release's fixture of replicas that hold an ad log with samples, and lists in text.

    PYTHONPATH=RELEASE/src python -m tests.upgrade.make_events tests/upgrade/events-5.tar.xz

`one/worker-2` has drained, and is gone with its files. `truth` has the whole log. For a larger one,
set CHUNKS and ROWS.
"""

import os
import shutil
from pathlib import Path

import foresum
from foresum.bench.adlog import AdLog
from tests.upgrade.make import make
from tests.waiting import eventually

LOG = AdLog(int(os.environ.get("CHUNKS", "6")), int(os.environ.get("ROWS", "500")))
LISTS = {"fitting": "[1,2]", "unfitting": "[1,b]"}


def main():
    Path("truth").mkdir()
    with foresum.LocalCluster("one", workers=3, planners=1) as cluster:
        db, workers = foresum.connect(cluster.url), cluster.nodes[1:]
        for number in range(LOG.chunks):
            (folder := workers[number % 3].folder / "chunks/events").mkdir(0o777, True, True)
            LOG.write(folder, number)
            LOG.write(Path("truth"), number)
        db.add_table("events", "workers:events", copies=2).wait()
        for name, value in LISTS.items():
            for number, text in enumerate(["[10]", "[100]", value]):
                (folder := workers[number].folder / "chunks" / name).mkdir()
                (folder / f"{number}.csv").write_text(f'k,t\n{number},"{text}"\n')
            db.add_table(name, f"workers:{name}", types={"t": "INTEGER[]"}, copies=2, samples=False)
        db.drain(workers[2].name)
        eventually(lambda: not workers[2].is_running)
        count, stored = (LOG.chunks + 6) * 4 // 3, "worker-[01]/file-copies/*/*/.index"
        eventually(lambda: len(list(cluster.folder.glob(stored))) == count)
        eventually(lambda: not any(table["short_files"] for table in db.system("tables")))
        db.table("events").wait()
    shutil.rmtree(workers[2].folder)


if __name__ == "__main__":
    make(main)
