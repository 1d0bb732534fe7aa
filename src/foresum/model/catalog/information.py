"""The tables of `information_schema`, as every protocol shows them. Only types' names differ."""

import re
from collections.abc import Callable, Iterator, Sequence

import pyarrow as pa

from foresum.model.catalog.schemas import Schema
from foresum.model.messages.service import TableColumns
from foresum.model.sql.writing import TEMPORARY

DATABASE, SCHEMA = "foresum", "public"
Spelling = Callable[[str], tuple[str, str]]
"""Of one of DuckDB's types: its `data_type` and its `udt_name`."""

_TABLE = "table_catalog table_schema table_name"
COLUMNS = {
    "schemata": "catalog_name schema_name schema_owner",
    "tables": f"{_TABLE} table_type is_insertable_into",
    "views": f"{_TABLE} view_definition",
    "columns": f"{_TABLE} column_name ordinal_position column_default is_nullable data_type "
    "character_maximum_length numeric_precision numeric_scale udt_schema udt_name",
}
_NUMBERS = {"ordinal_position", "character_maximum_length", "numeric_precision", "numeric_scale"}


def relation(
    name: str,
    tables: Sequence[TableColumns],
    schemas: Sequence[Schema] = (),
    spell: Spelling = lambda kind: (kind, kind),
) -> pa.Table:
    """`tables` are those that the caller may read."""
    names = COLUMNS[name].split()
    schema = pa.schema((each, pa.int32() if each in _NUMBERS else pa.string()) for each in names)
    return table_of(list(_rows(name, tables, schemas, spell)), schema)


def table_of(rows: Sequence[Sequence[object]], schema: pa.Schema) -> pa.Table:
    return pa.table([[row[at] for row in rows] for at in range(len(schema))], schema=schema)


def _rows(
    name: str, tables: Sequence[TableColumns], schemas: Sequence[Schema], spell: Spelling
) -> Iterator[Sequence[object]]:
    if name == "schemata":
        yield from ((DATABASE, s, DATABASE) for s in ("information_schema", "pg_catalog", SCHEMA))
        yield from ((DATABASE, schema.name, schema.owner) for schema in schemas)
    for table in tables:
        place = DATABASE, table.schema, table.name
        if name == "tables":
            kind = "LOCAL TEMPORARY" if table.schema == TEMPORARY else "BASE TABLE"
            yield *place, "VIEW" if table.view else kind, "NO"
        elif name == "views" and table.view:
            yield *place, table.view
        elif name == "columns":
            for number, (column, kind) in enumerate(table.columns.items(), 1):
                digits = re.fullmatch(r"DECIMAL\((\d+), ?(\d+)\)", kind)
                sizes = None, *(map(int, digits.groups()) if digits else (None, None))
                shown, own = spell(kind)
                yield *place, column, number, None, "YES", shown, *sizes, "pg_catalog", own
