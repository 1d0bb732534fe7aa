"""A loop that is cancelled ends, even if what it waits for has just come."""

import asyncio
import os
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator import gateways
from foresum.coordinator.files.follower import Follower
from foresum.coordinator.planners.supervisor import Planners
from foresum.model.catalog.entry import Entry
from foresum.model.config import Config, Member
from foresum.model.table import NO_TABLE


def follower():
    async def look():
        pass

    refresher = AsyncMock(**{"table.return_value": NO_TABLE})
    follower = Follower(Entry(name="t", source="/logs"), True, None, Mock(), refresher)
    follower._round = look
    return follower.run(), lambda: follower.stir(())


def gateway():
    ticks = asyncio.StreamReader()
    return gateways._watch(os.getpid(), ticks), lambda: ticks.feed_data(b".")


def planner():
    ticks, config = asyncio.StreamReader(), Config((me := Member("only"),))
    watch = Planners(config, me, Path("spill"))._watch(0, os.getpid(), ticks)
    return watch, lambda: ticks.feed_data(b".")


@pytest.mark.parametrize("loop", [follower, gateway, planner])
async def test_it_ends_if_it_is_cancelled_as_it_wakes(loop):
    async def turns(count):
        for _ in range(count):
            await asyncio.sleep(0)

    for delay in range(4):
        work, wake = loop()
        task = asyncio.create_task(work)
        await turns(5)
        wake()
        await turns(delay)
        task.cancel()
        await turns(10)
        assert task.cancelled()
