"""A worker's folder belongs to one process at a time, and has an id, which its name is bound to.

A worker empties some of its subfolders as it starts. So it takes no folder in which one of those
is somebody else's.
"""

import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec import Struct

from foresum.folders import Mark, refuse_foreign
from foresum.model.errors import Error
from foresum.model.machine import Tenancy
from foresum.tables.sources.listing import WORKER_MARK as MARK
from foresum.tables.sources.listing import WORKER_OWN as OWN

FORMAT = 5
"""Earlier releases refuse it. They would delete the last copies of files that it may hold."""
MADE = {"staging": r"(ended-)?[0-9a-f]{32,}", "spill": r"\d+|sweep|early|express"}
"""The names that a worker makes in the subfolders that may be absent while it runs, or that the
first release made there."""
PACK, FIRST_HELD = r".+\.pack|\.[0-9a-f]{32}\.tmp", r"[0-9a-f]{32}"


class Identity(Struct, frozen=True):
    id: str
    format: int = 1


@contextmanager
def claim(folder: Path, data: Path, is_default_name: bool) -> Iterator[Tenancy]:
    if any(data.resolve().is_relative_to((folder / name).resolve()) for name in OWN):
        raise Error(f"a worker would delete its chunks in {data}. Keep them elsewhere")
    refuse_foreign("worker", _foreign(folder))
    with Mark(folder / MARK, "worker") as mark:
        identity = mark.read(Identity) or Identity(secrets.token_hex(8))
        if identity.format > FORMAT:
            raise Error(f"{folder} has format {identity.format}, which needs another Foresum")
        if identity.format < FORMAT:
            mark.write(Identity(identity.id, FORMAT))
        yield Tenancy(identity.id, str(folder.absolute()), secrets.token_hex(8), is_default_name)


def _foreign(folder: Path) -> list[Path]:
    """Earlier releases left no mark, but always `packs`, and all but the first `held.trash`."""

    def others(name: str, made: str = "") -> list[Path]:
        paths = (path for path in folder.glob(f"{name}/*") if path.name != "lost+found")
        return [path for path in paths if not re.fullmatch(made, path.name)]

    found = [path for name, made in MADE.items() for path in others(name, made)]
    if (folder / MARK).exists():
        return found
    if not (folder / "packs").is_dir():
        return [path for name in OWN for path in others(name)]
    found += others("packs", PACK)
    return found if (folder / "held.trash").is_dir() else found + others("held", FIRST_HELD)
