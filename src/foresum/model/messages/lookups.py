"""How a lookup's rows reach the workers.

A large one spreads by a tree. A coordinator gives it to the first few workers that ask, and sends
each later one to a worker that asked before it. So its own network carries a few copies, however
large the pool is. A worker that is sent to a peer in vain falls back on `GetBlob`.
"""

from msgspec import Struct


class GetLookup(Struct, frozen=True):
    """From a worker to a coordinator. The reply is `Located`."""

    blob: str
    worker: str


class Located(Struct, frozen=True):
    """One of the two is set."""

    data: bytes | None = None
    peer: str = ""
    """The address of a worker that has it, or soon will."""
