"""Which chunks a scan's next slice takes, and which other jobs share a slice.

A slice is one query. With small state it is just long enough to make the query's own cost
negligible, so that results and recalls come soon. With large state it is longer, since groups that
meet in one slice are never sent or folded twice.

The scan whose turn it is leads. Others that are as urgent, want its first chunk and can be fused
with it share the slice out of turn, and the slice is then of chunks that all of them want. Each
makes it slower for the leader. So those whose turn is near may all join, and of the rest only half
as many again: a flood shares with itself, but cannot weigh down another user's scan. Where many
users wait, though, all are done sooner with everyone aboard, so the room also grows with the square
of their number. A job that has proved far slower than another does not share with it.

Reads of shards share a slice in the same way, and so one call of an executor and one reading of
each byte. No read is reported until the slice ends, so only half of those that are near may join
it, and only if they are tiny or want much the same bytes. Others would just blur the order of jobs,
but in a crowd a few that have any bytes in common may join too, as each saves a call.
Ready jobs gain more from the bytes than from their order, so all that are near share a *pass*.
"""

from math import inf, log2

from foresum.model.costs import LOOKUP_ROW_CPU
from foresum.model.machine import MachineClass
from foresum.model.messages.tasks import ShardRead
from foresum.model.table import BYTE_SECONDS, Chunk, bulk
from foresum.model.tuning import WorkerTuning
from foresum.worker.costs import time_rate
from foresum.worker.queueing.queue import Queue
from foresum.worker.work import Slice, Turn, Work

SET_UPS = 6
"""A slice is so many times as long as it takes to hash its lookups, which each slice does anew."""
SHARED_CALL_CPU = 0.02
"""Reads that take no more together share a call, though they may share no bytes."""
LEAST_OVERLAP = 0.4
SHARED_DELAY, SHARED_GAIN = 0.15, 3
"""Others may delay a read by this share of the time that it has waited, if they each add a third of
their own time."""


