"""The process that runs the cluster of an entry in the `cache`.

A table is added with no synopses, so its first query is as quick as with no cache. They are asked
for here, once no job is running. When the last command has gone and they are stored, the keeper
stops its cluster, brings the cache within its limit, and exits.
"""

import os
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from foresum import native
from foresum.cli.cache import AT_ONCE, BUILD_SHARE, CacheEntry
from foresum.client import Connection, connect
from foresum.cluster import LocalCluster
from foresum.model.config import Limits
from foresum.model.errors import Error
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning, WorkerTuning
from foresum.system import drafted

POLL_SECONDS = 0.2
LONGEST_SECONDS = 3600.0
"""A build that is not done so long after the last command is given up."""
KEPT_JOBS = 200


def keep(entry: CacheEntry, lock: int) -> None:
    """`lock` is the descriptor of the keeper's lock."""
    limits = Limits(kept_jobs=KEPT_JOBS, kept_mb=max(1, entry.most_bytes >> 22))
    rollups = RollupTuning(total_budget=0)  # shards would take five times the room
    worker = WorkerTuning(ahead_of_samples=1.0)  # its one user would sooner have this answer
    tuning = Tuning(PlannerTuning(is_forked=True), worker=worker, rollups=rollups)
    try:
        cluster = LocalCluster(
            entry.cluster, workers=entry.workers, planners=1, limits=limits, tuning=tuning
        )
    except Error:
        entry.empty()
        raise
    with ExitStack() as alone:
        with cluster, connect(cluster.url) as db:
            _cancel_all(db)  # those of a keeper that was killed
            with drafted(entry.address) as draft:
                draft.write_text(f"{entry.terms} {cluster.url}")
            try:
                _serve(entry, db, alone)
            finally:
                entry.address.unlink(missing_ok=True)
        entry.evict(is_stopped=True)
        os.close(lock)  # before the guests', so that one who waits for that can start a keeper


def _serve(entry: CacheEntry, db: Connection, alone: ExitStack) -> None:
    """Returns with the guests' lock in `alone`."""
    building, built_for = threading.Thread(), None
    while True:
        time.sleep(POLL_SECONDS)
        with suppress(BlockingIOError), entry.lock("turn", AT_ONCE):
            if not db.pool().running_jobs:
                _ask_for_synopses(entry, db)
        with suppress(BlockingIOError), ExitStack() as attempt:
            attempt.enter_context(entry.lock("guests", AT_ONCE))
            if built_for != (used := entry.last_use()):
                _cancel_all(db)
                _ask_for_synopses(entry, db)
                building, built_for = threading.Thread(target=_wait, args=[db], daemon=True), used
                building.start()
            elif not building.is_alive() or time.time() - used / 1e9 > LONGEST_SECONDS:
                alone.push(attempt.pop_all())
                return


def _ask_for_synopses(entry: CacheEntry, db: Connection) -> None:
    for table in db.tables():
        if (is_wanted := entry.wants(table.info.bytes)) != (table.info.samples != "none"):
            entry.evict(is_wanted * BUILD_SHARE * table.info.bytes)
            table.alter(samples=is_wanted)


def _cancel_all(db: Connection) -> None:
    """A command that is killed leaves its job running."""
    for job in db.jobs(limit=KEPT_JOBS):
        if job.progress.state == "running":
            job.cancel()


def _wait(db: Connection) -> None:
    for table in db.tables():
        with suppress(Error):
            table.wait()
    native.await_compilers()  # or brief commands would end them each time


if __name__ == "__main__":
    most_bytes, workers, lock = map(int, sys.argv[2:])
    keep(CacheEntry(Path(sys.argv[1]), most_bytes, workers), lock)
