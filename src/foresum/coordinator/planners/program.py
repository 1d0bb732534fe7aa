"""The program of a planner process. `supervisor.py` starts it, and listens to its ticks."""

import logging
import os
import sys
import threading
import time
from pathlib import Path

import uvloop

from foresum import native
from foresum.executors import Executors
from foresum.model.config import Config, Member
from foresum.planner import warm
from foresum.planner.process.server import run_planner
from foresum.system import TICK, forgo_pandas, log_as_json

log = logging.getLogger(__package__)


def _tick(ticks: int) -> None:
    try:
        while os.write(ticks, b"."):
            time.sleep(TICK)
    except Exception:
        log.exception("cannot tick to the coordinator")
    finally:
        os._exit(1)


def run(config: Config, member: Member, number: int, spill: Path, ticks: int) -> None:
    """`ticks` is a file descriptor."""
    forgo_pandas()
    log_as_json(f"{member.name}/planner-{number}")
    memory_mb, spare = config.limits.planner_memory_mb, config.tuning.planner.executors
    native.is_ready()  # so that its executors are forked with the compiled loops loaded
    half = memory_mb // 2  # for DuckDB, and as much for tables' summaries
    executors = Executors(spill, memory_mb, half, spare=spare, warm=warm, reused_bytes=half << 20)
    threading.Thread(target=_tick, args=[ticks], daemon=True).start()
    try:
        uvloop.run(run_planner(config, member, number, executors))
    except Exception:
        log.exception("the planner has failed")
        sys.exit(1)
