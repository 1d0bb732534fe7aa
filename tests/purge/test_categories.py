"""Ordered categories keep their order between tables, though an ENUM may list only some."""

import pandas as pd
import pytest

import foresum
from faults.decoding import files_with
from foresum.model.api import JobInfo

ERASED = "z@erased.org"
TIERS = ["low", ERASED, "mid", "high"]


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=1, planners=1) as made:
        yield made


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db
        for table in db.tables():
            table.drop()


def upload(db, name, values, every=TIERS):
    tiers = pd.Categorical(values, every, ordered=True)
    db.upload(name, pd.DataFrame({"id": range(len(values)), "lv": tiers}), replace=True)


def ask(db, sql):
    return [column[0].as_py() for column in db.submit(sql).result(60).columns]


def compared(db, one, other):
    """Which rows of the one are higher, and the highest of both."""
    return ask(
        db,
        f"""SELECT list(id) FILTER (x.lv > y.lv), (SELECT max(lv) FROM
        (FROM {one} UNION ALL FROM {other})) FROM {one} x JOIN {other} y USING (id)""",
    )


def test_tables_compare_by_them_after_purges(cluster, db, tmp_path):
    every = ["low", "y@erased.org", "mid", "high"]  # the later upload keeps it
    upload(db, "a", ["low", "high"], every)
    upload(db, "b", ["mid", "mid"], every)
    upload(db, "blank", [None], every)
    db.purge("blank")
    for name in "ab":
        db.purge(name)
        assert compared(db, "a", "b") == [[1], "high"]
    assert files_with(every[1], cluster.folder) == []
    assert compared(db, "a", "blank") == [None, "high"]
    job = db.submit("FROM a, b")
    assert job._call("GET", "").json(JobInfo).changed == ()

    pd.DataFrame({"id": [0, 1, 1]}).to_parquet(tmp_path / "0.parquet")
    db.add_table("events", tmp_path)
    joined = "FROM events JOIN a USING (id) JOIN b USING (id) WHERE a.lv > b.lv"
    assert ask(db, f"SELECT count(*), max(greatest(a.lv, b.lv)) {joined}") == [2, "high"]

    upload(db, "later", ["mid", "mid"], every)
    db.submit("CREATE TABLE made AS FROM a").result(60)
    for other in "b", "later":
        assert compared(db, "a", other) == compared(db, "made", other) == [[1], "high"]


@pytest.mark.parametrize("step", [1, -1])
def test_a_few_rows_of_very_many_categories(db, step):
    every = [f"u{n:06}" for n in range(400_000)][::step]
    upload(db, "a", [every[0], every[9]], every)
    upload(db, "b", [every[5], every[5]], every)
    assert compared(db, "a", "b") == [[1], every[9]]


def test_too_many_in_use_are_refused_unless_they_sort_as_text(db):
    every = [f"u{n:06}" for n in range(100_001)]
    upload(db, "a", every, every)
    assert ask(db, "SELECT max(lv) FROM a") == every[-1:]
    with pytest.raises(foresum.TableError, match="lv uses 100,001 ordered categories"):
        upload(db, "a", every, every[::-1])


def test_an_upload_that_a_statement_has_filtered_is_purged(cluster, db):
    upload(db, "a", ["low", "high", ERASED])
    upload(db, "b", ["mid", "mid"])
    db.submit("CREATE OR REPLACE TABLE a AS FROM a WHERE id < 2").result(60)
    for name in "ab":
        db.purge(name)
    assert files_with(ERASED, cluster.folder) == []
    assert compared(db, "a", "b") == [[1], "high"]


@pytest.mark.xfail(strict=True, reason="an ENUM that a query spells is not known to be the whole")
def test_a_purged_upload_compares_with_an_enum_that_is_spelt_out(db):
    upload(db, "a", ["high"], ["low", "mid", "high"])
    db.purge("a")
    assert ask(db, "SELECT lv > 'mid'::ENUM('low', 'mid', 'high') FROM a") == [True]


@pytest.mark.parametrize("sql", ["FROM listed", "DESCRIBE seen", "FROM outer_turned"])
def test_a_job_that_tells_the_type_is_purged(cluster, db, sql):
    upload(db, "a", ["low", ERASED])
    db.submit("CREATE OR REPLACE VIEW listed AS FROM information_schema.columns").result(60)
    db.submit("CREATE OR REPLACE VIEW seen AS FROM a").result(60)
    db.submit("CREATE OR REPLACE VIEW turned AS PIVOT seen ON lv USING sum(id)").result(60)
    db.submit("CREATE OR REPLACE VIEW outer_turned AS FROM turned").result(60)
    job = db.submit(sql)
    assert ERASED in str(job.result(60).to_pylist())
    upload(db, "a", ["low"])
    db.purge("a")
    assert job.id not in [each.id for each in db.jobs()]
    assert files_with(ERASED, cluster.folder) == []
