"""A short seeded run in which workers lose their own files for good."""

from tests.faults.harness import run


def test_no_file_grant_or_estimate_is_lost_with_the_originals(chunks, tmp_path):
    pool = "--coordinators", "1", "--workers", "3", "--jobs", "0"
    faults = "--only", "lose originals", "--faults", "2"
    verdict = run(chunks, tmp_path, "--originals", "--grants", "--recounts", *pool, *faults)
    assert verdict["broken"] == {}
    assert verdict["faults"]["lose originals"] >= 2
    assert verdict["met"]["a recount of an estimate by Python"]
    assert verdict["met"]["a revoked grant by HTTP"]


def test_no_file_is_lost_with_a_worker_that_has_drained(chunks, tmp_path):
    pool = "--coordinators", "1", "--workers", "3", "--jobs", "0"
    faults = "--only", "replace a worker", "--faults", "1"
    verdict = run(chunks, tmp_path, "--originals", *pool, *faults)
    assert verdict["broken"] == {} and verdict["faults"]["replace a worker"]
