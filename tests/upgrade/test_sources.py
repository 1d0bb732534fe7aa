"""A release's tables of each kind of source open whole. `make_sources.py` has the fixture."""

import json
import shutil
from pathlib import Path

import pytest

import foresum
from foresum.cluster import operate
from tests.upgrade.make import TOTALS, facts
from tests.upgrade.make_sources import LAID_OUT, SHARED, SOURCES, plain, state
from tests.waiting import eventually

pytestmark = [
    pytest.mark.parametrize("release", ["sources-4", "sources-5", "sources-6"], indirect=True),
    pytest.mark.filterwarnings("ignore:.*(new version|may differ)"),  # the files were unpacked anew
]


def check_whole(db):
    before = json.loads(Path("one.json").read_text())
    running, jobs, tables = (before.pop(key) for key in ("running", "jobs", "tables"))
    assert jobs.pop(running)["state"] == "running"
    assert plain(db.job(running).result(60).to_pylist()) == before["answers"]["long_log"]
    after = facts(db)
    del after["jobs"][running]
    assert after == {"jobs": jobs, "tables": tables}
    assert state(db, stale=["pinned_log"]) == before
    laid_out = next(job["snapshots"][-1][2] for job in jobs.values() if job["sql"] == LAID_OUT)
    assert plain(db.submit(LAID_OUT, reuse=False).result(60).to_pylist()) == laid_out

    for source in SOURCES:
        assert not db.table(source.partition(".")[0]).refresh().info.stale
    assert state(db) == before
    return before["answers"]


def test_the_folder():
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        answers = check_whole(db := foresum.connect(cluster.url))

        def totals(table):
            return plain(db.submit(TOTALS.format(table), reuse=False).result(60).to_pylist())

        for name in ("log", "long_log"):
            with (SHARED / f"{name}.csv").open("a") as log:
                log.write("d,5\n")
        new = {"k": "d", "x": "5", "n": 1}
        eventually(lambda: all(totals(n) == [*answers[n], new] for n in ("log", "long_log")))


def test_the_backup():
    for worker in ("worker-0", "worker-1"):
        shutil.copytree(f"one/{worker}/chunks", f"new/{worker}/chunks")
    with foresum.LocalCluster("new", workers=2, planners=1) as cluster:
        operate.restore(cluster.config, Path("one.tar"))
        check_whole(foresum.connect(cluster.url))
