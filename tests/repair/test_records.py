"""What workers and the ledger remember of files is bounded, and vouches only for what it can."""

import random
import shutil
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from foresum.coordinator.files import forgetting, retired_replicas, tombstones
from foresum.coordinator.files.forgetting import Sight
from foresum.coordinator.files.retired_replicas import Retirements, as_restored
from foresum.model.catalog.entry import Retired, retired_key
from foresum.model.codec import decode, encode
from foresum.model.table import Chunk
from foresum.tables import Listed
from foresum.tables.replicas import FindWitnessed, ForgetWitnessed
from foresum.worker.sources import witness
from foresum.worker.sources.witness import Witness


class Store:
    """As much of `Entries` as the record needs."""

    def __init__(self):
        self.records, self.data = {}, {}
        self.ledger, self.blobs = SimpleNamespace(get=self._record), SimpleNamespace(get=self._blob)

    async def put(self, data):
        self.data[blob := str(len(self.data))] = data
        return blob

    async def _record(self, key):
        return SimpleNamespace(value=self.records[key]) if key in self.records else None

    async def _blob(self, blob):
        return self.data[blob]

    @property
    def record(self):
        return decode(self.records[retired_key("t")], Retired)


def file(number):
    return Chunk(number, f"logs/{number}.parquet", f"hash {number}", 1, ("a",), (1,))


async def end(store, numbers, originals=("a",)):
    rows = np.concatenate(
        [tombstones.rows_of(file(n), dict.fromkeys(originals, 7), {"a": "pid"}) for n in numbers]
    )
    reasons = {f"{n:040x}": "deleted" for n in numbers}
    store.records |= await Retirements(store).adding("t", reasons, rows)


async def has_ended(store, number):
    found = tombstones.at(await Retirements(store).ended("t"), [path := file(number).path])
    return any(stone.is_of(file(number)) for stone in found.get(path, ()))


async def test_steady_deletions_fill_the_record_no_further_and_keep_the_files_that_are_away():
    store, sizes = Store(), []
    await end(store, [0], originals=("a", "absent"))
    for start in range(1, 320_000, 20_000):
        await end(store, range(start, start + 20_000))
        sizes.append(sum(len(store.data[blob]) for blob in store.record.blobs))
        assert len(store.records[retired_key("t")]) < 3 * retired_replicas.RECENT_BYTES
    assert sizes[-1] == sizes[-2] < 4 << 20
    assert [await has_ended(store, n) for n in (0, 1, 320_000)] == [True, False, True]


@pytest.mark.parametrize("seed", range(20))
async def test_a_file_that_ended_while_a_worker_was_away_is_never_taken_for_new(monkeypatch, seed):
    monkeypatch.setattr(forgetting, "MOST_KEPT", 16)
    monkeypatch.setattr(retired_replicas, "RECENT_BYTES", 0)
    rng, store, missed, paths = random.Random(seed), Store(), [], 3 + seed
    for number in range(150):
        old = Chunk(number, f"logs/{rng.randrange(paths)}", f"hash {number}", 1, ("a",), (1,))
        is_away = number >= 5 * seed
        originals = dict.fromkeys(["a", "b"] if is_away and rng.random() < seed / 200 else "a", 0)
        rows, sight = tombstones.rows_of(old, originals, {"a": "pid"}), Sight(["b"] * is_away)
        store.records |= await Retirements(store).adding("t", {}, rows, sight=sight)
        missed += [old] * is_away
        rows, key = await Retirements(store).ended("t"), forgetting.bookmark_of("b")
        found = tombstones.at(rows, [key, "logs/new", *(each.path for each in missed)])
        assert len(rows) <= 33
        for each in missed:
            stones = found.get(each.path, ())
            assert any(s.is_of(each) for s in stones) or forgetting.may_hide(found[key], stones)
    assert paths > 6 or not forgetting.may_hide(found[key], ())
    store.records |= await Retirements(store).adding("t", {}, sight=Sight(settled=["b"]))
    assert not tombstones.at(await Retirements(store).ended("t"), [key])


