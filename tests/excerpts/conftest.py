"""A small table with key samples and extremes, and jobs on it that run in this process."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.bench.calibration_job import Rehearsal
from foresum.engine import Engine, literal
from foresum.model.job import Request
from foresum.model.synopses.excerpt import Use
from foresum.model.synopses.rollup import Demand
from foresum.model.tuning import RollupTuning
from foresum.scan.source import ChunkSource
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, Sizes
from foresum.tables import survey_here

CHUNKS, ROWS = 16, 10_000
TUNING = RollupTuning(key_budget=0.5, extremes_budget=0.08, shallowest_key_rows=2000)
SIZES = Sizes(budget=0.05, shallowest_rows=2000, view_rows=4000)
RANKED = [("max", "bid"), ("min", "bid"), ("max", "page"), ("max", "fee")]


def chunk(number):
    """Four chunks make a day. A fifth of the ids are null, and in chunk 3 one bid is NaN."""
    chance = np.random.default_rng(number)
    bid = chance.lognormal(2 * (number == 9), 1, ROWS)
    bid[0] = np.nan if number == 3 else bid[0]
    fee = pa.array(chance.integers(0, 5000, ROWS) / 4, mask=chance.random(ROWS) > 0.02 * number)
    return pa.table(
        {
            "ts": np.datetime64("2026-03-01", "ms") + (number * ROWS + np.arange(ROWS) + 70) * 2160,
            "user_id": pa.array(chance.integers(0, 90_000, ROWS), mask=chance.random(ROWS) < 0.2),
            "shop": chance.choice(list("abcd"), ROWS, p=[0.5, 0.3, 0.15, 0.05]),
            "team": pa.array(chance.integers(0, 12, ROWS), mask=chance.random(ROWS) < 0.1),
            "page": np.char.add("p", chance.integers(0, 3000, ROWS).astype(str)),
            "won": chance.random(ROWS) < 0.4,
            "bid": bid,
            "fee": fee.cast(pa.decimal128(9, 2)),
            "noise": chance.integers(0, 2**62, ROWS),
        }
    )


class Site:
    def __init__(self, folder):
        self.data, self.engine = folder / "data", Engine()
        self.data.mkdir()
        self.source, self.store = ChunkSource(self.data), PackStore(folder / "packs")

    def write(self, chunks):
        for number, rows in enumerate(chunks):
            pq.write_table(rows, self.data / f"{number:02}.parquet", row_group_size=2500)
        files = literal(str(self.data / "*.parquet"))
        self.engine.execute(f"CREATE OR REPLACE VIEW t AS FROM {files}")
        self.table = survey_here(self.engine, "t", str(self.data))

    def build(self, uses=(), seed=1, previous=None):
        demands = [Demand("", (), (), 0.0, (), (use,)) for use in uses]
        wanted = Wanted(seed, False, demands, bool(uses), TUNING)
        args = self.engine, self.source, self.table, seed, self.store, SIZES, previous, wanted
        self.synopsis = build_here(*args)
        return self.synopsis

    def job(self, sql, error=0.1, **options):
        request = Request(sql, error, **options)
        return Rehearsal(self.engine, self.source, self.store, self.table, request)

    def looks(self, sql, error=0.1, **options):
        job = self.job(sql, error, **options)
        return list(job.looks(job.estimator(self.synopsis, 1), step=0.1))

    def truth(self, sql):
        return list(zip(*self.engine.query(sql).to_pydict().values(), strict=True))


@pytest.fixture
def empty_site(tmp_path):
    return Site(tmp_path)


@pytest.fixture(scope="session")
def site(tmp_path_factory):
    site = Site(tmp_path_factory.mktemp("site"))
    site.write(map(chunk, range(CHUNKS)))
    uses = [Use(end, column, ("shop", "team", "ts", "won")) for end, column in RANKED]
    site.build([*uses, Use("count_distinct", "user_id", ("bid", "shop", "team"), ("bid",))] * 40)
    return site
