"""What lies beyond a purge: logs, the audit log, the files of a COPY, and files it never had."""

import logging
import shutil
import sys
from pathlib import Path

import pyarrow as pa
import pytest

import foresum
from faults.decoding import files_with
from foresum.cluster import operate
from foresum.coordinator.audit import records
from foresum.model.catalog.access import Caller
from foresum.model.config import Audit
from foresum.model.errors import ChunkError, Unavailable
from foresum.model.messages import service
from foresum.system import JsonLines
from foresum.unquoting import unquoted
from tests.durability.test_restoring import patient, started
from tests.purge.test_leftovers import purge, put
from tests.tables.deleting import Delta
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")


@pytest.fixture(scope="module")
def out(tmp_path_factory):
    return tmp_path_factory.mktemp("out")


@pytest.fixture(scope="module")
def cluster(out):
    with started(workers=1, outputs=[str(out)]) as (cluster, _):
        yield cluster


@pytest.fixture
def db(cluster):
    with patient(cluster) as db:
        yield db


def test_a_log_quotes_no_value():
    value = "zoe"
    try:
        try:
            int(value)
        except ValueError as cause:
            raise ChunkError(f"cannot read a.csv: {cause}") from cause
    except ChunkError as error:
        args = f"t/who={value} b/a.csv", error, Unavailable("w1 is down")
        fields = {"msg": "%s: %r, %s", "args": args, "exc_info": sys.exc_info()}
        unheard = {"name": "asyncio", "msg": f"never retrieved\nfuture: {error!r}"}
    lines = (logging.makeLogRecord(each | {"levelname": "E"}) for each in (fields, unheard))
    text = "".join(map(JsonLines("c0").format, lines))
    assert value not in text
    assert all(word in text for word in ("who=?/a.csv", "ValueError", "int(value)", "w1 is down"))


@pytest.mark.parametrize(
    "argument, logged",
    [
        ("/t/who=zoe b", "/t/who=?"),
        ("cannot list who=zoe/n=1/a.csv", "cannot list who=?/n=?/a.csv"),
        (Path("/t/who=zoe/a.csv"), "/t/who=?/a.csv"),
        (["t/who=zoe/a.csv"], "['t/who=?/a.csv']"),
        ("copies=2 of t/a.csv", "copies=2 of t/a.csv"),
    ],
)
def test_a_logged_path_has_no_value(argument, logged):
    assert unquoted(argument) == logged


@pytest.mark.parametrize(
    "cause, logged", [(ChunkError("zoe is no INT"), "ChunkError"), (Unavailable("w1"), "w1")]
)
def test_a_wrapped_error_is_logged_as_it_would_be_alone(cause, logged):
    (error := Unavailable(f"no pack: {cause}")).__cause__ = cause
    assert unquoted(error) == f"no pack: {logged}"


def test_the_audit_log_has_what_a_refresh_waived(db, tmp_path):
    table = db.add_table("waived", put(tmp_path / "a.parquet", ["a"]), accept_erased=True)
    table.refresh(forget_absent=True, accept_erased=True)
    sql = "SELECT detail FROM system.audit WHERE tables = ['waived'] ORDER BY time"
    added, refreshed = db.submit(sql).result(60)["detail"].to_pylist()
    assert '"accept_erased":true' in added
    assert refreshed == '{"forget_absent":true,"accept_erased":true}'


def test_the_audit_log_has_no_value_of_a_partition():
    ask = service.RefreshTable(
        Caller("root", True, True), "t", "call", 0, 0, False, remove="u=zoe/n=a b/*"
    )
    assert records.of_ask(ask).detail == '{"remove":"u=?/n=?/*"}'


def test_erased_rows_do_not_come_back_in_another_order(db, tmp_path):
    (tmp_path / "a.csv").write_text("email,n\nzoe,1\nann,2\n")
    db.add_table("reordered", tmp_path, samples=False).drop()
    (tmp_path / "a.csv").write_text("email,n\nann,2\n")
    purge(db, "reordered")
    (tmp_path / "b.csv").write_text("email,n\nann,2\nzoe,1\n")
    assert db.add_table("reordered", tmp_path, samples=False).info.rows == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it is not told which rows went")
def test_erased_rows_come_back_among_others(db, tmp_path):
    (tmp_path / "a.csv").write_text("email,n\nzoe,1\nann,2\n")
    db.add_table("sorted", tmp_path, samples=False).drop()
    (tmp_path / "a.csv").write_text("email,n\nann,2\n")
    purge(db, "sorted")
    (tmp_path / "b.csv").write_text("email,n\nbo,3\nzoe,1\n")
    assert db.add_table("sorted", tmp_path, samples=False).info.rows == 2


