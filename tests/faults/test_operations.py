"""A short seeded run on a lone coordinator, with statements, cancels, a purge and a restore."""

from pathlib import Path

from tests.faults.harness import run


def test_no_promise_breaks_as_a_lone_coordinator_is_purged_and_restored(
    chunks: Path, tmp_path: Path
) -> None:
    kinds = ["--statements", "--purges", "--restores", "1", "--coordinators", "1"]
    faults = ["--only", "kill", "--only", "short pause", "--faults", "3"]
    verdict = run(chunks, tmp_path, *kinds, *faults, "--jobs", "2", "--seed", "0")
    assert verdict["broken"] == {}
    assert verdict["counts"]["restores"] == verdict["faults"]["kill in a restore"] == 1
    assert verdict["met"]["purged a value that was on disk"] > 0
    assert verdict["met"].keys() >= {"create table: exact", "create view: exact", "upload: done"}
