"""Synopses follow a real pool as its workers join, drain and die, with no operator."""

import os
import shutil
import signal

from tests.sharding.test_cluster import ask, ask_layout, cluster, data, db, files, tuning
from tests.waiting import eventually

__all__ = ["cluster", "data", "db", "files", "tuning"]


def test_a_pool_that_is_wholly_replaced_keeps_its_synopses(cluster, db, data):
    def stored(*nodes):
        return sorted(path.name for node in nodes for path in node.folder.glob("packs/*.pack"))

    def segments(*nodes):
        return [name for name in stored(*nodes) if name.startswith("shard")]

    first, second = cluster.nodes[1:]
    before, dealt = stored(first, second), segments(first, second)
    new = [cluster.add_worker(), cluster.add_worker()]
    eventually(lambda: all(len(segments(n)) >= 8 for n in new) and stored(*cluster.nodes) == before)
    os.kill(first.pids[0], signal.SIGTERM)
    eventually(lambda: not first.is_running)
    assert set(stored(second, *new)) == set(before)
    ask_layout(db, data)
    second.kill()
    shutil.rmtree(second.folder)
    ask(db, data)
    eventually(lambda: segments(*new) == dealt and db.table("events").info.samples == "stored")
    eventually(lambda: ask(db, data)[1] == {"layout": 12})
