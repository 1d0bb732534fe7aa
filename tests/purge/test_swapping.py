"""A worker's folder is swapped for another around a purge."""

import re
import shutil
import time

import pytest

from faults.decoding import files_with
from tests.purge import test_leftovers
from tests.purge.test_leftovers import ERASED, purge, put, stop
from tests.tables.disks import unmount
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
cluster, db = test_leftovers.cluster, test_leftovers.db


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


class Swapped:
    """A table with a file on each of two workers. That in `folder` has a row to erase."""

    def __init__(self, cluster, db, name):
        self.db, self.name, self.node = db, name, cluster.nodes[2]
        own, self.folder = (node.folder / "chunks" / name for node in cluster.nodes[1:])
        self.away, self.other = (self.node.folder / f"{name}_{end}" for end in ("away", "other"))
        put(own / "a.parquet", ["own"])
        put(self.folder / "b.parquet", ["kept", ERASED])

    def add(self):
        source = f"workers:{self.name}"
        return self.db.add_table(self.name, source, samples=False, pinned=True, replace=True)

    def correct(self, folder):
        """Files' clocks are coarse, and this one must be dated after all that has happened."""
        now = time.time()
        eventually(lambda: put(folder / "b.parquet", ["kept"]).stat().st_ctime > now)

    def bring_back(self):
        shutil.rmtree(self.folder)
        self.away.rename(self.folder)

    def emails(self):
        """Those of a table that is added now."""
        self.add()
        return sorted(self.db.submit(f"FROM {self.name}").result(120)["email"].to_pylist())


@pytest.fixture
def swapped(cluster, db, request):
    return Swapped(cluster, db, re.sub(r"\W", "_", request.node.name))


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_purge_keeps_no_name_of_a_folder_that_a_refresh_gave_up(cluster, db, is_dropped):
    top = cluster.nodes[1].folder / "chunks" / (name := f"emptied{is_dropped}")
    for folder in (secret := f"x-folder{is_dropped}"), "other":
        put(top / folder / "a.parquet", ["kept"])
    table = db.add_table(name, f"workers:{name}", samples=False, pinned=True)
    unmount(cluster, top / secret, cluster.nodes[1].folder / name)
    table.refresh(forget_absent=True)
    (top / secret).rmdir()
    if is_dropped:
        table.drop()
    purge(db, name)
    assert files_with(secret, cluster.nodes[0].folder) == []


@known_issue("a folder that is made again passes for a lost disk")
def test_a_corrected_folder_is_moved_in_after_the_purge(swapped):
    swapped.add().drop()
    swapped.correct(swapped.other)
    swapped.folder.rename(swapped.away)
    swapped.folder.mkdir()
    shutil.rmtree(swapped.away)
    purge(swapped.db, swapped.name)
    swapped.other.rename(swapped.folder)
    assert swapped.emails() == ["kept", "own"]


@known_issue("a refresh takes a swapped folder that has files for a rewritten one")
def test_a_folder_is_swapped_and_written_to_while_its_table_stays(swapped):
    swapped.add()
    swapped.folder.rename(swapped.away)
    swapped.correct(swapped.folder)
    purge(swapped.db, swapped.name)
    swapped.bring_back()
    assert ERASED not in swapped.emails()


@known_issue("a file from before the drop is taken for the old folder's return")
@pytest.mark.parametrize("how", ["moved", "linked"])
def test_a_folder_with_older_files_is_in_its_place(swapped, how):
    swapped.correct(swapped.other)
    if how == "linked":
        swapped.folder.rename(disk := swapped.node.folder / f"{swapped.name}_disk")
        swapped.folder.symlink_to(disk)
    swapped.add().drop()
    swapped.folder = swapped.folder.resolve()
    swapped.folder.rename(swapped.away)
    swapped.other.rename(swapped.folder)
    purge(swapped.db, swapped.name)
    swapped.bring_back()
    assert ERASED not in swapped.emails()


@known_issue("a worker that is down is not asked about a dropped table's folders")
def test_a_folder_goes_while_its_worker_is_down(swapped):
    swapped.add().drop()
    stop(db := swapped.db, swapped.node)
    try:
        swapped.folder.rename(swapped.away)
        swapped.folder.mkdir()
        purge(db, swapped.name)
    finally:
        swapped.node.start()
        eventually(lambda: len(db.pool().workers) == 2)
    swapped.add()
    swapped.bring_back()
    assert ERASED not in swapped.emails()


@known_issue("a drop records only 64 of a worker's folders")
def test_one_of_many_folders_goes_after_the_drop(swapped):
    for number in range(64):
        put(swapped.folder / f"{number}/c.parquet", ["kept"])
    (last := swapped.folder / "last").mkdir()
    (swapped.folder / "b.parquet").rename(last / "b.parquet")
    swapped.add().drop()
    last.rename(swapped.away)
    last.mkdir()
    purge(swapped.db, swapped.name)
    swapped.away.rename(last)
    assert ERASED not in swapped.emails()
