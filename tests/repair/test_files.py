"""Lost copies of a table's files are made again, and go with their files."""

import os
import shutil
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

import foresum
from faults.decoding import files_with
from foresum.model.errors import Unavailable
from foresum.worker.sources.leaving import hand_over
from tests.repair import rig
from tests.tables.rig import write
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings(
    "ignore:.*(may differ from its files|waiting|new version|absent)"
)
cluster, pool = rig.cluster, rig.pool


def test_a_file_outlives_all_its_originals_until_it_is_written_anew_or_removed(pool):
    pool.put([0, 1], "day=1/large.parquet", x=np.ones(1_500_000, np.int64))
    pool.put([0, 1], "day=2/small.parquet", x=[7])
    table = pool.add()
    for worker in 0, 1:
        pool.lose(worker)
        pool.heal()
    assert pool.total() == 1_500_007 and pool.standing() == (0, 0, ["worker-0", "worker-1"])
    with pytest.raises(foresum.TableError, match="only the pool's copies are left"):
        pool.add(replace=True, forget_absent=True)
    table.refresh(forget_absent=True)

    def is_purged_but(*files):
        info = pool.db.last_purge(pool.name)
        return not info.working + info.absent and info.unseen_files == files

    large, small = f"{pool.name}/day=1/large.parquet", f"{pool.name}/day=2/small.parquet"
    assert not pool.db.purge(pool.name).is_clean and is_purged_but(large, small)
    table.alter(samples=True).wait()
    assert pool.total() == 1_500_007 and pool.keepers() == [2, 2, 3, 3]
    pool.put([2, 3], "day=2/small.parquet", x=[9])
    table.refresh(accept=small)
    eventually(lambda: is_purged_but(large))
    assert pool.total() == 1_500_009
    table.refresh(remove="**/*.parquet")
    eventually(lambda: pool.db.last_purge(pool.name).is_clean)
    assert pool.total() == 9
    eventually(lambda: not pool.keepers())


def test_a_job_is_verified_from_the_copies_that_were_made_after_it(pool):
    for day in range(12):
        pool.put([0], f"{day}.parquet", day=np.full(99, day), x=np.arange(99))
    table, lag = pool.add(), "x - lag(x) OVER (PARTITION BY day ORDER BY x)"
    jobs = [
        pool.db.submit(f"SELECT sum(d) FROM (SELECT {d} AS d FROM {pool.name})", reuse=False)
        for d in ("x", f"x - (SELECT max(x * 2) FROM {pool.name})", lag)
    ]
    assert [job.result(90)[0][0].as_py() for job in jobs] == [58_212, -174_636, 1176]
    pool.put([2, 3], "later.parquet", day=[7], x=[7])
    assert table.refresh().info.chunks == 13
    table.alter(copies=2)
    pool.heal()
    pool.lose(0)
    assert [job.verify() for job in jobs] == [[], [], []]


@pytest.mark.parametrize("copies", [2, 4])
def test_a_replica_that_rots_is_made_again_elsewhere_or_in_its_place(pool, copies):
    def contents():
        with suppress(FileNotFoundError, NotADirectoryError):
            return [(path / path.name).read_bytes() for n in range(4) for path in pool.replicas(n)]

    pool.put([0], x=np.ones(100_000, np.int64))
    pool.add(copies=copies)
    pool.heal()
    folder = next(pool.replicas(pool.keepers()[0]))
    with (folder / folder.name).open("r+b") as file:
        file.seek(100)
        file.write(b"rot")
    eventually(lambda: contents() == [pool.path(0).read_bytes()] * (copies - 1))
    assert pool.total() == 100_000


@pytest.mark.parametrize("phase", ["offered", "read", "written", "checked", "committed"])
def test_a_worker_dies_in_each_phase_of_a_repair(pool, phase):
    pool.put([0, 1], x=np.ones(1_500_000, np.int64))
    (trigger := Path(os.environ["PHASES"], phase)).touch()
    pool.add(copies=3)

    def is_whole():
        assert pool.total() == 1_500_000
        short, _, absent = pool.standing()
        return absent and not short and not trigger.exists()

    eventually(is_whole)
    pool.start_all()
    eventually(lambda: len(pool.keepers()) == 1)
    pool.heal()
    pool.lose(0, 1, with_disk=False)
    assert pool.total() == 1_500_000


@pytest.mark.parametrize("how", ["deleted", "rewritten"])
def test_no_erased_row_comes_back_from_a_replica(pool, how):
    pool.put([0, 1], x=[1], who=["ann@erased.org"])
    pool.put([1], "b.parquet", x=[10], who=["bob"])
    pool.add()
    pool.lose(0)
    pool.heal()
    pool.lose(pool.keepers()[0], with_disk=False)
    pool.heal()
    pool.path(1).unlink() if how == "deleted" else pool.put([1], x=[0], who=["nobody"])
    assert len(pool.db.purge(pool.name).absent) == 2
    assert pool.total() == 10
    pool.start_all()
    eventually(lambda: pool.db.last_purge(pool.name).is_clean)
    assert files_with("ann@erased.org", pool.cluster.folder) == []
    assert pool.total() == 10


