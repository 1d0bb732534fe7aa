"""Schemas. A table is in one if its name begins with the schema's and a dot."""

from urllib.parse import quote

from msgspec import Struct

SCHEMAS = "catalog/schemas/"
RESERVED = "public", "system", "information_schema", "main", "temp", "memory", "foresum"


class Schema(Struct, frozen=True):
    name: str
    owner: str
    """Only they and operators may create anything in it."""
    tables: int | None = None
    mb: int | None = None
    """These two are its quotas, if an operator has set them."""


def is_reserved(name: str) -> bool:
    """Postgres or DuckDB gives it a meaning."""
    return name.lower() in RESERVED or name.lower().startswith("pg_")


def schema_key(name: str) -> str:
    return SCHEMAS + quote(name.lower(), safe="")


def key_above(table: str) -> str:
    """That of the schema which it is in, if there is one of that name."""
    schema, dot, _ = table.partition(".")
    return schema_key(schema if dot else "")
