"""The stages in which large state becomes the answer. A task does one, for some partitions.

    total    distinct values, or grouping sets → totals, cut again by group
    finish   whole groups, merged, with their quantiles → those that could be in the answer
    window   groups, cut again by the keys that their windows share → the same, with those values
    answer   all the groups that are left, or a range of their order → rows

A plan skips the stages that it has no need of, and the last one gives its rows. They become pages
of the answer or, if another step aggregates them, that step's state, whose stages then follow.
Whatever a stage leaves held is also sent as a digest if it is small. Once all of a stage's are, the
coordinator does the rest.
"""

import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold import ordering
from foresum.fold.answer import (
    Lookups,
    answer_of,
    onward_sql,
    rows_sql,
    select_sql,
    sizes_sql,
    steps_of,
    typed_groups,
)
from foresum.fold.blocks import Block, Extent
from foresum.fold.merging import Merger
from foresum.fold.paging import Pager, is_unordered, paged_answer
from foresum.fold.rollup import combine_totals, roll_up
from foresum.fold.runs import combined, empty, state_of
from foresum.fold.sections import (
    Section,
    padded,
    put_together,
    state_sections,
    take_apart,
    totals_section,
)
from foresum.fold.state import stack
from foresum.fold.totals import Totaller
from foresum.fold.values import groups_of
from foresum.fold.writing import RunWriter, Written
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.messages.tasks import Held, Reduce, Reduced, Stage
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer
from foresum.scan.columns import extreme_types, key_types, value_numbers, value_types

Rows = Callable[[str], Iterator[pa.Table]]
"""A task's input, by section."""

RANKED = "ranked"
"""The section of groups that wait for the `window` or `answer` stage."""
_TWINNED = re.compile(r"\b(FLOAT|DOUBLE|INTERVAL|VARIANT)\b")


class Partition(NamedTuple):
    """The fields of a `Reduced`, but with each page as a file and its number of rows."""

    digest: pa.Table | None
    pages: list[tuple[Path, int]]
    held: Held | None = None
    marks: tuple[bytes, ...] = ()
    stage: Stage = "finish"


def stages_of(plan: Plan) -> list[Stage]:
    """Those of all its steps. Each step has one `finish`."""
    return [stage for step in steps_of(plan) for stage in _stages(step)]


def has_twins(plan: Plan) -> bool:
    """Whether its state may hold values that are equal but can be told apart, as 0.0 and -0.0 can,
    or a month and 30 days. A merge keeps whichever it meets first."""
    columns = (key_types(step) | value_types(step) | extreme_types(step) for step in steps_of(plan))
    return any(_TWINNED.search(kind) for types in columns for kind in types.values())


def step_at(stages: list[Stage], place: int) -> int:
    return stages[:place].count("finish") - (stages[place] in ("window", "answer"))


def _is_cut_by_group(plan: Plan) -> bool:
    """Whether all that is known of a group is in one partition of the state."""
    is_plain = plan.keys and plan.grouping_sets is None
    return bool(is_plain) and all(s.value not in s.hashed for s in state_sections(plan))


def _stages(plan: Plan) -> list[Stage]:
    needs: dict[Stage, object] = {
        "total": not _is_cut_by_group(plan),
        "finish": True,
        "window": plan.window_keys,
        "answer": plan.order or plan.is_cut if plan.window_keys else not is_unordered(plan),
    }
    return [stage for stage, need in needs.items() if need]


