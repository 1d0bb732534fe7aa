"""What a caller learns of a failure, and what a handler learns of a caller that has gone."""

import asyncio
from contextlib import asynccontextmanager, closing, nullcontext
from unittest.mock import Mock

import pytest
from msgspec import Struct

from foresum.executors.pool import CrowdedOut
from foresum.gateway.http.calls import failure
from foresum.ledger.sealing import Damaged
from foresum.model.errors import OutOfMemory, TableError, Unavailable
from foresum.planner.process.sending import publish
from foresum.wire import WHILE_ALIVE, Ping, dial, listen


class Write(Struct):
    pass


class Read(Struct):
    is_cancellable = True


@asynccontextmanager
async def link_to(handlers):
    with closing(await listen("127.0.0.1:0", handlers, None)) as server:
        link = await dial(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", {}, None)
        with closing(link):
            yield link


@pytest.mark.parametrize(
    ("raised", "heard", "status"), [(CrowdedOut, OutOfMemory, 400), (Damaged, Unavailable, 503)]
)
async def test_an_error_of_any_class_keeps_its_kind(raised, heard, status):
    def refuse(*_):
        raise raised("no")

    async with link_to({Write: refuse}) as link:
        with pytest.raises(heard, match="no"):
            await link.call(Write(), type(None), WHILE_ALIVE)
    response = failure(raised("no"))
    assert response.status == status and heard.__name__ in response.text


@pytest.mark.parametrize("hangs_up", [False, True])
async def test_only_a_cancellable_handler_ends_with_its_caller(hangs_up):
    handlers = asyncio.Queue()

    async def wait(*_):
        handlers.put_nowait(asyncio.current_task())
        await asyncio.Event().wait()

    async with link_to({Write: wait, Read: wait}) as link:
        calls = [link.begin_call(message, type(None)) for message in (Write(), Read())]
        write, read = await handlers.get(), await handlers.get()
        await link.call(Ping(), type(None), WHILE_ALIVE)
        for end in [link.close] if hangs_up else [call.cancel for call in calls]:
            end()
        await asyncio.gather(*calls, return_exceptions=True)
        await asyncio.wait([read], timeout=30)
        assert read.cancelled() and write.cancel()


async def test_a_call_must_say_how_long_it_waits():
    async with link_to({}) as link:
        with pytest.raises(TypeError, match="timeout"):
            await link.call(Ping(), type(None))


@pytest.mark.parametrize("is_frozen", [False, True])
async def test_a_lasting_call_fails_only_if_the_other_end_is_silent(monkeypatch, is_frozen):
    monkeypatch.setattr("foresum.wire.link.PULSE_SECONDS", 0.01)

    async def work(link, _):
        if is_frozen:
            monkeypatch.setattr(link, "deliver", lambda *_: None)
        for _ in range(50):
            await asyncio.sleep(0.01)
        return "done"

    async with link_to({Read: work}) as link:
        with pytest.raises(Unavailable, match="silent") if is_frozen else nullcontext():
            assert await link.call(Read(), str, WHILE_ALIVE) == "done"


async def test_an_error_arrives_even_if_it_names_a_file_that_is_not_in_utf_8():
    async def refuse(*_):
        raise TableError("cannot read caf\udce9.csv")

    async with link_to({Write: refuse}) as link:
        with pytest.raises(TableError, match="cannot read caf"):
            await link.call(Write(), type(None), 20)


async def test_a_planner_outwaits_a_pause_of_its_coordinator(monkeypatch):
    monkeypatch.setattr("foresum.wire.link.PULSE_SECONDS", 0.01)

    async def store(link, _):
        monkeypatch.setattr(link, "deliver", lambda *_: None)
        for _ in range(50):
            await asyncio.sleep(0.01)

    order = type("Read", (Read,), {"manifest": Mock(exact=False)})()
    async with link_to({Read: store}) as link:
        assert await publish(link, order, lambda: True) is None
