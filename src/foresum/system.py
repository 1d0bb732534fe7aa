"""What nodes need of their surroundings: whole files, tasks, logs, and children that die too."""

import asyncio
import ctypes
import faulthandler
import json
import logging
import os
import signal
import sys
from collections.abc import AsyncIterator, Awaitable, Coroutine, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from copy import copy
from datetime import UTC, datetime
from math import ceil
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar
from uuid import uuid4

import psutil

from foresum.unquoting import stack_of, unquoted

if TYPE_CHECKING:
    from multiprocessing.context import SpawnContext

T = TypeVar("T")

DRAFT = ".tmp"
TICK = 0.25
"""How often a supervised child shows its parent that it runs."""
PRECEDENCE = 10
"""In steps of niceness. A process that has it gets about nine times the CPU of one that has not."""
STEPS, SHORTEST_STEP = 20, 0.05
PR_SET_PDEATHSIG = 1
_libc = ctypes.CDLL(None)


def sync(path: Path) -> None:
    """Make a file's bytes, or the names in a folder, survive a power cut."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def drafted(path: Path, *, durable: bool = False) -> Iterator[Path]:
    """A path to write at, which takes the place of `path` only if the block succeeds."""
    draft = path.with_name(f".{uuid4().hex}{DRAFT}")
    try:
        yield draft
        if durable:
            sync(draft)
        draft.replace(path)
        if durable:
            sync(path.parent)
    finally:
        draft.unlink(missing_ok=True)


def files_under(*folders: Path | str) -> set[str]:
    """They may come and go meanwhile. Raises if a folder cannot be read."""

    def unless_gone(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError):
            raise error

    walks = (found for folder in folders for found in os.walk(folder, onerror=unless_gone))
    return {f"{parent}/{name}" for parent, _, names in walks for name in names}


async def wait_for(work: Awaitable[T], seconds: float) -> T:
    """Python 3.11's loses a cancellation that comes as the work ends, and so a loop lives on."""
    task = asyncio.current_task()
    assert task is not None
    before = task.cancelling()
    try:
        return await asyncio.wait_for(work, seconds)
    finally:
        if task.cancelling() > before:
            raise asyncio.CancelledError


class Background:
    """Tasks that nobody awaits. The event loop alone would let them be collected.

    One that fails ends the process, which would otherwise seem well and not do its job. They are
    not vital only if each failure is handed to a caller, or ends just its own connection.
    """

    def __init__(self, *, is_vital: bool = True) -> None:
        self._is_vital = is_vital
        self._tasks: set[asyncio.Task[Any]] = set()

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._end)
        return task

    def cancel(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _end(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if self._is_vital and not task.cancelled() and isinstance(e := task.exception(), Exception):
            _die_of(e)


async def vital(work: Awaitable[T]) -> T:
    """For work that must end its process if it fails, and is in no vital `Background`."""
    try:
        return await work
    except Exception as error:
        _die_of(error)


def _die_of(error: Exception) -> NoReturn:
    logging.getLogger(__name__).error("a task has failed, so its process ends", exc_info=error)
    os._exit(1)


def die_with(parent: int) -> None:
    """In a process that was just forked: on Linux, be killed when `parent` ends."""
    if sys.platform == "linux":
        _libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


@asynccontextmanager
async def fair_timeout(seconds: float) -> AsyncIterator[None]:
    """As `asyncio.timeout`, but it does not blame the other side for this process's own delays.

    A call takes several turns of the event loop, however quickly it is answered. Where turns are
    long, a timeout by the clock ends every call. That closes its connection, so the next try needs
    a handshake too, and the load feeds itself. Here the time is counted in up to `STEPS` steps, and
    a step that comes late counts for no more than one on time.
    """
    loop, length = asyncio.get_running_loop(), max(seconds / STEPS, SHORTEST_STEP)
    timer: asyncio.TimerHandle

    def step(left: float) -> None:
        nonlocal timer
        if left > 0:
            timer = loop.call_later(min(left, length), step, left - length)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(min(seconds, length), step, seconds - length)
        try:
            yield
        finally:
            timer.cancel()


class _NoPandas:
    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("a node does without pandas", name=name)


def forgo_pandas() -> None:
    """Make this process, and its forks, run as if pandas were not installed.

    No node uses it. But Arrow and DuckDB load it if they can, which costs each process 25 MB.
    """
    if _NoPandas not in sys.meta_path:
        sys.meta_path.insert(0, _NoPandas)


def python_environment() -> dict[str, str]:
    """For a child that runs Python. It finds this package, and nothing in the working folder."""
    given = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    paths = [*filter(None, given), str(Path(__file__).parents[1])]
    return os.environ | {"PYTHONPATH": os.pathsep.join(paths), "PYTHONSAFEPATH": "1"}


@contextmanager
def spawning() -> Iterator["SpawnContext"]:
    """A context for `multiprocessing` whose children run nothing from the working folder.

    They get this process's module path only after they have imported much of the library.
    """
    from multiprocessing import get_context

    is_safe = bool(os.environ.get("PYTHONSAFEPATH"))
    os.environ["PYTHONSAFEPATH"] = "1"
    try:
        yield get_context("spawn")
    finally:
        if not is_safe:
            os.environ.pop("PYTHONSAFEPATH", None)


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def state_of(pid: int) -> str:
    """As psutil names it. A process that waits only for a core is running."""
    try:
        return psutil.Process(pid).status()
    except psutil.Error:
        return psutil.STATUS_DEAD


def take_precedence() -> None:
    """Run ahead of the machine's other processes, if that is allowed. Children inherit it."""
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, max(os.nice(0) - PRECEDENCE, -20))


@asynccontextmanager
async def child(
    *command: str, yields: float = 0.0, **options: Any
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Run a program until the block ends. On Linux it also dies if this process is killed.

    It `yields` that share of this process's precedence. If there is none, it steps back a little.
    """
    parent, niceness = os.getpid(), os.nice(0)

    def follow_parent() -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the parent's to act on
        die_with(parent)
        if yields:
            os.nice(ceil(yields * (min(-niceness, PRECEDENCE) if niceness < 0 else PRECEDENCE / 3)))

    process = await asyncio.create_subprocess_exec(
        *command, stdin=asyncio.subprocess.DEVNULL, preexec_fn=follow_parent, **options
    )
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


class JsonLines(logging.Formatter):
    """One JSON object a record. Whatever a caller puts in `extra`, such as `job`, is a field."""

    _standard = frozenset(vars(logging.makeLogRecord({}))) | {"message"}

    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        record = copy(record)
        if isinstance(record.args, tuple):
            record.args = tuple(map(unquoted, record.args))
        if record.name == "asyncio" and not record.args:  # the rest shows arguments or a result
            record.msg = str(record.msg).partition("\n")[0].partition("(")[0]
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage(),
        }
        line |= {key: value for key, value in vars(record).items() if key not in self._standard}
        if record.exc_info:
            line["error"] = stack_of(record.exc_info[1])
        return json.dumps(line, default=str)


def log_as_json(name: str) -> None:
    """Send this process's log to standard error, with its stacks if compiled code crashes."""
    faulthandler.enable(2)
    handler = logging.StreamHandler()
    handler.setFormatter(JsonLines(name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    sys.excepthook = lambda _, error, __: sys.stderr.write(stack_of(error))
