"""Keeps the reading of long statements, and of long lists of columns, off the gateway's loop."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from foresum.model.sql.lexing import SHORT

T = TypeVar("T")
Args = TypeVarTuple("Args")

_thread = ThreadPoolExecutor(1, "aside")
"""Only one, as each takes the interpreter from the loop in its turn."""


async def aside(size: int, function: Callable[[*Args], T], *args: *Args) -> T:
    """`size` counts characters, tokens or columns. Little work is done at once, and in no queue."""
    if size <= SHORT:
        return function(*args)
    return await asyncio.get_running_loop().run_in_executor(_thread, function, *args)
