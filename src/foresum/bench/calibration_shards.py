"""One job's waves of shards, played in this process up to its first ready snapshot.

The hash that deals rows is fixed, so a table has one dealing, and a seed only chooses the order in
which shards are asked. A dealing that is unlucky for some query is so for every seed.
"""

from collections.abc import Iterator
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec.structs import replace

from foresum import fold
from foresum.bench.calibration_job import Rehearsal
from foresum.estimate.shards import ShardEstimator, digest, significant
from foresum.estimate.shards.estimator import NEW_BATCHES
from foresum.estimate.shards.tally import FIRST_SHARE, FIRST_WAVE
from foresum.model.codec import ChunkSet
from foresum.model.snapshot import Answer, Run
from foresum.model.synopses.shards import SPREAD, Sharding, Shards, Span, tabulate
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.model.units import units_of
from foresum.planner.shards.waves import FEW_SHARDS
from foresum.scan.pieces import Entries
from foresum.scan.query import raw_sql
from foresum.synopses.shards import dealing, peaks, segments

MODES = "shards", "new shards", "keyless shards"
"""New shards are half as many, have no peaks, and lack the table's last file."""
MANY = "many shards"
"""There are thousands, and a first wave is always the least that a planner asks for."""
BITS, MANY_BITS, HEAVY_KEYS = 7, 11, 100


class DealtTable:
    """A table's shards, in memory. Its heavy keys are chosen from the first half of its files."""

    def __init__(self, table: Table, synopsis: Synopsis, key: str, mode: str) -> None:
        is_new, self._are_many = mode == "new shards", mode == MANY
        chunks = table.chunks[: len(table.chunks) - is_new]
        files = [pq.read_table(chunk.path) for chunk in chunks]
        ids = np.repeat([chunk.id for chunk in chunks], list(map(len, files))).astype(np.uint32)
        rows = pa.concat_tables(files).append_column("_chunk", [ids]).combine_chunks()
        sharding, keys = Sharding("g", None, BITS), None
        if mode != "keyless shards":
            ids_met, counts = pc.value_counts(rows[key][: len(rows) // 2].drop_null()).flatten()
            heavy = ids_met.take(pc.top_k_unstable(counts, HEAVY_KEYS))
            marks = np.unique(dealing.marks(dealing.hashes(heavy))).tobytes()
            (column,) = (each for each in table.layout.columns if each.name == key)
            sharding, keys = (
                Sharding("g", column, MANY_BITS if self._are_many else BITS - is_new, marks),
                Entries(rows[key].chunk(0), None),
            )
        places = np.concatenate([np.arange(len(file), dtype=np.uint64) for file in files])
        dealt = dealing.deal(sharding, keys, ids, places)
        rows = rows.append_column(SPREAD, [dealt.is_spread])
        order = np.argsort(dealt.shards, kind="stable")
        cuts = dealt.shards[order].searchsorted(np.arange(1, sharding.count))
        self.shards = [rows.take(own) for own in np.split(order, cuts)]
        stored = ChunkSet(np.unique(ids).tolist()), table.layout.columns
        with TemporaryDirectory(prefix="foresum-calibration-") as folder:
            path, own = Path(folder, "segment"), key if sharding.key else None
            facts = [segments.write(path, shard, *stored, own, {}) for shard in self.shards]
        known = [each.peaks for each in facts if each.peaks is not None]
        whole = peaks.widest(known) if known and not is_new else None
        span = Span("s", *stored, rows=len(rows), peaks=whole)
        self.catalog = Shards(sharding, (span,), (), tabulate(facts))
        self.synopsis = replace(synopsis, shards=self.catalog)
        self._run = cache(self._scan)

    def waves(
        self, job: Rehearsal, seed: int, first_wave: int = 0
    ) -> Iterator[tuple[Answer, float]]:
        """Gives each wave's estimate, and the share of the shards that it rests on.

        By default the first wave is the least that a planner asks for, or for an odd seed the most.
        Every other pair of seeds plays a job in a crowd.
        """
        catalog, count = self.catalog, self.catalog.sharding.count
        asked = job.engine, job.plan, job.request, job.table, self.synopsis, job.lookups
        estimator = ShardEstimator(*asked, catalog, catalog.chunks)
        exact = job.run(job.table.everything - catalog.chunks)
        first = significant(job.plan, catalog)
        order = np.random.default_rng(seed).permutation(np.delete(np.arange(count), [*first]))
        digests, done, more = (
            [self._digest(job, [*first])] if first else [],
            0,
            first_wave or FIRST_WAVE,
        )
        more //= 2 if count <= FEW_SHARDS else 1
        more = int(FIRST_SHARE * count) if seed % 2 and not (first_wave or self._are_many) else more
        is_late = False
        while more:
            batches = np.array_split(
                order[done : done + more], min(more, NEW_BATCHES) if done else more
            )
            digests += [self._digest(job, batch.tolist()) for batch in batches]
            estimate, forecast = estimator.estimate(exact, digests, first)
            wanted = forecast.shards or forecast.dear * (seed // 2 % 2)
            done, more = done + more, 0 if is_late else wanted or forecast.late
            is_late = bool(forecast.late and not wanted)
            yield estimate.answer, (done + len(first)) / count

    def _digest(self, job: Rehearsal, shards: list[int]) -> Run:
        run = fold.merge(job.engine, job.plan, [self._run(job, shard) for shard in shards])
        return Run(run.chunks, digest(job.engine, job.plan, run, self.catalog.sharding))

    def _scan(self, job: Rehearsal, shard: int) -> Run:
        raw = job.engine.query(
            raw_sql(job.plan, "_shard"), _shard=self.shards[shard], **job.lookups
        )
        return fold.run_of(job.engine, job.plan, units_of([shard]), raw)
