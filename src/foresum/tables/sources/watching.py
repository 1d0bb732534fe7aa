"""A source's listing, kept current, so that a look at it costs what has changed.

A listing is named by its digest, which is the sum of its files' hashes. Whoever knows an earlier
digest is told only of the paths that have changed since.

On a local file system, inotify names the paths that changed, and only those are looked at again.
It misses a write through a link, so linked files are looked at each time. It may miss more, so the
whole source is still listed every few seconds, and a listing's age is counted from then. S3 and
network file systems are always listed whole. So is a table that has a log, though inotify tells of
its commits. A change counts only once a further listing has confirmed it: see `confirming`.
"""

import hashlib
import os
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import NamedTuple

from inotify_simple import INotify, flags
from msgspec import Struct
from msgspec.structs import replace

from foresum.tables.lakes.commit import Declared
from foresum.tables.lakes.finding import Source
from foresum.tables.sources import commits, listing, mounts
from foresum.tables.sources.confirming import Changes, Listings, Stirs, apply
from foresum.tables.sources.listing import Listed
from foresum.tables.stores import s3, storage

WHOLE_SECONDS = 8.0
"""A watched source is listed whole so often, or half as often for a caller who cannot wait."""
DOUBT_SECONDS = 25.0
"""A log that may have a later commit only makes its listing seem older, until it seems so old."""
HISTORY, MOST_BASES, MOST_DELETED, MOST_CREATED = 256, 16, 4096, 4096
TORN = "files came and went while they were listed, so some may be missed or counted twice"
EVENTS = (
    flags.CREATE | flags.DELETE | flags.MOVED_FROM | flags.MOVED_TO | flags.MODIFY
    | flags.ATTRIB | flags.CLOSE_WRITE | flags.DELETE_SELF | flags.MOVE_SELF
)  # fmt: skip
ARRIVALS, DEPARTURES = flags.CREATE | flags.MOVED_TO, flags.DELETE | flags.MOVED_FROM


class Look(Struct, frozen=True):
    """Asks a worker how a source's files differ from a listing. The reply is `Seen`."""

    source: str
    known: int | None = None
    """That listing's digest."""
    paths: list[str] = []
    """Tell of these too."""
    within: float = 0.0
    """How many seconds old a listing may be. At 0, it must begin after the call."""
    is_thorough: bool = False
    """Whether that must be a whole listing, which relies on nothing that is kept."""


class Seen(Struct, frozen=True):
    digest: int
    files: list[Listed]
    gone: list[str]
    is_whole: bool
    """Whether `files` has them all, as the known listing was not known here."""
    age: float
    """How long before the call the last whole listing began. It may be negative."""
    took: float
    """And how long it took."""
    is_watched: bool
    """Whether the caller will be sent a `Stirred` when a file changes."""
    clock: float
    """The worker's Unix time, which the files' stamps can be compared with."""
    declared: Declared | None = None
    """The schema of the commit that was listed, if the source has a log."""
    doubt: str = ""
    """Why the source may hold other rows than these files do."""
    deleted: list[str] = []
    """Folders that held some of the files, and were seen to be deleted."""
    bare: list[str] = []
    """On shared storage, the folders that hold nothing. Other workers may have disks there."""
    created: dict[str, float] = {}
    """For those of the files that were heard to be made, at most how many seconds ago that was."""
    is_disputed: bool = False
    """Whether the doubt is that other workers see files in a `bare` folder."""
    has_folder: bool = False
    """Whether the worker's own disk has the folder that the source spells out."""
    reverted: float = 0.0
    """If the listing is the known one again after being another, the worker's time of that."""
    aside: list[str] = []
    """The coordinator notes here which files it has moved to `gone`, as they are set aside."""


class Stirred(Struct, frozen=True):
    """Tells a coordinator that a source has changed since its last `Look`."""

    source: str
    holder: str
    is_loss: bool
    """Whether a file may have gone or been rewritten. If not, there are only new ones."""
    departed: dict[str, int] = {}
    """The stamps of files that have just left the worker's own disk. Each is told of at once, as
    that disk may be lost before the next look."""
    bases: tuple[int, ...] = ()
    """The digests of listings since which files have only been deleted."""


class _Times(NamedTuple):
    """When a listing began, and the last whole one up to it, and the last thorough one."""

    updated: float = -inf
    listed: float = -inf
    thorough: float = -inf


