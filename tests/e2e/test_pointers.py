"""A narrow question is ready from a few row groups, on a disk and in S3, and can be verified."""

import shutil
from contextlib import ExitStack

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from benchmarks.rig.seaweed import environment, put, seaweed
from foresum.model.tuning import CellTuning, PlannerTuning, Tuning
from tests.waiting import eventually

FILES, GROUPS, GROUP_ROWS = 4, 256, 1000
HAS_S3 = bool(shutil.which("weed"))
SQL = "SELECT kind_id, count(*) AS n, avg(price) AS mean FROM {} WHERE code_id % 37 = 1 GROUP BY 1"


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """It has columns with the names that the product's own queries use."""
    folder, rows = tmp_path_factory.mktemp("events"), GROUPS * GROUP_ROWS
    for number in range(FILES):
        chance = np.random.default_rng(number)
        columns = {f"{name}_id": chance.integers(0, 2**62, rows) for name in ("code", *"abcd")}
        columns |= {"kind_id": chance.integers(0, 2, rows), "price": chance.integers(50, 99, rows)}
        columns |= {name: np.zeros(rows, np.int8) for name in ("_pack", "_aim", "pull")}
        path = folder / f"{number}.parquet"
        pq.write_table(pa.table(columns), path, row_group_size=GROUP_ROWS, use_dictionary=False)
    return folder


@pytest.fixture(scope="module")
def db(folder, tmp_path_factory):
    with ExitStack() as stack:
        patch = stack.enter_context(pytest.MonkeyPatch.context())
        if HAS_S3:
            port, store = stack.enter_context(seaweed(tmp_path_factory.mktemp("s3")))
            patch.delenv("AWS_SESSION_TOKEN", raising=False)
            for name, value in environment(port).items():
                patch.setenv(name, value)
            for path in folder.iterdir():
                put(store, f"s3://logs/events/{path.name}", path.read_bytes())
        cluster = stack.enter_context(foresum.LocalCluster(workers=2, planners=1))
        yield stack.enter_context(foresum.connect(cluster.url))


@pytest.mark.parametrize("place", ["disk", *["s3"] * HAS_S3])
def test_a_narrow_question_is_ready_from_the_row_groups_that_it_lists(db, folder, place):
    source = folder if place == "disk" else "s3://logs/events"
    db.add_table(place, source, seed=3, rollups=False).wait()
    sql = SQL.format(place).replace("% 37", "% 37 + _pack + _aim + pull")
    job = db.submit(sql, error=0.1, seed=1)
    ready = next(each for each in job.snapshots() if each.ready)
    read = ready.row_groups
    assert not ready.chunks.scanned and len(ready.chunks.sampled) == FILES
    assert sorted(read) == sorted(ready.chunks.sampled)
    assert 0 < sum(map(len, read.values())) < FILES * GROUPS / 3
    assert not job.verify(ready.version)
    for kind, *truths in duckdb.sql(SQL.format(f"'{folder}/*.parquet'")).fetchall():
        row = ready.values["kind_id"].to_pylist().index(kind)
        for name, truth in zip(("n", "mean"), truths, strict=True):
            assert ready.low[name][row].as_py() <= truth <= ready.high[name][row].as_py()


def test_a_worker_that_dies_during_a_wave_through_cells_changes_no_estimate(folder):
    def ask():
        return db.submit(SQL.format("t"), error=0.1, seed=1, reuse=False, stop_when_ready=True)

    def ready(job):
        last = list(job.snapshots())[-1]
        assert last.ready and last.row_groups and not job.verify(last.version)
        return last.row_groups, last.values.sort_by("kind_id")["n"].to_pylist()

    tuning = Tuning(
        PlannerTuning(few_senders=2, job_rows=20), cells=CellTuning(2, 2, member_rows=9)
    )
    with foresum.LocalCluster(workers=5, planners=1, tuning=tuning) as cluster:
        db = foresum.connect(cluster.url)
        db.add_table("t", folder, seed=3, rollups=False).wait()
        row_groups, counts = ready(ask())
        for node in [node for node in cluster.nodes if node.machine][:2]:
            job = ask()
            eventually(lambda job=job: any("by pointers" in event.text for event in job.log()))
            node.kill()
            assert ready(job) == (row_groups, pytest.approx(counts, rel=1e-9))
            node.start()
            db.table("t").wait()
