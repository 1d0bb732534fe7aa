"""Nothing is written beneath the mount point of a volume that is away, not even the first table."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from foresum.coordinator.jobs import copy_to
from foresum.ledger import Record
from foresum.model.catalog.access import Caller
from foresum.model.errors import TableError
from foresum.model.unload import Destination, FindMount, OpenStaging
from foresum.unload import covered, volumes
from foresum.unload.committing import close_staging, open_staging


class Link:
    def __init__(self, is_apart):
        self.is_apart = is_apart

    async def call(self, order, *_):
        if isinstance(order, FindMount):
            return "" if self.is_apart else volumes.find_mount(order)
        if isinstance(order, OpenStaging):
            return open_staging(order, Path("/nowhere"))
        return close_staging(order)


class Rig:
    def __init__(self, place, *apart):
        self.place, self.view = place, {}
        hellos = (SimpleNamespace(address=f"host{n}:1") for n in range(len(apart)))
        live = {h.address: Mock(hello=h, link=Link(a)) for h, a in zip(hellos, apart, strict=True)}
        store = Mock(settle=self.settle, mirror=Mock(records=self.view))
        self.unloads = copy_to.Unloads([str(place)], store, Mock(), Mock(), Mock(live=live))

    async def settle(self, rule):
        if change := rule(self.view):
            self.view |= {key: Record(value, 1) for key, value in change.put.items()}

    async def write(self, is_table=True):
        path = self.place / ("_foresum/f" if is_table else "copied")
        await self.unloads.open(
            "job", Caller("ann", False, False), Destination(str(path), is_table=is_table)
        )


@pytest.fixture
def place(tmp_path, monkeypatch):
    monkeypatch.setattr(copy_to, "_folder_ids", lambda _: set())
    monkeypatch.setattr(copy_to, "RETRY_SECONDS", 0)
    for name in "DECLARED", "MOUNTED":
        monkeypatch.setattr(volumes, name, tmp_path / name)
        list_in(tmp_path / name)
    (place := tmp_path / "a volume").mkdir()
    return place


def list_in(table, *points):
    points = (str(point).replace(" ", r"\040") for point in ("/", *points))
    table.write_text("# a comment\n" + "".join(f"disk {p} ext4 defaults 0 0\n" for p in points))


@pytest.mark.parametrize("is_table", [True, False])
async def test_a_volume_that_the_machine_lists_must_be_mounted(place, is_table):
    list_in(volumes.DECLARED, place.parent, f"{place}/")
    with pytest.raises(TableError, match="is not mounted"):
        await Rig(place, False).write(is_table)
    assert not any(place.iterdir())
    list_in(volumes.MOUNTED, place)  # which hides whatever is missing above it
    await Rig(place, False).write(is_table)


async def test_so_must_one_that_the_cluster_has_seen_until_its_folder_is_made(place):
    rig = Rig(place, False)
    list_in(volumes.MOUNTED, place)
    noting = asyncio.create_task(rig.unloads.note_mounts(lambda: True))
    async with asyncio.timeout(30):
        while not rig.view:
            await asyncio.sleep(0)
    noting.cancel()
    list_in(volumes.MOUNTED)
    with pytest.raises(TableError, match="Mount its volume"):
        await rig.write()
    assert not any(place.iterdir())
    (place / "_foresum").mkdir()
    await rig.write()


async def test_another_machine_must_see_the_first_tables_folder(place):
    with pytest.raises(TableError, match="do not share"):
        await Rig(place, True, True).write()
    assert not any(place.iterdir())
    await Rig(place, False, False).write()


MOUNTING = """
import subprocess, sys, pathlib, foresum
from tests.purge.test_leftovers import purge
from tests.waiting import eventually
from tests.writes.rig import run

out, is_running = pathlib.Path(sys.argv[1]), sys.argv[2] == "True"
options = {"folder": out.with_name("cluster"), "workers": 1, "planners": 1, "outputs": [out]}

def mount():
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", out], check=True)

def check(db):
    eventually(lambda: not is_running or list(out.glob("_foresum/.moved-*")))
    assert run(db, "SELECT sum(range) FROM t WHERE sin(range) < 2") == [(45,)]
    run(db, "DROP TABLE t")
    assert purge(db, "t").is_clean and not list(out.rglob("*.parquet"))

