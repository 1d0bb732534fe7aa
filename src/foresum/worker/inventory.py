"""A worker's part in a purge: it removes what has no owner, and says what is on its disk.

Each of those things is removed by whatever made it, when its build, job or task ends. But an
executor may write after its job is forgotten, be killed as it writes a pack, or keep files for as
long as it lives.
"""

import asyncio
import shutil
from collections.abc import Callable
from pathlib import Path
from urllib.parse import unquote

from foresum.executors import Executors
from foresum.model.purge import DropDrafts, Inventory, TakeInventory
from foresum.system import DRAFT, files_under
from foresum.wire import Handlers
from foresum.worker.held import FOLDER, HeldRuns


def handlers(
    folder: Path, executors: Executors, held: HeldRuns, knows: Callable[[str], bool]
) -> Handlers:
    """`knows` says whether a planner still has a job of that name here."""

    async def take(*_: object) -> Inventory:
        executors.clear_scratch()
        for job in await asyncio.to_thread(_folders, folder / FOLDER):
            if not knows(job):
                held.discard(job)
        return await asyncio.to_thread(_inventory, folder)

    return {TakeInventory: take, DropDrafts: lambda _, __: asyncio.to_thread(_drop_drafts, folder)}


def _inventory(folder: Path) -> Inventory:
    """A folder that is renamed to be deleted is seen, as its new place is listed after its old."""
    builds, jobs = _folders(folder / "staging"), _folders(folder / FOLDER)
    for ended in *folder.glob("staging/ended-*"), *folder.glob(f"{FOLDER}.trash/*"):
        shutil.rmtree(ended, ignore_errors=True)
    return Inventory(builds, jobs, files_under(folder / "spill", folder / f"{FOLDER}.trash"))


def _folders(parent: Path) -> set[str]:
    """Raises if it cannot be read."""
    paths = parent.iterdir() if parent.exists() else ()
    return {unquote(path.name) for path in paths if path.is_dir()}


def _drop_drafts(folder: Path) -> None:
    for draft in folder.glob(f"packs/*{DRAFT}"):
        draft.unlink(missing_ok=True)