def test_a_tombstone_stays_while_a_copy_is_left_out_at_its_path(monkeypatch):
    monkeypatch.setattr(forgetting, "MOST_KEPT", 4)
    rows = np.concatenate([tombstones.rows_of(file(n), {"a": 7}, {"a": "pid"}) for n in range(9)])
    kept = forgetting.latest(rows, Sight(pending=[file(1).path]))
    assert kept.tolist() == rows[[1, 5, 6, 7, 8]].tolist()


@pytest.mark.parametrize("count", [2, 2000])
async def test_a_tombstone_outlasts_a_restore_until_its_file_counts_again(count):
    await end(store := Store(), range(count))
    store.records[retired_key("t")] = encode(as_restored(store.record))
    assert await has_ended(store, 0) and not await Retirements(store).among("t", [f"{0:040x}"])
    other = Chunk(9, file(1).path, "other bytes", 1, ("a",), (1,))
    store.records |= await Retirements(store).adding("t", {}, counted=[file(0), other])
    assert not await has_ended(store, 0) and await has_ended(store, 1)


def listed(data, path="logs/a"):
    (data / path).parent.mkdir(parents=True, exist_ok=True)
    (data / path).touch()
    return Listed(path, 0, (data / path).stat().st_ctime_ns)


@pytest.mark.parametrize("how", ["restart", "reboot", "rollback", "new folder", "disk apart"])
def test_a_later_process_is_a_witness_only_if_the_disk_cannot_have_gone_back(
    tmp_path, monkeypatch, how
):
    with TemporaryDirectory(dir="/dev/shm" if how == "disk apart" else tmp_path) as name:
        first = Witness("w", data := Path(name), tmp_path)
        snapshot = (tmp_path / witness.FILE).read_bytes()
        first.note([file := listed(data)])
        (data / file.path).unlink()
        if how == "reboot":
            monkeypatch.setattr(witness, "_boot", lambda: "another")
        if how == "rollback":
            (tmp_path / witness.FILE).write_bytes(snapshot)
        if how == "new folder":
            shutil.copytree((data / "logs").rename(data / "old"), data / "logs")
        order = FindWitnessed({file.path: file.stamp, "logs/unlisted": file.stamp})
        assert first.find(order) == [file.path]
        assert Witness("w", data, tmp_path).find(order) == [file.path] * (how == "restart")


def test_folders_from_before_a_file_came_have_not_seen_it_deleted(tmp_path):
    (tmp_path / "data/logs").mkdir(parents=True)
    (own := Witness("w", tmp_path / "data", tmp_path)).note([Listed("logs/a", 0, at := 2**62)])
    assert at > time.time_ns() and own.find(FindWitnessed({"logs/a": at})) == []


def test_a_witness_forgets_the_oldest_files(tmp_path, monkeypatch):
    monkeypatch.setattr(witness, "MOST_MARKS", 10)
    own, files = Witness("w", tmp_path, tmp_path), [listed(tmp_path, f"d/{n}") for n in range(99)]
    for each in files:
        own.note([each])
        (tmp_path / each.path).unlink()
        assert (tmp_path / witness.FILE).stat().st_size <= 20 * witness.MARK_BYTES
    order = FindWitnessed({each.path: each.stamp for each in files})
    latest = [each.path for each in files[-10:]]
    assert own.find(order) == Witness("w", tmp_path, tmp_path).find(order) == latest


def test_a_mark_that_is_forgotten_on_a_full_disk_is_not_back_after_a_restart(tmp_path, monkeypatch):
    own = Witness("w", tmp_path, tmp_path)
    own.note([file := listed(tmp_path)])
    (tmp_path / file.path).unlink()
    order = FindWitnessed({file.path: file.stamp})
    assert own.find(order) == [file.path]
    monkeypatch.setattr(witness, "drafted", Mock(side_effect=OSError("no space")))
    own.forget(ForgetWitnessed(order.stamps))
    assert own.find(order) == Witness("w", tmp_path, tmp_path).find(order) == []
