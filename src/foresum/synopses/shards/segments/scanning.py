"""A plan's state from shards: the same, bit for bit, as from the chunks' files.

The loop does all the work for most plans. For the rest, and wherever it declines, it gives the rows
that pass its tests to the kernel or to DuckDB, which apply the whole plan to them.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import pyarrow as pa

from foresum import fold, scan
from foresum.engine import Engine
from foresum.fold.runs import combined, state_of
from foresum.fold.sections import padded
from foresum.fold.state import stack
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.table import Layout
from foresum.scan.decode import Unsupported
from foresum.scan.guard import sparing_excluded_rows
from foresum.synopses.shards.segments import decoding
from foresum.synopses.shards.segments.assembly import Meter, Source
from foresum.synopses.shards.segments.programs import program_of, translate
from foresum.synopses.shards.segments.shelf import Lacking, Selection, Shelf
from foresum.synopses.shards.segments.totalling import Pass, Widened, passes_of

LEAST_SIFTED, MOST_SIFTED = 500, 200_000
"""Fewer rows of state than the first cost less to send. About the second are sifted at a time."""
ROOM_PART = 4
"""State that takes more than this part of the shelf's room is not sifted, as that copies it."""


class Query(NamedTuple):
    plan: Plan
    layout: Layout
    spans: tuple[str, ...]
    chunks: ChunkSet
    """The rows of the spans' other chunks are masked."""
    program: bytes = b""
    """This is what `translate` gave for the plan. Without it, the scan translates the plan."""
    lookups: Mapping[str, pa.Table] = {}
    owns_keys: bool = False
    """Whether the state will be merged only with that of other shards, for the same chunks. A
    distinct count of the key then has its light keys as counts, in `own{i}`."""
    may_spare: bool = False
    """Whether the state will serve only the plan's exact answer. See `sparing`."""


class ShardScan:
    """One job's reading of some shards. It and its methods raise `Damaged` or `Lacking`."""

    def __init__(
        self,
        engine: Engine,
        shelf: Shelf,
        query: Query,
        shards: Sequence[int],
        meter: Meter,
        states: int = 1,
    ) -> None:
        """It expects to be asked for about so many `states`."""
        self._engine, self._query, plan = engine, query, query.plan
        engine.use_time_zone(plan.time_zone)
        self._selections = {number: shelf.shard(number).select(query.spans) for number in shards}
        for number, selection in self._selections.items():
            if not query.chunks <= selection.chunks:
                raise Lacking(number)
        self._program = program_of(query.program or translate(engine, plan, query.layout))
        columns = {c.name: c for c in query.layout.columns if c.name in plan.columns}
        self._source = Source(shelf, list(self._selections.values()), query.chunks, columns, meter)
        key = self._source.key
        uses = query.owns_keys, query.may_spare, states
        self._begin = partial(Pass, self._source, plan, self._program, key, *uses)
        self._passes: dict[int | None, Pass] = {}
        """This is empty once the loop has declined the plan."""
        names = {x.columns[0]: n for n, x in enumerate(self._program.keys) if x.kind == "Column"}
        may_sift = key in names and query.owns_keys and fold.can_sift(plan)
        self._sifted_by = f"k{names[key]}" if key and may_sift else ""
        """The state's column with the shards' key, if groups are dropped as `fold.sifted` says."""
        self._are_apart = False
        """Whether no two of the latest `pieces` have a row with the same keys and values."""
        if self._program.is_whole and shards:
            with suppress(Unsupported):
                self._passes = {j: self._begin(j) for j in passes_of(self._program, key)}

    @property
    def is_compiled(self) -> bool:
        """Whether the loop has done all the work so far."""
        return bool(self._passes)

    def state(self, shards: Sequence[int]) -> pa.Table:
        """Gives the state of some of its shards."""
        return self.gather(list(self.pieces(shards)))

    def pieces(self, shards: Sequence[int]) -> Iterator[pa.Table]:
        """Gives the same as `scan.stream_rows` would, for state that may not fit in memory."""
        left, self._are_apart = [self._selections[number] for number in shards], False
        while left and self._passes:
            try:
                sifts = bool(self._sifted_by)
                taken, pieces = self._sifted(left) if sifts else self._by_loop(left)
            except Unsupported:
                self._passes = {}
            else:
                first, *others = self._passes.values()
                self._are_apart = (
                    taken == len(shards) and first.lists_once and not (others or sifts)
                )
                yield from pieces
                left = left[taken:]
        if left:
            query, source = self._query, self._source._replace(selections=left)
            for rows in decoding.tables(source, self._program.conditions):
                yield _aggregate(self._engine, query.plan, query.layout, rows, dict(query.lookups))

    def gather(self, pieces: list[pa.Table]) -> pa.Table:
        """Gives the state that has these of the latest `pieces`."""
        engine, plan = self._engine, self._query.plan
        states = pieces if self._passes else [state_of(plan, piece) for piece in pieces]
        if len(states) == 1:
            return states[0]
        blank = fold.empty(engine, plan).state
        states = [padded(s, blank) if self._program.values else s for s in states if len(s)]
        if not states:
            return blank
        return stack(states) if self._are_apart else combined(engine, plan, states)

    def _sifted(self, selections: list[Selection]) -> tuple[int, list[pa.Table]]:
        """Sifts a few shards together, and gives up on later ones if most of their rows stay."""
        engine, plan, taken, pieces = self._engine, self._query.plan, 0, list[pa.Table]()
        while taken < len(selections) and sum(map(len, pieces)) < MOST_SIFTED:
            more, made = self._by_loop(selections[taken:])
            taken, pieces = taken + more, pieces + made
        if ROOM_PART * sum(piece.nbytes for piece in pieces) > self._source.shelf.room:
            self._sifted_by = ""
            return taken, pieces
        blank, name = fold.empty(engine, plan).state, self._sifted_by
        states = [padded(piece, blank) for piece in pieces if len(piece)]
        if not states:
            return taken, [blank]
        if (count := len(rows := stack(states))) >= LEAST_SIFTED:
            heavy = {key for each in selections[:taken] for key in each.shard.keys.heavy.values()}
            rows = fold.sifted(engine, plan, rows, name, pa.array(heavy, rows[name].type))
            self._sifted_by = name if count < MOST_SIFTED or 2 * len(rows) < count else ""
        return taken, [combined(engine, plan, [rows])]

    def _by_loop(self, selections: list[Selection]) -> tuple[int, list[pa.Table]]:
        first, *others = self._passes
        taken, pieces = self._run(first, selections)
        for j in others:
            done = 0
            while done < taken:
                more, made = self._run(j, selections[done:taken])
                done, pieces = done + more, pieces + made
        return taken, pieces

    def _run(self, j: int | None, selections: list[Selection]) -> tuple[int, list[pa.Table]]:
        while True:
            try:
                return self._passes[j].run(selections)
            except Widened:
                self._passes[j] = self._begin(j)


@sparing_excluded_rows
def _aggregate(
    engine: Engine, plan: Plan, _: Layout, rows: pa.Table, lookups: dict[str, pa.Table]
) -> pa.Table:
    return scan.aggregate_table(engine, plan, rows, lookups)
