"""A job that is planned again ends, with the columns that it began with."""

import duckdb
import pytest

import foresum
from foresum.model.config import Limits
from foresum.model.tuning import ExchangeTuning, Tuning
from tests.sql.messy import difference

TABLES = {
    "logs": "SELECT md5(i::TEXT) AS name, i AS x, i % 3 AS kind FROM range(200000) r(i)",
    "reports": "SELECT i AS x, repeat(md5((i % 4)::TEXT), 100) AS markup FROM range(4000) r(i)",
}
"""The reports take few bytes in their file, and far too many to be broadcast."""
JOINED = "SELECT kind, {}(length(markup || name)) AS n FROM logs JOIN reports USING (x)"


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    def ask(sql):
        job = db.submit(sql)
        assert not difference(job.result(120), duck.sql(sql).to_arrow_table(), False)
        assert any("planned again" in event.text for event in job.log())
        return job.snapshot().manifest

    duck, tuning = duckdb.connect(), Tuning(exchange=ExchangeTuning(broadcast_bytes=1 << 20))
    options = {"planners": 1, "limits": Limits(lookup_mb=1), "tuning": tuning}
    with foresum.LocalCluster(workers=1, **options) as cluster, foresum.connect(cluster.url) as db:
        for name, rows in TABLES.items():
            duck.execute(f"CREATE TABLE {name} AS {rows}")
            duck.execute(f"COPY {name} TO '{(folder := tmp_path_factory.mktemp(name))}/0.parquet'")
            db.add_table(name, folder, samples=False)
        yield ask


def test_it_keeps_the_measures_of_the_stages_that_it_outgrew(ask):
    long = "SELECT x, max(markup) AS markup FROM reports GROUP BY x"
    ids = "SELECT x FROM logs GROUP BY x HAVING sum(kind) >= 0"
    sql = JOINED.format("median").replace("reports", f"({long})")
    assert ask(f"{sql} WHERE x + 1 IN ({ids}) GROUP BY kind").measures == [1]


def test_a_pivot_whose_values_were_found_at_once_is_planned_again(ask):
    pivot = "PIVOT (VALUES (1, 'a'), (2, 'b')) v(kind, k) ON k USING count(*)"
    ask(f"{JOINED.format('sum')} JOIN ({pivot}) USING (kind) WHERE a > 0 GROUP BY kind")
