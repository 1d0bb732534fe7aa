"""The safe cold bound against a tuned one, on the row groups of an ad log.

Safe, as shipped: one block in 16, and τ is a whole block of the chunk's greatest value.
Tuned: two blocks a chunk, drawn by size, and τ is four times the largest weighted row seen.

    python -m experiments.estimates.tuned_cold_bound FOLDER
"""

import sys

import duckdb
import numpy as np

from foresum.estimate import gamma

BLOCK_ROWS, STRIDE, TRIALS, ERROR = 122_880, 16, 1000, 0.02
Z = gamma.z_score(np.array(0.05))
MEASURES = {
    "total spend": ("price_micros", "true"),
    "video wins": ("1", "won AND format = 'video'"),
    "fraud spend": ("price_micros", "is_fraud"),
}


def blocks(folder, value, condition):
    """Chunk × block: totals, largest rows and rows. By chunk: the greatest value."""
    counted = f"if({condition}, coalesce({value}, 0), 0)::DOUBLE"
    found = duckdb.connect(config={"threads": 2}).execute(
        f"""SELECT file_index::INT AS c, file_row_number // {BLOCK_ROWS} AS b,
            sum({counted}) AS total, max({counted}) AS largest, max({value})::DOUBLE AS most,
            count(*) AS size
            FROM read_parquet(?) GROUP BY ALL""",
        [f"{folder}/*.parquet"],
    )
    rows = found.fetchnumpy()
    total, largest, sizes, most = np.zeros((4, rows["c"].max() + 1, STRIDE))
    for grid, name in ((total, "total"), (largest, "largest"), (sizes, "size"), (most, "most")):
        grid[rows["c"], rows["b"]] = rows[name]
    return total, largest, sizes, most.max(axis=1)


def bunched(total, largest, sizes, most):
    """The same table, with each burst inside one row group of its chunk."""
    total, largest, calm = total.copy(), largest.copy(), np.median(total, axis=0)
    is_burst = total.sum(axis=1) > 20 * calm.sum()
    excess = (total[is_burst] - calm).sum(axis=1)
    total[is_burst], largest[is_burst, 1:] = calm, np.median(largest)
    total[is_burst, 0] += excess
    return total, largest, sizes, most


def safe(total, largest, sizes, most, chance):
    drawn = STRIDE * total[np.arange(len(total)), chance.integers(0, STRIDE, len(total))]
    value, variance = np.array(drawn.sum()), np.array((drawn**2).sum())
    tau = STRIDE * BLOCK_ROWS * most.max()
    return value, gamma.lower(value, variance, Z, False), gamma.upper(value, variance, tau, Z)


def tuned(total, largest, sizes, most, chance):
    chunk, shares = np.arange(len(total)), sizes / sizes.sum(axis=1, keepdims=True)
    drawn = (shares.cumsum(axis=1) < chance.random((2, len(total), 1))).sum(axis=2)
    a, b = total[chunk, drawn] / shares[chunk, drawn]
    value, variance = np.array(((a + b) / 2).sum()), np.array(((a - b) ** 2 / 4).sum())
    tau = 4 * (largest[chunk, drawn] / shares[chunk, drawn] / 2).max()
    return value, gamma.lower(value, variance, Z, False), gamma.upper(value, variance, tau, Z)


def report(name, table):
    truth, chance = table[0].sum(), np.random.default_rng(1)
    for method in (safe, tuned):
        value, low, high = np.array([method(*table, chance) for _ in range(TRIALS)]).T
        width = np.maximum(value - low, high - value) / value
        is_far = abs(value / truth - 1) > 3 * ERROR
        covered = np.mean((low <= truth) & (truth <= high))
        print(
            f"{name:>24} {method.__name__:>5}  covered {covered:.1%}"
            f"  width {np.median(width):.1%}  ready {np.mean(width <= ERROR):.1%}"
            f"  ready and far out {np.mean((width <= ERROR) & is_far):.1%}"
        )


if __name__ == "__main__":
    for name, measure in MEASURES.items():
        table = blocks(sys.argv[1], *measure)
        report(name, table)
    report("fraud in one row group", bunched(*table))
