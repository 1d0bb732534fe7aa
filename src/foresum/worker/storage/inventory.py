"""A worker's part in a purge: it removes what has no owner, and says what is on its disk.

Each of those things is removed by whatever made it, when its build, job or task ends. But an
executor may write after its job is forgotten, be killed as it writes a pack, or keep files for as
long as it lives.
"""

import asyncio
import errno
import shutil
from pathlib import Path
from tempfile import TemporaryFile

from foresum.executors import Executors
from foresum.model.catalog.purge import (
    CheckDisk,
    CheckVolumes,
    DropDrafts,
    DropVersions,
    FindOutputs,
    Inventory,
    ReadTokens,
    SearchPlace,
    TakeInventory,
)
from foresum.model.messages.revocations import KeepRevoked
from foresum.model.pieces import Lease
from foresum.model.table_files import MatchFiles
from foresum.pieces import PieceStore
from foresum.system import DRAFT, files_under
from foresum.tables.stores.holding import HOLDINGS
from foresum.unload.finding import drop_versions, find_outputs, read_tokens, search_place
from foresum.unload.table_folders import match_files
from foresum.unload.volumes import check_volumes
from foresum.wire import Handlers
from foresum.worker.storage import backup_files
from foresum.worker.storage.pieces import WorkerPieces
from foresum.worker.storage.revocations import keep_revoked

UNWRITABLE = errno.EROFS, errno.EIO, errno.EACCES, errno.EPERM
"""A disk that is only full still deletes."""


def handlers(executors: Executors, pieces: WorkerPieces) -> Handlers:
    async def take(*_: object) -> Inventory:
        executors.clear_scratch()
        for job in await asyncio.to_thread(pieces.store.owners, "job"):
            pieces.leases.expire(Lease("job", job))
        return await asyncio.to_thread(_inventory, pieces.store)

    folder = pieces.store.folder
    return {
        **backup_files.handlers(),
        KeepRevoked: lambda _, order: asyncio.to_thread(keep_revoked, order, folder),
        TakeInventory: take,
        CheckDisk: lambda _, __: asyncio.to_thread(_why_unwritable, folder),
        DropDrafts: lambda _, __: asyncio.to_thread(_drop_drafts, folder),
        FindOutputs: lambda _, order: asyncio.to_thread(find_outputs, order),
        CheckVolumes: lambda _, order: asyncio.to_thread(check_volumes, order),
        ReadTokens: lambda _, order: asyncio.to_thread(read_tokens, order),
        SearchPlace: lambda _, order: asyncio.to_thread(search_place, order),
        DropVersions: lambda _, order: asyncio.to_thread(drop_versions, order),
        MatchFiles: lambda _, order: asyncio.to_thread(match_files, order),
    }


def _inventory(store: PieceStore) -> Inventory:
    """A folder that is renamed to be deleted is seen, as its new place is listed after its old."""
    builds, jobs = store.owners("build"), store.owners("job")
    for ended in *store.root("build").glob("ended-*"), *store.trash.glob("*"):
        shutil.rmtree(ended, ignore_errors=True)
    return Inventory(builds, jobs, files_under(store.folder / "spill", store.trash))


def _why_unwritable(folder: Path) -> str:
    try:
        TemporaryFile(dir=folder).close()
    except OSError as error:
        return str(error.strerror) if error.errno in UNWRITABLE else ""
    return ""


def _drop_drafts(folder: Path) -> None:
    HOLDINGS.let_go()  # those that still exist are held again, if they are wanted
    for draft in folder.glob(f"packs/*{DRAFT}"):
        draft.unlink(missing_ok=True)
