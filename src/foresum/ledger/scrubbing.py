"""Removes from an etcd member's files every value that has been deleted or overwritten.

Such a value lingers in three places, and etcd has its own way to be rid of each. None of them
stops the member or costs the quorum a vote.

1. The database's history, until it is compacted.
2. The database's free pages, until it is defragmented.
3. The write-ahead log. etcd begins a new file after 64 MB, and at its next snapshot it unlocks the
   earlier ones, which it no longer needs. So the log is padded, with entries that change nothing,
   until both have happened. The unlocked files are then deleted, as etcd does when it has too many.
"""

import asyncio
import os
from pathlib import Path

from foresum.ledger.etcd import EtcdLedger
from foresum.model.errors import Unavailable

MARK = "cluster/scrubbed"
PADDING_BYTES, PADDING_SECONDS = 256 << 10, 0.02
UNFINISHED = "tmp*", "*.snap.db", "db.tmp*"
"""Copies of the database that etcd was receiving or defragmenting when it was killed."""
ENTRIES_AT_ONCE = 16
POLL_SECONDS = 0.1


async def scrub(ledger: EtcdLedger, data: Path) -> None:
    """Of all that this member has applied. Raises `Unavailable`, and may be tried again."""
    wal, snap = data / "member/wal", data / "member/snap"
    if not (tainted := set(wal.glob("*.wal"))):
        raise Unavailable("etcd has no log yet")
    unfinished = [path for name in UNFINISHED for path in snap.glob(name)]
    revision = await ledger.commit({}, {MARK: b""})  # only one's own compaction can be waited for
    await ledger.request(
        "kv/compaction", {"revision": str(revision), "physical": True}, is_slow=True
    )
    await ledger.request("maintenance/defragment", {}, is_slow=True)
    while not (clean := set(wal.glob("*.wal")) - tainted):
        await ledger.pad(PADDING_BYTES)
        await asyncio.sleep(PADDING_SECONDS)
    while max(map(_index, snap.glob("*.snap")), default=0) <= min(map(_index, clean)):
        await asyncio.gather(*(ledger.pad(0) for _ in range(ENTRIES_AT_ONCE)))
    for copy in wal.glob("*.broken"):  # of a file that etcd mended after a power cut
        copy.unlink()
    for copy in unfinished:  # etcd has a later snapshot by now
        copy.unlink(missing_ok=True)
    for path in sorted(tainted):
        while path.exists() and _is_locked(path):
            await asyncio.sleep(POLL_SECONDS)
        if not _is_locked(max(wal.glob("*.wal"))):
            raise Unavailable("etcd has stopped, and may need any of its log")
        path.unlink(missing_ok=True)


def _is_locked(path: Path) -> bool:
    with path.open("r+b") as file:
        try:
            os.lockf(file.fileno(), os.F_TEST, 0)
        except (BlockingIOError, PermissionError):
            return True
    return False


def _index(path: Path) -> int:
    """A snapshot's name ends in the index of its last entry, and a log file's in its first."""
    return int(path.stem.partition("-")[2], 16)
