"""A job that has failed on a file, while its coordinator finds out what has become of that."""

import time
from math import inf
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.jobs import version_moves
from foresum.model.errors import TableError
from foresum.model.messages.control import Conclude, Loss
from tests.durability.conftest import is_inline, ledger, node, start
from tests.durability.rig import ANN, COUNT, until

__all__ = ["is_inline", "ledger", "node", "start"]


@pytest.fixture
def table(node, monkeypatch):
    """It has the file as it was. Its `refresh_problem` is for the test to set."""
    table = Mock(refresh_problem=None)
    following = Mock(catch_up=AsyncMock(return_value=table), describe=lambda *_: table)
    following.is_as_it_was.return_value = following.is_refused.return_value = False
    following.list_whole, following.has_other_replica = AsyncMock(), AsyncMock(return_value=False)
    repinning = AsyncMock()
    repinning.holders.return_value, repinning.is_elsewhere.return_value = {}, False
    node.ownership.moves = version_moves.Moves(node.store, following, repinning)
    monkeypatch.setattr(version_moves, "SETTLING_SECONDS", 3600)
    return table


async def lose_a_file(node):
    job, progress = node.store.jobs["a"]
    loss = Loss(job.table, 0)
    await node.ownership.conclude(Conclude("a", progress.epoch, "failed", "it is missing", loss))


async def test_it_says_that_it_waits_and_reads_a_file_that_has_come_back(node, table):
    await node.jobs.submit("a", ANN, COUNT)
    for starts in 2, 3:
        table.refresh_problem = "its folder is missing"
        node.spawn(lose_a_file(node))
        await until(lambda: "waiting for its table" in node.store.jobs["a"].progress.message)
        table.refresh_problem = None
        await until(lambda starts=starts: len(node.planner.starts) == starts)
    assert node.store.jobs["a"].progress.state == "running"


async def test_a_file_that_was_not_seen_to_be_away_is_read_once_more(node, table):
    await node.jobs.submit("a", ANN, COUNT)
    await lose_a_file(node)
    assert node.store.jobs["a"].progress.state == "running"
    await until(lambda: len(node.planner.starts) == 2)
    await lose_a_file(node)
    progress = node.store.jobs["a"].progress
    assert (progress.state, progress.message) == ("failed", "it is missing")


@pytest.mark.parametrize("is_named", [True, False])
async def test_a_file_that_went_with_a_disk_is_awaited_a_while_if_a_worker_has_a_replica(
    node, table, monkeypatch, is_named
):
    moves, table.refresh_problem = node.ownership.moves, "a disk is empty"
    monkeypatch.setattr(version_moves, "SETTLING_SECONDS", -1)
    monkeypatch.setattr(version_moves, "REPAIR_SECONDS", 3600 if is_named else 0)
    moves._following.refuse_lost = AsyncMock(side_effect=TableError("it is lost"))
    moves._following.has_other_replica.return_value = True
    moves._repinning.is_elsewhere.side_effect = [False, False, is_named, is_named]
    await node.jobs.submit("a", ANN, COUNT)
    await lose_a_file(node)
    progress = node.store.jobs["a"].progress
    assert progress.state == ("running" if is_named else "failed")
    assert is_named or progress.message == "it is missing, and it is lost"


async def test_its_deadline_ends_the_wait(node, table):
    await node.jobs.submit("a", ANN, replace(COUNT, deadline=0.2))
    table.refresh_problem = "a file is being written"
    node.spawn(lose_a_file(node))
    await until(lambda: "a" not in node.store.running)
    progress = node.store.jobs["a"].progress
    assert progress.state == "stopped" and "deadline of 0.2 s" in progress.message


async def test_a_damaged_file_waits_for_no_periodic_listing_and_is_read_only_once_more(node, table):
    """Nothing has stirred, so the table counts as checked only once it is listed whole."""
    following, listings = node.ownership.moves._following, []

    def describe(entry, since=-inf):
        is_checked = max(listings, default=-inf) >= since
        return Mock(refresh_problem=None if is_checked else "they have not been checked")

    following.describe = describe
    following.list_whole = AsyncMock(side_effect=lambda *_: listings.append(time.monotonic()))
    await node.jobs.submit("a", ANN, COUNT)
    await lose_a_file(node)
    await until(lambda: len(node.planner.starts) == 2)
    await lose_a_file(node)
    assert (node.store.jobs["a"].progress.state, len(listings)) == ("failed", 2)


async def test_a_text_file_that_never_holds_still_fails_it_in_the_end(node, table, monkeypatch):
    monkeypatch.setattr(version_moves, "MOVE_SECONDS", 0)
    node.ownership.moves._following.is_endless = AsyncMock(return_value=True)
    await node.jobs.submit("a", ANN, COUNT)
    table.refresh_problem = "a.csv is still being written"
    await lose_a_file(node)
    assert node.store.jobs["a"].progress.state == "failed"
