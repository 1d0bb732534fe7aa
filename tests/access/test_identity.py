"""Grants, closed jobs and purges follow a table, and not its name."""

import asyncio
from unittest.mock import AsyncMock

import psycopg
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.coordinator.access.identity import Identity, id_key, new_id
from foresum.coordinator.access.rules import Access
from foresum.coordinator.audit.archive import Copied
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.purging.ended_tables import EndedTables
from foresum.coordinator.purging.made import remaining
from foresum.coordinator.upgrade.records import upgrade_records
from foresum.coordinator.writes import sources
from foresum.coordinator.writes.draft import Draft
from foresum.ledger import Change, MemoryLedger, Mirror, Record
from foresum.model.catalog.access import Caller, Grant, Grants, Guard, Source
from foresum.model.catalog.entry import (
    RENAMED,
    TENURES,
    Entry,
    closed_key_by_name,
    former_key,
    grants_key,
    key_of,
)
from foresum.model.catalog.purge import Purge, Removed, origin_key, purge_key
from foresum.model.codec import encode
from foresum.model.config import Limits
from foresum.model.errors import JobStopped, NotFound
from foresum.model.job import Job, Request
from foresum.model.table_files import FOLDERS
from tests.access.test_guards import can, rows, run, users

__all__ = ["users"]
ANN, BOB = Caller("ann", False, False), Caller("bob", False, False)


def is_kept(db, job):
    try:
        return bool(db.job(job.id))
    except NotFound:
        return False


def view_of(records):
    return {key: Record(encode(value), 1) for key, value in records.items()}


def job_on(name, guard):
    return Job("j", "cy", 0.0, Request(f"FROM {name}"), "version", None, guards={name: guard})


def renamed(view, name, to):
    draft = Draft(view, ANN, Limits())
    old = draft.entry(name)
    draft.rename(old, Entry(name=to, guard=old.guard, birth=old.birth))
    _, put, gone = draft.as_commit()
    kept = {key: record for key, record in view.items() if key not in gone}
    return kept | {key: Record(value, 2) for key, value in put.items()}


def test_a_grant_and_its_revoke_reach_the_jobs_from_before_a_rename(users, name):
    _, ann, bob = users
    ann.upload(name, rows(1))
    ann.grant(name, "bob")
    job = run(bob, f"FROM {name}")
    run(ann, f"ALTER TABLE {name} RENAME TO {name}_2")
    run(ann, f"ALTER TABLE {name}_2 RENAME TO {name}_3")
    assert can(bob.job, job.id)
    ann.upload(name, rows(2))
    ann.grant(name, "bob")
    ann.revoke(f"{name}_3", "bob")
    assert not can(bob.job, job.id)


def test_a_job_is_closed_under_any_later_name_and_after_a_drop(users, name):
    _, ann, bob = users
    ann.upload(name, rows(1), private=False)
    job = run(bob, f"FROM {name}")
    run(ann, f"ALTER TABLE {name} RENAME TO {name}_2")
    ann.table(f"{name}_2").alter(private=True)
    run(ann, f"ALTER TABLE {name}_2 RENAME TO {name}_3")
    assert not can(bob.job, job.id)
    ann.table(f"{name}_3").alter(private=False)
    assert can(run, bob, f"FROM {name}_3")
    ann.table(f"{name}_3").alter(private=True)
    run(ann, f"DROP TABLE {name}_3")
    assert not can(bob.job, job.id) and can(ann.job, job.id)


def test_its_entry_alone_closes_the_jobs_of_a_table_with_very_many_former_names():
    shared = Guard(new_id(), "ann", is_traced=True)
    view = view_of({key_of("t0"): Entry(name="t0", guard=shared)})
    for n in range(130):
        view = renamed(view, f"t{n}", f"t{n + 1}")
    assert sum(not key.startswith(TENURES) for key in view) == 2
    assert Access(view).may_read_job(BOB, job_on("t0", shared))
    view |= view_of({key_of("t130"): Entry(name="t130", guard=Guard(shared.id, "ann", True))})
    assert not Access(view).may_read_job(BOB, job_on("t0", shared))


def test_a_purge_takes_the_jobs_of_every_table_that_had_the_name_and_no_strangers(
    secured, users, name
):
    root, ann, bob = users
    new, old, jobs = f"{name}_new", f"{name}_old", []
    for n in range(2):
        jobs += run(ann, f"CREATE TABLE {new} AS SELECT 1 AS x"), run(ann, f"FROM {new}")
        jobs += [run(ann, f"INSERT INTO {new} VALUES (2)")]
        run(ann, f"CREATE TABLE {name}_copy{n} AS FROM {new}")
        with secured.pg(secured.token("ann")) as pg, pg.transaction():
            pg.execute(f"ALTER TABLE IF EXISTS {name} RENAME TO {old}")
            pg.execute(f"ALTER TABLE {new} RENAME TO {name}")
        if n:
            jobs += [run(ann, f"FROM {old}")]
            run(ann, f"DROP TABLE {old}")
    others = [run(bob, f"CREATE TABLE {new} AS SELECT 3 AS x"), run(bob, f"FROM {new}")]
    others += [run(bob, f"CREATE TABLE {name}_bobs AS FROM {new}")]
    run(bob, f"DROP TABLE {new}")
    assert root.purge(name).made_tables == (f"{name}_copy0", f"{name}_copy1")
    assert not any(is_kept(ann, job) for job in jobs)
    assert all(is_kept(bob, job) for job in others)


