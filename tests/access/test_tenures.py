"""A purge follows a table's former names to the tables that had them first, and grants follow its
sources through renames."""

from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.access import tenures
from foresum.coordinator.access.identity import Identity, id_key, new_id, renamed_and_ended
from foresum.coordinator.access.rules import Access
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.jobs.purged_jobs import origins_of
from foresum.coordinator.writes import sources
from foresum.coordinator.writes.draft import Draft
from foresum.coordinator.writes.drafting import Drafting
from foresum.model.catalog.access import Grant, Grants, Guard, Source
from foresum.model.catalog.entry import RENAMED, Entry, former_key, grants_key, key_of
from foresum.model.catalog.purge import origin_key
from foresum.model.codec import encode
from foresum.model.errors import JobStopped
from foresum.model.job import Job, Request
from tests.access.test_guards import can, rows, run, users
from tests.access.test_identity import ANN, is_kept, renamed, view_of

__all__ = ["users"]


def rename(db, *names):
    for old, new in zip(names[::2], names[1::2], strict=True):
        run(db, f"ALTER TABLE {old} RENAME TO {new}")


def swap_in(db, name, query):
    run(db, f"CREATE TABLE {name}_tmp AS {query}")
    rename(db, name, f"{name}_backup", f"{name}_tmp", name)
    run(db, f"DROP TABLE {name}_backup")


def make_anew(db, name, query):
    run(db, f"DROP TABLE {name}")
    run(db, f"CREATE TABLE {name} AS {query}")


@pytest.mark.parametrize("load", [swap_in, make_anew])
def test_a_purge_reaches_the_loads_before_a_rename_and_none_after(users, name, load):
    root, ann, _ = users
    jobs = [run(ann, f"CREATE TABLE {name} AS SELECT 1 AS x"), run(ann, f"FROM {name}")]
    for copy in "early", "both":
        run(ann, f"CREATE TABLE {name}_{copy} AS FROM {name}")
    load(ann, name, "SELECT 2 AS x")
    rename(ann, name, f"{name}_2")
    later = [run(ann, f"CREATE TABLE {name} AS SELECT 3 AS x"), run(ann, f"FROM {name}")]
    later += [run(ann, f"CREATE TABLE {name}_late AS FROM {name}")]
    run(ann, f"INSERT INTO {name}_both FROM {name}")
    load(ann, name, "SELECT 4 AS x")
    assert root.purge(f"{name}_2").made_tables == (f"{name}_both", f"{name}_early")
    assert not any(is_kept(ann, job) for job in jobs)
    assert all(is_kept(ann, job) for job in later)


def test_a_purge_stays_clean_through_later_loads_and_their_copies(users, name):
    root, ann, _ = users
    run(ann, f"CREATE TABLE {name} AS SELECT 1 AS x")
    swap_in(ann, name, "SELECT 2 AS x")
    assert root.purge(name).is_clean
    run(ann, f"CREATE TABLE {name}_copy AS FROM {name}")
    swap_in(ann, name, f"FROM {name}")
    run(ann, f"INSERT INTO {name}_copy FROM {name}")
    assert root.last_purge(name).is_clean


@pytest.mark.parametrize("is_staged", [False, True])
@pytest.mark.parametrize("is_backup_staged", [False, True])
def test_a_purge_after_a_rename_names_the_kept_backup(users, name, is_staged, is_backup_staged):
    root, ann, _ = users

    def load(staging):
        run(ann, f"CREATE TABLE {staging or name} AS SELECT 1 AS x")
        if staging:
            rename(ann, staging, name)

    load(is_backup_staged and f"{name}_first")
    run(ann, f"CREATE TABLE {name}_early AS FROM {name}")
    rename(ann, name, f"{name}_backup")
    load(is_staged and f"{name}_second")
    run(ann, f"CREATE TABLE {name}_report AS FROM {name}_backup")
    rename(ann, name, f"{name}_2")
    purge, made = root.purge(f"{name}_2"), (f"{name}_backup", f"{name}_early", f"{name}_report")
    assert purge.made_tables == made and not purge.is_clean
    for table in made:
        run(ann, f"DROP TABLE {table}")
    for table in made:
        root.purge(table)
    assert root.last_purge(f"{name}_2").is_clean


