"""Calls to one address, over a link that is dialled when needed and dropped when it stalls."""

import asyncio
import ssl
from typing import TypeVar

from foresum.model.errors import Unavailable
from foresum.system import fair_timeout
from foresum.wire.link import Link, dial

T = TypeVar("T")


class Channel:
    """At most `width` calls are in flight. A call's time starts when its turn comes."""

    def __init__(self, address: str, tls: ssl.SSLContext | None, width: int = 256) -> None:
        self._address, self._tls = address, tls
        self._link: Link | None = None
        self._dialling = asyncio.Lock()
        self._slots = asyncio.Semaphore(width)

    async def call(self, message: object, reply: type[T], timeout: float) -> T:
        async with self._slots:
            link = None
            try:
                async with fair_timeout(timeout):
                    link = await self._open()
                    return await link.begin_call(message, reply)
            except TimeoutError:
                if link is not None:
                    link.close()  # else bytes pile up in it, and TCP's back-off outlasts the fault
                raise Unavailable(f"no reply from {self._address} in {timeout:.0f} s") from None

    def close(self) -> None:
        if self._link is not None:
            self._link.close()

    async def _open(self) -> Link:
        async with self._dialling:
            if self._link is None or self._link.closed.done():
                self._link = await dial(self._address, {}, self._tls, timeout=1.0)
            return self._link
