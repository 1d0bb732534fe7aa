"""Narrow cells whose rows are bunched in ways that should fool a sample of row groups."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.bench.calibration_suite import Case, Suite
from foresum.synopses.samples import Sizes

CHUNKS, BLOCKS, BLOCK_ROWS = 32, 64, 500
RAGGED, SMALL = 7, (11, 12)
"""The first file's row groups are of all sizes. The others are too small to be divided."""
SHARE = 0.008
LEVELS = np.resize([30, 100, 0, 300, 100, 10, 30], CHUNKS)
"""By file, the usual fee. Guesses may follow it, though a cell's rows need not."""


def _chances() -> dict[str, np.ndarray]:
    """By pattern and block, the chance that a row matches."""
    chance, count = np.random.default_rng(11), CHUNKS * BLOCKS
    place, even = np.arange(count), np.ones(count)

    def with_bursts(blocks: int, part: float) -> np.ndarray:
        own = even * (1 - part)
        own[chance.choice(count, blocks, replace=False)] += part * count / blocks
        return own

    patterns = {
        "steady": even,
        "one_burst": with_bursts(1, 0.05),
        "few_bursts": with_bursts(4, 0.12),
        "many_bursts": with_bursts(30, 0.5),
        "only_bursts": with_bursts(40, 1),
        "pareto": 1 + chance.pareto(1.2, count),
        "heads": (place % BLOCKS == 0) * 1.0,
        "growing": np.exp(6 * place / count),
        "brief": (abs(place - 0.62 * count) < 1.3 * BLOCKS) * 1.0,
        "holes": (chance.random(count) > 0.04) * 1.0,
    }
    scaled = {name: own * SHARE / own.mean() for name, own in patterns.items()}
    return scaled | {"broad": 3 * SHARE * even}


CHANCES = _chances()


def _has(pattern: str) -> str:
    return f"mark_id & {1 << list(CHANCES).index(pattern)} > 0"


def _chunk(number: int) -> pa.Table:
    chance, rows = np.random.default_rng([11, number]), BLOCKS * BLOCK_ROWS
    block = number * BLOCKS + np.arange(rows) // BLOCK_ROWS
    met = [chance.random(rows) < own[block] for own in CHANCES.values()]
    price = (100 * chance.lognormal(0, 1, rows)).astype(np.int64)
    is_odd = block % 97 == 5
    columns = {
        "mark_id": sum(own.astype(np.int64) << bit for bit, own in enumerate(met)),
        "price": price,
        "net": np.where(is_odd, -12 * price, np.where(chance.random(rows) < 0.1, -price, price)),
        "wait": np.where(is_odd, 900, chance.integers(50, 150, rows)),
        "kind_id": chance.choice(3, rows, p=[0.45, 0.33, 0.22]),
        "team_id": chance.integers(0, 6, rows),
        "day": np.full(rows, np.datetime64("2026-01-01") + number // 8),
    }
    pads = {f"pad{n}_id": chance.integers(0, 2**63, rows) * (number not in SMALL) for n in range(4)}
    columns["fee"] = (LEVELS[number] * chance.lognormal(0, 0.5, rows)).astype(np.int64)
    columns["source_id"] = np.full(rows, number % 3)
    return pa.table(columns | pads)


def _write(folder: Path) -> None:
    for number in range(CHUNKS):
        rows = _chunk(number)
        ends = np.arange(1, BLOCKS + 1) * BLOCK_ROWS
        if number == RAGGED:
            ends = np.unique((len(rows) * np.linspace(0, 1, BLOCKS)[1:] ** 3).astype(int).clip(1))
        with pq.ParquetWriter(folder / f"{number:03}.parquet", rows.schema) as writer:
            for start, end in zip([0, *ends], ends, strict=False):
                writer.write_table(rows[start:end])


def _of(pattern: str, select: str = "count(*)", rest: str = "") -> str:
    return f"SELECT {select} FROM events WHERE {_has(pattern)} {rest}"


_BY_TEAM = _of("broad", "team_id, count(*) AS n", "GROUP BY team_id")
_HALVES = "count(*) FILTER (day >= '2026-01-03') / count(*) FILTER (day < '2026-01-03')"
_CASES = [
    *(Case(f"count: {name.replace('_', ' ')}", _of(name)) for name in CHANCES if name != "broad"),
    Case("sum: steady", _of("steady", "count(*), sum(price)")),
    Case("sum: few bursts", _of("few_bursts", "sum(price)")),
    Case("signed sum with bursts of refunds", _of("broad", "sum(net)")),
    Case("negative sum", _of("many_bursts", "sum(-price)")),
    Case("sum in uneven files", _of("steady", "sum(fee)")),
    Case("sum in uneven files: many bursts", _of("many_bursts", "sum(fee)")),
    Case("sum in uneven files: growing", _of("growing", "sum(fee - 20)")),
    Case("mean in uneven files", _of("steady", "avg(fee)")),
    Case("count of dear rows", _of("broad", "count(*)", "AND (fee > 150 OR wait > 500)")),
    Case("groups by file", _of("broad", "source_id, count(*), sum(fee)", "GROUP BY source_id")),
    Case("mean: steady", _of("steady", "avg(price)")),
    Case("mean with slow row groups", _of("steady", "avg(wait)")),
    Case("mean: many bursts", _of("many_bursts", "avg(price)")),
    Case("deviation with slow row groups", _of("broad", "stddev(wait)")),
    Case("rate of bursts", f"SELECT count_if({_has('few_bursts')}) / count(*) FROM events"),
    Case(
        "ratio of unlike cells",
        f"SELECT count_if({_has('growing')}) / count_if({_has('few_bursts')}) FROM events",
    ),
    Case("half over half", _of("broad", _HALVES)),
    Case("groups", _of("broad", "kind_id, count(*), sum(price)", "GROUP BY kind_id")),
    Case("groups in bursts", _of("many_bursts", "kind_id, count(*)", "GROUP BY kind_id")),
    Case("groups at once", _BY_TEAM, simultaneous=True),
    Case("days", _of("broad", "day, count(*)", "GROUP BY day")),
    Case("near ties in a top 2", _BY_TEAM, "ORDER BY n DESC LIMIT 2"),
    Case("near ties at a HAVING", _BY_TEAM, "HAVING n > 4100"),
    Case(
        "lookup join",
        f"SELECT sum(rate) FROM events JOIN rates USING (kind_id) WHERE {_has('one_burst')}",
    ),
]

BURSTS = Suite(
    _write,
    Sizes(budget=0.036, shallowest_rows=10_000),
    {"rates": pa.table({"kind_id": [0, 1, 2], "rate": [2, 3, 4]})},
    [case._replace(modes=("pointed",)) for case in _CASES],
)
