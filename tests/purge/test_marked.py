"""One marked value goes through every feature, a restore and a purge with a worker away."""

import shutil
import sqlite3
from contextlib import closing, suppress
from io import BytesIO

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from benchmarks.rig import seaweed
from faults.decoding import files_with, holds
from foresum.cluster import certificates, operate
from foresum.coordinator import prefixes
from foresum.model.catalog import information, system
from foresum.worker import folder
from tests.access.conftest import Secured
from tests.purge.test_leftovers import is_over, purge, stop
from tests.tables.deleting import Delta, Iceberg
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
MARK = "zzmarked"
USES = (
    f"SELECT sum(n) FROM people WHERE who = '{MARK}'",
    f"EXPLAIN FROM people WHERE who = '{MARK}'",
    f"WITH unused AS (FROM people WHERE who = '{MARK}') SELECT 1",
    "SELECT who, rank() OVER (ORDER BY a.n) FROM people a JOIN people b USING (who)",
    "SUMMARIZE people",
    "SELECT sum(IF(n = 0, who, '1')::INT) FROM people",
    "CREATE TABLE made AS PIVOT people ON who USING sum(n)",
    "CREATE VIEW wide AS FROM made",
    f"SELECT {MARK} FROM made",
    f"PIVOT people ON who IN ({MARK}) USING sum(n)",
    "FROM information_schema.columns",
    "SELECT sql FROM system.jobs",
)
MISTYPED = f"SELECT sum(n) FROM people WHERE who IN ('O'Brien', '{MARK}')"
SOURCES = "people", "lake", "berg", "bucket"


@pytest.fixture
def objects(request, tmp_path, monkeypatch):
    """Gives a source, in a folder or in S3, and a function that writes its one file."""

    def parquet(names):
        pq.write_table(pa.table({"who": names, "n": range(len(names))}), file := BytesIO())
        return file.getvalue()

    (place := tmp_path / "objects").mkdir()
    if request.param == "folder":
        yield place, lambda *names: (place / "a.parquet").write_bytes(parquet(names))
        return
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS is not installed")
    with seaweed.seaweed(place) as (port, store):
        monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in seaweed.environment(port).items():
            monkeypatch.setenv(name, value)
        url = "s3://logs/people"
        yield url, lambda *names: seaweed.put(store, f"{url}/a.parquet", parquet(names))


def write(worker, *names):
    (path := worker.folder / f"chunks/people/{worker.name}.parquet").parent.mkdir(0o755, True, True)
    pq.write_table(pa.table({"who": names, "n": range(len(names))}), path)


def replies(secured, token, jobs):
    """All that a user can get."""
    paths = ["jobs", "tables", "audit", "tables/people/purge"]
    paths += [f"tables/{t}{end}" for t in (*SOURCES, "wide", "made") for end in ("", "/columns")]
    ends = "", "/plan", "/log", "/snapshots/newest", "/snapshots/newest/rows?format=json"
    paths += [f"jobs/{job}{end}" for job in jobs for end in ends]
    said = [secured.http(token, "GET", f"/v1/{path}").data for path in paths]
    tables = [
        *SOURCES,
        "wide",
        "made",
        "asked",
        "system.audit",
        *(f"system.{n}" for n in system.SCHEMAS),
    ]
    with secured.connect(token) as db:
        for table in *tables, *(f"information_schema.{name}" for name in information.COLUMNS):
            try:
                said.append(db.submit(f"FROM {table}", allow_stale=True).result(60).to_pydict())
            except (foresum.Denied, foresum.NotFound, foresum.QueryError) as error:
                said.append(error)
    with secured.pg(token) as pg:
        for table in *tables, "pg_attribute", "pg_class", "pg_views":
            try:
                said.append(pg.execute(f"SELECT * FROM {table}").fetchall())
            except psycopg.Error as error:
                said.append(error)
                pg.rollback()
    return str(said)


