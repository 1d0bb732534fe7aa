"""Tells the listings of a source that are sound from those that a moving file may have torn.

A listing takes time. A file that moves to where it has yet to look is listed twice, and one that
moves the other way is missed. The next listing shows either: the double's old name goes, or the
missed file arrives. So a listing that differs from the one before it is held until the next, and is
sound unless an arrival was followed by a loss, or a loss by an arrival. A source that only grows,
or only shrinks, is thus never in doubt.

A file that moves again during the next listing is missed by both. Only a watch can tell of that,
though folders' change times hint at it: see `Stirs`, and journal/bugs/files/torn-listings.md.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from foresum.tables.sources.listing import Listed

Changes = dict[str, Listed | None]
"""By path: the file that is there now, if any."""
MOST_REPEATS = 2
"""Folders also change for files that are not the source's, so that delays a loss only so often."""


class Stirs(NamedTuple):
    """What a watch has heard, and done, from the start of the latest listing on."""

    has_arrival: bool = False
    has_departure: bool = False
    has_new_folder: bool = False
    """Whether it began to watch a folder, so that a departure from there may have gone unheard."""
    has_changed_folder: bool = False
    """With no watch: whether a folder changed after the listing had read it."""


class Listings:
    def __init__(self) -> None:
        self.latest: dict[str, Listed] = {}
        self._held: Changes = {}
        self._has_gained, self._has_lost = False, True
        """Of the latest listing. Nothing tells what the first one has missed."""
        self._is_first = self._holds_first = True
        self._is_moving = self._may_lack = False
        """Whether there is a loss that no sound listing has confirmed, though it was told of."""
        self._repeats = 0

    @property
    def may_lack(self) -> bool:
        """Whether the next listing is to confirm a loss."""
        return self._may_lack

    @property
    def is_settled(self) -> bool:
        """Whether the latest listing has been released."""
        return not (self._held or self._is_first or self._is_moving)

    def add(
        self, paths: Iterable[str], found: Mapping[str, Listed], stirs: Stirs | None = None
    ) -> Changes | None:
        """Take a listing of these paths. Gives the changes up to the one before, if it is sound."""
        changes = {p: found.get(p) for p in paths if found.get(p) != self.latest.get(p)}
        has_gained = any(path not in self.latest for path in changes)
        has_lost = any(
            path in self.latest and (file is None or file.inode != self.latest[path].inode)
            for path, file in changes.items()
        )
        is_torn = (self._has_gained and has_lost) or (self._has_lost and has_gained)
        stirs = stirs or Stirs()
        may_lack = self._may_lack or self._holds_first
        may_have_left = stirs.has_departure or (stirs.has_new_folder and may_lack)
        is_repeated = stirs.has_changed_folder and not changes and self._repeats < MOST_REPEATS
        self._is_moving = is_repeated or (stirs.has_arrival and may_have_left)
        sound = None if is_torn or self._is_moving else self.release()
        self._repeats = self._repeats + is_repeated if sound is None else 0
        self._may_lack = (self._may_lack and sound is None) or None in changes.values()
        self._holds_first |= self._is_first
        self._has_gained = has_gained
        self._has_lost = has_lost or is_repeated or (self._is_first and has_gained)
        self._is_first = False
        self._held |= changes
        apply(changes, self.latest)
        return sound

    def release(self) -> Changes:
        """The changes up to the latest listing, sound or not."""
        held, self._held, self._holds_first = self._held, {}, False
        return held


def apply(changes: Changes, files: dict[str, Listed]) -> None:
    for path, file in changes.items():
        if file:
            files[path] = file
        else:
            files.pop(path, None)
