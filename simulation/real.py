"""The product's own compiler, samples, estimator and fold, on a tiny ad log.

Each snapshot is compared with plain DuckDB over the files that it lists.
"""

import atexit
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from math import inf
from pathlib import Path
from typing import Any, cast

import duckdb
import pyarrow as pa
from msgspec.structs import replace

from foresum import fold
from foresum.bench.adlog import AdLog
from foresum.bench.calibration_job import Rehearsal
from foresum.engine import Engine
from foresum.estimate.combining import combine
from foresum.model.codec import ChunkSet, table_from_bytes
from foresum.model.job import Request
from foresum.model.messages.tasks import ALL_ROWS, Gather, Held, JobSpec, Merge, Probe, Read, Reduce
from foresum.model.plan import Plan
from foresum.model.snapshot import Manifest, Run
from foresum.model.table import Chunk
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, Sizes
from foresum.tables import survey_here
from simulation import operating
from simulation.counting import REFERENCE_BYTES
from simulation.world import require

CHUNKS, ROWS = 10, 2000
QUERIES = [
    "SELECT won, count(*) AS n FROM t GROUP BY won",
    "SELECT device, sum(price_micros) AS n FROM t GROUP BY device",
    "SELECT format, count(*) AS n FROM t WHERE clicked GROUP BY format",
    "SELECT campaign_id, sum(latency_ms) AS n FROM t GROUP BY campaign_id",
]
"""Each gives a key and a bare SUM or COUNT, whose subtotal a snapshot states exactly."""


class Files:
    """The table, made once in each process."""

    def __init__(self) -> None:
        scratch = tempfile.TemporaryDirectory(prefix="foresum-simulation-")
        atexit.register(scratch.cleanup)
        folder, self.engine = Path(scratch.name) / "chunks", Engine()
        folder.mkdir()
        for number in range(CHUNKS):
            AdLog(CHUNKS, ROWS).write(folder, number)
        self.table = survey_here(self.engine, "t", str(folder))
        source, store = ChunkSource(folder), PackStore(folder.with_name("packs"))
        sizes = Sizes(budget=0.3, shallowest_rows=400, pack_rows=600)
        self.synopsis = build_here(self.engine, source, self.table, 1, store, sizes)
        jobs = [Rehearsal(self.engine, source, store, self.table, Request(q)) for q in QUERIES]
        self.rehearsals = {job.plan: job for job in jobs}
        self.oracle = duckdb.connect(config={"threads": 1})
        paths = [chunk.path for chunk in self.table.chunks]
        self.oracle.execute("CREATE TABLE log AS FROM read_parquet(?, filename = true)", [paths])


files = cache(Files)


class Real:
    def __init__(self, holders: Callable[..., tuple[str, ...]], is_warm: bool, holds: bool) -> None:
        """The planner is told that the chunks are large, and where they and the packs are."""
        self._files, self._scratch = files(), tempfile.TemporaryDirectory(prefix="foresum-held-")
        self._spill = fold.Spill(Path(self._scratch.name), "every job")
        self._paths: dict[str, str] = {}
        self._tables: dict[str, pa.Table] = {}
        self.engine, self.most_inline = self._files.engine, 2 if holds else inf
        table, synopsis = self._files.table, self._files.synopsis
        chunks = [
            replace(c, path=f"{c.id}.parquet", size=REFERENCE_BYTES, holders=holders(), stamps=())
            for c in table.chunks
        ]
        self.table = replace(table, chunks=chunks)
        packs = [
            replace(p, id=f"pack-{n}", holders=holders(2)) for n, p in enumerate(synopsis.packs)
        ]
        self._packs = {told.id: real for told, real in zip(packs, synopsis.packs, strict=True)}
        self.synopsis = replace(synopsis, packs=packs) if is_warm else None

    @contextmanager
    def installed(self) -> Iterator[None]:
        with self._scratch, operating.installed():
            yield

    def scan(self, plan: Plan, chunks: list[Chunk]) -> Run:
        return self._files.rehearsals[plan].run([chunk.id for chunk in chunks])

    def cost(self, plans: list[Plan], chunks: list[Chunk]) -> tuple[float, int]:
        return 0.05 * len(plans) * len(chunks), 0

    def measure(self, plan: Plan, task: Read | Probe) -> Any:
        if isinstance(task, Read):
            task = replace(task, packs=[self._packs[pack.id] for pack in task.packs])
        else:
            task = replace(task, chunks=[self._files.table.by_id[c.id] for c in task.chunks])
        return self._files.rehearsals[plan].moments(task)

    def hold(self, spec: JobSpec, run: Run, worker: str) -> Held:
        return self._keep(self._shuffle(spec, worker).hold(run))

    def hold_table(self, table: pa.Table, worker: str) -> Held:
        id = f"table-{len(self._tables)}"
        self._tables[id] = table
        return Held(id, worker, ChunkSet(), len(table), table.nbytes)

    def combine(self, spec: JobSpec, task: Merge) -> Run | pa.Table:
        if task.like is not None:
            tables = [*task.tables, *(self._tables[run.id] for run in task.held)]
            return combine(self.engine, spec.plan, task.like, tables)
        whole, runs = replace(task, inline_rows=ALL_ROWS), list(task.runs)
        if task.held:
            gathered = self._shuffle(spec, "").gather(whole, self._extents(task))
            runs.append(cast(Run, gathered))
        return fold.merge(self.engine, spec.plan, runs)

    def gather(self, spec: JobSpec, task: Gather, worker: str) -> Run | Held | dict[str, Any]:
        task = replace(task, inline_rows=int(min(task.inline_rows, self.most_inline)))
        made = self._shuffle(spec, worker).gather(task, self._extents(task))
        return self._keep(made) if isinstance(made, Held) else made

    def reduce(self, spec: JobSpec, task: Reduce, worker: str) -> fold.Partition:
        made = self._shuffle(spec, worker).reduce(task, self._extents(task), {})
        return made._replace(held=made.held and self._keep(made.held))

    def _shuffle(self, spec: JobSpec, worker: str) -> fold.Shuffle:
        return fold.Shuffle(self.engine, spec.plan, self._spill, spec.partitions, worker)

    def _keep(self, run: Held) -> Held:
        """Under an id that depends only on the schedule."""
        id = f"run-{len(self._paths)}"
        self._paths[id] = str(self._spill.path(run.id))
        return replace(run, id=id)

    def _extents(self, task: Gather | Reduce) -> list[fold.Extent]:
        end = task.partition + task.span
        return [fold.Extent(self._paths[run.id], task.partition, end) for run in task.held]

    def verify(self, sql: str, manifest: Manifest) -> None:
        paths = [self._files.table.by_id[chunk].path for chunk in manifest.scanned]
        listed = "WITH t AS (FROM log WHERE list_contains(?::VARCHAR[], filename)) "
        truth = dict(self._files.oracle.execute(listed + sql, [paths]).fetchall())
        pages = [table_from_bytes(bytes.fromhex(page.blob)) for page in manifest.answer.pages]
        found = [row for cells in [manifest.answer.cells, *pages] for row in _rows(manifest, cells)]
        wrong = [(key, n) for key, n in found if (n or 0) != (truth.get(key) or 0)]
        require(not wrong, "these subtotals differ from DuckDB's: {}", wrong[:5])
        require(not manifest.exact or len(found) == len(truth), "the exact answer lacks groups")


def _rows(manifest: Manifest, cells: pa.Table) -> list[tuple[object, object]]:
    if not len(cells):
        return []
    return list(zip(cells["v0"].to_pylist(), manifest.subtotal(cells)[0].to_pylist(), strict=True))