def test_a_copy_of_a_purged_tables_new_rows_is_not_named(users, name):
    root, ann, _ = users
    run(ann, f"CREATE TABLE {name} AS FROM range(3)")
    run(ann, f"DELETE FROM {name} WHERE range = 1")
    assert root.purge(name).is_clean
    run(ann, f"CREATE TABLE {name}_copy AS FROM {name}")
    run(ann, f"ALTER TABLE {name} RENAME TO {name}_2")
    assert root.last_purge(name).is_clean


@pytest.mark.parametrize("id", ["", "0123456789abcdef"])
def test_an_earlier_releases_table_keeps_its_jobs_and_gets_a_birth_at_a_rename(id):
    guard = Guard(id, "ann", private=True)
    records = {key_of("t"): Entry(name="t", guard=guard)}
    view = view_of(records | {grants_key("t"): Grants.of(id, [Grant("bob")])})
    view = renamed(view, "t", "u")
    assert Access(view).entry("u").birth
    assert Access(view).may_read_job(BOB, job_on("t", guard))
    assert Identity(view, "u").covers(job_on("t", Guard("its statement", "ann", True)))
    view |= view_of({key_of("t"): Entry(name="t", guard=(other := Guard("other", "bob")))})
    assert not Identity(view, "u").covers(job_on("t", other))


def test_what_was_closed_or_listed_by_name_keeps_its_meaning():
    shared = Guard("0123456789abcdef", "ann", is_traced=True)
    closed = {closed_key_by_name("t", shared): Guard(shared.id, "ann", True)}
    view = view_of(closed | {former_key("u"): ["t"]})
    assert not Access(view).may_read_job(BOB, job_on("t", shared))
    assert Identity(view, "u").covers(job_on("t", shared))


@pytest.mark.parametrize("between", ["TEMP TABLE", "TABLE"])
def test_no_uncommitted_table_hides_where_its_rows_came_from(secured, users, name, between):
    _, ann, bob = users
    ann.upload(f"{name}_source", rows(1))
    with secured.pg(secured.token("ann")) as pg:

        def load(column, statement):
            pg.execute(f"CREATE OR REPLACE TABLE {name}_in AS SELECT {column} x FROM {name}_source")
            with pg.transaction():
                pg.execute(f"CREATE {between} {name}_tmp AS FROM {name}_in")
                pg.execute(f"{statement} FROM {name}_tmp")
                pg.execute(f"DROP TABLE {name}_tmp")

        load("x", f"CREATE TABLE {name} AS")
        ann.grant(name, "bob")
        load("x", f"INSERT INTO {name}")
        with pytest.raises(psycopg.Error, match="reads private data"):
            load("y", f"INSERT INTO {name}")
        load("y", f"CREATE OR REPLACE TABLE {name} AS")
    assert not can(run, bob, f"FROM {name}")


def test_a_table_that_the_transaction_has_edited_is_read_only_in_the_columns_named(
    secured, users, name
):
    _, ann, bob = users
    ann.upload(source := f"{name}_source", rows(1))
    with secured.pg(secured.token("ann")) as pg:

        def rebuild(column):
            with pg.transaction():
                pg.execute(f"INSERT INTO {source} VALUES (2, 3)")
                pg.execute(f"CREATE OR REPLACE TABLE {name} AS SELECT {column} x FROM {source}")
            return can(run, bob, f"FROM {name}")

        rebuild("x")
        ann.grant(name, "bob")
        assert rebuild("x") and not rebuild("y")


def test_an_operators_insert_shows_the_owner_nothing_private(users, name):
    root, ann, bob = users
    ann.upload(name, rows(1))
    bob.upload(f"{name}_bobs", rows(2))
    with pytest.raises(JobStopped, match="reads private data"):
        run(root, f"INSERT INTO {name} FROM {name}_bobs")
    bob.grant(f"{name}_bobs", "ann")
    run(root, f"INSERT INTO {name} FROM {name}_bobs")


def test_unknown_columns_stand_for_no_others():
    guard, source = Guard("t", "ann", True), Guard("source", "ann", True)
    table = Entry(name="t", guard=guard, made_from=(Source("source", "ann", "*"),))
    view = view_of({key_of("t"): table, grants_key("t"): Grants.of("t", [Grant("bob")])})
    made_from, kept = Access(view).grants_to_keep(table, job := job_on("source", source))
    assert not kept
    table = replace(table, made_from=made_from)
    assert not Access(view).grants_to_keep(table, replace(job, id="later"))[1]


