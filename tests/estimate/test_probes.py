"""A large table with no samples has a trial probe, and a finer one only if that can succeed."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.bench.calibration_job import Rehearsal
from foresum.engine import Engine
from foresum.estimate import probes
from foresum.model.job import Request
from foresum.scan.source import ChunkSource
from foresum.synopses.samples import PackStore
from foresum.tables import survey_here

FILES, BLOCKS, BLOCK_ROWS, TRIAL = 8, 600, 20, 30
SEEDS = 6 * int(os.environ.get("FORESUM_ESTIMATE_SEEDS", "1"))


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    folder, chance = tmp_path_factory.mktemp("cold"), np.random.default_rng(0)
    for number in range(FILES):
        shares = np.repeat(chance.choice([0.2, 0.7, 1], BLOCKS), BLOCK_ROWS)
        rows = {"won": chance.random(len(shares)) < shares}
        rows["price"] = chance.lognormal(3, 2, len(shares)).astype(np.int64)
        pq.write_table(pa.table(rows), folder / f"{number}.parquet", row_group_size=BLOCK_ROWS)
    engine, store = Engine(), PackStore(tmp_path_factory.mktemp("packs"))
    table = survey_here(engine, "t", str(folder))

    def ask(sql, error):
        job = Rehearsal(engine, ChunkSource(folder), store, table, Request(sql, error=error))
        return job, engine.query(sql.replace("FROM t", f"FROM '{folder}/*.parquet'"))[0][0].as_py()

    return ask


@pytest.fixture(autouse=True)
def small_trials(monkeypatch):
    monkeypatch.setattr(probes, "TRIAL_DRAWS", TRIAL)


def play(job, seed):
    """The last estimate, and each probe's stride."""
    estimator, strides = job.estimator(None, seed), []
    while True:
        strides += [task.stride for task in estimator.wants(job.run([]).chunks)]
        if not (estimate := job.look(estimator, job.run([]))).deepen:
            return estimate, strides


@pytest.mark.parametrize(
    ("select", "error"), [("sum(price)", 0.2), ("count(*) FILTER (won)", 0.02)]
)
def test_a_probe_that_cannot_make_the_job_ready_ends_with_its_trial(ask, select, error):
    estimate, strides = play(ask(f"SELECT {select} FROM t", error)[0], 1)
    assert strides == [FILES * BLOCKS // TRIAL] and not estimate.answer.ready
    assert len(estimate.sampled) == FILES


def test_a_finer_probe_makes_the_job_ready_with_bounds_that_hold(ask):
    (job, truth), held = ask("SELECT count(*) FROM t WHERE won", 0.25), []
    for seed in range(SEEDS):
        estimate, (trial, finer) = play(job, seed)
        [row] = estimate.answer.cells.to_pylist()
        assert trial > finer > probes.LEAST_STRIDE
        held += [row["lo0"] <= truth <= row["hi0"]] * estimate.answer.ready
    assert len(held) >= 0.75 * SEEDS and np.mean(held) >= 0.95
    (again := job.estimator(None, 0)).replay(estimate.basis)
    assert job.look(again, job.run([])).answer.cells == estimate.answer.cells
