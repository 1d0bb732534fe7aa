"""A ledger that is slow, as on a machine that is starved of CPU, is not one that is lost."""

import asyncio
from math import inf
from unittest.mock import Mock

import pytest

from foresum.coordinator.service import pool
from foresum.ledger.base import retried
from foresum.model.errors import Unavailable


class Overtaken:
    """Each read is answered only once it has been sent again."""

    def __init__(self):
        self.reads = []

    async def get(self, *_):
        for earlier in self.reads:
            earlier.set()
        self.reads.append(own := asyncio.Event())
        await own.wait()
        return "answered"


async def test_a_read_that_is_sent_again_may_still_be_answered():
    assert await retried(Overtaken().get, (0.01, 60)) == "answered"


async def test_a_read_that_is_never_answered_is_given_up():
    reads = []

    async def read():
        reads.append(asyncio.current_task())
        await asyncio.Event().wait()

    with pytest.raises(TimeoutError):
        await retried(read, (0.01, 0.01))
    await asyncio.wait(reads)
    assert [each.cancelled() for each in reads] == [True, True]


async def test_health_waits_for_it_and_a_hurried_caller_learns_to(monkeypatch):
    monkeypatch.setattr(pool, "QUORUM_TRIES", (1.2 * pool.QUORUM_WAIT, 60))
    monkeypatch.setattr(pool, "SLOWER", 100)
    monkeypatch.setattr(pool, "QUORUM_FRESH", 0.0)
    quorum = pool.Quorum(ledger := Overtaken(), Mock(reached=-inf))
    assert await quorum.is_reached()
    ledger.reads.clear()
    assert await quorum.is_reached(is_hurried=True)


async def test_a_hurried_caller_is_not_kept_by_a_ledger_that_has_gone_silent(monkeypatch):
    monkeypatch.setattr(pool, "QUORUM_TRIES", (3600,))
    quorum = pool.Quorum(ledger := Overtaken(), Mock(reached=-inf))
    assert not await quorum.is_reached(is_hurried=True)
    ledger.reads[0].set()
    assert await quorum.is_reached()


async def test_a_ledger_that_refuses_is_not_waited_for(monkeypatch):
    monkeypatch.setattr(pool, "QUORUM_TRIES", (3600,))
    ledger = Mock(get=Mock(side_effect=Unavailable("no leader")))
    assert not await pool.Quorum(ledger, Mock(reached=-inf)).is_reached()


async def test_a_crowd_is_not_sent_away_while_the_ledger_has_lately_answered():
    ledger = Mock(get=Mock(side_effect=Unavailable("timed out")))
    mirror = Mock(reached=pool.time.monotonic() - 1)
    assert await pool.Quorum(ledger, mirror).is_reached(is_hurried=True, is_crowded=True)
    mirror.reached -= pool.CROWD_FRESH
    assert not await pool.Quorum(ledger, mirror).is_reached(is_hurried=True, is_crowded=True)
