"""A read that another worker has won keeps its executor, unless many such are still running."""

from types import SimpleNamespace

from foresum.executors import Call
from foresum.executors.pool import GRACE
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import ShardRead
from foresum.worker.running import LOSERS_GRACE, MOST_LOSERS, Runner
from foresum.worker.work import Abort, Slice


async def test_a_few_lost_reads_may_finish_and_a_cancelled_jobs_may_not():
    def grace_of_one(is_forgotten=False):
        job, task = SimpleNamespace(is_forgotten=is_forgotten), ShardRead("", (), ChunkSet())
        read = Slice([SimpleNamespace(task=task, state="over", job=job)], 0.1)
        calls.append(call := Call(lambda _: None))
        call.executor, runner._calls[read] = SimpleNamespace(call=call), call
        runner.steer(Abort(read))
        return call.grace

    runner, calls = Runner(None, None, None, None, None), []
    assert grace_of_one(is_forgotten=True) == GRACE
    graces = [grace_of_one() for _ in range(MOST_LOSERS + 1)]
    assert graces == [LOSERS_GRACE] * MOST_LOSERS + [GRACE]
    calls[1].executor.call = None
    assert grace_of_one() == LOSERS_GRACE
