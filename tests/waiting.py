import os
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil
import urllib3

from foresum.model.tuning import PlannerTuning, Tuning

PATIENCE = 120
ESTIMATE_FIRST = Tuning(PlannerTuning(head_start=PATIENCE))
"""Scans wait for an answer that is on its way, and do not race it."""


def eventually(is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def processes_in(folder):
    """The others that work in it or below it."""
    found = psutil.process_iter(["cwd"])
    inside = (each for each in found if Path(each.info["cwd"] or "/").is_relative_to(folder))
    return [each for each in inside if each.pid != os.getpid()]


def await_health(url, ca, workers, processes):
    """Until a coordinator is healthy and has so many workers, for as long as the processes live."""
    trust = ssl.create_default_context(cafile=ca)
    with urllib3.PoolManager(ssl_context=trust, retries=False) as http:
        while all(process.poll() is None for process in processes):
            with suppress(urllib3.exceptions.HTTPError):
                health = http.request("GET", f"{url}/health")
                if health.status == 200 and health.json()["workers"] == workers:
                    return
            time.sleep(0.05)
    raise AssertionError(f"a node of {url} has stopped")
