"""Three blob stores behind real links."""

import asyncio
import errno
import os

import pytest

from foresum.blobs import FEW_BLOBS, Blobs, LocalBlobStore
from foresum.blobs.local import blob_id
from foresum.model.errors import NotFound, Unavailable
from foresum.wire import listen

LARGE = bytes(range(256)) * 8192
HISTORY = [b"%d" % n for n in range(FEW_BLOBS + 1)]


@pytest.fixture
async def three(tmp_path):
    handlers = [{}, {}, {}]
    servers = [await listen("127.0.0.1:0", served, None) for served in handlers]
    addresses = [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
    everyone = []
    for n, served in enumerate(handlers):
        everyone.append(
            Blobs(LocalBlobStore(tmp_path / str(n)), addresses[:n] + addresses[n + 1 :], None)
        )
        served.update(everyone[n].handlers)
    yield everyone
    for blobs, server in zip(everyone, servers, strict=True):
        blobs.close()
        server.close()


def fill_disk(blobs):
    def write(id, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    blobs.local.write = write


def store(contents, *holders):
    copies = {blob_id(data, "job"): data for data in contents}
    for blobs in holders:
        for id, data in copies.items():
            blobs.local.write(id, data)
    return copies


async def test_a_put_needs_a_majority_of_disks_but_not_its_own(three):
    first, second, third = three
    fill_disk(first)
    id = await first.put(LARGE, "job")
    assert second.local.read(id) == third.local.read(id) == await first.get(id) == LARGE
    fill_disk(second)
    with pytest.raises(Unavailable, match="No space left"):
        await first.put(b"more", "job")


async def test_a_peer_that_never_answers_holds_up_neither_a_put_nor_a_get(three):
    first, second, third = three
    second._keep = second._read = lambda *_: asyncio.Event().wait()
    id = await first.put(LARGE, "job")
    first.local.remove(first.local.condemn())
    assert await first.get(id) == LARGE
    assert third.local.ids() == {id}


async def test_a_damaged_copy_is_never_served_and_can_be_restored(three, tmp_path):
    first, _, third = three
    fill_disk(third)
    id = await first.put(LARGE, "job")
    (path,) = tmp_path.glob(f"0/*/{id}")
    path.write_bytes(b"x" + LARGE[1:])
    assert await first.get(id) == LARGE
    assert first.local.lacks([id]) == [id]
    assert await first.restore([id]) == {}
    assert path.read_bytes() == LARGE


async def test_an_empty_disk_waits_only_for_blobs_that_lack_a_majority(three):
    empty, second, third = three
    store(HISTORY, second, third)
    scarce = store([b"a"], second) | store([b"b"], third)
    await empty.catch_up()
    assert empty.local.ids() == scarce.keys()


async def test_disks_emptied_one_after_another_lose_none_of_a_long_history(three):
    history = store(HISTORY, *three)
    for blobs in three * 2:
        blobs.local.remove(blobs.local.condemn())
        await blobs.catch_up()
        disks = [other.local.ids() for other in three]
        assert all(sum(id in disk for disk in disks) >= 2 for id in history)
    assert {id: await three[0].get(id) for id in history} == history


@pytest.mark.parametrize("is_readable", [True, False])
async def test_a_copy_that_has_rotted_unnoticed_makes_no_majority(three, tmp_path, is_readable):
    history = store(HISTORY, *three)
    (path,) = tmp_path.glob(f"0/*/{(rotten := min(history))}")
    path.write_bytes(b"rot")
    if not is_readable:
        path.unlink()
        path.mkdir()
    for blobs in three[1:]:
        blobs.local.remove(blobs.local.condemn())
        await blobs.catch_up()
    assert three[1].local.ids() == {rotten}
    assert {id: three[2].local.read(id) for id in history} == history


async def test_unreadable_copies_on_both_peers_keep_no_coordinator_out(three, tmp_path):
    history = store(HISTORY, *three[:2])
    for number, id in enumerate(sorted(history)[:2]):
        (path,) = tmp_path.glob(f"{number}/*/{id}")
        path.unlink()
        path.mkdir()
    await three[2].catch_up()
    assert three[2].local.ids() == set(sorted(history)[:2])


async def test_restoring_gathers_small_and_large_blobs_from_wherever_they_are(three):
    empty, second, third = three
    copies = store([*HISTORY[::2], LARGE, LARGE + b"1"], second) | store(HISTORY[1::2], third)
    assert await empty.restore(["job." + "0" * 64, *sorted(copies)]) == {}
    assert {id: empty.local.read(id) for id in empty.local.ids()} == copies


async def test_a_full_disk_fails_the_whole_restore(three):
    full, second, _ = three
    copies = store(HISTORY, second)
    fill_disk(full)
    assert (await full.restore(copies)).keys() == copies.keys()


async def test_a_blob_that_is_swept_after_it_was_listed_is_no_loss(three, caplog):
    empty, second, _ = three
    kept, swept = store([b"kept"], second), store([b"never committed"], second)
    list_ids = second.local.ids

    def list_and_sweep():
        second.local.ids = list_ids
        listed = second.local.condemn()
        second.local.remove(swept)
        return listed

    second.local.ids = list_and_sweep
    await empty.catch_up()
    assert empty.local.ids() == kept.keys()
    assert caplog.messages == []


async def test_an_id_names_no_other_file(three):
    id = await three[0].put(b"data", "../a job")
    assert id.startswith("---a-job.")
    for wrong in ("../../identity.json", "", "job." + "0" * 64):
        with pytest.raises(NotFound):
            await three[0].get(wrong)


def test_a_blob_is_synced_before_it_is_named_and_its_name_before_returning(tmp_path, monkeypatch):
    local, id, synced = LocalBlobStore(tmp_path), "job." + "0" * 64, []
    monkeypatch.setattr(os, "fsync", lambda _: synced.append(local.ids()))
    local.write(id, b"data")
    assert synced == [set(), {id}]


def test_writing_a_condemned_blob_again_spares_it(tmp_path):
    local, (spared, lost) = LocalBlobStore(tmp_path), (f"job.{digit * 64}" for digit in "01")
    local.write(spared, b"")
    local.write(lost, b"")
    condemned = local.condemn()
    local.write(spared, b"")
    local.remove(condemned)
    assert local.ids() == {spared}
