"""A column that widens keeps its totals, but may lose its range."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.bench.calibration_job import Rehearsal
from foresum.model.job import Request
from foresum.scan.source import ChunkSource
from foresum.synopses.carrying import carry_over
from foresum.synopses.samples import Sizes
from tests.samples.lab import Lab


def test_a_sum_of_magnitudes_is_not_taken_for_a_sum(tmp_path):
    lab, chance, total = Lab(tmp_path), np.random.default_rng(1), 0
    sizes, synopsis = Sizes(budget=0.3, shallowest_rows=20_000), None
    for numbers, kind in (range(10), np.int32), ([10], np.int64):
        for number in numbers:
            cents = chance.lognormal(7, 1, 20_000).astype(kind)
            cents[::10] *= -1 if kind is np.int32 else 1
            is_kept = chance.random(len(cents)) < 0.7
            rows, total = pa.table({"cents": cents, "kept": is_kept}), total + cents[is_kept].sum()
            pq.write_table(rows, lab.data / f"{number:02}.parquet", write_statistics=False)
        before = lab.table
        synopsis = lab.build(1, sizes, before and carry_over(synopsis, before, lab.survey()))
    request = Request("SELECT sum(cents) FROM t WHERE kept", 0.05, confidence=0.9999)
    job = Rehearsal(lab.engine, ChunkSource(lab.data), lab.store, lab.table, request)
    for look in job.looks(job.estimator(synopsis, 1), step=0.3):
        (row,) = look.estimate.answer.cells.to_pylist()
        assert (row["lo0"] or -np.inf) <= total <= (row["hi0"] or np.inf)
