"""The kinds of task that a planner can give a worker. A new one is a module and a line here."""

from typing import Any

from foresum.engine import Engine
from foresum.model.errors import ChunkError
from foresum.model.messages.exchange import CopyOutput, FindOutputs, RunFragment
from foresum.model.messages.tasks import (
    BlockProbe,
    CoverRead,
    ExtremesRead,
    Gather,
    KeyProbe,
    KeyRead,
    Merge,
    PointerRead,
    Probe,
    Read,
    Reduce,
    RollupRead,
    Scan,
    ShardRead,
    Task,
)
from foresum.synopses.samples.loan import Decoded
from foresum.worker.kinds.base import Context, Kind, Order
from foresum.worker.kinds.excerpts import ExcerptKind, KeyProbeKind
from foresum.worker.kinds.folds import GatherKind, ReduceKind
from foresum.worker.kinds.fragments import CopyKind, FindingKind, FragmentKind
from foresum.worker.kinds.merges import MergeKind
from foresum.worker.kinds.rollups import CoverKind, RollupKind
from foresum.worker.kinds.samples import BlockKind, PointerKind, ProbeKind, ReadKind
from foresum.worker.kinds.scans import ScanKind
from foresum.worker.kinds.shards import ShardKind
from foresum.worker.work import Product

__all__ = ["Context", "Order", "kind_of", "perform"]

KINDS: dict[type, Kind[Any]] = {
    Scan: ScanKind(),
    ShardRead: ShardKind(),
    Read: ReadKind(),
    RollupRead: RollupKind(),
    CoverRead: CoverKind(),
    Probe: ProbeKind(),
    PointerRead: PointerKind(),
    BlockProbe: BlockKind(),
    KeyRead: ExcerptKind(),
    ExtremesRead: ExcerptKind(),
    KeyProbe: KeyProbeKind(),
    Merge: MergeKind(),
    Gather: GatherKind(),
    Reduce: ReduceKind(),
    RunFragment: FragmentKind(),
    FindOutputs: FindingKind(),
    CopyOutput: CopyKind(),
}


def kind_of(task: Task) -> Kind[Any]:
    return KINDS[type(task)]


def perform(
    engine: Engine, context: Context, orders: list[Order[Any]]
) -> tuple[list[Product], int, Decoded]:
    """A slice, in an executor. Gives what it made, the bytes it read, and the packs it decoded."""
    engine.use_time_zone(orders[0].spec.plan.time_zone)
    kind = kind_of(orders[0].task)
    files = kind.files(orders[0].task)
    while True:  # until no held file is deleted while it is read
        outlived = sum(map(context.source.has_outlived, files))
        try:
            made = kind.perform_all(engine, context, orders)
        except ChunkError:
            if sum(map(context.source.has_outlived, files)) <= outlived:
                raise
        else:
            return made, context.bytes_read, context.packs.fresh
