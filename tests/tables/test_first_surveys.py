"""A client that goes from one coordinator to the next has an add's files read only once."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from foresum.coordinator.tables import first_surveys
from foresum.coordinator.tables.first_surveys import FirstSurveys
from foresum.ledger import MemoryLedger
from foresum.model.errors import Unavailable


@pytest.fixture
async def begun(monkeypatch):
    """The first of two coordinators has claimed a survey, and its client has left."""
    monkeypatch.setattr(first_surveys, "RENEW_SECONDS", 0.01)
    ledger, reading = MemoryLedger(), asyncio.get_running_loop().create_future()
    first, second = FirstSurveys(ledger), FirstSurveys(ledger)
    attempt = asyncio.create_task(first.run("t", "call", 0, lambda: reading))
    while not await ledger.list("catalog/"):
        await asyncio.sleep(0.01)
    attempt.cancel()
    yield first, second, reading
    first.stop()
    second.stop()


async def test_another_sends_the_client_back_to_the_survey_that_goes_on(begun):
    (first, second, reading), again = begun, AsyncMock(return_value="again")
    with pytest.raises(Unavailable, match="another coordinator"):
        await second.run("t", "call", 0, again)
    reading.set_result("first")
    assert await first.run("t", "call", 0, again) == "first" and not again.called
    assert await first.run("t", "call", "other terms", again) == "again"
    assert await second.run("t", "other call", 0, again) == "again"


async def test_a_dead_coordinators_claim_lapses(begun):
    (first, second, _), again = begun, AsyncMock(return_value="again")
    first.stop()
    with pytest.raises(Unavailable):
        await second.run("t", "call", 0, again)
    second._seen = {key: at - first_surveys.LONGEST_LIFE for key, at in second._seen.items()}
    assert await second.run("t", "call", 0, again) == "again"
