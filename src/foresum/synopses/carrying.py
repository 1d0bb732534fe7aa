"""Fitting one version's synopsis to a later version of its table.

New chunks get their files' own summaries, and packs that have lost all their chunks go. If the
columns have changed, each part is kept as far as it is still true:

| A column is | Views that use it | Row samples | Its summaries |
| --- | --- | --- | --- |
| new, and so null in the old chunks | | are kept | are known |
| wider | go | are kept | keep their totals |
| gone, or changed in another way | go | go | are made again |

Shards lose only that column. A sample's pack keeps the columns and types of its time, and is
converted as it is read.
"""

import re
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.synopses.shards import ShardedRollup, Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Column, Table
from foresum.scan.pieces import is_given_as_text
from foresum.synopses.kinds import columns_of
from foresum.synopses.rollups.layout import demand_key
from foresum.synopses.rollups.spans import merged_part
from foresum.synopses.samples.draw import SAMPLES
from foresum.synopses.samples.summary import complete, has_mass
from foresum.synopses.shards.segments import can_store
from foresum.tables.schema import widest
from foresum.tables.summaries import rows_at

MOST_FOREBEARS = 8
_OF_A_COLUMN = re.compile(r"([a-z]+)(\d+)(_.*)?")


def carry_over(synopsis: Synopsis, before: Table, after: Table) -> Synopsis:
    kept = np.flatnonzero(np.isin(before.ids, after.ids))  # these lead, as new ids are higher
    old = replace(synopsis, summaries=rows_at(synopsis.summaries, kept))
    if before.layout.columns != after.layout.columns:
        old = _with_new_columns(old, before, after)
    rows, packs = [old.summaries, after.summaries.slice(len(kept))], old.packs
    if len(kept) < len(before.chunks):
        packs = [pack for pack in packs if pack.chunks.intersect(after.everything)]
    summaries = pa.concat_tables(rows, promote_options="permissive")
    shards, next_shards = (each and _fitted(each, after) for each in (old.shards, old.next_shards))
    shards, next_shards = (shards, next_shards) if shards else (next_shards, None)
    old = replace(old, thin=tuple(filter(None, (_fitted(each, after) for each in old.thin))))
    return replace(old, summaries=summaries, packs=packs, shards=shards, next_shards=next_shards)


def carry_back(synopsis: Synopsis, later: Table, earlier: Table) -> Synopsis | None:
    """Only its row samples and summaries, for a job on an earlier version with the same columns."""
    ids = synopsis.summaries["id"]
    if later.layout.columns != earlier.layout.columns:
        return None
    found = synopsis.summaries.filter(ids.is_valid())
    summaries = complete(found, pa.array(earlier.ids), earlier.summaries)
    packs = [p for p in synopsis.packs if p.part in SAMPLES]
    packs = [pack for pack in packs if pack.chunks.intersect(earlier.everything)]
    return Synopsis(summaries, synopsis.recipe, packs, edition=synopsis.edition)


def _fitted(shards: Shards, table: Table) -> Shards | None:
    """Spans stop naming a column that has changed until they are dealt again. A key ends them."""

    def same(columns: tuple[Column, ...]) -> tuple[Column, ...]:
        return tuple(filter(present.__contains__, columns))

    present, key = set(table.layout.columns), shards.sharding.key
    spans = tuple(
        replace(span, columns=same(span.columns))
        for span in shards.spans
        if span.chunks.intersect(table.everything) and same(span.columns)
    )
    designed = {column.name for column in shards.design.columns}
    columns = (c for c in table.layout.columns if c.name in designed and can_store(c.type))
    design = replace(shards.design, columns=tuple(columns))
    if not (spans and design.columns) or (key and key not in present):
        return None
    shards = replace(shards, rollups=tuple(_fitted_rollups(shards, table)))
    return replace(shards, spans=spans, design=design, refused=shards.refused & table.everything)


def _fitted_rollups(shards: Shards, table: Table) -> Iterator[ShardedRollup]:
    for each in shards.rollups:
        spans = tuple(span for span in each.spans if span.chunks.intersect(table.everything))
        yield replace(each, spans=spans, refused=each.refused & table.everything)


def _with_new_columns(synopsis: Synopsis, before: Table, after: Table) -> Synopsis:
    engine, types = Engine(), {column.name: column.type for column in after.layout.columns}
    same = {column.name for column in before.layout.columns if column in after.layout.columns}
    has_only_grown = all(
        column.name in same or _widens(engine, column.type, types.get(column.name))
        for column in before.layout.columns
    )
    views = {n: v for n, v in synopsis.views.items() if columns_of(before.layout, [v]) <= same}
    parts = {*views, *map(merged_part, views)}
    parts.update(SAMPLES if has_only_grown else ())
    is_whole = len(views) == len(synopsis.views)
    is_whole &= all(c.name in same for each in synopsis.generations for c in each.design.columns)
    forebears = *synopsis.forebears[-MOST_FOREBEARS:], demand_key(before.name, before.layout)
    footers = after.summaries.slice(0, len(synopsis.summaries))
    if has_only_grown:
        summaries = _renumbered(synopsis.summaries, before.layout.columns, after, footers)
    else:
        summaries = footers.append_column("id", pa.nulls(len(footers), pa.uint32()))

    def keeping_rollups(shards: Shards) -> Shards:
        own = (r for r in shards.rollups if columns_of(before.layout, [r.rollup]) <= same)
        return replace(shards, rollups=tuple(own))

    return replace(
        synopsis.with_generations(keeping_rollups),
        summaries=summaries,
        recipe=synopsis.recipe if has_only_grown else None,
        packs=[pack for pack in synopsis.packs if pack.part in parts],
        views=views,
        ranged=synopsis.ranged and {n: span for n, span in synopsis.ranged.items() if n in same},
        chosen_at=synopsis.chosen_at if is_whole else 0,
        forebears=forebears if has_only_grown else (),
    )


def _widens(engine: Engine, before: str, after: str | None) -> bool:
    """Whether casting an old value gives what reading its file now does."""
    if after is None or "VARCHAR" in (before, after) or is_given_as_text(f"{before} {after}"):
        return False
    return widest(engine, {before, after}, is_text=False) == after


def _renumbered(
    summaries: pa.Table, before: tuple[Column, ...], after: Table, footers: pa.Table
) -> pa.Table:
    columns = dict(zip(footers.column_names, footers.columns, strict=True))
    places = {column.name: i for i, column in enumerate(after.layout.columns)}
    for name in summaries.column_names:
        if not (match := _OF_A_COLUMN.fullmatch(name)):
            columns[name] = summaries[name]
            continue
        stem, column = match[1], before[int(match[2])]
        if stem == "mass" or column in after.layout.columns:
            columns[f"{stem}{places[column.name]}{match[3] or ''}"] = summaries[name]
    for i, column in enumerate(after.layout.columns):
        if has_mass(column.type) and "id" in columns and f"mass{i}" not in columns:
            is_unread = summaries["id"].is_null().to_numpy()
            columns[f"mass{i}"] = pa.array(np.zeros(len(summaries)), mask=is_unread)
    return pa.table(columns)
