"""Nothing is swept, or left out of a backup, on the strength of a failed read."""

import errno
import tarfile
from contextlib import contextmanager

import pytest

from foresum.cluster import operate
from foresum.coordinator import retention
from foresum.coordinator.backup import Backups
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.catalog.versions import ROOT, Root
from foresum.model.codec import encode
from foresum.model.config import Config, Limits, Member
from foresum.model.errors import NotFound, Unavailable
from foresum.model.messages.backup import Dump, Dumped
from foresum.model.messages.control import GetBlob
from foresum.wire import listen
from tests.durability.rig import Node


@contextmanager
def failing(node, path):
    def read(id):
        raise OSError(errno.EIO, "Input/output error")

    node.blobs.local.read = read
    yield Unavailable
    del node.blobs.local.read


@contextmanager
def absent(node, path):
    aside = path.rename(path.parent.parent / "aside")
    yield NotFound
    aside.rename(path)


@contextmanager
def misread(node, path):
    data = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        file.write(b"?")
        yield NotFound
        file.seek(0)
        file.write(data)


@pytest.fixture
async def stored(ledger, tmp_path, monkeypatch):
    """A coordinator that has just started, a table's root, and its part."""
    monkeypatch.setattr(retention, "UNNAMED_SECONDS", -1.0)
    monkeypatch.setattr(retention, "FENCE_SECONDS", 0.0)
    before = Node(ledger, tmp_path, Limits())
    part = await before.blobs.put(b"part", "catalog")
    root = await before.blobs.put(encode(Root("Table logs", part, {})), ROOT)
    records = {key_of("logs"): encode(Entry(name="logs", table=root)), "cluster/ledger": b"id"}
    await ledger.commit({}, records)
    before.crash()
    node = Node(ledger, tmp_path, Limits())
    yield node, root, part
    node.crash()


@pytest.mark.parametrize("fault", [failing, absent, misread])
async def test_a_root_that_cannot_be_read_for_a_while_keeps_its_parts(stored, tmp_path, fault):
    node, root, part = stored
    dump = Backups(node.store, node.blobs, node.retention).handlers[Dump]
    with fault(node, tmp_path / "v1" / root) as error:
        with pytest.raises(error):
            await node.blobs.get(root)
        await node.retention.sweep()
        assert node.blobs.local.lacks([part]) == []
        for step in lambda: dump(None, Dump()), lambda: node.retention.sweep(at_once=True):
            with pytest.raises(error):
                await step()
    await node.retention.sweep()
    assert node.blobs.local.lacks([root, part]) == []
    assert sorted((await dump(None, Dump())).blobs) == sorted([root, part])


async def test_dropping_a_table_that_is_lost_lets_the_sweep_go_on(stored, ledger, tmp_path):
    node, root, _ = stored
    (tmp_path / "v1" / root).write_bytes(b"damaged for good")
    with pytest.raises(NotFound, match="catalog/tables/logs"):
        await node.retention.sweep(at_once=True)
    await ledger.commit({}, {}, [key_of("logs")])
    await node.retention.sweep(at_once=True)
    assert list((tmp_path / "v1").iterdir()) == []


async def test_a_backup_takes_a_later_moment_if_only_an_absent_peer_might_have_a_blob(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(operate, "SECONDS", 1.0)
    moments = iter([Dumped({}, ["swept", "kept"]), Dumped({}, ["kept"])])

    def get(_, wanted):
        if wanted.id == "swept":
            raise Unavailable("cannot connect to the third coordinator")
        return b"rows"

    server = await listen("127.0.0.1:0", {Dump: lambda *_: next(moments), GetBlob: get}, None)
    config = Config((Member("c", port=server.sockets[0].getsockname()[1] - 1),))
    with tarfile.open(tmp_path / "backup.tar", "w") as tar:
        assert (await operate._save(config, tar)).blobs == ["kept"]
    server.close()
