"""Writes a release's fixture of views and tables that were made over Postgres.

PYTHONPATH=RELEASE/src python -m tests.upgrade.make_postgres tests/upgrade/postgres-5.tar.xz
"""

import psycopg

import foresum
from tests.upgrade.make import make

TABLE = """CREATE TABLE t AS SELECT i::int AS i, n::numeric(10, 2) AS n, f::float8 AS f
FROM (VALUES (0, 1.05, 2.5), (1, 0, 0)) v (i, n, f)"""
WRONG = {
    "united": "VIEW united AS SELECT sum(n) AS x FROM u UNION ALL SELECT sum(i)::numeric FROM u",
    "chosen": "VIEW chosen AS SELECT CASE WHEN true THEN sum(n) ELSE sum(i)::numeric END FROM u",
    "floated": "VIEW floated AS SELECT f::numeric AS x FROM u",
    "mean": "TABLE mean AS SELECT avg(i) AS x FROM u",
    "total": "TABLE total AS SELECT sum(i) AS x FROM u",
}
RIGHT = {
    "plain": "VIEW plain AS SELECT i, sum(n) AS x FROM u GROUP BY 1",
    "counted": "TABLE counted AS SELECT count(*) AS x FROM u",
}


def main():
    cluster = foresum.LocalCluster("one", workers=1, planners=1)
    with cluster, psycopg.connect(cluster.postgres_url, autocommit=True) as pg:
        pg.execute(TABLE)
        with foresum.connect(cluster.url) as db:
            db.upload("u", db.submit("FROM t").result())
        for statement in (WRONG | RIGHT).values():
            pg.execute(f"CREATE {statement}")


if __name__ == "__main__":
    make(main)
