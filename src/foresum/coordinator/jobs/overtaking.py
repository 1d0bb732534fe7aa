"""A call that is overtaken by the sweep of the version that it read.

Nothing pins a table's version until a job is recorded. If the call is held up, as by a pause of
its coordinator, the table may change and the old version's blobs be removed. That always raises
the fence first. So a blob that is missing while the fence has not moved is truly lost.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import revision_of
from foresum.model.catalog.entry import FENCE
from foresum.model.errors import Error, NoBlob


@asynccontextmanager
async def if_overtaken(store: JobStore, kind: type[Error]) -> AsyncIterator[None]:
    """Raises `kind`, which has the call made again, in place of a swept blob's `NotFound`."""
    fence = revision_of(store.mirror.records, FENCE)
    try:
        yield
    except NoBlob as error:
        await store.mirror.sync()
        if revision_of(store.mirror.records, FENCE) != fence:
            raise kind("a table changed while it was being read") from error
        raise
