"""One task's rows become staged Parquet files, under names that no other attempt has."""

import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import json

from foresum.engine import Batches, Engine, literal, quote
from foresum.model import table_files
from foresum.model.errors import QueryError
from foresum.model.sql.nesting import with_open_lists, with_types
from foresum.model.table import Column
from foresum.model.unload import KEY_TYPES, PART, Destination, key_type
from foresum.unload.committing import using
from foresum.unload.iceberg_files import field_ids
from foresum.unload.keys import as_text, folder_name

FILE_BYTES = 128 << 20
GROUP_BYTES = 32 << 20
"""DuckDB holds a row group whole, and more than twice over, and by default counts only its rows."""
MOST_PARTITIONS = 2000
"""Among the rows of one task."""
STAGED = pa.schema({"name": "string", "partition": "string", "rows": "int64", "size": "int64"})
"""The fields of `StagedFile`."""
_STORED_AS = {"HUGEINT": "DECIMAL(38, 0)", "UHUGEINT": "DECIMAL(38, 0)"}
"""DuckDB would write these as doubles, and so round a sum of integers."""
MOST_HOURS = 2**32 // 3_600_000
_ROWS = "_rows_to_write"


def write_files(
    engine: Engine,
    sql: str,
    tables: Mapping[str, pa.Table | Batches],
    columns: Sequence[Column],
    destination: Destination,
) -> pa.Table:
    """Gives a `StagedFile` in each row. `columns` name the query's own, by their places."""
    with TemporaryDirectory() as scratch:
        write = _write_partitions if destination.partition_by else _write_whole
        files, staged = write(engine, sql, tables, columns, destination, Path(scratch)), []
        with using(destination) as store:
            for file, partition in files.items():
                name = secrets.token_hex(12) + ".parquet" * destination.is_table
                rows = pq.read_metadata(file).num_rows
                staged.append((name, partition, rows, file.stat().st_size))
                store.stage(file, name)
    return pa.Table.from_struct_array(pa.array(staged, pa.struct(STAGED)))


def _stored(value: str, column: Column) -> str:
    kind = with_types(column.type, _STORED_AS)
    if kind.replace(" ", "") == "DECIMAL(38,0)":
        why = literal(f"{column.name} has a number of over 38 digits. Cast it to VARCHAR")
        number = f"TRY_CAST({value} AS {kind})"
        is_long = f"{number} IS NULL AND {value} IS NOT NULL"
        return f"CASE WHEN {is_long} THEN error({why}) ELSE {number} END"
    value = f"CAST({value} AS {kind})"
    if column.type != "INTERVAL":
        return value
    why = literal(
        f"{column.name} has an interval that Parquet would change: it is finer than a millisecond, "
        f"or has {MOST_HOURS} hours or more. Cast it to VARCHAR, or write its epoch()"
    )
    is_changed = f"microsecond({value}) % 1000 <> 0 OR hour({value}) >= {MOST_HOURS}"
    return f"CASE WHEN {is_changed} THEN error({why}) ELSE {value} END"


def _copy(rows: str, columns: Mapping[int, Column], path: Path, options: str) -> str:
    """The statement that writes the columns at these places, which count from 1."""
    select = ", ".join(f"{_stored(f'#{n}', c)} AS {quote(c.name)}" for n, c in columns.items())
    # DuckDB marks a column as required if it can prove that this task's rows have no null there.
    # All the files must have one schema, so it is shown a row of nulls that never comes.
    never = f"SELECT {', '.join(['NULL'] * len(columns))} WHERE random() < 0"
    to = f"TO {literal(str(path))} (FORMAT parquet, ROW_GROUP_SIZE_BYTES {GROUP_BYTES}, {options})"
    return f"COPY (SELECT {select} FROM {rows} UNION ALL {never}) {to}"


def _footer(marks: Mapping[str, str]) -> str:
    pairs = (*marks.items(), (PART, secrets.token_hex(8)))
    return f"KV_METADATA {{{', '.join(f'{literal(k)}: {literal(v)}' for k, v in pairs)}}}"


def _write_whole(
    engine: Engine,
    sql: str,
    tables: Mapping[str, pa.Table | Batches],
    columns: Sequence[Column],
    destination: Destination,
    scratch: Path,
) -> dict[Path, str]:
    options = f"COMPRESSION {destination.compression}, FILE_SIZE_BYTES {FILE_BYTES}"
    marks = dict[str, str]()
    if destination.is_table:
        marks[table_files.COLUMNS] = json.encode(columns).decode()
        kinds = (with_open_lists(with_types(c.type, table_files.STORED_AS)) for c in columns)
        columns = [Column(c.name, kind) for c, kind in zip(columns, kinds, strict=True)]
        options += f", FIELD_IDS {field_ids(columns)}"
    folder, options = scratch / "files", f"{options}, {_footer(marks)}"
    engine.execute(_copy(f"({sql})", dict(enumerate(columns, 1)), folder, options), **tables)
    return dict.fromkeys(sorted(folder.glob("data_*.parquet"), key=lambda f: (len(f.name), f)), "")


def _write_partitions(
    engine: Engine,
    sql: str,
    tables: Mapping[str, pa.Table | Batches],
    columns: Sequence[Column],
    destination: Destination,
    scratch: Path,
) -> dict[Path, str]:
    """Gives each file's folders, in the order of their first rows.

    DuckDB's own PARTITION_BY does not keep the order of rows, so each is written by itself.
    """
    stored, files = dict(enumerate(columns, 1)), dict[Path, str]()
    by_name = {column.name.lower(): n for n, column in stored.items()}
    places = [by_name[key.lower()] for key in destination.partition_by]
    keys = [Column(column.name, key_type(column)) for column in map(stored.pop, places)]
    noted = json.encode({key.name: key.type for key in keys}).decode()
    options = f"COMPRESSION {destination.compression}, {_footer({KEY_TYPES: noted})}"
    values = ", ".join(f"#{n + 1} AS v{n}" for n in range(len(columns)))
    texts = ", ".join(as_text(f"#{n}", key) for n, key in zip(places, keys, strict=True))
    rows = f"SELECT {values}, [{texts}] AS texts, row_number() OVER () AS n FROM ({sql})"
    try:
        engine.execute(
            f"CREATE OR REPLACE TEMP TABLE {_ROWS} AS FROM ({rows}) ORDER BY texts, n", **tables
        )
        spans = engine.query(
            f"SELECT texts, min(rowid) AS low, max(rowid) AS high FROM {_ROWS} "
            f"GROUP BY texts ORDER BY min(n) LIMIT {MOST_PARTITIONS + 1}"
        )
        if len(spans) > MOST_PARTITIONS:
            raise QueryError(
                f"PARTITION_BY would make over {MOST_PARTITIONS:,} folders, which is the limit"
            )
        for span in spans.to_pylist():
            own = f"{_ROWS} WHERE rowid BETWEEN {span['low']} AND {span['high']}"
            engine.execute(_copy(own, stored, file := scratch / f"{len(files)}.parquet", options))
            files[file] = "".join(f"{name}/" for name in map(folder_name, keys, span["texts"]))
        return files
    finally:
        engine.execute(f"DROP TABLE IF EXISTS {_ROWS}")
