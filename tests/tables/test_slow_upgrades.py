"""An upgrade may take long. Its table's jobs wait for it, and those of other tables do not."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.freshness import Following
from foresum.coordinator.upgrade.tables import Upgrades
from foresum.model.catalog.entry import UNWITNESSED, Entry, SourceState
from foresum.model.errors import TableError, Unavailable
from foresum.model.table import READER_EDITION
from tests.durability.rig import until


class Slow:
    """Outdated tables, each of whose upgrades ends when it is told to."""

    def __init__(self, count=1):
        self.old = [
            Entry(name=str(n), source="/t", table="old", lineage=str(n), pinned=True)
            for n in range(count)
        ]
        self.now, self.begun, self.error = {entry.name: entry for entry in self.old}, [], None
        self.may_end = [asyncio.Event() for _ in self.old]
        entries = Mock(require=AsyncMock(side_effect=lambda name: (self.now[name], 1)))
        self.upgrades = Upgrades(entries, Mock())
        self.upgrades._try = self._try

    async def _try(self, entry, _):
        self.begun.append(entry)
        await self.may_end[int(entry.name)].wait()
        if self.error:
            raise self.error
        self.now[entry.name] = replace(entry, table="new", edition=READER_EDITION)


async def test_no_job_goes_on_before_it_ends_and_it_is_made_once():
    slow = Slow()
    jobs = [asyncio.create_task(slow.upgrades.for_job(slow.old[0])) for _ in range(3)]
    assert not (await asyncio.wait(jobs, timeout=0.2))[0]
    slow.may_end[0].set()
    late = slow.upgrades.for_job(slow.old[0])  # which read the entry before its upgrade
    assert [entry.table for entry in [*await asyncio.gather(*jobs), await late]] == ["new"] * 4
    assert len(slow.begun) == 1


async def test_a_job_goes_on_once_another_coordinator_has_made_it():
    slow = Slow()
    job = asyncio.create_task(slow.upgrades.for_job(slow.old[0]))
    await until(lambda: slow.begun)
    slow.now["0"] = replace(slow.old[0], edition=READER_EDITION)
    slow.upgrades.look_after([slow.now["0"]])
    assert await job == slow.now["0"]


async def test_many_tables_are_upgraded_a_few_at_a_time_and_a_job_waits_for_none_of_them():
    slow = Slow(50)
    slow.upgrades.look_after(slow.old)
    await until(lambda: slow.begun)
    slow.may_end[-1].set()
    await slow.upgrades.for_job(slow.old[-1])
    assert len(slow.begun) < 10
    for event in slow.may_end:
        event.set()
    await until(lambda: len(slow.begun) == len(slow.old))


@pytest.mark.parametrize("error", [None, TableError("refused")])
async def test_a_follower_waits_for_the_first_attempt_however_that_ends(monkeypatch, error):
    monkeypatch.setattr(Follower, "run", run := AsyncMock())
    slow = Slow()
    following = Following(Mock(), Mock(), Mock(), Mock(), (0, 1), slow.upgrades)
    following.learn(slow.old[0])
    slow.upgrades.look_after(slow.old)
    await until(lambda: slow.begun)
    assert not run.called
    slow.error = error
    slow.may_end[0].set()
    await until(lambda: run.called)
    slow.upgrades.stop()


async def test_a_follower_gives_way_to_a_later_attempt_too(monkeypatch):
    """Or each new file would spoil it."""
    monkeypatch.setattr(Follower, "_round", round := AsyncMock())
    monkeypatch.setattr(Follower, "_pause", lambda _: asyncio.sleep(0))
    slow = Slow()
    slow.error = Unavailable("a worker has yet to join")
    slow.may_end[0].set()
    following = Following(Mock(), Mock(), Mock(), Mock(), (0, 1), slow.upgrades)
    following.learn(slow.old[0])
    with pytest.raises(Unavailable):
        await slow.upgrades.for_job(slow.old[0])
    await until(lambda: round.called)
    slow.error, slow.may_end[0] = None, asyncio.Event()
    job = asyncio.create_task(slow.upgrades.for_job(slow.old[0]))
    await until(lambda: len(slow.begun) == 2)
    await asyncio.sleep(0.01)
    round.reset_mock()
    await asyncio.sleep(0.1)
    assert not round.called
    slow.may_end[0].set()
    await until(lambda: job.done() and round.called)
    following.stop()


@pytest.mark.parametrize("problem", ["b.csv cannot be read; and 3 more", "a.csv is missing"])
async def test_a_refusal_gives_its_cause_once_and_the_command_that_ends_it(problem):
    slow = Slow()
    slow.now["0"] = replace(slow.old[0], refresh_problem=problem)
    places = SourceState(lost={"w": {"a.csv": UNWITNESSED}})
    slow.upgrades._refresher.places = AsyncMock(return_value=places)
    slow.error = TableError("a.csv is missing")
    slow.may_end[0].set()
    with pytest.raises(TableError, match="refresh 0 --remove-doubted") as caught:
        await slow.upgrades.for_job(slow.old[0])
    assert str(caught.value).count("a.csv is missing") == 1 and problem in str(caught.value)
