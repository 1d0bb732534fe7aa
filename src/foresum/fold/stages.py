"""What a worker does with a job's large state before it is reduced, in bounded memory.

A scan makes a held run, cut into partitions. A gather makes fewer or thinner ones, and is only a
short cut, as is a sketch. `reducing` has the stages that follow.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold import leaders
from foresum.fold.answer import Lookups, steps_of
from foresum.fold.blocks import Block, Extent, mapped_blocks
from foresum.fold.cutting import MORSEL_ROWS, arrange, morsels, places
from foresum.fold.merging import Merger
from foresum.fold.reducing import RANKED, Partition, Reducer
from foresum.fold.runs import disjoint_union, empty, state_of
from foresum.fold.sections import (
    Section,
    put_together,
    state_sections,
    take_apart,
)
from foresum.fold.spill import Spill
from foresum.fold.state import stack
from foresum.fold.thinning import SKETCH_ROWS, brackets, can_thin, sketch, thin
from foresum.fold.writing import LEAST_GAIN, RunWriter, Written
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Gather, Held, Reduce, fits
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.table import Chunk, Layout
from foresum.scan import query, stream_rows
from foresum.scan.columns import key_types, value_types
from foresum.scan.guard import sparing_excluded_rows
from foresum.scan.source import ChunkSource

Pieces = Callable[[Plan], Iterable[pa.Table]]
"""As `scan.stream_rows` gives them."""


COALESCED_BYTES = 2 << 20
FRUGAL_ROWS = 2048
_GROUPS = "groups"


def thinnable(plan: Plan) -> list[Section]:
    return [section for section in state_sections(plan) if can_thin(section)]


@dataclass(frozen=True)
class Shuffle:
    """One job, as one step on a worker sees it."""

    engine: Engine
    plan: Plan
    spill: Spill
    partitions: int
    worker: str

    def cut(
        self, layout: Layout, pieces: Pieces, chunks: ChunkSet, most: int, run: Run | None = None
    ) -> Run | Held:
        """The run of chunks whose rows are listed, not grouped first, with any earlier `run`.

        That is quicker where keys are very many. It is held unless it has at most `most` rows.
        """
        written = _cut(self.engine, self.plan, layout, pieces, run, self._writer)
        return self._send_or_hold(written, chunks | run.chunks if run else chunks, most)

    def scan(
        self, layout: Layout, chunks: list[Chunk], lookups: Lookups, source: ChunkSource, most: int
    ) -> Run | Held:
        pieces = partial(listed, self.engine, layout, chunks, lookups, source)
        return self.cut(layout, pieces, ChunkSet(chunk.id for chunk in chunks), most)

    def hold(self, run: Run) -> Held:
        """A section that has all the run's keys is already grouped."""
        writer, keys = self._writer(), key_types(self.plan) | value_types(self.plan)
        for section in state_sections(self.plan):
            rows = take_apart(section, run.state)
            if section.keys == keys:
                writer.cut(section, section.narrow(stack([section.compact(rows)])))
            else:
                writer.add(section, rows)
        return self._label(writer.close(), run.chunks)

    def gather(self, task: Gather, inputs: list[Extent]) -> Run | Held:
        chunks, writer = disjoint_union(task.held), self._writer()
        for section in state_sections(self.plan):
            for rows in self._thinned(section, _rows(inputs, section.name), task.brackets):
                writer.add(section, rows)
        return self._send_or_hold(writer.close(), chunks, task.inline_rows)

    def compress(self, task: Gather, inputs: list[Extent]) -> Held | None:
        """Merge this worker's own runs. None if their first partitions show that to save little.

        They are cut alike, so a few partitions of each are a cacheful that needs no arranging.
        """
        writer, rows = self._writer(), sum(run.rows for run in task.held)
        files = [(part.path, mapped_blocks(part.path)) for part in inputs]
        step, taken, left = max(1, self.partitions * MORSEL_ROWS // (2 * rows + 1)), 0, 0
        end = task.partition + task.span
        for first in range(task.partition, end, step):
            last = min(first + step, end)
            for section in state_sections(self.plan):
                reads = (Extent(path, first, last).read(section.name, own) for path, own in files)
                if parts := [block.rows for read in reads for block in read]:
                    is_cacheful = sum(map(len, parts)) <= 2 * MORSEL_ROWS
                    for part in [stack(parts)] if is_cacheful else parts:
                        made = section.group(self.engine, part) if is_cacheful else part
                        writer.add(section, made)
                        taken, left = taken + part.nbytes, left + made.nbytes
            if first == task.partition + step and left > (1 - LEAST_GAIN) * taken:
                writer.discard()
                return None
        return self._label(writer.close(), disjoint_union(task.held))

    def sketch(self, inputs: list[Extent], most: int) -> dict[str, pa.Table]:
        """Of a top N, or by section. One with too many groups is left out, and a bare one empty."""
        if race := leaders.race_of(self.plan):
            return leaders.sketch(self.engine, race, partial(_rows, inputs, _GROUPS), most)
        return _sketches(self.plan, lambda name: _rows(inputs, name), most)

    def reduce(self, task: Reduce, inputs: list[Extent], lookups: Lookups) -> Partition:
        def rows(section: str) -> Iterator[pa.Table]:
            parts = chain(morsels(task.inline.get(section, pa.table({}))), _rows(inputs, section))
            return iter(self._thinned(state_sections(self.plan)[0], parts, task.brackets))

        disjoint_union(task.held)
        self.engine.use_time_zone(self.plan.time_zone)
        merger = Merger(self.engine, steps_of(self.plan)[task.step], self.spill)
        later = steps_of(self.plan)[task.step + 1 :]
        reducer = Reducer(merger, later[0] if later else None, self._writer, self.worker, task)
        return reducer.run(rows, lookups)._replace(stage=task.stage)

    def _thinned(
        self, section: Section, parts: Iterable[pa.Table], brackets: dict[str, pa.Table]
    ) -> Iterable[pa.Table]:
        if (bounds := brackets.get(section.name)) is None:
            return parts
        if race := leaders.race_of(self.plan):
            return leaders.keep(self.engine, race, parts, bounds)
        return (thin(self.plan, section, rows, bounds) for rows in parts)

    def _writer(self) -> RunWriter:
        self.engine.use_time_zone(self.plan.time_zone)
        return RunWriter(self.engine, self.spill, self.partitions)

    def _label(self, run: Written, chunks: ChunkSet) -> Held:
        return self.spill.commit(run.held(self.worker, chunks))

    def _send_or_hold(self, run: Written, chunks: ChunkSet, most: int) -> Run | Held:
        """Sections repeat each other's keys, so a run's own rows may be fewer than a file's."""
        if not fits(run.rows, run.size, most) or run.size > self.spill.memory:
            return self._label(run, chunks)
        parts = {
            section.name: section.group(self.engine, stack(found))
            for section in state_sections(self.plan)
            if (found := list(_rows([Extent(str(run.path))], section.name)))
        }
        run.path.unlink()
        return Run(chunks, put_together(empty(self.engine, self.plan).state, parts))


def listed(
    engine: Engine,
    layout: Layout,
    chunks: list[Chunk],
    lookups: Lookups,
    source: ChunkSource,
    plan: Plan,
    is_frugal: bool = False,
) -> Iterator[pa.Table]:
    """The kernel takes many rows at once, however long their texts."""
    for chunk in chunks:
        read = engine, plan, layout, chunk, lookups, source
        if is_frugal:
            yield from map(_copied, query.stream_rows(*read, FRUGAL_ROWS))
        else:
            yield from stream_rows(*read, MORSEL_ROWS)


def _copied(rows: pa.Table) -> pa.Table:
    """DuckDB frees none of a batch's columns while any one is kept."""
    return pa.table([pa.concat_arrays([c.combine_chunks()]) for c in rows.columns], rows.schema)


@sparing_excluded_rows
def _cut(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    pieces: Pieces,
    run: Run | None,
    new_writer: Callable[[], RunWriter],
) -> Written:
    writer, sections = new_writer(), state_sections(plan)
    for section in sections:
        if run:
            writer.add(section, take_apart(section, run.state))
    for raw in pieces(plan):
        state = sections[0].compact(state_of(plan, raw) if "_rows" in raw.column_names else raw)
        for section in sections:
            if ("_rows" if section.values is None else section.value) in raw.column_names:
                writer.add(section, take_apart(section, state))
    return writer.close()


def split(engine: Engine, plan: Plan, run: Run, partitions: int) -> list[Block]:
    """A small run, cut as a held one is."""
    engine.use_time_zone(plan.time_zone)
    blocks = []
    for section in state_sections(plan):
        rows = section.group(engine, take_apart(section, run.state))
        at = places(engine, rows, section.hashed, 0, partitions)
        blocks.append(Block(section.name, *arrange(rows, at, partitions)))
    return blocks


def find_brackets(
    engine: Engine, plan: Plan, sketches: list[dict[str, pa.Table]], rest: list[Block]
) -> dict[str, pa.Table]:
    """By section, from the sketches of some runs and the `split` of all the other chunks."""
    if race := leaders.race_of(plan):
        own = leaders.sketch(engine, race, partial(_rows_in, rest, _GROUPS), SKETCH_ROWS)
        hopeful = leaders.hopefuls(race, [*sketches, own])
        return {} if hopeful is None else {_GROUPS: hopeful}
    found = {}
    sketches = [*sketches, _sketches(plan, lambda name: _rows_in(rest, name), SKETCH_ROWS)]
    for section in thinnable(plan):
        parts = [some[section.name] for some in sketches if section.name in some]
        if len(parts) == len(sketches) and (filled := [part for part in parts if len(part)]):
            found[section.name] = brackets(plan, section, stack(filled))
    return found


def _rows(inputs: list[Extent], section: str) -> Iterator[pa.Table]:
    parts = (
        rows for each in inputs for block in each.read(section) for rows in morsels(block.rows)
    )
    return parts if section == RANKED else _coalesced(parts)


def _coalesced(parts: Iterator[pa.Table]) -> Iterator[pa.Table]:
    """Joins the small ones. A reducer has one from each holder, and each has a fixed cost."""
    small, size = list[pa.Table](), 0
    for part in parts:
        if len(part) > MORSEL_ROWS // 8 or (own := part.nbytes) > COALESCED_BYTES // 2:
            yield part
            continue
        small.append(part)
        if (size := size + own) > COALESCED_BYTES:
            yield stack(small).combine_chunks()
            small, size = [], 0
    if small:
        yield stack(small).combine_chunks() if small[1:] else small[0]


def _rows_in(blocks: list[Block], section: str) -> Iterator[pa.Table]:
    return (block.rows for block in blocks if block.section == section and len(block.rows))


def _sketches(
    plan: Plan, read: Callable[[str], Iterator[pa.Table]], most: int
) -> dict[str, pa.Table]:
    sketches = {}
    for section in thinnable(plan):
        is_empty = next(read(section.name), None) is None
        found = pa.table({}) if is_empty else sketch(plan, section, read(section.name), most)
        if found is not None:
            sketches[section.name] = found
    return sketches
