"""The paths of a table's chunks, which a manifest names only by id.

A small table's are fetched with its first snapshot. A large one's take far longer than the answer
does, so they wait until they are asked for, or until they could be had no more: when the connection
is closed, or the job deleted. A process keeps those of the last few versions.
"""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import islice
from math import inf
from threading import Event, Lock
from urllib.parse import urlencode
from weakref import WeakSet

from foresum.client.transport import Transport, route
from foresum.model.errors import Error
from foresum.model.messages.api import ChunkList
from foresum.model.snapshot import Manifest

FEW_CHUNKS = 2000
LAST_SECONDS = 5.0
"""For all that a connection fetches as it is closed."""
VERSIONS_KEPT, VERSIONS_TOLD, CALLERS_KEPT = 16, 4, 256

Paths = dict[str, dict[int, str]]
"""By chunk id, in pieces that a table's versions share. Each piece is under its key."""
_paths: dict[tuple[tuple[str, int], str], Paths] = {}
"""By cluster, caller and version of a table. A version never changes, so connections share it."""
_fetching: dict[tuple[int, str, str], Event] = {}
"""By process, cluster and version. Other threads wait a while for the one that is fetching it."""
FETCH_SECONDS = 5.0


def _remember(who: tuple[str, int], table: str, paths: Paths) -> None:
    """Callers who share a version's pieces count as one, up to `CALLERS_KEPT` of them."""
    _paths[who, table] = paths
    copies = {key: key if "" in each else key[1] for key, each in _paths.copy().items()}
    kept = set(list(dict.fromkeys(reversed(copies.values())))[:VERSIONS_KEPT])
    for place, (key, copy) in enumerate(reversed(copies.items())):
        if copy not in kept or place >= CALLERS_KEPT:
            _paths.pop(key, None)


class Listing:
    """Those of one snapshot, by the version of each of its large tables."""

    def __init__(self, job: str, fetch: Callable[[float], dict[str, Paths]]) -> None:
        self.job, self._fetch = job, fetch
        self._paths: dict[str, Paths] | None = None

    def get(self, until: float = inf) -> dict[str, Paths]:
        if self._paths is None:
            self._paths = self._fetch(until)
        return self._paths


class Listings:
    """For all the jobs of one connection."""

    def __init__(self, transport: Transport) -> None:
        self.transport = transport
        self._put_off, self._lock = WeakSet[Listing](), Lock()

    def of(self, manifest: Manifest, near: int | None = None, is_whole: bool = False) -> Listing:
        """If the reply said that it `is_whole`, another caller's copy will do."""
        fetch = partial(self._paths, manifest.job, list(manifest.table_names), near, is_whole)
        listing, who = Listing(manifest.job, fetch), self.transport.identity
        is_kept = all((who, version) in _paths for version in manifest.table_names)
        if is_kept or sum(manifest.counts().values()) <= FEW_CHUNKS:
            listing.get()
        else:
            with self._lock:
                self._put_off.add(listing)
        return listing

    def fetch_rest(self, job: str | None = None) -> None:
        """Of the snapshots that are still in use, or just of that job's. It raises nothing."""
        with self._lock:
            due = [listing for listing in self._put_off if job in (None, listing.job)]
        until = time.monotonic() + LAST_SECONDS
        for listing in due:
            if time.monotonic() < until:
                with suppress(Error):  # whoever asks for them is told
                    listing.get(until)

    def _paths(
        self, job: str, versions: list[str], near: int | None, is_whole: bool, until: float
    ) -> dict[str, Paths]:
        return {each: self._paths_of(job, each, near, is_whole, until) for each in versions}

    def _paths_of(
        self, job: str, table: str, near: int | None, is_whole: bool, until: float
    ) -> Paths:
        if (paths := _paths.get((self.transport.identity, table))) is not None:
            return paths
        key, mine = (os.getpid(), self.transport.url, table), Event()
        try:
            if (fetched := _fetching.setdefault(key, mine)) is not mine:
                fetched.wait(FETCH_SECONDS)
            paths = self._borrowed(table) if is_whole else None
            paths = paths or self._fetch_paths(job, table, near, until)
            _remember(self.transport.identity, table, paths)
            return paths
        finally:
            _fetching.pop(key, None)
            mine.set()

    def _borrowed(self, table: str) -> Paths | None:
        """A list whose paths are withheld is in one piece, which has no key."""
        for ((url, _), version), paths in _paths.copy().items():
            if (url, version) == (self.transport.url, table) and "" not in paths:
                return paths
        return None

    def _fetch_paths(self, job: str, table: str, near: int | None, until: float) -> Paths:
        """Only the pieces that the last few versions lacked are fetched.

        Another caller's pieces are used only if the reply names them, and so allows them.
        """
        version = self.transport.identity, table
        if (paths := _paths.get(version)) is None:
            recent = [p for (who, _), p in _paths.copy().items() if who[0] == self.transport.url][
                -VERSIONS_TOLD:
            ]
            known = {key: piece for each in recent for key, piece in each.items() if key}
            asked = urlencode({"version": table, "known": ",".join(known)}, safe=",")
            path = f"{route('jobs', job, 'chunks')}?{asked}"
            listed = self.transport.call("GET", path, near=near, until=until).json(ChunkList)
            pairs = zip(listed.ids, listed.paths, strict=True)
            lengths = listed.pieces or {"": len(listed.ids)}
            paths = {key: known.get(key) or dict(islice(pairs, n)) for key, n in lengths.items()}
        return paths
