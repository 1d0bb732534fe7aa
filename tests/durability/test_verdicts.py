"""Who is found unfit, from the beats in the ledger."""

import pytest

from foresum.coordinator.jobs.failure_detector import Beat, Verdicts

WELL, NO_WORKERS, UNABLE = Beat(True, True), Beat(True, False), Beat(False, True)


@pytest.mark.parametrize(
    ("beats", "fit"),
    [
        ({"a": WELL, "b": WELL}, "ab"),
        ({"a": WELL, "b": UNABLE, "c": NO_WORKERS}, "a"),
        ({"a": NO_WORKERS, "b": WELL, "c": WELL}, "bc"),
        ({"a": NO_WORKERS, "b": NO_WORKERS, "c": NO_WORKERS}, "abc"),
        ({"a": NO_WORKERS, "b": NO_WORKERS}, "ab"),
        ({"a": NO_WORKERS, "b": NO_WORKERS, "c": UNABLE}, "ab"),
        ({"b": WELL}, "abc"),  # with no beats of its own, `a` accuses nobody
    ],
)
def test_after_all_was_well(beats, fit):
    verdicts = Verdicts("a", list("abc"))
    for name in "abc":
        verdicts.hear(name, WELL)
    for _ in range(6):
        for name, beat in beats.items():
            verdicts.hear(name, beat)
    assert verdicts.fit == list(fit)


def test_a_coordinator_that_keeps_lapsing_is_given_longer_until_that_wears_off():
    verdicts = Verdicts("a", list("ab"))

    def away(seconds):
        for _ in range(int(2 * seconds)):
            verdicts.hear("a", WELL)
        is_deposed = verdicts.unfit_for("b") >= verdicts.patience("b")
        verdicts.hear("b", WELL)
        return is_deposed

    moves = [away(3) for _ in range(40)]
    assert all(moves[:4]) and not any(moves[8:])
    assert away(33), "one that is gone still loses its jobs"
    for _ in range(200):
        away(0.5)
    assert away(2)


@pytest.mark.parametrize(("lag", "is_longer"), [(0.1, False), (0.5, True)])
def test_coordinators_whose_loops_run_late_are_given_longer(lag, is_longer):
    verdicts = Verdicts("a", list("abc"))
    usual = verdicts.patience("c")
    for name, beat in ("a", WELL), ("b", Beat(True, True, lag=lag)), ("c", UNABLE):
        verdicts.hear(name, beat)
    assert (verdicts.patience("c") > usual) == is_longer
    verdicts.hear("b", WELL)
    assert verdicts.patience("c") == usual


def test_lag_does_not_excuse_a_coordinator_whose_port_is_closed():
    verdicts = Verdicts("a", list("abc"))
    usual = verdicts.patience("c")
    verdicts.hear("a", Beat(True, True, lag=1.0))
    verdicts.gone.add("c")
    assert verdicts.patience("c") == usual < verdicts.patience("b")


def test_only_one_that_has_long_had_fewer_workers_is_cut_off():
    verdicts = Verdicts("a", list("abc"))

    def hear(seconds, *counts):
        for _ in range(2 * seconds):
            for name, count in zip("abc", counts, strict=True):
                verdicts.hear(name, Beat(True, True, workers=count))
        return [name for name in "abc" if verdicts.is_cut_off(name)]

    assert hear(20, 9, 9, 9) == [] and hear(10, 8, 9, 9) == []
    assert (verdicts.with_more_workers("a"), verdicts.with_more_workers("b")) == (["b", "c"], [])
    assert hear(10, 8, 9, 9) == ["a"] and hear(1, 8, 8, 8) == []
