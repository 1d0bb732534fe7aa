"""What coordinators ask of a worker about the synopsis store. Each class names its reply.

A `url` is one cluster's folder or prefix in the store. Each call raises `Unavailable` if that
cannot be used from the worker.
"""

from msgspec import Struct


class ListStore(Struct, frozen=True):
    """Reply: the set of its files' names. A whole piece is named by its id alone."""

    url: str


class MakeStore(Struct, frozen=True):
    """Reply: its volume. No other call makes it, as a missing one may only not be mounted."""

    url: str


class Deposit(Struct, frozen=True):
    """Copy these from the worker's disk. Reply: the ids of those that the store then has."""

    url: str
    ids: list[str]


class Withdraw(Struct, frozen=True):
    """Copy these to the worker's disk. Reply: the ids of those that the store lacks.

    A damaged one is deleted from the store. It raises `DiskFull` too.
    """

    url: str
    ids: list[str]


class Discard(Struct, frozen=True):
    url: str
    names: list[str]


class AwaitTransfers(Struct, frozen=True):
    """The reply waits for each copy to or from the store that has begun."""
