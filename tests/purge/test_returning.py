"""A worker that was forgotten comes back with what a purge has erased."""

import shutil
import time
from functools import partial

import pytest

import foresum
from faults.decoding import files_with
from tests.purge import test_leftovers
from tests.purge.test_leftovers import ERASED, is_over, purge, put, stop
from tests.tables.disks import unmount
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
cluster, db = test_leftovers.cluster, test_leftovers.db


class Pair:
    """A table with two files, both on two workers, of which one is down."""

    def __init__(self, cluster, db, name):
        self.db, self.name, self.source = db, name, f"workers:{name}"
        _, self.up, self.down = cluster.nodes
        for node in self.up, self.down:
            put(self.file(node, "a"), ["kept"])
            put(self.file(node, "b"), [ERASED])
        self.table = db.add_table(name, self.source).wait()
        stop(db, self.down)

    def file(self, node, stem):
        return node.folder / "chunks" / self.name / f"{stem}.parquet"

    def add_again(self, **options):
        self.db.add_table(self.name, self.source, replace=True, **options)

    def erase(self):
        self.file(self.up, "b").unlink()
        self.table.refresh(forget_absent=True)
        purge(self.db, self.name)

    def start(self):
        self.down.start()
        eventually(lambda: len(self.db.pool().workers) == 2)

    def check(self):
        with pytest.raises(foresum.TableError, match=r"b\.parquet on worker-1 .* purged"):
            self.table.refresh()
        answer = self.db.submit(f"SELECT max(email) FROM {self.name}").wait_exact()
        assert answer.values[0][0].as_py() == "kept" and "purged" in str(answer.stale)


@pytest.fixture
def pair(cluster, db, request):
    return Pair(cluster, db, request.node.name.removeprefix("test_"))


def test_forgotten_by_an_add(pair):
    pair.file(pair.up, "b").unlink()
    pair.add_again(forget_absent=True)
    purge(pair.db, pair.name)
    pair.start()
    pair.check()


def test_replaced_before_and_after_it_returns(pair):
    pair.erase()
    pair.add_again(seed=1)
    put(pair.file(pair.down, "c"), ["first"])
    pair.start()
    pair.check()
    pair.source += "/*.parquet"
    pair.add_again(seed=2)
    pair.check()
    assert pair.db.table(pair.name).info.rows == 2


def test_another_source_has_no_bar(pair):
    put(pair.down.folder / "chunks/elsewhere/a.parquet", ["old"])
    pair.erase()
    pair.start()
    pair.source = "workers:elsewhere"
    pair.add_again()
    assert pair.table.refresh().info.rows == 1


@pytest.mark.parametrize("is_early", [False, True], ids=["after", "before"])
def test_its_folder_appears_late(cluster, db, is_early):
    pair = Pair(cluster, db, f"late{is_early}")
    folder = pair.file(pair.down, "b").parent
    away = folder.rename(pair.down.folder / "away")
    pair.file(pair.up, "b").unlink()
    pair.table.refresh(forget_absent=True)
    if not is_early:
        purge(db, pair.name)
    pair.start()
    pair.table.refresh()
    if is_early:
        purge(db, pair.name)
    away.rename(folder)
    pair.check()


def test_its_copy_has_the_size_of_the_rewritten_one(pair):
    rewritten = put(pair.file(pair.up, "b"), ["a" * len(ERASED)])
    assert rewritten.stat().st_size == pair.file(pair.down, "b").stat().st_size
    pair.table.refresh(forget_absent=True)
    purge(pair.db, pair.name)
    pair.start()
    pair.check()
    rewritten.unlink()
    pair.check()


def test_dropped_and_added_again(pair):
    pair.erase()
    pair.table.drop()
    purge(pair.db, pair.name)
    pair.add_again()
    pair.start()
    pair.check()


