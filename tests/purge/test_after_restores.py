"""What a purge must know is in every backup, and a restore skips none of it."""

import json
import re
import shutil
import time
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

import foresum
from foresum.cluster import operate
from foresum.coordinator import backup, prefixes
from foresum.coordinator.audit import records
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.catalog.receipts import Receipt
from foresum.coordinator.jobs.copy_to import STAGINGS, Staging
from foresum.coordinator.jobs.purged_jobs import origins_of
from foresum.coordinator.purging import clearing, made
from foresum.ledger import Record
from foresum.model.catalog.access import Caller
from foresum.model.catalog.audit import AuditRecord
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.catalog.purge import Purge, Removed, origin_key, purge_key
from foresum.model.codec import decode, encode
from foresum.model.unload import Destination
from tests.durability.test_restoring import patient, started
from tests.purge.test_leftovers import ERASED, purge, put, stop
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
BEGUN = Purge("people", "", 1.0, Removed(), frozenset(), frozenset())


def test_every_kind_of_record_is_listed():
    source, keys = Path(foresum.__file__).parent, set()
    for package in "coordinator", "ledger", "model":
        for path in (source / package).rglob("*.py"):
            for line in re.findall(r"(?m)^(?!USED)[A-Z_, =]+ = \".*", path.read_text()):
                keys.update(re.findall(r'(?:= |, )"([a-z]+/[a-z/-]*)"', line))
    assert {"job/", "staging/", "cluster/fence"} <= keys
    listed = prefixes.KEPT + prefixes.MERGED + prefixes.NEEDLESS
    assert [key for key in keys if not key.startswith(listed)] == []


def test_a_restore_keeps_what_was_erased_and_ends_what_was_under_way(tmp_path, monkeypatch):
    old = shutil.copy(put(tmp_path / "people/a.parquet", [ERASED]), tmp_path)
    with started(workers=1) as (cluster, _), patient(cluster) as db:
        db.add_table("people", tmp_path / "people", samples=False)
        put(tmp_path / "people/a.parquet", ["kept"])
        purge(db, "people")
        operate.backup(cluster.config, tmp_path / "backup.tar")

    destination = Destination(str(tmp_path / "out/people"), token="0" * 24)
    put(Path(destination.staging) / "a.parquet", [ERASED])
    staging = Staging("copy", Caller("", True, True), destination, time.time())

    def under_way(*args):
        """As if the backup had caught a COPY, and the purge before its coordinator was clean."""
        loaded = backup.loading_order(*args)
        early = replace(decode(loaded[key := purge_key("people")], Purge), coordinators={"old"})
        worker = json.loads((cluster.nodes[1].folder / "worker.json").read_bytes())["id"]
        own = replace(staging, workers=(worker,))
        return loaded | {STAGINGS + destination.token: encode(own), key: encode(early)}

    monkeypatch.setattr(operate, "loading_order", under_way)
    with (
        started(workers=1, outputs=[str(tmp_path / "out")]) as (cluster, _),
        patient(cluster) as db,
    ):
        shutil.copy(old, tmp_path / "people/b.parquet")
        db.add_table("people", tmp_path / "people", samples=False).drop()
        operate.restore(cluster.config, tmp_path / "backup.tar")
        with pytest.raises(foresum.TableError, match=r"b\.parquet has rows that were purged"):
            db.table("people").refresh()
        eventually(lambda: db.last_purge("people").is_clean)
        assert (cluster.nodes[0].folder / "purged").exists()
        assert not Path(destination.staging).exists()

        later = put(tmp_path / f"out/team/.foresum-{'1' * 24}/a.parquet", [ERASED]).parent
        info = purge(db, "people")
        assert info.stray_folders == (str(later),) and not info.is_clean
        shutil.rmtree(later)
        assert db.last_purge("people").is_clean


def test_receipts_lose_the_hashes_of_common_ids():
    for name, own in ("people", {}), ("other", {"id": b"own"}):
        entry = Entry(name=name, large_keys={"id": b"own"}, others_keys={"id": b"learnt"})
        left = clearing._blank(Receipt(entry=entry), "people").entry
        assert (left.large_keys, left.others_keys) == (own, {})


