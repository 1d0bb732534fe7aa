"""The folders of COPYs and of written tables that a restored cluster does not know to be its own.

Another cluster may write to the same places, so a purge names these and deletes none.
"""

from collections.abc import Sequence

from foresum.coordinator.files.worker_calls import CALL_SECONDS
from foresum.coordinator.jobs.copy_to import STAGINGS, Staging, is_foreign
from foresum.coordinator.pool.workers import Workers
from foresum.ledger import View
from foresum.model.catalog.purge import FindStagings
from foresum.model.codec import decode
from foresum.model.errors import Error
from foresum.model.table_files import ROOT, folder_key


async def stray_folders(workers: Workers, view: View, places: Sequence[str]) -> tuple[str, ...]:
    """The backup's, and those in or at these places. If no worker can look, the places."""
    stagings = [decode(view[key].value, Staging) for key in view if key.startswith(STAGINGS)]
    foreign = {s.destination.token: s.destination for s in stagings if is_foreign(s, workers)}
    places = sorted({*places, *(destination.staging for destination in foreign.values())})
    worker = next((each for each in workers.live.values() if each.is_answering), None)
    if not (places and worker):
        return tuple(places)
    try:
        found = await worker.link.call(FindStagings(list(places)), list[str], CALL_SECONDS)
    except Error:
        return tuple(places)
    written = {s.destination.path.rpartition("/")[0] for s in stagings if not s.is_restored}

    def is_stray(path: str) -> bool:
        if path.rpartition("/")[0].endswith(f"/{ROOT}"):
            return folder_key(path) not in view and path not in written
        token = path.removesuffix("-closed").rpartition("-")[2]
        return token in foreign or STAGINGS + token not in view

    return tuple(filter(is_stray, found))
