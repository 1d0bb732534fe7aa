"""A limit that crosses its estimate is shown as equal to it, and so claims no error at all."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.bench.calibration import Bench
from foresum.bench.calibration_cases import SUITES, Case
from foresum.engine import Engine
from foresum.estimate import gamma
from foresum.estimate.shards import digests
from foresum.estimate.shards.slices import BATCHES, Totals, estimate_slices
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from tests.compiler.test_slicing import BY_USER, sliced


@pytest.mark.parametrize("miss", [0.2, 0.05, 1e-3, 1e-9])
def test_an_upper_limit_never_falls_as_the_variance_grows(miss):
    z, variances = gamma.z_score(np.array([miss])), np.geomspace(1e2, 1e12, 200)
    limits = gamma.upper(np.full(200, 100.0), variances, 1.0, z)
    assert (np.diff(limits) >= 0).all()
    assert (limits >= 100 + z * np.sqrt(variances)).all()


@pytest.mark.parametrize(
    ("call", "light", "heavy", "truth"),
    [("avg(n)", 5, 1e6, 1.064e6 / 12_801), ("sum(99 - n)", 9400, -1e7, 1_203_200 - 1e7)],
)
def test_heavy_keys_may_take_a_value_past_all_that_light_ones_have(call, light, heavy, truth):
    """A sixteenth of the keys are read. They come in batches of about 50, and one key is heavy."""
    engine = Engine()
    _, outer = sliced(engine, sql := f"SELECT {call} FROM {BY_USER('a')}")

    def totals(ranges, counts, values, has_heavy):
        columns = [np.arange(len(counts)), counts, np.array(values, float), counts]
        return Totals(ChunkSet(ranges), pa.table(columns, outer.names), has_heavy)

    values = light * (1 if call == "avg(n)" else 0.5) * np.resize([0.99, 1.01], BATCHES)
    slices = [totals([], [1], [heavy], True), totals([3], [50] * BATCHES, values, False)]
    answer = estimate_slices(engine, outer, {}, Request(sql), 4, slices, 0).answer
    (row,) = answer.cells.to_pylist()
    assert float(row["v0"]) == pytest.approx(truth)
    assert row["lo0"] < truth - 0.01 and truth + 0.01 < row["hi0"]


def test_a_mean_has_room_on_both_sides_in_a_group_that_digests_left_out(tmp_path, monkeypatch):
    sql = "SELECT team, avg(delay) FROM events GROUP BY 1"
    monkeypatch.setitem(SUITES, "users", SUITES["users"]._replace(cases=[Case("means", sql)]))
    monkeypatch.setattr(digests, "MOST_GROUPS", 2)  # of 12 that nearly tie
    SUITES["users"].write(tmp_path)
    bench = Bench("users", tmp_path)
    for seed in range(3):
        answer, _ = next(iter(bench.dealt("shards").waves(bench.jobs["means"], seed)))
        rows = answer.cells.to_pylist()
        assert len(rows) > 2 and all(row["lo1"] + 1 < row["v1"] < row["hi1"] - 1 for row in rows)


@pytest.mark.parametrize("call", ["sum(n)", "sum(n), count(*) + sum(n)", "count(*), avg(n)"])
def test_batches_that_tie_by_chance_do_not_settle_a_total(call):
    engine = Engine()
    _, outer = sliced(engine, sql := f"SELECT {call} FROM {BY_USER('a')}")
    columns = [np.arange(BATCHES), *[np.full(BATCHES, 3.0)] * (len(outer.names) - 1)]
    slices = [Totals(ChunkSet([3]), pa.table(columns, outer.names))]
    answer = estimate_slices(engine, outer, {}, Request(sql), 4, slices, 0).answer
    (row,) = answer.cells.to_pylist()
    assert row["lo0"] < 0.9 * float(row["v0"])
