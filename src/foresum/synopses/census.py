"""A synopsis in the words that an operator sees."""

from collections import defaultdict
from typing import NamedTuple

from foresum.model.codec import ChunkSet
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.synopses.samples.draw import SAMPLES
from foresum.synopses.samples.layers import chunks_of


def kind_of(synopsis: Synopsis, pack: Pack) -> str:
    if pack.spans:
        return "merged rollups"
    if pack.part in SAMPLES:
        return "samples"
    return "rollups" if isinstance(synopsis.views.get(pack.part), Rollup) else "excerpts"


class KindTotals(NamedTuple):
    """All of one kind."""

    packs: int
    size: int
    chunks: int
    """How many of the table's have any of it."""


def census(synopsis: Synopsis) -> dict[str, KindTotals]:
    summaries, by_kind = synopsis.summaries, defaultdict[str, list[Pack]](list)
    read = ChunkSet(
        summaries["id"].drop_null().to_pylist() if "id" in summaries.schema.names else ()
    )
    for pack in synopsis.packs:
        by_kind[kind_of(synopsis, pack)].append(pack)
    parts = {"summaries": KindTotals(0, summaries.nbytes, len(read))} | {
        kind: KindTotals(len(packs), sum(pack.size for pack in packs), len(chunks_of(packs) & read))
        for kind, packs in by_kind.items()
    }
    whole = [each for each in synopsis.generations if not each.sharding.thin]
    for kind, own in ("shards", whole), ("thin shards", synopsis.thin):
        if own:
            segments = sum(each.sharding.count * len(each.spans) for each in own)
            size = sum(span.size for each in own for span in each.spans)
            parts[kind] = KindTotals(segments, size, len(own[0].chunks & read))
    if spans := [span for each in whole for span in each.all_spans if span.rollup]:
        segments = sum(len(span.shards_of(whole[0].sharding)) for span in spans)
        size = sum(span.size for span in spans)
        chunks = read & ChunkSet().union(*(span.chunks for span in spans))
        parts["sharded rollups"] = KindTotals(segments, size, len(chunks))
    return parts
