"""What a worker does with a job's large state, stage by stage, each in bounded memory.

    scan     chunks → a held run, cut into partitions
    gather   held runs → fewer or thinner ones. It is only a short cut, as is `sketch`.
    total    a partition of values or of grouping sets → totals, cut again by group
    finish   a partition of whole groups → pages of the answer, or the groups that could be in it
    answer   those groups, all or a range of their order → pages of the answer

A plan skips the stages that it has no need of. What `total` and `finish` make is also sent as a
digest if it is small, and once all of a stage's are, the coordinator does the rest.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold import ordering
from foresum.fold.answer import Lookups, answer_of, select_sql, sizes_sql, typed_groups
from foresum.fold.blocks import Block, Extent
from foresum.fold.cutting import MORSEL_ROWS, arrange, morsels, places
from foresum.fold.merging import Merger
from foresum.fold.paging import Pager, is_unordered, paged_answer
from foresum.fold.rollup import combine_totals
from foresum.fold.runs import disjoint_union, empty, state_of
from foresum.fold.sections import (
    Section,
    padded,
    put_together,
    state_sections,
    take_apart,
    totals_section,
)
from foresum.fold.spill import Spill
from foresum.fold.state import stack
from foresum.fold.thinning import SKETCH_ROWS, brackets, can_thin, sketch, thin
from foresum.fold.totals import Totaller
from foresum.fold.values import groups_of
from foresum.fold.writing import RunWriter, Written
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Run
from foresum.model.table import Chunk, Layout
from foresum.model.tasks import Gather, Held, Reduce, Reduced, Stage
from foresum.scan import stream_rows
from foresum.scan.columns import value_numbers
from foresum.scan.guard import sparing_excluded_rows
from foresum.scan.source import ChunkSource

_RANKED = "ranked"
"""The section of groups that wait for the `answer` stage."""


class Partition(NamedTuple):
    """The fields of a `Reduced`, but with each page as a file and its number of rows."""

    digest: pa.Table | None
    pages: list[tuple[Path, int]]
    held: Held | None = None
    marks: tuple[bytes, ...] = ()
    stage: Stage = "finish"


def stages_of(plan: Plan) -> list[Stage]:
    spans_partitions = not plan.keys or plan.grouping_sets is not None or value_numbers(plan)
    first: list[Stage] = ["total"] if spans_partitions else []
    return [*first, "finish"] if is_unordered(plan) else [*first, "finish", "answer"]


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

    def scan(
        self, layout: Layout, chunks: list[Chunk], lookups: Lookups, source: ChunkSource, most: int
    ) -> Run | Held:
        """Scan without grouping first, which is quicker where keys are very many.

        The run is held unless it has at most `most` rows.
        """
        run = _scan(self.engine, self.plan, layout, chunks, lookups, source, self._writer)
        return self._send_or_hold(run, ChunkSet(chunk.id for chunk in chunks), most)

    def hold(self, run: Run) -> Held:
        writer = self._writer()
        for section in state_sections(self.plan):
            writer.add(section, take_apart(section, run.state))
        return self._label(writer.close(), run.chunks)

    def gather(self, task: Gather, inputs: list[Extent]) -> Run | Held:
        chunks, writer = disjoint_union(task.held), self._writer()
        for section in state_sections(self.plan):
            bounds = task.brackets.get(section.name)
            for rows in _rows(inputs, section.name):
                writer.add(
                    section, rows if bounds is None else thin(self.plan, section, rows, bounds)
                )
        return self._send_or_hold(writer.close(), chunks, task.inline_rows)

    def sketch(self, inputs: list[Extent], most: int) -> dict[str, pa.Table]:
        """By section. One that has too many groups is left out, and one with no values is empty."""
        return _sketches(self.plan, lambda name: _rows(inputs, name), most)

    def reduce(self, task: Reduce, inputs: list[Extent], lookups: Lookups) -> Partition:
        disjoint_union(task.held)
        return self._reduce(task, inputs, lookups)._replace(stage=task.stage)

    def _reduce(self, task: Reduce, inputs: list[Extent], lookups: Lookups) -> Partition:
        def rows(section: str) -> Iterator[pa.Table]:
            yield from morsels(task.inline.get(section, pa.table({})))
            yield from _rows(inputs, section)

        self.engine.use_time_zone(self.plan.time_zone)
        merger = Merger(self.engine, self.plan, self.spill)
        if task.stage == "answer":
            pager = Pager(self.plan, self.spill)
            blank = groups_of(self.plan, Totaller(merger).blank[:0])
            for part in ordering.answer_rows(self.engine, self.plan, rows(_RANKED), blank, lookups):
                pager.add(part)
            return Partition(*pager.close())
        if task.stage == "total":
            totaller, writer, totals = Totaller(merger), self._writer(), totals_section(self.plan)
            writer.add(totals, totaller.blank)
            for section in state_sections(self.plan):
                for part in totaller.totals(section, rows(section.name)):
                    writer.add(totals, part)
            return self._partition(writer.close(), totaller.blank, task.inline_rows)
        is_totalled = "total" in stages_of(self.plan)
        section = totals_section(self.plan) if is_totalled else state_sections(self.plan)[0]
        loads = (merger.group(section, load) for load in merger.loads(section, rows(section.name)))
        blank = Totaller(merger).blank[:0]
        return self._finish((padded(load, blank) for load in loads), blank, task.inline_rows)

    def _finish(self, loads: Iterator[pa.Table], blank: pa.Table, most: int) -> Partition:
        engine, plan = self.engine, self.plan
        if is_unordered(plan):
            pager = Pager(plan, self.spill)
            sql = select_sql(plan, typed_groups(plan, "_groups"), sizes_sql(plan))
            for totals in _at_least_one(loads, blank):
                pager.add(engine.query(sql, _groups=groups_of(plan, totals, is_transient=True)))
            return Partition(*pager.close())
        writer, marks = self._writer(), []
        for totals in loads:
            groups = groups_of(plan, ordering.contenders(engine, plan, totals))
            groups, some_marks = ordering.in_order(engine, plan, groups)
            writer.write(Block(_RANKED, groups))
            marks += some_marks
        partition = self._partition(writer.close(), groups_of(plan, blank), most)
        return partition._replace(marks=tuple(marks))

    def _writer(self) -> RunWriter:
        self.engine.use_time_zone(self.plan.time_zone)
        return RunWriter(self.engine, self.spill, self.partitions)

    def _label(self, run: Written, chunks: ChunkSet) -> Held:
        return Held(run.id, self.worker, chunks, run.rows, run.size)

    def _partition(self, run: Written, blank: pa.Table, most: int) -> Partition:
        digest = None
        if run.rows <= most and run.size <= self.spill.memory:
            parts = [block.rows for block in Extent(str(run.path)).read()]
            digest = padded(stack(parts or [blank[:0]]), blank)
        return Partition(digest, [], self._label(run, ChunkSet()))

    def _send_or_hold(self, run: Written, chunks: ChunkSet, most: int) -> Run | Held:
        """Sections repeat each other's keys, so a run's own rows may be fewer than a file's."""
        if run.rows > most or run.size > self.spill.memory:
            return self._label(run, chunks)
        parts = {
            section.name: section.group(self.engine, stack(found))
            for section in state_sections(self.plan)
            if (found := list(_rows([Extent(str(run.path))], section.name)))
        }
        run.path.unlink()
        return Run(chunks, put_together(empty(self.engine, self.plan).state, parts))


