"""Which chunks a scan's next step takes, and which other jobs' scans go with it.

A batch is one DuckDB query. With small state it is just long enough to make the query's own cost
negligible, so that a recall or another user's turn comes soon. With large state it is long, and
ends early if memory fills, since groups that meet in one batch are never sent or folded twice.

The scan whose turn it is leads. Other sweeps that want its first chunk, and whose queries can be
fused with its query, share the scan out of turn. The batch is then of chunks that all of them want.
When a shared step fails, its jobs try again in halves, and so on down to the one at fault.
"""

from collections.abc import Iterable

from foresum.model.machine import MachineClass
from foresum.model.table import Chunk, bulk
from foresum.worker.costs import time_rate
from foresum.worker.work import Work

BATCH_CPU, BATCH_SECONDS = 0.1, 0.3
"""A batch ends at either: the first is of computing, and the second of machine time."""
FIRST_STRETCH, WIDE_STRETCH, CROWDED_WIDE_STRETCH = 0.25, 60.0, 8.0
"""Multiples of those: for a job whose speed is not yet known, for one with large state, and for
the same while other jobs wait."""
EARLY_STRETCH = 0.5
"""Other jobs that are not ready wait for the end of an early batch."""

Batch = tuple[list[Work], list[Chunk]]


def next_batch(machine: MachineClass, leader: Work, sharers: list[Work], is_crowded: bool) -> Batch:
    works = [leader, *sharers][: leader.most_jobs]
    job = leader.job
    if job.is_wide:
        stretch = CROWDED_WIDE_STRETCH if is_crowded else WIDE_STRETCH
    elif leader.lane == "early" and job.time_rate:
        stretch = EARLY_STRETCH
    elif any(work.job.time_rate for work in works):
        stretch = len(works) ** 0.5  # each job adds a cost to each batch, whatever its size
    else:
        stretch = FIRST_STRETCH
    cpu = sum(work.job.cpu_rate for work in works) / BATCH_CPU
    seconds = sum(time_rate(machine, work.job) for work in works) / BATCH_SECONDS
    fullness = max(cpu, seconds) / stretch

    most, full = min(work.most_chunks for work in works), 0.0
    chunks: list[Chunk] = []
    for chunk in leader.queue.values():
        if chunks and (len(chunks) == most or full + bulk(chunk) * fullness / 2 > 1):
            break
        if all(_wants(work, chunk) for work in works[1:]):
            chunks.append(chunk)
            full += bulk(chunk) * fullness
    return works, chunks


def able_sharers(leader: Work, queued: Iterable[Work]) -> list[Work]:
    if not leader.is_scan:
        return []
    first = next(iter(leader.queue.values()))
    sharers = [work for work in queued if work is not leader and _wants(work, first)]
    if not (sharers and _may_share(leader)):
        return []
    alike = (leader.most_jobs, leader.job.fusion_key)
    return [
        work
        for work in sharers
        if _may_share(work) and (work.most_jobs, work.job.fusion_key) == alike
    ]


def _may_share(work: Work) -> bool:
    """A scan that reports chunk by chunk is a duplicate that some job is waiting for."""
    is_free = work.most_chunks > 1 and work.most_jobs > 1 and not work.job.is_wide
    return is_free and work.job.fusion_key is not None


def _wants(work: Work, chunk: Chunk) -> bool:
    return work.queue.get(chunk.id) == chunk  # another table's chunk may have the same id
