"""What a log says at one commit, in the terms that both formats share."""

import hashlib
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

import pyarrow as pa
from msgspec import Struct

from foresum.model.codec import encode
from foresum.model.errors import HasDeletes, TableError
from foresum.model.table import Deletes, PartitionValues
from foresum.tables.stores import s3

SCHEMES = {"file": "", "s3": "s3:/", "s3a": "s3:/", "s3n": "s3:/"}
PARTITION_TYPES = (
    *(pa.types.is_integer, pa.types.is_decimal, pa.types.is_boolean),
    *(pa.types.is_string, pa.types.is_large_string, pa.types.is_date, pa.types.is_timestamp),
)
AMBIGUOUS = -2
"""In the place of an id, for a name that a mapping gives to several fields."""


class Declared(Struct, frozen=True):
    """A table's schema, as its log has it."""

    columns: pa.Table
    """It has no rows. For Iceberg, each field has its id."""
    has_ids: bool = False
    """Whether a stored field is known by its id. Then it also outranks a partition's value."""
    aliases: dict[str, int] = {}
    """The ids of the fields of files that have none, by path."""
    mapping: Literal["none", "name", "id"] = "none"
    """Delta Lake's column mapping, which knows a stored field by its physical name or its id."""

    @property
    def digest(self) -> str:
        """With no mapping it is as 0.3.0 had it, since stored chunks hold it."""
        facts = {"columns": self.columns, "has_ids": self.has_ids, "aliases": self.aliases}
        facts |= {} if self.mapping == "none" else {"mapping": self.mapping}
        return hashlib.sha256(encode(facts)).hexdigest()[:16]


class DataFile(NamedTuple):
    path: str
    """Or its `s3://` URL."""
    values: PartitionValues
    deletes: tuple[Deletes, ...]
    reused: tuple[str, ...] | None = None


class Commit(NamedTuple):
    declared: Declared
    files: list[DataFile]
    folder: str
    """Where most of them lie."""
    doubt: str = ""
    """Why it may not be the newest."""
    rivals: frozenset[str] = frozenset()
    """The later ones, which may have been committed."""
    table_id: str = ""
    """Of a Delta Lake table. One that is made anew in its folder has another."""


def unsupported(what: str, remedy: str = "", kind: type[TableError] = TableError) -> TableError:
    return kind(f"it has {what}, which Foresum does not apply{remedy and '. '}{remedy}")


def deletes(what: str, remedy: str) -> TableError:
    return unsupported(what, remedy, HasDeletes)


def located(location: str) -> str:
    """A log's URL as a chunk's path."""
    scheme, rest = re.fullmatch(r"(?s)(?:(\w+):/*(?=/))?(.*)", location).groups("file")  # type: ignore[union-attr]
    if scheme not in SCHEMES or not rest.startswith("/"):
        raise TableError(f"{location} is neither an absolute path nor in S3")
    return SCHEMES[scheme] + rest


def contents(path: str) -> bytes:
    return s3.contents(path) if s3.is_url(path) else Path(path).read_bytes()


def partition_texts(field: pa.Field, values: Iterable[object]) -> list[tuple[str, str | None]]:
    """Its name beside each value, as text that DuckDB casts back to it in any time zone."""
    if not any(is_a(field.type) for is_a in PARTITION_TYPES):
        raise unsupported(f"partitions by {field.name}, a column of type {field.type}")
    return [(field.name, text) for text in pa.array(values, field.type).cast("string").to_pylist()]
