"""What a process has had of the CPU and of files, and the memory that cannot be taken back."""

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


def bytes_moved(pid: int) -> int:
    """All that it has read and written. 0 if it has ended, or the system does not say."""
    try:
        counts = _process(pid).io_counters()
        return int(counts.read_chars + counts.write_chars)
    except (psutil.Error, AttributeError, OSError):
        return 0


_process = lru_cache(maxsize=32)(psutil.Process)
