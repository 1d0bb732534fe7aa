"""Does one task of a job over again, outside the job, for someone who is verifying a snapshot."""

import sys

import pyarrow as pa
from msgspec.structs import replace

from foresum.executors import Shared
from foresum.model.errors import NotFound
from foresum.model.messages.tasks import JobSpec, Recount, Scan, ShardRecount
from foresum.model.snapshot import Run
from foresum.synopses import redrawing
from foresum.synopses.redrawing import GONE
from foresum.synopses.samples.loan import PackLoan, UnreadablePack
from foresum.synopses.shards import recounting
from foresum.worker.host import WorkerHost
from foresum.worker.kinds import Order, kind_of, perform
from foresum.worker.storage.packs import ensure_packs
from foresum.worker.work import Inputs


async def recount(host: WorkerHost, call: Recount) -> pa.Table:
    if isinstance(task := call.task, ShardRecount):
        source, lookups = host.context(PackLoan()).source, await host.lookups.get_all(call.lookups)
        what = source, call.plan, call.layout, lookups, task
        return await host.background(recounting.recount, *what)
    kind = kind_of(task)
    if isinstance(task, Scan):
        task = replace(task, inline_rows=sys.maxsize)
    spec = JobSpec("", 0.0, call.plan, call.layout, {}, partitions=1)
    if call.redrawn is not None:
        (pack,) = kind.packs(task)
        data = await host.background(redrawing.packed, call.layout, pack, call.view, call.redrawn)
        context = host.context(PackLoan({pack.id: Shared.of(data)}))
    elif await ensure_packs(host, kind.packs(task), call.peers):
        raise NotFound(GONE)
    else:
        context = host.context(host.packs.lend(kind.packs(task), kind.columns(task, spec)))
    order = Order("", spec, task, Inputs(await host.lookups.get_all(call.lookups), []))
    try:
        [made], _, _ = await host.background(perform, context, [order])
    except UnreadablePack as error:
        host.packs.remove(error.pack_id)
        raise NotFound(GONE) from error
    return made.state if isinstance(made, Run) else made
