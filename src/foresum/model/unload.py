"""An unload is a `COPY ... TO` that writes a query's exact answer as Parquet files.

Tasks write their files in a hidden staging folder beside the destination. The job's owner has one
attempt's files made into a plan, and then writes that plan's name in the ledger. That one commit
decides. Before it, no row is in the destination, and a job that ends only has its staging deleted.
After it, the job cannot be cancelled, stopped or moved, and any owner only carries out the plan.

The files of a table stay where they are staged: see `model.table_files`.
"""

import re
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from foresum.model import table_files
from foresum.model.catalog.access import Caller
from foresum.model.errors import QueryError
from foresum.model.sql.nesting import types_in
from foresum.model.sql.types import INTEGERS
from foresum.model.table import Column

Compression = Literal["snappy", "zstd", "gzip", "uncompressed"]
STAGINGS = "staging/"
_CHANGED_BY_PARQUET = {"TIME WITH TIME ZONE", "BIT", "BIGNUM", "UNION", "INTERVAL", "GEOMETRY"}
_KEPT_ALONE = re.compile(r"INTERVAL|GEOMETRY(\('.*'\))?")
"""These are kept unless they are nested. Each value of an INTERVAL is checked."""
KEY_TYPES = "foresum.partitions"
"""In a file's footer: a JSON object with the `key_type` of each folder that it was written in."""
PART = "foresum.part"
"""In a file's footer: a random id. Two tasks may write the same rows, but no copies."""
KEY_TYPE = re.compile(
    r"(BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|FLOAT|DOUBLE|DECIMAL\(\d\d?,\d\d?\)|VARCHAR|BLOB"
    r"|UUID|DATE|TIME|INTERVAL|TIMESTAMP(_NS| WITH TIME ZONE)?)(\[\])*"
)
"""Those whose values come back whole from their text."""
_READ_AS = {
    **dict.fromkeys(INTEGERS - {"UBIGINT"}, "BIGINT"),
    **dict.fromkeys(("HUGEINT", "UHUGEINT"), "DECIMAL(38,0)"),
    **dict.fromkeys(("TIMESTAMP_S", "TIMESTAMP_MS"), "TIMESTAMP"),
    **dict.fromkeys(("JSON", "ENUM"), "VARCHAR"),
    '"NULL"': "BIGINT",
}


def key_type(column: Column) -> str:
    """The type with which a partition's column is read from folders' names."""
    kind = re.sub(r"\[\d+\]", "[]", column.type)
    if not kind.endswith("]"):
        kind = _READ_AS.get(kind.partition("(")[0], kind)
    if not KEY_TYPE.fullmatch(kind):
        raise QueryError(
            f"PARTITION_BY of a {column.type} is not supported, as {column.name} would be read "
            "back as text. Cast it to VARCHAR."
        )
    return kind


class Destination(Struct, frozen=True):
    path: str
    """A folder or an `s3://` prefix, with no last slash."""
    partition_by: tuple[str, ...] = ()
    compression: Compression = "snappy"
    token: str = ""
    """Drawn at submit. It tells this job's output from any other's."""
    volume: str = ""
    """Set once a folder's staging is open: see `unload.volumes`."""
    is_table: bool = False
    """Whether the files are to be a table's. The folder is then its own staging."""

    @property
    def staging(self) -> str:
        if self.is_table:
            return self.path
        return f"{self.path.rpartition('/')[0]}/.foresum-{self.token}"

    def require_fit(self, columns: Sequence[Column]) -> None:
        """Raises `QueryError` unless rows with these columns can be written so."""
        if self.is_table:
            return table_files.require_fit(columns)
        names = {column.name.lower() for column in columns}
        if len(names) < len(columns):
            raise QueryError("Each column that COPY writes must have a name of its own.")
        keys = {key.lower() for key in self.partition_by}
        if not keys < names or len(keys) < len(self.partition_by):
            raise QueryError("PARTITION_BY must name some of the query's columns, and not all.")
        for column in columns:
            if column.name.lower() in keys:
                key_type(column)
            bad = types_in(column.type) & _CHANGED_BY_PARQUET
            if bad and not _KEPT_ALONE.fullmatch(column.type):
                raise QueryError(
                    f"COPY of the {min(bad)} in {column.name} is not supported, as Parquet would "
                    "change it. Cast it to VARCHAR."
                )
        return None


class Staging(Struct, frozen=True):
    """A staging folder's record in the ledger, under `STAGINGS` and its token."""

    job: str
    """Empty once no job may use it."""
    caller: Caller
    destination: Destination
    opened: float
    plan: str = ""
    """The one that has been decided on."""
    report: str = ""
    """The blob of the snapshot to publish once that is carried out."""
    workers: tuple[str, ...] = ()
    """The ids of the folders of some of its cluster's workers."""
    is_restored: bool = False


class StagedFile(Struct, frozen=True, array_like=True):
    name: str
    partition: str
    """Its `key=value/` folders in the destination."""
    rows: int
    size: int


class Receipt(Struct, frozen=True):
    """What a whole output holds. It is the content of that output's `_SUCCESS`."""

    token: str
    moves: int
    """The job's, when it wrote the files."""
    files: int
    rows: int
    size: int


class Allowance(Struct, frozen=True):
    places: list[str]
    """The destination must be under one of these."""
    sources: list[str]
    """It must be apart from all of these, which are the tables'."""


class OpenStaging(Struct, frozen=True):
    """Asks a worker to check a destination, make its staging folder, and name its volume."""

    destination: Destination
    allowance: Allowance
    root: str = ""
    """A folder that has tables' files, if any is known. Where it is missing, so is its volume."""
    mounts: frozenset[str] = frozenset()
    """Those that must be there for a table's folder to be the first in its place."""


class FindMount(Struct, frozen=True):
    """Asks a worker for the mount point that a folder is on. It is empty if there is no folder."""

    path: str


class PrepareFiles(Struct, frozen=True):
    """Asks a worker to do all but put these files in place. The reply names the plan."""

    destination: Destination
    allowance: Allowance
    files: list[StagedFile]
    moves: int

    @property
    def receipt(self) -> Receipt:
        rows, size = sum(f.rows for f in self.files), sum(f.size for f in self.files)
        return Receipt(self.destination.token, self.moves, len(self.files), rows, size)

    @property
    def paths(self) -> dict[str, str]:
        """By staged name, each file's path in the destination. They sort as the rows do."""
        return {f.name: f"{f.partition}part-{n:07}.parquet" for n, f in enumerate(self.files)}


class PlaceFiles(Struct, frozen=True):
    """Asks a worker to carry out a plan, unless that has been done.

    `Refused` means that it never will be, and `NotFound` that this worker cannot see the files.
    """

    destination: Destination
    plan: str


class AddSnapshot(Struct, frozen=True):
    """Asks a worker to write the Iceberg metadata of a table's next version, in this staging.

    That changes nothing until an entry names it. The reply is a `table_files.Snapshot`.
    """

    destination: Destination
    base: str
    """The metadata file of the version that it follows, if it does."""
    added: list[StagedFile]
    """At least one, if only with no rows, unless it `is_whole`."""
    removed: list[str]
    beside: dict[str, list[StagedFile]] = {}
    """By their stagings, the files of other INSERTs that share the version."""
    is_whole: bool = False
    """Whether it is a new table, which takes only its columns from the `base`."""


class CloseStaging(Struct, frozen=True):
    """Asks a worker to remove a staging folder. It puts nothing in place."""

    destination: Destination