@dataclass(frozen=True)
class Reducer:
    """One task. The merger has its step, and `following` is the next."""

    merger: Merger
    following: Plan | None
    new_writer: Callable[[], RunWriter]
    worker: str
    task: Reduce

    def run(self, rows: Rows, lookups: Lookups) -> Partition:
        engine, plan, totaller = self.merger.engine, self.merger.plan, Totaller(self.merger)
        if self.task.stage == "total":
            return self._total(totaller, rows)
        blank, stages = groups_of(plan, totaller.blank[:0]), _stages(plan)
        if self.task.stage == "finish":
            loads = self._merged(totaller, rows, "total" in stages)
            if "window" in stages:
                return self._cut_for_windows(loads, blank)
            return self._pass_on(plan, loads, blank)
        if "window" in stages:
            sql, past = ordering.past_windows(engine, plan, blank)
            before, blank = blank, engine.query(sql, _groups=blank)
            if self.task.stage == "window":
                loads = ordering.streamed(engine, plan, sql, rows(RANKED), before, {})
                return self._pass_on(past, loads, blank)
            plan = past
        sql = onward_sql(plan, self.following) if self.following else rows_sql(plan)
        return self._emit(plan, ordering.streamed(engine, plan, sql, rows(RANKED), blank, lookups))

    def _total(self, totaller: Totaller, rows: Rows) -> Partition:
        writer, totals = self.new_writer(), totals_section(self.merger.plan)
        writer.add(totals, totaller.blank)
        for part in totaller.of_state(rows):
            writer.add(totals, part)
        return self._hold(writer.close(), totaller.blank)

    def _merged(self, totaller: Totaller, rows: Rows, is_totalled: bool) -> Iterator[pa.Table]:
        """Whole groups, a memoryful at a time. Sums are rounded while their limbs are in cache."""
        merger, plan, blank = self.merger, self.merger.plan, totaller.blank[:0]
        has_values = not is_totalled and value_numbers(plan)
        section = totals_section(plan) if is_totalled or has_values else state_sections(plan)[0]
        found = map(section.compact, totaller.of_state(rows)) if has_values else rows(section.name)
        for load in merger.loads(section, found):
            parts = (
                section.combine(merger.engine, *part) for part in merger.in_cache(section, load)
            )
            yield _joined(groups_of(plan, padded(part, blank), is_transient=True) for part in parts)

    def _cut_for_windows(self, loads: Iterable[pa.Table], blank: pa.Table) -> Partition:
        engine, plan, writer = self.merger.engine, self.merger.plan, self.new_writer()
        section = Section(RANKED, {}, {}, [f"k{i}" for i in plan.window_keys or ()])
        for groups in loads:
            writer.cut(section, ordering.contenders(engine, plan, groups))
        return self._hold(writer.close(), blank)

    def _pass_on(self, plan: Plan, loads: Iterator[pa.Table], blank: pa.Table) -> Partition:
        """These groups' rows if they need no others. Otherwise those that the last stage needs."""
        engine = self.merger.engine
        if is_unordered(plan):
            shown = select_sql(plan, typed_groups(plan, "_groups"), sizes_sql(plan))
            sql = onward_sql(plan, self.following) if self.following else shown
            parts = _at_least_one(loads, blank)
            return self._emit(plan, (engine.query(sql, _groups=groups) for groups in parts))
        writer, marks = self.new_writer(), []
        for groups in loads:
            left = ordering.contenders(engine, plan, groups)
            left, some_marks = ordering.in_order(engine, plan, left)
            writer.write(Block(RANKED, left))
            marks += some_marks
        return self._hold(writer.close(), blank)._replace(marks=tuple(marks))

    def _emit(self, plan: Plan, parts: Iterable[pa.Table]) -> Partition:
        """Rows of the answer, or raw tables of the next step."""
        if (following := self.following) is None:
            pager = Pager(plan, self.merger.spill)
            for part in parts:
                pager.add(part)
            return Partition(*pager.close())
        writer, sections = self.new_writer(), state_sections(following)
        for raw in parts:
            for section in sections:
                writer.add(section, take_apart(section, state_of(following, raw)))
        run, digest = writer.close(), None
        if self._is_small(run):
            found = {s.name: own for s in sections if (own := _read(run, s.name))}
            blank = empty(self.merger.engine, following).state
            digest = put_together(blank, {name: stack(own) for name, own in found.items()})
        return Partition(digest, [], self._label(run))

    def _hold(self, run: Written, blank: pa.Table) -> Partition:
        digest = padded(stack(_read(run) or [blank[:0]]), blank) if self._is_small(run) else None
        return Partition(digest, [], self._label(run))

    def _is_small(self, run: Written) -> bool:
        return run.rows <= self.task.inline_rows and run.size <= self.merger.spill.memory

    def _label(self, run: Written) -> Held:
        return self.merger.spill.commit(run.held(self.worker, ChunkSet()))


def finish_digests(
    engine: Engine,
    plan: Plan,
    parts: list[Reduced],
    request: Request,
    lookups: Lookups | None = None,
    step: int = 0,
) -> Answer:
    """The exact answer, from every outcome of the last stage that was needed, in order."""
    engine.use_time_zone(plan.time_zone)
    digests, stage, (plan, *later) = (
        [p.digest for p in parts],
        parts[0].stage,
        steps_of(plan)[step:],
    )
    if stage == "total":
        groups = groups_of(plan, combine_totals(engine, plan, digests))
    elif stage != _stages(plan)[-1]:
        groups = _joined(digests)
        if stage == "window":
            plan = ordering.past_windows(engine, plan, groups)[1]
    elif later:
        plan, *later = later
        groups = groups_of(plan, roll_up(engine, plan, combined(engine, plan, digests)))
    else:
        return paged_answer(plan, parts, request, is_ordered=stage == "answer")
    return answer_of(engine, (plan, *later), groups, request, lookups)


def _joined(groups: Iterable[pa.Table]) -> pa.Table:
    """A whole sum may be an integer in some, and a decimal in others."""
    return pa.concat_tables(groups, promote_options="permissive")


def _read(run: Written, section: str | None = None) -> list[pa.Table]:
    return [block.rows for block in Extent(str(run.path)).read(section)]


def _at_least_one(tables: Iterator[pa.Table], blank: pa.Table) -> Iterator[pa.Table]:
    yield next(tables, blank)
    yield from tables
