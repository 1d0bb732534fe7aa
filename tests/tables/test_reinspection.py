"""A new edition inspects one sound copy of every file, and makes the table as an add would."""

import gzip
import shutil

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.coordinator.files import reconcile
from foresum.coordinator.upgrade.reassembly import keeps_samples
from foresum.model.errors import TableError, Unavailable
from foresum.tables import Survey
from foresum.tables.stores import storage
from foresum.tables.stores.sums import has_sums
from tests.tables import test_s3
from tests.tables.deleting import Delta
from tests.tables.rig import PLAIN, add, ask, flip, summary, table_of, write
from tests.tables.test_lake_changes import looker
from tests.tables.test_lakes import catalog_in, hinted, iceberg, read, rows
from tests.tables.test_versions import survey
from tests.tables.upgrading import Pool, as_of, upgraded

server, store, url = test_s3.server, test_s3.store, test_s3.url
MAP = pa.map_("string", "int64")


def with_chunks(table, **fields):
    return replace(table, chunks=[replace(chunk, **fields) for chunk in table.chunks])


def lives(table):
    return [(c.id, c.path, c.holders, c.stamps, c.inodes, c.piece, c.wanted) for c in table.chunks]


@pytest.fixture
def large(engine, tmp_path, monkeypatch):
    """Its one file is known by its ends, and is on x and y. z has a replica."""
    monkeypatch.setattr(storage, "HASHED_WHOLE", 200_000)
    for place in "x", "y", "z-replicas":
        write(tmp_path / place / "a.parquet", {"x": range(100_000)}, **PLAIN)
    table = with_chunks(survey(engine, tmp_path, "xy")[0], holders=("x", "y", "z"), piece="p")
    return with_chunks(table, content=storage.digest_whole(tmp_path / "x/a.parquet"))


def test_what_an_add_would_refuse_is_refused(engine, tmp_path):
    old = table_of(engine, tmp_path, "k,x\na,120\nb,345\nc,78\nAll,543\n", all_rows=True)
    with pytest.raises(TableError, match="row of totals"):
        upgraded(engine, replace(old, reader=replace(old.reader, all_rows=False)))


def test_files_that_are_alike_go_on_counting(engine, tmp_path):
    old = table_of(engine, tmp_path, "x\n1\n", "x\n1\n", "x\n2\n", accept_duplicates=True)
    new = upgraded(engine, replace(old, reader=replace(old.reader, accept_duplicates=False)))
    assert lives(new) == lives(old) and not new.reader.accept_duplicates


def test_chunks_keep_their_ids_and_order_and_gain_what_an_add_stores(engine, tmp_path):
    old = None
    for number in 3, 1, 2:
        (tmp_path / f"{number}.csv.gz").write_bytes(gzip.compress(b"k,x\n" + b"a,1\n" * number))
        old = add(engine, tmp_path, old)
    new = upgraded(engine, old)
    assert lives(new) == lives(old) and new.next_id == old.next_id
    assert new.summaries["rows"].to_pylist() == [3, 1, 2]
    assert all(c.unpacked for c in new.chunks) and not any(c.unpacked for c in old.chunks)


def test_a_file_with_only_replicas_is_inspected_in_one(engine, tmp_path, large):
    old = with_chunks(large, holders=("z",), stamps=(), inodes=(), wanted=2, content="")
    new = (pool := Pool(engine, tmp_path, "xyz")).upgraded(old)
    assert pool.asked == [("z-replicas", "a.parquet")] and lives(new) == lives(old)
    assert new.chunks[0].content == large.chunks[0].content


def test_one_copy_stands_for_those_of_absent_workers(engine, tmp_path, large):
    for live, place in ("xyz", "x"), ("y", "y"), ("z", "z-replicas"):
        new = (pool := Pool(engine, tmp_path, live)).upgraded(large)
        assert pool.asked == [(place, "a.parquet")] and lives(new) == lives(large)


def test_a_damaged_copy_is_passed_over_and_never_believed(engine, tmp_path, large):
    for place in "x", "y":
        flip(tmp_path / place / "a.parquet", 400_000)
    stamps = tuple((tmp_path / place / "a.parquet").stat().st_ctime_ns for place in "xy")
    rotten = with_chunks(large, stamps=stamps)
    new = Pool(engine, tmp_path, "xyz").upgraded(rotten)
    assert new.chunks[0].content == large.chunks[0].content
    with pytest.raises(Unavailable, match=r"inspected again by z, as a\.parquet .* damaged"):
        Pool(engine, tmp_path, "xy").upgraded(rotten)
    flip(tmp_path / "z-replicas/a.parquet", 400_000)
    with pytest.raises(TableError, match=r"a\.parquet has changed or is damaged \(on x\)"):
        Pool(engine, tmp_path, "xyz").upgraded(rotten)


def test_a_later_attempt_asks_only_about_the_absent_workers_files(engine, tmp_path):
    for number, worker in enumerate("xy"):
        write(tmp_path / worker / f"{number}.parquet", {"x": [number]})
    old, pool = survey(engine, tmp_path, "xy")[0], Pool(engine, tmp_path, "x")
    with pytest.raises(Unavailable, match=r"1\.parquet must be inspected again by y"):
        pool.upgraded(old)
    pool.live["y"] = None
    assert lives(pool.upgraded(old)) == lives(old)
    assert pool.asked == [("x", "0.parquet"), ("y", "1.parquet")]


def test_a_holder_that_hangs_is_passed_over(engine, tmp_path, large):
    (pool := Pool(engine, tmp_path, "xyz")).hung = {"x", "y"}
    assert lives(pool.upgraded(large)) == lives(large)
    (pool := Pool(engine, tmp_path, "xyz")).hung = {"x", "y", "z"}
    with pytest.raises(Unavailable, match="by x or y or z, as there was no answer"):
        pool.upgraded(large)


