"""Sources change under their jobs while nodes fail, and every fresh exact answer is of a state
that they had."""

import json
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

import faults
from faults import churn, sources
from faults.sources import Answer, Trial


@pytest.fixture(scope="module")
def verdict(tmp_path_factory):
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS is not installed")
    tmp_path = tmp_path_factory.mktemp("sources")
    options = "--out", tmp_path / "run", "--calm", "25", "--growth", "5", "--faults", "2"
    words = [sys.executable, "-m", "faults.sources", *options]
    code = subprocess.call(words, cwd=Path(faults.__file__).parent.parent)
    verdict = json.loads((tmp_path / "run/verdict.json").read_text())
    assert code == bool(verdict["broken"])
    return verdict


def test_a_fresh_answer_is_of_a_state_that_the_files_had(verdict):
    """And the tables that keep gaining files answer, and are not stale while they are alone."""
    assert [breach for breach in verdict["broken"] if sources.CROWDED not in breach] == []
    assert verdict["faults"] and all(figures["fresh"] for figures in verdict["all"].values())


def test_a_growing_table_is_not_stale_beside_the_other_sources(verdict):
    assert [breach for breach in verdict["broken"] if sources.CROWDED in breach] == []


@pytest.mark.parametrize(
    ("answer", "breach"),
    [
        (Answer(35, 36, values=Counter([1])), ""),
        (Answer(45, 46, values=Counter([1])), "of no state"),
        (Answer(5, 6, values=Counter([1, 2])), "of no state"),
        (Answer(35, 36, values=Counter([1, 1, 2])), "of no state"),
        (Answer(65, 66, values=Counter([7]), stale="it may differ"), ""),
        (Answer(35, 36, values=Counter([1]), stale="it may differ"), "with no fault on"),
        (Answer(20, 21, error="cannot read t/mount/0.parquet"), ""),
        (Answer(20, 21, error="cannot read t/1/0.parquet"), "failed"),
        (Answer(30, 31, error="Unavailable", is_excused=True), "failed"),
        (Answer(59, 61, error="Unavailable", is_excused=True), ""),
        (Answer(30, 31, error="cannot read t/mount/0.parquet"), "failed"),
    ],
)
def test_the_check_finds_each_kind_of_breach(answer, breach, monkeypatch):
    both = Answer(50, 51, values=Counter([1, 2]))
    trial = Trial(churn.growing_in_s3, answers=[answer, both])
    trial.history.spans = [churn.Span(Counter([1]), 0, 11), churn.Span(Counter([1, 2]), 10)]
    trial.history.unmounted = [churn.Span(Counter(), 18, 22)]
    assert "not seen to grow" in next(trial.breaches(60, 60, 60))
    monkeypatch.setattr(sources, "LEAST_GROWTH", 1)
    assert [breach in found for found in trial.breaches(60, 60, 60)] == [True] * bool(breach)
    assert not any(sources.CROWDED in found for found in trial.breaches(60, 60, 60))
    is_crowded = any(sources.CROWDED in found for found in trial.breaches(30, 60, 60))
    assert is_crowded == (breach == "with no fault on")
