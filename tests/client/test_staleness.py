"""Where its mark cannot be seen, a stale answer is an error unless the caller asked for it."""

import subprocess
import sys
import warnings
from contextlib import nullcontext, suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3

import foresum
from foresum import dbapi

pytestmark = pytest.mark.filterwarnings("ignore:job .* may differ")

SQL = "SELECT sum(x) FROM aging"


@pytest.fixture(scope="module", params=["fresh", "stale"])
def is_stale(request, shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("aging")
    pq.write_table(pa.table({"x": [1]}), folder / "0.parquet")
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("aging", folder, samples=False)
        if request.param == "stale":
            (folder / "torn.parquet").write_bytes(b"PAR1")
            with suppress(foresum.TableError):
                table.refresh()
        yield request.param == "stale"
        table.drop()


@pytest.fixture
def job(db, is_stale):
    with warnings.catch_warnings(action="ignore"):
        (job := db.submit(SQL)).wait_exact()
    return job


def refused_if(is_stale, kind=foresum.Stale):
    return pytest.raises(kind, match=r"stale.*torn.*allow_stale") if is_stale else nullcontext()


def test_python(db, job, is_stale):
    for rows in job.result, job.to_pandas, lambda **more: db.query(SQL, **more).to_pandas():
        assert len(rows(allow_stale=True)) == 1
        with refused_if(is_stale):
            rows()
    assert len(db.submit(SQL, allow_stale=True).result()) == 1
    assert bool(job.wait_exact().stale) == is_stale


def test_a_made_table(db, is_stale):
    with refused_if(is_stale, foresum.JobStopped):
        db.submit(f"CREATE TABLE aged AS {SQL}").wait_exact()
    assert ("aged" in [table.name for table in db.tables()]) != is_stale
    db.submit(f"CREATE OR REPLACE TABLE aged AS {SQL}", allow_stale=True).result()
    db.table("aged").drop()


def test_a_download(shared_cluster, job, is_stale):
    url = f"{shared_cluster.url}/v1/jobs/{job.id}/snapshots/newest/rows?format=csv"
    assert urllib3.request("GET", url).status == (409 if is_stale else 200)
    reply = urllib3.request("GET", f"{url}&allow_stale=true")
    assert (reply.status, reply.headers.getlist("Foresum-Stale")) == (200, ["true"] * is_stale)


def test_the_command(shared_cluster, job, is_stale, tmp_path):
    def run(*words):
        words = [sys.executable, "-m", "foresum", *words, "--url", shared_cluster.url]
        done = subprocess.run(words, capture_output=True, text=True)
        assert ("may differ" in done.stderr) == is_stale
        return done.returncode

    out = tmp_path / "out.csv"
    assert run("query", SQL, "-o", out) == run("jobs", "show", job.id) == is_stale != out.exists()
    assert run("query", SQL, "-o", out, "--allow-stale") == 0 and out.exists()


@pytest.mark.parametrize("prepare", [False, True])
def test_postgres(shared_cluster, is_stale, prepare):
    said = []
    with psycopg.connect(shared_cluster.postgres_url, autocommit=True) as pg:
        pg.add_notice_handler(lambda notice: said.append(notice.message_primary))
        with refused_if(is_stale, psycopg.errors.ObjectNotInPrerequisiteState):
            pg.execute(SQL, prepare=prepare)
        pg.execute("SET foresum.allow_stale = on")
        assert pg.execute(SQL, prepare=prepare).fetchall() == [(1,)]
    assert ["may differ" in each for each in said] == [True] * is_stale


def test_the_dbapi(shared_cluster, is_stale):
    with dbapi.connect(shared_cluster.url) as own, refused_if(is_stale, dbapi.DataError):
        own.cursor().execute(SQL)
    with dbapi.connect(shared_cluster.url, allow_stale=True) as own:
        assert own.cursor().execute(SQL).fetchall() == [(1,)]
