"""How much upkeep runs at once."""

import asyncio
import time
from contextlib import nullcontext
from math import inf
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from foresum.coordinator.catalog import throttle
from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.freshness import REFRESHES, Following
from foresum.model.catalog.entry import Entry, SourceState
from foresum.tables import SHARED
from tests.durability.rig import until
from tests.tables.test_outrun import looks_at, table_with


class Line:
    def __init__(self, count):
        self._throttle, self.began, self.awaited = throttle.Throttle(2), [], set()
        self.tasks = [asyncio.create_task(self._work(number)) for number in range(count)]

    async def _work(self, number):
        async with self._throttle.turn(lambda: number in self.awaited):
            self.began.append(number)
            await asyncio.Event().wait()

    async def end(self, *numbers):
        for number in numbers:
            self.tasks[number].cancel()
        for _ in range(9):
            await asyncio.sleep(0)
        return self.began


@pytest.fixture
async def line(monkeypatch):
    for name in "BRIEF_SECONDS", "LONG_SECONDS":
        monkeypatch.setattr(throttle, name, inf)
    monkeypatch.setattr(throttle, "TICK", 0.001)
    monkeypatch.setattr(throttle, "BUSY_SHARE", inf)
    yield (line := Line(6))
    await line.end(*range(6))


async def test_a_few_run_at_once_and_awaited_ones_first(line):
    assert await line.end() == [0, 1]
    line.awaited.add(5)
    assert await line.end(0) == [0, 1, 5]
    assert await line.end(2, 1) == [0, 1, 5, 3]


@pytest.mark.parametrize(("late", "limit"), [(inf, "BRIEF_SECONDS"), (-inf, "LONG_SECONDS")])
async def test_one_that_lasts_holds_up_no_other_for_ever(line, monkeypatch, late, limit):
    monkeypatch.setattr(throttle, "LATE_SECONDS", late)
    monkeypatch.setattr(throttle, limit, 0.0)
    await until(lambda: len(line.began) == 6)


@pytest.mark.parametrize("sign", ["LATE_SECONDS", "BUSY_SHARE"])
async def test_none_is_added_while_the_process_is_busy(line, monkeypatch, sign):
    monkeypatch.setattr(throttle, sign, -inf)
    monkeypatch.setattr(throttle, "BRIEF_SECONDS", 0.0)
    await asyncio.sleep(0.05)
    assert line.began == [0, 1]


async def test_only_one_runs_while_more_pressing_work_waits(line):
    builds = Line(3)
    builds._throttle.gives_way_to = line._throttle
    assert await builds.end() == [0]
    await line.end(*range(6))
    await until(lambda: builds.began == [0, 1])
    await builds.end(*range(3))


async def test_few_tables_are_refreshed_at_once(monkeypatch):
    async def take(follower, *_):
        taking.append(follower.entry.name)
        await asyncio.Event().wait()

    async def look(*_):
        return looks_at("b")

    for name in "BRIEF_SECONDS", "LONG_SECONDS":
        monkeypatch.setattr(throttle, name, inf)
    monkeypatch.setattr(Follower, "_take", take)
    refresher = SimpleNamespace(
        table=AsyncMock(return_value=table_with("a")),
        places=AsyncMock(return_value=SourceState()),
        turn=lambda _: nullcontext(),
    )
    workers, taking = SimpleNamespace(live={"w": None}), []
    looker = SimpleNamespace(workers=workers, holders=lambda _: [SHARED], look=look, first_asked=0)
    following = Following(None, looker, refresher, None, (0, 1), AsyncMock())
    for name in map(str, range(20)):
        following.learn(Entry(name=name, source=f"/{name}", lineage=name))
    try:
        await until(lambda: len(following.throttle._line) == 20 - REFRESHES)
        last = following._followers["17"]
        last.began, last._in_line_since = last.began - 1000, last._in_line_since - 1000
        job = asyncio.create_task(last.await_round(time.monotonic(), 900))
        await asyncio.sleep(0.01)
        assert not job.done(), "its time in line has used up the job's patience"
        following._tasks[taking[0]].cancel()
        await until(lambda: len(taking) > REFRESHES)
        assert taking[REFRESHES:] == ["17"]
    finally:
        following.stop()
    await job
