"""The registry of workers, over real links."""

import asyncio
from collections import Counter
from functools import partial
from types import SimpleNamespace

from foresum.coordinator import workers
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.wire import dial, listen
from tests.durability.rig import until


async def test_a_silent_worker_leaves_and_a_returning_one_takes_its_name(monkeypatch):
    monkeypatch.setattr(workers, "PING_SECONDS", 0.02)
    registry = workers.Workers()
    server = await listen("127.0.0.1:0", {Hello: registry.join}, None)
    address, links = f"127.0.0.1:{server.sockets[0].getsockname()[1]}", []
    for name in ("steady", "silent", "steady"):
        links.append(await dial(address, {}, None))
        await links[-1].call(Hello(name, f"place {len(links)}", UNTHROTTLED), type(None))
    links[1]._transport.pause_reading()
    pinging = asyncio.create_task(registry.run())
    await until(lambda: "silent" not in registry.live and links[0].closed.done())
    assert [worker.hello.address for worker in registry.live.values()] == ["place 3"]
    pinging.cancel()
    server.close()


async def test_a_large_pool_shares_its_idle_pings_but_one_that_owes_a_reply_gets_all(monkeypatch):
    monkeypatch.setattr(workers, "PING_SECONDS", 0.0)
    registry, pings, rounds = workers.Workers(), Counter(), 10

    def ping(name, *_):
        pings[name] += 1
        if pings["0"] > 3 * rounds:
            pinging.cancel()
        (reply := asyncio.Future()).set_result(None)
        return reply

    for name in map(str, range(rounds * workers.MOST_IDLE_PINGS)):
        link = SimpleNamespace(closed=asyncio.Future(), begin_call=partial(ping, name))
        link.awaits_reply = name == "0"
        registry.join(link, Hello(name, "", UNTHROTTLED))
    await asyncio.wait([pinging := asyncio.create_task(registry.run())])
    assert {pings[name] for name in registry.live if name != "0"} <= {3, 4}
