"""When a disk counts as full, and the error of a query that has filled one by itself."""

from foresum.model.errors import OUTAGES, OutOfMemory, Unavailable

RESERVE_SHARE, MOST_RESERVE = 0.02, 1 << 30
"""Of a disk, that is left free."""


class OutOfDisk(OutOfMemory):
    """The query has outgrown this node's disk. Another's may be larger."""


class Hindered(Unavailable):
    """A machine refused, though nothing is away. It may be short of something, or always refuse."""


def machine_fault(error: BaseException, message: str) -> Unavailable:
    is_outage = isinstance(error, OSError) and error.errno in OUTAGES
    return (Unavailable if is_outage else Hindered)(message)
