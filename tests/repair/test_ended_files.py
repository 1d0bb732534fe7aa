"""A file that has ended stays out, one that vanishes unseen stays in, until that is settled."""

import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest

import foresum
from faults.decoding import files_with
from foresum.worker.sources import witness
from tests.repair import rig
from tests.repair.test_last_copies import put_text, retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def obey(pool, number=0):
    """Runs that one of the commands which the table's problem names."""
    command = re.findall(r"`foresum (.*?)`", pool.stale_total()[1])[number]
    run(pool, *shlex.split(command))


def run(pool, *words):
    environment = os.environ | {"FORESUM_URL": pool.cluster.url}
    subprocess.run([sys.executable, "-m", "foresum", *words], env=environment, check=True)


def compact_without_first(pool, meanwhile=lambda table: None, **options):
    pool.put([0, 1], "part 1.parquet", x=[1])
    pool.put([0, 1], "part [2].parquet", x=[10])
    table = pool.add(**options)
    pool.lose(0, with_disk=False)
    meanwhile(table)
    pool.put([1, 2], "day.parquet", x=[1, 10])
    for part in pool.path(1, "").glob("part*"):
        part.unlink()
    return table


def is_back(pool):
    total, why = pool.stale_total()
    assert total == 11 or why
    return total == 11 and "on worker-0 had left the table, and is back" in why


@pytest.mark.parametrize("how", ["followed", "pinned", "dropped", "replaced", "renamed"])
def test_a_returning_worker_does_not_undo_a_compaction(pool, how):
    meanwhile = foresum.Table.drop if how == "dropped" else lambda _: None
    table = compact_without_first(pool, meanwhile, pinned=how in ("pinned", "replaced"))
    if how in ("dropped", "replaced"):
        table = pool.add(forget_absent=True, replace=True)
    table.refresh()
    if how == "renamed":
        other = rig.Pool(pool.cluster, pool.db)
        table = pool.db.add_table(other.name, table.info.source, samples=False, forget_absent=True)
    pool.start_all()
    with pytest.raises(foresum.TableError, match="had left the table"):
        table.refresh()
    assert is_back(other if how == "renamed" else pool)
    for part in pool.path(0, "").glob("part*"):
        part.unlink()
    table.refresh()
    eventually(lambda: pool.total() == 11)
    if how == "renamed":
        table.drop()


@pytest.fixture
def forgetful(pool):
    (mark := Path(os.environ["PHASES"], "forgetful")).touch()
    yield
    mark.unlink()


@pytest.mark.parametrize("how", ["absent", "forgotten"])
def test_nor_once_their_tombstones_are_let_go(pool, forgetful, how):
    def forget(table):
        if how == "forgotten":
            table.refresh(forget_absent=True)

    table = compact_without_first(pool, forget)
    for number in range(5):
        pool.put([1], f"{number}.parquet", x=[100 + number])
    table.refresh()
    for number in range(5):
        pool.path(1, f"{number}.parquet").unlink()
    table.refresh()
    pool.put([0], "new.parquet", x=[1000])
    pool.start_all()
    with pytest.raises(foresum.TableError, match="left the table"):
        table.refresh()
    total, why = pool.stale_total()
    assert total == 11 and "on worker-0 may have left the table" in why
    for part in pool.path(0, "").glob("part*"):
        part.unlink()
    table.refresh(accept="*/*new*")
    pool.put([0], "newer.parquet", x=[2000])
    eventually(lambda: pool.total() == 3011)


def test_a_growing_log_pushes_out_no_tombstone(pool, forgetful):
    parts = [put_text(pool, worker, "part.csv", b"x\n11\n") for worker in (0, 1)]
    log, table = put_text(pool, 1, "log.csv", b"x\n0\n"), pool.add()
    pool.lose(0, with_disk=False)
    table.refresh(forget_absent=True)
    put_text(pool, 1, "day.csv", b"x\n1\n10\n")
    parts[1].unlink()
    for _ in range(7):
        with log.open("ab") as file:
            file.write(b"0\n")
        table.refresh()
    put_text(pool, 0, "new.csv", b"x\n100\n")
    pool.start_all()
    with pytest.raises(foresum.TableError, match=r"part.csv on worker-0 had left the table"):
        table.refresh()
    assert pool.stale_total()[0] == 111


