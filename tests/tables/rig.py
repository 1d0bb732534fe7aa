"""Write files, make a table of them, and read it back."""

import mmap
import os
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import Engine
from foresum.model.codec import decode, encode
from foresum.model.table import ReaderOptions, Table
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

SOURCE = ChunkSource(Path())
INT96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
PLAIN = {"compression": "none", "use_dictionary": False}


def write(path: Path, columns: dict, **options) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, **options)
    return path


def write_as_spark(path, columns, marks, **options):
    """`marks` are footer keys, without Spark's prefix."""
    rows = pa.table(columns)
    with pq.ParquetWriter(path, rows.schema, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({f"org.apache.spark.{k}": v for k, v in marks.items()})


def flip(path: Path, offset: int) -> None:
    """Change one bit, and leave the size and the modification time as they were."""
    before = path.stat()
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def rot(path: Path, offset: int, bits: int = 1) -> None:
    """Flip bits as a bad disk does, which leaves the change time. The file must be `in_memory`."""
    before = path.stat().st_ctime_ns
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        data[offset] ^= bits
    assert path.stat().st_ctime_ns == before


def add(engine: Engine, source, previous: Table | None = None, **reader) -> Table:
    return decode(
        encode(survey_here(engine, "t", source, previous, ReaderOptions(**reader))), Table
    )


def ask(engine: Engine, table: Table, sql: str, columns=None, blocks=None) -> list[tuple]:
    """The rows of `sql`, in which the table is `t`."""
    columns = list(types(table)) if columns is None else columns
    with SOURCE.open(engine, table.layout, table.chunks, columns, blocks) as rows:
        result = engine.query(f"WITH t AS {rows.sql} {sql}", **rows.tables)
    return list(zip(*(column.to_pylist() for column in result.columns), strict=True))


def contents(engine: Engine, table: Table) -> list[tuple]:
    return ask(engine, table, "SELECT * EXCLUDE (_chunk) FROM t ORDER BY _chunk, 1")


def types(table: Table) -> dict[str, str]:
    return {column.name: column.type for column in table.layout.columns}


def summary(table: Table, fact: str, column: str) -> list:
    return table.summaries[f"{fact}{list(types(table)).index(column)}"].to_pylist()


def table_of(engine, folder, *texts, suffix="csv", **reader):
    for number, text in enumerate(texts):
        data = text if isinstance(text, bytes) else text.encode()
        (folder / f"{number}.{suffix}").write_bytes(data)
    return add(engine, folder, **reader)
