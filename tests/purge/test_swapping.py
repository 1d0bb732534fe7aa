"""A worker's folder is swapped for another around a purge."""

import re
import shutil
import time
from contextlib import contextmanager

import pytest

from faults.decoding import files_with
from faults.inject import paused
from tests.purge import test_leftovers
from tests.purge.test_leftovers import ERASED, is_over, purge, put, stop
from tests.tables.disks import unmount
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
cluster, db = test_leftovers.cluster, test_leftovers.db


class Swapped:
    """A table with a file on each of two workers. That in `folder` has a row to erase."""

    def __init__(self, cluster, db, name):
        self.db, self.name, self.node = db, name, cluster.nodes[2]
        own, self.folder = (node.folder / "chunks" / name for node in cluster.nodes[1:])
        self.away, self.other = (self.node.folder / f"{name}_{end}" for end in ("away", "other"))
        put(own / "a.parquet", ["own"])
        put(self.folder / "b.parquet", ["kept", ERASED])

    def add(self):
        options = {"samples": False, "pinned": True, "replace": True, "accept_duplicates": True}
        return self.db.add_table(self.name, f"workers:{self.name}", **options)

    def correct(self, folder, emails=("kept",)):
        """Files' clocks are coarse, and this one must be dated after all that has happened."""
        now = time.time()
        eventually(lambda: put(folder / "b.parquet", emails).stat().st_ctime > now)

    def link(self):
        """From now on `folder` is where the link leads."""
        self.folder.rename(disk := self.node.folder / f"{self.name}_disk")
        self.folder.symlink_to(disk)
        self.folder = disk

    @contextmanager
    def down(self):
        stop(self.db, self.node)
        try:
            yield self.db
        finally:
            self.node.start()
            eventually(lambda: len(self.db.pool().workers) == 2)

    def bring_back(self):
        shutil.rmtree(self.folder)
        self.away.rename(self.folder)

    def emails(self):
        """Those of a table that is added now."""
        self.add()
        job = self.db.submit(f"FROM {self.name}", allow_stale=True)
        return sorted(job.result(120)["email"].to_pylist())


@pytest.fixture
def swapped(cluster, db, request):
    return Swapped(cluster, db, re.sub(r"\W", "_", request.node.name))


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_purge_keeps_no_name_of_a_folder_that_a_refresh_gave_up(cluster, db, is_dropped):
    top = cluster.nodes[1].folder / "chunks" / (name := f"emptied{is_dropped}")
    for folder in (secret := f"x-folder{is_dropped}"), "other":
        put(top / folder / "a.parquet", ["kept"])
    table = db.add_table(
        name, f"workers:{name}", samples=False, pinned=True, accept_duplicates=True
    )
    unmount(cluster, top / secret, cluster.nodes[1].folder / name)
    table.refresh(forget_absent=True)
    (top / secret).rmdir()
    if is_dropped:
        table.drop()
    purge(db, name)
    assert files_with(secret, cluster.nodes[0].folder) == []


def test_a_corrected_folder_is_moved_in_after_the_purge(swapped):
    swapped.add().drop()
    swapped.correct(swapped.other)
    swapped.folder.rename(swapped.away)
    swapped.folder.mkdir()
    shutil.rmtree(swapped.away)
    purge(swapped.db, swapped.name)
    swapped.other.rename(swapped.folder)
    assert swapped.emails() == ["kept", "own"]


@pytest.mark.parametrize("then", ["stays", "replaced", "dropped", "added_again"])
def test_a_folder_is_swapped_and_written_to_while_its_table_stays(swapped, then):
    table = swapped.add()
    swapped.folder.rename(swapped.away)
    swapped.correct(swapped.folder)
    if then == "replaced":
        swapped.add()
    elif then == "dropped":
        table.refresh().drop()
    elif then == "added_again":
        table.drop()
        swapped.add().drop()
    purge(swapped.db, swapped.name)
    if then in ("stays", "replaced"):
        table.drop()
    assert swapped.emails() == ["kept", "own"]
    swapped.bring_back()
    assert swapped.emails() == ["own"]


