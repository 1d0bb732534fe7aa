"""What a job is predicted to read of the shards, and when files cost less."""

import pytest
from msgspec.structs import replace

from foresum.compiler import compile_query
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.planner.shards.routes import spread_of
from foresum.synopses.bids import Inquiry
from foresum.synopses.shards import access
from tests.sharding.rig import Rig


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    (rig := Rig(tmp_path_factory.mktemp("visits"))).update()
    return rig


def inquiry_of(rig, rest):
    request, table = Request(f"SELECT {rest}"), rig.table
    plan = compile_query(rig.engine, request, "t", table.layout, {}, 0.0)
    return Inquiry(rig.engine, plan, table, rig.synopsis, table.everything, ChunkSet())


@pytest.mark.parametrize(("column", "has_shards"), [("paid", False), ("score + price + n", True)])
def test_one_chunk_comes_from_shards_if_much_of_its_file_would_be_read(rig, column, has_shards):
    holders = tuple((f"worker-{n}",) for n in range(rig.synopsis.shards.sharding.count))
    inquiry = inquiry_of(rig, f"max({column}) FROM t")._replace(
        table=replace(rig.table, chunks=[replace(c, size=20_000_000) for c in rig.table.chunks]),
        synopsis=replace(rig.synopsis, shards=replace(rig.synopsis.shards, holders=holders)),
    )
    path, why = access.choose(inquiry, inquiry.wanted[:1])
    assert (bool(path), "files cost less" in why) == (has_shards, not has_shards)


def test_a_threshold_adds_its_column_to_the_bytes_and_spares_none(rig):
    def size(where):
        inquiry = inquiry_of(rig, f"sum(score) FROM t {where}")
        return access.choose(inquiry, inquiry.wanted)[0].read.size

    assert size("WHERE price > 5") > size("")


def test_a_text_with_too_many_values_to_list_is_taken_to_have_many(rig):
    plan = inquiry_of(rig, "page, colour, count(*) FROM t GROUP BY ALL").plan
    values = spread_of(rig.table, rig.synopsis.summaries, plan, rig.table.everything).values
    assert values["colour"] <= 4 and values["page"] > 500
