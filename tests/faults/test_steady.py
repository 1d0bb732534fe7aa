"""Sources that change in ordinary ways are never stale, and a run that meets a stale one fails."""

import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

import faults
from faults import churn, steady
from faults.sources import Answer


def test_no_answer_is_stale_wrong_or_missing(tmp_path):
    options = "--out", tmp_path / "run", "--seconds", "8", "csv", "parquet_rewritten", "iceberg"
    words = [sys.executable, "-m", "faults.steady", *options]
    code = subprocess.call(words, cwd=Path(faults.__file__).parent.parent)
    verdict = json.loads((tmp_path / "run/verdict.json").read_text())
    assert (code, [figures["broken"] for figures in verdict.values()]) == (0, [[], [], []])


@pytest.mark.parametrize(
    ("answer", "breach"),
    [
        (Answer(35, 36, values=Counter([1])), ""),
        (Answer(35, 36, values=Counter([2]), stale="it may differ"), "needlessly stale"),
        (Answer(45, 46, values=Counter([1])), "of no state"),
        (Answer(35, 155, error="TimeoutError"), "no answer"),
    ],
)
def test_the_check_finds_each_kind_of_breach(answer, breach):
    history = churn.History()
    history.spans = [churn.Span(Counter([1]), 0, 11), churn.Span(Counter([2]), 10)]
    assert [breach in told for told in steady.breaches(history, [answer])] == [True] * bool(breach)