def test_a_swapped_partition_is_noticed_by_a_table_that_follows_its_source(cluster, swapped):
    put(swapped.folder / "day=1/b.parquet", [ERASED])
    (swapped.folder / "b.parquet").unlink()
    shutil.rmtree(cluster.nodes[1].folder / "chunks" / swapped.name)
    put(swapped.folder / "day=2/a.parquet", ["own"])
    table = swapped.db.add_table(swapped.name, f"workers:{swapped.name}", samples=False)
    swapped.folder /= "day=1"
    swapped.correct(swapped.other)
    with paused(swapped.node.pids):
        swapped.folder.rename(swapped.away)
        swapped.other.rename(swapped.folder)
    query = f"SELECT max(email) FROM {swapped.name}"
    eventually(lambda: swapped.db.submit(query).result(120)[0][0].as_py() == "own")
    purge(swapped.db, swapped.name)
    table.drop()
    assert swapped.emails() == ["kept", "own"]
    swapped.bring_back()
    assert swapped.emails() == ["own"]


@pytest.mark.parametrize("then", ["undone", "narrowed"])
def test_a_swap_bars_no_file_that_was_there_at_the_purge(swapped, then):
    table = swapped.add()
    swapped.folder.rename(swapped.away)
    swapped.correct(swapped.folder)
    table.refresh()
    if then == "undone":
        swapped.bring_back()
    else:
        swapped.db.add_table(swapped.name, f"workers:{swapped.name}/a*", replace=True)
    purge(swapped.db, swapped.name)
    table.drop()
    assert swapped.emails() == ["kept", "own"] + [ERASED] * (then == "undone")


@pytest.mark.parametrize("how", ["moved", "linked"])
def test_a_folder_with_older_files_is_in_its_place(swapped, how):
    swapped.correct(swapped.other)
    if how == "linked":
        swapped.link()
    swapped.add().drop()
    swapped.folder.rename(swapped.away)
    swapped.other.rename(swapped.folder)
    purge(swapped.db, swapped.name)
    assert swapped.emails() == ["kept", "own"]
    swapped.bring_back()
    assert swapped.emails() == ["own"]


def test_a_folder_whose_files_are_older_than_the_erased_one_is_in_its_place(swapped):
    swapped.folder.rename(swapped.other)
    swapped.correct(swapped.other)
    swapped.correct(swapped.folder, ["kept", ERASED])
    swapped.add().drop()
    swapped.folder.rename(swapped.away)
    swapped.other.rename(swapped.folder)
    purge(swapped.db, swapped.name)
    swapped.bring_back()
    assert ERASED not in swapped.emails()


def test_a_folder_goes_while_its_worker_is_down(swapped):
    swapped.add().drop()
    with swapped.down() as db:
        swapped.folder.rename(swapped.away)
        swapped.folder.mkdir()
        purge(db, swapped.name)
    eventually(lambda: is_over(db, swapped.name))
    swapped.add()
    swapped.bring_back()
    assert ERASED not in swapped.emails()


@pytest.mark.parametrize("kind", ["VIEW", "TABLE"])
def test_the_name_is_no_table_of_files_when_the_worker_returns(swapped, kind):
    swapped.add().drop()
    with swapped.down() as db:
        assert purge(db, swapped.name).absent == (swapped.node.name,)
        db.submit(f"CREATE {kind} {swapped.name} AS SELECT 7 AS v").result(120)
    eventually(lambda: is_over(db, swapped.name))
    assert db.submit(f"FROM {swapped.name}").result(120).to_pylist() == [{"v": 7}]


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_purge_keeps_no_name_of_an_absent_workers_folder(cluster, swapped, is_forgotten):
    put(swapped.folder / (secret := f"w-folder{is_forgotten}") / "c.parquet", [ERASED])
    swapped.correct(swapped.folder)
    other = swapped.db.add_table("other", put(swapped.other / "a.parquet", ["kept"]))
    swapped.add().drop()
    with swapped.down() as db:
        shutil.rmtree(swapped.folder / secret)
        purge(db, swapped.name)
        if is_forgotten:
            other.refresh(forget_absent=True)
            eventually(lambda: is_over(db, swapped.name))
    eventually(lambda: is_over(db, swapped.name))
    assert files_with(secret, cluster.nodes[0].folder) == []
    assert swapped.emails() == ["kept"] * (not is_forgotten) + ["own"]  # a forgotten one is barred
    assert swapped.db.table(swapped.name).refresh(accept_erased=True).info.rows == 2


