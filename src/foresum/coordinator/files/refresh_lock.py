"""Keeps clients' refreshes of a table back while its replacement catches up with its files.

The replacement must look at the files after the last refresh, so each refresh spoils a look. A
pause is in the ledger, as refreshes come through any coordinator. Nothing is wrong if one passes
it. It ends when the table is replaced or dropped, or once a refresh has waited it out.
"""

import asyncio
import time
from contextlib import suppress

from foresum.coordinator.catalog.receipts import mark_key
from foresum.ledger import Change, Mirror
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import decode, encode

SPARE_SECONDS, MOST_SECONDS = 2.0, 50.0


def _key(table: str) -> str:
    """It expires as marks do."""
    return f"{mark_key(table)}/paused"


async def pause(mirror: Mirror, old: Entry, look_seconds: float) -> None:
    """For long enough to look twice, as a refresh that is under way may spoil the first."""
    seconds = min(SPARE_SECONDS + 2 * look_seconds, MOST_SECONDS)
    await mirror.commit(Change({}, {_key(old.name): encode((old.lineage, seconds))}))


async def wait_out(mirror: Mirror, table: str) -> None:
    key, records = _key(table), mirror.records
    while paused := records.get(key):
        lineage, seconds = decode(paused.value, tuple[str, float])
        end = time.monotonic() + seconds
        with suppress(TimeoutError):
            while records.get(key) == paused:
                entry = records.get(key_of(table))
                if not entry or decode(entry.value, Entry).lineage != lineage:
                    return
                await asyncio.wait_for(mirror.reach(mirror.revision + 1), end - time.monotonic())
        await mirror.commit(Change({key: paused.revision}, {}, (key,)))
