"""Only a call changes which files an announced table has, and no absence makes it stale."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest

import foresum
from faults.decoding import files_with
from tests.repair import rig
from tests.repair.test_ended_files import run
from tests.repair.test_last_copies import drain, put_text
from tests.waiting import eventually

cluster, pool = rig.cluster, rig.pool
pytestmark = pytest.mark.filterwarnings("error::UserWarning")


def announced(pool, **options):
    pool.put([0], x=[1])
    return pool.add(**{"follow": "announced", "copies": 2} | options)


def test_a_file_counts_once_it_is_announced_and_then_outlives_its_disk(pool):
    table = announced(pool)
    pool.put([1], "b.parquet", x=[10])
    pool.path(1, "junk.txt").write_text("nobody has announced this")
    assert table.refresh().info.chunks == 1 and pool.total() == 1
    pool.heal()
    assert table.announce(f"{pool.name}/b.parquet").info.chunks == 2
    pool.lose(1)
    last = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2").wait_exact(90)
    assert (last.values[0][0].as_py(), last.stale, last.checked) == (11, (), None)
    pool.start_all()
    table.refresh().announce([f"{pool.name}/b.parquet"])
    assert pool.total() == 11 and (table.info.follow, table.info.copies) == ("announced", 2)


def test_a_deleted_or_rewritten_original_is_only_a_lost_copy(pool):
    table = announced(pool)
    pool.put([1], "b.parquet", x=[10])
    table.announce([f"{pool.name}/{name}.parquet" for name in "ab"])
    pool.path(0).unlink()
    pool.put([1], "b.parquet", x=[20])
    assert pool.total() == 11
    table.refresh()
    eventually(lambda: len(pool.keepers()) == 4)
    with pytest.raises(foresum.TableError, match=r"b\.parquet on worker-1 has other bytes"):
        table.announce(b := f"{pool.name}/b.parquet")
    table.announce(b, remove=b)
    assert pool.total() == 21


def test_a_compaction_is_taken_whole_or_not_at_all(pool):
    table = announced(pool)
    pool.put([1], "b.parquet", x=[10])
    run(pool, "tables", "announce", pool.name, f"{pool.name}/b.parquet")
    pool.put([2], "day.parquet", x=[1, 10])
    pool.path(2, "bad.parquet").write_bytes(b"PAR1 no footer PAR1")
    shutil.copy(pool.path(2, "day.parquet"), pool.path(2, "twin.parquet"))
    day, parts = f"{pool.name}/day.parquet", f"{pool.name}/[ab].parquet"
    for other, remove, why in [
        (f"{pool.name}/bad.parquet", parts, "bad.parquet"),
        (f"{pool.name}/twin.parquet", parts, "same bytes"),
        (f"{pool.name}/none.parquet", parts, "no connected worker has"),
        ("elsewhere/a.parquet", parts, "cannot be a file of"),
        (f"{pool.name}/../x.parquet", parts, "cannot be a file of"),
        (day, f"{pool.name}/c*", "matches no file"),
    ]:
        with pytest.raises(foresum.TableError, match=why):
            table.announce([day, other], remove=remove)
    with pytest.raises(foresum.TableError, match="no files"):
        table.announce(remove="*")
    assert pool.db.table(pool.name).info.chunks == 2
    assert table.announce(day, remove=parts).info.chunks == 1
    assert table.refresh().info.chunks == 1 and pool.total() == 11
    table.announce(f"{pool.name}/a.parquet", accept_removed=True)
    assert table.refresh(remove="*/day*").info.chunks == 1 and pool.total() == 1


def test_writers_announce_side_by_side(pool):
    table = announced(pool)

    for number in range(8):
        pool.put([number % 4], f"{number}.parquet", x=[10 << number])

    def write(number):
        table.announce(f"{pool.name}/{number}.parquet")
        if number % 2:
            table.announce(remove=f"{pool.name}/{number}.parquet")

    with ThreadPoolExecutor(8) as writers:
        list(writers.map(write, range(8)))
    assert pool.total() == 1 + 10 + 40 + 160 + 640


def test_a_last_copy_stays_counted_until_it_is_back_or_given_up(pool):
    table = announced(pool, copies=1)
    pool.put([1], "b.parquet", x=[10])
    table.announce(f"{pool.name}/b.parquet")
    away = pool.path(0).rename(pool.path(0, ".away"))
    with pytest.raises(foresum.Error, match=r"a\.parquet"):
        pool.total()
    assert pool.standing()[:2] == (1, 1)
    shutil.copy(away, pool.path(1))
    table.refresh()
    assert pool.total() == 11 and pool.standing()[:2] == (0, 0)
    pool.lose(1)
    pool.put([2], "c.parquet", x=[100])
    table.announce(f"{pool.name}/c.parquet")
    assert table.refresh(forget_absent=True).info.chunks == 1 and pool.total() == 100


def test_a_drain_hands_over_only_what_was_announced(pool):
    announced(pool, copies=1)
    pool.put([0], "unannounced.parquet", x=[10])
    assert not drain(pool, 0)
    pool.lose(drained=[0])
    assert pool.total() == 1


def test_a_watched_table_is_converted_and_back(pool):
    pool.put([0], x=[1])
    table = pool.add(copies=2, retention=60)
    assert table.info.retention == 60
    with pytest.raises(foresum.TableError, match="is not announced"):
        table.announce(f"{pool.name}/a.parquet")
    with pytest.warns(match="`remove` matched no file"), pytest.warns(match="`accept` matched no"):
        table.refresh(remove="*.csv", accept="*.csv")
    with pytest.raises(foresum.TableError, match="turn off its retention"):
        table.alter(follow="announced")
    pool.put([1], "b.parquet", x=[10])
    table.alter(follow="announced", retention=0)
    pool.put([2], "c.parquet", x=[100])
    time.sleep(1)
    assert pool.total() == 11
    table.alter(follow="watched")
    assert pool.total() == 111


def test_only_the_workers_own_disks_are_announced(pool, tmp_path):
    announced(pool)
    with pytest.raises(foresum.TableError, match="can be announced"):
        pool.db.add_table("shared", tmp_path, follow="announced")
    with pytest.raises(foresum.QueryError, match="bad option"):
        pool.db.table(pool.name).announce([1])


def test_a_purge_reaches_the_replicas_of_a_removed_file(pool):
    put_text(pool, 0, "a.csv", b"x,who\n1,somebody\n")
    secret = put_text(pool, 1, "b.csv", b"x,who\n10,zq7secret\n")
    table = pool.add(follow="announced", copies=2)
    table.announce(path := f"{pool.name}/b.csv")
    text = secret.read_bytes()
    secret.unlink()
    assert files_with("zq7secret", pool.cluster.folder)
    table.announce(remove=path)
    assert pool.db.purge(pool.name).is_clean
    assert not files_with("zq7secret", pool.cluster.folder)
    put_text(pool, 1, "b.csv", text)
    with pytest.raises(foresum.TableError, match="accept_erased"):
        table.announce(path, accept_removed=True)
    table.announce(path, accept_removed=True, accept_erased=True)
    assert pool.total() == 11


def test_a_purge_names_the_originals_that_have_left_the_table_but_not_their_disks(pool):
    put_text(pool, 0, "a.csv", b"x,who\n1,somebody\n")
    removed = put_text(pool, 1, "b.csv", b"x,who\n10,kw9private\n")
    replaced = put_text(pool, 1, "c.csv", b"x,who\n100,kw9private\n")
    table = pool.add(follow="announced", copies=2)
    put_text(pool, 2, "c.csv", b"x,who\n100,nobody\n")
    put_text(pool, 2, "next.csv", b"x,who\n1000,not yet announced\n")
    table.announce(c := f"{pool.name}/c.csv", remove=[c, f"{pool.name}/b.csv"])
    info = pool.db.purge(pool.name)
    assert info.old_originals == (f"{pool.name}/b.csv on worker-1", f"{c} on worker-1")
    assert not info.is_clean
    removed.unlink()
    replaced = replaced.rename(replaced.with_name("old.csv"))
    again = pool.db.purge(pool.name)
    assert again.old_originals == (f"{pool.name}/old.csv on worker-1",)
    replaced.unlink()
    assert pool.db.last_purge(pool.name).is_clean
    assert not files_with("kw9private", pool.cluster.folder)


def test_nothing_changes_until_the_new_files_have_their_copies(pool):
    table = announced(pool)
    pool.heal()
    pool.put([1], "day.parquet", x=[1, 10])
    (cut := Path(os.environ["PHASES"], "cut-worker-1")).touch()
    with pytest.raises(foresum.TableError, match="could not be given its 2 copies"):
        table.announce(f"{pool.name}/day.parquet", remove="*")
    cut.unlink()
    assert pool.total() == 1 and len(pool.keepers()) == 1


@pytest.mark.parametrize("old", [[10], pa.array([], pa.int64())])
def test_replaced_bytes_on_another_worker_come_back_only_if_a_call_says_so(pool, old):
    table, b = announced(pool), f"{pool.name}/b.parquet"
    pool.put([1], "b.parquet", x=old)
    table.announce(b)
    pool.put([2], "b.parquet", x=[20])
    table.announce(b, remove=b)
    with pytest.raises(foresum.TableError, match="replaced already"):
        table.announce(b, remove=b)
    table.announce(b)
    assert pool.total() == 21
    table.announce(remove=b)
    with pytest.raises(foresum.TableError, match="accept_removed"):
        table.announce(b)
    pool.put([3], "b.parquet", x=[30])
    table.announce(b)
    assert pool.total() == 31
