"""What a table's shards are, and how they follow its files, its columns and its traffic."""

from threading import Lock

import numpy as np
import pyarrow as pa
import pytest

from foresum.model.errors import OutOfMemory
from foresum.synopses.census import census
from foresum.synopses.shards import dealing
from foresum.synopses.shards.building import choosing, dealer, spans, upkeep, writer
from foresum.synopses.shards.building.local import LocalShards
from tests.samples.lab import SMALL
from tests.sharding.rig import ROWS, TUNING, VISITS, Rig, job


@pytest.fixture
def rig(tmp_path):
    return Rig(tmp_path, 3)


@pytest.fixture
def dealt(monkeypatch):
    """The calls that have read a file for shards."""
    calls, deal = [], dealer.deal
    monkeypatch.setattr(dealer, "deal", lambda *args: calls.append(args[2]) or deal(*args))
    return calls


def names(columns):
    return {column.name for column in columns}


def share_taken(rig):
    packs, spans = rig.synopsis.packs, rig.synopsis.shards.spans
    return (sum(p.size for p in packs) + 2 * sum(s.size for s in spans)) / rig.table.sizes.sum()


def test_the_hash_is_fixed_and_ignores_the_width_of_integers():
    assert dealing.hashes(pa.array([-7, 0])).tolist() == [
        17078761530627714749,
        10846365408199312823,
    ]
    assert dealing.hashes(pa.array(["ünï", ""])).tolist() == [
        12871212201130036485,
        10846365408199312823,
    ]
    for kind in pa.int8(), pa.uint16(), pa.int32(), pa.uint64():
        assert dealing.hashes(pa.array([7], kind)) == dealing.hashes(pa.array([7]))


