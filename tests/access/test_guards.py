"""What is unknown is closed: no write to a table opens its jobs, or hands on its rows."""

from contextlib import suppress
from types import SimpleNamespace

import pyarrow as pa
import pytest

from foresum.coordinator.access import job_tables
from foresum.coordinator.access.guards import left_behind
from foresum.coordinator.access.rules import Access
from foresum.ledger import Record
from foresum.model.catalog.access import Caller, Guard
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import encode
from foresum.model.errors import Denied, NotFound, TableError
from foresum.model.job import Job, Request


def rows(value):
    return pa.table({"x": [value], "y": [0]})


@pytest.fixture(scope="module")
def users(secured):
    with secured.connect(secured.token("ann")) as ann, secured.connect(secured.token("bob")) as bob:
        yield secured.root, ann, bob


def run(db, sql):
    job = db.submit(sql)
    job.result(120)
    return job


def can(call, *arguments):
    with suppress(Denied):
        call(*arguments)
        return True
    return False


def test_a_readers_upload_is_refused_whatever_its_rows(users, name):
    root, ann, bob = users
    ann.upload(name, rows(1), private=False)
    for user in bob, root:
        with pytest.raises(TableError, match="already a table"):
            user.upload(name, rows(1))
    with pytest.raises(Denied):
        bob.upload(name, rows(1), replace=True)
    assert ann.upload(name, rows(1), private=False).info.owner == "ann"
    assert root.upload(name, rows(1), replace=True).info.owner == "root"


def test_a_replace_with_the_same_rows_is_private_too(users, name):
    _, ann, _ = users
    ann.upload(name, rows(1), private=False)
    assert ann.upload(name, rows(1), replace=True).info.private


def test_an_upload_keeps_its_owner_and_its_grants(users, name):
    root, ann, bob = users
    ann.upload(name, rows(1))
    ann.grant(name, "bob")
    ann.upload(name, rows(2), replace=True, private=False)
    ann.upload(name, rows(3), replace=True)
    assert can(run, bob, f"FROM {name}")
    ann.table(name).alter(private=False)
    root.table(name).alter(private=True)
    assert root.table(name).info.owner == "ann"


@pytest.mark.parametrize("write", ["drop", "DROP", "replace", "take"])
def test_a_job_that_was_closed_stays_closed(users, name, write):
    root, ann, bob = users
    ann.upload(name, rows(1), private=False)
    job = run(bob, f"FROM {name}")
    ann.table(name).alter(private=True)
    {
        "drop": ann.table(name).drop,
        "DROP": lambda: run(ann, f"DROP TABLE {name}"),
        "replace": lambda: ann.upload(name, rows(2), replace=True, private=False),
        "take": lambda: root.upload(name, rows(2), replace=True),
    }[write]()
    assert not can(bob.job, job.id) and can(ann.job, job.id)


def test_grants_do_not_outlive_an_operators_replace(users, name):
    root, ann, bob = users
    ann.upload(name, rows(1))
    ann.grant(name, "bob")
    job = run(bob, f"FROM {name}")
    root.upload(name, rows(2), replace=True)
    assert not can(bob.job, job.id)


def test_a_view_of_what_is_missing_or_of_the_audit_log_is_not_listed(users, name):
    root, ann, bob = users
    ann.upload(name, rows(1))
    ann.upload(f"{name}_2", rows(1))
    run(ann, f"CREATE VIEW {name}_gone AS FROM {name}")
    run(ann, f"CREATE VIEW {name}_unused AS WITH u AS (FROM {name}_2) SELECT 1")
    run(root, f"CREATE VIEW {name}_log AS FROM system.audit")
    run(root, f"CREATE VIEW {name}_jobs AS FROM system.jobs")
    ann.table(name).drop()
    assert [table.name for table in bob.tables() if name in table.name] == [f"{name}_jobs"]


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE OR REPLACE TABLE {0} AS SELECT 'secret' AS x",
        "CREATE TABLE IF NOT EXISTS {0}_kept AS FROM {0} WHERE x = 1",
        "WITH unused AS (FROM {0} WHERE x = 1) SELECT count(*) FROM events",
    ],
)
def test_a_job_that_makes_or_only_names_a_table_is_closed_and_purged(users, name, sql):
    root, ann, bob = users
    ann.upload(name, rows(1))
    ann.upload(f"{name}_kept", rows(1))
    job = run(ann, sql.format(name))
    assert not can(bob.job, job.id)
    assert name in root.audit(job=job.id, action="query")["tables"][0].as_py()
    root.purge(name)
    with pytest.raises(NotFound):
        ann.job(job.id)


