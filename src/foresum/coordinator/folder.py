"""A coordinator's folder belongs to one process at a time, and to one seat of one size of cluster.

Used for anything else, its ledger would look empty, and its blobs would be swept away as orphans.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec import Struct

from foresum.folders import Mark, refuse_foreign
from foresum.model.errors import Error

FORMAT = 6
"""Earlier releases refuse it. They would sweep away what they do not understand."""


class Identity(Struct, frozen=True):
    name: str
    coordinators: int
    format: int = 1


@contextmanager
def claim(folder: Path, name: str, coordinators: int) -> Iterator[None]:
    path, wanted = folder / "identity.json", Identity(name, coordinators, FORMAT)
    if not path.exists() and not (folder / "blobs/v1").is_dir():
        refuse_foreign("coordinator", [*folder.glob("spill-*"), *folder.glob("etcd")])
    with Mark(path, "coordinator") as mark:
        if found := mark.read(Identity):
            if found.format > FORMAT:
                raise Error(f"{folder} has format {found.format}, which needs another Foresum")
            if (found.name, found.coordinators) != (name, coordinators):
                raise Error(
                    f"{folder} belongs to {found.name}, one of {found.coordinators} coordinators. "
                    "To change their number, back the cluster up and restore it into a new one"
                )
        if found != wanted:
            mark.write(wanted)
        yield