@pytest.mark.parametrize("size, objects", [(1, "folder"), (3, "s3")], indirect=["objects"])
def test_no_other_user_gets_it_and_a_clean_purge_leaves_it_nowhere(tmp_path, size, objects):
    certificates.make(secrets := tmp_path / "secrets", ["127.0.0.1"], days=1)
    options = {"planners": 1, "gateways": 1, "certificates": secrets / "127.0.0.1"}
    (out := tmp_path / "out").mkdir()
    with foresum.LocalCluster(None, size, 2, outputs=[str(out)], **options) as cluster:
        secured, (*coordinators, away, other) = Secured(cluster, secrets), cluster.nodes
        root, eve = secured.root, secured.token("eve")
        write(away, MARK, "ann"), write(other, "bob")
        root.add_table("people", "workers:people", private=True, copies=2).wait()
        root.grant("people", "eve", columns=["n"])
        eventually(lambda: root.system("tables")[0]["short_files"] == 0)
        rows, (source, rewrite) = pa.table({"who": ["ann", MARK], "n": [0, 1]}), objects
        (lake := Delta(tmp_path / "lake", rows.schema, "name")).append(rows)
        (berg := Iceberg(tmp_path / "berg", rows.schema, "parquet")).append(rows)
        rewrite("ann", MARK)
        for name, place in ("lake", lake.source), ("berg", berg.source), ("bucket", source):
            root.add_table(name, place, private=True).wait()
            root.grant(name, "eve", columns=["n"])
            for sql in USES[0], *USES[3:5]:
                root.submit(sql.replace("people", name)).result(60)
        for sql in USES:
            with suppress(*[foresum.Error] * ("::INT" in sql)):
                root.submit(sql).result(60)
        root.grant("made", "dee", without=["bob"])
        root.grant("people", "dee", columns=["n"])
        with secured.connect(secured.token("dee")) as dee:
            dee.submit("CREATE VIEW dees AS SELECT ann FROM made").result(60)
            with pytest.raises(foresum.QueryError):
                dee.submit(MISTYPED)
        root.submit(f"COPY (FROM people) TO '{out}/{MARK}' (PARTITION_BY (who))").result(60)
        with pytest.raises(foresum.Error, match=MARK):
            root.submit(
                f"COPY (SELECT IF(who > 'z', who, '1')::INT AS n FROM people) TO '{out}/none'"
            ).result(60)
        root.upload("asked", {"who": [MARK]}, private=True)
        root.submit("FROM people JOIN asked USING (who)").result(60)
        with secured.pg(secured.root_token) as pg, pg.transaction(force_rollback=True):
            pg.execute("CREATE TABLE draft AS SELECT who FROM people")
            assert (MARK,) in pg.execute("SELECT who FROM draft").fetchall()
        root.submit("FROM asked").result(60)
        with secured.pg(secured.root_token) as pg, pg.transaction():
            pg.execute("DROP TABLE asked")
            pg.execute("CREATE TABLE asked AS SELECT 'nobody' AS who")
        root.grant("asked", "eve")
        jobs = [job.id for job in root.jobs()]
        assert MARK not in replies(secured, eve, jobs)

        operate.backup(cluster.config, backup := tmp_path / "backup.tar")
        for node in coordinators:
            node.kill()
            node.folder.rename(tmp_path / f"lost-{node.name}")
        for node in coordinators:
            node.start()
        cluster.wait()
        operate.restore(cluster.config, backup)
        assert MARK in replies(secured, secured.root_token, jobs)
        assert MARK not in replies(secured, eve, jobs)

        stop(root, away)
        write(away, "ann")
        info = purge(root, "people")
        assert info.made_tables == ("made",) and f"{out}/{MARK}" in info.written_results
        shutil.rmtree(out / MARK)
        lake.delete({0: [1]}), berg.delete({0: [1]}), rewrite("ann")
        root.table("asked").drop()
        if size == 1:
            root.table("made").drop()
        else:
            root.submit("CREATE OR REPLACE TABLE made AS SELECT 1 AS ann").result(60)
        for name in (others := ("lake", "berg", "bucket", "made", "asked")):
            root._transport.write("POST", f"/v1/tables/{name}/purge")
        eventually(lambda: not any(root.last_purge(name).working for name in others))
        away.start()
        eventually(lambda: all(is_over(root, name) for name in ("people", *others)))
        assert [info for info in map(root.last_purge, SOURCES) if not info.is_clean] == []
        assert MARK not in replies(secured, secured.root_token, jobs)
        assert files_with(MARK, cluster.folder) == [] and list(out.iterdir()) == []
        operate.backup(cluster.config, backup)
        assert not holds(backup.read_bytes(), MARK.encode())

        if size == 1:
            listed = prefixes.KEPT + prefixes.MERGED + prefixes.NEEDLESS
            with closing(sqlite3.connect(coordinators[0].folder / "ledger.sqlite")) as ledger:
                keys = [key for (key,) in ledger.execute("SELECT key FROM records")]
            assert [key for key in keys if not key.startswith(listed)] == []
        folders = [{p.name for p in node.folder.iterdir() if p.is_dir()} for node in cluster.nodes]
        known = {"blobs", "spill", *["etcd"] * (size > 1)}
        assert {name.partition("-")[0] for own in folders[:size] for name in own} <= known
        assert folders[-2] | folders[-1] <= {"chunks", *folder.OWN}
