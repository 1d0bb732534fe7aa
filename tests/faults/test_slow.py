"""Each coordinator is stalled in turn, and then all are.

The command also compares times, which holds only on a quiet machine. Run it by hand for those.
"""

from tests.faults.harness import run

OF_TIMES = "jobs stayed slow", "a coordinator was called slow"


def test_every_job_ends_rightly_beside_slow_coordinators(chunks, tmp_path):
    broken = run(chunks, tmp_path, "--seconds", "5", command="slow")["broken"]
    assert [text for text in broken.pop("overload", []) if not text.startswith(OF_TIMES)] == []
    assert broken == {}
