"""The system tables, as operators and analysts see them."""

import re
from collections import Counter
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from click.testing import CliRunner

import foresum
from foresum.cli import main
from foresum.cluster import certificates
from foresum.gateway import tokens
from foresum.model.catalog.system import SCHEMAS
from tests.waiting import eventually

MANUAL = Path(__file__).parents[2] / "docs/reference/system-tables.md"
COUNT = "SELECT count(*) FROM {}"
SCAN = "SELECT sum(auction_id % 7) FROM {}"


@pytest.fixture(scope="module")
def secrets(tmp_path_factory):
    certificates.make(folder := tmp_path_factory.mktemp("secrets"), ["localhost"], 1)
    return folder


@pytest.fixture(scope="module")
def cluster(secrets):
    with foresum.LocalCluster(workers=2, planners=1, certificates=secrets / "localhost") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def users(cluster, secrets, ad_log):
    """An operator, and two analysts. `secret` is granted to ann, and `partial` in one column."""

    def connect(user, *groups):
        token = tokens.issue(tokens.read_key(secrets), user, user == "root", 1, groups)
        return foresum.connect(cluster.url, token=token, ca=secrets / "ca.pem")

    with connect("root") as root, connect("ann", "ads", "eu") as ann, connect("bob", "ads") as bob:
        for name in "events", "secret", "partial":
            source = ad_log / "chunk-0000[0-3].parquet"
            root.add_table(name, source, private=name != "events").wait()
        root.grant("secret", "ann")
        root.grant("partial", "ann", columns=["country"])
        asked = [(ann, COUNT, "events"), (bob, COUNT, "events"), (bob, SCAN, "events")]
        for user, sql, table in [*asked, (ann, SCAN, "secret"), (root, SCAN, "partial")]:
            user.submit(sql.format(table)).result()
        yield root, ann, bob


def by(rows, key):
    return {row[key]: row for row in rows}


def test_jobs_have_their_cost_and_what_served_them(users):
    root, _, _ = users
    rows = [row for row in root.system("jobs") if row["tables"] == ["events"]]
    assert [row["cost"] for row in rows] == [root.job(row["id"]).snapshot().cost for row in rows]
    first, reused, scan = sorted(rows, key=lambda row: row["submitted"])
    assert (first["user_name"], first["groups"], first["state"]) == ("ann", ["ads", "eu"], "exact")
    assert (first["served_by"], reused["served_by"]) == (["rollups"], ["reuse"])
    assert "files" in scan["served_by"]
    assert scan["cost"] > 0


def test_the_manuals_queries_give_cost_by_user_and_by_group(users, cluster, secrets):
    root, _, bob = users
    by_user, by_group = re.findall(r"```sql\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    costs = Counter()
    for row in root.system("jobs"):
        costs.update(dict.fromkeys([row["user_name"], *row["groups"]], row["cost"]))
    for sql, key, names in (by_user, "user_name", "ann bob root"), (by_group, "team", "ads eu"):
        got = {row[key]: row["cost"] for row in root.submit(sql).result().to_pylist()}
        assert {name: got[name] for name in names.split()} == pytest.approx(
            {name: costs[name] for name in names.split()}
        )
    joined = "FROM system.synopses JOIN system.tables ON name = table_name SELECT DISTINCT name"
    job = root.submit(joined)
    assert len(job.result()) == 3
    assert bob.submit(joined).result()["name"].to_pylist() == ["events"]
    with pytest.raises(foresum.Denied):
        bob.job(job.id)
    token = tokens.issue(tokens.read_key(secrets), "bob", False, 1)
    with psycopg.connect(cluster.postgres_url, password=token) as postgres:
        assert postgres.execute("SELECT name FROM system.tables").fetchall() == [("events",)]
        assert postgres.execute("SELECT count(*) FROM system.workers").fetchall() == [(2,)]


def test_synopses_have_the_bytes_on_the_workers_disks_and_a_hit_rate(users, cluster):
    rows = users[0].system("synopses")
    stored = sum(row["bytes"] for row in rows if row["kind"] != "summaries")
    eventually(lambda: stored == sum(p.stat().st_size for p in cluster.folder.glob("*/packs/*")))
    kinds = by([row for row in rows if row["table_name"] == "events"], "kind")
    assert (kinds["rollups"]["jobs"], kinds["rollups"]["hit_rate"]) == (2, 0.5)
    assert [kinds["samples"][field] for field in ("build", "chunks", "progress")] == [
        "stored",
        4,
        1,
    ]


def test_each_user_sees_only_what_access_allows(users):
    def seen(user):
        jobs = {table for row in user.system("jobs") for table in row["tables"]}
        synopses = set(by(user.system("synopses"), "table_name"))
        return set(by(user.system("tables"), "name")), synopses, jobs & everything

    root, ann, bob = users
    everything = {"events", "secret", "partial"}
    assert seen(root) == (everything, everything, everything)
    assert seen(ann) == (everything, {"events", "secret"}, {"events", "secret"})
    assert seen(bob) == ({"events"}, {"events"}, {"events"})
    groups = {(row["user_name"], row["groups"] is None) for row in bob.system("jobs")}
    assert groups == {("ann", True), ("bob", False)}
    with pytest.raises(foresum.NotFound, match="jobs, tables"):
        bob.system("passwords")


def test_the_manual_lists_every_column():
    manual = MANUAL.read_text()
    for name, schema in SCHEMAS.items():
        section = manual.partition(f"## `system.{name}`")[2].partition("\n## ")[0]
        cells = "".join(re.findall(r"^\|(.*?)\|", section, re.MULTILINE))
        assert re.findall(r"`(\w+)`", cells) == schema.names


def test_the_command_shows_a_stale_table_and_a_lost_worker(users, cluster, secrets, tmp_path):
    root = users[0]
    (tmp_path / "a.csv").write_text("name,n\nann,1\n")
    root.add_table("frozen", tmp_path, pinned=True, samples=False)
    root.upload("terms", pa.table({"n": [1]}))
    (tmp_path / "a.csv").write_text("name,n\nbob,22\n")
    cluster.nodes[2].kill()
    eventually(lambda: by(root.system("workers"), "name")["worker-1"]["state"] == "absent")
    eventually(lambda: by(root.system("tables"), "name")["frozen"]["freshness"] == "stale")
    token = tokens.issue(tokens.read_key(secrets), "root", True, 1)
    env = {"FORESUM_URL": cluster.url, "FORESUM_TOKEN": token, "COLUMNS": "300"}
    said = CliRunner(env=env).invoke(main, ["system", "--ca", str(secrets / "ca.pem")]).output
    for line in (
        r"frozen .* yes +stale .* none +.*a\.csv",
        r"terms .* uploaded",
        r"events +rollups .* kB .* 100% +2 +50%",
        r"worker-0 +connected +unthrottled",
        r"worker-1 +absent",
    ):
        assert re.search(f"^{line}", said, re.MULTILINE), said