def test_a_new_table_is_dealt_by_the_id_that_repeats_and_its_bot_is_spread(rig, monkeypatch):
    monkeypatch.setattr(spans, "SEGMENT_ROWS", 2 * ROWS // 8)
    shards = rig.update()
    assert shards.sharding.key.name == "user_id" and len(shards.spans) == 2
    assert shards.chunks == rig.table.everything
    assert dealing.is_heavy(shards.sharding, dealing.hashes(pa.array([-1])))
    assert shards.fact("rows").sum() == 3 * ROWS and shards.fact("key_rows").max() < 30
    assert census(rig.synopsis)["shards"] == (16, sum(span.size for span in shards.spans), 3)


@pytest.mark.parametrize(
    ("columns", "key"),
    [
        ("n, hash(n) >> 1 AS order_id, n % 700 AS amount", None),
        ("n, 'visitor ' || hash(n) % 900 AS who, hash(n) AS too_wide", "who"),
        ("n, 'shop ' || n % 130 AS shop, (hash(n) % 5000)::INT AS buyer", "buyer"),
    ],
)
def test_other_tables_get_a_key_by_its_values_or_none(tmp_path, columns, key):
    shards = Rig(tmp_path, 6, columns).update()
    assert (shards.sharding.key and shards.sharding.key.name) == key
    assert np.ptp(shards.fact("rows")) < 0.5 * shards.fact("rows").mean()


def test_there_are_none_without_rollups_or_room_or_rows(rig):
    assert rig.build().shards is None
    assert rig.update(least_sharded_rows=10**6) is None
    assert rig.update(total_budget=0) is None


def test_new_files_are_dealt_alone_and_their_spans_merge_without_reading_files(rig, dealt):
    first = rig.update().spans[0]
    for number in range(3, 7):
        rig.write(100 * number, VISITS, ROWS // 10)
        shards = rig.update()
    assert [len(span.chunks) for span in shards.spans] == [3, 4] and shards.spans[0] == first
    assert len(dealt) == 7 and shards.fact("rows").sum() == 3.4 * ROWS


def test_removed_files_are_dropped_once_they_are_a_third_of_a_span(rig, dealt):
    rig.update()
    (rig.data / "000.parquet").unlink()
    (rig.data / "001.parquet").unlink()
    assert len(rig.refresh().shards.chunks) == 3
    shards = rig.update()
    assert shards.chunks == rig.table.everything and shards.fact("rows").sum() == ROWS
    assert len(dealt) == 3


def test_a_lost_segment_is_dealt_again_alone(rig, dealt):
    before = rig.update()
    rig.store.remove(before.segment_ids(5)[0])
    dealt.clear()
    assert rig.update() == before
    assert {call.shards for call in dealt} == {np.uint16(5).tobytes()}


def test_a_chunk_with_a_value_that_cannot_be_stored_is_tried_only_once(tmp_path, dealt):
    rig = Rig(tmp_path, 2, "n, n::UBIGINT AS big")
    rig.update()
    rig.write(2, "n, hash(n) AS big", ROWS)
    rig.update()
    shards = rig.update()
    assert (len(shards.chunks), len(shards.refused), len(dealt)) == (2, 1, 3)


def test_segments_are_made_smaller_until_they_fit_in_memory(rig, monkeypatch):
    def write_small(*args, write=writer.write):
        if args[0].suffix and len(args[-1]) > 1.5 * ROWS / 8:
            raise OutOfMemory("too large")
        return write(*args)

    monkeypatch.setattr(writer, "write", write_small)
    assert [len(span.chunks) for span in rig.update().spans] == [1, 1, 1]


def test_a_retyped_column_is_not_served_until_it_is_stored_again(rig):
    before = rig.update()
    rig.write(3, VISITS.replace("INTEGER AS shop_id", "BIGINT AS shop_id"), ROWS)
    assert not rig.refresh().shards.serving(["shop_id"]) and rig.synopsis.shards.serving(["price"])
    after = rig.update()
    assert after.sharding == before.sharding and after.serving(["shop_id"]) == list(after.spans)


def test_a_retyped_key_ends_the_generation(rig):
    rig.update()
    rig.write(3, VISITS.replace("END AS user_id", "END / 2 AS user_id"), ROWS)
    assert rig.refresh().shards is None
    assert rig.update().chunks == rig.table.everything


def test_a_table_that_outgrows_its_shards_gets_more(rig):
    before = rig.update()
    assert rig.update([], shard_rows=ROWS // 8).sharding == before.sharding
    assert rig.update([], shard_rows=ROWS // 16).sharding.count == 64
    assert rig.synopsis.next_shards is None


def test_new_traffic_sorts_segments_again_but_reads_no_file(rig, dealt):
    before, by_shop = rig.update(), [job("price", filters=["shop_id"], share=0.1)] * 60
    after = rig.update(by_shop)
    assert after.sharding == before.sharding and after.spans[0].order["shop_id"] > 0.8
    assert rig.update([*by_shop, job("price", filters=["colour"])]).spans == after.spans
    assert len(dealt) == 3


def test_spans_are_sorted_again_only_so_many_at_once_as_the_disks_peak_allows(
    tmp_path, monkeypatch
):
    def merge(executor, shards, span, parts):
        """Replaced segments are swept only once the turn after theirs has ended."""
        with lock:
            facts = merge_alone(executor, shards, span, parts)
            if not turns or turns[-1] is not shards:
                turns.append(shards)
                wanted = set().union(*(each.segments for each in turns[-2:]))
                made = {shards.sharding.segment_id(span.name, shard) for shard in facts}
                for id in on_disk().keys() - wanted - made:
                    rig.store.remove(id)
            peaks.append(2 * sum(on_disk().values()))
        return facts

    def on_disk():
        return {path.stem: path.stat().st_size for path in rig.packs.glob("shard*.pack")}

    rig, lock, merge_alone, turns, peaks = Rig(tmp_path, 8), Lock(), LocalShards.merge, [], []
    monkeypatch.setattr(spans, "SEGMENT_ROWS", ROWS // 8 + 1)
    before, at_rest = rig.update(), 2 * sum(on_disk().values())
    most = 1.55 * at_rest
    peak = most + sum(pack.size for pack in rig.synopsis.packs)
    monkeypatch.setattr(upkeep, "PEAK", peak / rig.table.sizes.sum() / TUNING["total_budget"])
    monkeypatch.setattr(LocalShards, "spans_at_once", 8)
    monkeypatch.setattr(LocalShards, "merge", merge)
    after = rig.update([job("price", filters=["colour"])] * 100)
    assert after.segments.keys().isdisjoint(before.segments) and len(peaks) == 8
    assert 1.3 * at_rest < max(peaks) <= most


def test_the_key_changes_only_for_an_id_that_is_counted_far_more(rig):
    before, pages = rig.update(), [job("page", counts="page")] * 30
    assert rig.update(pages + [job("user_id", counts="user_id")] * 15).sharding == before.sharding
    assert rig.update(pages).sharding.key.name == "page"


def test_a_design_that_proves_too_large_is_cut_to_the_budget(rig, dealt, monkeypatch):
    monkeypatch.setattr(choosing, "DENSITY", 0.01)
    assert len(rig.update(total_budget=1.2).design.columns) < 9 and share_taken(rig) <= 1.2
    assert len(dealt) == 3


def test_a_small_overrun_takes_a_column_from_the_oldest_chunks_alone(tmp_path, dealt):
    rig = Rig(tmp_path, 6)
    rig.update(least_shards=1)
    budget = 0.98 * share_taken(rig)
    old, new = (shards := rig.update(total_budget=budget)).spans
    assert share_taken(rig) <= budget and len(dealt) == 6
    assert len(old.shed) == 1 and not new.shed and old.chunks.max() < new.chunks.min()
    assert rig.update([], total_budget=budget, least_shards=1).spans == shards.spans
    assert not any(span.shed for span in rig.update().spans)


def test_a_wide_column_is_shed_where_a_narrow_one_would_leave_recent_chunks(tmp_path):
    columns = "hash(n) % 2500 AS user_id, hash(n) % 16 AS narrow, (hash(n) >> 9)::BIGINT AS wide"
    rig = Rig(tmp_path, 6, columns)
    recent = [job("wide", share=0.3)] * 90 + [job("narrow", share=0.6)] * 5
    rig.update(recent, least_shards=1, total_budget=3)
    old, new = rig.update(recent, least_shards=1, total_budget=0.97 * share_taken(rig)).spans
    assert (old.shed, new.shed) == (("wide",), ())


def test_a_span_is_not_split_if_its_parts_would_repeat_a_large_dictionary(tmp_path):
    rig = Rig(
        tmp_path, 6, "md5((hash(n) % 2500)::VARCHAR) AS user_id, n % 97 AS a, hash(n) % 999 AS b"
    )
    rig.update(least_shards=1)
    budget = 0.99 * share_taken(rig)
    (span,) = rig.update(total_budget=budget).spans
    assert len(span.shed) == 1 and share_taken(rig) <= budget


@pytest.mark.parametrize("total_budget", [0, 100])
def test_samples_stop_growing_in_a_table_that_may_have_shards(rig, monkeypatch, total_budget):
    enough = SMALL.budget * rig.table.sizes.sum() / 3
    monkeypatch.setattr("foresum.synopses.lifecycle.ENOUGH_SAMPLE_BYTES", enough)
    rig.update(total_budget=total_budget)
    size = sum(pack.size for pack in rig.synopsis.packs if pack.part in ("rank", "estimate"))
    assert size > enough and (size < 2 * enough) == bool(total_budget)


def test_a_tight_budget_keeps_the_columns_that_jobs_use(rig):
    whole = rig.update()
    size, taken = rig.table.sizes.sum(), sum(pack.size for pack in rig.synopsis.packs)
    budget = (taken + 1.4 * whole.spans[0].size) / size
    lean = rig.update([job("score", "ts")] * 40, total_budget=budget)
    assert {"user_id", "score", "ts"} <= names(lean.design.columns) < names(whole.design.columns)
    assert share_taken(rig) <= budget


@pytest.mark.parametrize("is_rekeyed", [False, True])
def test_heavy_keys_are_ranked_by_a_deeper_sample_than_the_rest(tmp_path, monkeypatch, is_rekeyed):
    """Ten buyers have 60 rows each, of which the shallow sample should have under two."""
    buyer = "if(n % 30 = 0, n // 30 % 10, 10 + hash(n) % 4000)::BIGINT"
    rig = Rig(tmp_path, 6, f"n, {buyer} AS buyer, (hash(n, 1) % 3000)::BIGINT AS user_id")
    monkeypatch.setattr(upkeep, "SAMPLE_ROWS", 200)
    monkeypatch.setattr(upkeep, "DEEP_SHARE", 1)
    monkeypatch.setattr(choosing, "HEAVY_SIGHTINGS", 0.5)
    monkeypatch.setattr(choosing, "HEAVY_RATIO", 0)
    monkeypatch.setattr(choosing, "MOST_HEAVY", 14)
    monkeypatch.setattr(choosing, "LEAST_KEYS", 1)
    if is_rekeyed:
        assert rig.update([job("user_id", counts="user_id")]).sharding.key.name == "user_id"
    sharding = rig.update([job("buyer", counts="buyer")] * 9).sharding
    assert sharding.key.name == "buyer"
    assert dealing.is_heavy(sharding, dealing.hashes(pa.array(range(10)))).sum() >= 8
