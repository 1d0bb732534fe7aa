"""How long work should take.

A scan's speed is learnt from the job's own earlier batches. Other tasks run once, so their time
is predicted from their size.
"""

from foresum.model.machine import MachineClass
from foresum.model.table import OPENING_BYTES, Chunk, bulk
from foresum.model.tasks import Gather, Held, Probe, Read, Reduce, Scan
from foresum.worker.throttle import machine_seconds
from foresum.worker.work import Job, Product, Work

QUERY_CPU = 0.003
SAMPLE_ROW_CPU = 2e-8
STATE_ROW_CPU = 2e-7
SHARE_READ = 0.15
"""Of a file's bytes, by a typical query."""


def predict(machine: MachineClass, work: Work) -> float:
    """The machine seconds of what is left of `work`, or of a scan's unstarted chunks."""
    match work.task:
        case Scan():
            return work.bulk * time_rate(machine, work.job)
        case Read(packs=packs):
            cpu = sum(pack.rows for pack in packs) * SAMPLE_ROW_CPU
            size = sum(pack.size for pack in packs) * SHARE_READ
        case Probe(chunks=chunks, stride=stride):
            stored = sum(chunk.size for chunk in chunks) / stride
            cpu = (stored + len(chunks) * OPENING_BYTES) * work.job.cpu_rate
            size = stored * SHARE_READ
        case Gather(held=held, span=span) | Reduce(held=held, span=span):
            rows = sum(run.rows for run in held) * span / work.job.brief.partitions
            cpu, size = rows * STATE_ROW_CPU, 0.0
    return machine_seconds(machine, QUERY_CPU + cpu, size)


def time_rate(machine: MachineClass, job: Job) -> float:
    return job.time_rate or machine_seconds(machine, job.cpu_rate, SHARE_READ)


def learn(job: Job, chunks: list[Chunk], cpu: float, seconds: float, product: Product) -> None:
    """Take in what a batch cost. The first replaces the guess, and later ones count for half."""
    size, weight = sum(map(bulk, chunks)), 0.5 if job.time_rate else 1.0
    job.cpu_rate += weight * (cpu / size - job.cpu_rate)
    job.time_rate += weight * (seconds / size - job.time_rate)
    if isinstance(product, Held):
        job.held_rows = max(job.held_rows or 0, product.rows)
