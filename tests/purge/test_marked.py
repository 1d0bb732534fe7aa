"""One marked value goes through every feature, a restore and a purge with a worker away."""

import shutil
import sqlite3
from contextlib import closing, suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from faults.decoding import files_with, holds
from foresum.cluster import certificates, operate
from foresum.coordinator import prefixes
from foresum.model.catalog import information, system
from foresum.worker import folder
from tests.access.conftest import Secured
from tests.purge.test_leftovers import is_over, purge, stop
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
    "FROM information_schema.columns",
    "SELECT sql FROM system.jobs",
)


def write(worker, *names):
    (path := worker.folder / f"chunks/people/{worker.name}.parquet").parent.mkdir(0o755, True, True)
    pq.write_table(pa.table({"who": names, "n": range(len(names))}), path)


def replies(secured, token, jobs):
    """All that a user can get."""
    paths = ["jobs", "tables", "audit", "tables/people/purge"]
    paths += [f"tables/{t}{end}" for t in ("people", "wide", "made") for end in ("", "/columns")]
    ends = "", "/plan", "/log", "/snapshots/newest", "/snapshots/newest/rows?format=json"
    paths += [f"jobs/{job}{end}" for job in jobs for end in ends]
    said = [secured.http(token, "GET", f"/v1/{path}").data for path in paths]
    tables = [
        "people",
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


def test_no_other_user_gets_it_and_a_clean_purge_leaves_it_nowhere(tmp_path):
    certificates.make(secrets := tmp_path / "secrets", ["127.0.0.1"], days=1)
    options = {"planners": 1, "gateways": 1, "certificates": secrets / "127.0.0.1"}
    (out := tmp_path / "out").mkdir()
    with foresum.LocalCluster(None, 1, 2, outputs=[str(out)], **options) as cluster:
        secured, (coordinator, away, other) = Secured(cluster, secrets), cluster.nodes
        root, eve = secured.root, secured.token("eve")
        write(away, MARK, "ann"), write(other, "bob")
        root.add_table("people", "workers:people", private=True, copies=2).wait()
        root.grant("people", "eve", columns=["n"])
        eventually(lambda: root.system("tables")[0]["short_files"] == 0)
        for sql in USES:
            with suppress(*[foresum.Error] * ("::INT" in sql)):
                root.submit(sql).result(60)
        root.submit(f"COPY (FROM people) TO '{out}/all' (PARTITION_BY (who))").result(60)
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
        coordinator.kill()
        coordinator.folder.rename(tmp_path / "lost")
        coordinator.start(), cluster.wait()
        operate.restore(cluster.config, backup)
        assert MARK in replies(secured, secured.root_token, jobs)
        assert MARK not in replies(secured, eve, jobs)

        stop(root, away)
        write(away, "ann")
        info = purge(root, "people")
        assert info.made_tables == ("made",) and f"{out}/all" in info.written_results
        shutil.rmtree(out / "all")
        for name in "made", "asked":
            root.table(name).drop()
            purge(root, name)
        away.start()
        eventually(lambda: all(is_over(root, name) for name in ("people", "made", "asked")))
        assert root.last_purge("people").is_clean
        assert MARK not in replies(secured, secured.root_token, jobs)
        assert files_with(MARK, cluster.folder) == [] and list(out.iterdir()) == []
        operate.backup(cluster.config, backup)
        assert not holds(backup.read_bytes(), MARK.encode())

        listed = prefixes.KEPT + prefixes.MERGED + prefixes.NEEDLESS
        with closing(sqlite3.connect(coordinator.folder / "ledger.sqlite")) as ledger:
            keys = [key for (key,) in ledger.execute("SELECT key FROM records")]
        assert [key for key in keys if not key.startswith(listed)] == []
        folders = [{p.name for p in node.folder.iterdir() if p.is_dir()} for node in cluster.nodes]
        assert {name.partition("-")[0] for name in folders[0]} <= {"blobs", "spill"}
        assert folders[1] | folders[2] <= {"chunks", *folder.OWN}
