"""One task's rows become staged Parquet files, under names that no other attempt has."""

import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import Batches, Engine, literal, quote
from foresum.model.errors import QueryError
from foresum.model.table import Column
from foresum.model.unload import Destination
from foresum.unload.committing import using

FILE_BYTES = 128 << 20
MOST_PARTITIONS = 2000
"""Among the rows of one task."""
STAGED = pa.schema({"name": "string", "partition": "string", "rows": "int64", "size": "int64"})
"""The fields of `StagedFile`."""
_STORED_AS = {"HUGEINT": "DECIMAL(38, 0)", "UHUGEINT": "DECIMAL(38, 0)"}
"""DuckDB would write these as doubles, and so round a sum of integers."""
_ROWS = "_rows_to_write"


def write_files(
    engine: Engine,
    sql: str,
    tables: Mapping[str, pa.Table | Batches],
    columns: Sequence[Column],
    destination: Destination,
) -> pa.Table:
    """Gives a `StagedFile` in each row. `columns` name the query's own, by their places."""
    select = ", ".join(
        f"CAST(#{n} AS {_STORED_AS.get(column.type, column.type)}) AS {quote(column.name)}"
        for n, column in enumerate(columns, 1)
    )
    # DuckDB marks a column as required if it can prove that this task's rows have no null there.
    # All the files must have one schema, so it is shown a row of nulls that never comes.
    never = f"SELECT {', '.join(['NULL'] * len(columns))} WHERE random() < 0"
    with TemporaryDirectory() as scratch:
        folder, staged = Path(scratch, "files"), []
        _copy(
            engine, f"SELECT {select} FROM ({sql}) UNION ALL {never}", tables, destination, folder
        )
        files = sorted(folder.rglob("data_*.parquet"), key=lambda f: (f.parent, len(f.name), f))
        with using(destination) as store:
            for file in filter(Path.is_file, files):
                partition = "".join(f"{name}/" for name in file.relative_to(folder).parts[:-1])
                name, rows = secrets.token_hex(12), pq.read_metadata(file).num_rows
                staged.append((name, partition, rows, file.stat().st_size))
                store.stage(file, name)
    return pa.Table.from_struct_array(pa.array(staged, pa.struct(STAGED)))


def _copy(
    engine: Engine,
    sql: str,
    tables: Mapping[str, pa.Table | Batches],
    destination: Destination,
    folder: Path,
) -> None:
    to = f"TO {literal(str(folder))} (FORMAT parquet, COMPRESSION {destination.compression}"
    if not (keys := ", ".join(map(quote, destination.partition_by))):
        engine.execute(f"COPY ({sql}) {to}, FILE_SIZE_BYTES {FILE_BYTES})", **tables)
        return
    try:
        engine.execute(f"CREATE OR REPLACE TEMP TABLE {_ROWS} AS {sql}", **tables)
        count = engine.text(f"count(*) FROM (SELECT DISTINCT {keys} FROM {_ROWS})")
        if int(count) > MOST_PARTITIONS:
            raise QueryError(
                f"PARTITION_BY would make over {MOST_PARTITIONS:,} folders, which is the limit"
            )
        engine.execute(f"COPY {_ROWS} {to}, PARTITION_BY ({keys}))")
    finally:
        engine.execute(f"DROP TABLE IF EXISTS {_ROWS}")