def test_the_files_of_a_deleted_copy_are_named(db, tmp_path, out):
    db.add_table("copied", put(tmp_path / "a.parquet", ["zoe"]), samples=False)
    (job := db.submit(f"COPY (FROM copied) TO '{out}/copied'")).result(60)
    job.delete()
    db.submit(f"COPY (SELECT 1 AS n) TO '{out}/other'").result(60)
    for _ in range(2):
        info = purge(db, "copied")
        assert info.written_results == (f"{out}/copied",) and not info.is_clean
    (out / "copied").rename(tmp_path / "kept")
    eventually(lambda: db.last_purge("copied").is_clean)
    assert purge(db, "copied").is_clean


def test_outputs_are_named_after_their_jobs_and_audit_records_have_gone(tmp_path):
    (out := tmp_path / "out").mkdir()
    with started(workers=1, outputs=[str(out)], audit=Audit(days=1 / 86400)) as (_, db):
        db.add_table("aged", put(tmp_path / "a.parquet", ["zoe"]), samples=False)
        db.query("CREATE TABLE made AS FROM aged")
        for name in "aged", "made":
            db.query(f"COPY {name} TO '{out}/{name}'")
        db.table("made").drop()
        for job in db.jobs():
            db.job(job.id).delete()
        eventually(lambda: not len(db.audit(action="query")))
        assert not len(db.audit(action=records.OUTPUT))
        assert purge(db, "aged").written_results == (f"{out}/aged", f"{out}/made")
        shutil.rmtree(out / "aged")
        shutil.rmtree(out / "made")
        eventually(lambda: db.last_purge("aged").is_clean)


def test_an_output_is_named_while_its_volume_is_away(db, tmp_path, out):
    db.add_table("away", put(tmp_path / "a.parquet", ["zoe"]), samples=False)
    db.query(f"COPY away TO '{out}/away'")
    out.rename(tmp_path / "volume")
    out.mkdir()
    try:
        assert purge(db, "away").written_results == (f"{out}/away",)
    finally:
        (tmp_path / "volume").replace(out)
    shutil.rmtree(out / "away")
    eventually(lambda: db.last_purge("away").is_clean)


def test_an_output_that_is_written_again_no_longer_counts(db, tmp_path, out):
    db.add_table("daily", put(tmp_path / "a.parquet", ["zoe"]), samples=False)
    db.query(copy := f"COPY (FROM daily) TO '{out}/daily'")
    db.query("CREATE TABLE of_daily AS FROM daily")
    db.query(f"COPY (FROM of_daily) TO '{out}/of_daily'")
    put(tmp_path / "a.parquet", ["ann"])
    assert purge(db, "daily").written_results == (f"{out}/daily", f"{out}/of_daily")
    db.table("of_daily").drop()
    assert purge(db, "of_daily").written_results == (f"{out}/of_daily",)
    shutil.rmtree(out / "daily")
    db.query(copy)
    eventually(lambda: f"{out}/daily" not in db.last_purge("daily").written_results)
    assert db.last_purge("daily").made_tables == ("of_daily",)
    shutil.rmtree(out / "of_daily")
    eventually(lambda: db.last_purge("daily").is_clean)
    assert purge(db, "daily").written_results == (f"{out}/daily",)


@pytest.mark.parametrize(
    "success", [None, "", '{"token":"f","moves":0,"files":1,"rows":1,"size":1}']
)
def test_a_copy_that_wrote_nothing_hides_no_output(db, tmp_path, out, success):
    """The output is moved aside, as if its job were still running when the second is accepted.

    Its `_SUCCESS` may be gone, or have a token that no record has, as under 0.4.0.
    """
    db.add_table("winner", put(tmp_path / "a.parquet", ["zoe"]), replace=True)
    db.add_table("loser", put(tmp_path / "b.parquet", ["ann"]), replace=True)
    db.query(f"COPY winner TO '{out}/raced'")
    if success is not None:
        (out / "raced/_SUCCESS").unlink()
    if success:
        (out / "raced/_SUCCESS").write_text(success)
    (out / "raced").rename(tmp_path / "aside")
    with pytest.raises(foresum.Error, match="ann"):
        db.query(f"COPY (SELECT email::INT AS n FROM loser) TO '{out}/raced'")
    (tmp_path / "aside").rename(out / "raced")
    assert purge(db, "winner").written_results == (f"{out}/raced",)
    shutil.rmtree(out / "raced")
    db.query(f"COPY loser TO '{out}/raced'")
    eventually(lambda: db.last_purge("winner").is_clean)
    shutil.rmtree(out / "raced")


