"""A submit's reply may have the job's answer, through any interface, and is checked as a read."""

import os

import pytest

import foresum
from foresum.coordinator.jobs.turns import QUEUES_ALL

BRIEF = "SELECT count(*) AS n FROM events WHERE ts < '1970-01-01' AND user_id <> {}"


def answered(ask):
    """On a busy machine a job may outlast its hold."""
    if QUEUES_ALL in os.environ:
        pytest.skip("a job that waits in line is never answered with its submit")
    return next(filter(None, map(ask, range(50))))


def test_python_makes_one_call_and_the_log_has_the_read(secured, name, monkeypatch):
    def ask(number):
        calls.clear()
        snapshot = ann.query(BRIEF.format(number), reuse=False)
        return [method for method, *_ in calls] == ["PUT"] and snapshot

    ann, calls = secured.connect(secured.token(name)), []
    call = ann._transport.call
    monkeypatch.setattr(ann._transport, "call", lambda *a, **o: calls.append(a) or call(*a, **o))
    snapshot = answered(ask)
    assert snapshot.values.to_pydict() == {"n": [0]} and snapshot.chunks.pruned
    records = secured.root.audit(job=snapshot.manifest.job).to_pylist()
    assert sorted(record["action"] for record in records) == ["query", "read"]
    assert all(record["columns"] == ["events.ts", "events.user_id"] for record in records)
    metrics = (secured.http("", "GET", "/metrics", url).data for url in secured.urls)
    assert any(b'jobs_ended_total{state="exact"} 0.0' not in each for each in metrics)


def test_http_gives_the_snapshot_only_to_one_who_asks_and_a_repeat_gives_the_same(secured, name):
    def put(number, options="?snapshot=true&limit=2", url=None):
        body = {"sql": "SELECT epoch_us(now()) + range AS at FROM range(3)"}
        path = f"/v1/jobs/{name}-{number}{options}"
        return secured.http(token, "PUT", path, url, json=body).json()

    token = secured.token(name)
    job = answered(lambda number: (job := put(number))["snapshot"] and job)
    assert job["progress"]["state"] == "exact" and job["snapshot"]["rows"] == 3
    assert len(job["snapshot"]["columns"][0]["values"]) == 2
    number = job["id"].rpartition("-")[2]
    assert all(put(number, url=url) == job for url in secured.urls)
    assert "snapshot" not in put(number, "")
    assert put("x", "?snapshot=perhaps")["error"] == "QueryError"
    stranger = secured.http(
        secured.token("bob"), "PUT", f"/v1/jobs/{job['id']}?snapshot=true", json=job["request"]
    )
    assert stranger.status == 403


def test_a_plain_submit_brings_no_rows_that_would_outlast_a_revoke(secured, name):
    secured.root.upload(name, {"n": [1]})
    secured.root.grant(name, name)
    job = secured.connect(secured.token(name)).submit(f"FROM {name}")
    secured.root.revoke(name, name)
    with pytest.raises(foresum.Denied):
        job.result()


def test_a_revoke_holds_at_once_on_every_coordinator(secured, name):
    secured.root.upload(name, {"n": [1]})
    for url in secured.urls:
        ann = secured.connect(token := secured.token(name), url)
        secured.root.grant(name, name)
        assert ann.query(f"FROM {name}").values.to_pydict() == {"n": [1]}
        secured.root.revoke(name, name)
        with pytest.raises(foresum.Denied):
            ann.query(f"FROM {name}")
        secured.root.revoke_token(token)
        with pytest.raises(foresum.Denied):
            ann.query("SELECT 1")
    assert len(secured.root.jobs(user=name)) == 3
