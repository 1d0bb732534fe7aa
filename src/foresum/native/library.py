"""A module's compiled functions: where their object file is cached, who builds it, and calls to it.

The file is named by a hash of the module's source, its constants, the processor and the compilers,
so it is never stale. Whoever takes its lock starts the compiler, which inherits the lock and writes
its complaints into it. An installation may have files for any processor of a level: see `ship`.
"""

import ctypes
import fcntl
import hashlib
import inspect
import logging
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache, cached_property, wraps
from importlib.metadata import version
from itertools import chain
from pathlib import Path
from types import ModuleType
from typing import Any, TypeVar, cast, get_args

import numpy as np
import numpy.typing as npt

from foresum.system import python_environment, usable_cores

Bytes = npt.NDArray[np.uint8]
Flags = npt.NDArray[np.bool_]
Codes = npt.NDArray[np.uint32]
Int64s = npt.NDArray[np.int64]
Doubles = npt.NDArray[np.float64]
F = TypeVar("F", bound=Callable[..., Any])

RETRY_SECONDS = 600
"""After the compiler has failed."""
COMPILE_IN_TURN = """
import fcntl, runpy
fcntl.flock(0, fcntl.LOCK_EX)
runpy.run_module("foresum.native.build", run_name="__main__")
"""
"""A compiler takes over 200 MB, so a machine runs one for each core, and the others wait small."""
DIGEST_BYTES = 32
SHARED_SOURCES = ("build.py", "intrinsics.py", "memory.py", "words.py")
SHIPPED = Path(__file__).with_name("shipped")
_V3 = "+avx,+avx2,+bmi,+bmi2,+cx16,+f16c,+fma,+lzcnt,+movbe,+popcnt,+sse4.2,+xsave"
LEVELS = {"x86-64-v4": f"{_V3},+avx512bw,+avx512cd,+avx512dq,+avx512f,+avx512vl", "x86-64-v3": _V3}
"""The features of each, the best first."""
LEVEL = "FORESUM_PROCESSOR_LEVEL"
"""This variable has code compiled for that level, in place of this machine's processor."""

log = logging.getLogger(__name__)
_loading = threading.Lock()
_view: Callable[[Any], ctypes.c_char] = ctypes.c_char.from_buffer