@pytest.mark.parametrize("by", ["itself", "another"])
def test_forgotten_only_after_it_was_dropped_and_purged(cluster, db, by):
    other = put(cluster.nodes[1].folder / "chunks/other/a.parquet", ["kept"])
    other = db.add_table("other", other)
    pair = Pair(cluster, db, f"after_{by}")
    pair.file(pair.up, "b").unlink()
    pair.table.drop()
    purge(db, pair.name)
    if by == "another":
        other.refresh(forget_absent=True)
        eventually(lambda: is_over(db, pair.name))
    pair.add_again(forget_absent=by == "itself")
    pair.start()
    pair.check()


def test_forgotten_after_a_purge_that_found_no_file_of_its_own(cluster, db):
    _, up, down = cluster.nodes
    put(up.folder / "chunks/none/a.parquet", ["kept"])
    table = db.add_table("none", "workers:none").wait()
    stop(db, down)
    put(down.folder / "chunks/none/b.parquet", [ERASED])  # a copy of one that came and went
    purge(db, "none")
    table.refresh(forget_absent=True)
    down.start()
    eventually(lambda: len(db.pool().workers) == 2)
    with pytest.raises(foresum.TableError, match=r"b\.parquet on worker-1 .* purged"):
        table.refresh()


@pytest.mark.parametrize("is_added_first", [False, True])
def test_dropped_before_its_first_purge(cluster, db, is_added_first):
    pair = Pair(cluster, db, f"dropped{is_added_first}")
    pair.file(pair.up, "b").unlink()
    pair.table.refresh(forget_absent=True)
    pair.table.drop()
    if is_added_first:
        pair.add_again()
    purge(db, pair.name)
    pair.add_again()
    pair.start()
    pair.check()


@pytest.mark.parametrize("how", ["forgotten", "unnoticed", "replaced", "dropped"])
def test_its_disk_was_not_mounted(cluster, db, how):
    pair = Pair(cluster, db, f"bare_{how}")
    (disk := pair.down.folder / "chunks").rename(away := pair.down.folder / "away")
    disk.mkdir()
    pair.start()
    if how in ("unnoticed", "dropped"):  # as all its files have other copies
        pair.table.refresh()
    pair.file(pair.up, "b").unlink()
    pair.add_again() if how == "replaced" else pair.table.refresh(forget_absent=how == "forgotten")
    if how == "dropped":
        pair.table.drop()
    purge(db, pair.name)
    if how == "dropped":
        pair.add_again()
    away.rename(disk)
    pair.check()


@pytest.mark.parametrize("how", ["dropped", "written", "both"])
def test_its_disk_goes_while_it_is_up(cluster, db, how):
    """The table is pinned, so that only its refreshes note the loss."""
    _, up, down = cluster.nodes
    name = f"goes_{how}"
    own, disk = (node.folder / "chunks" / name for node in (up, down))
    for folder in own, disk:
        put(folder / "a.parquet", ["kept"])
        put(folder / "b.parquet", [ERASED])
    table = db.add_table(name, f"workers:{name}", pinned=True, samples=False)
    away = disk.rename(down.folder / name)
    disk.mkdir()
    (own / "b.parquet").unlink()
    if how != "dropped":
        table.refresh(forget_absent=True)
        put(disk / "c.parquet", ["new"])
        table.refresh()
    if how != "written":
        table.drop()
    if how == "both":
        db.add_table(name, f"workers:{name}", samples=False)
    purge(db, name)
    if how == "dropped":
        db.add_table(name, f"workers:{name}", samples=False)
    disk.rename(down.folder / f"{name}_bare")
    away.rename(disk)
    with pytest.raises(foresum.TableError, match=r"b\.parquet on worker-1 .* purged"):
        db.table(name).refresh()
    assert db.table(name).info.rows == 1


