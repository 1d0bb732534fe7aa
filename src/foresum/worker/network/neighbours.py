"""Finding the workers that share this one's machine, so that their pieces are read where they lie.

A worker stands for one core, so a machine has many. A fetch from one of them would copy each byte
through a socket and into a second file, which costs more than the task that wrote it.
"""

import asyncio
import os
import socket
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from pathlib import Path
from weakref import WeakKeyDictionary

from foresum.model.errors import Error
from foresum.model.pieces import Locate, Location
from foresum.pieces import PieceStore
from foresum.wire import Link

PATIENCE = 1.0
"""After so many seconds, a worker that has not said where it is gets fetched from."""


def location_of(folder: Path) -> Location:
    status = folder.stat()
    return Location(socket.gethostname(), str(folder.absolute()), status.st_dev, status.st_ino)


class Neighbours:
    def __init__(self, dial: Callable[[str], Awaitable[Link]]) -> None:
        self._dial = dial
        self._stores = WeakKeyDictionary[Link, PieceStore | None]()
        """A worker is asked once on each link, as another may later take its address."""
        self._is_local: dict[str, bool] = {}

    async def among(self, peers: Mapping[str, str]) -> dict[str, PieceStore]:
        """Takes addresses by name, and gives the stores of the peers that are up and at hand."""
        local = {name: address for name, address in peers.items() if await self._has(address)}
        stores = await asyncio.gather(*map(self._store_at, local.values()))
        return {name: store for name, store in zip(local, stores, strict=True) if store}

    async def _has(self, address: str) -> bool:
        if (host := address.rpartition(":")[0]) not in self._is_local:
            self._is_local[host] = await asyncio.to_thread(_can_listen_on, host)
        return self._is_local[host]

    async def _store_at(self, address: str) -> PieceStore | None:
        with suppress(Error, TimeoutError):
            async with asyncio.timeout(PATIENCE):
                if (link := await self._dial(address)) not in self._stores:
                    self._stores[link] = _store_in(await link.call(Locate(), Location, PATIENCE))
            return self._stores[link]
        return None


def _store_in(location: Location) -> PieceStore | None:
    """A container may have another folder at that path, and another user's may be closed."""
    with suppress(OSError):
        if location_of(folder := Path(location.folder)) == location:
            return PieceStore(folder) if folder.stat().st_uid == os.getuid() else None
    return None


def _can_listen_on(host: str) -> bool:
    with suppress(OSError):
        family, kind, _, _, address = socket.getaddrinfo(host.strip("[]"), 0)[0]
        with socket.socket(family, kind) as probe:
            probe.bind(address)
        return True
    return False