with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
    run(db, "CREATE TABLE t USING iceberg AS FROM range(10)")
    if is_running:
        mount()
        check(db)
if not is_running:
    mount()
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        check(db)
"""
STOPPED = pytest.mark.xfail(raises=AssertionError, reason="no worker has the hidden folder open")


@pytest.mark.parametrize("is_running", [True, pytest.param(False, marks=STOPPED)])
def test_tables_are_moved_onto_a_volume_that_is_mounted_over_them(tmp_path, is_running):
    apart = ["unshare", "--mount", "--propagation", "private"]
    may_mount = [*apart, "mount", "-t", "tmpfs", "tmpfs", tmp_path]
    if volumes.mount_of(str(tmp_path)) != "/" or subprocess.call(may_mount):
        pytest.skip("it needs root, and a folder on the root file system")
    (out := tmp_path / "out").mkdir()
    words = [*apart, sys.executable, "-c", MOUNTING, out, str(is_running)]
    assert subprocess.call(words, cwd=Path(__file__).parents[2], timeout=300) == 0
    assert not any(out.iterdir())


@pytest.fixture
def moving(tmp_path):
    """A table's file beneath a mount, its path on the mount, and what moves it."""
    bare, place = tmp_path / "bare", tmp_path / "place"
    original, target = bare / "_foresum/t/a.parquet", place / "_foresum/t/a.parquet"
    for file in original, target:
        file.parent.mkdir(parents=True)
    original.write_bytes(b"all the rows")
    held = os.open(bare, os.O_RDONLY)
    yield original, target, lambda: covered.move(held, str(place), str(place))
    os.close(held)


@pytest.mark.parametrize("there", [b"", b"all the", b"all the rows"])
def test_a_copy_that_was_cut_short_does_not_stand_for_its_original(moving, there):
    original, target, move = moving
    target.write_bytes(there)
    move()
    assert target.read_bytes() == b"all the rows" and not original.exists()


def test_nothing_is_deleted_if_the_volume_has_other_bytes(moving):
    original, target, move = moving
    target.write_bytes(b"all the \0\0\0\0")
    with pytest.raises(OSError, match=r"t/a\.parquet"):
        move()
    assert (original.read_bytes(), target.read_bytes()) == (b"all the rows", b"all the \0\0\0\0")


SHOWING = """
import os, subprocess, sys
from foresum.unload import covered

os.chdir(sys.argv[1])
held, out, walk = os.open("out", os.O_RDONLY), os.path.abspath("out"), os.walk
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "other"], check=True)
if sys.argv[2] == "overlay":
    os.mkdir("other/upper"), os.mkdir("other/work")
    layers = "lowerdir=out,upperdir=other/upper,workdir=other/work"
    subprocess.run(["mount", "-t", "overlay", "-o", layers, "overlay", out], check=True)
else:
    subprocess.run(["mount", "--bind", "other", out], check=True)
    os.walk = lambda *a, **k: subprocess.check_call(["umount", "-l", out]) or walk(*a, **k)
covered.move(held, out, out)
assert any(os.path.exists(f"{top}/_foresum/t/a.parquet") for top in ("out", "other"))
"""


@pytest.mark.parametrize("mount", ["overlay", "gone midway"])
def test_a_file_is_not_taken_for_its_own_copy(tmp_path, mount):
    apart = ["unshare", "--mount", "--propagation", "private"]
    for name in "out/_foresum/t", "other":
        (tmp_path / name).mkdir(parents=True)
    layers = f"lowerdir={tmp_path}/out:{tmp_path}/other"
    if subprocess.call([*apart, "mount", "-t", "overlay", "-o", layers, "overlay", tmp_path]):
        pytest.skip("it needs root, and overlays")
    (original := tmp_path / "out/_foresum/t/a.parquet").write_bytes(b"all the rows")
    assert subprocess.call([*apart, sys.executable, "-c", SHOWING, tmp_path, mount]) == 0
    assert mount != "overlay" or original.read_bytes() == b"all the rows"
