"""Views, stages and the catalog's own tables give nobody a right that they lacked."""

import pyarrow as pa
import pytest

import foresum
from foresum.model.errors import Denied


@pytest.fixture
def parties(secured, ad_log, name):
    """Root has a private table. Ann may read two of its columns, and Bob none."""
    secured.root.add_table(name, min(ad_log.glob("*.parquet")), samples=False, private=True)
    secured.root.grant(name, "ann", columns=["device", "won"])
    with secured.connect(secured.token("ann")) as ann, secured.connect(secured.token("bob")) as bob:
        yield secured.root, ann, bob


def run(db, sql):
    return db.submit(sql).result(120)


def test_a_view_has_its_readers_rights(parties, name):
    root, ann, bob = parties
    made = root.submit(f"CREATE VIEW {name}_all AS FROM {name} WHERE won")
    run(root, f"CREATE VIEW {name}_bids AS SELECT device, bid_cpm FROM {name}_all")
    assert run(ann, f"FROM {name}_all LIMIT 1").column_names == ["device", "won"]
    with pytest.raises(foresum.Error, match="bid_cpm"):
        run(ann, f"SELECT max(bid_cpm) FROM {name}_bids")
    job = root.submit(f"SELECT count(*) FROM {name}_bids")
    for call in (
        lambda: run(bob, f"SELECT count(*) FROM {name}_bids"),
        lambda: run(bob, f"DESCRIBE {name}_bids"),
        lambda: run(bob, f"CREATE VIEW {name}_own AS FROM {name}"),
        lambda: run(bob, f"DROP VIEW {name}_all"),
        lambda: run(ann, f"CREATE OR REPLACE VIEW {name}_all AS SELECT 1"),
        lambda: bob.job(job.id),
        lambda: bob.job(made.id),
    ):
        with pytest.raises(Denied):
            call()
    for user in (ann, bob):
        assert user.table(f"{name}_bids").info.view is None
        listed = run(
            user,
            "FROM information_schema.columns JOIN information_schema.tables USING (table_name)",
        )
        assert "bid_cpm" not in str(
            listed.filter(pa.compute.starts_with(listed["table_name"], name)).to_pylist()
        )


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM events WHERE bid_cpm > (SELECT max(t.bid_cpm) FROM {} AS t)",
        "SELECT max(won) FROM {0} UNION ALL SELECT max(clicked) FROM {0}",
        "SELECT max(a.bid_cpm) FROM {0} a POSITIONAL JOIN {0} b",
        "PIVOT {} ON region USING count(*) GROUP BY device",
        "CREATE TABLE copy_of_{0} AS SELECT bid_cpm FROM {0}",
    ],
)
def test_no_stage_reads_a_hidden_column(parties, name, sql):
    _, ann, bob = parties
    with pytest.raises(foresum.Error, match=r"bid_cpm|clicked|region"):
        ann.submit(sql.format(name))
    with pytest.raises(Denied):
        bob.submit(sql.format(name))


def test_what_is_described_or_read_whole_has_only_granted_columns(parties, name):
    _, ann, bob = parties
    for statement in ("DESCRIBE", "SUMMARIZE"):
        assert run(ann, f"{statement} {name}")[0].to_pylist() == ["device", "won"]
    assert run(ann, f"PIVOT {name} ON won").column_names == ["device", "false", "true"]
    job = ann.submit("SHOW TABLES")
    assert name in job.result(120)[0].to_pylist()
    assert name not in run(bob, "SHOW TABLES")[0].to_pylist()
    with pytest.raises(Denied):
        bob.job(job.id)


def test_a_table_that_is_made_is_private(parties, name):
    _, ann, bob = parties
    run(ann, f"CREATE TABLE {name}_made AS SELECT device, count(*) AS n FROM {name} GROUP BY 1")
    assert ann.table(f"{name}_made").info.owner == "ann"
    with pytest.raises(Denied):
        run(bob, f"FROM {name}_made")


def test_a_postgres_view_is_translated_without_telling_of_hidden_columns(secured, parties, name):
    root, ann, _ = parties
    table, rows = f"{name}_paid", {"k": [2.5], "salary": [1]}
    root.upload(table, rows, private=True)
    root.grant(table, "ann", columns=["k"])
    with secured.pg(secured.token("root", operator=True)) as pg:
        pg.execute(f"CREATE VIEW {name}_all AS SELECT *, round(k) AS r, 1 / k AS q FROM {table}")
        pg.execute(f"CREATE VIEW {name}_json AS SELECT k, to_json(salary) AS j FROM {table}")
        pg.execute(f"CREATE VIEW {name}_text AS SELECT to_json(k::int + k::int) j FROM {table}")
    assert run(ann, f"FROM {name}_all").to_pylist() == [{"k": 2.5, "r": 2, "q": 0.4}]
    root.upload(table, {"c": [2.5], "salary": [1.5]}, private=True, replace=True)
    root.grant(table, "ann", columns=["c"])
    for view in "json", "text":
        with pytest.raises(foresum.QueryError, match="A view in this query") as refusal:
            run(ann, f"FROM {name}_{view}")
        assert "salary" not in str(refusal.value) and "to_json" not in str(refusal.value)
