"""The builds that are under way on a worker.

All that a build has here goes when it ends or its link closes, but for the packs and segments that
it has said to keep.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from math import inf
from time import monotonic
from typing import TypeVar

from foresum.model.errors import DiskFull, Unavailable
from foresum.synopses.reading import Kept
from foresum.synopses.samples import calls
from foresum.synopses.samples.staging import Staging
from foresum.wire import Link
from foresum.worker.builds.page_cache import PageCache
from foresum.worker.host import WorkerHost
from foresum.worker.storage.packs import Holder

T = TypeVar("T")

NEXT_CALL_SECONDS, MOST_YIELDED_SECONDS = 0.03, 5.0
"""A step's next call is expected within the first. A chore gives way for the second at most."""


@contextmanager
def storing(staging: Staging, build: str, what: str) -> Iterator[None]:
    """Surrounds an executor's writing for a build."""
    if not staging.has_begun(build):
        raise Unavailable("the build has ended")
    try:
        yield
    except OSError as error:
        kind = Unavailable if isinstance(error, FileNotFoundError) else DiskFull
        raise kind(f"a worker cannot store {what}: {error}") from error


class Builds:
    def __init__(self, host: WorkerHost, holder: Holder) -> None:
        self._host, self._holder = host, holder
        self.staging = Staging(host.folder / "staging")
        self.page_cache = PageCache(host.data)
        self.kept: dict[str, Kept] = {}
        self._written: dict[str, set[str]] = {}
        """For each build under way, the packs that it has put on this disk and not said to keep."""
        self._to_keep: dict[str, set[str]] = {}
        """A late duplicate may still be writing one of these, which has since come as a copy."""
        self._begun_on: dict[Link, set[str]] = {}
        self._pressing, self._pressed_at = 0, -inf
        self._sampling: dict[str, str] = {}
        """By lineage, the build that is drawing a table's first samples."""

    def pressing(self, handle: Callable[..., Awaitable[T]]) -> Callable[..., Awaitable[T]]:
        """Gives a handler whose calls go ahead of shards' writes and copies, as others wait."""

        async def serve(*args: object) -> T:
            self._pressing += 1
            try:
                return await handle(*args)
            finally:
                self._pressing, self._pressed_at = self._pressing - 1, monotonic()

        return serve

    async def give_way(self) -> None:
        """Waits for a lull in the pressing calls."""
        end = monotonic() + MOST_YIELDED_SECONDS
        while monotonic() < (
            end if self._pressing else min(end, self._pressed_at + NEXT_CALL_SECONDS)
        ):
            await asyncio.sleep(NEXT_CALL_SECONDS)

    def join(self, link: Link, build: str, has_staging: bool = True) -> set[str]:
        """Begins the build here if need be. Gives the set that stands for this run of it."""
        if link not in self._begun_on:
            self._begun_on[link] = set()
            link.closed.add_done_callback(lambda _: list(map(self._end, self._begun_on.pop(link))))
        self._begun_on[link].add(build)
        if has_staging and build not in self.kept:
            with self.disk():
                self.staging.begin(build)
            self.kept[build] = Kept()
        self._to_keep.setdefault(build, set())
        return self._written.setdefault(build, set())

    def expect_samples(self, link: Link, call: calls.ExpectSamples) -> None:
        self.join(link, call.build, has_staging=False)
        self._sampling[call.lineage] = call.build
        self._host.expect_samples(call.lineage, call.size)

    def is_running(self, build: str, written: set[str]) -> bool:
        return self._written.get(build) is written

    @contextmanager
    def adding(self, build: str, written: set[str], *ids: str) -> Iterator[None]:
        """Surrounds the writing of packs. The build will not remove one that was there before."""
        new = [id for id in ids if not self._host.packs.path(id).exists()]
        kept = self._to_keep.get(build, set())
        if self.is_running(build, written):
            self._holder.guard(build, ids)
        try:
            yield
        finally:
            written.update(id for id in set(new) - kept if self._host.packs.path(id).exists())
            if not self.is_running(build, written):
                self._discard(written)
        if not self.is_running(build, written):
            raise Unavailable("the build has ended")

    @contextmanager
    def disk(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise DiskFull(f"{self._host.name} cannot store samples: {error}") from error

    def keep(self, _: Link, call: calls.KeepPacks) -> None:
        self._written.get(call.build, set()).difference_update(call.ids)
        self._to_keep.get(call.build, set()).update(call.ids)

    async def end(self, link: Link, call: calls.EndBuild) -> None:
        self._begun_on.get(link, set()).discard(call.build)
        await self._end(call.build)

    def _end(self, build: str) -> asyncio.Future[None]:
        self._discard(self._written.pop(build, set()))
        for lineage in [each for each, own in self._sampling.items() if own == build]:
            del self._sampling[lineage]
            self._host.expect_samples(lineage, 0.0)
        self._holder.release(build)
        self.kept.pop(build, None)
        self._to_keep.pop(build, None)
        return asyncio.get_running_loop().run_in_executor(None, self.staging.end(build))

    def _discard(self, packs: set[str]) -> None:
        while packs:
            self._host.packs.remove(packs.pop())