class Notifier:
    """One inotify instance for all of a process's watches, as a user may have only a few."""

    def __init__(self) -> None:
        self._inotify = INotify()
        self._owners: dict[int, dict[Watch, str]] = defaultdict(dict)
        """By descriptor: who watches the folder, and under which path."""

    def fileno(self) -> int:
        return int(self._inotify.fileno())

    def add(self, watch: "Watch", real: str, path: str) -> int:
        descriptor: int = self._inotify.add_watch(real, EVENTS)
        self._owners[descriptor][watch] = path
        return descriptor

    def remove(self, watch: "Watch", descriptors: Iterable[int]) -> None:
        for descriptor in descriptors:
            self._owners[descriptor].pop(watch, None)
            if not self._owners[descriptor]:
                del self._owners[descriptor]
                with suppress(OSError):  # the folder is gone
                    self._inotify.rm_watch(descriptor)

    def drain(self) -> None:
        for event in self._inotify.read(0):
            is_overflow = event.mask & flags.Q_OVERFLOW
            groups = self._owners.copy().values() if is_overflow else [self._owners.get(event.wd)]
            for owners in filter(None, groups):
                for watch, folder in list(owners.items()):
                    watch.hear(folder, event.name, event.mask)


class Watch:
    """`update` blocks, and is for one thread at a time. `hear` may be called meanwhile."""

    def __init__(
        self,
        source: str,
        folder: Path,
        notifier: Notifier | None,
        stir: Callable[[bool], None],
        note: Callable[[list[Listed]], None] | None = None,
        depart: Callable[[list[Listed]], None] | None = None,
    ) -> None:
        """`stir` is told of each change that is heard of, and whether it may be a loss.

        `note` is told of each file that joins the listing or leaves it, before any caller is.
        `depart` is told of the listed files that are heard to be deleted or moved.
        """
        self._source, self._folder, self._stir, self._note = source, folder, stir, note
        self._depart = depart
        self._notifier = None if s3.is_url(source) else notifier
        self._is_shared = not source.startswith(listing.ON_WORKERS)
        self._lister = Source(source)
        self._declared: Declared | None = None
        self._doubt = ""
        self._listings = Listings()
        self._files: dict[str, Listed] = {}
        """The listing that callers are told of."""
        self._digest, self._reverted = 0, 0.0
        self._bases: deque[int] = deque(maxlen=MOST_BASES)
        """The digests since a file last came or changed."""
        self._is_plain = False
        """Whether the latest update, which may be under way, has only deletions to take."""
        self._history: deque[tuple[int, Collection[str]]] = deque(maxlen=HISTORY)
        """Earlier digests, each with the paths that changed next."""
        self._walk: listing.Walk | None = None
        """The last whole listing, if its folders are watched."""
        self._walking: listing.Walk | None = None
        self._descriptors: set[int] = set()
        self._heard: deque[tuple[str | None, int]] = deque()
        """Paths to look at again, each with its event. None calls for a whole listing."""
        self._open: set[str] = set()
        """The files that are being written. Only their owner could ask the kernel that."""
        self._created: deque[tuple[str, float]] = deque(maxlen=MOST_CREATED)
        """The latest files and folders to be made, and when. One that was moved here may be old."""
        self._sure_until = inf
        self._has_new_folder = self._has_folder = False
        self._footing: object = None
        self._deleted: set[str] = set()
        self._times = self._latest_times = _Times()
        """Of the listing that callers are told of, and of the latest."""
        self._took = 0.0

    def is_current(self, order: Look, asked: float) -> bool:
        """Whether it can answer a call that was made then. An unknown listing may be the newer."""
        if self.has_looked(order, asked):
            return True
        is_known = order.known == self._digest or any(d == order.known for d, _ in self._history)
        is_recent = self._times.updated >= asked - order.within - self._took
        return bool(order.within) and is_known and is_recent and not (self._walk or self._heard)

    def has_looked(self, order: Look, asked: float) -> bool:
        """Whether its listing began after a call that was made then."""
        return (self._times.thorough if order.is_thorough else self._times.updated) >= asked

    def update(self, order: Look, asked: float) -> None:
        """List once more. That may only confirm the listing before."""
        began, before = time.monotonic(), self._latest_times
        was_plain, self._is_plain = self._is_plain or self._listings.is_settled, False
        walk, self._walk = self._walk, None
        events = {self._heard.popleft() for _ in range(len(self._heard))}
        self._is_plain = bool(walk and was_plain and _are_deletions(events))
        heard = {path for path, _ in events}
        came, left = (any(mask & way for _, mask in events) for way in (ARRIVALS, DEPARTURES))
        stirs, self._has_new_folder = Stirs(came, left, self._has_new_folder), False
        is_thorough = order.is_thorough and before.thorough < asked
        is_due = began - before.listed >= WHOLE_SECONDS * (1 if order.within else 2)
        if walk and not (is_thorough or is_due or None in heard or self._has_shifted(walk)):
            paths = walk.linked.union(filter(None, heard))
            sound, doubt = (
                self._listings.add(paths, self._marked(walk.again(paths).values()), stirs),
                "",
            )
            self._walk, self._latest_times = walk, before._replace(updated=began)
        else:
            deleted = self._deleted.copy()
            files, declared, doubt = self._lister.list(self._list, is_thorough)
            if (sure_until := self._lister.sure_until) > began - DOUBT_SECONDS:
                doubt = ""
            self._sure_until = inf if doubt else sure_until
            self._declare(declared)
            self._watch_log()
            if not self._is_shared:
                root = self._folder / listing.Walk(self._source, self._folder).root
                self._has_folder = os.path.isdir(root)  # noqa: PTH112
            if self._listings.may_lack and self._walking and not (self._walk or declared):
                stirs = stirs._replace(has_changed_folder=self._walking.has_changed_folder())
            found = self._marked(files)
            sound = self._listings.add(found.keys() | self._listings.latest.keys(), found, stirs)
            self._latest_times = _Times(began, began, began if is_thorough else before.thorough)
            self._took = time.monotonic() - began
            self._forget_deletions(deleted)
        if sound is not None:
            self._take(sound, before, doubt)
        if self._declared or self._listings.is_settled:  # a commit is never torn
            self._take(self._listings.release(), self._latest_times, doubt)

    def give_up(self) -> None:
        """Tell of the latest listing, though it may be torn."""
        self._take(self._listings.release(), self._latest_times, TORN)

    def seen(self, order: Look, asked: float) -> Seen:
        paths, digest = set(order.paths), self._digest
        for earlier, changed in reversed(self._history):
            if digest == order.known:
                break
            digest = earlier
            paths.update(changed)
        if is_whole := digest != order.known:
            paths = set(self._files)
        files = [self._files[path] for path in sorted(paths) if path in self._files]
        gone = [path for path in paths if path not in self._files]
        age, is_watched = asked - min(self._times.listed, self._sure_until), self._walk is not None
        facts = is_whole, age, self._took, is_watched, time.time(), self._declared
        deleted = list(self._deleted) if gone or is_whole else []
        bare = self._walking.bare if self._walking and self._is_shared else []
        rest = self._doubt, deleted, bare, self._ages(files)
        seen = Seen(self._digest, files, gone, *facts, *rest, has_folder=self._has_folder)
        return replace(seen, reverted=self._reverted) if self._digest == order.known else seen

    def bases(self) -> tuple[int, ...]:
        """As in `Stirred`, going by all that has been heard."""
        is_plain = _are_deletions(self._heard.copy())
        is_plain = is_plain and (self._is_plain or bool(self._walk and self._listings.is_settled))
        return tuple(self._bases) if is_plain else ()

    def hear(self, folder: str, name: str, mask: int) -> None:
        walk = self._walking
        if walk and mask & flags.DELETE_SELF:
            self._deleted.add(folder)
        if walk and mask & ARRIVALS:
            made = time.monotonic() if mask & flags.CREATE else -inf
            self._created.append((listing.join(folder, name), made))
        self._hear_writer(listing.join(folder, name), mask, is_plain=walk is not None)
        if walk is None or not name:  # a log or the folder itself has changed, or events were lost
            self._heard.append((None, ARRIVALS | DEPARTURES if mask & flags.Q_OVERFLOW else 0))
            self._stir(walk is not None and not mask & flags.ATTRIB)
        elif commits.is_governed(name):  # only a whole listing heeds the markers
            self._heard.append((None, mask))
            self._stir(bool(mask & DEPARTURES))
        elif walk.may_want(path := listing.join(folder, name)):
            is_folder = mask & flags.ISDIR or path in walk.folders or walk.is_folder(path)
            if is_folder or walk.wants(path):
                self._heard.append((None if is_folder else path, mask))
                self._stir(path in self._listings.latest or bool(is_folder and not mask & ARRIVALS))
        if self._depart and mask & DEPARTURES:
            self._depart(self._listed_at(listing.join(folder, name), mask))

    def close(self) -> None:
        if self._notifier:
            self._notifier.remove(self, self._descriptors)

    def _listed_at(self, path: str, mask: int) -> list[Listed]:
        if mask & flags.ISDIR and mask & flags.MOVED_FROM:  # one that is deleted is empty
            return [f for f in list(self._files.values()) if f.path.startswith(f"{path}/")]
        return [file] if (file := self._files.get(path)) else []

    def _hear_writer(self, path: str, mask: int, is_plain: bool) -> None:
        if is_plain and mask & flags.MODIFY:
            self._open.add(path)
        elif mask & (flags.CLOSE_WRITE | ARRIVALS | DEPARTURES):
            self._open.discard(path)
        elif mask & (flags.Q_OVERFLOW | flags.MOVE_SELF):
            self._open.clear()

    def _ages(self, files: list[Listed]) -> dict[str, float]:
        """A new folder's first files may come before it is watched, so they are given its age."""
        created, now, ages = dict(self._created if files else ()), time.monotonic(), {}
        for file in files if created else ():
            path = file.path
            while path and path not in created:
                path = path.rpartition("/")[0]
            if (made := created.get(path, -inf)) > -inf:
                ages[file.path] = now - made
        return ages

    def _marked(self, files: Iterable[Listed]) -> dict[str, Listed]:
        return {f.path: replace(f, is_open=True) if f.path in self._open else f for f in files}

    def _watch_log(self) -> None:
        if self._declared and self._notifier:
            self._walk = self._walking = None
            descriptors = set()
            with suppress(OSError):  # there are too many watches
                if folder := self._lister.log_folder:
                    descriptors.add(self._notifier.add(self, folder, folder))
            self._notifier.remove(self, self._descriptors - descriptors)
            self._descriptors = descriptors

    def _list(self) -> list[Listed]:
        if (notifier := self._notifier) is None:
            return listing.list_files(self._source, self._folder)
        descriptors: set[int] = set()
        is_local: dict[int, bool] = {}

        def enter(real: str, path: str, device: int) -> None:
            if device not in is_local:
                is_local[device] = not storage.is_remote(real)
            try:
                descriptors.add(notifier.add(self, real, path))
            except OSError:  # there are too many watches
                is_local[device] = False

        walk = self._walking = listing.Walk(self._source, self._folder)
        self._footing = self._stand(walk)
        try:
            found = walk.run(enter)
        finally:
            self._has_new_folder = bool(descriptors - self._descriptors)
            notifier.remove(self, self._descriptors - descriptors)
            self._descriptors = descriptors
        self._walk = walk if is_local and all(is_local.values()) else None
        return found

    def _forget_deletions(self, earlier: set[str]) -> None:
        """A folder that holds files again may yet be unmounted."""
        if len(earlier) > MOST_DELETED:
            self._deleted -= earlier
        elif earlier:
            holding = {os.path.dirname(path) for path in self._listings.latest}  # noqa: PTH120
            self._deleted -= earlier.intersection(mounts.with_parents(holding))

    def _has_shifted(self, walk: listing.Walk) -> bool:
        return self._footing != self._stand(walk) or walk.is_led_elsewhere()

    def _stand(self, walk: listing.Walk) -> object:
        """It differs once another folder is at the source's path, or anything is mounted."""
        with suppress(OSError):
            status = os.stat(self._folder / walk.root)  # noqa: PTH116
            return status.st_dev, status.st_ino, Path("/proc/self/mountinfo").read_bytes()
        return object()

    def _declare(self, declared: Declared | None) -> None:
        """The schema counts in the digest, since it may change while there are no files."""
        old, new = (int(each.digest, 16) if each else 0 for each in (self._declared, declared))
        if new != old:
            self._history.append((self._digest, ()))
            self._digest = (self._digest + new - old) % 2**64
        self._declared = declared

    def _take(self, changes: Changes, times: _Times, doubt: str) -> None:
        changed = [path for path, file in changes.items() if file != self._files.get(path)]
        if changed:
            self._history.append((self._digest, changed))
        if changed and self._note:
            self._note([f for p in changed for f in (self._files.get(p), changes[p]) if f])
        for path in changed:
            change = _hash(changes[path]) - _hash(self._files.get(path))
            self._digest = (self._digest + change) % 2**64
        apply(changes, self._files)
        if changed:
            is_old = any(digest == self._digest for digest, _ in self._history)
            self._reverted = time.monotonic() if is_old else 0.0
            if any(changes[path] for path in changed):
                self._bases.clear()
            self._bases.append(self._digest)
        self._times, self._doubt = times, doubt


def _are_deletions(events: Iterable[tuple[str | None, int]]) -> bool:
    return all(mask & flags.DELETE for _, mask in events)


def _hash(file: Listed | None) -> int:
    if file is None:
        return 0
    text = f"{file.size} {file.stamp} {file.path}{file.logged or ''}{file.inode or ''}".encode()
    return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest()) + file.is_open
