"""Bringing stored samples up to date under the recipe that they have.

Only new chunks, and the chunks of lost packs, are drawn, and they get packs of their own. Packs are
then compacted from the packs themselves, by size as in a log-structured merge tree: one is
rewritten only along with about as many newer rows. So a table that grows all day keeps few packs,
and writes each row only a few times.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import partial

from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Pack, Recipe, View
from foresum.model.table import Table
from foresum.synopses.samples import layers
from foresum.synopses.samples.draw import SAMPLES
from foresum.synopses.samples.executor import BuildExecutor, Sizes

SLIGHT = 1 / 16
"""Of a full pack. Rewriting so many rows costs little more than writing any pack does."""
LEEWAY = 1.25
"""What has been stored may outgrow its budget by so much, before any of it is given up."""


def update(
    executor: BuildExecutor,
    table: Table,
    chunks: ChunkSet,
    recipe: Recipe,
    packs: list[Pack],
    sizes: Sizes,
) -> list[Pack]:
    """Packs for those of `chunks` that have them or can be read."""
    packs = [pack for pack in packs if pack.chunks.intersect(chunks)]
    found = executor.find(packs)
    found_ids = {pack.id for pack in found}
    lost = [pack for pack in packs if pack.id not in found_ids]
    new = chunks - layers.chunks_of(packs)
    needed = new | (layers.chunks_of(lost) & chunks)
    profiles = executor.draw([table.by_id[chunk] for chunk in needed], recipe)
    chunks -= needed - ChunkSet(profiles)
    orders = [
        layers.order(table, recipe, pack.part, pack.layer, pack.chunks & chunks)
        for pack in lost
        if pack.chunks.intersect(chunks)
    ]
    added = {chunk: profiles[chunk] for chunk in new & chunks}
    for sample in SAMPLES if added else ():
        orders += layers.orders(table, recipe, sample, added, sizes.pack_rows)
    current = [p for p in found if p.chunks.intersect(chunks)] + executor.pack(orders, recipe)
    return compact(executor, current, chunks, sizes.pack_rows, partial(layers.order, table, recipe))


def compact(
    executor: BuildExecutor,
    packs: list[Pack],
    chunks: ChunkSet,
    most_rows: int,
    order: Callable[[str, int, ChunkSet], Pack],
    views: Mapping[str, View] = {},
) -> list[Pack]:
    """Merge small packs, and take out of each what is not of `chunks`."""
    kept, merges = [], []
    for group in _groups(packs, most_rows):
        first, covered = group[0], layers.chunks_of(group) & chunks
        if len(group) == 1 and covered == first.chunks:
            kept.append(first)
        else:
            merges.append((order(first.part, first.layer, covered), group))
    packs = kept + executor.merge(merges, views)
    return sorted(packs, key=lambda p: (p.part, p.layer, p.chunks.min()))


def _groups(packs: list[Pack], most_rows: int) -> Iterator[list[Pack]]:
    """Neighbouring packs of one layer that fit in one, and are worth rewriting as one."""
    by_layer = defaultdict(list)
    for pack in sorted(packs, key=lambda pack: pack.chunks.min()):
        by_layer[pack.part, pack.layer].append(pack)
    for layer in by_layer.values():
        groups: list[tuple[list[Pack], int]] = []
        for pack in layer:
            group, rows = [pack], pack.rows
            while groups and groups[-1][1] <= min(most_rows - rows, 2 * rows + SLIGHT * most_rows):
                older, more = groups.pop()
                group, rows = older + group, more + rows
            groups.append((group, rows))
        yield from (group for group, _ in groups)