class Library:
    def __init__(self, module: str) -> None:
        self.module = module
        self.functions: list[Callable[..., Any]] = []
        self.helpers: list[Callable[..., Any]] = []
        self.routines: list[Callable[..., Any]] = []
        self.included: list[ModuleType] = []
        self.entries: dict[str, Callable[..., int]] = {}
        """By name. Empty until the file is loaded."""
        self._compiler: subprocess.Popen[bytes] | None = None

    def is_ready(self) -> bool:
        if not self._load():
            with suppress(OSError):  # another process is compiling, or nothing can be written
                self._compile(fcntl.LOCK_NB)
        return bool(self.entries)

    def wait(self) -> None:
        while not self._load():
            log_file = self._compile(0)
            if self._compiler:
                self._compiler.wait()
            if not self._load() and log_file.exists():  # or else the folder was just deleted
                raise RuntimeError(f"{self.module} did not compile: see {log_file}")

    @cached_property
    def _name(self) -> str:
        return self._name_for(processor())

    def _name_for(self, target: tuple[str, str]) -> str:
        sources = [
            Path(inspect.getfile(self.functions[0])),
            *(Path(inspect.getfile(module)) for module in self.included),
            *map(Path(__file__).with_name, SHARED_SOURCES),
        ]
        scope = self.functions[0].__globals__  # what it has imported is compiled in too
        scopes = scope, *map(vars, self.included)
        constants = [f"{k}={_spelt(v)}" for each in scopes for k, v in each.items() if k.isupper()]
        texts = *constants, *target, *compilers()
        parts = [*map(Path.read_bytes, sources), *map(str.encode, texts)]
        return f"{self.module}-{hashlib.sha256(b''.join(parts)).hexdigest()[:16]}"

    def _load(self) -> bool:
        with _loading:
            if not self.entries and (code := self._cached_code()):
                self._link(code)
        return bool(self.entries)

    def _cached_code(self) -> bytes | None:
        own = (folder / f"{self._name}.o" for folder in _folders())
        shipped = (SHIPPED / f"{self._name_for(level)}.o" for level in (processor(), *_levels()))
        for path in chain(own, shipped if SHIPPED.exists() else ()):
            with suppress(OSError):
                stored = path.read_bytes()
                digest, code = stored[:DIGEST_BYTES], stored[DIGEST_BYTES:]
                if digest == hashlib.sha256(code).digest():
                    return code
        return None

    def _link(self, code: bytes) -> None:
        from llvmlite import binding as llvm

        self._linker = llvm.create_mcjit_compiler(llvm.parse_assembly(""), target_machine())
        self._linker.add_object_file(llvm.ObjectFileRef.from_data(code))
        self._linker.finalize_object()
        entries: dict[str, Callable[..., int]] = {}
        for function in self.functions:
            words = sum(1 if kind is None else 2 for kind in parameter_types(function))
            prototype = ctypes.CFUNCTYPE(ctypes.c_int64, *[ctypes.c_int64] * words)
            address = self._linker.get_function_address(symbol(function))
            entries[function.__name__] = prototype(address)
        self.entries = entries

    def _compile(self, flags: int) -> Path:
        """Start the compiler if that is due. Gives its log."""
        folder = next((each for each in _folders() if os.access(each, os.W_OK)), None)
        if folder is None:
            raise PermissionError("there is no folder in which to keep compiled code")
        with (path := folder / f"{self._name}.log").open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | flags)
            if self._cached_code():
                return path
            status = os.fstat(lock.fileno())
            if (
                flags == fcntl.LOCK_NB
                and status.st_size
                and time.time() < status.st_mtime + RETRY_SECONDS
            ):
                _warn(lock.name)
                return path
            lock.truncate(0)
            source = Path(inspect.getfile(self.functions[0])).absolute()
            root, target = source.parents[self.module.count(".")], path.with_suffix(".o")
            slot = list(libraries).index(self.module) % usable_cores()
            with (folder / f"slot-{slot}").open("ab") as turn:
                self._compiler = subprocess.Popen(
                    [sys.executable, "-c", COMPILE_IN_TURN, self.module, root, target],
                    stdin=turn,
                    stdout=lock,
                    stderr=lock,
                    env=python_environment(),
                )
            if flags == fcntl.LOCK_NB:  # queries are being answered meanwhile
                os.setpriority(os.PRIO_PROCESS, self._compiler.pid, min(os.nice(0) + 5, 19))
        return path


libraries: dict[str, Library] = {}
_on_demand: set[str] = set()
_unawaited: set[str] = set()


def on_demand(module: str) -> None:
    """The module is compiled and loaded only when it is first called. `is_ready` ignores it."""
    _on_demand.add(module)


def in_background(module: str) -> None:
    """`is_ready` loads the module or has it compiled, but can be true without it."""
    _unawaited.add(module)


def is_ready() -> bool:
    """Whether every imported module's code is loaded. If not, it is being compiled."""
    wanted = (each for name, each in libraries.items() if each.functions and name not in _on_demand)
    return {library.module for library in wanted if not library.is_ready()} <= _unawaited


def has_loaded(module: str) -> bool:
    """As `is_ready`, for one module."""
    return libraries[module].is_ready()


def wait() -> None:
    """Until `is_ready`. Raises if the code cannot be compiled or kept."""
    is_ready()
    for library in libraries.values():
        if library.functions:
            library.wait()


def await_compilers() -> None:
    """Until those that any process has started have ended. It starts none."""
    for path in (path for folder in _folders() for path in folder.glob("*.log")):
        with suppress(OSError), path.open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_SH)


def helper(function: F) -> F:
    _library_of(function).helpers.append(function)
    return function


def routine(function: F) -> F:
    """A helper that is never inlined, so its loops have the registers to themselves."""
    _library_of(function).routines.append(function)
    return function


