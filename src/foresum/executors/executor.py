"""The program of an executor: take a call, run it, reply, and again until it is killed."""

import errno
import os
import pickle
import select
import shutil
import socket
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import duckdb
import pyarrow as pa

from foresum.engine import Engine, SpillLimit
from foresum.executors.confinement import cap_memory
from foresum.executors.messages import Message, Received
from foresum.executors.sizes import anonymous_bytes
from foresum.model.disks import MOST_RESERVE, RESERVE_SHARE, Hindered, OutOfDisk
from foresum.model.errors import (
    CALLERS_FAULTS,
    OUTAGES,
    Crashed,
    Error,
    OutOfMemory,
    QueryError,
    Unavailable,
)

TIDY_MS = 1000
SIZING_CPU = 0.05
"""An executor reads its own size once in so many seconds of its work."""

when_idle: list[Callable[[], None]] = []
"""An executor calls each of these whenever it has waited `TIDY_MS` for a call."""


class Preface(NamedTuple):
    """What comes before a call."""

    remember: dict[int, object]
    forget: list[int]
    readable: tuple[str, ...]
    """The folders that earlier executors were allowed. To begin with them saves a reconnection."""


class Reply(NamedTuple):
    value: Any
    error: Exception | None
    cpu: float = 0.0
    is_spent: bool = True
    """Whether the process must not be given another call."""
    readable: tuple[str, ...] = ()
    private_mb: int = 0
    clock: float = 0.0
    """The seconds of CPU that the executor has had in all."""


def serve(end: socket.socket, engine: Engine, scratch: Path, memory_mb: int) -> NoReturn:
    _inherited_mb()
    cap_memory(memory_mb)
    tempfile.tempdir = str(scratch)  # which is removed however the process ends
    engine.confine(scratch)
    known: dict[int, object] = {}
    calls = select.poll()
    calls.register(end, select.POLLIN)
    while True:
        with suppress(OSError):  # on a full disk, calls that need no scratch still work
            if not scratch.exists():
                scratch.mkdir(parents=True, exist_ok=True)
        while when_idle and not calls.poll(TIDY_MS):
            for tidy in when_idle:
                tidy()
        _answer(end, engine, known)


def _answer(end: socket.socket, engine: Engine, known: dict[int, object]) -> None:
    message = Received(end, known)
    began, reply = _cpu_clock(), Message()
    try:
        preface: Preface = message.load()
        for key in preface.forget:
            del known[key]
        known |= preface.remember
        engine.expect(preface.readable)
        reply.add(
            _reply(engine, began, engine.perform(partial(_run, engine, message.repeated())), None)
        )
        reply.send(end)
    except Exception as error:
        reply = Message()
        reply.add(_reply(engine, began, None, _explain(error), error))
        reply.send(end)


def _run(engine: Engine, calls: Iterator[Any]) -> Any:
    function, args = next(calls)
    return function(engine, *args)


def _reply(
    engine: Engine, began: float, value: object, error: Exception | None, cause: object = None
) -> Reply:
    private_mb = _private_mb(time.process_time() // SIZING_CPU)
    is_unexpected = error is not None and not isinstance(error, Error | OSError)
    is_spent = is_unexpected or isinstance(error, OutOfMemory)
    is_spent |= _engine_fault(cause) is not None
    is_spent |= isinstance(cause, OutOfMemory)  # DuckDB measures the disk only once
    clock = _cpu_clock()
    return Reply(value, error, clock - began, is_spent, engine.readable, private_mb, clock)


def _cpu_clock() -> float:
    """Under a limit on CPU, the process's clock lags by up to a tick until the thread's is read."""
    time.thread_time()
    return time.process_time()


@lru_cache(maxsize=1)
def _private_mb(_spell: float) -> int:
    return _anonymous_mb() - _inherited_mb()


def _anonymous_mb() -> int:
    return anonymous_bytes(os.getpid()) >> 20


@cache
def _inherited_mb() -> int:
    """What it shares with its parent. The first call must come before any work."""
    return _anonymous_mb()


def _explain_spill(scratch: Path) -> Error:
    """The query's files have gone by now, so the disk shows whether they were what filled it."""
    with suppress(OSError):
        disk = shutil.disk_usage(scratch.parent)
        if disk.free >= min(disk.total * RESERVE_SHARE, MOST_RESERVE):
            return OutOfDisk(
                f"the query's state has filled a node's disk, at {scratch.parent}, where "
                f"{disk.free >> 20} MB were free: filter it, group it more coarsely, or add disk"
            )
    return Unavailable(f"a node's disk is full, at {scratch.parent}")


def _engine_fault(error: object) -> duckdb.Error | None:
    """What DuckDB raised, if it could not read or write a file, or refuses all further queries."""
    while isinstance(error, QueryError):
        error = error.__cause__
    return error if isinstance(error, duckdb.IOException | duckdb.FatalException) else None


def _errnos(fault: duckdb.Error) -> set[int]:
    """DuckDB keeps only the text of a system call's error."""
    numbers = errno.errorcode if isinstance(fault, duckdb.IOException) else ()
    return {number for number in numbers if os.strerror(number) in str(fault)}


def _is_too_large(error: Exception) -> bool:
    """For memory, or for one of Arrow's arrays, which holds 2 GB of text."""
    if isinstance(error, pa.ArrowInvalid):
        return str(error).startswith(("offset overflow", "Take operation overflowed"))
    kinds = MemoryError, OutOfMemory, pa.ArrowCapacityError
    return isinstance(error, kinds) and not isinstance(error, OutOfDisk)


def _explain(error: Exception) -> Exception:
    """The error as the node should raise it."""
    if isinstance(error, SpillLimit):
        return _explain_spill(Path(tempfile.gettempdir()))
    if _is_too_large(error):
        detail = str(error).partition("\n")[0] or "an allocation was refused"
        return OutOfMemory(f"the query needs more memory than it may have ({detail})")
    if fault := _engine_fault(error):
        if numbers := _errnos(fault) - CALLERS_FAULTS:
            return (Unavailable if numbers & OUTAGES else Hindered)(str(error))
        # A query may cause any other each time, so it has only the few tries of a crash.
        return Crashed(str(error).partition("\n\n")[0])  # without its stack trace
    if isinstance(error, Error):
        return error
    trace = "".join(traceback.format_exception(error))
    try:
        pickle.loads(pickle.dumps(error))
    except Exception:
        error = RuntimeError(repr(error))
    error.add_note(f"In the executor:\n{trace}")
    return error
