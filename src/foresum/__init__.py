"""Foresum answers SQL aggregations early, with error bars, and then exactly.

The heavy names load on first use, so that importing the package costs next to nothing.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from foresum.model.errors import (
    ChunkError,
    Denied,
    Error,
    JobStopped,
    NotFound,
    Overloaded,
    QueryError,
    Refused,
    Stale,
    TableError,
    Unavailable,
)

if TYPE_CHECKING:
    from foresum.client import Connection, Group, Job, Snapshot, Table, Tolerance, Typed, connect
    from foresum.cluster import LocalCluster

__all__ = [
    "ChunkError",
    "Connection",
    "Denied",
    "Error",
    "Group",
    "Job",
    "JobStopped",
    "LocalCluster",
    "NotFound",
    "Overloaded",
    "QueryError",
    "Refused",
    "Snapshot",
    "Stale",
    "Table",
    "TableError",
    "Tolerance",
    "Typed",
    "Unavailable",
    "connect",
]


def __getattr__(name: str) -> object:
    if name not in __all__:
        raise AttributeError(f"module 'foresum' has no attribute {name!r}")
    package = "cluster" if name == "LocalCluster" else "client"
    return getattr(import_module(f"foresum.{package}"), name)
