"""A worker of a pool in cells is killed in each phase of shards and of an exchange."""

from tests.faults.harness import run


def test_a_worker_is_killed_in_each_phase(chunks, tmp_path):
    verdict = run(chunks, tmp_path, "--victim", "a worker", "--cells", command="phases")
    assert verdict["broken"] == {}
    assert [kind.split()[0] for kind in verdict["faults"]] == ["kill"] * 6
    assert verdict["met"]["read shards through cells by Python"]
