"""How a job stands between its snapshots, and what a snapshot was counted from."""

from msgspec import Struct

from foresum.model.codec import ChunkSet
from foresum.model.messages.service import AboutJob
from foresum.model.snapshot import Manifest


class Outlook(Struct, frozen=True):
    elapsed: float
    """Seconds since submit."""
    cost: float
    left: float | None = None
    """About how many seconds remain until the exact answer, if that can be told."""
    behind: int = 0
    """How many jobs are ahead of it, if the workers have queues."""
    is_late: bool = False
    """Whether it should have ended by now. `left` is then unknown."""


class GetOutlook(AboutJob[Outlook], frozen=True):
    pass


def counted_from(manifest: Manifest) -> dict[str, int]:
    """How many of its `scanned` chunks came from each source. A chunk goes by its dearest one."""
    counts = dict.fromkeys(["files", "shards", "rollups"], 0)
    parts = [stage.manifest for stage in manifest.stages] or [manifest]
    for version, (scanned, _, _) in manifest.by_table().items():
        files = shards = ChunkSet()
        for part in (part for part in parts if part.table == version):
            dealt = part.shards.chunks if part.shards else ChunkSet()
            files, shards = files | (part.scanned - part.rolled - dealt), shards | dealt
        counts["files"] += len(scanned & files)
        counts["shards"] += len((scanned & shards) - files)
        counts["rollups"] += len(scanned - shards - files)
    return {source: count for source, count in counts.items() if count}
