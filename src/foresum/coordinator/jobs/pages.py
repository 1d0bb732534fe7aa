"""Stops an answer that is plainly too large while its pages are still being stored.

Only what must end up in one answer is added up: not another epoch's or stage's pages, and of each
part only its largest attempt. A coordinator sees just the pages that come through it, so the
planner checks the whole answer too.
"""

from collections import defaultdict

from foresum.model.errors import QueryError
from foresum.model.messages.control import PutPage


class PageCount:
    """For one running job."""

    def __init__(self, result_mb: int) -> None:
        self._most_mb = result_mb
        self._attempts = defaultdict[tuple[str, str, str], dict[int, int]](dict)
        """The size of each one's pages, by number."""
        self._parts = defaultdict[str, dict[str, int]](dict)
        """By answer."""

    def add(self, page: PutPage) -> int:
        """Gives the bytes of its answer so far."""
        if (place := page.place) is None:
            return 0
        sizes = self._attempts[place.answer, place.part, place.attempt]
        sizes[len(sizes) if place.number is None else place.number] = max(
            place.size, len(page.data)
        )
        parts = self._parts[place.answer]
        parts[place.part] = max(parts.get(place.part, 0), sum(sizes.values()))
        if sum(parts.values()) > self._most_mb << 20:
            raise QueryError(f"the answer is larger than the limit of {self._most_mb} MB")
        return sum(parts.values())
