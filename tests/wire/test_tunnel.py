"""A tunnel's messages arrive once and in order, whatever its relays delay or lose."""

import asyncio
import random
from collections import deque
from unittest.mock import Mock

import pytest
from msgspec import Struct

from foresum.wire import tunnel
from foresum.wire.tunnel import WINDOW, Tunnel

LARGEST = 100_000


class Note(Struct):
    number: int
    data: bytes


class Way(deque):
    """One direction through a relay. It stands for the link that leads into it."""


class Post:
    def send(self, way, parcel):
        way.append(parcel)


def ends():
    heard = [], []
    handlers = [{Note: lambda _, note, own=own: own.append(note.number)} for own in heard]
    return [Tunnel("", each, Post()) for each in handlers], heard


def pass_on(relay, tunnels, side):
    if relay[side] and tunnels[1 - side].is_for(parcel := relay[side].popleft()):
        tunnels[1 - side].take(relay[1 - side], parcel)


@pytest.mark.parametrize("seed", range(20))
async def test_nothing_is_lost_or_repeated_as_the_route_changes(seed):
    chance, (tunnels, heard), sent = random.Random(seed), ends(), [0, 0]
    relays = [(Way(), Way()) for _ in range(3)]
    tunnels[0].reroute((present := relays[0])[0])
    for _ in range(2000):
        side, draw = chance.randrange(2), chance.random()
        if draw < 0.2:
            tunnels[side].send(Note(sent[side], bytes(chance.choice([0, 0, 5000, LARGEST]))))
            sent[side] += 1
        elif draw < 0.22:
            if chance.random() < 0.5:
                present[side].clear()
            tunnels[0].reroute((present := chance.choice(relays))[0])
        else:
            pass_on(chance.choice(relays), tunnels, side)
    while any(way for relay in relays for way in relay):
        pass_on(chance.choice(relays), tunnels, chance.randrange(2))
    assert heard == (list(range(sent[1])), list(range(sent[0])))


async def test_a_relay_holds_only_a_window_for_an_end_that_takes_nothing():
    (tunnels, heard), relay = ends(), (Way(), Way())
    tunnels[0].reroute(relay[0])
    for number in range(100):
        tunnels[0].send(Note(number, bytes(10_000)))
    assert not tunnels[0].is_clear and sum(len(p.body) for p in relay[0]) < WINDOW + 11_000
    while any(relay):
        pass_on(relay, tunnels, 0 if relay[0] else 1)
    assert tunnels[0].is_clear and len(heard[1]) == 100


async def test_an_end_that_has_been_replaced_is_not_taken_for_its_successor():
    (tunnels, _), relay = ends(), (Way(), Way())
    tunnels[0].reroute(relay[0])
    opening = relay[0][0]
    pass_on(relay, tunnels, 0)
    tunnels[1].send(Note(0, b""))
    pass_on(relay, tunnels, 1)
    successor = ends()[0][1]
    successor.take(relay[1], opening)
    successor.send(Note(0, b""))
    tunnels[0].send(Note(0, b""))
    assert not tunnels[0].is_for(relay[1][-1]) and not successor.is_for(relay[0][-1])
    tunnels[0].take(relay[0], relay[0][-1].refusal())
    assert tunnels[0].closed.done()


async def test_a_lazy_message_keeps_its_place_and_asks_for_no_write_of_its_own():
    link = Mock()
    end = Tunnel("", {}, tunnel.Post())
    end.reroute(link)
    await asyncio.sleep(0)
    link.reset_mock()
    end.send(Note(0, b""), is_lazy=True)
    await asyncio.sleep(0)
    link.flush_within.assert_called_once_with(tunnel.LAZY_SECONDS)
    assert not link.flush.called
    end.send(Note(1, b""))
    await asyncio.sleep(0)
    assert [call.args[1].number for call in link.gather_in.call_args_list] == [1, 2]
    link.flush.assert_called_once()