def test_a_table_that_has_left_a_name_is_not_read_in_its_later_tenure():
    first, second = (Entry(name="t", guard=Guard(new_id(), "ann")) for _ in range(2))
    view = renamed(view_of({key_of("t"): first}), "t", "backup")
    view = renamed(view | view_of({key_of("t"): second}), "t", "u")
    assert Identity(view, "u").is_among(origins_of(view, {"t": first}, makes=True).keys())


def test_a_purge_names_only_the_tables_that_passed_through_the_same_name_first(users, name):
    root, ann, _ = users
    for each in "ab":
        run(ann, f"CREATE TABLE {name} AS SELECT 1 AS x")
        run(ann, f"INSERT INTO {name} VALUES (2)")
        rename(ann, name, f"{name}_{each}")
        run(ann, f"CREATE TABLE {name}_{each}_copy AS FROM {name}_{each}")
    assert root.purge(f"{name}_a").made_tables == (f"{name}_a_copy",)
    assert root.purge(f"{name}_b").made_tables == (f"{name}_a", f"{name}_a_copy", f"{name}_b_copy")


@pytest.mark.parametrize("is_renamed_earlier", [False, True])
def test_an_earlier_releases_origin_still_counts_beside_the_names_new_table(is_renamed_earlier):
    old = Entry(name="t", guard=Guard("0123456789abcdef", "ann"))
    view = view_of({former_key("u"): ["t"]})
    view = view if is_renamed_earlier else renamed(view_of({key_of("t"): old}), "t", "u")
    view |= view_of({key_of("t"): (new := Entry(name="t", guard=Guard(new_id(), "ann")))})
    fresh = origins_of(view, {"t": new}, makes=True)
    assert id_key(new.guard.id) in fresh and not Identity(view, "u").is_among(fresh.keys())
    assert Identity(view, "u").is_among(tenures.merged({origin_key("t"): 0.0}, fresh).keys())


@pytest.fixture
def report(users, name):
    """It is made from the table of that name, and Bob is granted only the report."""
    _, ann, _ = users
    ann.upload(name, rows(1))
    run(ann, f"CREATE TABLE {name}_report AS FROM {name}")
    ann.grant(f"{name}_report", "bob")
    return f"{name}_report"


@pytest.mark.parametrize("aside", ["ALTER TABLE {0} RENAME TO {0}_masked", "DROP TABLE {0}"])
def test_a_table_that_is_renamed_to_a_sources_name_is_a_new_source(users, name, report, aside):
    _, ann, bob = users
    ann.upload(f"{name}_raw", rows(2))
    run(ann, aside.format(name))
    rename(ann, f"{name}_raw", name)
    with pytest.raises(JobStopped, match="reads private data"):
        run(ann, f"INSERT INTO {report} FROM {name}")
    run(ann, f"CREATE OR REPLACE TABLE {report} AS FROM {name}")
    assert not can(run, bob, f"FROM {report}")


def test_a_renamed_source_is_the_same_and_lends_its_names_to_no_other(users, name, report):
    _, ann, bob = users
    ann.upload(other := f"{name}_raw", rows(2))
    rename(ann, name, f"{name}_2")
    run(ann, f"CREATE OR REPLACE TABLE {report} AS FROM {name}_2")
    rename(ann, other, name, f"{name}_2", other)
    run(ann, f"INSERT INTO {report} FROM {other}")
    with pytest.raises(JobStopped, match="reads private data"):
        run(ann, f"INSERT INTO {report} FROM {name}")
    assert can(run, bob, f"FROM {report}")


@pytest.mark.parametrize("load", [swap_in, make_anew])
def test_a_source_that_is_loaded_as_before_is_the_same_and_listed_once(users, name, load):
    _, ann, bob = users
    ann.upload(name, rows(1))
    load(ann, name, "SELECT 1 AS x")
    run(ann, f"CREATE TABLE {name}_report AS FROM {name}")
    ann.grant(f"{name}_report", "bob")
    sizes = []
    for _ in range(3):
        load(ann, name, "SELECT 2 AS x")
        run(ann, f"INSERT INTO {name}_report FROM {name}")
        job = run(ann, f"CREATE OR REPLACE TABLE {name}_copy AS FROM {name}_report")
        sizes.append(len(job.compiled().job.made_from[f"{name}_report"]))
    assert len(set(sizes)) == 1 and can(run, bob, f"FROM {name}_report")


