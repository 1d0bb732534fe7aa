"""The two kinds of place that an output can go to.

Any step may be repeated, be cut short, or race with any other, as its caller may have lost its job.
"""

import errno
import hashlib
import os
import shutil
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from msgspec import json
from msgspec.structs import replace

from foresum.model.errors import Refused
from foresum.model.unload import Allowance, CommitFiles, Destination
from foresum.tables.stores import s3

SUCCESS = "_SUCCESS"
REQUESTS = 16


class Store(Protocol):
    def success(self) -> bytes:
        """The content of the destination's `_SUCCESS`. Raises `FileNotFoundError`."""

    def open(self) -> None:
        """Make the staging folder. Raises `Refused` if the destination holds anything."""

    def stage(self, file: Path, name: str) -> None:
        """Take a local file, durably. Raises `FileNotFoundError` unless the staging is open."""

    def commit(self, order: CommitFiles) -> None:
        """Raises `Refused` if the destination holds another's files, and as `stage` does."""

    def close(self) -> None:
        """Remove the staging folder. No commit takes effect afterwards."""


def store_of(destination: Destination) -> Store:
    return Bucket(destination) if s3.is_url(destination.path) else Folder(destination)


def _occupied(path: object) -> Refused:
    return Refused(f"{path} is not empty, and COPY never replaces files. Name a new folder")


class Folder:
    """The files are arranged in a folder within the staging, and one rename puts that in place."""

    def __init__(self, destination: Destination) -> None:
        self._path, self._staging = Path(destination.path), Path(destination.staging)

    def success(self) -> bytes:
        return (self._path / SUCCESS).read_bytes()

    def open(self) -> None:
        if self._path.is_file() or self._path.is_symlink() or any(self._path.glob("*")):
            raise _occupied(self._path)
        self._staging.mkdir(parents=True, exist_ok=True)

    def stage(self, file: Path, name: str) -> None:
        shutil.move(file, self._staging / name, shutil.copyfile)
        _sync(self._staging / name)

    def commit(self, order: CommitFiles) -> None:
        tree = self._staging / hashlib.sha256(json.encode(order.files)).hexdigest()
        inner = {tree / folder for path in order.paths.values() for folder in Path(path).parents}
        for folder in (folders := sorted({tree, *inner})):
            folder.mkdir(exist_ok=True)  # and not its parents, which would open the staging again
        for name, path in order.paths.items():
            with suppress(FileNotFoundError):
                (self._staging / name).rename(tree / path)
            (tree / path).stat()
        (draft := self._staging / os.urandom(8).hex()).write_bytes(json.encode(order.receipt))
        _sync(draft)
        draft.rename(tree / SUCCESS)
        for folder in folders:
            _sync(folder)
        try:
            tree.rename(self._path)
        except OSError as error:
            if error.errno in (errno.ENOTEMPTY, errno.EEXIST, errno.ENOTDIR):
                raise _occupied(self._path) from None
            raise
        _sync(self._path.parent)

    def close(self) -> None:
        closed = Path(f"{self._staging}-closed")
        with suppress(FileNotFoundError, NotADirectoryError):
            self._staging.rename(closed)  # or a late commit could take a half-deleted folder
        if closed.exists():
            shutil.rmtree(closed)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class Bucket:
    """S3 has no rename. So a commit is first decided, by one conditional write that lists its
    files, and whoever finds that decision carries it out. `_SUCCESS` comes last."""

    def __init__(self, destination: Destination) -> None:
        self._path, self._staging = destination.path, destination.staging
        self._token = destination.token.encode()
        self._open, self._decision = f"{self._staging}/open", f"{self._staging}/decision"
        self._claim = f"{self._path}/_CLAIM"

    def success(self) -> bytes:
        return s3.contents(f"{self._path}/{SUCCESS}")

    def open(self) -> None:
        self._require_empty()
        s3.put(self._open, self._token)

    def stage(self, file: Path, name: str) -> None:
        s3.put(url := f"{self._staging}/{name}", file.read_bytes())
        self._keep_if_open(url)

    def commit(self, order: CommitFiles) -> None:
        if not self._decide(json.encode(replace(order, allowance=Allowance([], [])))):
            raise FileNotFoundError(self._open)

    def close(self) -> None:
        with suppress(Refused, FileNotFoundError):
            self._decide(b"null")
        s3.delete(self._open)
        _each(s3.delete, (url for url, _, _ in s3.walk(self._staging)))

    def _decide(self, wish: bytes) -> bool:
        """Carry out the first wish that was made. False if that was to commit nothing."""
        decided = s3.put_once(self._decision, wish)
        self._keep_if_open(self._decision)
        order: CommitFiles | None = json.decode(decided, type=CommitFiles | None)
        if order is None:
            return False
        receipt, paths = json.encode(order.receipt), order.paths
        with suppress(FileNotFoundError):
            if self.success() == receipt:
                return True
        if self._claim not in self._held():
            self._require_empty()
        if s3.put_once(self._claim, self._token) != self._token:
            raise _occupied(self._path)
        _each(lambda n: s3.copy(f"{self._staging}/{n}", f"{self._path}/{paths[n]}"), paths)
        s3.put(f"{self._path}/{SUCCESS}", receipt)
        s3.delete(self._open)  # so that an output which its user deletes is not written again
        return True

    def _held(self) -> set[str]:
        return {url for url, size, _ in s3.walk(self._path) if size}

    def _require_empty(self) -> None:
        if self._held():
            raise _occupied(self._path)

    def _keep_if_open(self, url: str) -> None:
        try:
            s3.describe(self._open)
        except FileNotFoundError:
            s3.delete(url)
            raise


def _each(request: Callable[[str], None], names: Iterable[str]) -> None:
    with ThreadPoolExecutor(REQUESTS) as threads:
        list(threads.map(request, names))
