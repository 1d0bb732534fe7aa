"""Taking from a synopsis the SQL of jobs that are gone.

A rollup's measures are the only text that a table learns from its jobs. Shards and excerpts learn
which columns to keep, and take every value from the table's own rows.
"""

import re
from collections.abc import Iterable, Mapping, Set

from msgspec.structs import replace

from foresum.model.plan import Aggregate
from foresum.model.synopses.rollup import Demand, Rollup
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.synopses.rollups.spans import merged_part

Text = tuple[str, str | None]
"""A measure's argument and filter."""
_PLAIN = re.compile(r'1|t\."([^"]|"")*"')


def texts_of(demands: Iterable[Demand]) -> set[Text]:
    ways = (way for demand in demands for each in demand.aggregates for way in each)
    return {(way.measure.argument, way.measure.filter) for way in ways if way.measure}


def quoting(synopsis: Synopsis, asked: Set[Text]) -> dict[str, Rollup]:
    """The rollups that have other texts than these, each with only its remaining measures."""

    def may_stay(measure: Aggregate) -> bool:
        is_plain = measure.filter is None and bool(_PLAIN.fullmatch(measure.argument))
        return is_plain or (measure.argument, measure.filter) in asked

    sharded = {own.name: own.rollup for each in synopsis.generations for own in each.rollups}
    return {
        name: replace(view, measures=tuple(filter(may_stay, view.measures)))
        for name, view in (synopsis.views | sharded).items()
        if isinstance(view, Rollup) and not all(map(may_stay, view.measures))
    }


def without(synopsis: Synopsis, rollups: Set[str]) -> Synopsis:
    parts = {*rollups, *map(merged_part, rollups)}
    views = {name: view for name, view in synopsis.views.items() if name not in parts}
    synopsis = _without_sharded(synopsis, rollups)
    return replace(synopsis, views=views, packs=[p for p in synopsis.packs if p.part not in parts])


def trimmed(synopsis: Synopsis, rollups: Mapping[str, Rollup]) -> Synopsis:
    """With what `quoting` gave. It is for a job that has ended, which reads no rollup again."""
    views = {name: rollups.get(name, view) for name, view in synopsis.views.items()}
    return replace(_without_sharded(synopsis, rollups.keys()), views=views)


def _without_sharded(synopsis: Synopsis, names: Set[str]) -> Synopsis:
    def change(shards: Shards) -> Shards:
        return replace(shards, rollups=tuple(r for r in shards.rollups if r.name not in names))

    return synopsis.with_generations(change)
