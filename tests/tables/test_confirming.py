"""No listing that a move has torn is told of, and one that only grows or shrinks always is."""

import random
import time
from itertools import count

import pytest

from foresum.tables import Listed
from foresum.tables.inspection import CLOCK_TICK
from foresum.tables.sources import listing
from foresum.tables.sources.confirming import Listings, Stirs, apply
from foresum.tables.sources.watching import TORN, Watch
from foresum.tables.stores import storage
from tests.tables.test_watching import Caller, put
from tests.waiting import eventually


def slow_listings(change, files):
    """Each looks at three folders in turn, and the files may change after each."""
    while True:
        found = {}
        for folder in "abc":
            found |= {path: Listed(path, 1, 1) for path in files if path[0] == folder}
            change()
        yield found


def sound_ones(change, files, turns=300):
    listings, told = Listings(), {}
    for _, found in zip(range(turns), slow_listings(change, files), strict=False):
        if (sound := listings.add(found.keys() | listings.latest.keys(), found)) is not None:
            apply(sound, told)
            yield from [told] * bool(told)


@pytest.mark.parametrize("seed", range(20))
def test_files_that_move_once_are_each_listed_once(seed):
    dice = random.Random(seed)
    waiting = [f"{dice.choice('abc')}/{number}" for number in range(200)]
    files = set(waiting)

    def move():
        if waiting and dice.random() < 0.3:
            files.remove(path := waiting.pop())
            files.add(dice.choice("abc") + path[1:])

    counted = [sorted(int(path[2:]) for path in told) for told in sound_ones(move, files)]
    assert len(counted) > 100 and all(each == list(range(200)) for each in counted)


@pytest.mark.xfail(reason="its listings are also those of a file that was deleted", strict=True)
def test_a_file_that_dodges_two_listings_is_not_taken_for_deleted():
    """Each time, it moves to the folder that has just been listed."""
    files, moves = {"c/0", "a/1"}, iter([None] * 6 + [None, "b/0", None, "a/0"])

    def move():
        if new := next(moves, None):
            files.difference_update({"b/0", "c/0"})
            files.add(new)

    assert all(len(told) == 2 for told in sound_ones(move, files, turns=6))


@pytest.mark.parametrize("is_growing", [True, False])
def test_files_that_only_come_or_only_go_are_never_in_doubt(is_growing):
    dice, numbers = random.Random(0), count(1000)
    files = {f"{dice.choice('abc')}/{number}" for number in range(1000)}

    def change():
        files.add(f"{dice.choice('abc')}/{next(numbers)}") if is_growing else files.pop()

    assert len(list(sound_ones(change, files))) >= 298


@pytest.mark.parametrize("is_watched", [True, False])
@pytest.mark.parametrize("way", ["ab", "ba"])
async def test_a_file_that_moves_during_a_listing(tmp_path, monkeypatch, way, is_watched):
    def names(folder):
        if folder == f"{tmp_path}/a" and moves:  # b has been listed
            old, new = (tmp_path / each / moves[-1] for each in way)
            old.rename(new), moves.pop()
        return sorted(real(folder))

    moves, real = [], listing._names
    for name in "a/0.csv", "b/1.csv", *(f"{way[0]}/{n}.csv" for n in range(2, 5)):
        put(tmp_path / name)
    monkeypatch.setattr(storage, "is_remote", lambda _: not is_watched)
    monkeypatch.setattr(listing, "_names", names)
    await (caller := Caller(tmp_path)).look()
    moves += ["2.csv", "3.csv", "4.csv"]
    (tmp_path / "new").mkdir()
    assert not (await caller.look()).doubt and len(moves) < 3
    assert sorted(path[-5] for path in caller.files) == list("01234")


async def test_files_that_never_hold_still_are_told_of_with_a_doubt(tmp_path, monkeypatch):
    def names(folder):
        (tmp_path / f"{(number := next(numbers))}.csv").rename(tmp_path / f"{number + 1}.csv")
        return real(folder)

    put(tmp_path / "0.csv")
    caller, numbers, real = Caller(tmp_path), count(), listing._names
    monkeypatch.setattr(storage, "is_remote", lambda _: True)
    with monkeypatch.context() as patch:
        patch.setattr(listing, "_names", names)
        assert (await caller.look()).doubt == TORN
    assert not (await caller.look()).doubt and len(caller.files) == 1


