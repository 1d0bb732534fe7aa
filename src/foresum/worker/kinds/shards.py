"""Counting shards from their segments, for one job or for several that share the bytes read."""

import time
from collections.abc import Callable, Iterable
from functools import partial
from itertools import chain

import pyarrow as pa

from foresum import fold, native
from foresum.engine import Engine
from foresum.estimate.shards import digest
from foresum.model.messages.tasks import Held, Outcome, ShardRead, ShardsCounted
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.units import units_of
from foresum.synopses.shards import segments
from foresum.synopses.shards.rollups.reading import TotalsScan
from foresum.synopses.shards.scouting import scout
from foresum.worker.kinds.base import Context, Kind, Order, send_or_hold, shuffle_of
from foresum.worker.work import Job, Product, ShardRuns

ROW_CPU = 2e-9
SHARED_SECONDS, PASS_SECONDS = 0.25, 2.0
"""A slice that has lasted so long leaves its other reads in the worker's queue. The second is for
ready jobs."""
MEMORY_PART = 16
"""State is cut as it is made once it takes this part of the executor's memory."""


class ShardKind(Kind[ShardRead]):
    """A shard that lacks a segment is left out, and a damaged segment is removed.

    A new machine leaves out every shard until it has compiled the loop, so no job waits for that.
    """

    settles = True

    def cost(self, task: ShardRead, job: Job) -> tuple[float, float]:
        return task.rows * ROW_CPU, task.size

    def describe(self, task: ShardRead) -> str:
        return "a read of shards"

    def perform_all(
        self, engine: Engine, context: Context, orders: list[Order[ShardRead]]
    ) -> list[Product]:
        meter, made, began = segments.Meter(), list[Product](), time.monotonic()
        for order in orders:
            made.append(_read(engine, context, order, meter))
            if time.monotonic() - began > (SHARED_SECONDS if order.is_urgent else PASS_SECONDS):
                break
        context.bytes_read += meter.bytes_read
        return made

    def outcome(self, product: Product) -> Callable[..., Outcome]:
        assert isinstance(product, ShardRuns)
        return partial(ShardsCounted, **product._asdict())


def _read(
    engine: Engine, context: Context, order: Order[ShardRead], meter: segments.Meter
) -> ShardRuns:
    task, spec, made = order.task, order.spec, ShardRuns([], [], [])
    context.source.require_unchanged(task.files)
    room = (context.memory_mb << 20) // 4
    shelf = segments.shelf_of(engine, context.folder / "packs", task.generation, room)
    what = spec.plan, spec.layout, task.spans, task.chunks, task.program
    uses = bool(task.sole_key), task.may_spare and not task.digest
    query = segments.Query(*what, order.inputs.lookups, *uses)
    left = list(task.shards) if all(map(native.has_loaded, segments.COMPILED)) else []
    while left:
        try:
            if task.scouts:
                report = scout(engine, shelf, query, left, meter, task.scouts * len(left))
                blank = Run(units_of(left), fold.empty(engine, spec.plan).state)
                return ShardRuns([blank], [], [Run(blank.chunks, report)])
            states = len(left) if task.is_apart else 1
            scan = (
                TotalsScan(engine, context.folder / "packs", room, task, query, left, meter)
                if task.totals
                else segments.ShardScan(engine, shelf, query, left, meter, states)
            )
            while left:
                shards = left[:1] if task.is_apart else left
                _count(engine, context, order, scan, shards, made)
                left = left[len(shards) :]
        except segments.Damaged as error:
            left.remove(shelf.discard(error))
        except segments.Lacking as error:
            left.remove(error.number)
    return made


def _count(
    engine: Engine,
    context: Context,
    order: Order[ShardRead],
    scan: segments.ShardScan | TotalsScan,
    shards: list[int],
    made: ShardRuns,
) -> None:
    rest, taken, room = scan.pieces(shards), [], (context.memory_mb << 20) // MEMORY_PART
    for piece in rest:
        taken.append(piece)
        if (room := room - piece.nbytes) < 0:
            break
    # To merge the pieces of a run that must be held would only be undone by cutting it.
    is_held = scan.is_compiled and len(taken) > 1 and max(map(len, taken)) > order.task.inline_rows
    if room >= 0 and (order.task.digest or not is_held):
        run = Run(units_of(shards), scan.gather(taken))
        if sharding := order.task.digest:
            made.digests.append(Run(run.chunks, digest(engine, order.spec.plan, run, sharding)))
        result = send_or_hold(engine, context, order, run)
    else:
        begun = [chain(taken, rest)]

        def pieces(_: Plan) -> Iterable[pa.Table]:
            return begun.pop() if begun else scan.pieces(shards)

        shuffle, most = shuffle_of(engine, context, order), order.task.inline_rows
        result = shuffle.cut(order.spec.layout, pieces, units_of(shards), most)
    if isinstance(result, Held):
        made.held.append(result)
    else:
        made.runs.append(result)
