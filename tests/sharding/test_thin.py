"""Thin shards: which a table gets, what they hold, and what they know of other keys."""

from collections import Counter
from itertools import combinations

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.synopses.numbering import ranges_of
from foresum.model.synopses.shards import Sharding, heavy_list, marks_in
from foresum.model.synopses.slices import KeySlice
from foresum.model.table import Column
from foresum.synopses.local import build_here
from foresum.synopses.shards import census, dealing, segments
from foresum.synopses.shards.building import thin_choice
from foresum.synopses.shards.slices import rows_in
from tests.samples.lab import SMALL
from tests.sharding.rig import ROWS, VISITS, Rig, wanted

ORDERS = f"""{VISITS}, CASE WHEN n % 101 = 0 THEN NULL
    WHEN n % 1500 = 1 THEN 'again' ELSE 'o' || n END AS order_id"""
JOINED = "order_id", "shop_id", "user_id"


@pytest.fixture
def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(thin_choice, "LEAST_VALUES", 1000)
    return Rig(tmp_path, 3, ORDERS)


def mark_of(key):
    return int(dealing.marks(dealing.hashes(pa.array([key])))[0])


def update(rig, joined=None, others=None, seed=None, **tuning):
    old, asked = rig.refresh(), replace(wanted(**tuning), joined=joined, others_keys=others or {})
    asked = replace(asked, thin_seed=seed)
    rig.synopsis = build_here(rig.engine, rig.source, rig.table, 1, rig.store, SMALL, old, asked)
    return {s.sharding.key.name + " spread" * s.sharding.keeps_spread: s for s in rig.synopsis.thin}


def assert_has_its_slice(rig, shards):
    own, held = shards.sharding, Counter()
    for span in shards.spans:
        for shard in range(own.count):
            path = rig.store.path(own.segment_id(span.name, shard))
            rows = segments.read(rig.engine, path, span.columns, rig.table.everything)
            held.update(rows["n"].to_pylist())
    everything = rig.engine.query(f"FROM '{rig.data}/*.parquet'")
    ranges = ChunkSet(ranges_of(own.seed, bits := own.thin + own.bits)[: own.count].tolist())
    part = KeySlice(own.key.name, bits, ranges, own.heavy, own.keeps_spread)
    assert part.is_within(own) and held == Counter(rows_in(part, everything)["n"].to_pylist())


def test_they_follow_the_files_and_count_the_keys_that_they_lack(rig):
    assert update(rig) == {}
    thin = update(rig, JOINED)
    assert thin.keys() == {"order_id", "order_id spread", "user_id"}
    (found,) = (span.census for span in thin["order_id"].spans)
    again, prices = (
        found.outsize[mark_of("again")],
        f"sum(abs(price))::DOUBLE FROM '{rig.data}/*.parquet'",
    )
    spent = rig.engine.query(f"SELECT {prices} WHERE order_id = 'again'")[0][0].as_py()
    assert (found.key_rows, len(found.outsize), again.key_rows) == (1, 1, 6)
    assert 799 < found.columns["price"].peak < 800 and found.columns["score"].peak == np.inf
    assert again.columns["price"].peak == pytest.approx(spent)
    assert marks_in(thin["order_id spread"].sharding.heavy) == {mark_of("again")}
    assert thin["order_id"].fact("key_rows").max() == 1
    for files in range(4, 8):
        rig.write(files - 1, ORDERS, ROWS)
        later = update(rig)
    assert sum(census.largest_key([s.census], ()).key_rows for s in later["order_id"].spans) == 14
    for name, shards in later.items():
        assert shards.sharding == thin[name].sharding and len(shards.spans) < 4
        assert_has_its_slice(rig, shards)
    assert update(rig, JOINED)["order_id"].sharding == thin["order_id"].sharding
    assert update(rig, ()) == {}


def test_another_tables_large_key_is_kept_though_most_files_lack_it(rig):
    assert update(rig, ("n",)).keys() == {"n"}
    update(rig, ("n",), {"n": heavy_list({mark_of(5)})})
    rig.write(3, ORDERS, ROWS)
    spread = update(rig)["n spread"]
    assert spread.chunks == rig.table.everything and 0 < sum(s.rows for s in spread.spans) < 9
    assert_has_its_slice(rig, spread)


def keys_in(rig, shards):
    own, (span,) = shards.sharding, shards.spans
    paths = (rig.store.path(own.segment_id(span.name, shard)) for shard in range(own.count))
    read = (segments.read(rig.engine, path, span.columns, rig.table.everything) for path in paths)
    return {key for rows in read for key in rows["order_id"].to_pylist()}


def test_any_two_seeds_share_keys_only_by_chance(rig):
    kept = []
    for seed in None, 0, 1, 16, 17, 257:
        thin = update(rig, JOINED[:1], seed=seed, total_budget=9)
        for shards in thin.values():
            assert_has_its_slice(rig, shards)
        kept.append(keys_in(rig, thin["order_id"]))
    assert all(len(one & other) < len(one) / 3 for one, other in combinations(kept, 2))


def test_whole_shards_leave_them_room(rig):
    update(rig, total_budget=2.5)
    assert update(rig, JOINED[:1], total_budget=2.5)
    spans = [span for each in rig.synopsis.generations for span in each.spans]
    taken = sum(pack.size for pack in rig.synopsis.packs) + 2 * sum(span.size for span in spans)
    assert taken <= 2.5 * rig.table.sizes.sum()


def test_a_slice_is_not_within_shards_that_lack_some_of_its_keys():
    def mark(top):
        return np.uint32(top << 28).tobytes()

    thin = Sharding("g", Column("u", "BIGINT"), 1, mark(1), thin=2)
    lean, none = replace(thin, keeps_spread=False), ChunkSet()
    assert KeySlice("u", 4, ChunkSet([1, 3]), mark(1)).is_within(lean)
    assert KeySlice("u", 4, none, mark(1) + mark(2), True).is_within(thin)
    assert not KeySlice("u", 4, ChunkSet([4]), mark(1)).is_within(thin)
    assert not KeySlice("v", 4, ChunkSet([0]), mark(1)).is_within(thin)
    assert not KeySlice("u", 4, ChunkSet([1]), b"").is_within(lean)
    assert not KeySlice("u", 4, none, mark(1), True).is_within(lean)
    assert not KeySlice("u", 4, none, mark(1) + mark(9), True).is_within(thin)
