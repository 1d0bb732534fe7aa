"""Whatever bit of a file is flipped, each kind of reader gives the right rows or names the file."""

import gzip
import random
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from foresum.model.errors import ChunkError, TableError
from foresum.pieces import PieceStore
from foresum.scan import decode
from foresum.scan.source import ChunkSource
from foresum.synopses.reading import read_chunk
from foresum.synopses.samples.calls import Reading
from foresum.tables import SHARED, Survey, inspect, list_files
from foresum.tables.lakes import deletes
from foresum.tables.replicas import LEASE, with_holders, with_piece
from foresum.tables.stores import checking, s3, sums
from foresum.tables.stores.sums import MOST_BANDS
from tests.tables import test_s3
from tests.tables.deleting import Iceberg
from tests.tables.rig import PLAIN, SOURCE, add, ask, rot, write
from tests.tables.test_holding import hold
from tests.tables.test_lakes import rows

server, store, proxy, url = test_s3.server, test_s3.store, test_s3.proxy, test_s3.url
ROWS, FLIPS = 60_000, 40


def noise(rows=ROWS):
    x, y = np.random.default_rng(rows).integers(2**40, size=(2, rows))
    return {"x": x, "y": y, "k": x % 50}


def by_duckdb(path, rows=ROWS, options=""):
    pq.write_table(pa.table(noise(rows)), plain := path.with_name(".plain"))
    duckdb.sql(f"COPY (FROM read_parquet('{plain}')) TO '{path}' {options}")
    plain.unlink()


def gzipped(path):
    by_duckdb(text := path.with_name(".a.csv"), 20_000)
    path.write_bytes(gzip.compress(text.read_bytes()))


FILES = {
    "plain.parquet": lambda path: write(path, noise(), row_group_size=10_000, **PLAIN),
    "many groups.parquet": lambda path: write(path, noise(), row_group_size=400),
    "bloom.parquet": lambda path: by_duckdb(path, options="(ROW_GROUP_SIZE 10000)"),
    "tiny.parquet": lambda path: write(path, noise(1000), row_group_size=300, **PLAIN),
    "a.csv": lambda path: by_duckdb(path, 20_000),
    "a.jsonl": lambda path: by_duckdb(path, 10_000),
    "a.csv.gz": gzipped,
}


def scanned(engine, source, table, blocks=None):
    with source.open(engine, table.layout, table.chunks, ["x", "k"], blocks) as rows:
        sql = f"SELECT count(*), sum(hash(x)) FROM {rows.sql} WHERE k IN (7, 8)"
        return engine.query(sql, **rows.tables).to_pylist()


