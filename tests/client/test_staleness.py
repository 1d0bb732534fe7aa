"""A stale answer says so on every interface, and a fresh one does not."""

import subprocess
import sys
import warnings
from contextlib import suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3

import foresum
from foresum import dbapi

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
        (job := db.submit(SQL)).result()
    return job


@pytest.mark.parametrize("format", ["arrow", "parquet", "csv", "json"])
def test_a_download(shared_cluster, job, is_stale, format):
    url = f"{shared_cluster.url}/v1/jobs/{job.id}/snapshots/newest/rows?format={format}"
    assert urllib3.request("GET", url).headers.getlist("Foresum-Stale") == ["true"] * is_stale


def test_the_command(shared_cluster, job, is_stale, tmp_path):
    for words in (["query", SQL, "-o", tmp_path / "out.csv"], ["jobs", "show", job.id]):
        words = [sys.executable, "-m", "foresum", *words, "--url", shared_cluster.url]
        done = subprocess.run(words, capture_output=True, text=True, check=True)
        assert ("may differ" in done.stderr) == is_stale


@pytest.mark.parametrize("prepare", [False, True])
def test_postgres(shared_cluster, is_stale, prepare):
    said = []
    with psycopg.connect(shared_cluster.postgres_url) as pg:
        pg.add_notice_handler(lambda notice: said.append(notice.message_primary))
        for _ in range(2):
            pg.execute(SQL, prepare=prepare)
    assert ["may differ" in each for each in said] == [True, True] * is_stale


def test_the_dbapi(shared_cluster, is_stale):
    with warnings.catch_warnings(record=True) as said, dbapi.connect(shared_cluster.url) as own:
        warnings.simplefilter("always")
        own.cursor().execute(SQL)
    assert any("may differ" in str(each.message) for each in said) == is_stale
