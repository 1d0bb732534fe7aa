"""A coordinator goes through its copies again when something has changed, and only then."""

import asyncio
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from foresum.coordinator.replicas.members import Member
from foresum.coordinator.synopses import pack_holders
from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Pack
from foresum.synopses.samples.calls import Remove, Stock
from foresum.tables.replicas import Replica


def test_a_stock_of_replicas_is_replaced_only_by_another():
    (member := Member(Mock())).take_stock(first := [Replica("t-1"), Replica("t-2.gone")])
    ids = member.ids
    member.take_stock([replace(replica) for replica in first])
    assert member.stock is first
    assert member.ids is ids
    assert ids == {"t-1"}
    member.take_stock([Replica("t-1", is_rotten=True)])
    assert (member.ids, member.rotten) == ({"t-1"}, ("t-1",))
    member.take_stock(None)
    assert (member.stock, member.ids, member.rotten) == (None, set(), ())


async def test_a_sweep_is_spared_only_while_the_stocks_stay_as_wanted(monkeypatch):
    def sweep():
        return pack_holders.sweep_packs(workers, lambda: asyncio.sleep(0, holdings))

    monkeypatch.setattr(pack_holders, "mismatches", spy := Mock(wraps=pack_holders.mismatches))
    holdings = pack_holders.Holdings([Pack("p", "part", 0, ChunkSet([0]), 1, 1, ("w",))])
    worker = Mock(stock=Stock(1, {"p"}, set(), {"p"}, set(), set()), link=Mock(call=AsyncMock()))
    workers = Mock(live={})
    assert await sweep() == {"p"}
    workers.live["w"] = worker
    assert [await sweep(), await sweep(), spy.call_count] == [set(), set(), 2]

    worker.stock = replace(worker.stock, version=2, on_disk={"stray"})
    assert [await sweep(), await sweep()] == [{"p"}, {"p"}]
    assert [call.args[0] for call in worker.link.call.call_args_list] == [Remove({"stray"}, 2)] * 2
