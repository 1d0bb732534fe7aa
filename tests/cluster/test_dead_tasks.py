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


FROZEN = """
import asyncio, threading
from foresum import system, watchdog
system.log_as_json("node")
watchdog.STEP_SECONDS = 0.001
async def take_a_dead_lock():
    watchdog.watch_loop()
    await asyncio.sleep(1)
    print("idle is not frozen", flush=True)
    threading.Event().wait()
asyncio.run(take_a_dead_lock())
"""


def test_a_frozen_loop_ends_its_process_and_says_where():
    command = [sys.executable, "-c", FROZEN]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ended.returncode == 1 and "take_a_dead_lock" in ended.stderr and ended.stdout
