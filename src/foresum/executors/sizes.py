"""How much CPU a process has had, and how much memory that the kernel cannot take back."""

import ctypes
from functools import lru_cache

import psutil

malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


def anonymous_bytes(pid: int) -> int:
    """Without files that it has mapped, or shared memory. 0 if it has ended."""
    try:
        memory = _process(pid).memory_info()
    except psutil.Error:
        return 0
    return int(memory.rss - getattr(memory, "shared", 0))


def cpu_seconds(pid: int) -> float:
    """Gives 0 if the process has ended."""
    try:
        return sum(_process(pid).cpu_times()[:2])
    except psutil.Error:
        return 0.0


_process = lru_cache(maxsize=32)(psutil.Process)
