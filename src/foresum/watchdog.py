"""A node whose event loop has frozen says where, and ends, so that its supervisor replaces it."""

import asyncio
import logging
import os
import sys
import threading
import time
import traceback

STEP_SECONDS, STALLED_STEPS, FROZEN_STEPS = 2.0, 5, 300
"""Time is counted in steps, so that a pause of the whole process counts for only one."""
log = logging.getLogger(__name__)


def watch_loop() -> None:
    """Until the running loop is closed."""
    facts = asyncio.get_running_loop(), threading.get_ident()
    threading.Thread(target=_watch, args=facts, daemon=True).start()


def _watch(loop: asyncio.AbstractEventLoop, thread: int) -> None:
    turned, steps = threading.Event(), 0
    while steps < FROZEN_STEPS:
        try:
            loop.call_soon_threadsafe(turned.set)
        except RuntimeError:  # it is closed
            return
        time.sleep(STEP_SECONDS)
        steps = 0 if turned.is_set() else steps + 1
        turned.clear()
        if steps in (STALLED_STEPS, FROZEN_STEPS):
            stack = "".join(traceback.format_stack(sys._current_frames().get(thread)))
            log.warning("stalled for %.0f s", steps * STEP_SECONDS, extra={"stack": stack})
    log.error("the event loop has frozen, so its process ends")
    os._exit(1)
