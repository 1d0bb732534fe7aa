"""No node goes on without one of its parts."""

import subprocess
import sys

import pytest

SCRIPT = """
import asyncio
from foresum.system import Background
async def main():
    await asyncio.wait([Background({}).start(asyncio.to_thread(int, "a bug"))])
asyncio.run(main())
"""


@pytest.mark.parametrize(("options", "code"), [("", 1), ("is_vital=False", 0)])
def test_a_background_task_that_dies_ends_its_process_and_says_why(options, code):
    command = [sys.executable, "-c", SCRIPT.format(options)]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.returncode == code and "a bug" in ended.stderr
