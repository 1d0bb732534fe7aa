"""A segment gives back every value that it was given, and is never trusted once it is damaged."""

from decimal import Decimal
from math import inf, nan

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.synopses.shards import Extent
from foresum.scan.decode import Unsupported
from foresum.synopses.shards import segments
from tests.scan.files import random_table

ENGINE, CHUNKS = Engine(), ChunkSet([4, 9, 11])


def dealt(rows, key):
    is_spread = (
        [value in (None, 7) for value in rows[key].to_pylist()] if key else [True] * len(rows)
    )
    rows = rows.append_column("_chunk", pa.array(np.resize(np.uint32([4, 9]), len(rows))))
    return rows.append_column("_spread", pa.array(is_spread, pa.bool_()))


def write(path, rows, key=None):
    columns = ENGINE.describe("FROM rows", rows=rows)
    rows, sort_by = dealt(ENGINE.query("FROM rows", rows=rows), key), {c.name: 0.3 for c in columns}
    return rows, columns, segments.write(path, rows, CHUNKS, columns, key, sort_by)


def as_text(rows):
    return ENGINE.query("SELECT r::VARCHAR FROM r ORDER BY 1", r=rows)[0].to_pylist()


ENDS = {
    "wide": pa.array([2**63 - 1, -(2**63), 0, None, -1]),
    "stepped": pa.array([-(2**63), 2**62, 0]),
    "doubles": pa.array([nan, inf, -inf, 5e-324, -1.7e308, 0.0, None, 1 / 3]),
    "signs": pa.array([-0.0, 0.0, -nan, 1.5, None]),
    "singles": pa.array([-0.1, 0.1, inf, nan, 1e-45, None], pa.float32()),
    "cents": pa.array([-12.34, 0.05, 1e9]),
    "endless": pa.array([2**63 - 1, 1 - 2**63, 17, None], pa.timestamp("us")),
    "early": pa.array([-(10**15) - 1, 10**15 + 7], pa.timestamp("ns")),
    "hours": pa.array([3600, 7200, 86_400], pa.timestamp("s")),
    "money": pa.array([Decimal("-92233720368547758.08"), Decimal("0.01")], pa.decimal128(30, 2)),
    "texts": pa.array(["", None, "a\0b", "a", "é" * 3000]),
    "no text": pa.array([None], pa.string()),
    "no float": pa.array([None], pa.float64()),
}


@pytest.mark.parametrize("count", [0, 1, 8, 5000])
def test_the_ends_of_each_type_come_back(tmp_path, count):
    random = np.random.default_rng(count)
    rows = pa.table(
        {n: each.take(random.permutation(count) % len(each)) for n, each in ENDS.items()}
    )
    rows, columns, facts = write(tmp_path / "a", rows)
    assert as_text(segments.read(ENGINE, tmp_path / "a", columns)) == as_text(rows)
    assert segments.check(tmp_path / "a") == replace(facts, peaks=None)
    assert (facts.rows, facts.size) == (count, (tmp_path / "a").stat().st_size)


@pytest.mark.parametrize("key", ["id", "name", None])
def test_a_merge_keeps_the_rows_of_the_chunks_that_are_left(tmp_path, key):
    random, paths = np.random.default_rng(5), [tmp_path / name for name in "abc"]
    (a, columns, _), (b, *_) = (write(path, random_table(random, 3000), key) for path in paths[:2])
    segments.merge(ENGINE, paths[2], paths[:2], ChunkSet([9, 11, 12]), columns, key, {"ts": 1})
    rows = pa.concat_tables([a, b])
    want = rows.filter(rows["_chunk"].to_numpy() == 9)
    assert as_text(segments.read(ENGINE, paths[2], columns)) == as_text(want)
    assert segments.Segment(paths[2]).footer.chunks == ChunkSet([9, 11])


def test_facts_bound_what_one_light_key_or_spread_row_adds(tmp_path):
    money = pa.array([Decimal(n) for n in ("1.5", "-2.5", "3", "1", "1", "1", "3.5")])
    columns = {"k": [1, 1, 2, 7, 7, 7, None], "money": money, "x": [1, None, 2, -9, 9, 9, 0.5]}
    facts = write(tmp_path / "a", pa.table(columns | {"odd": [nan] + [1.0] * 6}), "k")[2]
    assert (facts.rows, facts.key_rows) == (7, 2)
    assert facts.columns["money"] == Extent(-2.5, 3.5, 4.0)
    assert facts.columns["x"] == Extent(-9, 9, 9)
    assert facts.columns["odd"] == Extent(1, inf, inf)


def test_a_value_that_is_too_wide_leaves_no_file(tmp_path):
    with pytest.raises(Unsupported):
        write(tmp_path / "a", pa.table({"n": pa.array([2**64 - 1], pa.uint64())}))
    assert not list(tmp_path.iterdir())


def test_a_changed_bit_is_found_or_changes_no_row(tmp_path):
    random, path = np.random.default_rng(1), tmp_path / "a"
    rows = random_table(random, 2500).select(["id", "ratio", "name", "ts"])
    columns, found = write(path, rows, "id")[1], 0
    sound, want = path.read_bytes(), segments.read(ENGINE, path, columns)
    for at in range(len(sound) - 1, 0, -151):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :])
        try:
            assert segments.read(ENGINE, path, columns) == want
        except segments.Damaged:
            found += 151
            with pytest.raises(segments.Damaged):
                segments.check(path)
    assert found > 0.95 * len(sound)


@pytest.mark.parametrize("harm", [lambda b: b"", lambda b: b[:-1], lambda b: b[64:], lambda b: b])
def test_a_file_that_is_cut_or_has_anothers_name_is_damaged(tmp_path, harm):
    write(tmp_path / "a", pa.table({"n": range(100)}))
    sound = (tmp_path / "a").read_bytes()
    (path := tmp_path / ("b" if harm(sound) == sound else "a")).write_bytes(harm(sound))
    with pytest.raises(segments.Damaged):
        segments.check(path)
