"""Checked copies of written tables' files, made by a worker or by the operator's own command.

A file is held in memory whole, as it was when it was written to S3.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from foresum.model.errors import NotFound, TableError, Unavailable
from foresum.model.messages.backup_files import CheckFile, File, ReadFile, SaveFile, StageFile
from foresum.system import drafted
from foresum.tables.lakes.commit import contents
from foresum.tables.stores import s3, storage
from foresum.tables.stores.checking import DAMAGED
from foresum.unload.committing import using
from foresum.unload.stores import share


def copy_name(path: str, digest: str) -> str:
    """A written file's own name is drawn at random, and stays with it through a restore."""
    return f"{digest}-{path.rpartition('/')[2]}"


def read_file(order: ReadFile) -> bytes:
    path, chunk = order.file.path, order.file.chunk
    with storage.blame(path):
        data, known = contents(path), order.file.digest or (chunk.content if chunk else "")
        if chunk and len(data) != chunk.size:
            raise ValueError(DAMAGED)
        if known and known != storage.digest_of([data]) and known != storage.fingerprint_of(data):
            raise ValueError(DAMAGED)
        if chunk and not s3.is_url(path):
            storage.check_whole(path, chunk)
    return data


def check_file(order: CheckFile) -> None:
    _require_shared(order.proof)
    read_file(ReadFile(order.file))


def save_file(order: SaveFile) -> str:
    _require_shared(order.proof)
    return save(order.file, read_file(ReadFile(order.file)), order.place)


def save(file: File, data: bytes, place: str) -> str:
    path = f"{place}/{copy_name(file.path, digest := storage.digest_of([data]))}"
    with _writing(path):
        if s3.is_url(path):
            s3.put(path, data)
            return digest
        with drafted(Path(path), durable=True) as draft:
            draft.write_bytes(data)
            share(draft, Path(place).stat())
    return digest


def stage_file(order: StageFile) -> None:
    data = read_file(ReadFile(order.file)) if order.data is None else order.data
    with TemporaryDirectory() as scratch, using(order.destination) as store:
        (draft := Path(scratch, "draft")).write_bytes(data)
        store.stage(draft, order.name)


def _require_shared(proof: str) -> None:
    if proof and not os.path.exists(proof):  # noqa: PTH110 (it may be closed to this account)
        raise NotFound("this worker does not share the backup's folder")


@contextmanager
def _writing(path: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        is_passing = s3.is_url(path) and storage.is_passing(error)
        kind = Unavailable if is_passing else TableError
        raise kind(f"cannot write {path}: {error.strerror or error}") from error