def test_nor_do_its_files_once_they_have_spread(pool):
    table = compact_without_first(pool)
    table.refresh().drop()
    shutil.copy(pool.path(0, "part 1.parquet"), pool.path(1, ".draft"))
    pool.path(1, ".draft").rename(pool.path(1, "part 1.parquet"))
    pool.start_all()
    pool.add()
    assert is_back(pool) and "part 1.parquet on worker-1 had left" in pool.stale_total()[1]
    pool.path(0, "part 1.parquet").unlink(), pool.path(1, "part 1.parquet").unlink()
    eventually(lambda: "part 1" not in pool.stale_total()[1])
    obey(pool)
    assert pool.total() == 21


@pytest.mark.parametrize("how", ["grown", "renamed"])
def test_nor_do_its_files_once_they_have_changed(pool, how):
    logs = [put_text(pool, worker, "log.csv", b"x\n1\n") for worker in (0, 1)]
    table = pool.add()
    pool.lose(0, with_disk=False)
    put_text(pool, 1, "day.csv", b"x\n1\n10\n")
    logs[1].unlink()
    table.refresh()
    if how == "renamed":
        logs[0].rename(logs[0].with_name("log.1.csv"))
    else:
        with logs[0].open("ab") as file:
            file.write(b"10\n")
    pool.start_all()
    for _ in range(2):
        with pytest.raises(foresum.TableError, match="had left the table"):
            table.refresh()
    assert is_back(pool)


@pytest.mark.parametrize("how", ["pinned", "unwitnessed", "second to return"])
def test_a_compaction_is_in_doubt_if_it_is_first_seen_beside_the_old_parts(pool, how):
    def stop_second(_):
        if how != "pinned":
            pool.power_off(1) if how == "unwitnessed" else pool.lose(1, with_disk=False)

    table = compact_without_first(pool, stop_second, pinned=how == "pinned", copies=2)
    first = pool.workers[how == "unwitnessed"]
    first.start()
    eventually(lambda: first.name not in pool.standing()[2])
    with suppress(foresum.TableError):
        table.refresh()
    pool.start_all()
    table.refresh().refresh()
    assert "part 1.parquet" in (why := str(pool.total())) and "deleted on worker-1" in why
    with pytest.raises(foresum.TableError, match="had left the table"):
        table.refresh(remove_doubted=True)
    assert is_back(pool)
    for part in pool.path(0, "").glob("part*"):
        part.unlink()
    table.refresh()
    assert pool.total() == 11


@pytest.mark.parametrize("pinned", [False, True])
@pytest.mark.parametrize("how", ["chmod", "backup"])
def test_old_parts_with_new_stamps_settle_no_doubt(pool, tmp_path, how, pinned):
    table = compact_without_first(pool, lambda _: pool.power_off(1), pinned=pinned, copies=2)
    if not pinned:
        pool.workers[1].start()
        eventually(lambda: "may have been deleted" in table.refresh().info.stale)
    if how == "backup":
        backup = shutil.copytree(pool.path(0, ""), tmp_path / "backup")
        shutil.rmtree(pool.workers[0].folder)
        shutil.copytree(backup, pool.path(0, ""))
    else:
        (pool.workers[0].folder / witness.FILE).unlink()
        for part in pool.path(0, "").iterdir():
            part.chmod(0o640)
    pool.start_all()
    table.refresh().refresh()
    assert "may have been deleted on worker-1" in str(pool.total())
    for part in pool.path(0, "").iterdir():
        part.unlink()
    table.refresh()
    assert pool.total() == 11


