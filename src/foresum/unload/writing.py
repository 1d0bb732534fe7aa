"""One task's rows become staged Parquet files, under names that no other attempt has."""

import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import Batches, Engine, literal, quote
from foresum.model.errors import QueryError
from foresum.model.sql.nesting import with_types
from foresum.model.table import Column
from foresum.model.unload import Destination, key_type
from foresum.unload.committing import using
from foresum.unload.keys import escaped, text_of

FILE_BYTES = 128 << 20
MOST_PARTITIONS = 2000
"""Among the rows of one task."""
STAGED = pa.schema(
    {
        "name": "string",
        "partition": "string",
        "rows": "int64",
        "size": "int64",
        "kinds": pa.list_(pa.string()),
    }
)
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
    select = ", ".join(
        f"{_stored(f'#{n}', column)} AS {quote(column.name)}" for n, column in enumerate(columns, 1)
    )
    by_name = {column.name.lower(): column for column in columns}
    kinds = [key_type(by_name[key.lower()]) for key in destination.partition_by]
    # DuckDB marks a column as required if it can prove that this task's rows have no null there.
    # All the files must have one schema, so it is shown a row of nulls that never comes.
    never = f"SELECT {', '.join(['NULL'] * len(columns))} WHERE random() < 0"
    with TemporaryDirectory() as scratch:
        folder, staged = Path(scratch, "files"), []
        places = _copy(
            engine, f"SELECT {select} FROM ({sql}) UNION ALL {never}", tables, destination, folder
        )
        found = filter(Path.is_file, folder.rglob("data_*.parquet"))
        above = {file: file.relative_to(folder).parts[:-1] for file in found}
        files = sorted(above, key=lambda f: (places[*map(text_of, above[f])], len(f.name), f))
        with using(destination) as store:
            for file in files:
                partition = "".join(f"{escaped(name)}/" for name in above[file])
                name, rows = secrets.token_hex(12), pq.read_metadata(file).num_rows
                staged.append((name, partition, rows, file.stat().st_size, kinds))
                store.stage(file, name)
    return pa.Table.from_struct_array(pa.array(staged, pa.struct(STAGED)))


def _stored(value: str, column: Column) -> str:
    value = f"CAST({value} AS {with_types(column.type, _STORED_AS)})"
    if column.type != "INTERVAL":
        return value
    why = literal(
        f"{column.name} has an interval that Parquet would change: it is finer than a millisecond, "
        f"or has {MOST_HOURS} hours or more. Cast it to VARCHAR, or write its epoch()"
    )
    is_changed = f"microsecond({value}) % 1000 <> 0 OR hour({value}) >= {MOST_HOURS}"
    return f"CASE WHEN {is_changed} THEN error({why}) ELSE {value} END"


def _copy(
    engine: Engine,
    sql: str,
    tables: Mapping[str, pa.Table | Batches],
    destination: Destination,
    folder: Path,
) -> dict[tuple[str | None, ...], int]:
    """Gives the place of each partition among the rows, by its values as text."""
    to = f"TO {literal(str(folder))} (FORMAT parquet, COMPRESSION {destination.compression}"
    if not (keys := ", ".join(map(quote, destination.partition_by))):
        engine.execute(f"COPY ({sql}) {to}, FILE_SIZE_BYTES {FILE_BYTES})", **tables)
        return {(): 0}
    try:
        engine.execute(f"CREATE OR REPLACE TEMP TABLE {_ROWS} AS {sql}", **tables)
        texts = ", ".join(f"{quote(key)}::VARCHAR" for key in destination.partition_by)
        numbered = f"SELECT [{texts}] AS texts, row_number() OVER () AS n FROM {_ROWS}"
        firsts = f"SELECT texts FROM ({numbered}) GROUP BY texts ORDER BY min(n)"
        partitions = engine.query(f"{firsts} LIMIT {MOST_PARTITIONS + 1}")[0].to_pylist()
        if len(partitions) > MOST_PARTITIONS:
            raise QueryError(
                f"PARTITION_BY would make over {MOST_PARTITIONS:,} folders, which is the limit"
            )
        # DuckDB shuffles the rows of many partitions as it parts them, unless they lie together.
        together = f"FROM {_ROWS} ORDER BY {keys}, row_number() OVER ()"
        engine.execute(f"COPY ({together}) {to}, PARTITION_BY ({keys}))")
        return {tuple(values): place for place, values in enumerate(partitions)}
    finally:
        engine.execute(f"DROP TABLE IF EXISTS {_ROWS}")
