"""A byte rots in the middle of a large original, which keeps its stamp and its fingerprint."""

import mmap
import os
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

import numpy as np
import pytest

import foresum
from faults.inject import paused
from foresum.tables.replicas import ID
from tests.repair import rig
from tests.repair.test_last_copies import drain
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool
VALUES, MIDDLE = np.arange(1_200_000), 5_000_000


@pytest.fixture
def mapped(pool):
    """The first worker's file. In memory, a write to a page that is mapped changes no stamp."""
    with TemporaryDirectory(dir="/dev/shm") as disk:
        (link := pool.path(0, "")).parent.mkdir(exist_ok=True)
        link.symlink_to(disk)
        pool.put([0], x=VALUES)
        pool.sound = pool.path(0).read_bytes()
        with pool.path(0).open("r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
            pages[MIDDLE] = pages[MIDDLE]
            yield pages
        link.unlink()


def sound_replicas(pool):
    folders = (f for n in range(4) for f in pool.replicas(n) if ID.fullmatch(f.name))
    return [(folder / folder.name).read_bytes() == pool.sound for folder in folders]


def was_found(pool):
    log = (pool.cluster.nodes[0].folder / "node.log").read_text()
    return f"{pool.name}/a.parquet on worker-0 is damaged" in log


def test_it_does_not_make_a_sound_replica_spare(pool, mapped):
    pool.add()
    assert not drain(pool, 0)
    mapped[MIDDLE] ^= 8
    pool.start_all()
    eventually(lambda: was_found(pool) or not pool.keepers())
    assert sound_replicas(pool) == [True]


def test_no_replica_is_made_of_it(pool, mapped):
    pool.put([1], x=VALUES)
    pool.add()
    mapped[MIDDLE] ^= 8
    pool.lose(1, with_disk=False)
    eventually(lambda: was_found(pool) or sound_replicas(pool))
    assert not sound_replicas(pool)
    pool.start_all()
    eventually(lambda: sound_replicas(pool) == [True])


def test_a_drain_does_not_rest_on_a_copy_that_nobody_has_read(pool, mapped):
    pool.put([1], x=VALUES)
    pool.add(copies=1)
    mapped[MIDDLE] ^= 8
    assert not drain(pool, 1)
    assert sound_replicas(pool) == [True]


def test_a_drain_reads_every_copy_that_stays(pool):
    """Whichever of two it would read alone, one file's is rotten."""
    with TemporaryDirectory(dir="/dev/shm") as disk, ExitStack() as stack:
        for worker in 0, 1:
            (link := pool.path(worker, "")).parent.mkdir(exist_ok=True)
            link.symlink_to(mkdtemp(dir=disk))
            stack.callback(link.unlink)
        maps = []
        for worker, name in enumerate(["b.parquet", "a.parquet"]):
            pool.put([0, 1, 2], name, x=VALUES)
            file = stack.enter_context(pool.path(worker, name).open("r+b"))
            maps.append(pages := stack.enter_context(mmap.mmap(file.fileno(), 0)))
            pages[MIDDLE] = pages[MIDDLE]
        pool.sound = pool.path(2).read_bytes()
        pool.add(copies=2, accept_duplicates=True)
        for pages in maps:
            pages[MIDDLE] ^= 8
        assert not drain(pool, 2)
        assert sound_replicas(pool) == [True, True]


def test_an_original_that_is_missing_for_a_moment_is_not_taken_for_damaged(pool):
    pool.put([0], "day/a.parquet", x=[1])
    table = pool.add()
    (mark := Path(os.environ["PHASES"], "missing")).touch()
    table.alter(copies=2)
    log = pool.cluster.nodes[0].folder / "node.log"
    eventually(lambda: not mark.exists() and f"cannot copy {pool.name}/day" in log.read_text())
    pool.heal()
    assert f"{pool.name}/day/a.parquet on worker-0 is damaged" not in log.read_text()


@pytest.mark.parametrize("act", ["chmod", "copy", "rename"])
def test_no_act_but_a_write_makes_its_bytes_count(pool, mapped, act):
    table = pool.add(copies=2)
    pool.heal()
    mapped[MIDDLE] ^= 8
    if act == "chmod":
        pool.path(0).chmod(0o600)
    elif act == "rename":
        pool.path(0).rename(pool.path(0, "b.parquet"))
        table.refresh()
        assert "a.parquet may have been deleted" in pool.stale_total()[1]
        assert any(sound_replicas(pool))
        return
    else:
        other = min({1, 2, 3}.difference(pool.keepers()))
        pool.path(other).parent.mkdir(parents=True)
        pool.path(other, ".draft").write_bytes(mapped)
        pool.path(other, ".draft").rename(pool.path(other))
    table.refresh()
    total, why = pool.stale_total()
    assert total == int(VALUES.sum()) and "a.parquet on worker-" in why
    assert any(sound_replicas(pool))


def test_a_failed_read_has_it_replaced_and_the_verdict_outlasts_a_coordinator(pool, mapped):
    pool.add(copies=2, follow="announced")
    pool.heal()
    mapped[MIDDLE] ^= 8
    (keeper,) = pool.keepers()
    executors = pool.workers[keeper].pids[1:]
    with paused(executors):  # so that the job turns to the original, and no file is short
        job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2")
        eventually(lambda: was_found(pool))
    job.wait_exact(90)
    eventually(lambda: sound_replicas(pool) == [True, True])
    pool.heal()
    pool.cluster.nodes[0].kill()
    pool.cluster.nodes[0].start()
    pool.cluster.wait()
    assert pool.total() == int(VALUES.sum()) and sound_replicas(pool) == [True, True]


@pytest.mark.xfail(raises=AssertionError, reason="there, any new change time is a rewrite")
def test_on_shared_storage_a_chmod_does_not_make_its_bytes_count(pool, mapped):
    table = pool.db.add_table(pool.name, str(pool.path(0).resolve()), samples=False)
    mapped[MIDDLE] ^= 8
    pool.path(0).chmod(0o600)
    with suppress(foresum.TableError):
        table.refresh()
        total, why = pool.stale_total()
        assert why or total == int(VALUES.sum())


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it is taken for a new file")
def test_with_no_replica_a_rename_does_not_make_its_bytes_count(pool, mapped):
    table = pool.add()
    mapped[MIDDLE] ^= 8
    pool.path(0).rename(pool.path(0, "b.parquet"))
    with suppress(foresum.TableError):
        table.refresh()
        total, why = pool.stale_total()
        assert why or total == int(VALUES.sum())
