"""What an operator's backup and restore exchange with a coordinator."""

from msgspec import Struct


class Dump(Struct, frozen=True):
    """The reply is a `Dumped`."""


class Dumped(Struct, frozen=True):
    """The tables and jobs, as of one revision of the ledger."""

    records: dict[str, bytes]
    blobs: list[str]
    """The ids of all that they name."""
    format: int = 8
    """In format 1, no snapshot's record holds its manifest. In 2, no table is private. In 3, there
    is no checksum, and a job that makes a table has no intent. In 4, no table has a lake's
    deletes, copies that the pool made, or erased files' fingerprints. In 5, no replica is
    retired or set aside, and no original is struck off. In 6, no entry has an edition. In 7,
    the files of written tables are only named."""
    derived: list[str] = []
    """Those of the blobs that only synopses consist of. A backup can do without them."""
    lost: list[str] = []
    """In a backup: those that no coordinator had, and that `blobs` therefore leaves out."""
    files: dict[str, str] = {}
    files_place: str = ""
    """In a backup: by path, the digests of the written tables' files that it has copies of, and
    where those lie. A relative path is one from the backup's folder."""
    missing: dict[str, list[str]] = {}
    """From a restore: by table, why some of its files could not be copied. Such a table is left
    to read them where they were."""


class BeginRestore(Struct, frozen=True):
    """Refused unless the cluster is empty, or is closed for a restore, which this one replaces."""

    attempt: str


class LoadBlob(Struct, frozen=True):
    """The reply is its id."""

    owner: str
    data: memoryview


class LoadRecords(Struct, frozen=True):
    """Few enough for one commit."""

    records: dict[str, bytes]
    attempt: str = ""
    number: int = 0
    """Of the batch, from 0."""


class EndRestore(Struct, frozen=True):
    attempt: str
