"""A small sampled table, and jobs on it that run in this process."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.bench.calibration_job import Rehearsal
from foresum.engine import Engine, literal
from foresum.model.job import Request
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, Sizes
from foresum.tables import survey_here

CHUNKS, ROWS, BLOCK_ROWS = 24, 8000, 500


def chunk(number: int) -> pa.Table:
    """The campaign runs in three chunks, and one row in all has the visitor "once".

    A chunk is about an hour of `ts`, and the last one ends with three rows of a second day.
    """
    chance = np.random.default_rng(number)
    shop = chance.choice(["a", "b", "c", "d"], ROWS, p=[0.5, 0.3, 0.15, 0.05])
    visitor = chance.integers(0, 10**9, ROWS).astype(str)
    visitor[0] = "once" if number == 9 else visitor[0]
    in_campaign = chance.random(ROWS) < (0.3 if number in (4, 11, 19) else 0.0005)
    return pa.table(
        {
            "day": np.full(ROWS, np.datetime64("2026-03-01") + number // 6),
            "shop": shop,
            "ts": np.datetime64("2026-03-01", "ms") + (number * ROWS + np.arange(ROWS) + 3) * 450,
            "size": chance.choice(["s", "m", "l"], ROWS),
            "item": chance.zipf(1.5, ROWS).astype(str),
            "visitor": visitor,
            "tag": np.char.add(
                np.where(in_campaign, "c", "n"), chance.integers(0, 9999, ROWS).astype(str)
            ),
            "price": (100 * chance.lognormal(0, 1, ROWS)).astype(np.int64),
            "zero": chance.choice([0.0, -0.0, np.nan, 1.0], ROWS),
        }
    )


@dataclass
class Shop:
    engine: Engine
    source: ChunkSource
    store: PackStore
    table: Table
    sizes: Sizes
    synopsis: Synopsis

    def job(self, sql: str, error: float = 0.1, **options: Any) -> Rehearsal:
        request = Request(sql, error, **options)
        return Rehearsal(self.engine, self.source, self.store, self.table, request)

    def truth(self, sql: str) -> list[tuple[Any, ...]]:
        return list(zip(*self.engine.query(sql).to_pydict().values(), strict=True))


@pytest.fixture(scope="session")
def shop(tmp_path_factory: pytest.TempPathFactory) -> Shop:
    folder: Path = tmp_path_factory.mktemp("sales")
    for number in range(CHUNKS):
        pq.write_table(chunk(number), folder / f"{number:02}.parquet", row_group_size=BLOCK_ROWS)
    engine, source, store = (
        Engine(),
        ChunkSource(folder),
        PackStore(tmp_path_factory.mktemp("packs")),
    )
    engine.execute(f"CREATE VIEW sales AS FROM {literal(str(folder / '*.parquet'))}")
    table = survey_here(engine, "sales", str(folder))
    sizes = Sizes(budget=0.15, shallowest_rows=1500, pack_rows=4000)
    synopsis = build_here(engine, source, table, 1, store, sizes)
    return Shop(engine, source, store, table, sizes, synopsis)


@pytest.fixture
def last(shop: Shop) -> Callable[..., Any]:
    """A query's last early look: the first ready one, if there is one."""

    def play(sql: str, error: float = 0.1, **options: Any) -> Any:
        job = shop.job(sql, error, **options)
        return list(job.looks(job.estimator(shop.synopsis, 1), step=0.1))[-1]

    return play
