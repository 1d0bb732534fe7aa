"""What every ledger offers: linearizable reads, compare-and-swap, and a feed of commits.

Each commit that changes something takes the next revision. Any method may raise `Unavailable`.
A commit that raises, or is cancelled, may still take effect, even later. But one that etcd would
never take is `Refused` by every ledger, and has no effect.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple, Protocol, TypeVar

from foresum.model.errors import Refused
from foresum.system import fair_timeout

T = TypeVar("T")

SYNC_TRIES = (0.5, 1.0, 1.5)
"""The seconds allowed for each. A read in flight when etcd's leader dies is never answered."""
MOST_RECORD_MB = 4
"""While a commit is being stored, all others wait."""
MOST_RESTORED_MB = 9
"""Of an earlier release's record. etcd would take one of over 10 MB, and then never start again."""
MOST_OPERATIONS = 128
"""etcd takes so many expectations in a commit, and so many writes."""
MOST_COMMIT_BYTES = (MOST_RESTORED_MB << 20) + (1 << 18)
OVERHEAD_BYTES = 64
"""Of an operation, with its value's checksum."""
SLOWEST_BYTES_A_SECOND = 1 << 18


class Record(NamedTuple):
    value: bytes
    revision: int
    """Of the commit that last wrote it."""


class Update(NamedTuple):
    """Whole commits, up to `revision`. A deleted key maps to None."""

    revision: int
    records: Mapping[str, Record | None]


View = Mapping[str, Record]
"""The whole ledger, as it stood at some revision."""


class Change(NamedTuple):
    """The arguments of `Ledger.commit`."""

    expect: dict[str, int]
    put: dict[str, bytes]
    delete: tuple[str, ...] = ()


def revision_of(view: View, key: str) -> int:
    return view[key].revision if key in view else 0


def extra_seconds(put: Mapping[str, bytes]) -> float:
    """To allow a commit for its size. If it were cut off at each try, it would never be made."""
    return sum(map(len, put.values())) // SLOWEST_BYTES_A_SECOND


def fits(value: bytes) -> bool:
    return len(value) <= MOST_RECORD_MB << 20


def require_fit(what: str, value: bytes) -> None:
    """For a new record whose size a user decides. It is the same for either ledger."""
    if not fits(value):
        raise Refused(
            f"{what} takes {len(value):,} bytes to record, with the names and types of its "
            f"columns, and may take {MOST_RECORD_MB} MB. Use fewer columns, or shorter names"
        )


def require_committable(
    expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
) -> None:
    """etcd's own checks, so that a lone coordinator takes only what several would.

    An earlier release's larger record is not counted. A lone one keeps it, and etcd may refuse it.
    """
    fewer = "Commit fewer changes at a time"
    if max(len(expect), len(put) + len(delete)) > MOST_OPERATIONS:
        raise Refused(f"one commit may change {MOST_OPERATIONS} records at most. {fewer}")
    size = sum(len(key.encode()) + OVERHEAD_BYTES for key in (*expect, *put, *delete))
    if size + sum(map(len, filter(fits, put.values()))) > MOST_COMMIT_BYTES:
        raise Refused(f"one commit may record {MOST_RESTORED_MB} MB at most. {fewer}")
    prefixes = tuple(key for key in delete if key.endswith("/"))
    if delete and any(key in delete or key.startswith(prefixes) for key in put):
        raise Refused("internal error: a commit both writes and deletes a record")


class Ledger(Protocol):
    async def get(self, key: str) -> Record | None: ...

    async def list(self, prefix: str) -> dict[str, Record]:
        """The keys that start with `prefix`, in order, all as of one revision."""

    async def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> int | None:
        """The new revision, or None if a key is not at the revision expected (0 is absent).

        A key to delete that ends in "/" stands for all the keys that start with it.
        """

    async def revision(self) -> int:
        """At least that of every commit acknowledged, anywhere, before the call."""

    def watch(self) -> AsyncIterator[Update]:
        """First everything that the ledger holds, and then each later commit."""

    async def close(self) -> None: ...


async def retried(read: Callable[[], Awaitable[T]], tries: Sequence[float]) -> T:
    """Send it again whenever a try's seconds pass. Raises `TimeoutError` after the last.

    Earlier tries go on, as they may only be slow. To end one would close its connection, and on a
    starved machine the next has no time to open another.
    """
    sent = list[asyncio.Future[T]]()
    try:
        for seconds in tries:
            sent.append(each := asyncio.ensure_future(read()))
            each.add_done_callback(lambda done: done.cancelled() or done.exception())
            with suppress(TimeoutError):
                async with fair_timeout(seconds):
                    await asyncio.wait(sent, return_when=asyncio.FIRST_COMPLETED)
            if done := [each for each in sent if each.done()]:
                return done[0].result()
        raise TimeoutError
    finally:
        for left in sent:
            left.cancel()
