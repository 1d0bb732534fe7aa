"""The 95% error of a 100,000-row sample under four ways of weighting rows, by true variances.

python -m experiments.estimates.sample_weights FOLDER     # a folder of the ad log
"""

import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from foresum.engine import Engine
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore
from foresum.tables import survey_here
from tests.samples.oracle import weight_sql

ROWS = 100_000
TOTALS = {
    "spend": "price_micros",
    "conversion value": "conversion_value",
    "clicks": "clicked",
    "auctions on tv": "device = 'tv'",
    "auctions": "1",
}

engine, source = Engine(), ChunkSource(Path())
table = survey_here(engine, "events", sys.argv[1])
with tempfile.TemporaryDirectory() as scratch:
    synopsis = build_here(engine, source, table, 1, PackStore(Path(scratch)))
summaries, chosen = synopsis.summaries.to_pydict(), synopsis.recipe
means = {
    column.name: sum(summaries[f"mass{i}"]) / sum(summaries["rows"])
    for i, column in enumerate(table.layout.columns)
    if f"mass{i}" in summaries
}
recipes = {
    "uniform": replace(chosen, scales={}, boosts={}),
    "every numeric column": replace(chosen, scales=means, boosts={}),
    "skewed amounts": replace(chosen, boosts={}),
    "and rare text": chosen,
}
print("mean weight,", ", ".join(TOTALS))
with source.open(
    engine, table.layout, table.chunks, [c.name for c in table.layout.columns]
) as rows:
    for name, recipe in recipes.items():
        weighted = f"(SELECT *, {weight_sql(recipe)} AS w FROM {rows.sql})"
        (total,) = engine.query(f"SELECT sum(w) AS w FROM {weighted}")["w"].to_pylist()
        spread = f"(1 / least(1, {ROWS / total} * w) - 1)"
        errors = ", ".join(
            f"196 * sqrt(sum(({x})::DOUBLE ** 2 * {spread})) / sum(({x})::DOUBLE)"
            for x in TOTALS.values()
        )
        found = engine.query(f"SELECT avg(w), {errors} FROM {weighted}")
        print(f"{name:22}", *(f"{column[0].as_py():6.2f}" for column in found.columns))
