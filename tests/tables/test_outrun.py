"""A coordinator whose peers are always first to take a growing table's new files."""

import asyncio
import time
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.listings import Looks, has_overtaken
from foresum.coordinator.files.refresher import Refresher
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.table import Chunk, Layout, Table
from foresum.tables import SHARED, Listed, summaries
from foresum.tables.sources.watching import TORN, Seen


def table_with(paths):
    chunks = [Chunk(n, path, "", 1, (), (1,)) for n, path in enumerate(paths)]
    return Table("t", Layout("parquet", ()), chunks, summaries.of_nothing())


def looks_at(new, gone="", as_of=0.0, doubt=""):
    files = [Listed(path, 1, 1) for path in new]
    seen = Seen(1, files, list(gone), False, 0.0, 0.0, False, 0.0, doubt=doubt)
    return Looks({SHARED: seen}, {}, {SHARED: as_of}, {})


async def test_it_is_as_well_checked_as_the_last_look_that_they_have_overtaken():
    """Each look sees two new files, and a peer then takes the first of them."""
    paths, entry = "abcdefghij", Entry(name="t", source="/t", surveys=1)

    async def look(*_):
        taken = follower.entry.surveys
        return looks_at(paths[taken : taken + 2], as_of=float(taken))

    async def lose(*_):
        nonlocal entry
        assert entry.surveys < len(paths), "it has tried for as long as files came"
        entry = replace(entry, surveys=entry.surveys + 1)

    refresher = SimpleNamespace(
        table=AsyncMock(side_effect=lambda entry: table_with(paths[: entry.surveys])),
        places=AsyncMock(return_value=SourceState()),
        turn=lambda _: nullcontext(),
        take=lose,
    )
    entries = SimpleNamespace(read=AsyncMock(side_effect=lambda _: (entry, 0)))
    workers = SimpleNamespace(live={"w": None})
    looker = SimpleNamespace(
        workers=workers, holders=lambda _: [SHARED], look=look, first_asked=0.0
    )
    follower = Follower(entry, True, entries, looker, refresher)
    following = asyncio.create_task(follower.run())
    try:
        await follower.await_round(0.0, 60)
        assert (follower.checked, follower.unchecked, follower.entry.surveys) == (1.0, "", 3)
    finally:
        following.cancel()


async def test_a_slow_survey_does_not_bring_back_a_file_that_came_and_went():
    """A peer has seen the file, and commits only after this one has found the old listing."""
    entry = first = Entry(name="t", source="/t", surveys=1)
    seen = replace(looks_at("").seen[SHARED], reverted=1.0)

    async def amend(surveyed, _):
        nonlocal entry
        entry = replace(surveyed, surveys=surveyed.surveys + 1)

    refresher = SimpleNamespace(
        table=AsyncMock(return_value=table_with("a")),
        places=AsyncMock(return_value=SourceState(listed=[SHARED], digests={SHARED: 1})),
        amend=amend,
    )
    entries = SimpleNamespace(read=AsyncMock(side_effect=lambda _: (entry, 0)))
    look = AsyncMock(return_value=Looks({SHARED: seen}, {}, {SHARED: 5.0}, {}))
    workers = SimpleNamespace(live={"w": None})
    looker = SimpleNamespace(workers=workers, holders=lambda _: [SHARED], look=look, first_asked=0)
    follower = Follower(entry, True, entries, looker, refresher)
    following = asyncio.create_task(follower.run())
    try:
        for _ in range(3):
            await follower.await_round(time.monotonic(), 60)
        assert follower.checked == 5.0 and entry.surveys == first.surveys + 1
    finally:
        following.cancel()


@pytest.mark.parametrize(
    ("earlier", "held", "later", "is_overtaken"),
    [
        (looks_at("c"), "abc", looks_at("d"), True),
        (looks_at("c", "a"), "bc", looks_at("d"), True),
        (looks_at("cd"), "abc", looks_at("d"), False),
        (looks_at("c", "a"), "abc", looks_at("d"), False),
        (looks_at("c"), "abc", looks_at("d", "a"), False),
        (looks_at("c"), "bc", looks_at("a"), False),
        (looks_at("c", doubt=TORN), "abc", looks_at("d"), False),
        (looks_at("c"), "abc", looks_at("d", doubt=TORN), False),
        (Looks({}, {}, {}, {}), "abc", looks_at("d"), False),
    ],
)
def test_a_look_is_overtaken_only_if_all_that_it_saw_is_taken(earlier, held, later, is_overtaken):
    assert has_overtaken(table_with(held), later, table_with("ab"), earlier) == is_overtaken


@pytest.mark.parametrize(("objects", "is_read"), [(2, True), (50, False)])
async def test_a_refresh_does_not_wait_to_read_many_small_objects_again(objects, is_read):
    lookups = Mock(try_to_store=AsyncMock(return_value="rows"), may_fit=lambda _: True)
    entry = Entry(name="t", source="s3://b/t", lookup="old rows")
    table = table_with([f"s3://b/t/{n}" for n in range(objects)])
    new = await Refresher(AsyncMock(), Mock(), lookups).with_table(entry, table, may_defer=True)
    assert (new.lookup, new.is_deferred) == (("rows", False) if is_read else (None, True))
