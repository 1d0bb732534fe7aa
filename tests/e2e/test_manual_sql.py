"""The page for users of Trino says which forms run, and which are refused."""

import re
from pathlib import Path

import pytest

import foresum

PAGE = Path(__file__).parents[2] / "docs/guide/from-trino.md"
ROW = """(SELECT 'aa' AS s, 5 AS n, '{"k": 1}' AS j, min(ts) AS a, max(ts) AS b FROM events)"""


def columns(table):
    rows = [line.strip("|").split("|") for line in table.splitlines() if line.startswith("| `")]
    return [
        [form for row in rows for form in re.findall(r"`(.*?)`", row[at]) if form != "CASE"]
        for at in (0, -1)
    ]


def test_the_forms_run_or_are_refused_as_the_page_says(db):
    differing, refused = PAGE.read_text().partition("## SQL")[2].split("These are refused")
    (theirs, ours), (unknown, instead) = columns(differing), columns(refused)
    assert theirs and unknown
    for form in theirs + ours + instead:
        assert db.submit(f"SELECT {form} AS x FROM {ROW}").result().num_rows == 1
    for form in unknown:
        with pytest.raises(foresum.Error, match=form.partition("(")[0]):
            db.submit(f"SELECT {form} AS x FROM {ROW}").result()
