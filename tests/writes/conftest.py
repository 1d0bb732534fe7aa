import psycopg
import pytest

import foresum
from foresum.model.config import Limits


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    """A lookup may have 1 MB, so a small result stands for a large one."""
    limits = Limits(lookup_mb=1, result_mb=8, kept_files_hours=0.0005)
    outputs = [tmp_path_factory.mktemp("outputs")]
    with foresum.LocalCluster(workers=2, planners=1, limits=limits, outputs=outputs) as up:
        yield up


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url, "ann") as db:
        yield db
        for table in db.tables():
            if table.info.owner == "ann":
                table.drop()


@pytest.fixture
def pg(cluster, db):
    with psycopg.connect(cluster.postgres_url, user="ann", autocommit=True) as connection:
        yield connection
