"""Which files a purge records as erased, and which workers it bars. See `tables.erased`.

A file is erased if a table of that name has had it since the last purge, and it is now neither in
the table nor to be found at the source of a dropped or replaced one.
"""

import asyncio
from collections.abc import Set
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.history import Histories
from foresum.coordinator.catalog.sources.asking import CALL_SECONDS, ask_each
from foresum.coordinator.catalog.sources.looking import Looker, copy_of
from foresum.model.catalog.entry import Places
from foresum.model.catalog.purge import History, Purge
from foresum.model.errors import Unavailable
from foresum.model.table import Table
from foresum.tables import ON_WORKERS
from foresum.tables.erased import DIGEST, NONE, Digests, TakeDigests, digests_in, folder_bar

LIST_SECONDS = 60.0
BATCH_FILES = 64


async def after_purge(
    histories: Histories, looker: Looker, history: History, table: Table | None
) -> History:
    """An erased file that has been put back stays erased, unless an operator has accepted it."""
    departed = await histories.departed(history)
    present = await asyncio.to_thread(digests_in, table) if table else NONE
    sources, elsewhere = [], NONE
    for source in history.sources if len(missing := np.setdiff1d(departed, present)) else ():
        if len(found := np.intersect1d(missing, await _found_at(looker, source, table))):
            sources.append(source)
            elsewhere = np.union1d(elsewhere, found)
    if history.source and len(found := await _found_at(looker, history.source, table)):
        sources.append(history.source)  # 0.3.0 dropped it, so its folders are barred but for these
        elsewhere = np.union1d(elsewhere, found)
    erased = np.union1d(await histories.load(history.erased), departed)
    erased = np.setdiff1d(erased, np.union1d(present, elsewhere))
    blobs = await histories.store(elsewhere), await histories.store(erased)
    return History(sources, b"", *blobs)


def with_bars(
    purge: Purge, last: Purge | None, source: str, forgotten: Set[str], notes: Places
) -> Purge:
    """The bars hold for any folder if the erased files may have lain outside the `source`.

    `notes` are those of 0.3.0, which kept no fingerprints of the files that had left a table.
    """
    barred = last.barred if last else {}
    noted = *notes.unmounted.items(), *notes.folders.items()
    folders = {folder_bar(holder, scope) for holder, scopes in noted for scope in scopes}
    if folders or not source.startswith(ON_WORKERS) or (last and barred and last.source != source):
        source = ON_WORKERS
    new = dict.fromkeys({*forgotten, *notes.forgotten, *folders}, purge.began)
    return replace(purge, barred=barred | new, source=source)


async def _found_at(looker: Looker, source: str, table: Table | None) -> Digests:
    """Of the files there that are not the table's. What cannot be looked at is not found."""
    looks = await looker.look(source, Places(), looker.holders(source), 0, LIST_SECONDS, True)
    found: list[int] = []

    async def ask(holder: str) -> None:
        files, only = looks.seen[holder].files, [holder] if holder else []
        paths = [f.path for f in files if not (table and copy_of(table, holder, f.path) == f)]
        starts = range(0, len(paths), BATCH_FILES)
        orders = [(TakeDigests(paths[at : at + BATCH_FILES]), only, CALL_SECONDS) for at in starts]
        with suppress(Unavailable):
            for digests in await ask_each(looker.workers, orders, list[int]):
                found.extend(digests)

    await asyncio.gather(*map(ask, looks.seen))
    return np.array(found, DIGEST)
