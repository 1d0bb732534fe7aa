"""Where the files of a build's chunks are now.

A build keeps the version of the table that it began with, but not that version's holders. A new
table gains its replicas during its first build, and those let idle workers relieve a late one.
"""

from msgspec.structs import replace

from foresum.model.table import Chunk, Table

OF_A_PLACE = "holders", "stamps", "inodes", "wanted", "piece"


class Whereabouts:
    def __init__(self) -> None:
        self.newest: Table | None = None
        """A later version of the same lineage, in which an id stands for the same bytes."""

    def of(self, chunk: Chunk) -> Chunk:
        """Gives it with the holders that it has now, or as it is if it has left the table."""
        new = self.newest.by_id.get(chunk.id) if self.newest else None
        if new is None or new.holders == chunk.holders:
            return chunk
        return replace(chunk, **{name: getattr(new, name) for name in OF_A_PLACE})

    def holders(self, chunks: list[Chunk]) -> set[str]:
        """Gives the workers that have them all."""
        first, *others = (self.of(chunk).holders for chunk in chunks)
        return set(first).intersection(*others)
