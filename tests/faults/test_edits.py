"""INSERTs and DELETEs that race, with faults. `python -m faults edits` has all the kinds."""

import shutil

import pytest

from faults.edits import CARRIED, KINDS, STEPS
from tests.faults.harness import run

pytestmark = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")


def test_no_row_is_lost_doubled_or_brought_back(chunks, tmp_path):
    verdict = run(chunks, tmp_path, "--s3", "--only", "kill the coordinator", command="edits")
    assert verdict["broken"] == {}
    answers = (count for what, count in verdict["met"].items() if what.startswith("an answer"))
    assert sum(answers) > len(KINDS) * sum(map(len, STEPS.values()))


def test_nor_is_one_when_a_turns_holder_dies_in_a_shared_commit(chunks, tmp_path):
    verdict = run(chunks, tmp_path, "--in-turn", "--only", "kill the coordinator", command="edits")
    assert verdict["broken"] == {}
    answers = (count for what, count in verdict["met"].items() if what.startswith("an answer"))
    assert sum(answers) > 2 * len(STEPS) * (1 + CARRIED)
