"""Calls to a cluster that is in a crowd wait, and are not sent again elsewhere."""

import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

import foresum
from foresum.client import crowds, transport
from foresum.model.messages.api import ChunkList, Health
from tests.client.test_failover import JOB, connect


@pytest.fixture(autouse=True)
def short_silence(monkeypatch):
    monkeypatch.setattr(transport, "SILENCE", 0.5)
    monkeypatch.setattr(transport, "CROWDED", 120)
    monkeypatch.setattr(crowds, "_heard", {})


def health(is_crowded):
    return 200, msgspec.json.encode(Health("c", True, 1, crowded=is_crowded))


def test_a_late_submit_in_a_crowd_is_sent_once(scripted):
    def late(path):
        return health(True) if path == "/health" else time.sleep(1.5) or JOB

    servers = scripted(late), scripted(late)
    with connect(*servers, timeout=0) as db:
        db.submit("SELECT 1").refresh()
    assert sorted(len(server.calls) for server in servers) == [0, 2]


def test_with_no_crowd_a_submit_whose_connection_is_dead_is_sent_again(scripted, monkeypatch):
    monkeypatch.setattr(transport, "CROWDED", 7200)
    dead = scripted(lambda path: health(False) if path == "/health" else None)
    with connect(dead, scripted(lambda _: JOB)) as db:
        assert db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True).coordinator == 1


def test_a_process_fetches_a_tables_paths_once_for_all_its_threads(scripted, manifest):
    listed = 200, msgspec.json.encode(ChunkList([0, 1, 2], ["a", "b", "c"]))
    server = scripted(lambda _: time.sleep(0.2) or listed)
    with connect(server) as db, ThreadPoolExecutor(8) as threads:
        crowds.note(db._transport.url)
        found = list(threads.map(lambda each: db._store.listings.of(each).get(), [manifest()] * 8))
    assert found == [{"t": {"": {0: "a", 1: "b", 2: "c"}}}] * 8
    assert len(server.calls) == 1


@pytest.mark.parametrize("pieces, is_whole", [({"p": 1}, True), ({"p": 1}, False), ({}, True)])
def test_users_share_paths_only_if_both_may_know_them(scripted, manifest, pieces, is_whole):
    server = scripted(lambda _: (200, msgspec.json.encode(ChunkList([0], ["a"], pieces))))
    for user in "ann", "bob":
        with foresum.connect(f"http://{server.address}", user) as db:
            db._store.listings.of(manifest(table=f"{pieces} {is_whole}"), is_whole=is_whole)
    assert len(server.calls) == (1 if pieces and is_whole else 2)