def test_a_disk_that_goes_back_past_a_rename_does_not_end_the_file(pool):
    pool.put([0], x=[1])
    pool.put([1], "z.parquet", x=[10])
    table = pool.add(copies=2)
    renamed = pool.path(0).rename(pool.path(0, "b.parquet"))
    table.refresh()
    pool.heal()
    pool.power_off(0)
    renamed.rename(pool.path(0))
    pool.start_all()
    eventually(lambda: "is back (delete that copy" in pool.stale_total()[1])
    pool.path(0).unlink()
    assert "b.parquet may have been deleted" in table.refresh().info.stale
    table.refresh(keep_doubted=True)
    assert pool.total() == 11


@pytest.mark.parametrize("how", ["forgotten", "dropped", "dropped first", "replaced"])
def test_a_doubt_outlasts_its_table(pool, how):
    def stop_second(table):
        pool.power_off(1)
        if how == "dropped first":
            table.drop()

    table = compact_without_first(pool, stop_second, copies=1)
    pool.workers[1].start()
    eventually(lambda: len(pool.db.pool().workers) == 3)
    if how != "dropped first":
        assert "may have been deleted" in table.refresh().info.stale
    if how == "dropped":
        table.drop()
    if how == "replaced":
        pool.start_all()
    if how == "forgotten":
        table.refresh(forget_absent=True)
    else:
        table = pool.add(replace=True, forget_absent=True)
    pool.start_all()
    with suppress(foresum.TableError):
        table.refresh()
    assert "part 1.parquet" in str(pool.total())


def test_a_copy_that_turns_up_does_not_hide_a_deletion_on_an_absent_worker(pool):
    pool.put([0], x=[1])
    pool.put([2], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0, 1, with_disk=False)
    pool.put([1], x=[1])
    pool.path(0).unlink()
    pool.workers[1].start()
    eventually(lambda: "worker-1" not in pool.standing()[2])
    table.refresh()
    pool.start_all()
    table.refresh()
    assert "a.parquet may have been deleted on worker-0" in str(pool.total())


def test_nor_does_a_backup_of_files_that_were_deleted_everywhere(pool, tmp_path):
    pool.put([0], "part.parquet", x=[1, 10])
    backup = shutil.copytree(pool.path(0, ""), tmp_path / "backup")
    table = pool.add()
    pool.put([1], "day.parquet", x=[10, 1])
    pool.path(0, "part.parquet").unlink()
    table.refresh()
    pool.lose(0)
    shutil.copytree(backup, pool.path(0, ""))
    pool.start_all()
    eventually(lambda: is_back(pool))