def test_a_holder_that_dies_midway_costs_the_others_none_of_their_work(engine, tmp_path):
    for number, worker in enumerate("xy"):
        write(tmp_path / worker / f"{number}.parquet", {"x": [number]})
    old, pool = survey(engine, tmp_path, "xy")[0], Pool(engine, tmp_path, "xy")
    pool.hung = {"y"}
    with pytest.raises(Unavailable):
        pool.upgraded(old)
    pool.hung = set()
    assert lives(pool.upgraded(old)) == lives(old)
    assert pool.asked == [("x", "0.parquet"), ("y", "1.parquet")]


def test_copies_that_the_first_release_did_not_compare_are_compared(engine, tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "HASHED_WHOLE", 200_000)
    for worker in "xy":
        path = write(tmp_path / worker / "a.parquet", {"x": range(100_000)}, **PLAIN)
    flip(path, 400_000)
    monkeypatch.setattr(Survey, "to_compare", lambda _: [])
    old = as_of(0, survey(engine, tmp_path, "xy")[0], quirks=None)
    with pytest.raises(TableError, match=r"copies of a\.parquet on x, y differ"):
        Pool(engine, tmp_path, "xy").upgraded(old)
    with pytest.raises(Unavailable, match="inspected again by y"):
        Pool(engine, tmp_path, "x").upgraded(old)


def test_only_a_file_that_is_untouched_gains_a_hash(engine, tmp_path, large):
    old = with_chunks(
        large, holders=("x",), stamps=large.chunks[0].stamps[:1], inodes=(), content=""
    )
    assert Pool(engine, tmp_path, "x").upgraded(old).chunks[0].content == large.chunks[0].content
    flip(tmp_path / "x/a.parquet", 400_000)
    with pytest.raises(TableError, match="has changed"):
        Pool(engine, tmp_path, "x").upgraded(old)


def test_a_heavy_tables_files_are_summed_before_they_count(engine, tmp_path, large, monkeypatch):
    monkeypatch.setattr(reconcile, "LIGHT_BYTES", 0)
    old = with_chunks(add(engine, tmp_path / "x"), content=large.chunks[0].content, sums="0123abcd")
    (chunk,) = upgraded(engine, old).chunks
    assert has_sums(chunk) and chunk.is_unproved and chunk.content == old.chunks[0].content


@test_s3.pytestmark
def test_heavy_objects_count_before_they_are_hashed_again(
    engine, tmp_path, large, store, url, monkeypatch
):
    monkeypatch.setattr(reconcile, "LIGHT_OBJECT_BYTES", 0)
    test_s3.put(store, f"{url}/a.parquet", (tmp_path / "x/a.parquet").read_bytes())
    old = with_chunks(add(engine, url), content=large.chunks[0].content)
    (chunk,) = upgraded(engine, old).chunks
    assert chunk.outline and chunk.is_unproved and chunk.content == old.chunks[0].content


@pytest.mark.parametrize("has_log", [True, False])
def test_a_lakes_maps_are_searched_for_repeated_keys(engine, tmp_path, has_log):
    maps = pa.array([[("k", 10), ("k", 20)]], MAP)
    source = hinted(iceberg(catalog_in(tmp_path), rows(1, m=maps)))
    old = as_of(2, add(engine, source), quirks=())
    assert ask(engine, old, "SELECT m['k'] FROM t") == [(10,)]
    new = upgraded(engine, old, looker(source)() if has_log else None)
    assert ask(engine, new, "SELECT m['k'] FROM t") == [(20,)]


@pytest.mark.parametrize("change", ["none", "renamed", "gone"])
def test_a_pinned_lake_keeps_its_names_and_deleted_rows(engine, tmp_path, change):
    given = rows(1, 2, 3, n=[None, 5, None], s=[{"a": 1}] * 3, m=pa.array([[("k", 1)]] * 3, MAP))
    (lake := Delta(tmp_path, given.schema, "name")).append(given)
    lake.delete({0: [0]})
    old = add(engine, tmp_path, types={"x": "DOUBLE"})
    if change != "none":
        lake.rename({"n": "other"})
    seen = looker(tmp_path)()
    if change == "gone":
        shutil.rmtree(tmp_path / "_delta_log")
    new = upgraded(engine, old, None if change == "gone" else seen)
    assert read(engine, new) == read(engine, old) and len(read(engine, new)) == 2
    assert (new.layout.columns, new.field_ids) == (old.layout.columns, old.field_ids)
    assert new.summaries["rows"].to_pylist() == [2] and summary(new, "nulls", "n") == [None]
    assert [chunk.logged for chunk in new.chunks] == [chunk.logged for chunk in old.chunks]


def test_samples_are_kept_only_where_no_value_is_converted(engine, tmp_path):
    write(tmp_path / "plain/k=1/a.parquet", {"x": [1]})
    write(tmp_path / "shadowed/x=2/a.parquet", {"x": [1]})
    write(tmp_path / "widened/a.parquet", {"x": [1]})
    write(tmp_path / "widened/b.parquet", {"x": [0.5]})
    write(tmp_path / "durations/a.parquet", {"x": pa.array([1], pa.duration("s"))})
    (tmp_path / "text.csv").write_text("k,x\na,1\n")
    tables = {source.name: add(engine, source) for source in tmp_path.iterdir()}
    tables["stated"] = add(engine, tmp_path / "plain", types={"k": "DOUBLE"})
    assert [name for name, table in tables.items() if keeps_samples(table, table)] == ["plain"]
