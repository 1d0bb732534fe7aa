"""Where manifests are kept: a small one in its snapshot's record, and a large one in a blob.

A blob must be synced on a majority before the commit that names it, which takes as long again as
the commit. But every coordinator holds the whole ledger in memory, and reads it all as it starts.
So manifests go inline only while they come to less than a budget, of which estimates may have half.
"""

import asyncio
import zlib
from collections.abc import Mapping

from foresum.blobs import Blobs, blob_id
from foresum.coordinator.catalog.entries import OWNER
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import Record
from foresum.model.catalog.versions import ROOT
from foresum.model.codec import encode
from foresum.model.messages.service import Stowed
from foresum.model.snapshot import Manifest

INLINE_BYTES = 12 << 10
"""Once compressed. Past about this, a blob is the quicker."""
WORTH_TRYING = 64 << 10
BUDGET = 64 << 20
THREADED_BYTES = 1 << 20


def owner_for(job: str) -> str:
    """Of its blobs. A client may choose an id that is the owner of tables' blobs."""
    return f"{job}-job" if job in (OWNER, ROOT) else job


class Manifests:
    def __init__(self, store: JobStore, blobs: Blobs) -> None:
        self._store, self._blobs = store, blobs
        self._sizes: dict[str, int] = {}
        self._total = 0
        """Of the snapshots' records."""
        store.mirror.listeners.append(self._follow)

    async def put(self, manifest: Manifest) -> tuple[str, bytes]:
        """The `manifest` and `inline` of a `Stored`. Raises `Unavailable` without a majority."""
        if manifest.answer.cells.nbytes > THREADED_BYTES:
            data = await asyncio.to_thread(encode, manifest)
        else:
            data = encode(manifest)
        if inline := self._inline(manifest, data):
            return inline
        return await self._blobs.put(data, owner_for(manifest.job)), b""

    def inline(self, manifest: Manifest) -> tuple[str, bytes] | None:
        """As `put`, or None if it needs a blob. One would be swept until its job is recorded."""
        is_small = manifest.answer.cells.nbytes <= WORTH_TRYING
        return self._inline(manifest, encode(manifest)) if is_small else None

    def stowed(self, job: str, version: int) -> Stowed:
        stored = self._store.stored(job, version)
        return Stowed(stored.inline, "" if stored.inline else stored.manifest)

    async def get(self, job: str, version: int) -> bytes:
        """An encoded `Manifest`."""
        return await self.stowed(job, version).read(self._blobs.get)

    def _inline(self, manifest: Manifest, data: bytes) -> tuple[str, bytes] | None:
        room = (BUDGET // 2 if manifest.grade == "estimate" else BUDGET) - self._total
        if len(data) <= WORTH_TRYING and room > 0:
            inline = zlib.compress(data, 1)
            if len(inline) <= min(INLINE_BYTES, room):
                return blob_id(data, owner_for(manifest.job)), inline
        return None

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            if key.startswith(rules.SNAPSHOT):
                self._total -= self._sizes.pop(key, 0)
                if record:
                    self._sizes[key] = len(record.value)
                    self._total += len(record.value)
