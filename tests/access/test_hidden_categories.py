"""A job's ENUM may list categories from columns that it does not name, and is as private."""

import pandas as pd
import pytest

import foresum
from foresum.model.errors import Denied

KIND = pd.CategoricalDtype(["low", "mid", "secret", *map(str, range(1500))], ordered=True)


@pytest.fixture(scope="module")
def users():
    with (
        foresum.LocalCluster(workers=1, planners=1, gateways=1) as cluster,
        foresum.connect(cluster.url, "ann") as ann,
        foresum.connect(cluster.url, "bob") as bob,
    ):
        columns = {"a": ["low", "mid"], "b": ["mid", "mid"], "h": ["secret", "low"]}
        ann.upload("t", pd.DataFrame(columns, dtype=KIND).assign(n=1))
        ann.upload("open", pd.DataFrame({"o": ["mid"]}, dtype=KIND), private=False)
        ann.grant("t", "bob", without=["h"])
        yield ann, bob


@pytest.mark.parametrize("sql", ["SELECT a FROM t", "SELECT o FROM open, t WHERE n = 1"])
def test_a_job_that_lists_a_hidden_columns_categories_is_closed(users, sql):
    ann, bob = users
    job = ann.submit(sql)
    assert "secret" in str(job.result(120))
    with pytest.raises(Denied):
        bob.job(job.id)
    assert "secret" not in str(bob.submit(sql).result(120))


def test_one_that_reads_no_such_enum_is_open_and_names_no_hidden_column(users):
    ann, bob = users
    (job := ann.submit("SELECT sum(n) FROM t")).result(120)
    assert bob.job(job.id).result(120) == job.result(120)
    assert "'h'" not in repr(bob.job(job.id).compiled())


def test_a_table_that_is_made_keeps_its_grants_and_only_its_own_categories(users):
    ann, bob = users
    ann.submit("CREATE TABLE made AS SELECT n, a FROM t").result(120)
    ann.grant("made", "bob")
    ann.submit("CREATE OR REPLACE TABLE made AS SELECT n, b FROM t").result(120)
    ann.submit("CREATE OR REPLACE TABLE made AS SELECT b, 'a show' AS c FROM t").result(120)
    assert "secret" not in str(bob.submit("FROM made").result(120))


def test_one_that_spells_out_its_type_loses_them(users):
    ann, bob = users
    ann.submit("CREATE OR REPLACE TABLE spelt AS SELECT a FROM t").result(120)
    ann.grant("spelt", "bob")
    ann.submit("CREATE OR REPLACE TABLE spelt AS SELECT typeof(a) FROM t").result(120)
    with pytest.raises(Denied):
        bob.submit("FROM spelt")
