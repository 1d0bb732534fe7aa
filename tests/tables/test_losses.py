"""Which table a job moves, and when, after it has failed on a file."""

import shutil
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from pyroaring import BitMap

import foresum
from foresum.coordinator.jobs.version_moves import MOST_MOVES, Moves
from foresum.model.config import Limits
from foresum.model.job import Job, Request
from foresum.model.messages.control import Loss
from foresum.model.table import Chunk
from foresum.planner.scans.sweep import RACING_MOVES, Sweep
from tests.tables.rig import write
from tests.tables.test_moving import ROWS, db, doomed, last_worker_down, name
from tests.waiting import eventually

__all__ = ["db", "doomed", "name"]
pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|new version)")
COUNT = "SELECT count(*) FROM {} WHERE x % 2 < 2"


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=3, planners=1, limits=Limits(lookup_mb=2)) as cluster:
        yield cluster


def only(job):
    return job.result(90)[0][0].as_py()


def test_only_the_table_that_lost_the_file_moves(cluster, db, name, doomed, tmp_path):
    for number in range(8):
        write(tmp_path / f"{number}.parquet", {"x": np.random.default_rng(number).random(10**6)})
    growing = db.add_table(f"{name}_more", tmp_path, samples=False)
    db.add_table(name, f"workers:{name}", samples=False)
    sql = f"SELECT ({COUNT.format(growing.name)}) + ({COUNT.format(name)})"
    with last_worker_down(cluster, db):
        job = db.submit(sql)
        assert job.compiled().job.others
        eventually(lambda: job.refresh().version)  # until then, it may take any newer version
        write(tmp_path / "8.parquet", {"x": [0.5]})
        growing.refresh()
        doomed.unlink()
    assert only(job) == 8 * 10**6 + 5 * ROWS


@pytest.mark.parametrize("kept", [0, 100])
def test_a_job_waits_for_a_file_that_is_half_rewritten(cluster, db, name, doomed, kept):
    db.add_table(name, f"workers:{name}", samples=False)
    with last_worker_down(cluster, db):
        job = db.submit(COUNT.format(name))
        eventually(lambda: job.refresh().version)
        doomed.write_bytes(doomed.read_bytes()[:kept])
    eventually(lambda: any("0.parquet" in event.text for event in job.log()))
    with pytest.raises(foresum.Unavailable, match="still running"):
        job.result(2)
    write(doomed, {"day": [0], "x": [7]})
    assert only(job) == 5 * ROWS + 1


def test_a_file_that_stays_unreadable_fails_the_job_by_its_name(cluster, db, name, doomed):
    db.add_table(name, f"workers:{name}", samples=False)
    with last_worker_down(cluster, db):
        job = db.submit(COUNT.format(name))
        doomed.write_bytes(b"no table")
    with pytest.raises(foresum.JobStopped, match=r"0\.parquet"):
        job.result(120)


def test_a_job_fails_by_a_file_whose_source_is_empty_or_cannot_be_listed(
    cluster, db, name, doomed, tmp_path
):
    """Such a table stays as it was. The jobs wait side by side."""
    write(tmp_path / "t/0.parquet", {"x": [1, 2]})
    doomed.parent.symlink_to(doomed.parent.rename(tmp_path / "disk"))
    tables = [
        db.add_table(name, f"workers:{name}", samples=False),
        db.add_table(f"{name}_shared", tmp_path / "t", samples=False),
    ]
    for folder in "t", "disk":
        shutil.rmtree(tmp_path / folder)
    for job in [db.submit(COUNT.format(table.name), reuse=False) for table in 3 * tables]:
        with pytest.raises(foresum.JobStopped, match=r"\.parquet: it is missing"):
            job.result(60)


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_job_outlives_a_file_that_is_written_again_during_its_scan(
    db, name, tmp_path, is_in_place
):
    data = write(path := tmp_path / "a.parquet", {"x": np.arange(10**6)}).read_bytes()
    db.add_table(name, tmp_path, samples=False)
    job = db.submit(f"SELECT count(*) FROM {name} WHERE md5(repeat(x::VARCHAR, 30)) > ''")

    def has_met_a_change():
        (draft := path if is_in_place else tmp_path / ".draft").write_bytes(data)
        draft.rename(path)
        return job.refresh().state != "running" or job.compiled().job.moves

    eventually(has_met_a_change)
    assert only(job) == 10**6


def test_a_window_over_a_small_table_moves_to_its_new_rows(db, name, tmp_path):
    for number in range(8):
        write(tmp_path / f"{number}.parquet", {"x": np.random.default_rng(number).random(10**4)})
    table = db.add_table(name, tmp_path, samples=False)
    sql = f"SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY x) AS n FROM {name})"
    for number in range(6):
        table.refresh()
        job = db.submit(sql, reuse=False)
        (tmp_path / f"{number}.parquet").unlink()
        assert only(job) in {(8 - number) * 10**4, (7 - number) * 10**4}


def test_a_job_that_keeps_losing_files_scans_the_oldest_first():
    context, scans = Mock(), Mock(waiting=BitMap([0, 1, 2]))
    context.source.table.chunks = [
        Chunk(n, "", "", 0, (), (age,)) for n, age in enumerate([7, 9, 3])
    ]
    for moves, order in (0, [0, 1, 2]), (RACING_MOVES, [2, 0, 1]):
        context.source.job.moves = moves
        assert Sweep(context, scans, Mock(), Mock(), Mock())._order() == order


def test_a_job_whose_earlier_bounds_lose_their_rows_says_that_it_moved(cluster, db, name, doomed):
    db.add_table(name, f"workers:{name}", samples=False)
    with last_worker_down(cluster, db):
        job = db.submit(COUNT.format(name))
        eventually(lambda: job.refresh().version and len(job.snapshot().chunks.scanned) == 4)
        first = job.snapshot()
        for path in [doomed, *(cluster.nodes[1].folder / "chunks" / name).glob("[234].parquet")]:
            path.unlink()
    assert only(job) == 2 * ROWS < first.low[0][0].as_py()
    assert job.snapshot().moves > first.moves


async def test_a_job_that_cannot_keep_ahead_of_a_deletion_waits_for_its_end():
    job = Job("j", "ann", 0.0, Request(""), "old", None, moves=100)
    following = Mock(has_lost=Mock(side_effect=[True, True, False]))
    moves = Moves(Mock(), following, Mock(is_elsewhere=AsyncMock(return_value=False)))
    moves._await_change, moves._move = AsyncMock(return_value=True), AsyncMock(return_value=True)
    assert await moves.after_loss(job, 1, Loss("old", 0), {})
    assert (following.has_lost.call_count, moves._move.call_count) == (3, 1)


async def test_a_job_ends_if_files_go_faster_than_it_can_ever_read_them():
    job = Job("j", "ann", 0.0, Request(""), "old", None, moves=MOST_MOVES)
    moves = Moves(Mock(), Mock(), Mock(is_elsewhere=AsyncMock(return_value=False)))
    moves._await_change = moves._move = AsyncMock(return_value=True)
    assert not await moves.after_loss(job, 1, Loss("old", 0), {})
