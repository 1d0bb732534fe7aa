"""A watch tells what a whole listing would, whatever is done to the files."""

import asyncio
import os
import random
import shutil
from pathlib import Path

import pytest

from foresum.model.errors import TableError
from foresum.tables import list_files
from foresum.tables.sources import listing
from foresum.tables.sources.watching import Look, Stirred
from foresum.tables.stores import storage
from foresum.worker.sources.watches import Watches
from tests.durability.rig import until


class Caller:
    """Keeps a listing from nothing but the differences that it is told."""

    def __init__(self, source, folder=Path()):
        self.source, self.watches = str(source), Watches("w", folder)
        self.closed, self.told = asyncio.Future(), []
        self.send, self.files, self.digest = self.told.append, {}, None

    async def look(self, within=0.0):
        seen = await self.watches.look(self, Look(self.source, self.digest, within=within))
        kept = {} if seen.is_whole else {p: f for p, f in self.files.items() if p not in seen.gone}
        self.files, self.digest = kept | {file.path: file for file in seen.files}, seen.digest
        return seen


def put(path, text="x"):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


@pytest.mark.parametrize("source", ["logs", "logs/*/*.csv", "workers:logs", "workers:"])
async def test_random_changes(tmp_path, source):
    dice, base = random.Random(source), tmp_path / "base"
    source = source if source.startswith("workers:") else f"{base}/{source}"
    put(outside := tmp_path / "outside.csv")
    caller = Caller(source, base)
    for turn in range(400):
        folder, other = (base / "logs" / dice.choice(["a", "b", "_c", "a/d"]) for _ in range(2))
        path = folder / dice.choice(["1.csv", "2.csv", ".3.csv", "README", "4.json"])
        step = dice.randrange(12)
        if step < 4:
            put(path, "x" * turn)
        elif step == 4:
            path.unlink(missing_ok=True)
        elif step == 5 and path.exists() and other.exists():
            path.rename(other / "2.csv")
        elif step == 6:
            shutil.rmtree(dice.choice([folder, folder, base / "logs"]), ignore_errors=True)
        elif step == 7 and folder.exists() and not (base / "logs/e").exists():
            folder.rename(base / "logs/e")
        elif step == 8 and folder.exists() and not os.path.lexists(path):
            path.symlink_to(outside)
        elif step == 9:
            put(outside, "y" * turn)
        if dice.random() < 0.7:
            await caller.look()
            assert caller.files == {file.path: file for file in list_files(source, base)}


async def test_a_new_file_costs_no_listing_and_is_told_of_once(tmp_path, monkeypatch):
    for number in range(50):
        put(tmp_path / f"{number}.csv")
    caller = Caller(tmp_path)
    assert (await caller.look()).is_watched
    monkeypatch.setattr(listing.Walk, "run", None)
    for name in (".draft", "new.csv", "newer.csv"):
        put(tmp_path / name)
    await until(lambda: caller.told)
    (tmp_path / "0.csv").unlink()
    await until(lambda: len(caller.told) > 1)
    assert caller.told == [Stirred(str(tmp_path), "", False), Stirred(str(tmp_path), "", True)]
    seen = await caller.look()
    assert (len(seen.files), seen.gone) == (2, [f"{tmp_path}/0.csv"])


async def test_those_who_ask_during_a_listing_share_the_next_one(tmp_path, monkeypatch):
    put(tmp_path / "0.csv")
    listings, run = [], listing.Walk.run
    monkeypatch.setattr(storage, "is_remote", lambda _: True)
    monkeypatch.setattr(listing.Walk, "run", lambda *given: listings.append(1) or run(*given))
    caller = Caller(tmp_path)
    seen = await asyncio.gather(*(caller.look() for _ in range(50)))
    assert len(listings) == 2 and not seen[0].is_watched
    assert (await caller.look(within=60)).age > 0 and len(listings) == 2
    caller.digest = 7  # it may be of a listing that is newer than this worker's
    assert (await caller.look(within=60)).age <= 0 and len(listings) == 3


async def test_a_folder_that_becomes_a_delta_table_is_refused(tmp_path):
    put(tmp_path / "0.parquet")
    await (caller := Caller(tmp_path)).look()
    (tmp_path / "_delta_log").mkdir()
    for _ in range(2):
        with pytest.raises(TableError, match="Delta"):
            await caller.look()


async def test_a_listing_that_is_the_known_one_again_says_so(tmp_path):
    put(tmp_path / "0.csv")
    caller = Caller(tmp_path)
    await caller.look()
    known = Look(caller.source, caller.digest)
    assert not (await caller.watches.look(caller, known)).reverted
    put(tmp_path / "1.csv")
    assert not (await caller.look()).reverted
    (tmp_path / "1.csv").unlink()
    seen = await caller.watches.look(caller, known)
    assert seen.digest == known.known and seen.reverted


async def test_each_file_that_leaves_an_own_disk_is_told_of_with_no_look(tmp_path):
    for name in ("0.csv", "1.csv", "day/2.csv", "kept.csv"):
        put(tmp_path / "t" / name)
    await (caller := Caller("workers:t", tmp_path)).look()
    stamps = {path: file.stamp for path, file in caller.files.items() if "kept" not in path}
    (tmp_path / "t/0.csv").unlink()
    await until(lambda: caller.told)
    (tmp_path / "t/1.csv").unlink()
    (tmp_path / "t/day").rename(tmp_path / "day")
    await until(lambda: {p: at for n in caller.told for p, at in n.departed.items()} == stamps)
