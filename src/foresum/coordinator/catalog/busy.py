"""Tells the logs that a table's own version cannot tell, from how their listings change.

A text file must hold still to be taken, or each rewrite would be counted in part. A log never does,
so its whole lines are taken as they come. Its chunk shows that it is one, once it has been seen to
grow. But it may be new, or be rotated before that, or be listed between the halves of a rotation.
"""

from collections.abc import Mapping

from cachetools import TTLCache

from foresum.coordinator.catalog.looking import copy_of, differences
from foresum.coordinator.catalog.surveying import SETTLING_SECONDS
from foresum.model.table import Table
from foresum.tables import Listed, storage
from foresum.tables.watching import Seen

BUSY_SECONDS = 20.0
"""A file that is written for so long and cannot be taken is a log. Its table is not yet stale."""
MOST_GONE, GONE_SECONDS = 4096, 600.0


class Busy:
    def __init__(self) -> None:
        self._written: dict[str, dict[tuple[str, Listed | None], float]] = {}
        """By holder: since when a file has been written, by its path and the table's copy."""
        self._logs: TTLCache[str, None] = TTLCache(MOST_GONE, GONE_SECONDS)
        """The logs that the table may have lost lately."""

    def paths(self, table: Table, seen: Mapping[str, Seen], now: float) -> set[str]:
        """Note these listings. Gives the paths that are not to be waited for."""
        if table.layout.format == "parquet":
            return set()
        for holder, reply in seen.items():
            found, before = differences(table, holder, reply), self._written.get(holder, {})
            grown = (p for p in found.lost if table.by_path[p].fingerprint.endswith(storage.GROWN))
            self._logs.update(dict.fromkeys(grown))
            young = {f.path for f in reply.files if reply.clock - f.stamp / 1e9 < SETTLING_SECONDS}
            written = young.intersection(found.changed + found.new)
            keys = ((path, copy_of(table, holder, path)) for path in written)
            self._written[holder] = {key: before.get(key, now) for key in keys}
        times = (each for written in self._written.values() for each in written.items())
        return {*self._logs, *(path for (path, _), since in times if now - since >= BUSY_SECONDS)}
