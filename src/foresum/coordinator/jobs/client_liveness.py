"""Ends the compiling of a query whose client has gone. A submit is otherwise never cut short."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager

from foresum.model.errors import Error

ASK_SECONDS = 1.0


@asynccontextmanager
async def while_wanted(require_caller: Callable[[], Awaitable[None]]) -> AsyncIterator[None]:
    """For a block that writes nothing. If the check raises meanwhile, so does the block."""
    refusals: list[Error] = []

    async def watch() -> None:
        try:
            while True:
                await asyncio.sleep(ASK_SECONDS)
                await require_caller()
        except Error as error:
            refusals.append(error)
            limit.reschedule(0)

    try:
        async with asyncio.timeout(None) as limit:
            watching = asyncio.create_task(watch())
            try:
                yield
            finally:
                watching.cancel()
    except TimeoutError:
        if refusals:
            raise refusals[0] from None
        raise
