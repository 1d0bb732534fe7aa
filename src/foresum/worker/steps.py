"""The computing that a step stands for. All of it runs on a slot's thread."""

from collections.abc import Sequence
from math import ceil
from pathlib import Path

from foresum import estimate, fold, scan
from foresum.engine import Engine
from foresum.model.codec import ChunkSet, table_to_bytes
from foresum.model.errors import NotFound
from foresum.model.snapshot import Run
from foresum.model.table import Chunk
from foresum.model.tasks import Gather, Held, Probe, Read, Reduce, Scan
from foresum.worker.held import HeldRuns
from foresum.worker.host import WorkerHost
from foresum.worker.work import Missing, Partition, Product, Slice, Work

PAGE_BYTES = 16 << 20
THREAD_IO = Path("/proc/thread-self/io")


class Steps:
    def __init__(self, host: WorkerHost, held: HeldRuns) -> None:
        self._host, self._held = host, held

    def perform(self, engine: Engine, step: Slice) -> tuple[list[Product], int]:
        """The step's products, and the bytes that it read."""
        if step.chore is not None:
            engine.use_time_zone("UTC")
            return [step.chore.fn(engine)], step.chore.reads
        work = step.works[0]
        engine.use_time_zone(work.job.brief.plan.time_zone)
        match work.task:
            case Scan():
                before = _bytes_read()
                products, size = self._scan(engine, step)
                # DuckDB skips a column whose filter holds for a whole row group.
                return products, min(size, _bytes_read() - before or size)
            case Read():
                return self._read(engine, work, work.task)
            case Probe():
                return self._probe(engine, work, work.task)
            case Gather():
                run = fold.merge_partition(engine, work.job.brief.plan, work.inputs.runs)
                return [self._combine(engine, work, run)], 0
            case Reduce():
                return [_reduce(engine, work, work.task)], 0

    def _scan(self, engine: Engine, step: Slice) -> tuple[list[Product], int]:
        works, chunks, source = step.works, step.chunks, self._host.source
        plans, layout = [work.job.brief.plan for work in works], works[0].job.brief.layout
        columns = {name for plan in plans for name in plan.columns}
        size = sum(source.stored_bytes(layout, chunk, columns) for chunk in chunks)
        if len(works) == 1 and works[0].cuts_first:
            lookups, count = works[0].inputs.lookups, works[0].job.brief.partitions
            parts = fold.scan_split(engine, plans[0], layout, chunks, lookups, source, count)
            return [self._hold(works[0], parts)], size
        if len(works) == 1:
            raws = [scan.scan(engine, plans[0], layout, chunks, works[0].inputs.lookups, source)]
        else:
            raws = scan.scan_many(engine, plans, layout, chunks, source)
        ids = ChunkSet(chunk.id for chunk in chunks)
        # Each raw table is let go as soon as it is a run, for it may be large.
        products = [
            self._combine(engine, work, fold.run_of(engine, plan, ids, raws.pop(0)))
            for work, plan in zip(works, plans, strict=True)
        ]
        return products, size

    def _combine(self, engine: Engine, work: Work, run: Run) -> Product:
        assert isinstance(work.task, Scan | Gather)
        brief = work.job.brief
        if work.run is not None:
            run = fold.merge(engine, brief.plan, [work.run, run])
        if len(run.state) <= work.task.inline_rows:
            return run
        return self._hold(work, fold.split(engine, brief.plan, run, brief.partitions))

    def _hold(self, work: Work, parts: list[Run]) -> Held:
        rows = sum(len(part.state) for part in parts)
        name, size = self._held.put(work.job, parts), sum(part.state.nbytes for part in parts)
        return Held(name, self._host.name, parts[0].chunks, rows, size)

    def _read(self, engine: Engine, work: Work, task: Read) -> tuple[list[Product], int]:
        plan, packs = work.job.brief.plan, self._host.packs
        try:
            with packs.open(engine, task.packs, plan.columns) as rows:
                moments = estimate.measure(engine, plan, rows, task, work.inputs.lookups)
        except NotFound as error:
            raise Missing(str(error), [p.id for p in task.packs if not packs.has(p.id)]) from error
        return [moments], sum(packs.stored_bytes(pack, plan.columns) for pack in task.packs)

    def _probe(self, engine: Engine, work: Work, task: Probe) -> tuple[list[Product], int]:
        plan, layout, source = work.job.brief.plan, work.job.brief.layout, self._host.source
        choose, sizes = estimate.choose_blocks(task), []

        def blocks(chunk: Chunk, count: int) -> Sequence[int]:
            chosen: Sequence[int] = choose(chunk, count)
            sizes.append(source.stored_bytes(layout, chunk, plan.columns) * len(chosen) // count)
            return chosen

        with source.open(engine, layout, task.chunks, plan.columns, blocks) as rows:
            moments = estimate.measure(engine, plan, rows, task, work.inputs.lookups)
        return [moments], sum(sizes)


def _bytes_read() -> int:
    """By this thread so far, from the page cache or not. Only Linux counts them."""
    return int(THREAD_IO.read_bytes().split()[1]) if THREAD_IO.exists() else 0


def _reduce(engine: Engine, work: Work, task: Reduce) -> Partition:
    runs = work.inputs.runs + ([task.inline] if task.inline else [])
    digest, rows = fold.finish_partition(engine, work.job.brief.plan, runs)
    if rows is None or not len(rows):
        return Partition(digest, [])
    length = ceil(len(rows) / ceil((rows.nbytes + 1) / PAGE_BYTES))
    pages = (rows.slice(start, length) for start in range(0, len(rows), length))
    return Partition(digest, [(table_to_bytes(page), len(page)) for page in pages])
