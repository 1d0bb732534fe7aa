"""An operator's actions on a running cluster's durable state. Each blocks until it is done.

They use the coordinators' node ports, so they need the configuration and its certificates.
A backup is a tar file of `blobs/<id>` and then `ledger.sha256`, the hash of `ledger.msgpack`, which
holds a `Dumped`.
"""

import asyncio
import hashlib
import io
import os
import secrets
import tarfile
import time
from collections import deque
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import BinaryIO, TypeVar

from msgspec import DecodeError
from msgspec.structs import replace

from foresum.blobs import blob_id, owner_of
from foresum.coordinator.backup import loading_order
from foresum.coordinator.upgrade.backups import slimmed
from foresum.ledger import WriteOff
from foresum.ledger.base import MOST_RESTORED_MB
from foresum.model.codec import decode, encode
from foresum.model.config import Config
from foresum.model.errors import Error, NotFound, Unavailable
from foresum.model.messages.backup import (
    BeginRestore,
    Dump,
    Dumped,
    EndRestore,
    LoadBlob,
    LoadRecords,
)
from foresum.model.messages.control import GetBlob
from foresum.system import drafted
from foresum.wire import Channel, Link, Ping, dial
from foresum.wire.tls import node_context

T = TypeVar("T")

LEDGER, CHECKSUM = "ledger.msgpack", "ledger.sha256"
SILENCE = 1.0
SECONDS, FIRST_SECONDS = 60.0, 8.0
"""For which a call is tried: once the cluster has answered, and before."""
BATCH_RECORDS, BATCH_BYTES = 100, 1 << 19
"""Well inside what etcd takes in one commit."""


def backup(config: Config, path: Path) -> Dumped:
    """Write the tables and jobs as they stand at one moment. Jobs may go on running."""
    try:
        with (
            drafted(path, durable=True) as draft,
            _named_once_whole(draft) as file,
            tarfile.open(fileobj=file, mode="w") as tar,
        ):
            return asyncio.run(_save(config, tar))
    except OSError as error:
        raise Error(f"cannot write {path}: {error}") from error


@contextmanager
def _named_once_whole(path: Path) -> Iterator[BinaryIO]:
    """So that no kill can leave users' data in a hidden file. NFS has no files without names."""
    try:
        number = os.open(path.parent, os.O_TMPFILE | os.O_WRONLY, 0o600)
    except OSError:
        number = os.open(path, os.O_CREAT | os.O_WRONLY, 0o600)
    with os.fdopen(number, "wb") as file:
        yield file
        file.flush()
        os.fsync(number)
        if not path.exists():  # Python follows the link only if it is given a descriptor
            os.link(f"/proc/self/fd/{number}", path, src_dir_fd=number)


def restore(config: Config, path: Path) -> Dumped:
    """Load a backup into an empty cluster of any size. Until one restore ends, it stays closed."""
    try:
        with tarfile.open(path) as tar:
            return asyncio.run(_load(config, tar))
    except (OSError, KeyError, tarfile.TarError, DecodeError) as error:
        raise Error(f"{path} is not a whole Foresum backup: {error}") from error


def write_off(config: Config, name: str) -> list[str]:
    """Let the others start without a coordinator that is gone for good. Returns those told.

    Writes are lost if it and coordinators with old or empty disks make up a majority.
    """
    others = {member.name: member for member in config.coordinators}
    if others.pop(name, None) is None or not others:
        raise NotFound(f"{name} is not one of several coordinators in the configuration")

    async def tell(other: str) -> bool:
        channel = Channel(others[other].address, node_context(config.certificates, server=False))
        try:
            await channel.call(WriteOff(name), type(None), 5.0)
        except Unavailable:
            return False
        channel.close()
        return True

    if not (told := [other for other in others if asyncio.run(tell(other))]):
        raise Unavailable("no other coordinator answers. Start them first")
    return told


async def _save(config: Config, tar: tarfile.TarFile) -> Dumped:
    def add(name: str, data: bytes) -> None:
        header = tarfile.TarInfo(name)
        header.size = len(data)
        tar.addfile(header, io.BytesIO(data))

    saved, lost = set[str](), set[str]()
    doubted = ""
    with closing(AnyCoordinator(config)) as cluster:
        dumped = await cluster.call(Dump(), Dumped)
        while unsaved := _unsaved(dumped, saved | lost.intersection(dumped.derived)):
            for id in unsaved:
                try:
                    seconds = SECONDS if id == doubted else 0.0
                    add(f"blobs/{id}", await cluster.call(GetBlob(id), bytes, seconds))
                    saved.add(id)
                except (NotFound, Unavailable) as error:  # it may be swept, so take a later moment
                    dumped = await cluster.call(Dump(), Dumped)
                    if id == doubted and id in dumped.blobs:
                        if isinstance(error, Unavailable) or id not in dumped.derived:
                            raise
                        lost.add(id)
                    doubted = id
                    break
    kept = [id for id in dumped.blobs if id in saved]
    dumped = replace(dumped, blobs=kept, derived=[], lost=_unsaved(dumped, saved))
    add(CHECKSUM, _checksum(ledger := encode(dumped)))
    add(LEDGER, ledger)
    return dumped


