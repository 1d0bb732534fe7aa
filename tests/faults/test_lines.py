"""A short seeded run with a group whose line is full, and a schema whose tables are renamed."""

from tests.faults.harness import run


def test_queued_jobs_keep_their_answers_and_grants_as_coordinators_fail(chunks, tmp_path):
    pool = "--workers", "2", "--jobs", "0"
    faults = "--only", "kill", "--only", "kill all coordinators", "--faults", "4"
    verdict = run(chunks, tmp_path, "--lines", *pool, *faults)
    assert verdict["broken"] == {}
    assert verdict["met"]["a place in line by the queuer"]
    assert verdict["met"]["a grant after a queued rebuild by the queuer"]
