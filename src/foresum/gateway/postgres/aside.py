"""Keeps the reading of long statements, and of long lists of columns, off the gateway's loop."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from foresum.model.sql.lexing import SHORT

T = TypeVar("T")
Args = TypeVarTuple("Args")

_thread, _catalogs_thread = ThreadPoolExecutor(1, "aside"), ThreadPoolExecutor(1, "catalog")
"""Only one each, as they take the interpreter from the loop in turn."""


async def aside(size: int, function: Callable[[*Args], T], *args: *Args) -> T:
    """`size` counts characters, tokens or columns. Little work is done at once, and in no queue."""
    return await _on(_thread, size, function, *args)


async def aside_for_catalog(size: int, function: Callable[[*Args], T], *args: *Args) -> T:
    """No statement waits behind it to be read."""
    return await _on(_catalogs_thread, size, function, *args)


async def _on(
    thread: ThreadPoolExecutor, size: int, function: Callable[[*Args], T], *args: *Args
) -> T:
    if size <= SHORT:
        return function(*args)
    return await asyncio.get_running_loop().run_in_executor(thread, function, *args)
