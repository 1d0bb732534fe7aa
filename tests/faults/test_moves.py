"""Files go from under jobs that have published, until one has gone on with a later version."""

from tests.faults.harness import run


def test_no_promise_breaks_as_jobs_move(chunks, tmp_path):
    pool = "--coordinators", "1", "--workers", "3", "--jobs", "0"
    verdict = run(chunks, tmp_path, "--moves", *pool, "--only", "short pause", "--faults", "1")
    assert verdict["broken"] == {}
    assert verdict["met"]["moved after its first snapshot"]
