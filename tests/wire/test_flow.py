"""What a node takes in and holds is bounded, and small messages do not wait for large ones.

Both ends run in this loop, each with limits of its own, as if it were a process.
"""

import asyncio
import random
from contextlib import suppress

import pytest
from msgspec import Struct

from foresum.model.errors import Unavailable
from foresum.wire import WHILE_ALIVE, Link, Ping, accept, bulk, keep, keeping
from foresum.wire.flow import LEAST_SHARE, MOST_SHARE, PIECE, ROOM, WINDOW, Allowances, Flow

MB = 1 << 20


class Data(Struct):
    number: int
    body: bytes = b""


class Get(Struct):
    size: int


class Beat(Struct):
    pass


def remote():
    flow = Flow()
    flow.local = flow.network = Allowances(WINDOW)
    return flow


class Hub:
    def __init__(self):
        self.flow, self.links, self.callers = remote(), [], []

    async def listen(self, handlers):
        def link():
            self.links.append(Link(handlers, flow=self.flow))
            return self.links[-1]

        self.server = await accept(link, "127.0.0.1", 0, None)
        self.port = self.server.sockets[0].getsockname()[1]

    async def call(self, count=1):
        for _ in range(count):
            _, link = await asyncio.get_running_loop().create_connection(
                lambda: Link({}, is_dialled=True, flow=remote()), "127.0.0.1", self.port
            )
            await link.call(Ping(), type(None), WHILE_ALIVE)
            self.callers.append(link)
        return self.callers[-count:]


@pytest.fixture
async def hub():
    yield (hub := Hub())
    hub.server.close()
    for link in hub.callers:
        link.close()
    await until(lambda: not hub.flow.links)
    limits = hub.flow.network
    rooms = [limits.inward, limits.outward, *limits.arrivals.values(), *limits.replies.values()]
    await until(lambda: not any(room.used for room in rooms))


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.002)


async def test_messages_of_every_size_arrive_whole_and_in_order(hub):
    dice, got = random.Random(0), []
    await hub.listen({Data: lambda _, data: got.append(data) or data.body})
    [link] = await hub.call()
    edges = [0, LEAST_SHARE, PIECE, MOST_SHARE, 3 * PIECE, 3 * MB]
    sizes = [max(0, dice.choice(edges) - dice.randrange(-1, 40)) for _ in range(120)]
    sent = [Data(number, dice.randbytes(size)) for number, size in enumerate(sizes)]
    replies = []
    for data in sent:
        if dice.random() < 0.5:
            replies.append((data.body, link.begin_call(data, bytes)))
        else:
            dice.choice([link.send, link.gather])(data)
    link.flush()
    assert all([body == await reply for body, reply in replies])
    await until(lambda: len(got) == len(sent))
    assert got == sent