async def test_earlier_records_lose_the_names_of_a_made_tables_columns():
    about = {"tables": ("m", "t"), "columns": ("m.zoe", "m.z@b", "t.n"), "sql": 'zoe, "z@b", "n"'}
    before, after = (AuditRecord(str(at), at, "", "query", **about) for at in (1.0, 3.0))
    archive = Archive(Mock(), mirror := Mock(listeners=[]), Mock())
    create = records.as_put(AuditRecord("2", 2.0, "", "create_table", tables=("m",)))
    mirror.listeners[0]({key: Record(value, 1) for key, value in create.items()})
    clean = await archive._cleaner(None)
    for record in before, after:  # the first may have come from a clock that lagged
        assert clean(record) == replace(record, columns=("m.*", "t.n"), sql='?, ?, "n"')


def test_both_records_of_a_purge_keep_their_bars_and_absent_workers():
    own = replace(BEGUN, began=2.0, workers=frozenset("a"), barred={"x": 2.0}, source="workers:t")
    both = backup._resumed(own, replace(BEGUN, workers=frozenset("b"), barred={"x": 1, "y": 1}))
    assert (both.workers, both.barred) == ({"a", "b"}, {"x": 2.0, "y": 1})
    assert (both.began, both.source) == (1.0, "workers:")


@pytest.mark.parametrize("verbs", [["upload", "create"], ["create", "upload"], ["create"], []])
async def test_an_unmarked_table_is_cleared_only_if_the_audit_log_has_nothing_but_uploads(verbs):
    """The records' order is only that of their coordinators' clocks, and old ones expire."""
    archive = Archive(Mock(), mirror := Mock(listeners=[]), Mock())
    for table, own in ("old", verbs), ("uploaded", ["upload"]):
        for at, verb in enumerate(own):
            record = AuditRecord(table + verb, float(at), "", f"{verb}_table", tables=(table,))
            mirror.listeners[0]({k: Record(v, 1) for k, v in records.as_put(record).items()})
    heir = Entry(name="heir", origins={origin_key("old"): 0})
    entries = Entry(name="old"), Entry(name="uploaded"), heir
    view = {key_of(entry.name): Record(encode(entry), 1) for entry in entries}
    unknown = made.untraced(view) - await archive.only_uploaded()
    assert made.at_first(view, BEGUN, [], None, unknown) == ("heir", "old")


@pytest.mark.parametrize("source", ["people", "system.jobs"])
def test_a_made_table_is_named_though_the_purges_clock_lags(source):
    """It is made from one table of before the purge, and one of after."""
    view = {purge_key("people"): Record(encode(replace(BEGUN, began=100.0)), 1)}
    old = Entry(name="old", origins=origins_of(view, {source: Entry(name=source)}, True))
    view[key_of("old")] = Record(encode(old), 2)
    lagging = replace(BEGUN, began=60.0, ordinal=made.next_rank(view, [], 60.0))
    view[purge_key("people")] = Record(encode(lagging), 3)
    new = Entry(name="new", origins=origins_of(view, {source: Entry(name=source)}, True))
    both = Entry(name="both", origins=origins_of(view, {"old": old, "new": new}, True))
    view |= {key_of(entry.name): Record(encode(entry), 4) for entry in (new, both)}
    assert made.remaining(view, lagging) == ("both", "old")


def test_this_releases_upload_is_known_with_no_help_from_the_audit_logs_clocks():
    entries = Entry(name="earlier"), Entry(name="upload", kinds=())
    view = {key_of(entry.name): Record(encode(entry), 1) for entry in entries}
    assert made.untraced(view) == {"earlier"}


def test_a_second_cluster_names_the_staging_of_the_first_and_leaves_it_alone(tmp_path):
    (out := tmp_path / "out").mkdir()
    with started(workers=2, outputs=[out]) as (first, _), patient(first) as db:
        put((holder := first.nodes[-1]).folder / "chunks/people/a.parquet", ["kept"])
        db.add_table("people", "workers:people", samples=False, copies=1)
        db.upload("other", {"n": [1]})
        stop(db, holder)
        job = db.submit(f"COPY (FROM people) TO '{out}/people'", allow_stale=True)
        [staging] = out.iterdir()
        operate.backup(first.config, tmp_path / "backup.tar")
        with started(workers=1, outputs=[out]) as (second, _), patient(second) as drill:
            operate.restore(second.config, tmp_path / "backup.tar")
            drill.job(job.id).cancel()
            info = purge(drill, "other")
            holder.start()
            assert job.result(90)["rows"].to_pylist() == [1]
            assert info.stray_folders == (str(staging),)
            eventually(lambda: not drill.last_purge("other").stray_folders)
