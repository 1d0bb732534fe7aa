"""With default settings, a query runs on both sides of each size at which its route changes."""

import duckdb
import pytest

import foresum
from benchmarks.queries.sizes import MARGIN, edges, verdicts

ROWS = 2_100_000
QUERIES = {
    "by user": "SELECT n, count(*) FROM (SELECT count(*) n FROM swept GROUP BY who) GROUP BY n",
    "not in": """SELECT count(*) FROM swept
        WHERE who NOT IN (SELECT who FROM swept WHERE step = 0)""",
    "intersect": """SELECT count(*) FROM (SELECT who FROM swept WHERE step = 1
        INTERSECT SELECT who FROM swept WHERE step = 2)""",
    "left join": "SELECT step, count(paid) FROM swept LEFT JOIN swept_sales USING (id) GROUP BY 1",
    "median": "SELECT step, median(id), count(DISTINCT who) FROM swept GROUP BY 1",
}


@pytest.mark.parametrize("side", [-MARGIN, MARGIN])
def test_no_query_fails_beside_a_threshold(shared_cluster, tmp_path, side):
    tables = {
        "swept": f"""SELECT i AS id, hash(i) % 600011 AS who, hash(i, 1) % 5 AS step
            FROM range({ROWS}) r(i)""",
        "swept_sales": f"SELECT 7 * i AS id, i % 90 AS paid FROM range({ROWS // 7}) r(i)",
    }
    for name, rows in tables.items():
        (tmp_path / name).mkdir()
        duckdb.connect(config={"threads": 1}).sql(f"COPY ({rows}) TO '{tmp_path}/{name}/0.parquet'")
    sizes = [edge * (1 + side) for edge in edges(tmp_path / "swept") if edge < ROWS]
    assert len(sizes) == 4
    with foresum.connect(shared_cluster.url) as db:
        for rows in sizes:
            found = dict(verdicts(db, tmp_path, rows / ROWS, QUERIES))
            assert found == dict.fromkeys(QUERIES, "right"), rows