def test_a_copy_of_other_jobs_sql_is_named(db, tmp_path, out):
    db.add_table("quoted", put(tmp_path / "a.parquet", ["zoe"]), samples=False)
    db.query("FROM quoted WHERE email = 'zoe'")
    db.query(f"COPY (SELECT sql FROM system.jobs) TO '{out}/sql'")
    assert purge(db, "quoted").written_results == (f"{out}/sql",)
    shutil.rmtree(out / "sql")
    eventually(lambda: db.last_purge("quoted").is_clean)


def test_a_purge_takes_values_that_pass_for_names_from_the_audit_log(cluster, db, tmp_path, out):
    db.add_table("worded", put(tmp_path / "a.parquet", ["zzzoe"]), samples=False, private=True)
    db.upload("apart", {"pay": [1]})
    db.query(f"COPY apart TO '{out}/apart'")
    shutil.rmtree(out / "apart")
    db.query("PIVOT worded ON email IN (zzzoe) USING count(*)")
    db.query(f"COPY (SELECT max(email)::TEXT AS zzzoe FROM worded) TO '{out}/for-zzzoe'")
    with foresum.connect(cluster.url, user="eve") as eve, pytest.raises(foresum.Denied):
        eve.submit("FROM worded WHERE email IN (zzzoe, Max) ORDER BY 1 LIMIT 5")
    put(tmp_path / "a.parquet", ["ann"])
    assert not purge(db, "worded").is_clean
    assert "for-zzzoe" in str(db.submit("FROM system.audit").result(60).to_pydict())
    shutil.rmtree(out / "for-zzzoe")
    eventually(lambda: db.last_purge("worded").is_clean)
    assert files_with("zzzoe", cluster.folder) == []
    refused, copied, pivoted = db.audit(table="worded", action="query").to_pylist()
    assert refused["sql"] == "FROM worded WHERE email IN (?, ?) ORDER BY 1 LIMIT 5"
    assert copied["sql"] == "COPY (SELECT max(email)::TEXT AS ? FROM worded) TO ?"
    assert pivoted["sql"] == "PIVOT worded ON email IN (?) USING count(*)"
    assert copied["detail"] == f"{out}/?"
    assert db.audit(table="apart", action="query")["detail"].to_pylist() == [f"{out}/apart"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a record must say what it is about")
def test_a_value_that_named_a_table_leaves_the_audit_log(db):
    db.upload("yyyvonne", {"n": [1]}).drop()
    purge(db, "yyyvonne")
    assert "yyyvonne" not in str(db.audit().to_pydict())


def test_a_dropped_lake_is_purged_once_its_deletions_can_be_read(db, tmp_path):
    rows = pa.table({"email": ["ann", "zoe"]})
    (lake := Delta(tmp_path / "lake", rows.schema, "name")).append(rows)
    db.add_table("lake", lake.source, samples=False).drop()
    lake.delete({0: [1]})
    (vector,) = lake.source.glob("*.bin")
    vector.rename(away := tmp_path / "away")
    with pytest.raises(foresum.TableError, match=f"{vector.name}, which is missing"):
        purge(db, "lake")
    away.rename(vector)
    assert purge(db, "lake").is_clean


def test_a_restored_copy_writes_nothing(cluster, db, tmp_path, out):
    worker = cluster.nodes[-1]
    put(worker.folder / "chunks/held/a.parquet", ["zoe"])
    db.add_table("held", "workers:held", samples=False)
    cluster.add_worker(), worker.kill()
    eventually(lambda: [each.name != worker.name for each in db.pool().workers] == [True])
    job = db.submit(f"COPY (SELECT max(email) AS m FROM held) TO '{out}/held'", allow_stale=True)
    operate.backup(cluster.config, tmp_path / "backup.tar")
    assert job.refresh().state == "running"
    with started(workers=1, outputs=[str(out)]) as (second, _), patient(second) as other:
        operate.restore(second.config, tmp_path / "backup.tar")
        with pytest.raises(foresum.Error, match="does not go on after a restore"):
            other.job(job.id).result(30)
    assert not list(Path(out).glob(".foresum-*/**/*.parquet"))
