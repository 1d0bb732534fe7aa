"""Recomputes a snapshot from the chunks, shards and samples that it lists, and compares the two.

Nothing that the job computed is used. Workers read the listed chunks and samples afresh, and this
process folds and estimates. It runs the same code as the job did, so it catches a chunk counted
twice or left out, a changed file and a damaged snapshot, but not a fault in the arithmetic.
"""

from collections.abc import Iterator
from itertools import chain

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum import fold
from foresum.client.snapshot import Snapshot
from foresum.client.transport import Transport, ahead, route
from foresum.engine import Engine
from foresum.estimate import Estimator
from foresum.estimate.shards import ShardBasis, ShardEstimator, digest
from foresum.model.catalog.versions import load
from foresum.model.codec import ChunkSet, decode, encode, table_from_bytes
from foresum.model.errors import Error
from foresum.model.job import STAGE_MARK
from foresum.model.messages.api import Compiled
from foresum.model.messages.tasks import BlockProbe, Probe, Read, Scan, ShardRecount
from foresum.model.snapshot import Answer, Manifest, Run, ShardList
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Chunk, Table
from foresum.model.units import units_of
from foresum.sql.pruning.listing import Contest
from foresum.synopses.shards.recounting import states_in
from foresum.tables.parquet.unproved import as_proved

AT_ONCE, CHUNKS_A_TASK, MEMORY_MB = 32, 4, 16_384
TOLERANCE = 1e-7
"""Relative, for estimates, whose float sums depend on how the reads were split. So did an
earlier edition's exact ones."""
EXACT_FLOATS = 4
"""The first edition whose exact answers are the same bit for bit."""
STEADY_COUNTS = 6
"""The first whose early distinct counts do not depend on how the reads were divided."""
Task = Scan | Read | Probe | ShardRecount


class Verification:
    def __init__(self, transport: Transport, compiled: Compiled) -> None:
        """`compiled` is a job of one stage, or one stage of a job."""
        assert compiled.plan
        self._id, _, self._stage = compiled.job.id.partition(STAGE_MARK)
        self._transport, self._engine = transport, Engine(MEMORY_MB)
        self._job, self._plan = job, plan = compiled.job, compiled.plan
        self._engine.use_time_zone(plan.time_zone)
        self._table = load(self._blob, job.table, Table)
        self._lookups = {name: table_from_bytes(self._blob(id)) for name, id in job.lookups.items()}
        synopsis = load(self._blob, job.synopsis, Synopsis) if job.synopsis else None
        self._table, synopsis = as_proved(self._table, synopsis)
        self._synopsis, self._summaries = synopsis, (synopsis or self._table).summaries
        self._estimator = Estimator(
            self._engine, plan, job.request, self._table, synopsis, self._lookups, seed=0
        )
        self._ruled_out = self._estimator.pruned
        """By the summaries. A chunk that a rollup pruned is scanned, to see that it is empty."""

    def faults(self, snapshot: Snapshot) -> Iterator[str]:
        answer, faults = self.recompute(snapshot.manifest)
        yield from faults
        is_old = self._job.edition < EXACT_FLOATS
        found = list(differences(self._engine, snapshot, answer, bool(self._plan.order), is_old))
        has_counts = self._plan.counts_distinct and snapshot.manifest.sampled
        if found and has_counts and self._job.edition < STEADY_COUNTS:
            raise Error("it cannot be recomputed, as an earlier release made its distinct counts")
        yield from found

    def recompute(self, manifest: Manifest) -> tuple[Answer, list[str]]:
        """The answer that its lists give, and what is wrong with them."""
        estimator, faults = self._estimator, []
        if self._has_rows(manifest.pruned - self._ruled_out):
            faults.append("it lists a chunk as pruned that holds a matching row")
        run = self._fold(manifest.scanned)
        if manifest.exact:
            if manifest.scanned | manifest.pruned | self._outranked(run) != self._table.everything:
                faults.append("it is marked exact but does not cover the table")
            request = self._job.request
            return fold.finish(self._engine, self._plan, run, request, self._lookups), faults
        if (listed := manifest.shards) and not listed.chunks <= manifest.scanned:
            return self._from_shards(manifest, listed, run, faults), faults
        estimator.replay(manifest.basis)
        while wanted := estimator.wants(manifest.scanned):
            for task, moments in self._recount([p for t in wanted for p in _parts(t)]):
                assert isinstance(task, Read | Probe)
                estimator.receive(task, moments)
        estimate = estimator.estimate(run)
        if estimate.sampled != manifest.sampled:
            faults.append("it lists other chunks as sampled than its samples cover")
        if estimate.row_groups != manifest.row_groups:
            faults.append("it lists other row groups than its pointers choose")
        return estimate.answer, faults

    def _from_shards(
        self, manifest: Manifest, listed: ShardList, run: Run, faults: list[str]
    ) -> Answer:
        """Gives the estimate from the listed shards, each counted again from the files."""
        assert self._synopsis and self._synopsis.shards
        engine, plan, catalog = self._engine, self._plan, self._synopsis.shards
        basis, sharding = decode(manifest.basis, ShardBasis), catalog.sharding
        if sorted(chain.from_iterable(basis.batches)) != list(listed.counted):
            faults.append("it lists other shards than its estimate rests on")
        if manifest.sampled != listed.chunks - manifest.pruned:
            faults.append("it lists other chunks as sampled than its shards cover")
        runs = [fold.empty(engine, plan)] * len(basis.batches)
        parts = self._by_task(listed.chunks)
        for _, states in self._recount([ShardRecount(p, sharding, basis.batches) for p in parts]):
            pairs = zip(runs, states_in(states), strict=True)
            runs = [fold.merge(engine, plan, [old, Run(ChunkSet(), new)]) for old, new in pairs]
        digests = [
            Run(units_of(batch), digest(engine, plan, own, sharding))
            for batch, own in zip(basis.batches, runs, strict=True)
        ]
        about = self._job.request, self._table, self._synopsis, self._lookups, catalog
        estimator = ShardEstimator(engine, plan, *about, listed.chunks, basis.is_tight)
        return estimator.estimate(run, digests, basis.first)[0].answer

    def _outranked(self, run: Run) -> ChunkSet:
        if self._plan.listing is None or self._plan.listing.most is None:
            return ChunkSet()
        return Contest(self._engine, self._plan, self._table, self._summaries).outranked(run.state)

    def _has_rows(self, chunks: ChunkSet) -> bool:
        if not chunks:
            return False
        groups = fold.groups(self._engine, self._plan, self._fold(chunks))
        return any(groups["_rows"].to_pylist())

    def _by_task(self, ids: ChunkSet) -> list[list[Chunk]]:
        """Cuts the chunks into those of one task each. A repair may since have parted any two."""
        chunks = [self._table.by_id[id] for id in ids]
        each = 1 if self._table.is_local else CHUNKS_A_TASK
        return [chunks[at : at + each] for at in range(0, len(chunks), each)]

    def _fold(self, scanned: ChunkSet) -> Run:
        """Runs of like size are merged as they come, so that memory follows the answer's size."""
        tasks: list[Task] = [Scan(chunks, 0, 0) for chunks in self._by_task(scanned)]
        runs = [fold.empty(self._engine, self._plan)]
        for task, state in self._recount(tasks):
            assert isinstance(task, Scan)
            runs.append(Run(ChunkSet(chunk.id for chunk in task.chunks), state))
            if sum(len(run.state) for run in runs[1:]) > 2 * len(runs[0].state):
                runs = [fold.merge(self._engine, self._plan, runs)]
        return fold.merge(self._engine, self._plan, runs)

    def _recount(self, tasks: list[Task]) -> Iterator[tuple[Task, pa.Table]]:
        def call(task: Task) -> pa.Table:
            path = route("jobs", self._id, "recount") + f"?stage={self._stage or 0}"
            return table_from_bytes(self._transport.call("POST", path, encode(task)).body)

        return zip(tasks, ahead(call, tasks, AT_ONCE), strict=True)

    def _blob(self, id: str) -> bytes:
        return self._transport.call("GET", route("jobs", self._id, "blobs", id)).body


