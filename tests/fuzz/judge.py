"""A column that the decoder reads must be what DuckDB and pyarrow read, and one of them must."""

import faulthandler
import os
import resource
import traceback
from collections import Counter
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from foresum import native
from foresum.engine import Engine, literal, quote
from foresum.model.errors import QueryError, TableError
from foresum.scan import decode
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here
from foresum.tables.stores import storage
from tests.fuzz.damage import damaged, original

SOURCE = ChunkSource(Path())
OUTCOMES = ("read", "declined", "failed")
VARIANTS = 25
"""So many seeds in a row change the same file."""


def by_decoder(engine, table, column):
    texts, kind, arrays = decode.Texts(), decode.arrow_type(engine, column.type), []
    layout, (chunk,) = table.layout, table.chunks
    if not decode.can_read(layout, chunk, [column.name]):
        raise decode.Unsupported
    with decode.open_chunk(SOURCE, layout, chunk, [column.name], texts) as file:
        for groups in file.batches():
            vector = file.read(column.name, groups)
            assert vector.codes.max() < len(vector.values)
            assert vector.has_nulls or vector.codes.all()
            file.bounds(column.name, groups)
            arrays.append(decode.to_arrow(vector, kind, texts))
    return pa.chunked_array(arrays, kind)


def by_duckdb(engine, path, column):
    with suppress(QueryError, UnicodeDecodeError):
        return engine.query(f"SELECT {quote(column.name)} FROM {literal(str(path))}")[0]
    return None


def by_pyarrow(path, column):
    options = {"page_checksum_verification": True, "coerce_int96_timestamp_unit": "us"}
    try:
        with pq.ParquetFile(path, **options) as file:
            found = file.read([column.name], use_threads=False)[0]
        found.validate(full=True)
    except (OSError, ValueError, pa.ArrowException) as error:
        assert "CRC" not in str(error), "it was read though a checksum fails"
        return None
    return found


def spelt(array, kind):
    """Its values in a form that can be compared: floats as text, and times as whole numbers."""
    if pa.types.is_temporal(kind):
        array = array.cast(kind).cast(pa.int32() if kind.bit_width == 32 else pa.int64())
    if pa.types.is_string(kind):
        array = array.cast(kind)
    return list(map(repr, array.to_pylist()))


@lru_cache(maxsize=4)
def sound_table(engine, folder, data):
    (folder / "sound.parquet").write_bytes(data)
    return survey_here(engine, "t", folder / "sound.parquet")


def aborts_pyarrow(path):
    """Some damaged footers do. Such a file is never part of a table."""
    if pid := os.fork():
        return os.waitpid(pid, 0)[1] != 0
    try:
        faulthandler.disable()
        os.close(2)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        pq.read_metadata(path).to_dict()
    finally:
        os._exit(0)


def try_seed(engine, folder, seed):
    """How many columns were `read` and `declined`. Raises `AssertionError` for a wrong one."""
    data, path = original(engine, folder, seed // VARIANTS), folder / f"{seed}.parquet"
    changed, is_new = damaged(data, Random(seed))
    path.write_bytes(changed)
    try:
        if is_new and aborts_pyarrow(path):
            raise TableError
        table = survey_here(engine, "t", path) if is_new else sound_table(engine, folder, data)
        facts = {"path": str(path), "size": len(changed), "fingerprint": storage.fingerprint(path)}
        table = replace(table, chunks=[replace(table.chunks[0], **facts, sums="")])
        counts = Counter(judge(engine, path, table, column) for column in table.layout.columns)
    except TableError:
        counts = Counter(["declined"])
    path.unlink()
    return counts


def try_seeds(folder, seed, end, counts):
    """`seed` and `counts` are shared with the process that watches this one."""
    native.wait()
    engine = Engine()
    while seed.value < end:
        try:
            found = try_seed(engine, folder, seed.value)
        except Exception as error:
            found, engine = Counter(["failed"]), Engine()
            place = traceback.extract_tb(error.__traceback__)[-1].name
            print(f"seed {seed.value}: {error!r:.300} in {place}", flush=True)
        counts[:] = [count + found[name] for count, name in zip(counts, OUTCOMES, strict=True)]
        seed.value += 1


def judge(engine, path, table, column):
    try:
        ours = by_decoder(engine, table, column)
    except (decode.Unsupported, TableError):
        return "declined"
    theirs = {"DuckDB": by_duckdb(engine, path, column), "pyarrow": by_pyarrow(path, column)}
    assert any(each is not None for each in theirs.values()), f"both refuse {column} of {path}"
    for name, each in theirs.items():
        is_same = each is None or spelt(each, ours.type) == spelt(ours, ours.type)
        assert is_same, f"{name} reads other values for {column} of {path}"
    return "read"