def test_an_add_that_finds_only_ended_files_says_how_to_have_them(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add()
    pool.path(0).unlink()
    table.refresh().drop()
    pool.path(0, "b.parquet").unlink()
    pool.put([1], x=[1])
    with pytest.raises(foresum.TableError, match=r"had left the table.*--accept.*to this add"):
        pool.add()
    pool.add(accept="*").drop()
    pool.add()
    assert pool.total() == 1


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("was_deleted", [False, True])
def test_a_last_original_that_vanishes_unseen_is_in_doubt(pool, copies, was_deleted):
    pool.put([0], "it's.parquet", x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=copies)
    pool.heal()
    pool.power_off(0)
    away = pool.path(0, "it's.parquet").rename(pool.path(0, ".away"))
    pool.start_all()
    for _ in range(2):
        with suppress(foresum.TableError):
            table.refresh()
        assert "it's.parquet may have been deleted on" in pool.db.table(pool.name).info.stale
    if copies == 1:
        with pytest.raises(foresum.Error, match="may have been deleted on worker-0"):
            pool.total()
    if copies == 2:
        obey(pool, 0 if was_deleted else 1)
    elif was_deleted:
        table.refresh(remove_doubted=True)
    else:
        away.rename(pool.path(0, "it's.parquet"))
    eventually(lambda: not pool.db.table(pool.name).info.stale)
    assert pool.total() == (10 if was_deleted else 11)


@pytest.mark.parametrize("lines", [1, 5_000_000])
def test_a_log_may_grow_and_be_rotated_with_no_witness_but_not_go_back(pool, lines):
    def unseen(change):
        pool.heal()
        pool.power_off(0)
        change()
        pool.start_all()
        table.refresh()
        return pool.stale_total()

    def append(line):
        with log.open("ab") as file:
            file.write(line)

    def rotate():
        append(b"100\n")
        log.rename(log.with_name("a.1.csv"))
        put_text(pool, 0, "a.csv", b"x\n1000\n")

    log = put_text(pool, 0, "a.csv", b"x\n" + b"0\n" * lines + b"1\n")
    table = pool.add(copies=2)
    assert unseen(lambda: append(b"10\n")) == (11, "")
    assert unseen(rotate) == (1111, "")
    total, why = unseen(lambda: log.write_bytes(b"x\n2000\n3000\n"))
    assert total == 1111 and "a.csv on worker-0 has other bytes" in why
    table.refresh(accept="*/a.csv")
    assert pool.total() == 5111


def test_a_replicated_file_may_be_moved_to_another_worker(pool):
    pool.put([0], x=[1])
    pool.add(copies=2)
    for old, new in (0, 1), (1, 2), (2, 3):
        pool.heal()
        pool.path(new).parent.mkdir(parents=True, exist_ok=True)
        pool.path(old).rename(pool.path(new))
        eventually(lambda new=new: f"worker-{new}" in dict(pool.replicated()))
        assert pool.total() == 1


def test_files_that_are_past_a_stated_retention_need_no_operator(pool):
    pool.put([0], "old.parquet", x=[1])
    pool.put([0, 1], "twin.parquet", x=[1000])
    pool.put([1], "b.parquet", x=[100])
    table = pool.add(copies=2, retention=86_400)
    time.sleep(1)
    pool.put([0], "young.parquet", x=[10])
    table.refresh()
    pool.heal()
    pool.power_off(0)
    stamps = [pool.path(0, f"{name}.parquet").stat().st_ctime for name in ("twin", "young")]
    pool.path(0, "old.parquet").unlink(), pool.path(1, "twin.parquet").unlink()
    table.refresh()
    run(pool, "tables", "alter", pool.name, "--retention", str(time.time() - stamps[0]))
    pool.start_all()
    table.refresh()
    assert pool.total() == 110 and pool.path(0, "twin.parquet").exists()
    pool.path(0, "twin.parquet").unlink()
    table.alter(retention=86_400)
    pool.power_off(0)
    pool.path(0, "young.parquet").unlink()
    pool.start_all()
    eventually(lambda: "young.parquet may have been deleted" in str(pool.total()))


def test_retention_is_refused_where_it_means_nothing(pool, tmp_path):
    path = rig.write(tmp_path / "a.parquet", {"x": [1]})
    with pytest.raises(foresum.TableError, match="retention is only for files on the workers'"):
        pool.db.add_table(pool.name, path, retention=60)
    pool.put([0], x=[1])
    with pytest.raises(foresum.Error, match="retention"):
        pool.add(retention=-1)
    pool.add(retention=60).alter(retention=0)
    pool.add()


@pytest.mark.parametrize("is_replica_right", [False, True])
def test_an_operator_chooses_between_a_file_and_a_replica_that_is_set_aside(pool, is_replica_right):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    table.drop()
    pool.put([1], x=[2])
    table = pool.add(forget_absent=True)
    assert "a.parquet has other bytes than a replica" in str(pool.total())
    if is_replica_right:
        pool.path(1).unlink()
        eventually(lambda: "a.parquet may have been deleted" in str(pool.total()))
    table.refresh(accept="*/a.parquet")
    assert pool.total() == (11 if is_replica_right else 12)


def test_no_record_spells_the_path_of_a_file_that_is_purged(pool):
    pool.put([0, 1], "who=fay@erased.org/a.parquet", x=[77])
    pool.put([0, 1], "who=bob/a.parquet", x=[10])
    pool.add().drop()
    for worker in 0, 1:
        shutil.rmtree(pool.path(worker, "who=fay@erased.org"))
    pool.add()
    assert pool.db.purge(pool.name).is_clean
    assert files_with("fay@erased.org", pool.cluster.folder) == []