@pytest.mark.parametrize("has_ended", [False, True])
def test_an_earlier_releases_source_goes_by_its_name_unless_a_table_has_left_that(has_ended):
    made_from = Source("s", "ann", ""), Source("s", "ann", "x")
    table = Entry(name="t", guard=Guard("t", "ann", True), made_from=made_from)
    new = Guard("new", "ann", True)
    records = {key_of("t"): table, grants_key("t"): Grants.of("t", [Grant("bob")])}
    records |= {key_of("s"): Entry(name="s", guard=new), RENAMED + "new": ["tmp", "s"]}
    records[RENAMED + "old"] = ["s", "aside"]
    if not has_ended:
        records[key_of("aside")] = Entry(name="aside", guard=Guard("old", "ann", True))
    job = Job("j", "ann", 0.0, Request("FROM s"), "", None, guards={"s": new}, reads={"s": ("x",)})
    assert bool(Access(view_of(records)).grants_to_keep(table, job)[1]) == has_ended


def test_the_last_table_to_have_had_its_names_is_not_forgotten():
    records = {RENAMED + str(n): [("tmp", n, n), ("t", n, n)] for n in (1, 2, 10)}
    assert renamed_and_ended(view_of(records)) == {"1", "2"}


def test_origins_keep_the_id_of_a_table_that_their_transaction_renames():
    ids = {id_key(str(n)): 0.0 for n in range(sources.MOST_IDS + 1)}
    assert set(sources.origins({}, ids, [], {RENAMED + "2"})) == {id_key("2")}


@pytest.mark.parametrize("change", ["revoke", "make private"])
async def test_a_commit_with_no_room_for_its_sources_marks_still_yields_to_their_rights(change):
    draft, drafting = Draft({}, ANN, Mock()), Mock(_records={})
    draft.sources = {f"mark/{n}": 1 for n in range(200)}
    expected = Drafting._commit_of(drafting, draft, []).expect
    entries = AsyncMock(changed=Mock(), **{"read.return_value": (Entry(name="t"), 1)})
    entries._recorded.return_value, entries._write_anew.return_value = set(), {}
    new = Entry(name="t", guard=Guard(private=change == "make private"))
    put = {grants_key("t"): b""} if change == "revoke" else {}
    await Entries.write(entries, new, 1, put=put)
    assert expected.keys() & entries.ledger.commit.call_args.args[1].keys()


@pytest.mark.xfail(reason="it cannot be told from a table that a load has set aside")
def test_a_purge_spares_a_live_table_that_once_had_the_name(users, name):
    root, ann, bob = users
    run(ann, f"CREATE TABLE {name} AS SELECT 1 AS x")
    rename(ann, name, f"{name}_anns")
    run(bob, f"CREATE TABLE {name} AS SELECT 2 AS x")
    assert not root.purge(name).made_tables


@pytest.mark.xfail(reason="it cannot be told from a backup that a load has kept")
def test_a_purge_does_not_name_a_table_that_only_passed_through_the_same_name(users, name):
    root, ann, _ = users
    for each in "ab":
        run(ann, f"CREATE TABLE {name} AS SELECT 1 AS x")
        run(ann, f"INSERT INTO {name} VALUES (2)")
        rename(ann, name, f"{name}_{each}")
        run(ann, f"CREATE TABLE {name}_{each}_copy AS FROM {name}_{each}")
    assert root.purge(f"{name}_b").made_tables == (f"{name}_b_copy",)


@pytest.mark.xfail(reason="a staging name cannot be told from a table's own former name")
def test_a_purge_spares_the_dropped_tables_that_passed_through_the_same_name():
    view = {}
    for id, to in (other := new_id(), "a"), (new_id(), "b"):
        view |= view_of({key_of("tmp"): Entry(name="tmp", guard=Guard(id, "ann"))})
        view = renamed(view, "tmp", to)
    del view[key_of("a")]
    assert other not in Identity(view, "b").ids


@pytest.mark.xfail(reason="origins keep a key for each name that a table has drawn on")
def test_origins_do_not_grow_with_the_names_of_dropped_staging_tables():
    def size(loads):
        names = {origin_key(f"staging_{n}"): 0.0 for n in range(loads)}
        return len(encode(sources.origins({}, names, [])))

    assert size(20_000) <= size(10_000)
