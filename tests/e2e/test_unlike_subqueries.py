"""Expressions that differ only inside a subquery are not the same, and none loses its subquery."""

import duckdb
import pytest

import foresum
from foresum.engine import Engine
from foresum.estimate.listed import listed_values
from foresum.model.plan import Key, Plan
from foresum.model.table import Column, Layout
from foresum.model.tuning import PlannerTuning, Tuning
from tests.estimate.spellings import write_visits

SOME_SITES = "site IN (SELECT k FROM small WHERE k > 1)"


@pytest.fixture(scope="module")
def both(tmp_path_factory):
    write_visits(folder := tmp_path_factory.mktemp("visits"))
    small, duck = tmp_path_factory.mktemp("small") / "small.parquet", duckdb.connect()
    duck.sql(f"CREATE TABLE small AS FROM range(4) r(k); COPY small TO '{small}'")
    duck.sql(f"CREATE VIEW events AS FROM '{folder}/*.parquet'")
    with (
        foresum.LocalCluster(workers=2, tuning=Tuning(PlannerTuning(quick_scan=0))) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", str(folder), seed=1, rollups=False).wait()
        db.add_table("small", str(small)).wait()
        yield db, duck


@pytest.mark.parametrize(
    "where",
    [
        "site > (SELECT max(k) - {} FROM small)",
        "day > (SELECT DATE '2026-03-0{}' + min(k)::INT FROM small)",
    ],
)
def test_a_query_reuses_nothing_of_one_with_another_subquery(both, where):
    db, duck = both
    for number in 1, 2, 1:
        sql = f"SELECT sum(visit % 97) FROM events WHERE {where.format(number)}"
        assert db.submit(sql).result(120)[0][0].as_py() == duck.sql(sql).fetchall()[0][0]


def test_a_filter_lists_no_values_for_a_key_with_another_subquery():
    layout, term = Layout("parquet", (Column("site", "BIGINT"),)), '(t."site" + (SELECT {}))'

    def listed(number):
        keys, where = (Key(term.format(number), "BIGINT"),), f"{term.format(1)} IN (1, 2)"
        return listed_values(Engine(), Plan("events", ("site",), where, keys, (), ()), layout, 0, 1)

    assert listed(1).values.to_pylist() == [1, 2]
    assert listed(0) is None


@pytest.mark.parametrize(
    "measure",
    [
        f"count(DISTINCT user_id) FROM events WHERE user_id <> 0 AND {SOME_SITES}",
        f"count(DISTINCT CASE WHEN {SOME_SITES} THEN user_id END) FROM events",
        f"max(CASE WHEN {SOME_SITES} THEN price END) FROM events",
        "max(nullif(price, (SELECT max(k) FROM small))) FROM events",
    ],
)
def test_an_excerpt_is_read_with_the_subquery(both, measure):
    db, duck = both
    job = db.submit(sql := f"SELECT {measure}", error=0.3, seed=1)
    assert job.result(120)[0][0].as_py() == duck.sql(sql).fetchall()[0][0]
    assert not [each.text for each in job.log() if "failed" in each.text]