def test_an_idle_statement_is_purged_with_the_table_beneath_its_view(users, name):
    root, ann, bob = users
    ann.upload(name, rows(1))
    run(ann, f"CREATE VIEW {name}_view AS FROM {name}")
    sql = f"CREATE TABLE IF NOT EXISTS events AS FROM {name}_view WHERE x = 1"
    own, strangers = run(ann, sql), run(bob, sql)
    assert name not in strangers.compiled().job.guards
    root.purge(name)
    with pytest.raises(NotFound):
        ann.job(own.id)


def test_an_alias_is_not_a_table(users, name):
    root, ann, bob = users
    ann.upload(name, rows(1), private=False)
    job = run(bob, f"SELECT 1 AS {name}")
    assert root.audit(job=job.id, action="query")["tables"].to_pylist() == [[]]


def test_a_made_table_keeps_only_grants_that_show_nothing_new(users, name):
    _, ann, bob = users
    ann.upload(source := f"{name}_source", rows(1))
    run(ann, f"CREATE TABLE {name} AS SELECT x FROM {source}")
    for user in "bob", "cy":
        ann.grant(name, user)
    ann.grant(source, "cy")
    ann.upload(source, rows(2), replace=True)
    for query in f"FROM {name}", f"SELECT sum(x) AS x FROM {source}":
        run(ann, f"CREATE OR REPLACE TABLE {name} AS {query}")
        assert can(run, bob, f"FROM {name}")
    run(ann, f"CREATE OR REPLACE TABLE {name} AS SELECT y AS x FROM {source}")
    assert ann.table(name).info.readers == ("cy",)


def test_a_system_tables_job_closes_with_what_it_shows(secured, users, name):
    _, ann, bob = users
    ann.upload(name, rows(1))
    ann.grant(name, "bob")
    run(ann, f"FROM {name}")
    run(ann, f"CREATE VIEW {name}_view AS FROM {name}")
    jobs = [run(bob, f"FROM {table}") for table in ("system.jobs", "information_schema.views")]
    ann.revoke(name, "bob")
    assert not any(can(bob.job, job.id) for job in jobs)
    with secured.connect(secured.token(name, operator=True)) as operator:
        jobs = [run(operator, f"FROM system.{table} LIMIT 1") for table in ("audit", "tables")]
    with secured.connect(secured.token(name)) as former:
        assert not any(can(former.job, job.id) for job in jobs)


async def test_a_job_that_lists_no_tables_is_closed_with_the_table_of_its_version(name):
    async def load(*_):
        return SimpleNamespace(name="old")

    records = {key_of("old"): Record(encode(Entry(name="old")), 1)}
    access, bob = Access(records), Caller("bob", False, False)
    job = Job("j", "ann", 0.0, Request("FROM old"), name, None)
    assert not access.may_read_job(bob, job)
    await job_tables.learn(SimpleNamespace(versions=SimpleNamespace(load=load)), [job])
    assert access.may_read_job(bob, job)
    records[key_of("old")] = Record(encode(Entry(name="old", guard=Guard("", "root", True))), 1)
    assert not access.may_read_job(bob, job)


def test_a_plan_shows_groups_only_to_their_user(secured, name):
    with secured.connect(token := secured.token("ann", name)) as ann:
        path = f"/v1/jobs/{run(ann, 'SELECT count(*) FROM events').id}/plan"
    assert secured.http(token, "GET", path).json()["job"]["groups"] == [name]
    assert secured.http(secured.token("bob"), "GET", path).json()["job"]["groups"] == []


def test_an_earlier_releases_job_is_closed_unless_its_table_is_known_to_have_gone_shared():
    table = Entry(name="t", guard=Guard("id", "ann"))
    job = Job("j", "bob", 0.0, Request("FROM t"), "", None, guards={"t": table.guard})

    def readers(records):
        access = Access({key: Record(value, 1) for key, value in records.items()})
        callers = (Caller(name, name == "root", name == "root") for name in ("bob", "cy", "root"))
        return [caller.user for caller in callers if access.may_read_job(caller, job)]

    assert readers({key_of("t"): encode(table)}) == ["bob", "cy", "root"]
    assert readers(left_behind(table, None)) == ["bob", "cy", "root"]
    assert readers({}) == ["bob", "root"]
