"""A short seeded run of the harness, with limits so low that state is reduced on the workers."""

from pathlib import Path

from tests.faults.harness import run


def test_no_promise_breaks_as_state_is_held_and_reduced(chunks: Path, tmp_path: Path) -> None:
    verdict = run(
        chunks, tmp_path, "--held", "--others", "--faults", "2", "--jobs", "12", "--seed", "0"
    )
    assert verdict["broken"] == {}
    assert verdict["met"]["reduced on workers"] > 0
    assert {way.partition(" by ")[2] for way in verdict["met"]} >= {"Python", "Postgres"}
