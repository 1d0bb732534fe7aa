"""A table that statements have written as Iceberg, under the first of the cluster's `outputs`.

    _foresum/<folder>/<token>/     the files, manifests and metadata that one job's write added

A job's files stay in its staging. A worker writes metadata that lists them, and the commit that
names that file in the table's entry also removes the staging's record. So the ledger is the table's
only catalog, and a file in a folder is needed just if a staging or an entry's metadata has it.
"""

from collections.abc import Iterable, Iterator, Sequence
from hashlib import blake2b

from msgspec import Struct

from foresum.model.errors import QueryError
from foresum.model.sql.nesting import iceberg_fields, types_in
from foresum.model.table import Column

FOLDERS = "catalog/folders/"
MOUNTS = "cluster/outputs-mounts"
"""The mount points that workers have seen the first of the `outputs` on."""
ROOT = "_foresum"
"""Listings pass over such a name."""
COLUMNS = "foresum.columns"
"""In a file's footer: its query's columns, with the types that they had before `STORED_AS`."""
STORED_AS = {
    **dict.fromkeys(("TINYINT", "SMALLINT", "UTINYINT", "USMALLINT"), "INTEGER"),
    **dict.fromkeys(("HUGEINT", "UHUGEINT"), "DECIMAL(38,0)"),
    **dict.fromkeys(("TIMESTAMP_S", "TIMESTAMP_MS"), "TIMESTAMP"),
    "UINTEGER": "BIGINT",
    "UBIGINT": "DECIMAL(20,0)",
    "JSON": "VARCHAR",
}
"""Iceberg lacks these types. The table states them, so that Foresum reads them as they were."""
_ICEBERGS = {
    "BOOLEAN",
    "INTEGER",
    "BIGINT",
    "FLOAT",
    "DOUBLE",
    "DECIMAL",
    "VARCHAR",
    "BLOB",
    "UUID",
}
_ICEBERGS |= {"DATE", "TIME", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}


def require_fit(columns: Sequence[Column]) -> None:
    if len({column.name.lower() for column in columns}) < len(columns):
        raise QueryError("Each column of a table must have a name of its own.")
    paths = set[str]()
    for column in columns:
        kinds = types_in(column.type) or {"NULL"}
        for path, kind in _paths(column.name, column.type):
            kinds |= {"TUPLE"} if kind.startswith("TUPLE(") else set()
            if path in paths:
                raise QueryError(
                    f"A table that is stored as files cannot have both a name {path} and a field "
                    f"that is reached so, as Iceberg cannot tell them apart. Rename {column.name}."
                )
            paths.add(path)
        if lacking := kinds - _ICEBERGS - STORED_AS.keys():
            raise QueryError(
                f"A table that is stored as files cannot have the {min(lacking)} in {column.name}, "
                "as that type is not supported by Iceberg. Cast it to another."
            )


def _paths(path: str, kind: str) -> Iterator[tuple[str, str]]:
    yield path.lower(), kind
    for name, inner in iceberg_fields(kind):
        yield from _paths(f"{path}.{name}", inner)


class Folder(Struct, frozen=True):
    """Its record in the ledger, from the first commit of any of its files until all have gone."""

    path: str
    volume: str
    tables: frozenset[str]
    """All the names that its rows have had, in lower case."""
    workers: tuple[str, ...]
    is_restored: bool = False
    """These two are as in a `Staging`."""
    swept: tuple[str, ...] | None = None
    """The metadata files that it was last swept by. None if it has been written since."""
    due: float | None = None
    """The seconds that some of its litter had yet to wait at that sweep."""
    keepers: dict[str, str] = {}
    """The tables that had been added from its files by that sweep, each with its version."""
    ids: tuple[str, ...] = ()
    origins: frozenset[str] | None = None
    """These two are of the table that last had it, and outlast a drop. 0.6.0 recorded neither."""
    copied: str = ""
    """If a restore has given its table copies: the `rows_digest` of the files that it had here."""


def rows_digest(paths: Iterable[str]) -> str:
    names = sorted(path.rpartition("/")[2] for path in paths if path.endswith(".parquet"))
    return blake2b(" ".join(names).encode(), digest_size=8).hexdigest()


def folder_key(path: str) -> str:
    return FOLDERS + path.rpartition("/")[2]


class Snapshot(Struct, frozen=True):
    metadata: str
    columns: list[Column]
    """Of the files that were added."""


class ListFolder(Struct, frozen=True):
    """Asks a worker for the paths of all its files, with their sizes."""

    path: str
    volume: str


class MatchFiles(Struct, frozen=True):
    """Asks a worker which of these files each table has, by whatever path."""

    path: str
    files: list[str]
    chunks: dict[str, list[str]]
    """By table, the paths of its chunks that might be among them."""
    metadata: dict[str, str]
    """By table, the written table's metadata file that it was added from."""


class SweepFolder(Struct, frozen=True):
    """Asks a worker to delete those of the files that no such metadata has had for so long.

    The reply is a `Swept`.
    """

    path: str
    files: list[str]
    metadata: list[str]
    seconds: float
    id: str = ""
    after: str = ""
    elapsed: float = 0.0
    """At least so long has passed since the sweep with that id. No wall clock ages a file."""
    others: dict[str, list[str]] = {}
    """By table, more files that must stay."""


class Swept(Struct, frozen=True):
    due: float | None = None
    """The seconds until more may go, if any litter is left."""
    keepers: list[str] = []
    """The tables for which alone some rows were kept."""
