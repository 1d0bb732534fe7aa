"""The examples of the README and the tutorial, word for word, typed into one shell in order.

A `csv` block is output that must appear. A block that installs or runs make is left to
test_wheel.py and to .ci/run.
"""

import os
import re
import shlex
import subprocess
import sys
from itertools import groupby
from pathlib import Path

import pytest

from tests.waiting import eventually, processes_in

ROOT = Path(__file__).parents[2]
BLOCK = re.compile(r"^```(sh|python|csv)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
SETS_UP = re.compile(r"^(make|pip|git) ", re.MULTILINE)


def keystrokes(blocks):
    """Python blocks that follow one another share an interpreter."""
    for language, run in groupby(blocks, key=lambda block: block[0]):
        text = "".join(text for _, text in run if not SETS_UP.search(text))
        yield f"python - <<'END'\n{text}END\n" if language == "python" else text


@pytest.mark.parametrize("page", ["README.md", "docs/guide/tutorial.md"])
def test_the_examples_run_as_written(page, tmp_path):
    programs, folder = tmp_path / "bin", tmp_path / "empty"
    programs.mkdir()
    folder.mkdir()
    for name, arguments in {"python": "", "foresum": "-m foresum"}.items():
        (programs / name).write_text(
            f'#!/bin/sh\nexec {shlex.quote(sys.executable)} {arguments} "$@"'
        )
        (programs / name).chmod(0o755)
    blocks = BLOCK.findall((ROOT / page).read_text())
    script = "".join(keystrokes(block for block in blocks if block[0] != "csv"))
    assert "foresum query" in script

    # SHELLOPTS makes a shell that an example opens stop at a failure too.
    settings = {"PATH": f"{programs}:{os.environ['PATH']}", "SHELLOPTS": "errexit"}
    done = subprocess.run(
        "bash",
        input=f"{script}echo the end\n",
        cwd=folder,
        env=os.environ | settings,
        capture_output=True,
        text=True,
    )
    assert (done.returncode, done.stdout[-8:]) == (0, "the end\n"), done.stderr
    eventually(lambda: not processes_in(folder))
    for language, text in blocks:
        assert language != "csv" or text in done.stdout