@pytest.mark.parametrize("how", ["dropped", "added", "narrowed", "uploaded"])
def test_its_disk_goes_after_the_drop(cluster, db, how):
    name = f"later_{how}"
    own, top = (node.folder / "chunks" / name for node in cluster.nodes[1:])
    put(own / "own/a.parquet", ["kept"])
    put((disk := top / "disk") / "b.parquet", [ERASED])
    table = db.add_table(name, f"workers:{name}", samples=False)
    if how == "narrowed":
        db.add_table(name, f"workers:{name}/own", samples=False, replace=True)
    elif how == "uploaded":
        db.upload(name, {"x": [1]}, replace=True)
    else:
        table.drop()
    away = disk.rename(cluster.nodes[2].folder / name)
    disk.mkdir()
    if how == "added":
        db.add_table(name, f"workers:{name}", samples=False)
    purge(db, name)
    table = db.add_table(name, f"workers:{name}", samples=False, replace=True)
    away.rename(disk)
    with pytest.raises(foresum.TableError, match=r"b\.parquet on worker-1 .* purged"):
        table.refresh()


def test_a_purge_forgets_the_folders_of_a_dropped_table(cluster, db):
    file = put(cluster.nodes[1].folder / "chunks/named/who=z-folder/a.parquet", ["kept"])
    db.add_table("named", "workers:named", samples=False).drop()
    shutil.rmtree(file.parents[1])
    file.parents[1].mkdir()
    purge(db, "named")
    assert files_with("z-folder", cluster.nodes[0].folder) == []


def test_nor_does_it_keep_the_name_of_one_that_was_made_again(cluster, db):
    top = cluster.nodes[1].folder / "chunks/remade"
    for folder in "y-folder", "other":
        put(top / folder / "a.parquet", ["kept"])
    db.add_table("remade", "workers:remade", samples=False, accept_duplicates=True).drop()
    (top / "y-folder").rename(top.parents[1] / "remade")
    (top / "y-folder").mkdir()
    purge(db, "remade")
    assert files_with("y-folder", cluster.nodes[0].folder) == []


def test_a_folder_is_swapped_and_written_to_between_the_drop_and_the_purge(cluster, db):
    own, top = (node.folder / "chunks/refilled" for node in cluster.nodes[1:])
    put(own / "a.parquet", ["kept"])
    put(top / "b.parquet", ["kept", ERASED])
    db.add_table("refilled", "workers:refilled", samples=False).drop()
    dropped, away = time.time(), top.rename(top.parents[1] / "refilled")
    eventually(lambda: put(top / "b.parquet", ["kept"]).stat().st_mtime > dropped)
    purge(db, "refilled")
    table = db.add_table(
        "refilled", "workers:refilled", samples=False, pinned=True, accept_duplicates=True
    )
    assert table.info.rows == 2
    shutil.rmtree(top)
    away.rename(top)
    with pytest.raises(foresum.TableError, match=r"b\.parquet on worker-1 .* purged"):
        table.refresh()


def spread(cluster, db, name):
    """Each worker has a file of its own in each of two folders. Gives the table's last folder."""
    for node in cluster.nodes[1:]:
        for part in "both", node.name:
            file = put(
                node.folder / f"chunks/{name}/{part}/{node.name}.parquet", [f"{part} {node.name}"]
            )
    db.add_table(name, f"workers:{name}").wait()
    return file.parent


def test_a_narrower_source_bars_no_live_worker(cluster, db):
    spread(cluster, db, "narrow")
    db.add_table("narrow", f"workers:narrow/{cluster.nodes[1].name}", replace=True)
    purge(db, "narrow")
    assert db.add_table("narrow", "workers:narrow", replace=True).refresh().info.rows == 4


@pytest.mark.parametrize("is_dropped_first", [False, True])
def test_a_lost_folder_bars_none_beside_it(cluster, db, is_dropped_first):
    folder = spread(cluster, db, name := f"beside{is_dropped_first}")
    away = unmount(cluster, folder, cluster.nodes[2].folder / name)
    table = db.table(name).refresh(forget_absent=True)
    if not is_dropped_first:
        purge(db, name)
    table.drop()
    purge(db, name)
    table = db.add_table(name, f"workers:{name}")
    assert table.refresh().info.rows == 3
    away.rename(folder)
    with pytest.raises(foresum.TableError, match=r"on worker-1 .* purged"):
        table.refresh()
    assert db.table(name).info.rows == 3