def differences(
    engine: Engine,
    snapshot: Snapshot,
    answer: Answer,
    is_ordered: bool,
    is_old: bool = False,
) -> Iterator[str]:
    """Between a snapshot's rows and those that were recomputed."""
    manifest, stored, cells = snapshot.manifest, snapshot.head(snapshot.num_rows), answer.cells
    if snapshot.ready and not answer.ready:
        yield "it is marked ready but its bounds are too wide"
    if manifest.exact and not is_ordered:
        stored, cells = (
            engine.query("FROM answer ORDER BY ALL", answer=x) for x in (stored, cells)
        )
    if len(stored) != len(cells):
        yield f"it has {len(stored):,} rows in place of {len(cells):,}"
        return
    tolerance = TOLERANCE if is_old or not manifest.exact else 0
    for column in stored.column_names:
        if not _agree(stored[column], cells[column], tolerance):
            part = column.rstrip("0123456789")
            what = {"v": "values", "lo": "low bounds", "hi": "high bounds", "sub": "subtotals"}
            yield f"the {what[part]} of {manifest.names[int(column[len(part) :])]} differ"


def _parts(task: Read | Probe) -> list[Task]:
    if isinstance(task, Read):
        return [replace(task, packs=[pack]) for pack in task.packs]
    if isinstance(task, BlockProbe):
        return [task.part([chunk]) for chunk in task.chunks]
    return [replace(task, chunks=[chunk]) for chunk in task.chunks]


def _agree(found: pa.ChunkedArray, wanted: pa.ChunkedArray, tolerance: float) -> bool:
    if found.type != wanted.type or not found.is_null().equals(wanted.is_null()):
        return False
    if parts := _members(found):
        return all(_agree(a, b, tolerance) for a, b in zip(parts, _members(wanted), strict=True))
    if not pa.types.is_floating(found.type):
        return bool(found.equals(wanted))
    return np.allclose(found.to_numpy(), wanted.to_numpy(), tolerance, 0, equal_nan=True)


def _members(column: pa.ChunkedArray) -> list[pa.ChunkedArray]:
    """What a nested column is made of. To Arrow, a NaN inside one differs from itself."""
    kind = column.type
    if pa.types.is_struct(kind):
        return list(column.flatten())
    if pa.types.is_map(kind):
        return [column.cast(pa.list_(pa.struct([kind.key_field, kind.item_field])))]
    if pa.types.is_union(kind):
        whole = column.combine_chunks()
        codes = pa.chunked_array([whole.type_codes])
        fields = (pa.chunked_array([whole.field(i)]) for i in range(kind.num_fields))
        pairs = zip(fields, kind.type_codes, strict=True)
        return [codes, *(field.filter(pc.equal(codes, code)) for field, code in pairs)]
    return [pc.list_value_length(column), pc.list_flatten(column)] if kind.num_fields else []
