"""Short runs of the harness over shards, exchanges, lakes' deletes and written results."""

from tests.faults.harness import run


def test_a_worker_and_its_disk_are_lost_in_each_phase(chunks, tmp_path):
    verdict = run(chunks, tmp_path, "--victim", "a worker and its disk", command="phases")
    assert verdict["broken"] == {}
    assert [kind.split()[0] for kind in verdict["faults"]] == ["kill"] * 6
    assert verdict["met"]["a join by fragments"]


def test_no_promise_breaks_for_joins_lakes_and_copies(chunks, tmp_path):
    loads = "--shards", "--joins", "--lakes", "--copies", "--jobs", "0"
    verdict = run(chunks, tmp_path, *loads, "--faults", "4", "--seed", "0")
    assert verdict["broken"] == {}
    assert verdict["met"].keys() >= {"a COPY of rows by Python", "a lake's window by Python"}
    assert verdict["met"].keys() >= {"a join by fragments", "a lake's window by a lookup"}


def test_no_promise_breaks_for_scouts_slices_and_builds(chunks, tmp_path):
    loads = "--shards", "--waves", "--joins", "--builds", "--jobs", "0"
    verdict = run(chunks, tmp_path, *loads, "--only", "kill in a wide query", "--faults", "2")
    assert verdict["broken"] == {}
    assert verdict["met"].keys() >= {"scouted a top N", "counted a slice of its keys"}
    assert verdict["met"]["the repair of every table by Python"]
