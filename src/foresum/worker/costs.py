"""How long work should take on this machine.

A scan's speed is learnt from the job's own earlier slices. Other tasks run once, so their time
is predicted from their size.
"""

from foresum.model.costs import QUERY_CPU, SHARE_READ, machine_seconds
from foresum.model.machine import MachineClass
from foresum.model.messages.tasks import Held, Scan, ShardRead
from foresum.model.table import Chunk, bulk
from foresum.worker.kinds import kind_of
from foresum.worker.work import Job, Product, Slice, Turn, Work


def predict(machine: MachineClass, work: Work) -> float:
    """The machine seconds of what is left of `work`."""
    if work.is_scan:
        return work.bulk * time_rate(machine, work.job)
    cpu, size = kind_of(work.task).cost(work.task, work.job)
    return machine_seconds(machine, QUERY_CPU + cpu, size)


def expect(machine: MachineClass, work: Work) -> float:
    """As `predict`, but by the planner's word where it has given it. It may have measured."""
    if isinstance(task := work.task, ShardRead) and task.work:
        return (QUERY_CPU + task.work * len(task.shards)) / machine.cpu
    return predict(machine, work)


def shortest_slice(machine: MachineClass, turn: Turn) -> float:
    if isinstance(turn, Work) and turn.is_scan:
        seconds = bulk(next(iter(turn.queue.values()))) * time_rate(machine, turn.job)
    else:
        seconds = turn.left
    return max(seconds, turn.least_length)


def time_rate(machine: MachineClass, job: Job) -> float:
    return job.time_rate or machine_seconds(machine, job.cpu_rate, SHARE_READ)


def learn_from_overrun(running: Slice) -> None:
    """A scan that has not ended costs at least what it has taken, and so will its job's others."""
    if len(running.works) == 1 and running.chunks:
        job, rate = running.works[0].job, running.paid / sum(map(bulk, running.chunks))
        job.cpu_rate, job.time_rate = max(job.cpu_rate, rate), max(job.time_rate, rate)


def learn(work: Work, chunks: list[Chunk], cpu: float, seconds: float, product: Product) -> None:
    """Take in what a slice cost. The first replaces the guess, and later ones count for half."""
    job, task = work.job, work.task
    assert isinstance(task, Scan)
    size, share = sum(map(bulk, chunks)), 0.5 if job.time_rate else 1.0
    job.cpu_rate += share * (cpu / size - job.cpu_rate)
    job.time_rate += share * (seconds / size - job.time_rate)
    if isinstance(product, Held) and product.rows > task.kept_rows:
        job.held_rows = max(job.held_rows or 0, product.rows)
