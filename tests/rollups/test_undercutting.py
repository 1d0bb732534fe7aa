"""A rollup gives way to the shards only where those would cost less."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.model.synopses.shards import Sharding, Shards, Span
from foresum.synopses.bids import Inquiry
from foresum.synopses.shards.access import undercut
from tests.rollups.rig import Rig


@pytest.mark.parametrize(
    "rolled_rows, sharded_chunks, is_undercut",
    [(10**8, 3, True), (10**8, 2, False), (2 * 10**6, 3, False)],
)
def test_a_vast_rollup_gives_way_to_shards_that_have_all_its_chunks(
    tmp_path, monkeypatch, rolled_rows, sharded_chunks, is_undercut
):
    rig = Rig(tmp_path, monkeypatch, chunks=3)
    synopsis, table = rig.store_rollups(rig.rollup("shop")), rig.table
    plan, _, paths = rig.paths("SELECT shop, sum(micros) FROM t GROUP BY 1")
    reads = [
        replace(read, packs=[replace(read.packs[0], rows=rolled_rows)]) for read in paths.reads
    ]
    span = Span("s", table.everything[:sharded_chunks], table.layout.columns, rows=10**9)
    shards = Shards(Sharding("g", None, 5), (span,), (("w",),) * 32, pa.table({}))
    none = table.everything - paths.rolled
    inquiry = Inquiry(rig.engine, plan, table, replace(synopsis, shards=shards), paths.rolled, none)
    assert reads and undercut(inquiry, reads, none, ()) == (reads if is_undercut else [])
