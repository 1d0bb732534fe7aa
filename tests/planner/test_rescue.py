"""A job's last few chunks, on a pool where no worker is ever idle."""

import pytest

from tests.planner.rig import Rig


def busy_rig(chunks, holders):
    rig = Rig(chunks, holders, a="fast", b="fast", c="fast")
    rig.backlogs = dict.fromkeys("abc", 30.0)
    for name in "abc":
        rig.report(name)
    return rig


@pytest.mark.parametrize("holders", [(), ("a", "b")])
def test_a_stuck_chunk_is_soon_scanned_elsewhere(holders):
    rig = busy_rig(1, holders).start()
    [first] = [name for name in "abc" if rig.scans(name)]
    while not (others := [name for name in "abc" if rig.scans(name) and name != first]):
        assert rig.now < 1.0
        rig.wait(0.02)
    [second] = others
    assert not rig.recalls(first)
    rig.scanned(second, [0])
    rig.wait()
    assert rig.last.exact and rig.counted == [0]


def test_a_job_with_much_left_waits_its_turn():
    rig = busy_rig(300, ()).start()
    rig.wait(20.0)
    assert [len(rig.scans(name)) for name in "abc"] == [1, 1, 1]


def test_a_small_job_goes_to_fast_workers_whose_long_work_it_will_pass():
    rig = Rig(8, busy="fast", idle="cheap")
    rig.backlogs["busy"] = 30.0
    rig.report("busy")
    rig.start()
    assert len(rig.assignments("busy")[0]) > 4


def test_a_few_chunks_go_to_their_fastest_holder_on_a_busy_pool():
    others = {f"w{n}": "cheap" for n in range(40)}
    rig = Rig(4, ("fast", *others), fast="fast", **others)
    rig.exact_work = 30.0
    for name in rig.backlogs:
        rig.report(name)
    assert rig.start().assignments("fast") == [[0, 1, 2, 3]]
