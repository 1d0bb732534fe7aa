"""The calls by which a job's owner begins and ends an output, and where one may go."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from fnmatch import fnmatchcase
from pathlib import Path

from msgspec import DecodeError, json

from foresum.model.errors import Denied, QueryError, Refused, Unavailable
from foresum.model.unload import (
    Allowance,
    CloseStaging,
    CommitFiles,
    Destination,
    OpenStaging,
    Receipt,
)
from foresum.tables.sources.listing import ON_WORKERS
from foresum.tables.stores import s3
from foresum.tables.stores.s3_client import NoCredentials, Outage
from foresum.unload.stores import Store, store_of


@contextmanager
def using(destination: Destination) -> Iterator[Store]:
    try:
        yield store_of(destination)
    except FileNotFoundError:
        raise QueryError(
            f"a worker cannot find what was staged in {destination.staging}. "
            "A folder that COPY writes to must be shared by all the workers"
        ) from None
    except OSError as error:
        is_passing = isinstance(error, Outage) and not isinstance(error, NoCredentials)
        kind = Unavailable if is_passing else QueryError
        raise kind(f"cannot write to {destination.path}: {error.strerror or error}") from None


def open_staging(order: OpenStaging, data: Path) -> None:
    """`data` is the folder that this worker's `workers:` sources are in."""
    _require_allowed(order.destination, order.allowance, data)
    with using(order.destination) as store:
        store.open()


def commit_files(order: CommitFiles, data: Path) -> Receipt:
    def own_receipt() -> Receipt | None:
        with suppress(FileNotFoundError, NotADirectoryError, DecodeError):
            found = json.decode(store.success(), type=Receipt)
            return found if found.token == order.destination.token else None
        return None

    with using(order.destination) as store:
        try:
            if own_receipt() is None:
                _require_allowed(order.destination, order.allowance, data)
                store.commit(order)
        except (Refused, FileNotFoundError):
            if own_receipt() is None:  # or else another attempt was ahead
                raise
        return own_receipt() or order.receipt


def close_staging(order: CloseStaging) -> None:
    with using(order.destination) as store:
        store.close()


def _require_allowed(destination: Destination, allowance: Allowance, data: Path) -> None:
    def names(path: str) -> list[str]:
        real = path if s3.is_url(path) else os.path.realpath(data / path.removeprefix(ON_WORKERS))
        return real.rstrip("/").split("/")

    own, folder = names(destination.path), names(destination.staging)[:-1]
    places = map(names, allowance.places)
    if not any(own[:-1][: len(place)] == place == folder[: len(place)] for place in places):
        raise Denied(f"COPY may write only to a new folder under {' or '.join(allowance.places)}")
    if any(_overlap(own, names(source)) for source in allowance.sources):
        raise Refused(f"{destination.path} is among a table's files, where COPY may not write")


def _overlap(folder: list[str], source: list[str]) -> bool:
    """Whether the folder is in what the source names, or holds some of it."""
    for name, pattern in zip(folder, source, strict=False):
        if "**" in pattern:
            break
        if name != pattern and not fnmatchcase(name, pattern):
            return False
    return True
