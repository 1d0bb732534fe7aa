"""Bounds are doubles, and still enclose numbers that no double holds."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.model.synopses.excerpt import Use
from tests.excerpts.conftest import Site

LATEST = 1_700_000_000_000_000_000 - 3


@pytest.fixture(scope="module")
def long_site(tmp_path_factory):
    def chunk(number):
        chance = np.random.default_rng(number)
        nanos = LATEST - chance.permutation(5000) * 8 - number
        cents = pa.array(chance.integers(1, 999, 5000) / 100).cast(pa.decimal128(9, 2), safe=False)
        columns = {"ns": nanos, "wide": pa.array(nanos).cast(pa.decimal128(30, 4)), "fee": cents}
        single = chance.random(5000, np.float32)
        return pa.table(columns | {"single": single, "day": np.full(5000, number // 4)})

    site = Site(tmp_path_factory.mktemp("long"))
    site.write(map(chunk, range(12)))
    uses = [Use(end, name, ("day",)) for end in ("min", "max") for name in ("ns", "wide", "fee")]
    site.build(uses * 40)
    return site


@pytest.mark.parametrize("key", ["'all'", "day", "ns % 3"])
@pytest.mark.parametrize(
    "measure",
    [
        *(f"{end}({name})" for end in ("min", "max") for name in ("ns", "-ns", "wide", "fee")),
        "max(ns) - min(ns)",
        f"max(ns) - {LATEST - 100}",
        "max(ns) % 1000",
        "max(fee)::FLOAT",
        "max(single) * 3",
        "quantile_disc(ns, 1)",
        "quantile_disc(wide, 0)",
    ],
)
def test_bounds_that_rest_on_no_chance_hold_to_the_last_digit(long_site, measure, key):
    check(long_site, f"SELECT {key}, {measure} FROM t GROUP BY ALL", lambda row: True)


@pytest.mark.parametrize("measure", ["sum(ns)", "sum(wide)", "sum(fee)", "sum(ns) % 7"])
def test_the_total_of_a_group_that_is_all_scanned_is_enclosed(long_site, measure):
    def is_narrow(row):
        return None not in row.values() and row["hi1"] - row["lo1"] <= 1e-9 * row["hi1"]

    check(long_site, f"SELECT day, {measure} FROM t GROUP BY ALL", is_narrow)


def check(site, sql, is_sure):
    truths, job = dict(site.truth(sql)), site.job(sql, 1e-18)
    for estimate, _ in job.looks(job.estimator(site.synopsis, 1), step=0.15):
        for row in filter(is_sure, estimate.answer.cells.to_pylist()):
            truth = truths[row["v0"]]
            assert row["lo1"] is None or row["lo1"] <= truth
            assert row["hi1"] is None or truth <= row["hi1"]
