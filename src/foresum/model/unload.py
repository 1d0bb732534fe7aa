"""An unload is a `COPY ... TO` that writes a query's exact answer as Parquet files.

Tasks write their files in a hidden staging folder beside the destination. The job's owner then has
one attempt's files committed, and the staging folder is removed however the job ends.
"""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from foresum.model.errors import QueryError
from foresum.model.table import Column

Compression = Literal["snappy", "zstd", "gzip", "uncompressed"]


class Destination(Struct, frozen=True):
    path: str
    """A folder or an `s3://` prefix, with no last slash."""
    partition_by: tuple[str, ...] = ()
    compression: Compression = "snappy"
    token: str = ""
    """Drawn at submit. It tells this job's output from any other's."""

    @property
    def staging(self) -> str:
        return f"{self.path.rpartition('/')[0]}/.foresum-{self.token}"

    def require_fit(self, columns: Sequence[Column]) -> None:
        """Raises `QueryError` unless rows with these columns can be written so."""
        names = {column.name.lower() for column in columns}
        if len(names) < len(columns):
            raise QueryError("Each column that COPY writes must have a name of its own.")
        keys = {key.lower() for key in self.partition_by}
        if not keys < names or len(keys) < len(self.partition_by):
            raise QueryError("PARTITION_BY must name some of the query's columns, and not all.")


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
    """Asks a worker to check a destination, and to make its staging folder."""

    destination: Destination
    allowance: Allowance


class CommitFiles(Struct, frozen=True):
    """Asks a worker to put these files in place, unless some attempt of the job has done so.

    The reply is the `Receipt` of whichever attempt did.
    """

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


class CloseStaging(Struct, frozen=True):
    """Asks a worker to remove a staging folder. The output is then whole, or never will be."""

    destination: Destination
