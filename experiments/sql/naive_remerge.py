"""The naive fold chain, which merges each new run into the whole running total, beside ours.

python -m experiments.sql.naive_remerge

Each stage brings 40,000 rows, of which 25,000 are new keys. All times are one core's CPU seconds.
"""

import time
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from foresum import fold
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.plan import Aggregate, Key, Output, Plan
from foresum.model.snapshot import Run
from foresum.planner.accumulator import Accumulator

NEW_KEYS, SHARED_KEYS, PARTITIONS = 25_000, 15_000, 64
SUM = Aggregate("sum", "t.x", "BIGINT", "HUGEINT")
PLAN = Plan("events", (), None, (Key("t.k", "BIGINT"),), (SUM,), (Output("total", "a0", True),))
ENGINE = Engine(memory_mb=4096)


def stage(number: int) -> Run:
    keys = np.concatenate([-1 - np.arange(SHARED_KEYS), number * NEW_KEYS + np.arange(NEW_KEYS)])
    keys = np.random.default_rng(number).permutation(keys * 2_654_435_761)
    raw = pa.table({"k0": keys, "_rows": np.ones_like(keys), "sum0": keys % 1000})
    return fold.run_of(ENGINE, PLAN, ChunkSet([number]), raw)


def naive(runs: list[Run]) -> int:
    total = fold.empty(ENGINE, PLAN)
    for run in runs:
        total = fold.merge(ENGINE, PLAN, [total, run])
    return len(total.state)


class AtOnce:
    """In place of a planner's executors."""

    def call(self, _, function, args, then) -> None:
        then(function(ENGINE, *args))


def tiered(runs: list[Run]) -> int:
    """The planner's chain, for small state."""
    accumulator = Accumulator(AtOnce(), PLAN, None)
    for run in runs:
        accumulator.take(run)
    accumulator.merge()
    return accumulator.rows


def partitioned(runs: list[Run]) -> int:
    """The workers' chain, for large state."""
    cut, total = [(run.chunks, fold.split(ENGINE, PLAN, run, PARTITIONS)) for run in runs], 0
    for n in range(PARTITIONS):
        parts = [Run(chunks, fold.select(blocks, n, n + 1)["groups"]) for chunks, blocks in cut]
        total += len(fold.merge(ENGINE, PLAN, parts).state)
    return total


def timed(chain: Callable[[list[Run]], int], runs: list[Run]) -> str:
    began = time.process_time()
    assert chain(runs) == SHARED_KEYS + NEW_KEYS * len(runs)
    return f"{time.process_time() - began:.2f}"


if __name__ == "__main__":
    print("| Stages | Groups | Partitioned | Tiered | Naive |")
    for stages in (25, 100, 400):
        runs = [stage(number) for number in range(stages)]
        times = " | ".join(timed(chain, runs) for chain in (partitioned, tiered, naive))
        print(f"| {stages} | {SHARED_KEYS + NEW_KEYS * stages:,} | {times} |", flush=True)