async def test_each_series_keeps_its_order_whatever_its_sizes(hub):
    dice, got = random.Random(0), []
    await hub.listen({Data: lambda _, data: got.append(data.number)})
    [link] = await hub.call()
    for number in range(600):
        size = dice.choice([0, 0, 100, MOST_SHARE // 2, MOST_SHARE + 1, MB])
        link.gather_in(str(number % 20), Data(number, bytes(size)))
        if dice.random() < 0.3:
            link.flush()
            await asyncio.sleep(0)
    link.flush()
    await until(lambda: len(got) == 600)
    assert sorted(got, key=lambda n: n % 20) == sorted(range(600), key=lambda n: n % 20)


async def test_a_small_message_passes_the_large_ones_of_other_series(hub):
    got = []
    await hub.listen({Data: lambda _, data: got.append(data.number)})
    [link] = await hub.call()
    link.send(Data(0, bytes(MB)))
    link.gather_in("a", Data(1, bytes(MB)))
    link.gather_in("a", Data(2))
    link.gather_in("b", Data(3))
    link.flush()
    await until(lambda: len(got) == 4)
    assert got == [3, 0, 1, 2]


async def test_a_trunk_has_the_most_credit_among_many_links(hub):
    await hub.listen({})
    *_, trunk, plain = await hub.call(100)
    hub.links[-2].make_trunk()
    await trunk.call(Ping(), type(None), WHILE_ALIVE)
    assert trunk.credit > MOST_SHARE / 2 > plain.credit
    assert trunk.share == MOST_SHARE > 2 * plain.share


async def test_a_slow_handler_holds_its_senders_back_but_not_their_beats(hub):
    got, beats, cleared, go = [], [], [], asyncio.Event()

    async def take(_, data):
        got.append(data.number)
        await go.wait()

    await hub.listen({Data: take, Beat: lambda *_: beats.append(len(got))})
    links = await hub.call(40)
    for number, link in enumerate(links):
        link.send(Data(number, bytes(4 * MB - 100)))
        link.when_clear(lambda: cleared.append(1))
    await until(lambda: len(got) == ROOM // (4 * MB))
    for link in links:
        link.beat(Beat())
        await link.call(Ping(), type(None), WHILE_ALIVE)
    assert beats == [8] * 40
    assert sum(not link.is_clear for link in links) == 32 == 40 - len(cleared)
    assert sum(link.incoming > 3 * MB for link in hub.links) == 32
    go.set()
    await until(lambda: len(cleared) == len(got) == 40)


async def test_only_a_window_of_pieces_is_granted_however_many_offer(hub):
    await hub.listen({Data: lambda *_: None})
    links, granted = await hub.call(30), []
    hub.flow.network.inward._patience = 1e3  # as on a machine that is never too busy to answer
    for link in links:
        for lane in link._outgoing:
            lane.take_grant = lambda: granted.append(1)
        link.send(Data(0, bytes(MB)))
    await until(lambda: sum(link.incoming for link in hub.links) > 30 * MB)
    await asyncio.gather(*(link.call(Ping(), type(None), WHILE_ALIVE) for link in links))
    assert len(granted) == WINDOW // PIECE


async def test_senders_that_have_stopped_do_not_keep_others_out(hub):
    await hub.listen({Data: lambda *_: None})
    for link in await hub.call(24):
        link._transport.pause_reading()
        link.send(Data(0, bytes(8 * MB)))
    await until(lambda: all(link.incoming for link in hub.links))
    [link] = await hub.call()
    await link.call(Data(1, bytes(20 * MB)), type(None), 30)


async def test_a_small_transfer_passes_a_large_one(hub):
    got = []
    await hub.listen({Data: lambda _, data: got.append(data.number)})
    *others, last = await hub.call(5)
    for link in others:
        link.send(Data(0, bytes(30 * MB)))
    last.send(Data(1, bytes(MB)))
    await until(lambda: len(got) == 5)
    assert got[0] == 1


async def test_replies_are_made_only_as_fast_as_they_leave(hub):
    most = 0

    async def get(_, wanted):
        nonlocal most
        most = max(most, sum(link.unsent for link in hub.links))
        await asyncio.sleep(0)
        return bytes(wanted.size)

    await hub.listen({Get: bulk(get)})
    hub.flow.network.replies[b"Get"]._patience = 1e3

    async def fetch(link):
        return len(await link.call_while_alive(Get(3 * MB), bytes, 30))

    assert await asyncio.gather(*map(fetch, 2 * await hub.call(50))) == [3 * MB] * 100
    assert 0 < most < ROOM + WINDOW


async def test_a_call_that_was_given_up_is_not_served(hub):
    served, go = [], asyncio.Event()

    async def get(_, wanted):
        served.append(wanted.size)
        await go.wait()

    await hub.listen({Get: bulk(get)})
    hub.flow.network.replies[b"Get"]._patience = 1e3
    [link] = await hub.call()
    calls = [link.begin_call(Get(number), type(None)) for number in range(20)]
    with pytest.raises(Unavailable):
        await link.call(Get(99), type(None), 0.01)
    await asyncio.sleep(0)
    await link.call(Ping(), type(None), WHILE_ALIVE)
    go.set()
    await asyncio.gather(*calls, link.call(Get(20), type(None), WHILE_ALIVE))
    assert served == list(range(21))


async def test_small_messages_wait_for_a_receiver_that_has_stopped(hub):
    got = []
    await hub.listen({Data: lambda _, data: got.append(data.number)})
    [link] = await hub.call()
    hub.links[0]._transport.pause_reading()
    for number in range(2000):
        link.send(Data(number, bytes(1000)))
    assert link.unsent > 2_000_000 - 2 * MOST_SHARE
    assert not link.is_clear
    hub.links[0]._transport.resume_reading()
    await until(lambda: len(got) == 2000)
    assert got == sorted(got)


async def test_links_that_keep_breaking_share_one_budget_of_redials(hub, monkeypatch):
    monkeypatch.setattr(keeping, "REDIAL_GAP", 1000)
    await hub.listen({})
    used = []

    async def use(link):
        used.append(link)

    keepers = asyncio.gather(*(keep(f"127.0.0.1:{hub.port}", {}, None, use) for _ in range(12)))
    await until(lambda: len(used) >= 12 + keeping.SAVED_REDIALS)
    await asyncio.sleep(0.3)
    keepers.cancel()
    with suppress(asyncio.CancelledError):
        await keepers
    assert len(used) == 12 + keeping.SAVED_REDIALS
