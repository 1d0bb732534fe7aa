"""A coordinator whose own event loop is slow does not take that for a lost quorum."""

import asyncio
import time
from contextlib import contextmanager

import pytest

from foresum.ledger import Mirror
from foresum.ledger.standing import AskStanding, Standing
from foresum.system import fair_timeout
from foresum.wire import Channel
from tests.ledger.rig import replicas


@contextmanager
def long_turns(seconds):
    def hog():
        nonlocal turn
        time.sleep(seconds)
        turn = loop.call_soon(hog)

    turn = (loop := asyncio.get_running_loop()).call_soon(hog)
    try:
        yield
    finally:
        turn.cancel()


async def test_it_catches_up_with_the_ledger_and_reaches_its_peers(tmp_path):
    async with replicas(tmp_path, 3) as (first, second, _):
        mirror, peer = Mirror(first.ledger), Channel(second.member.address, None)
        following = asyncio.create_task(mirror.run())
        await mirror.reach(0)
        with long_turns(0.7):
            await asyncio.gather(mirror.sync(), peer.call(AskStanding(), Standing, 1.0))
        following.cancel()
        peer.close()


@pytest.mark.parametrize("turn", [0, 0.1])
async def test_a_call_that_is_never_answered_still_ends(turn):
    with long_turns(turn), pytest.raises(TimeoutError):
        async with fair_timeout(0.2):
            await asyncio.Future()
