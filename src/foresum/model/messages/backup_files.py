"""How the files of written tables get into a backup, and out of it.

The operator's command sends these to a coordinator, which passes those about one file to a worker.
"""

from msgspec import Struct

from foresum.model.table import Chunk
from foresum.model.unload import Destination, StagedFile


class File(Struct, frozen=True):
    """A table's file or a backup's copy of one, with what is known of its bytes."""

    path: str
    digest: str = ""
    chunk: Chunk | None = None


class ReadFile(Struct, frozen=True):
    """The reply is its bytes, once they are checked."""

    file: File


class CheckFile(Struct, frozen=True):
    file: File
    proof: str = ""
    """A file that the command has just made. Whoever cannot see it has another folder there."""


class SaveFile(Struct, frozen=True):
    """Copy it to the place of backups' files. The reply is its digest."""

    file: File
    place: str
    proof: str = ""


class StageFile(Struct, frozen=True):
    """Copy it to a restored table's new folder. The command sends the `data` if no worker can."""

    file: File
    destination: Destination
    name: str
    data: memoryview | None = None


class OpenFolder(Struct, frozen=True):
    """Make and record a new folder for a restored table. The reply is a `Destination` in it."""

    attempt: str
    table: str


class MoveTable(Struct, frozen=True):
    """Have a restored table consist of these copies of its files."""

    attempt: str
    table: str
    destination: Destination
    metadata: str
    """The name of the copy of its metadata file."""
    files: list[StagedFile]
