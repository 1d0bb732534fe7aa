"""A worker's part in backing up and restoring the files of written tables."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from foresum.model.messages.backup_files import CheckFile, ReadFile, SaveFile, StageFile
from foresum.unload.copies import check_file, read_file, save_file, stage_file
from foresum.wire import Handlers, Link, bulk

M = TypeVar("M")
R = TypeVar("R")


def handlers() -> Handlers:
    turn = asyncio.Lock()  # each call holds a whole file

    async def run(work: Callable[[M], R], _: Link, order: M) -> R:
        async with turn:
            return await asyncio.to_thread(work, order)

    return {
        ReadFile: bulk(partial(run, read_file)),
        CheckFile: partial(run, check_file),
        SaveFile: partial(run, save_file),
        StageFile: partial(run, stage_file),
    }
