"""A cluster on which the ad log and a second table are both too large to be lookups."""

import os
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest

import foresum
from foresum.bench.adlog import AdLog
from foresum.model.config import Limits
from tests.sql.messy import difference

REGIONS = pa.table({"region": ["na", "eu", "nowhere"], "tags": [["a", "b"], [], ["c"]]})


@pytest.fixture(scope="session")
def folders(ad_log, tmp_path_factory):
    older, small = tmp_path_factory.mktemp("older"), tmp_path_factory.mktemp("small")
    for number in range(6):
        AdLog(chunks=6, rows=20_000, seed=2).write(older, number)
    AdLog(chunks=1, rows=300, seed=3).write(small, 0)
    return {"events": ad_log, "older": older, "small": small}


@pytest.fixture(scope="session")
def gate_folder(tmp_path_factory):
    return tmp_path_factory.mktemp("gate")


@pytest.fixture(scope="session")
def outputs(tmp_path_factory):
    return tmp_path_factory.mktemp("outputs")


@pytest.fixture(scope="session")
def cluster(folders, gate_folder, outputs):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).with_name("gated")), prepend=os.pathsep)
        patch.setenv("GATE", str(gate_folder))
        options = {"planners": 1, "gateways": 1, "limits": Limits(lookup_mb=2)}
        cluster = foresum.LocalCluster(None, 3, 2, outputs=[str(outputs)], **options)
    with cluster:
        with foresum.connect(cluster.url) as db:
            added = [db.add_table(n, at, seed=1, rollups=False) for n, at in folders.items()]
            db.upload("regions", REGIONS, private=False)
            for table in added:
                table.wait()
        yield cluster


@pytest.fixture
def hold(gate_folder):
    """Holds up the scans of just these stages, of any job."""

    def hold(*stages):
        for path in gate_folder.iterdir():
            path.unlink()
        for stage in stages:
            (gate_folder / str(stage)).touch()

    yield hold
    hold()


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as connection:
        yield connection


@pytest.fixture(scope="session")
def duck(folders):
    duck = duckdb.connect(config={"threads": 1})
    duck.execute("SET TimeZone = 'UTC'")
    for name, folder in folders.items():
        duck.execute(f"CREATE TABLE {name} AS FROM '{folder}/*.parquet'")
    duck.register("regions", REGIONS)
    return duck


@pytest.fixture
def check(db, duck):
    """Gives the query's job, once its exact answer has been found equal to DuckDB's."""

    def check(sql, **options):
        job = db.submit(sql, **options)
        truth = duck.sql(sql, params=options.get("params")).to_arrow_table()
        is_ordered = "ORDER BY" in sql.rpartition(")")[2]
        assert not difference(job.result(120), truth, is_ordered)
        return job

    return check
