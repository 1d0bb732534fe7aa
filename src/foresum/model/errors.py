"""Every error that the product raises. Each keeps its class across a link and over HTTP.

One of a class from another module arrives as the nearest of these that it is.
"""

import errno
from collections.abc import Mapping, Sequence
from typing import Any, ClassVar

CALLERS_FAULTS = frozenset(
    (errno.ENAMETOOLONG, errno.EINVAL, errno.EILSEQ, errno.E2BIG, errno.EMSGSIZE, errno.EOVERFLOW)
)
"""A system call that fails with one of these was asked for what no machine can do."""
OUTAGES = frozenset(
    (
        *(errno.EIO, errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.ENODEV, errno.ENXIO),
        *(errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN, errno.ECONNRESET, errno.ECONNABORTED),
        *(errno.ECONNREFUSED, errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETUNREACH),
    )
)
"""With one of these, a disk or a peer is away or full, whatever was asked of it."""


class Error(Exception):
    """The base of every error that Foresum raises."""

    crossing: ClassVar[tuple[str, ...]] = ()
    """The attributes that cross a link, and HTTP, with its class and message."""


class QueryError(Error):
    """The SQL is wrong or unsupported, or fails on the data. Trying again cannot help."""

    is_unsupported = False
    """Whether it may be good SQL, which was refused for its form. It does not cross a link."""


class NeedsRows(QueryError):
    """From a planner: the query is refused, but might run over its table's stored rows."""


class OutOfMemory(QueryError):
    """The query needs more memory than a node may give it."""


class Crashed(QueryError):
    """The process that ran the query died."""

    signum = 0
    """The signal that ended it, if one did. It does not cross a link."""


class TableError(Error):
    """A table's source cannot be used as asked."""


class ChunkError(TableError):
    """A file is missing, corrupt or rewritten. The message names it."""

    def __init__(self, message: str, chunk: int | None = None) -> None:
        super().__init__(message)
        self.chunk = chunk
        """The chunk's id. It does not cross a link."""
        self.version = ""
        """Names the chunk's table version, where a job reads several. Nor does this cross."""


class FarTimes(TableError):
    """Some files have times that their column's type does not reach."""

    def __init__(self, message: str, reasons: dict[str, str] | None = None) -> None:
        super().__init__(message)
        self.reasons = reasons or {}
        """By path. They do not cross a link."""


class HasDeletes(TableError):
    """A table's log deletes rows, or its catalog hides some, in a way that is not applied."""


class Stale(TableError):
    """The answer is of a table that may differ from its files, and its form cannot say so."""

    @classmethod
    def of(cls, reasons: Sequence[str], remedy: str) -> "Stale":
        why = " ".join(reason.removesuffix(".") + "." for reason in reasons)
        return cls(f"the answer is stale: {why} To take it anyway, {remedy}")


class NotFound(Error):
    """There is no such table, job, snapshot or stored object."""


class NoBlob(NotFound):
    """No coordinator has a stored object. A client sees only `NotFound`."""

    @classmethod
    def of(cls, id: str) -> "NoBlob":
        return cls(f"there is no blob {id}")


class Denied(Error):
    """The caller is not known, or may not do this."""

    crossing = ("bad_token",)
    bad_token = has_expired = False

    @classmethod
    def of_token(cls, why: object, has_expired: bool = False) -> "Denied":
        error = cls(f"the token is not valid: {why}")
        error.bad_token, error.has_expired = True, has_expired
        return error


class Refused(Error):
    """A stated limit would be passed."""


class Overloaded(Refused):
    """The cluster has more work than it can take now. The message says when to try again."""

    crossing = ("retry_after",)
    retry_after = 1.0
    """In seconds."""

    @classmethod
    def of(cls, why: str, seconds: float) -> "Overloaded":
        error = cls(f"{why}. Try again in {seconds:.1f} s")
        error.retry_after = round(float(seconds), 1)
        return error


class Unavailable(Error):
    """A node or a quorum cannot be reached now. Trying again may help."""


class Unwanted(Unavailable):
    """The caller no longer waits, so this try at a write was given up before it took effect."""


class DiskFull(Unavailable):
    """A worker has no room for what it was to keep. Another worker may have."""


class Fenced(Error):
    """The job has ended, or belongs to a later epoch."""


class LeftBehind(Error):
    """A drain has ended without proof. The worker must not be started again unasked."""

    exit_status = 3


class JobStopped(Error):
    """The job ended short of the exact answer."""


def sort_shortage(error: Exception) -> Exception:
    """`Unavailable` in the place of a lack of descriptors, which any call may meet."""
    if isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE):
        return Unavailable(f"a node is out of open files: {error.strerror}")
    return error


def kind_of(error: BaseException) -> type[BaseException]:
    """The class by whose name another process is told of it."""
    own = (kind for kind in type(error).__mro__ if kind.__module__ == __name__)
    return next(own, type(error))


def facts_of(error: BaseException) -> dict[str, Any]:
    return {name: getattr(error, name) for name in getattr(error, "crossing", ())}


def rebuild(name: str, message: str, facts: Mapping[str, object] = {}) -> Error:
    """The error that another process described by its class name, message and `facts_of`."""
    kind = globals().get(name)
    error = kind(message) if isinstance(kind, type) and issubclass(kind, Error) else Error(message)
    vars(error).update({key: facts[key] for key in error.crossing if facts.get(key) is not None})
    return error