def next_slice(machine: MachineClass, tuning: WorkerTuning, queue: Queue, leader: Work) -> Slice:
    near = queue.place(leader)[0] + log2(tuning.sharing_factor)
    runnable = queue.runnable(is_urgent=leader.is_urgent)
    scans = [w for w in runnable if isinstance(w, Work) and w.queue and w.slice is None]
    if leader.is_closing:  # a crowd that joined it would make it many times as long
        scans = [work for work in scans if work.is_closing]
    if suspect := next((work for work in scans if work.is_suspect), None):
        leader, near = suspect, inf  # out of turn, so that the cleared rejoin the others soon
    places = {work: queue.place(work) for work in able_sharers(tuning, leader, scans)}
    due = 1 + sum(place[0] <= near for place in places.values())
    works = [leader, *sorted(places, key=places.__getitem__)]
    crowd = len({work.user for work in works} - {leader.user}) ** 2 // 2
    works = works[: min(max(due + due // 2, crowd), leader.most_jobs)]
    chunks = _batch(machine, tuning, works)
    rate = sum(time_rate(machine, work.job) for work in works)
    return Slice(works, rate * sum(map(bulk, chunks)), chunks)


def shared_read(machine: MachineClass, tuning: WorkerTuning, queue: Queue, leader: Work) -> Slice:
    """The slice of any task but a scan."""
    works = [leader]
    if alike := _likeness(leader):
        near = queue.place(leader)[0] + log2(tuning.sharing_factor)
        runnable = queue.runnable(is_urgent=leader.is_urgent)
        reads = [w for w in runnable if isinstance(w, Work) and _likeness(w) == alike]
        places = {
            w: at for w in reads if w.job is not leader.job and (at := queue.place(w))[0] <= near
        }
        trifle = SHARED_CALL_CPU / machine.cpu - leader.left
        room = max(tuning.slice_seconds, SHARED_DELAY * (queue.now - leader.since))
        room = room if leader.is_urgent else max(room, tuning.pass_seconds)
        most = (len(places) + 1) // 2 if leader.is_urgent else len(places)
        for work in sorted(places, key=places.__getitem__)[:most]:
            if len(works) == leader.most_jobs:
                break
            if work.left <= trifle:
                trifle -= work.left
                works.append(work)
            elif work.left > SHARED_GAIN * room:
                continue
            elif (overlap := _overlap(leader, work)) >= LEAST_OVERLAP:
                room -= work.left / SHARED_GAIN
                works.append(work)
            elif overlap and work.left <= room and queue.is_crowded and not leader.is_early:
                room -= work.left
                works.append(work)
    total = sum(work.left for work in works)
    shares: dict[Turn, float] = {work: work.left / total for work in works if len(works) > 1}
    return Slice(works, max(total, leader.least_length), shares=shares)


def _overlap(leader: Work, work: Work) -> float:
    """The share of the other's bytes that the leader should read, or in a pass some member."""
    ours, theirs = leader.task, work.task
    assert isinstance(ours, ShardRead) and isinstance(theirs, ShardRead)
    share = len(set(theirs.shards).intersection(ours.shards)) / len(theirs.shards)
    if leader.is_urgent:
        columns = work.job.spec.plan.columns
        share *= len(set(columns).intersection(leader.job.spec.plan.columns)) / max(1, len(columns))
        share *= min(1.0, ours.size / max(1, theirs.size))
    return share


def _likeness(work: Work) -> tuple[object, ...] | None:
    """Reads may share a slice if this is equal, and is not None."""
    task, spec = work.task, work.job.spec
    if not isinstance(task, ShardRead) or work.slice or work.least_length or spec.lookups:
        return None
    if task.is_apart:  # its time must show what the job's other shards will take
        return None
    return task.generation, spec.plan.time_zone, work.most_jobs


def able_sharers(tuning: WorkerTuning, leader: Work, scans: list[Work]) -> list[Work]:
    first = next(iter(leader.queue.values()))
    others = [work for work in scans if work.job is not leader.job and _wants(work, first)]
    if not (others and _may_share(leader)):
        return []
    alike = leader.most_jobs, leader.job.fusion_key
    rate, factor = max(leader.job.cpu_rate, BYTE_SECONDS), tuning.overdue_factor
    return [
        work
        for work in others
        if _may_share(work)
        and 1 / factor <= max(work.job.cpu_rate, BYTE_SECONDS) / rate <= factor
        and (work.most_jobs, work.job.fusion_key) == alike
    ]


def _batch(machine: MachineClass, tuning: WorkerTuning, works: list[Work]) -> list[Chunk]:
    leader = works[0]
    if leader.job.is_wide:
        stretch = tuning.wide_stretch
    elif any(work.job.time_rate for work in works):
        # Each job adds a cost to each slice, whatever its size.
        stretch = len(works) ** 0.5 * (tuning.early_stretch if leader.is_early else 1.0)
    else:
        stretch = tuning.first_stretch
    set_up = LOOKUP_ROW_CPU * sum(map(len, leader.inputs.lookups.values()))
    stretch = max(stretch, SET_UPS * set_up / tuning.slice_cpu)
    cpu = sum(work.job.cpu_rate for work in works) / tuning.slice_cpu
    seconds = sum(time_rate(machine, work.job) for work in works) / tuning.slice_seconds
    fullness = max(cpu, seconds) / stretch

    most = 1 if leader.least_length else min(work.most_chunks for work in works)
    full = 0.0
    chunks: list[Chunk] = []
    for chunk in leader.queue.values():
        if chunks and (len(chunks) == most or full + bulk(chunk) * fullness / 2 > 1):
            break
        if all(_wants(work, chunk) for work in works[1:]):
            chunks.append(chunk)
            full += bulk(chunk) * fullness
    return chunks


def _may_share(work: Work) -> bool:
    """A scan that reports chunk by chunk is a duplicate that some job is waiting for."""
    is_free = work.most_chunks > 1 and work.most_jobs > 1 and not work.least_length
    is_small = not (work.job.is_wide or work.job.may_be_vast)
    return is_free and is_small and work.job.fusion_key is not None


def _wants(work: Work, chunk: Chunk) -> bool:
    return work.queue.get(chunk.id) == chunk  # another table's chunk may have the same id