def test_a_file_that_the_table_has_taken_back_may_move_with_its_folder(cluster, db):
    first, second = (node.folder / "chunks/moved" for node in cluster.nodes[1:])
    put(first / "a.parquet", ["kept"])
    for folder in first, second:
        put(folder / "disk/old/b.parquet", ["kept"])
    table = db.add_table("moved", "workers:moved", accept_duplicates=True)
    away = unmount(cluster, second / "disk", cluster.nodes[2].folder / "moved")
    table.refresh()
    purge(db, "moved")
    away.rename(second / "disk")
    table.refresh()
    (first / "disk/old/b.parquet").unlink()
    assert table.alter(pinned=True).refresh().info.rows == 2
    (second / "disk/old").rename(second / "disk/new")
    assert table.refresh().info.rows == 2
    (second / "disk/new").rename(second / "disk/newer")
    assert (
        db.add_table("moved", "workers:moved", replace=True, accept_duplicates=True).info.rows == 2
    )


def test_a_disk_that_came_back_before_the_purge_is_not_barred(cluster, db):
    folder = spread(cluster, db, "back")
    away = unmount(cluster, folder, cluster.nodes[2].folder / "back")
    eventually(lambda: "is lost" in db.table("back").info.stale)
    db.table("back").refresh(forget_absent=True).drop()
    away.rename(folder)
    table = db.add_table("back", "workers:back")
    purge(db, "back")
    table.drop()
    purge(db, "back")
    assert db.add_table("back", "workers:back").refresh().info.rows == 4


def test_its_return_purges_no_later_table_of_that_name(pair):
    purge(db := pair.db, pair.name)
    between = db.submit(f"SELECT count(*) FROM {pair.name}")
    pair.table.drop()
    db.upload(pair.name, {"x": [5]})
    later = db.submit(f"FROM {pair.name}")
    pair.start()
    eventually(lambda: is_over(db, pair.name))
    ids = [job.id for job in db.jobs()]
    assert later.id in ids and between.id not in ids  # whose version lists files never looked at
    assert later.result(120).to_pydict() == {"x": [5]}


def test_one_that_held_no_file_is_forgotten_by_any_table(cluster, db):
    _, up, down = cluster.nodes
    for node, name in (up, "mine"), (up, "ours"), (down, "ours"):
        put(node.folder / f"chunks/{name}/a.parquet", ["kept"])
    _, ours = (db.add_table(name, f"workers:{name}").wait() for name in ("mine", "ours"))
    stop(db, down)
    try:
        assert purge(db, "mine").absent == (down.name,)
        ours.refresh(forget_absent=True)
        eventually(lambda: is_over(db, "mine"))
    finally:
        down.start()
        eventually(lambda: len(db.pool().workers) == 2)


@pytest.mark.parametrize("then", ["refreshed", "replaced"])
@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_corrected_file_in_a_swapped_folder_is_counted_after_a_drop_and_a_purge(
    cluster, db, is_forgotten, then
):
    name = f"swapped{is_forgotten}{then}"
    first, second = (node.folder / "chunks" / name for node in cluster.nodes[1:])
    put(first / "a.parquet", ["kept"])
    put(second / "b.parquet", ["kept", "erased"])
    options = {"samples": False, "pinned": True, "replace": True, "accept_duplicates": True}
    add = partial(db.add_table, name, f"workers:{name}", **options)
    table = add()
    away = second.rename(cluster.nodes[2].folder / name)
    second.mkdir()
    table.refresh(forget_absent=True) if is_forgotten else table.drop()
    put(second / "b.parquet", ["kept"])
    purge(db, name)
    if is_forgotten:
        table.drop()
    table = add()
    assert table.info.rows == 2
    second.rename(cluster.nodes[2].folder / f"{name}_new")
    away.rename(second)  # with the old file at the corrected one's path
    if then == "replaced":
        assert add().info.rows == 1
    with pytest.raises(foresum.TableError, match=r"b\.parquet on worker-1 .* purged"):
        table.refresh()
    assert db.table(name).info.rows == 1
    assert table.refresh(accept_erased=True).info.rows == 3
    assert table.refresh().info.rows == 3