async def test_a_link_that_is_switched_beyond_a_linked_folder_is_seen_at_once(tmp_path):
    for version in "12":
        put(tmp_path / f"v{version}/{version}.csv")
    put(tmp_path / "logs/0.csv")
    (tmp_path / "current").symlink_to("v1")
    (tmp_path / "logs/eu").symlink_to(tmp_path / "current")
    await (caller := Caller(tmp_path / "logs")).look()
    (tmp_path / "next").symlink_to("v2")
    (tmp_path / "next").rename(tmp_path / "current")
    await caller.look()
    assert sorted(path[-5] for path in caller.files) == ["0", "2"]


@pytest.mark.parametrize("hops", [2, 3, 40])
async def test_a_file_on_a_local_disk_cannot_dodge_its_listings(tmp_path, monkeypatch, hops):
    """It moves on just before each look at it."""

    def hop():
        (tmp_path / f"{places[0]}.csv").rename(tmp_path / f"{places[1]}.csv")
        places.pop(0)

    def again(walk, paths):
        hop() if places[1:] else None
        return real(walk, paths)

    places, real = list(range(hops + 2)), listing.Walk.again
    put(tmp_path / "0.csv"), put(tmp_path / "still.csv")
    await (caller := Caller(tmp_path)).look()
    monkeypatch.setattr(listing.Walk, "again", again)
    hop()
    while places[1:]:
        assert (await caller.look()).doubt == TORN or len(caller.files) == 2
    assert not (await caller.look()).doubt and len(caller.files) == 2


async def test_nor_can_it_by_way_of_a_folder_that_is_not_yet_watched(tmp_path, monkeypatch):
    def names(folder):
        if folder == f"{tmp_path}/b" and moves:  # c has been listed
            (tmp_path / "a/0.csv").rename(tmp_path / moves.pop())
        return sorted(real(folder))

    def again(walk, paths):
        if (tmp_path / "c/0.csv").exists():
            (tmp_path / "c/0.csv").rename(tmp_path / "b/0.csv")
        return real_again(walk, paths)

    moves, real, real_again = ["c/0.csv"], listing._names, listing.Walk.again
    for name in "a/0.csv", "b/1.csv", "c/2.csv":
        put(tmp_path / name)
    monkeypatch.setattr(listing, "_names", names)
    monkeypatch.setattr(listing.Walk, "again", again)
    assert not (await (caller := Caller(tmp_path)).look()).doubt and len(caller.files) == 3


@pytest.mark.parametrize("hops", [2, 3])
async def test_a_file_on_a_network_mount_is_sought_while_its_folders_change(
    tmp_path, monkeypatch, hops
):
    """In each listing it moves to a folder that has been read, just before its own is."""

    def names(folder):
        if places[1:] and folder == f"{tmp_path}/{places[0]}":
            eventually(has_ticked)
            (tmp_path / f"{places.pop(0)}/0.csv").rename(tmp_path / f"{places[0]}/0.csv")
        return sorted(real(folder))

    def has_ticked():
        return time.time() - (tmp_path / places[1]).stat().st_ctime > CLOCK_TICK

    places, real = list("abcd"[: hops + 1]), listing._names
    for name in "a/0.csv", *(f"{place}/1.csv" for place in places):
        put(tmp_path / name)
    monkeypatch.setattr(storage, "is_remote", lambda _: True)
    monkeypatch.setattr(Watch, "hear", lambda *_: None)  # another machine moves it
    await (caller := Caller(tmp_path)).look()
    monkeypatch.setattr(listing, "_names", names)
    while places[1:]:
        assert (await caller.look()).doubt == TORN or len(caller.files) == hops + 2
    assert not (await caller.look()).doubt and len(caller.files) == hops + 2


def test_a_folder_that_changes_for_another_reason_only_delays_a_deletion():
    listings, both = Listings(), {path: Listed(path, 1, 1) for path in "ab"}
    for found in both, both, {"a": both["a"]}:
        listings.add("ab", found)
    busy = Stirs(has_changed_folder=True)
    told = [listings.add("ab", {"a": both["a"]}, busy) for _ in range(3)]
    assert told == [None, None, {"b": None}] and listings.is_settled


def test_a_loss_stays_in_doubt_after_a_torn_listing_was_told_of():
    """Its file goes on through new folders, from which no departure is heard."""
    listings, both = Listings(), {path: Listed(path, 1, 1) for path in "ab"}
    one, unheard = {"a": both["a"]}, Stirs(has_arrival=True, has_new_folder=True)
    for found in both, both, one:
        listings.add("ab", found)
    for _ in range(3):
        assert listings.add("ab", one, unheard) is None and not listings.is_settled
        listings.release()
    assert listings.add("ab", one) is not None and listings.is_settled