def probed(engine, source, table):
    return scanned(engine, source, table, lambda _, groups: [groups // 2])


def decoded(_, source, table, step=1):
    if not decode.can_read(table.layout, table.chunks[0], ["x"]):
        return None
    with decode.open_chunk(source, table.layout, table.chunks[0], ["x"], decode.Texts()) as file:
        groups = range(0, len(file.rows), step)
        return [file.read("x", [group]).by_row().tolist() for group in groups]


def built(engine, source, table):
    reading = Reading(summarise=True)
    return read_chunk(engine, source, table.layout, table.chunks[0], reading, None)[0].summary


READERS = {
    "DuckDB": scanned,
    "probe": probed,
    "decoder": decoded,
    "decoder that skips": lambda *facts: decoded(*facts, step=4),
    "build": built,
}


def hashed(engine, source):
    """As a cluster has it."""
    survey = Survey("t", {SHARED: list_files(source, Path())}, None, source)
    order = replace(survey.order(survey.wanted[SHARED]), is_hashed=True)
    survey.receive(SHARED, inspect(engine, order, Path()))
    return survey.table(engine)


class Place(NamedTuple):
    source: ChunkSource
    table: object
    flip: object
    """Flips some bits at an offset, or flips them back."""


@contextmanager
def placed(where, engine, path, request):
    folder = path.parent
    if where == "object":
        store, url, flips = *map(request.getfixturevalue, ("store", "url")), {}
        test_s3.put(store, f"{url}/{path.name}", path.read_bytes())
        table, read = hashed(engine, url), s3.read

        def damaged(version, start, end):
            data = bytearray(read(version, start, end))
            for at in (at for at in flips if start <= at < end):
                data[at - start] ^= flips[at]
            return bytes(data)

        request.getfixturevalue("monkeypatch").setattr(s3, "read", damaged)
        yield Place(SOURCE, table, lambda at, bits: flips.update({at: flips.get(at, 0) ^ bits}))
        return
    table, source = add(engine, path), SOURCE
    if where == "replica":
        pieces = PieceStore(folder / ".worker").of(LEASE)
        chunk = with_piece("t", replace(table.chunks[0], holders=("a",)))
        with pieces.draft() as draft:
            draft.append(0, path.read_bytes())
            draft.commit(chunk.piece)
        table = replace(table, chunks=[with_holders(chunk, ["a"], ["b"])])
        source, path = ChunkSource(folder, replicas=pieces), pieces.path(chunk.piece)
    elif where == "held":
        source, moved = SOURCE.holding((held := hold(table, folder)).loan), folder / ".moved"
        path = path.rename(moved)
        request.addfinalizer(held.let_go)
    yield Place(source, table, lambda at, bits: rot(path, at, bits))


@pytest.mark.parametrize(
    "where", ["original", "replica", "held", pytest.param("object", marks=test_s3.pytestmark)]
)
@pytest.mark.parametrize("name", FILES)
def test_no_flipped_bit_changes_what_is_read(engine, in_memory, request, name, where):
    FILES[name](path := in_memory / name)
    size, chance, failures = path.stat().st_size, random.Random(name + where), set()
    with placed(where, engine, path, request) as (source, table, flip):
        truths = {kind: read(engine, source, table) for kind, read in READERS.items()}
        readers = [kind for kind in READERS if truths[kind] is not None]
        for turn in count():
            if turn >= FLIPS and failures == set(readers):
                break
            assert turn < 10 * FLIPS, "some reader never met a flipped bit"
            at = chance.randrange(size) if turn % 4 else size - 1 - chance.randrange(size // 100)
            if chance.random() < 0.5:  # as in a process that has yet to read it
                checking._known.cache_clear()
            flip(at, bits := 1 << chance.randrange(8))
            for kind in chance.sample(readers, 2):
                try:
                    assert READERS[kind](engine, source, table) == truths[kind], (kind, at)
                except ChunkError as error:
                    assert name in str(error)
                    failures.add(kind)
            flip(at, bits)
        assert {kind: read(engine, source, table) for kind, read in READERS.items()} == truths


def test_damage_to_a_lakes_list_of_deleted_rows_is_found(engine, tmp_path):
    lake = Iceberg(tmp_path / "lake", (first := rows(*range(9))).schema, "parquet")
    lake.append(first)
    lake.delete({0: [4]})
    table = add(engine, lake.source)
    (listed,) = (each.path for each in table.chunks[0].logged.deletes)
    sound = pq.read_table(listed)
    pq.write_table(sound.set_column(1, "pos", pa.array([5])), listed)
    deletes.listed_in.cache_clear()
    with pytest.raises(ChunkError, match=f"{listed}, which is damaged"):
        ask(engine, table, "SELECT sum(x) FROM t")
    lake.delete({0: [7]})
    with pytest.raises(TableError, match=f"{listed}, which is damaged"):
        add(engine, lake.source, table)
    pq.write_table(sound, listed)
    assert ask(engine, add(engine, lake.source, table), "SELECT sum(x) FROM t") == [(25,)]


def test_a_lakes_commit_does_not_take_a_damaged_file_for_a_new_one(engine, in_memory):
    lake = Iceberg(in_memory / "lake", (first := rows(*range(99))).schema, "puffin")
    lake.append(first, **PLAIN, write_statistics=False)
    table = add(engine, lake.source)
    rot(Path(table.chunks[0].path), 400)
    lake.delete({0: [7]})
    with pytest.raises(TableError, match="damaged"):
        add(engine, lake.source, table)


def test_damage_that_comes_during_a_read_is_found(engine, in_memory):
    table = add(engine, path := write(in_memory / "a.parquet", noise(), **PLAIN))
    with (
        pytest.raises(ChunkError, match="damaged"),
        SOURCE.open(engine, table.layout, table.chunks, ["x"]),
    ):
        rot(path, 1000)


def test_a_read_checks_little_more_than_it_uses(engine, in_memory, monkeypatch):
    columns = {name: noise(200_000)["x"] for name in "wxyz"}
    table = add(engine, write(in_memory / "a.parquet", columns, row_group_size=10_000, **PLAIN))
    sizes, checksum_of = [], checking.checksum_of

    def counted(file, start, end):
        sizes.append((end - start) * (end < table.chunks[0].size))  # but for the footer
        return checksum_of(file, start, end)

    def share(read):
        sizes.clear()
        read()
        return round(sum(sizes) / table.chunks[0].size, 2)

    def probe():
        ask(engine, table, "SELECT sum(x) FROM t", ["x"], lambda *_: [3])

    monkeypatch.setattr(checking, "checksum_of", counted)
    checking._known.cache_clear()
    assert [share(probe), share(probe)] == [0.05, 0.01]
    assert share(lambda: decoded(engine, SOURCE, table)) == 0
    assert share(lambda: ask(engine, table, "SELECT sum(y) FROM t", ["y"])) == 0.25


def test_a_chunks_sums_do_not_grow_with_its_file(engine, tmp_path):
    table = add(engine, write(tmp_path / "a.parquet", noise(), row_group_size=100))
    assert len(sums.sums_in(table.chunks[0])) == 2 + 3 + MOST_BANDS


@pytest.mark.parametrize("rows", [1000, 500_000], ids=["small", "large"])
def test_a_chunk_of_an_earlier_release_is_checked_whole(engine, in_memory, rows):
    path = write(in_memory / "a.parquet", noise(rows), **PLAIN)
    table = hashed(engine, str(path))
    table = replace(table, chunks=[replace(table.chunks[0], sums="0123abcd" * 3)])
    assert scanned(engine, SOURCE, table)
    rot(path, 4 * rows)
    with pytest.raises(ChunkError, match="damaged"):
        scanned(engine, SOURCE, table)


@test_s3.pytestmark
def test_a_probe_finds_no_damage_in_an_object_that_a_scan_has_fetched_ahead(engine, store, url):
    """That copy has one column, and the probe's row group is checked with all the others."""
    for number in range(2):
        columns = noise(400_000 + number)
        data = test_s3.parquet(columns, row_group_size=50_000, **PLAIN)
        test_s3.put(store, f"{url}/{number}.parquet", data)
    first, second = (table := hashed(engine, url)).chunks
    checking._known.cache_clear()  # as in a process that did not inspect it
    with SOURCE.reading([first], [second]) as source, source.local(table.layout, first, ["x"]):
        pass
    with SOURCE.open(engine, table.layout, [second], ["x"], lambda *_: [1]) as rows:
        found = engine.query(f"SELECT max(x) FROM {rows.sql}")
    assert found[0].to_pylist() == [columns["x"][50_000:100_000].max()]
