"""The harness for machines of one's own, on hosts that share no table's folder."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

import faults


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_no_promise_breaks_as_every_host_is_killed(tmp_path):
    words = [sys.executable, "-m", "tests.faults.on_hosts", tmp_path]
    code = subprocess.call(words, cwd=Path(faults.__file__).parent.parent)
    verdict = json.loads((tmp_path / "out/verdict.json").read_text())
    assert (verdict["broken"], code) == ({}, 0)
    assert verdict["met"]["the repair of every table by Python"]
    assert verdict["met"]["a recount of an estimate by Python"]
    assert verdict["met"]["a brief answer by HTTP"]
    assert verdict["met"]["a file of 100 rows by an announcer"]
    for table in "small", "large":
        assert any(f" of {table}: done" in what for what in verdict["met"])
