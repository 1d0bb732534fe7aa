"""Real disks are replaced under tables."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import faults


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts disks")
def test_no_fresh_answer_lacks_the_rows_of_a_replaced_disk(tmp_path):
    words = [sys.executable, "-m", "faults.disks", "--out", tmp_path]
    assert subprocess.call(words, cwd=Path(faults.__file__).parent.parent) == 0
