"""What a release made over Postgres. `make_postgres.py` has the fixture."""

import psycopg
import pytest

import foresum
from tests.upgrade.make_postgres import RIGHT, WRONG


@pytest.mark.parametrize("release", ["postgres-5"], indirect=True)
def test_what_may_be_wrong_is_named_to_its_readers_until_it_is_made_again():
    cluster, told = foresum.LocalCluster("one", workers=1, planners=1), []
    with cluster, psycopg.connect(cluster.postgres_url, autocommit=True) as pg:
        pg.add_notice_handler(lambda notice: told.append(notice.message_primary))

        def named(sql):
            told.clear()
            pg.execute(sql)
            return [each.split(".")[0].split()[-1] for each in told if "earlier release" in each]

        assert named("CREATE VIEW above AS FROM united") == named("FROM above") == ["united"]
        assert named("CREATE TABLE copied AS FROM mean") == ["mean"]
        for name in "u", *RIGHT:
            assert named(f"FROM {name}") == []
        for name, statement in WRONG.items():
            assert named(f"FROM {name}") == [name]
            pg.execute(f"CREATE OR REPLACE {statement}")
            assert named(f"FROM {name}") == []
        assert float(pg.execute("SELECT max(x) FROM above").fetchone()[0]) == 1.05
