"""A read that another worker has won may finish, unless many such are still running."""

import asyncio
from types import SimpleNamespace as Stub

from foresum.executors import Call
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import ShardRead
from foresum.worker import running
from foresum.worker.work import Abort, Slice


async def test_a_few_lost_reads_keep_their_executors_and_what_they_decode(monkeypatch):
    def aborted(is_forgotten=False):
        task, call = ShardRead("", (), ChunkSet()), Call(lambda _: None)
        read = Slice([Stub(task=task, state="over", job=Stub(is_forgotten=is_forgotten))], 0.1)
        call.executor, runner._call = Stub(set_paused=lambda *_: None), lambda _: call
        runner.start(read)
        runner.steer(Abort(read))
        return call.result

    monkeypatch.setattr(running, "LOSERS_GRACE", 0.01)
    decoded = []
    host = Stub(packs=Stub(take_back=decoded.append))
    runner = running.Runner(host, None, None, None, lambda *_: None)
    assert aborted(is_forgotten=True).cancelled()
    first, *others = (aborted() for _ in range(running.MOST_LOSERS))
    assert aborted().cancelled()
    first.set_result(([], 0, "columns"))
    await asyncio.sleep(0)
    later = aborted()
    assert decoded == ["columns"] and not later.cancelled()
    await asyncio.wait([later, *others], timeout=60)
    assert all(each.cancelled() for each in (later, *others))
