"""The durable half of some coordinators, in this process, each with a real etcd."""

import asyncio
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import ExitStack, asynccontextmanager, suppress
from pathlib import Path
from typing import TypeVar

from foresum.blobs import Blobs, LocalBlobStore
from foresum.cluster import ports
from foresum.ledger import EtcdMember, Ledger
from foresum.model.config import Config, Member
from foresum.model.errors import Unavailable
from foresum.wire import Link
from foresum.wire.tls import node_context

T = TypeVar("T")


class Replica:
    def __init__(self, config: Config, member: Member, folder: Path) -> None:
        self.config, self.member, self.folder = config, member, folder
        self._life: asyncio.Task[None] | None = None

    @property
    def ledger(self) -> Ledger:
        return self.etcd.ledger

    @property
    def is_serving(self) -> bool:
        return self._life is not None and self.etcd.recovered.is_set()

    def start(self, is_orderly: bool = False) -> None:
        """With `is_orderly`, `kill` is as SIGTERM."""
        self.folder.mkdir(exist_ok=True)
        peers = [other.address for other in self.config.coordinators if other != self.member]
        tls = node_context(self.config.certificates, server=False)
        self.blobs = Blobs(LocalBlobStore(self.folder / "blobs"), peers, tls)
        self.etcd = EtcdMember(self.config, self.member, self.folder / "etcd", self.blobs.catch_up)
        self._life = asyncio.create_task(self._live(is_orderly))

    async def kill(self) -> None:
        if self._life:
            self._life.cancel()
            with suppress(asyncio.CancelledError):
                await self._life
            self._life = None

    def copy_disk(self) -> Path:
        return shutil.copytree(self.folder, self.folder.with_suffix(".old"))

    def swap_disk(self, old: Path | None) -> None:
        shutil.rmtree(self.folder)
        if old:
            old.rename(self.folder)

    async def _live(self, is_orderly: bool) -> None:
        links: list[Link] = []

        def accept() -> Link:
            links.append(Link({**self.blobs.handlers, **self.etcd.handlers}))
            return links[-1]

        tls = node_context(self.config.certificates, server=True)
        loop, member = asyncio.get_running_loop(), self.member
        server = await loop.create_server(accept, member.host, member.port + 1, ssl=tls)
        try:
            await self.etcd.run(is_orderly)
        finally:
            server.close()
            for link in links:
                with suppress(AttributeError):  # it never finished connecting
                    link.close()
            self.blobs.close()
            await self.ledger.close()


async def kill(*replicas: Replica) -> None:
    await asyncio.gather(*(replica.kill() for replica in replicas))


async def revive(*replicas: Replica) -> None:
    for replica in replicas:
        replica.start()
    await recovered(*replicas)


async def recovered(*replicas: Replica) -> None:
    async with asyncio.timeout(120):
        for replica in replicas:
            await replica.etcd.recovered.wait()


async def insist(step: Callable[[], Awaitable[T]]) -> T:
    """Ride out an election."""
    async with asyncio.timeout(60):
        while True:
            with suppress(Unavailable, TimeoutError):
                return await asyncio.wait_for(step(), 2)
            await asyncio.sleep(0.05)


@asynccontextmanager
async def replicas(
    folder: Path, count: int, certificates: str | None = None
) -> AsyncIterator[list[Replica]]:
    with ExitStack() as holds:
        blocks = [holds.enter_context(ports.reserve_any()) for _ in range(count)]
        members = [Member(f"c{n}", port=hold.getsockname()[1]) for n, hold in enumerate(blocks)]
        config = Config(tuple(members), certificates=certificates)
        everyone = [Replica(config, member, folder / member.name) for member in members]
        try:
            await revive(*everyone)
            yield everyone
        finally:
            await kill(*everyone)
