"""Whether a made table has already drawn on some private columns, so that its grants cover them.

A source is the same under any name. Another table of its owner stands in for it only once it has
ended, as a staging table does, and only if it has had no name that is new to the made table.
"""

from collections.abc import Iterable, Sequence
from functools import cache, partial

from foresum.coordinator.access.identity import live_name, names_had, was_left
from foresum.ledger import View
from foresum.model.catalog.access import ENDED, Source


class HadSources:
    def __init__(self, view: View, sources: Sequence[Source]) -> None:
        self._all, self._was_left = set(sources), cache(partial(was_left, view))
        self._by_id = {each._replace(table="") for each in sources if each.id not in ("", ENDED)}
        ids = {each.id for each in self._by_id}
        places = {id: live_name(view, id) for id in ids if names_had(view, id)}
        in_place = (each for each in sources if places.get(each.id) in (None, each.table))
        self._by_name = {each._replace(id="") for each in in_place if each.id}

    def cover(self, sources: Iterable[Source]) -> bool:
        new = {each for each in sources if each._replace(table="") not in self._by_id}
        old = {each for each in new if self._is_of_earlier_release(each)}
        same = {each._replace(table="") for each in old if each.id not in ("", ENDED)}
        rest = (each for each in new - old if each._replace(table="") not in same)
        return all(each._replace(id="") in self._by_name for each in rest)

    def _is_of_earlier_release(self, source: Source) -> bool:
        """That kept only a source's name, so this tells which table it was unless one has left."""
        is_listed = source._replace(id="") in self._all
        return is_listed and not (source.id and self._was_left(source.table))