@pytest.mark.parametrize("how", ["emptied", "written", "moved"])
def test_one_of_many_folders_goes_after_the_drop(swapped, how):
    for number in range(66):
        put(swapped.folder / f"{number}/c.parquet", ["kept"])
    (last := swapped.folder / "last").mkdir()
    (swapped.folder / "b.parquet").rename(last / "b.parquet")
    swapped.correct(swapped.other)
    swapped.add().drop()
    last.rename(swapped.away)
    swapped.folder = last
    swapped.other.rename(last) if how == "moved" else last.mkdir()
    if how == "written":
        swapped.correct(last)
    purge(swapped.db, swapped.name)
    assert swapped.emails().count("kept") == 66 + (how != "emptied")
    swapped.bring_back()
    assert swapped.emails() == ["kept"] * 66 + ["own"]


@pytest.mark.parametrize("how", ["broken", "bare", "forgotten"])
def test_two_purges_while_a_linked_disk_is_away(swapped, how):
    swapped.link()
    table = swapped.add()
    if how != "forgotten":
        table.drop()
    swapped.folder.rename(swapped.away)
    if how != "broken":
        swapped.folder.mkdir()
    if how == "forgotten":
        table.refresh(forget_absent=True)
    for _ in range(2):
        purge(swapped.db, swapped.name)
    swapped.away.rename(swapped.folder)
    assert swapped.emails() == ["own"]


def test_a_linked_disk_is_written_to_elsewhere_between_two_purges(swapped):
    swapped.link()
    swapped.add().drop()
    swapped.folder.rename(swapped.away)
    swapped.folder.mkdir()
    purge(swapped.db, swapped.name)
    swapped.correct(swapped.away, ["kept", ERASED])
    purge(swapped.db, swapped.name)
    swapped.bring_back()
    assert ERASED not in swapped.emails()


@pytest.mark.parametrize("then", ["purged", "widened", "down"])
def test_a_folder_beside_the_source_is_written_anew_with_their_parent(cluster, swapped, then):
    db, name, parent = swapped.db, swapped.name, swapped.folder

    def write_anew():
        parent.rename(swapped.away)
        for year in "2026", "2027":
            swapped.correct(parent / year, [year])

    put(parent / "2027/a.parquet", [ERASED])
    put(cluster.nodes[1].folder / f"chunks/{name}/2027/c.parquet", ["other"])
    table = db.add_table(name, f"workers:{name}/2027", samples=False, pinned=True)
    if then == "down":
        table.drop()
        with swapped.down():
            write_anew()
            purge(db, name)
        eventually(lambda: is_over(db, name))
    else:
        write_anew()
        table.refresh()
        if then == "widened":
            swapped.add()
        purge(db, name)
        if then == "widened":
            table.drop()
    assert swapped.emails() == ["2026", "2027", "other", "own"]


def test_a_staged_folder_takes_the_place_of_one_of_many_partitions(swapped):
    for day in range(66):
        put((last := swapped.folder / f"day={day:02}") / "c.parquet", ["kept"])
    (swapped.folder / "b.parquet").rename(last / "c.parquet")
    swapped.correct(swapped.other)
    swapped.add().drop()
    (last / "c.parquet").unlink()
    purge(swapped.db, swapped.name)
    swapped.other.rename(last)
    assert swapped.emails() == ["kept"] * 66 + ["own"]


def test_a_broken_link_is_pointed_at_a_staged_folder_after_the_purge(swapped):
    link = swapped.folder
    swapped.link()
    swapped.correct(swapped.other)
    swapped.add().drop()
    shutil.rmtree(swapped.folder)
    purge(swapped.db, swapped.name)
    link.unlink()
    link.symlink_to(swapped.other)
    assert swapped.emails() == ["kept", "own"]


def test_a_staged_folder_is_moved_in_when_its_worker_has_returned(swapped):
    swapped.correct(swapped.other)
    swapped.add().drop()
    with swapped.down() as db:
        swapped.folder.rename(swapped.away)
        swapped.folder.mkdir()
        purge(db, swapped.name)
    eventually(lambda: is_over(db, swapped.name))
    swapped.other.rename(swapped.folder)
    assert swapped.emails() == ["kept", "own"]
