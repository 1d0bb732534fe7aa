"""Looks for an announced table's files on a worker's own disk. Nothing is watched or kept."""

from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from foresum.model.errors import TableError
from foresum.tables.sources.listing import Listed, Walk


class FindFiles(Struct, frozen=True):
    """Asks a worker which of these paths it has. The reply is a list of `Listed`."""

    source: str
    paths: list[str]
    with_others: bool = False
    """Whether to tell of the source's other files too, if they can be listed."""


def find_files(order: FindFiles, folder: Path) -> list[Listed]:
    others = []
    with suppress(TableError):  # what nobody has announced cannot hold up a table
        others = Walk(order.source, folder).run() if order.with_others else []
    named = Walk(order.source, folder).again(order.paths)
    return list(({file.path: file for file in others} | named).values())