def test_a_drain_hands_over_the_files_that_have_no_other_copy(pool):
    for worker, file in (0, "alone.csv"), (0, "shared.csv"), (1, "shared.csv"):
        pool.path(worker).parent.mkdir(parents=True, exist_ok=True)
        pool.path(worker, file).write_text("x\n1\n")
    pool.add(copies=1, accept_duplicates=True)
    pool.db.drain("worker-0")
    eventually(lambda: not pool.workers[0].is_running)
    assert pool.total() == 2 and len(pool.keepers()) == 1
    pool.path(0, "alone.csv").unlink()
    pool.start_all()
    eventually(lambda: pool.total() == 1 and not pool.keepers())


def test_a_file_whose_last_replica_goes_with_its_disk_is_lost(pool):
    pool.put([0], x=[1])
    pool.put([1, 2, 3], "b.parquet", x=[10])
    table = pool.add(copies=1)
    pool.db.drain("worker-0")
    eventually(lambda: not pool.workers[0].is_running)
    pool.lose(*pool.keepers(), drained=[0])
    pool.start_all()
    eventually(lambda: "a.parquet is lost" in pool.db.table(pool.name).info.stale)
    assert pool.standing() == (1, 1, [])
    table.refresh(forget_absent=True)
    assert pool.total() == 10


def test_a_pinned_table_is_repaired_when_its_disks_are_replaced(pool):
    pool.put([0, 1], x=[1])
    table = pool.add(pinned=True)
    for worker in 0, 1:
        pool.workers[worker].kill()
        shutil.rmtree(pool.workers[worker].folder)
        pool.start_all()
        eventually(lambda worker=worker: len(pool.keepers()) > worker)
    eventually(lambda: not isinstance(outcome(table.refresh), foresum.TableError))
    assert pool.total() == 1


@pytest.mark.parametrize("returns", [False, True], ids=["absent", "emptied"])
def test_a_replica_that_its_table_has_yet_to_name_is_the_last_copy(pool, returns):
    """A pinned table lists a lost original until it is refreshed, and any other for a moment."""
    pool.put([0, 1], x=[1])
    table = pool.add(pinned=True)
    pool.lose(2, 3, with_disk=False)
    pool.lose(0)
    pool.workers[0].start()
    eventually(lambda: [path for path in pool.replicas(0) if not path.suffix])
    pool.lose(1)
    for worker in pool.workers[2 - returns :]:
        worker.start()

    def is_whole():
        outcome(table.refresh)
        assert pool.keepers()
        return pool.standing()[:2] == (0, 0) and outcome(pool.total) == 1

    eventually(is_whole)


def outcome(call):
    try:
        return call()
    except foresum.Error as error:
        return error


async def test_a_drain_outlasts_a_change_of_coordinators():
    replies = [Unavailable("it died"), True, Unavailable("another repairs"), True, None]
    host = Mock(ask_coordinator=AsyncMock(side_effect=replies))
    await hand_over(host, 60)
    assert host.ask_coordinator.call_count == len(replies)


def test_copies_is_refused_for_shared_storage(pool, tmp_path):
    table = pool.db.add_table(pool.name, write(tmp_path / "a.parquet", {"x": [1]}), samples=False)
    with pytest.raises(foresum.TableError, match="only for files on the workers' own disks"):
        table.alter(copies=2)
    with pytest.raises(foresum.Error, match="copies"):
        pool.add(copies=0, replace=True)


def test_an_absent_workers_disk_is_not_said_to_have_been_checked(pool):
    pool.put([0, 1], x=[1])
    table = pool.add()
    pool.lose(0, with_disk=False)
    left = time.time()
    for worker in 1, 2, 3:  # so that each of the others is seen to have been checked since
        pool.put([worker], f"{worker}.parquet", x=[worker + 1])
    eventually(lambda: pool.total() == 10)
    last = pool.db.submit(f"SELECT sum(x) FROM {table.name}", reuse=False).wait_exact(90)
    assert not last.stale
    assert last.checked < left


def test_a_job_that_moves_to_a_replica_keeps_what_it_has_counted(pool, recwarn):
    for number in range(6):
        pool.put([3], f"{number}.parquet", x=np.arange(1000))
    pool.put([0], "away.parquet", x=np.arange(1000))
    pool.add(copies=1, accept_duplicates=True)
    pool.lose(0, with_disk=False)
    job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", reuse=False)
    eventually(lambda: job.refresh().version and len(job.snapshot().chunks.scanned) == 6)
    pool.lose(3, with_disk=False)  # so that none of those chunks can be counted again
    pool.path(1).parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(pool.path(0, "away.parquet"), pool.path(1, ".draft"))
    pool.path(1, ".draft").rename(pool.path(1, "away.parquet"))
    last = job.wait_exact(60)
    assert (last.moves, last.values[0][0].as_py()) == (0, 7 * 499_500)
    assert not [each for each in recwarn if "void" in str(each.message)]


@pytest.mark.parametrize("how", ["followed", "pinned", "replaced"])
def test_a_job_follows_its_files_though_the_table_has_changed(pool, how):
    pool.put([3], x=[1])
    pool.put([0], "away.parquet", x=[10])
    table = pool.add(copies=1, pinned=how == "pinned")
    pool.lose(0, with_disk=False)
    job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", reuse=False)
    eventually(lambda: job.refresh().version and job.snapshot().chunks.scanned)
    early = job.snapshot().version
    pool.put([2], "later.parquet", x=[100])
    table = pool.add(replace=True, forget_absent=True) if how == "replaced" else table.refresh()
    pool.put([1], "away.parquet", x=[10])
    table.refresh()
    last = job.wait_exact(60)
    assert (last.moves, last.values[0][0].as_py()) == (0, 11)
    assert job.verify(early) == job.verify() == []
