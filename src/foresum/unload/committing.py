"""The calls by which a job's owner begins and ends an output, and where one may go."""

import hashlib
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from fnmatch import fnmatchcase
from glob import has_magic
from importlib.util import find_spec
from pathlib import Path

from msgspec import DecodeError, json

from foresum.model.errors import Denied, NotFound, QueryError, Refused, TableError, Unavailable
from foresum.model.unload import (
    Allowance,
    CloseStaging,
    Destination,
    OpenStaging,
    PlaceFiles,
    PrepareFiles,
    Receipt,
)
from foresum.tables.sources.listing import ON_WORKERS
from foresum.tables.stores import s3
from foresum.tables.stores.s3_client import NoCredentials, Outage
from foresum.unload.stores import Store, store_of
from foresum.unload.volumes import missing_mount, volume_of


@contextmanager
def using(destination: Destination) -> Iterator[Store]:
    try:
        yield store_of(destination)
    except s3.NoBucket as error:
        raise QueryError(f"cannot write to {destination.path}: {error}") from None
    except FileNotFoundError:
        raise QueryError(
            f"a worker cannot find what was staged in {destination.staging}. "
            "A folder that COPY writes to must be shared by all the workers"
        ) from None
    except OSError as error:
        is_passing = isinstance(error, Outage) and not isinstance(error, NoCredentials)
        kind = Unavailable if is_passing else QueryError
        raise kind(f"cannot write to {destination.path}: {error.strerror or error}") from None


def open_staging(order: OpenStaging, data: Path) -> str:
    """`data` is the folder that this worker's `workers:` sources are in."""
    _require_allowed(order.destination, order.allowance, data, follows_links=True)
    if order.destination.is_table and find_spec("pyiceberg") is None:
        raise TableError("to store a table as files, workers need `pip install 'foresum[iceberg]'`")
    with using(order.destination) as store:
        if not s3.is_url(order.destination.path):
            _require_mounted(order)
        volume = volume_of(order.destination.path, order.allowance.places)
        store.open()
    return volume


def _require_mounted(order: OpenStaging) -> None:
    path = order.destination.path
    if mount := missing_mount(path):
        raise TableError(
            f"{mount} is not mounted on a worker, so files in {path} would be hidden once it is. "
            "Mount it, or take it out of /etc/fstab"
        )
    if not order.destination.is_table or (root := Path(path).parents[1]).is_dir():
        return
    if order.root or missing_mount(path, order.mounts):
        raise TableError(
            f"tables are stored in {root}, but a worker has no such folder. Mount its "
            "volume on every worker or, if that has gone for good, make the folder"
        )


def prepare_files(order: PrepareFiles, data: Path) -> str:
    _require_allowed(order.destination, order.allowance, data)
    plan = hashlib.sha256(json.encode(order.files)).hexdigest()
    with using(order.destination) as store:
        store.prepare(plan, order.paths, json.encode(order.receipt))
    return plan


def place_files(order: PlaceFiles) -> None:
    store, path = store_of(order.destination), order.destination.path

    def is_placed() -> bool:
        with suppress(FileNotFoundError, NotADirectoryError, DecodeError):
            if json.decode(store.success(), type=Receipt).token == order.destination.token:
                return True
        return store.was_placed()

    try:
        try:
            if not is_placed():
                store.place(order.plan)
        except FileNotFoundError:
            if not is_placed():  # or else another attempt was ahead
                raise NotFound(f"what was staged in {order.destination.staging} is gone") from None
    except OSError as error:
        raise Unavailable(f"cannot write to {path}: {error.strerror or error}") from None


def close_staging(order: CloseStaging) -> None:
    with using(order.destination) as store:
        store.close()


def _require_allowed(
    destination: Destination, allowance: Allowance, data: Path, follows_links: bool = False
) -> None:
    def names(path: str) -> list[str]:
        real = path if s3.is_url(path) else os.path.realpath(data / path.removeprefix(ON_WORKERS))
        return real.rstrip("/").split("/")

    own, folder = names(destination.path), names(destination.staging)[:-1]
    places = map(names, allowance.places)
    if not any(own[:-1][: len(place)] == place == folder[: len(place)] for place in places):
        raise Denied(f"COPY may write only to a new folder under {' or '.join(allowance.places)}")
    sources = list(map(names, allowance.sources))
    if follows_links and not own[0]:
        sources += [linked for source in sources if not source[0] for linked in _linked(source)]
    if any(overlap(own, source) for source in sources):
        raise Refused(f"{destination.path} is among a table's files, where COPY may not write")


def _linked(source: list[str]) -> Iterator[list[str]]:
    """What a source names by way of each link to a folder."""
    due, seen = [[""]], set[tuple[str, ...]]()
    for folder in due:
        rest = source[len(folder) :] if "**" not in "/".join(source[: len(folder)]) else []
        if (path := Path("/", *folder)).is_symlink():
            if (linked := (*os.path.realpath(path).split("/"), *rest)) in seen:
                continue
            seen.add(linked)
            yield list(linked)
        if rest and not has_magic(rest[0]):
            due.append([*folder, rest[0]])
            continue
        with suppress(OSError), os.scandir(path) as entries:
            inner = ([*folder, entry.name] for entry in entries if entry.is_dir())
            due += (each for each in inner if overlap(each, source))


def overlap(folder: list[str], source: list[str]) -> bool:
    """Whether the folder is in what the source names, or holds some of it."""
    for name, pattern in zip(folder, source, strict=False):
        if "**" in pattern:
            break
        if name != pattern and not fnmatchcase(name, pattern):
            return False
    return True
