"""The limits that an executor puts on itself before it runs anything.

DuckDB spills or fails at its own memory limit, but does not count what expressions and results
allocate. So the kernel is asked to refuse memory past a ceiling. Most code then raises
`MemoryError`, and the rest crashes; either way only the executor is hurt.
"""

import ctypes
import resource
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pyarrow as pa

SLACK_MB = 1024
"""For stacks and allocators' reserves, which the kernel counts though they are unused."""
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3
KEPT_ARRAY_BYTES = 32 << 20


def cap_memory(memory_mb: int) -> None:
    """Mapped files, which hold large messages, do not count."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # a core file would take seconds to write
    if sys.platform != "linux":
        return  # other kernels do not enforce the limit
    pa.set_memory_pool(pa.system_memory_pool())  # the default pool never returns address space
    _keep_freed_memory()
    with suppress(OSError):  # if the whole machine runs out, the kernel should kill this first
        Path("/proc/self/oom_score_adj").write_text("1000")
    taken = int(Path("/proc/self/statm").read_text().split()[5]) * resource.getpagesize()
    ceiling = taken + ((memory_mb + SLACK_MB) << 20)
    hard = resource.getrlimit(resource.RLIMIT_DATA)[1]
    if hard == resource.RLIM_INFINITY or ceiling < hard:
        resource.setrlimit(resource.RLIMIT_DATA, (ceiling, ceiling))


@contextmanager
def limiting_cpu(seconds: float) -> Iterator[None]:
    """The kernel ends the process once it has had so much more."""
    signal.setitimer(signal.ITIMER_PROF, seconds, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)


def renew_cpu_limit() -> None:
    """What follows has all of the limit again, if there is one."""
    _, seconds = signal.getitimer(signal.ITIMER_PROF)
    signal.setitimer(signal.ITIMER_PROF, seconds, seconds)


def _keep_freed_memory() -> None:
    """By default, malloc returns a freed array to the kernel, and the next one faults it back."""
    libc = ctypes.CDLL(None)
    libc.mallopt(M_MMAP_THRESHOLD, KEPT_ARRAY_BYTES)
    libc.mallopt(M_TRIM_THRESHOLD, 64 << 20)


@contextmanager
def returning_freed_memory() -> Iterator[None]:
    """malloc cannot put an aligned array where one of its size was, if small ones lie around that.
    So a long series of like arrays takes as much memory as if none were freed."""
    mallopt = ctypes.CDLL(None).mallopt if sys.platform == "linux" else lambda *_: 0
    mallopt(M_MMAP_THRESHOLD, 256 << 10)
    try:
        yield
    finally:
        mallopt(M_MMAP_THRESHOLD, KEPT_ARRAY_BYTES)
