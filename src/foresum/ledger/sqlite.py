"""The ledger of a lone coordinator: read from memory, and written through to SQLite.

A commit costs one fsync, on a thread. Readers see it only once that has returned.

SQLite has no checksums on its pages, and takes a damaged frame for the end of its log. So each
commit keeps a checksum of all the records, and its revision is then noted in a file of its own.
That note is never synced: it can only be behind.
"""

import asyncio
import errno
import os
import sqlite3
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import reduce
from hashlib import blake2b
from operator import xor
from pathlib import Path
from typing import TypeVar

from foresum.ledger.base import Record, Update
from foresum.ledger.memory import MemoryLedger
from foresum.model.codec import encode
from foresum.model.errors import Error, Unavailable

T = TypeVar("T")

FORMAT = 2
SCRUB = "VACUUM; PRAGMA wal_checkpoint(TRUNCATE);"
SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    BEGIN;
    CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB, revision INTEGER);
    CREATE TABLE IF NOT EXISTS head AS SELECT 0 AS revision;
    COMMIT;
"""
ADD_CHECKSUM = f"""
    BEGIN;
    ALTER TABLE head ADD COLUMN checksum INTEGER;
    UPDATE head SET checksum = %d;
    PRAGMA user_version = {FORMAT};
    COMMIT;
"""
PROBE, PROBE_SECONDS = "cluster/probe", 1.0
NO_ROOM = sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE


def _checksum(*parts: object) -> int:
    """Of a set: a part that is given twice drops out."""
    hashes = (blake2b(encode(part), digest_size=7).digest() for part in parts)
    return reduce(xor, map(int.from_bytes, hashes), 0)


class SqliteLedger(MemoryLedger):
    def __init__(self, path: Path) -> None:
        super().__init__()
        note = path.with_name(f"{path.name}-revision")
        self._note = os.open(note, os.O_RDWR | os.O_CREAT, 0o600)
        self._db = sqlite3.connect(path, check_same_thread=False)
        try:
            self._sum = self._load(path)
            if 0 < self._revision < (noted := int.from_bytes(os.pread(self._note, 8, 0))):
                raise Error(
                    f"{path} ends at revision {self._revision}, but had reached {noted}. Put it "
                    f"back whole, or restore a backup, or remove {note.name} to accept the loss"
                )
        except (sqlite3.Error, UnicodeError, Error) as error:
            self._db.close()
            os.close(self._note)
            if isinstance(error, Error):
                raise
            if getattr(error, "sqlite_errorcode", None) in NO_ROOM:
                raise OSError(errno.ENOSPC, str(error), str(path)) from error
            raise Error(f"cannot read {path}, which may be damaged: {error}") from error
        self.failure = ""
        """Why the last commit could not be written."""
        self._turn = asyncio.Lock()
        self._thread = ThreadPoolExecutor(1, "ledger")

    async def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> int | None:
        # Shielded, so that memory follows the disk even if the caller stops waiting.
        return await asyncio.shield(self._commit(expect, put, delete))

    async def probe(self) -> None:
        """Find out when a failure is over, as no client may be sent here until it is."""
        while True:
            await asyncio.sleep(PROBE_SECONDS)
            if self.failure:
                with suppress(Unavailable):
                    await self.commit({}, {PROBE: b""})

    async def scrub(self) -> None:
        """Remove from its files every value that has been deleted or overwritten."""
        async with self._turn:
            await self._on_thread(self._db.executescript, SCRUB)

    async def close(self) -> None:
        async with self._turn:
            self._db.close()
            self._thread.shutdown()
            if self._note >= 0:
                os.close(self._note)
            self._note = -1

    def _load(self, path: Path) -> int:
        """Returns the checksum. A ledger of format 1 is given one, of what it holds now."""
        if (found := self._db.execute("PRAGMA user_version").fetchone()[0]) > FORMAT:
            raise Error(f"{path} has format {found}, which needs a newer Foresum")
        self._db.executescript(SCHEMA)
        rows = self._db.execute("SELECT key, value, revision FROM records")
        records = {key: Record(value, revision) for key, value, revision in rows}
        revision, *stored = self._db.execute("SELECT * FROM head").fetchone() or (0, None)
        checksum = _checksum(revision, *records.items())
        if not stored and found < FORMAT:
            self._db.executescript(ADD_CHECKSUM % checksum)
        elif stored != [checksum]:
            raise Error(
                f"{path} is damaged: its records do not match their checksum. "
                "Move it away, with its -wal and -shm files, and restore a backup"
            )
        if self._db.execute("PRAGMA integrity_check").fetchone() != ("ok",):
            self._db.executescript(SCRUB)  # the records are whole, and the rest is made from them
        self.apply(Update(revision, records))
        return checksum

    async def _commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]
    ) -> int | None:
        async with self._turn:
            if (update := self.propose(expect, put, delete)) is None:
                return None
            try:
                await self._on_thread(self._write, update)
            except Unavailable as error:
                self.failure = str(error.__cause__)
                raise
            self.failure = ""
            return self.apply(update)

    async def _on_thread(self, write: Callable[[T], object], what: T) -> None:
        try:
            await asyncio.get_running_loop().run_in_executor(self._thread, write, what)
        except sqlite3.Error as error:
            raise Unavailable(f"cannot write the ledger: {error}") from error

    def _write(self, update: Update) -> None:
        old = [(key, self.records[key]) for key in update.records if key in self.records]
        new = [(key, record) for key, record in update.records.items() if record]
        checksum = self._sum ^ _checksum(self._revision, update.revision, *old, *new)
        with self._db:
            for key, record in update.records.items():
                if record is None:
                    self._db.execute("DELETE FROM records WHERE key = ?", [key])
                else:
                    self._db.execute("REPLACE INTO records VALUES (?, ?, ?)", [key, *record])
            self._db.execute(
                "UPDATE head SET revision = ?, checksum = ?", [update.revision, checksum]
            )
        self._sum = checksum
        with suppress(OSError):
            os.pwrite(self._note, update.revision.to_bytes(8), 0)
