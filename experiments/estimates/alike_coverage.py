"""The true coverage of the calibration's "chunks all alike", without the noise of 1,000 seeds.

That job is always ready at the deepest depth with nothing scanned, so its coverage is that of one
interval on one Poisson sample. This redraws the sample a million times from the rows' real chances.
"""

import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.bench.calibration import Bench
from foresum.bench.calibration_cases import SUITES
from foresum.estimate import gamma
from foresum.synopses.samples.draw import draw

CASE, TRIALS = "chunks all alike", 1_000_000

with tempfile.TemporaryDirectory() as folder:
    SUITES["traps"].write(Path(folder))
    bench = Bench("traps", Path(folder), [CASE])
    job, synopsis = bench.jobs[CASE], bench.synopsis("warm", 0)
    assert synopsis and synopsis.recipe
    whole = replace(synopsis.recipe, rates={"rank": [1.0], "estimate": [1.0]})
    table = bench.table
    rows = pa.concat_tables(
        draw(job.engine, job.source, table.layout, chunk, whole) for chunk in table.chunks
    )

weights = rows["_weight"].to_numpy()[rows["kind"].to_numpy() == "3"].astype(np.float64)
chances = np.minimum(1, synopsis.recipe.rates["estimate"][-1] * weights)
truth, chance = np.sum(chances < 1), np.random.default_rng(0)
total, variance = np.zeros((2, TRIALS))
for p, count in zip(*np.unique(chances[chances < 1], return_counts=True), strict=True):
    hits = chance.binomial(count, p, TRIALS)
    total, variance = total + hits / p, variance + hits * (1 - p) / p**2
z = gamma.z_score(np.array(0.05))
is_high = gamma.lower(total, variance, z, was_found=False) > truth
is_low = gamma.upper(total, variance, 1 / chances.min(), z) < truth
print(f"too high {is_high.mean():.2%}, too low {is_low.mean():.2%}")
print(f"covered {1 - is_high.mean() - is_low.mean():.2%}")
