"""A worker's part in the synopsis store: a folder or an S3 prefix with a file for each piece.

A pack or a segment is checked whole on its way in and on its way out, so damage goes no further.
"""

import asyncio
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar
from uuid import uuid4

from foresum.model.errors import NotFound, TableError, Unavailable
from foresum.model.messages.store import (
    AwaitTransfers,
    Deposit,
    Discard,
    ListStore,
    MakeStore,
    Withdraw,
)
from foresum.model.synopses.shards import PREFIX
from foresum.synopses.samples import PackStore
from foresum.synopses.samples.packfile import PackFile, unfiled
from foresum.synopses.shards.segments import file as segments
from foresum.system import DRAFT, sync
from foresum.tables.stores import s3
from foresum.unload.volumes import missing_mount, volume_of
from foresum.wire import Handlers

T = TypeVar("T")

DELETES_AT_ONCE = 16


class _Folder:
    def __init__(self, url: str) -> None:
        self._path = Path(url)

    def make(self) -> str:
        if mount := missing_mount(str(self._path)):
            raise OSError(f"{mount} is not mounted")
        self._path.mkdir(parents=True, exist_ok=True)
        return volume_of(str(self._path), [str(self._path.parent)])

    def names(self) -> set[str]:
        return {path.name for path in self._path.iterdir()}

    def has(self, id: str) -> bool:
        self._path.stat()
        return (self._path / id).exists()

    def put(self, id: str, file: Path) -> None:
        draft = self._path / f"{id}.{uuid4().hex}{DRAFT}"
        try:
            shutil.copyfile(file, draft)
            sync(draft)
            draft.replace(self._path / id)
        finally:
            draft.unlink(missing_ok=True)

    def get(self, id: str) -> bytes:
        return (self._path / id).read_bytes()

    def delete(self, name: str) -> None:
        self._path.stat()
        (self._path / name).unlink(missing_ok=True)


class _Prefix:
    def __init__(self, url: str) -> None:
        self._url = url

    def make(self) -> str:
        self.names()
        return ""

    def names(self) -> set[str]:
        return {url.removeprefix(f"{self._url}/") for url, _, _ in s3.walk(self._url)}

    def has(self, id: str) -> bool:
        with suppress(FileNotFoundError):
            return bool(s3.describe(f"{self._url}/{id}"))
        return False

    def put(self, id: str, file: Path) -> None:
        s3.put(f"{self._url}/{id}", file.read_bytes())

    def get(self, id: str) -> bytes:
        return s3.contents(f"{self._url}/{id}")

    def delete(self, name: str) -> None:
        s3.delete(f"{self._url}/{name}")


def handlers(packs: PackStore) -> Handlers:
    copier = ThreadPoolExecutor(1, "synopsis store")

    async def run(
        threads: ThreadPoolExecutor | None, step: Callable[..., T], url: str, *args: object
    ) -> T:
        place = _Prefix(url) if s3.is_url(url) else _Folder(url)
        try:
            return await asyncio.get_running_loop().run_in_executor(threads, step, place, *args)
        except (OSError, ValueError, TableError) as error:
            raise Unavailable(f"cannot use the synopsis store {url}: {error}") from error

    async def deposit(_: object, call: Deposit) -> list[str]:
        return [id for id in call.ids if await run(copier, _deposit, call.url, packs, id)]

    async def withdraw(_: object, call: Withdraw) -> list[str]:
        return [id for id in call.ids if not await run(copier, _withdraw, call.url, packs, id)]

    return {
        ListStore: lambda _, call: run(None, lambda place: place.names(), call.url),
        MakeStore: lambda _, call: run(None, lambda place: place.make(), call.url),
        Deposit: deposit,
        Withdraw: withdraw,
        Discard: lambda _, call: run(None, _discard, call.url, call.names),
        AwaitTransfers: lambda *_: asyncio.wrap_future(copier.submit(lambda: None)),
    }


def _deposit(place: _Folder | _Prefix, packs: PackStore, id: str) -> bool:
    if place.has(id):
        return True
    try:
        _check(packs.path(id), id)
    except NotFound:
        packs.remove(id)
        return False
    place.put(id, packs.path(id))
    return True


def _withdraw(place: _Folder | _Prefix, packs: PackStore, id: str) -> bool:
    if packs.path(id).exists():
        return True
    if not place.has(id):
        return False
    data = place.get(id)
    try:
        with packs.receiving(id) as draft:
            draft.write_bytes(data)
            _check(draft, id)
    except NotFound:
        place.delete(id)
        return False
    return True


def _discard(place: _Folder | _Prefix, names: list[str]) -> None:
    with ThreadPoolExecutor(DELETES_AT_ONCE) as threads:
        list(threads.map(place.delete, names))


def _check(path: Path, id: str) -> None:
    """Raises `NotFound` unless the file is that piece, and is sound."""
    try:
        if id.startswith(PREFIX):
            segments.check(path, id)
        else:
            PackFile(unfiled(id, path.read_bytes()))
    except (segments.Damaged, FileNotFoundError) as error:
        raise NotFound(f"piece {id} is absent or damaged") from error
