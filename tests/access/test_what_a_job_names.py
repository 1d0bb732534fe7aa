"""A job's guards and its audit record come from all that it names, and hold none of its values."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum


@pytest.mark.parametrize(
    "sql",
    [
        "EXPLAIN FROM system.audit WHERE detail = 'secret'",
        "EXPLAIN FROM system.jobs WHERE id = 'secret'",
        "WITH unused AS (FROM system.audit WHERE detail = 'secret') SELECT 1",
        "WITH unused AS (FROM dropped_since WHERE who = 'secret') SELECT 1",
    ],
)
def test_a_job_that_names_what_is_not_stored_is_private(secured, sql):
    (job := secured.root.submit(sql)).result()
    with pytest.raises(foresum.Denied):
        secured.connect(secured.token("bob")).job(job.id)


def test_columns_that_a_plan_folds_away_count_as_read(secured, tmp_path, name):
    pq.write_table(pa.table({"a": [1], "hidden": [True]}), tmp_path / "a.parquet")
    secured.root.add_table(name, tmp_path, private=True, samples=False)
    secured.root.grant(name, "bob", columns=["a"])
    bob = secured.connect(secured.token("bob"))
    for item in "typeof(COLUMNS(*))", "typeof(t)":
        (job := secured.root.submit(f"SELECT {item} FROM {name} t LIMIT 1")).result()
        with pytest.raises(foresum.Denied):
            bob.job(job.id)
    job = secured.root.submit(f"SELECT count(*), sum(a) FROM {name}")
    assert bob.job(job.id).result() == job.result()


@pytest.mark.parametrize("sql", ["DESC {}", "PIVOT_WIDER {} ON a", "FROM '{}'"])
def test_a_refusal_names_its_table(secured, name, sql):
    secured.root.upload(name, {"a": [1]})
    with pytest.raises(foresum.Denied):
        secured.connect(secured.token(name)).submit(sql.format(name))
    assert secured.root.audit(user=name)["tables"].to_pylist() == [[name]]


def test_describing_a_pivot_is_recorded(secured, name):
    secured.root.upload(name, {"a": ["x"]}, private=False)
    token = secured.token(name)
    for sql in f"FROM {name}", f"PIVOT {name} ON a":
        assert secured.http(token, "POST", "/v1/describe", json={"sql": sql}).status == 200
    (record,) = secured.root.audit(user=name, table=name).to_pylist()
    assert (record["action"], record["sql"]) == ("describe_query", sql)


def test_the_values_that_name_a_made_tables_columns_are_not_recorded(secured, name):
    root = secured.root
    root.upload(name, {"who": ["zoe", "zoe@example.org"]})
    root.submit(f"CREATE TABLE {name}_m AS PIVOT {name} ON who").result()
    root.submit(f"FROM {name}_m").result()
    root.submit(f'CREATE TABLE {name}_n AS SELECT zoe, "zoe@example.org" FROM {name}_m').result()
    records = [root.audit(table=f"{name}_{end}").to_pylist() for end in "mn"]
    assert [f"{name}_m.*"] in [record["columns"] for record in records[0]]
    assert "zoe" not in str(records)
