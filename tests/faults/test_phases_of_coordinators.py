"""All coordinators are killed in each phase of shards and of an exchange."""

from tests.faults.harness import run


def test_all_coordinators_are_killed_in_each_phase(chunks, tmp_path):
    verdict = run(chunks, tmp_path, "--victim", "all coordinators", command="phases")
    assert verdict["broken"] == {}
    assert [kind.split()[0] for kind in verdict["faults"]] == ["kill"] * 6
