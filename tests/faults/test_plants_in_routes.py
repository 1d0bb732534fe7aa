"""The harness catches the bugs that are planted in a join, in shards and in a lake's deletes."""

import pytest

from tests.faults.harness import run

SMALL = "--coordinators", "1", "--workers", "3", "--only", "short pause", "--faults", "0"


@pytest.mark.parametrize(
    ("plant", "load", "sign"),
    [
        ("dropped_rows", ["--joins", "--jobs", "0"], "by Python: wrong"),
        ("split_keys", ["--shards", "--jobs", "8"], "DuckDB says"),
        ("undead_rows", ["--lakes", "--jobs", "0"], "a lake's totals"),
    ],
)
def test_it_is_caught(chunks, tmp_path, plant, load, sign):
    broken = run(chunks, tmp_path, "--plant", plant, *load, *SMALL)["broken"]
    assert any(sign in finding for finding in broken["exact"])
