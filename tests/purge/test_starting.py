"""A coordinator that starts copies blobs from the others, and one of them may not be clean yet."""

import shutil

import foresum
from faults.decoding import files_with
from foresum.coordinator.purging.clearing import strike_off
from foresum.ledger import BARRIERS, Record
from foresum.model.catalog.purge import Purge, Removed
from foresum.model.catalog.versions import is_root
from foresum.model.codec import decode, encode
from tests.durability.test_cluster import paused
from tests.purge.test_leftovers import ERASED, is_over, purge, put
from tests.waiting import eventually


def blobs(node):
    return node.folder / "blobs/v1"


def test_a_clean_coordinator_that_copies_a_purged_blob_is_waited_for_again(tmp_path):
    with foresum.LocalCluster(coordinators=3, workers=1, planners=1) as cluster:
        db, (_, wiped, late, _) = foresum.connect(cluster.url), cluster.nodes
        db.add_table("other", put(tmp_path / "other.parquet", ["kept"]), samples=False)
        db.upload("people", {"email": [ERASED]})
        eventually(lambda: any(ERASED.encode() in f.read_bytes() for f in settled(late)))
        [erased] = [f.name for f in settled(late) if ERASED.encode() in f.read_bytes()]
        late.kill()
        for half_received in "tmp123", "000000000000000a.snap.db":
            (cluster.nodes[0].folder / "etcd/data/member/snap" / half_received).write_text(ERASED)
        db.table("people").drop()
        purge(db, "people")
        eventually(lambda: db.last_purge("people").absent == (late.name,))

        roots = [f for node in cluster.nodes[:3] for f in settled(node) if is_root(f.name)]
        for root in roots:  # without which one that starts sweeps no table's blob
            root.rename(root.with_suffix(f"{root.suffix}-aside"))
        late.start()
        cluster.wait()
        wiped.kill()
        shutil.rmtree(wiped.folder)
        wiped.start()
        eventually((blobs(wiped) / erased).exists)
        wiped.kill()
        for aside in blobs(late).glob("*-aside"):
            aside.rename(str(aside).removesuffix("-aside"))
        eventually(lambda: late.name not in awaited(db))
        assert awaited(db) == (wiped.name,)
        wiped.start()
        eventually(lambda: is_over(db, "people"))
        assert files_with(ERASED, cluster.folder) == []


def test_so_is_one_that_is_gone_and_may_have_copied_before_it_could_say_so():
    with foresum.LocalCluster(coordinators=3, workers=0, planners=1) as cluster:
        db, (_, gone, late) = foresum.connect(cluster.url), cluster.nodes
        db.upload("people", {"email": [ERASED]}).drop()
        with paused(late):
            purge(db, "people")
            eventually(lambda: awaited(db) == (late.name,))
            gone.kill()
        eventually(lambda: late.name not in awaited(db))
        assert awaited(db) == (gone.name,)
        gone.start()
        eventually(lambda: is_over(db, "people"))


def test_one_that_was_started_under_a_mistyped_name_is_not_waited_for():
    purge = Purge("people", "ann", 0.0, Removed(), frozenset({"c1"}), frozenset())
    view = {"purge": Record(encode(purge), 5)}
    view |= {BARRIERS + name: Record(b"", 1) for name in ("c3", "c4")}
    change = strike_off(view, "purge", 5, {"c1"}, set(), {"c1", "c2", "c3"})
    assert decode(change.put["purge"], Purge).coordinators == {"c3"}


def awaited(db):
    return (info := db.last_purge("people")).working + info.absent


def settled(node):
    return [file for file in blobs(node).iterdir() if file.suffix != ".part"]
