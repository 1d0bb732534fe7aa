"""What a coordinator keeps is bounded by its bytes."""

import asyncio
import gc
import os
import weakref

from foresum.coordinator.memory import SLACK_BYTES, Tidier, spare_survivors
from foresum.executors.sizes import anonymous_bytes
from foresum.model.caching import Loader


def test_rows_that_only_a_cycle_holds_are_given_back(monkeypatch):
    monkeypatch.setattr("pyarrow.set_memory_pool", lambda pool: None)
    before = anonymous_bytes(os.getpid())
    monkeypatch.setattr(
        "foresum.coordinator.memory.anonymous_bytes", lambda pid: anonymous_bytes(pid) - before
    )
    tidier, cycle = Tidier(), [b"x" * 3 * SLACK_BYTES]
    cycle.append(cycle)
    gc.collect()  # which makes it old
    del cycle
    asyncio.run(tidier.tidy())
    assert anonymous_bytes(os.getpid()) - before < SLACK_BYTES


def test_a_cycle_that_was_spared_is_collected_once_the_process_has_doubled(monkeypatch):
    monkeypatch.setattr("pyarrow.set_memory_pool", lambda pool: None)
    sizes = iter([0, 2 * SLACK_BYTES, 0])
    monkeypatch.setattr("foresum.coordinator.memory.anonymous_bytes", lambda pid: next(sizes))
    tidier, cycle = Tidier(), asyncio.Event()
    cycle.itself, kept = cycle, weakref.ref(cycle)
    spare_survivors()
    try:
        gc.collect()
        del cycle
        gc.collect()
        assert kept()
        asyncio.run(tidier.tidy())
        assert not kept()
    finally:
        gc.callbacks.pop()
        gc.unfreeze()


def test_wide_schemas_make_way_and_are_loaded_once_for_all_who_wait():
    loads = []

    async def columns(table):
        loads.append(table)
        await asyncio.sleep(0)
        return {f"c{n}": "INTEGER" for n in range(3000)}

    async def ask():
        of = Loader(columns, 1 << 20)
        await asyncio.gather(of("a"), of("a"))
        for table in "babcda":
            assert len(await of(table)) == 3000

    asyncio.run(ask())
    assert "".join(loads) == "abcda"
