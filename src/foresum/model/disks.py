"""When a disk counts as full, and the error of a query that has filled one by itself."""

from foresum.model.errors import OutOfMemory, Unavailable

RESERVE_SHARE, MOST_RESERVE = 0.02, 1 << 30
"""Of a disk, that is left free."""


class OutOfDisk(OutOfMemory):
    """The query has outgrown this node's disk. Another's may be larger."""


class Hindered(Unavailable):
    """A machine refused, though nothing is away. It may be short of something, or always refuse."""
