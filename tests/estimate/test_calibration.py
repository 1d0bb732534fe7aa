"""A few seeds of the calibration suite, and proof that it can fail."""

import numpy as np
import pytest

from foresum.bench.calibration import Bench, misses_too_often
from foresum.bench.calibration_cases import SUITES
from foresum.estimate import gamma


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("traps")
    SUITES["traps"].write(folder)
    return folder


def test_bounds_hold_warm_half_warm_and_cold(folder):
    bench = Bench("traps", folder)
    trials = list(bench.trials(seed=0))
    assert sum(trial.ready is not None for trial in trials) > 25
    assert not misses_too_often([trial.first for trial in trials])
    assert not misses_too_often([trial.ready for trial in trials if trial.ready])


def test_the_winners_of_a_near_tie_are_covered_over_many_seeds(folder):
    bench = Bench("traps", folder, ["near ties in a top 10", "refunds"])
    trials = [trial for seed in range(10) for trial in bench.trials(seed, ["warm"])]
    assert not misses_too_often([trial.first for trial in trials])
    assert not misses_too_often([trial.ready for trial in trials])


def test_what_is_picked_by_luck_is_covered(folder):
    names = [
        "running totals of small groups",
        "counts just under a line",
        "near ties at the head of a long LIMIT",
        "near ties at an OFFSET",
        "latest hour, just begun",
    ]
    bench, covered = Bench("traps", folder, names), {name: [] for name in names}
    for synopsis in (bench.synopsis("warm", seed) for seed in range(6)):
        for case in bench.cases:
            job = bench.jobs[case.name]
            answer = job.look(job.estimator(synopsis, 0), job.run([])).answer
            covered[case.name].append(bench.score(case, answer, 0).covered)
    assert [name for name in names if np.mean(covered[name]) < 0.9] == []


def test_a_refreshed_table_is_as_narrow_as_a_new_one(folder):
    fresh, slid = Bench("traps", folder, ["a measure that began later"]).trials(seed=0)
    assert (fresh.mode, slid.mode) == ("warm", "slid")
    assert slid.first.width <= 1.5 * fresh.first.width < 1


def test_it_catches_bounds_that_leave_out_tau(folder, monkeypatch):
    monkeypatch.setattr(gamma, "upper", lambda total, variance, _, z: total + z * np.sqrt(variance))
    bench = Bench("traps", folder, ["giant rows in one row group"])
    assert misses_too_often([t.first for seed in range(8) for t in bench.trials(seed, ["cold"])])