def test_the_record_of_sources_is_bounded_and_a_fold_is_no_cover(users, name):
    _, ann, bob = users
    wide = pa.table({f"c{n}": [0] for n in range(700)})
    ann.upload(name, wide)
    for load in range(4):
        ann.upload(staging := f"{name}_{load}", wide)
        run(ann, f"INSERT INTO {name} FROM {staging}")
        run(ann, f"DROP TABLE {staging}")
        if not load:
            run(ann, f"CREATE TABLE {name}_report AS SELECT c0 FROM {name}")
            ann.grant(f"{name}_report", "bob")
    job = run(ann, f"CREATE OR REPLACE TABLE {name}_report AS SELECT c0 FROM {name}")
    assert len(job.compiled().job.made_from[name]) <= sources.MOST_SOURCES
    assert not can(run, bob, f"FROM {name}_report")


def test_origins_keep_only_the_ids_that_say_more_than_names():
    ids = {f"id:{n}": 0.0 for n in range(sources.MOST_IDS + 1)}
    view = view_of({key_of("t"): Entry(name="t", guard=Guard("1")), "catalog/renamed/2": ["a"]})
    kept = sources.origins(view, ids | {"name": 0.0}, [Entry(name="new", guard=Guard("3"))])
    assert set(kept) == {"id:1", "id:2", "id:3", "name"}


def test_an_upload_lends_no_guard_to_the_system_table_of_its_name():
    view = view_of({key_of("system.audit"): Entry(name="system.audit", guard=Guard("id", "bob"))})
    operator = Caller("root", True, True)
    assert Access(view).guards_of(operator, ["system.audit"])["system.audit"].private


def test_a_dropped_schemas_tables_are_in_the_audit_log(users, name):
    root, ann, _ = users
    for sql in (
        f"CREATE SCHEMA {name}",
        f"CREATE VIEW {name}.v AS SELECT 1",
        f"DROP SCHEMA {name} CASCADE",
    ):
        run(ann, sql)
    assert root.audit(table=f"{name}.v", action="drop_schema").num_rows == 1


async def test_the_tables_that_were_renamed_before_an_upgrade_are_found_by_id(ledger_store):
    shared = Guard("0123456789abcdef", "ann", is_traced=True)
    records = {key_of("u"): Entry(name="u", guard=replace(shared, private=True))}
    records |= {former_key("u"): ["t"], former_key("dropped"): ["t"]}
    await ledger_store.mirror.commit(Change({}, {k: encode(v) for k, v in records.items()}))
    await upgrade_records(ledger_store)
    assert not Access(ledger_store.mirror.records).may_read_job(BOB, job_on("t", shared))


async def test_an_ended_table_is_forgotten_once_nothing_mentions_it(ledger_store):
    live, made_from, copied, written, unmentioned = ids = [new_id() for _ in range(5)]
    records = {RENAMED + id: ["old", "t"] for id in ids}
    records[key_of("t")] = Entry(name="t", guard=Guard(live), origins={id_key(made_from): 0.0})
    records[FOLDERS + "any"] = {"ids": [written]}
    await ledger_store.mirror.commit(Change({}, {k: encode(v) for k, v in records.items()}))
    archive = AsyncMock(**{"copies.return_value": [Copied(id_key(copied), "path", "id")]})
    ended = EndedTables(ledger_store, archive)
    for gone in set(), {unmentioned}:
        await ended.look()
        assert {id for id in ids if RENAMED + id not in ledger_store.mirror.records} == gone


@pytest.fixture
async def ledger_store():
    store = JobStore(mirror := Mirror(MemoryLedger()))
    following = asyncio.create_task(mirror.run())
    await mirror.sync()
    yield store
    following.cancel()


def test_a_revoked_temporary_table_hides_only_itself_from_the_catalog(secured, users, name):
    _, ann, _ = users
    ann.upload(name, rows(1))
    ann.grant(name, "bob")
    with secured.pg(secured.token("bob")) as pg:
        pg.execute(f"CREATE TEMP TABLE own AS FROM {name}")
        ann.revoke(name, "bob")
        listed = pg.execute("SELECT table_name FROM information_schema.tables").fetchall()
    assert ("events",) in listed and ("own",) not in listed


def test_a_table_that_an_earlier_release_made_under_a_former_name_stays_named():
    made = Entry(name="mine", kinds=(), origins={origin_key("people"): 0.0})
    later = Purge("mine", "root", 2.0, Removed(), frozenset(), frozenset())
    records = {key_of("mine"): made, former_key("persons"): ["people"], purge_key("mine"): later}
    purge = replace(later, table="persons", began=1.0, made=("mine",))
    assert "mine" in remaining(view_of(records), purge)
