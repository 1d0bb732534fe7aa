"""Which chunks are dealt together, and which spans are merged.

A span is as large as the memory for writing one of its segments allows. New files make small spans,
and a few of like size are merged into one, so each row is written a logarithmic number of times.
"""

from collections.abc import Iterator, Mapping, Sequence
from uuid import uuid4

import numpy as np

from foresum.model.codec import ChunkSet
from foresum.model.synopses.shards import Design, Shards, Span
from foresum.synopses.samples.layers import cut

SEGMENT_ROWS, SEGMENT_CELLS, SEGMENT_BYTES = 1_600_000, 28_000_000, 64 << 20
"""A segment has at most about so many rows, values and stored bytes."""
FAN_IN, MOST_RATIO = 4, 2
"""So many spans are merged at once, if none has this many times the rows of those after it."""
LEAST_LIVE = 2 / 3
"""A span is written again once a smaller share of its rows is still in the table."""
SLACK = 0.004
"""Shedding frees this share of the room more than it must, so that it is seldom needed again."""

Rows = Mapping[int, int]
"""The rows of each chunk that is in the table and has been read."""


def new_name() -> str:
    return uuid4().hex[-12:]


def planned(design: Design, chunks: ChunkSet, rows: Rows, shed: tuple[str, ...] = ()) -> Span:
    total = sum(rows.get(id, 0) for id in chunks)
    return Span(
        new_name(),
        chunks,
        design.without(shed),
        design.order,
        total,
        ranged=design.ranged,
        shed=shed,
    )


def most_rows(shards: Shards) -> float:
    """Gives the rows of a full span."""
    design = shards.design
    by_width = SEGMENT_CELLS / (len(design.columns) + 2), SEGMENT_BYTES / max(design.row_bytes, 1)
    return min(SEGMENT_ROWS, shards.segment_rows, *by_width) * shards.sharding.count


def row_bytes(shards: Shards) -> float:
    """Gives what a row takes in the spans that have the design's columns, or 0 if none has."""
    own = [span for span in shards.spans if span.columns == shards.design.columns]
    return sum(span.size for span in own) / max(sum(span.rows for span in own), 1)


def to_deal(shards: Shards, rows: Rows) -> list[ChunkSet]:
    """Cuts the chunks that no span has into spans, the newest first."""
    ids = list(ChunkSet(rows) - shards.chunks - shards.refused)
    runs = cut(np.array([rows[id] for id in ids], np.float64), most_rows(shards)) if ids else []
    return [ChunkSet(ids[run]) for run in reversed(runs) if any(map(rows.get, ids[run]))]


def excess(shards: Shards, rows: Rows, room: float) -> float:
    """Gives the bytes by which one copy overruns its room. Masked rows are not counted."""
    return sum(s.size * _live(s, rows) / max(s.rows, 1) for s in shards.spans) - room


def _live(span: Span, rows: Rows) -> int:
    return sum(rows.get(id, 0) for id in span.chunks)


def to_shed(shards: Shards, rows: Rows, room: float) -> tuple[Span, ChunkSet, str] | None:
    """If the shards overrun their room, gives a span, its oldest chunks and the column to shed."""
    if (over := excess(shards, rows, room)) <= 0:
        return None
    for name, size in shards.design.spare:
        for span in shards.serving([name]):
            ids = [id for id in span.chunks if rows.get(id)]
            freed = np.cumsum([size * rows[id] for id in ids])
            if ids and not is_lacking(shards, span):
                return span, ChunkSet(ids[: freed.searchsorted(over + SLACK * room) + 1]), name
    return None


def is_lacking(shards: Shards, span: Span) -> bool:
    return not set(shards.design.without(span.shed)) <= set(span.columns)


def is_to_deal_again(shards: Shards, span: Span, rows: Rows, room: float) -> bool:
    """Says whether it lacks a column, or has shed one that there is now room or more need for."""
    design, shed = shards.design, set(span.shed)
    shed &= {column.name for column in design.columns}
    first = dict(design.spare[: len(shed)])
    needed = span.rows * sum(first.values()) + 3 * SLACK * room
    is_due = bool(shed) and (shed != first.keys() or needed < -excess(shards, rows, room))
    return (is_due or is_lacking(shards, span)) and _can_write(shards, span.rows)


def _can_write(shards: Shards, rows: int) -> bool:
    return rows <= shards.segment_rows * shards.sharding.count


def to_merge(shards: Shards, rows: Rows) -> Iterator[Sequence[Span]]:
    """Gives the runs of spans that should each be written as one, the newest first.

    A run may be one span that has lost many rows, or that differs from the design.
    """
    design, most = shards.design, most_rows(shards)
    spans = [span for span in shards.spans if not is_lacking(shards, span)]
    spans.sort(key=lambda span: -span.chunks.max())
    live = [_live(span, rows) for span in spans]
    start = 0
    while start < len(spans):
        end, total, first = start + 1, live[start], spans[start]
        while end < len(spans) and live[end] <= min(MOST_RATIO * total, most - total):
            if spans[end].shed != first.shed:
                break
            end, total = end + 1, total + live[end]
        if end - start < FAN_IN:
            end = start + 1
        is_stale = (first.columns, first.order) != (design.without(first.shed), design.order)
        is_stale |= live[start] < LEAST_LIVE * first.rows
        if end > start + 1 or (is_stale and _can_write(shards, live[start])):
            yield spans[start:end]
        start = end