@sparing_excluded_rows
def _scan(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    chunks: list[Chunk],
    lookups: Lookups,
    source: ChunkSource,
    new_writer: Callable[[], RunWriter],
) -> Written:
    writer, sections = new_writer(), state_sections(plan)
    for chunk in chunks:
        for raw in stream_rows(engine, plan, layout, chunk, lookups, source, MORSEL_ROWS):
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
    _: Engine, plan: Plan, sketches: list[dict[str, pa.Table]], rest: list[Block]
) -> dict[str, pa.Table]:
    """By section, from the sketches of some runs and the `split` of all the other chunks."""
    found = {}
    sketches = [*sketches, _sketches(plan, lambda name: _rows_in(rest, name), SKETCH_ROWS)]
    for section in thinnable(plan):
        parts = [some[section.name] for some in sketches if section.name in some]
        if len(parts) == len(sketches) and (filled := [part for part in parts if len(part)]):
            found[section.name] = brackets(plan, section, stack(filled))
    return found


def finish_digests(
    engine: Engine,
    plan: Plan,
    parts: list[Reduced],
    request: Request,
    lookups: Lookups | None = None,
) -> Answer:
    """The exact answer, from every outcome of the last stage that was needed, in order."""
    digests = [part.digest for part in parts]
    if parts[0].stage == "total":
        groups = groups_of(plan, combine_totals(engine, plan, digests))
    elif parts[0].stage == "finish" and not is_unordered(plan):
        groups = pa.concat_tables(digests)
    else:
        return paged_answer(plan, parts, request)
    return answer_of(engine, plan, groups, request, lookups)


def _rows(inputs: list[Extent], section: str) -> Iterator[pa.Table]:
    return (rows for part in inputs for block in part.read(section) for rows in morsels(block.rows))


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


def _at_least_one(tables: Iterator[pa.Table], blank: pa.Table) -> Iterator[pa.Table]:
    yield next(tables, blank)
    yield from tables
