"""A short seeded run on five coordinators, with a purge and a restore."""

from tests.faults.harness import run


def test_no_promise_breaks_as_five_coordinators_are_purged_and_restored(chunks, tmp_path):
    pool = "--coordinators", "5", "--workers", "3"
    loads = "--purges", "--restores", "1", "--jobs", "0"
    faults = "--only", "kill", "--only", "cut off", "--only", "empty disk", "--faults", "3"
    verdict = run(chunks, tmp_path, *pool, *loads, *faults)
    assert verdict["broken"] == {}
    assert verdict["counts"]["restores"] == verdict["faults"]["kill in a restore"] == 1
    assert verdict["met"]["purged a value that was on disk"]
