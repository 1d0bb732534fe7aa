"""The hidden folders of COPYs that began after the backup which a cluster was restored from.

Another cluster may write to the same places, so a purge names these and deletes none.
"""

from collections.abc import Sequence

from foresum.coordinator.catalog.sources.asking import CALL_SECONDS
from foresum.coordinator.jobs.unloading import STAGINGS
from foresum.coordinator.workers import Workers
from foresum.ledger import View
from foresum.model.catalog.purge import FindStagings
from foresum.model.errors import Error


async def stray_folders(workers: Workers, view: View, places: Sequence[str]) -> tuple[str, ...]:
    """Those in or at these places. If no worker can look, they are the places themselves."""
    worker = next((each for each in workers.live.values() if each.is_answering), None)
    if not (places and worker):
        return tuple(places)
    try:
        found = await worker.link.call(FindStagings(list(places)), list[str], CALL_SECONDS)
    except Error:
        return tuple(places)
    tokens = (path.removesuffix("-closed").rpartition("-")[2] for path in found)
    return tuple(path for path, t in zip(found, tokens, strict=True) if STAGINGS + t not in view)