def include(module: str, *others: ModuleType) -> None:
    """Lets the module's compiled code use the functions and constants of these others."""
    libraries.setdefault(module, Library(module)).included += others


def compiled(function: F) -> F:
    """A call that comes before `is_ready` waits for the compiler."""
    library, kinds, name = _library_of(function), parameter_types(function), function.__name__
    library.functions.append(function)

    @wraps(function)
    def call(*args: Any) -> int:
        words: list[int] = []
        for kind, arg in zip(kinds, args, strict=True):
            if kind is None:
                words.append(arg)
            elif arg.dtype is not kind and arg.dtype != kind:
                raise TypeError(f"{name} needs an array of {kind}")
            else:
                words += address_of(arg), arg.size
        if not library.entries:
            library.wait()
        return library.entries[name](*words)

    return cast(F, call)


def parameter_types(function: Callable[..., Any]) -> list[np.dtype[Any] | None]:
    """Each array's type of element, and None for an integer."""
    hints = [each.annotation for each in inspect.signature(function).parameters.values()]
    return [None if hint is int else _element(hint) for hint in hints]


def _element(array: object) -> np.dtype[Any]:
    """From numpy 2.5 on, `NDArray`'s last argument is the element's type. Before, it is a dtype."""
    last = get_args(array)[-1]
    element: np.dtype[Any] = np.dtype((get_args(last) or [last])[0])
    return element


def symbol(function: Callable[..., Any]) -> str:
    return f"foresum_{function.__name__}"


def _spelt(constant: object) -> str:
    """As much of it as compiled code can take in."""
    if isinstance(constant, tuple):
        return f"({','.join(map(_spelt, constant))})"
    if isinstance(constant, np.ndarray | np.generic) and not constant.dtype.hasobject:
        return f"{constant.dtype}{constant.shape}{constant.tobytes().hex()}"
    return repr(constant) if isinstance(constant, int | float | str | bytes) else ""


@cache
def compilers() -> tuple[str, ...]:
    return version("numba"), version("llvmlite")


@cache
def processor() -> tuple[str, str]:
    """Its name and features."""
    from llvmlite import binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    if level := os.environ.get(LEVEL):
        return level, LEVELS[level]
    return llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()


def _levels() -> list[tuple[str, str]]:
    """Those whose code this processor can run."""
    features = set(processor()[1].split(","))
    return [level for level in LEVELS.items() if features.issuperset(level[1].split(","))]


def target_machine(is_wide: bool = False) -> Any:
    """If it `is_wide`, loops use the widest vectors, which LLVM would otherwise spare."""
    from llvmlite import binding as llvm

    name, features = processor()
    features += ",-prefer-256-bit" * (is_wide and "+avx512f" in features)
    return llvm.Target.from_default_triple().create_target_machine(name, features, 3, jit=True)


def address_of(array: npt.NDArray[Any]) -> int:
    try:
        return ctypes.addressof(_view(array))  # much the quicker
    except (TypeError, ValueError):  # it is read-only or empty, or has gaps
        if not array.flags.c_contiguous:
            raise TypeError("compiled code needs a contiguous array") from None
        return array.ctypes.data


def _library_of(function: Callable[..., Any]) -> Library:
    return libraries.setdefault(function.__module__, Library(function.__module__))


def _folders() -> list[Path]:
    """The user's cache, then a temporary one. Code is run only from a folder no other can write."""
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111
    scratch, found = os.environ.get("TMPDIR") or "/tmp", []  # `tempfile` has an executor's own
    for folder in Path(home, "foresum"), Path(scratch, f"foresum-code-{os.getuid()}"):
        with suppress(OSError):
            if folder.is_absolute():
                folder.mkdir(0o700, parents=True, exist_ok=True)
                status = folder.lstat()
                if status.st_uid in (os.getuid(), 0) and not status.st_mode & 0o022:
                    found.append(folder)
                    if os.access(folder, os.W_OK):
                        break
    return found


@cache
def _warn(path: str) -> None:
    log.warning("scans are slower, as their loops did not compile: see %s", path)
