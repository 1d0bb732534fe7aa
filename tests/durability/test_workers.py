"""The registry of workers, over real links."""

import asyncio
from collections import Counter

from foresum.coordinator.pool import workers
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.messages.control import Census
from foresum.synopses.samples.calls import TakeStock
from foresum.wire import WHILE_ALIVE, dial, listen
from tests.durability.rig import until


async def test_a_silent_worker_leaves_and_a_returning_one_takes_its_name(monkeypatch):
    monkeypatch.setattr(workers, "PING_SECONDS", 0.02)
    registry = workers.Workers()
    server = await listen("127.0.0.1:0", {Hello: registry.join}, None)
    address, links = f"127.0.0.1:{server.sockets[0].getsockname()[1]}", []
    for name in ("steady", "silent", "steady"):
        links.append(await dial(address, {}, None))
        await links[-1].call(
            Hello(name, f"place {len(links)}", UNTHROTTLED), type(None), WHILE_ALIVE
        )
    links[1]._transport.pause_reading()
    pinging = asyncio.create_task(registry.run())
    await until(lambda: "silent" not in registry.live and links[0].closed.done())
    assert [worker.hello.address for worker in registry.live.values()] == ["place 3"]
    pinging.cancel()
    server.close()


async def test_idle_workers_share_their_pings_but_one_that_owes_a_reply_gets_all(monkeypatch):
    monkeypatch.setattr(workers, "PING_SECONDS", 0.0)
    monkeypatch.setattr(workers, "MOST_IDLE_PINGS", 1)
    registry, pings, never = workers.Workers(), Counter(), asyncio.Future()
    server = await listen("127.0.0.1:0", {Hello: registry.join}, None)
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    for name in "abcd":
        link = await dial(address, dict.fromkeys((TakeStock, Census), lambda *_: never), None)
        await link.call(Hello(name, name, UNTHROTTLED), type(None), WHILE_ALIVE)
        registry.live[name].link.begin_call(TakeStock(), type(None))
    registry.live["a"].link.begin_call(Census(), type(None))

    def ping(worker):
        worker.missed = 0
        pings[worker.hello.name] += 1
        if pings["a"] > 12:
            pinging.cancel()

    monkeypatch.setattr(registry, "_ping", ping)
    await asyncio.wait([pinging := asyncio.create_task(registry.run())])
    assert pings == {"a": 13, "b": 3, "c": 3, "d": 3}
    never.set_result(None)
    await until(lambda: not any(each.link.awaits_reply for each in registry.live.values()))
    server.close()