def _unsaved(dumped: Dumped, saved: set[str]) -> list[str]:
    return [id for id in dumped.blobs if id not in saved]


def _checksum(data: bytes) -> bytes:
    return hashlib.sha256(data).hexdigest().encode()


async def _load(config: Config, tar: tarfile.TarFile) -> Dumped:
    members = {member.name: member for member in tar}

    def read(name: str) -> bytes:
        file = tar.extractfile(members[name])
        return file.read() if file else b""

    def blob(id: str) -> memoryview:
        if blob_id(data := read(f"blobs/{id}"), owner_of(id)) != id:
            raise Error(f"the backup is damaged: blobs/{id} does not match its hash")
        return memoryview(data)

    ledger = read(LEDGER)
    if CHECKSUM in members and read(CHECKSUM) != _checksum(ledger):
        raise Error(f"the backup is damaged: {LEDGER} does not match its hash")
    dumped = decode(ledger, Dumped)
    if dumped.format > Dumped({}, []).format:
        raise Error(f"the backup has format {dumped.format}, which needs another Foresum")
    if dumped.format >= 4 and CHECKSUM not in members:
        raise Error(f"the backup is damaged: it lacks {CHECKSUM}")
    records, attempt = loading_order(dumped, blob), secrets.token_hex(8)
    for key, value in records.items():
        if len(value) <= MOST_RESTORED_MB << 20 or len(config.coordinators) == 1:
            continue
        records[key] = slimmed(key, value)
        if len(records[key]) > MOST_RESTORED_MB << 20:
            raise Error(
                f"the backup's record {key} takes {len(value):,} bytes, and several coordinators "
                f"take {MOST_RESTORED_MB} MB. Restore it into one, delete that job or view, and "
                "back up again"
            )
    for id in dumped.blobs:  # the cluster is not touched until all is known to be whole
        blob(id)
    with closing(AnyCoordinator(config)) as cluster:
        await cluster.call(BeginRestore(attempt), type(None))
        for id in dumped.blobs:
            if await cluster.call(LoadBlob(owner_of(id), blob(id)), str) != id:
                raise Error(f"blobs/{id} was damaged on its way")
        for number, batch in enumerate(_batches(records)):
            await cluster.call(LoadRecords(batch, attempt, number), type(None))
        await cluster.call(EndRestore(attempt), type(None))
    return dumped


def _batches(records: dict[str, bytes]) -> Iterator[dict[str, bytes]]:
    batch: dict[str, bytes] = {}
    for key, value in records.items():
        if len(batch) == BATCH_RECORDS or sum(map(len, [*batch.values(), value])) > BATCH_BYTES:
            yield batch
            batch = {}
        batch[key] = value
    yield batch


class AnyCoordinator:
    """Every call of a backup or restore is safe to repeat, so each goes to whichever answers."""

    def __init__(self, config: Config) -> None:
        self._members = deque(config.coordinators)
        self._tls = node_context(config.certificates, server=False)
        self._link: Link | None = None
        self._has_answered = False

    async def call(self, message: object, reply: type[T], seconds: float = SECONDS) -> T:
        """A slow call is waited for, as long as its coordinator answers pings."""
        began, patience = time.monotonic(), SILENCE
        while True:
            problems = []
            for _ in range(len(self._members)):
                try:
                    answer = await self._ask(message, reply, patience)
                except Unavailable as error:
                    problems.append(f"{self._members[0].name}: {error}")
                    self.close()
                    self._members.rotate(-1)
                else:
                    self._has_answered = True
                    return answer
            waited = time.monotonic() - began
            if waited > (seconds if self._has_answered else FIRST_SECONDS):
                raise Unavailable("; ".join(problems))
            patience = max(patience, waited / 4)
            await asyncio.sleep(0.25)

    async def _ask(self, message: object, reply: type[T], patience: float) -> T:
        if self._link is None:
            self._link = await dial(self._members[0].address, {}, self._tls, patience)
        answer = self._link.begin_call(message, reply)
        try:
            while not (await asyncio.wait([answer], timeout=SILENCE / 2))[0]:
                await self._link.call(Ping(), type(None), patience)
            return answer.result()
        finally:
            if not answer.cancel():
                answer.exception()

    def close(self) -> None:
        if self._link is not None:
            self._link.close()
        self._link = None
