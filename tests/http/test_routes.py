import csv
import io
import json
import secrets

import pyarrow as pa
import pytest

SQL = "SELECT region, count(*) AS n FROM events GROUP BY region ORDER BY region"


def events(response):
    blocks = response.data.decode().strip().split("\n\n")
    return [dict(line.split(": ", 1) for line in block.splitlines()) for block in blocks]


@pytest.fixture
def finished(db):
    job = db.submit(SQL)
    job.result()
    return f"/v1/jobs/{job.id}"


def test_a_stream_ends_with_the_exact_answer_and_resumes_from_a_version(http, true_answer):
    job = http("POST", "/v1/jobs", json={"sql": SQL, "reuse": False}).json()
    path = f"/v1/jobs/{job['id']}/snapshots"
    *snapshots, end = (e for e in events(http("GET", path)) if e["event"] != "waiting")
    versions = [int(event["id"]) for event in snapshots]
    assert versions == sorted(set(versions))
    assert (end["event"], json.loads(end["data"])["state"]) == ("end", "exact")
    last = json.loads(snapshots[-1]["data"])
    assert {c["name"]: c["values"] for c in last["columns"]} == true_answer(SQL).to_pydict()
    assert last["chunks"] == {"scanned": 24, "sampled": 0, "pruned": 0, "unread": 0}
    assert events(http("GET", f"{path}?after={versions[-1] - 1}")) == [snapshots[-1], end]
    assert events(http("GET", path, headers={"Last-Event-ID": str(versions[-1])})) == [end]


def test_a_repeated_put_makes_one_job_and_an_id_is_not_shared(http):
    path = f"/v1/jobs/{secrets.token_hex(4)}"
    first, again = (http("PUT", path, json={"sql": SQL}).json() for _ in range(2))
    assert first["submitted"] == again["submitted"]
    assert http("PUT", path, json={"sql": SQL, "error": 0.5}).status == 403


@pytest.mark.parametrize(
    ("first", "second", "status"),
    [
        ([1], [True], 403),
        ([1], [1.0], 403),
        ([[0.0]], [[-0.0]], 403),
        ({"1": 1}, {"1": True}, 403),
        ({"1": 1, "2": 2}, {"2": 2, "1": 1}, 200),
    ],
)
def test_an_id_is_not_shared_by_parameters_that_only_python_finds_equal(
    http, first, second, status
):
    path, sql = f"/v1/jobs/{secrets.token_hex(4)}", "SELECT $1" + ", $2" * (len(first) - 1)
    for params, expected in (first, 200), (second, status), (first, 200):
        assert http("PUT", path, json={"sql": sql, "params": params}).status == expected


def test_rows_come_in_windows_and_as_downloads(http, finished, true_answer):
    truth, path = true_answer(SQL), finished + "/snapshots/newest"
    window = http("GET", path + "?offset=1&limit=2").json()
    assert (window["rows"], window["columns"][0]["values"]) == (4, ["apac", "emea"])
    assert pa.ipc.open_stream(http("GET", path + "/rows").data).read_all() == truth
    assert http("GET", path + "/rows?format=json").json() == truth.to_pylist()
    rows = csv.DictReader(io.StringIO(http("GET", path + "/rows?format=csv").data.decode()))
    assert [int(row["n"]) for row in rows] == truth["n"].to_pylist()


def test_a_story_and_a_snapshot_list_every_chunk(http, finished, ad_log):
    paths = sorted(map(str, ad_log.iterdir()))
    story = http("GET", finished + "/story").json()
    assert (sorted(story["path"]), set(story["state"])) == (paths, {"scanned"})
    assert sorted(http("GET", finished + "/snapshots/newest/chunks").json()["scanned"]) == paths


def test_health_load_and_metrics(http, finished):
    health = http("GET", "/health").json()
    assert isinstance(health.pop("crowded"), bool) and isinstance(health.pop("slow"), bool)
    assert health == {"name": "coordinator-0", "ok": True, "workers": 2, "problem": "", "unfit": 0}
    pool = http("GET", "/v1/pool").json()
    assert (pool["coordinators"], pool["price"]) == ({"coordinator-0": True}, 16)
    metrics = http("GET", "/metrics").data.decode()
    assert 'foresum_workers{class="unthrottled"} 2.0' in metrics
    assert 'foresum_jobs_ended_total{state="exact"}' in metrics


def test_logs_are_json_and_carry_the_job(shared_cluster, finished):
    lines = (shared_cluster.nodes[0].folder / "node.log").read_text().splitlines()
    about = [r["message"] for r in map(json.loads, lines) if r.get("job") == finished[9:]]
    assert {"job submitted", "job exact"} <= set(about)


@pytest.mark.parametrize(
    ("method", "path", "body", "status", "error"),
    [
        ("POST", "/v1/jobs", b"{", 400, "QueryError"),
        ("POST", "/v1/jobs", b'{"sql": "SELECT 1", "eror": 0.1}', 400, "QueryError"),
        ("POST", "/v1/jobs", b'{"sql": "SELECT random()"}', 400, "QueryError"),
        ("POST", "/v1/jobs", b'{"sql": "DROP TABLE events"}', 400, "QueryError"),
        ("POST", "/v1/jobs", b" " * 70_000, 429, "Refused"),
        ("PUT", "/v1/tables/t/rows", b"not arrow", 400, "TableError"),
        ("PUT", "/v1/tables/t/rows", bytes(257 << 20), 413, "Refused"),
        ("GET", "/v1/jobs?limit=-1", None, 400, "QueryError"),
        ("GET", "/v1/jobs/nothing/snapshots", None, 404, "NotFound"),
        ("GET", "/v1/blobs/..%2Fledger.sqlite", None, 404, "NotFound"),
        ("GET", "/v1/nothing", None, 404, "NotFound"),
    ],
    ids=lambda value: "" if isinstance(value, bytes) else None,
)
def test_bad_input_is_refused_with_a_reason(http, method, path, body, status, error):
    response = http(method, path, body=body)
    assert (response.status, response.json()["error"]) == (status, error)


def test_a_measure_states_its_widest_headline_error(http, db):
    job = db.submit(SQL, error=0.25, reuse=False, stop_when_ready=True)
    version = job.wait_ready().version
    view = http("GET", f"/v1/jobs/{job.id}/snapshots/{version}").json()
    key, n = view["columns"]
    cells = [(n["values"][row], n["low"][row], n["high"][row]) for row in view["headline"]]
    assert "error" not in key
    assert n["error"] == pytest.approx(max(max(v - low, high - v) / v for v, low, high in cells))
