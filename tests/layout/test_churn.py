"""Synopses follow a real pool as its workers join, drain and die, with no operator."""

import os
import shutil
import signal

import pytest

from tests.layout.test_cluster import ask, ask_layout, cluster, data, db, files, packs  # noqa: F401
from tests.waiting import eventually


@pytest.fixture
def workers():
    return 2


def test_a_pool_that_is_wholly_replaced_keeps_its_synopses(cluster, db, data):  # noqa: F811
    def stored(*nodes):
        return sorted(path.name for node in nodes for path in node.folder.glob("packs/*.pack"))

    def blocks(node):
        return sum(name.startswith("layout") for name in stored(node))

    first, second = cluster.nodes[1:]
    before, new = stored(first, second), [cluster.add_worker(), cluster.add_worker()]
    eventually(lambda: min(map(blocks, new)) >= 2 and stored(*cluster.nodes) == before)
    os.kill(first.pids[0], signal.SIGTERM)
    eventually(lambda: not first.is_running)
    assert set(stored(second, *new)) == set(before)
    ask_layout(db, data)
    second.kill()
    shutil.rmtree(second.folder)
    ask(db, data)
    eventually(lambda: sum(map(blocks, new)) == 12 and db.table("events").info.samples == "stored")
    eventually(lambda: ask(db, data)[1] == {"layout": 12})
