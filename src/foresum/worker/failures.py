"""What a failed slice means: the fault is narrowed down to its cause, and the rest goes on.

The jobs of a shared scan try again in halves. A scan that ran out of memory or crashed by itself
halves its chunks. What is left is one job on one chunk, or one task, and that has a few tries, as
an executor can also die of something else. A crash that still recurs is blamed on the file, which
the planner then tries elsewhere, unless it is the third file in a row: then it is the query's.
"""

from collections.abc import Callable
from functools import partial

from foresum.model.causes import cause_of
from foresum.model.disks import Hindered, OutOfDisk
from foresum.model.errors import (
    CALLERS_FAULTS,
    OUTAGES,
    ChunkError,
    Crashed,
    Error,
    OutOfMemory,
    QueryError,
    Unavailable,
)
from foresum.model.messages.tasks import Failed, Outcome
from foresum.model.pieces import PiecesMissing
from foresum.tables.stores.s3_client import Outage
from foresum.worker.kinds import kind_of
from foresum.worker.work import Slice, Work


def narrow(work: Work, failed: Slice, error: Exception, tries: int) -> Exception | None:
    """None if the work should try again. Otherwise, the error to report."""
    chunks = failed.chunks
    if isinstance(error, ChunkError) and any(chunk.id == error.chunk for chunk in chunks):
        return error
    if len(failed.works) > 1:
        work.most_jobs = len(failed.works) // 2
        work.is_loner = work.most_jobs == 1
        work.is_suspect = not work.is_loner and failed.paid <= failed.predicted
        return None
    if not isinstance(error, OutOfMemory | Crashed):
        return error
    if len(chunks) > 1:
        work.most_chunks = len(chunks) // 2
        return None
    work.failures += 1
    work.job.is_frugal |= isinstance(error, OutOfMemory)
    if work.failures < tries:
        return None
    if isinstance(error, OutOfMemory):
        return error
    if not chunks:
        return Crashed(f"the query failed in {kind_of(work.task).describe(work.task)}: {error}")
    work.failures, work.job.crashed_chunks = 0, work.job.crashed_chunks + 1
    if work.job.crashed_chunks < tries:
        return ChunkError(f"cannot scan {chunks[0].path} for this query: {error}", chunks[0].id)
    return Crashed(f"the query failed on {tries} files in a row, last {chunks[0].path}: {error}")


def outcome_of(work: Work, error: Exception) -> Callable[..., Outcome]:
    """For an error that ends the task."""
    if isinstance(error, PiecesMissing):
        return partial(Failed, "missing", str(error), missing=error.ids, unreached=error.unreached)
    if isinstance(error, ChunkError) and not work.is_scan:
        return partial(Failed, "chunk", str(error), error.chunk)
    if isinstance(error, OutOfDisk) and not kind_of(work.task).is_optional:
        return partial(Failed, "disk", str(error))
    message = str(error) or type(error).__name__
    if isinstance(error, QueryError):
        if kind_of(work.task).is_optional:
            return partial(Failed, "transient", message)
        return partial(Failed, "query", message, cause=cause_of(error))
    if _may_pass(error):
        return partial(Failed, "transient", message, may_recur=not _is_outage(error))
    return partial(Failed, "internal", message if isinstance(error, Error) else repr(error))


def _may_pass(error: Exception) -> bool:
    """Whether a node, a store or this machine is at fault. Only those are waited out."""
    if isinstance(error, OSError):
        return error.errno not in CALLERS_FAULTS
    return isinstance(error, Unavailable)


def _is_outage(error: Exception) -> bool:
    if isinstance(error, OSError):
        return error.errno in OUTAGES or isinstance(error, Outage | TimeoutError)
    return not isinstance(error, Hindered)
