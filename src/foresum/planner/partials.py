"""A repeated query takes the runs of its last job, for the chunks that its table still has.

What a job keeps is named by a key of all that its runs depend on: the plan but for its window of
time, the lookups' rows, and the table's lineage and columns, within which a chunk's id stands for
its rows. A run serves again if all its chunks are still in the table, and either the window is the
same or they lay wholly inside it then and do now.

A run cannot give up a chunk. So where the window slides, chunks are kept apart in *tranches*: those
at its edges, and then the others from the oldest on, in tranches that grow fourfold. The window's
end passes the small ones first, and the rest of a tranche that it cuts is scanned and cut up again.
Any run is right whatever it holds: one that mixes tranches only serves for less long.

If the very same query comes to count the very same chunks, it takes the last job's answer too.

A query's first job may spare itself the rows of shards that add nothing to its answer. Estimates
could not go on from such runs, so they are not kept, and its next job reads every row.
"""

import hashlib
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from foresum import fold
from foresum.engine import Engine
from foresum.fold.state import SPARED
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.job import ANSWERS_EDITION
from foresum.model.plan import Plan
from foresum.model.shortcuts import PARTIALS
from foresum.model.snapshot import Answer, Run, ShardList
from foresum.model.units import has_shards, shards_in, units_of
from foresum.planner.inputs import Source
from foresum.sql import may_read_clock, prune
from foresum.sql.pruning.sliding import Window, inside, window_of
from foresum.synopses.access import Paths
from foresum.tables.summaries import rows_at

GROWTH = 4
MOST_BYTES = 4 << 20
"""Of all that one job keeps."""
MOST_UNMERGED_BYTES, MOST_ANSWER_BYTES = 4 * MOST_BYTES, MOST_BYTES // 64


class KeptRun(Struct, frozen=True):
    run: Run
    is_inside: bool
    """Whether all its chunks lay wholly inside the window."""


class Answered(Struct, frozen=True):
    chunks: ChunkSet
    """All that were counted."""
    answer: Answer


class Kept(Struct, frozen=True):
    key: bytes
    window: str
    runs: list[KeptRun]
    """Disjoint."""
    empty: ChunkSet
    """The chunks that were pruned, under that window."""
    asked: bytes = b""
    """A digest of all that `plan` was compiled from. Empty if that includes the clock."""
    plan: Plan | None = None
    answered: Answered | None = None
    stages: dict[str, bytes] = {}
    """A job that was cut up keeps only these: what each stage kept, by its number."""


class Partials(NamedTuple):
    """What a job takes from an earlier one, and how it is to keep its own runs."""

    key: bytes
    window: str
    runs: list[Run]
    empty: ChunkSet
    asked: bytes
    tranches: list[ChunkSet]
    """Of the chunks that are inside a window that slides."""
    answered: Answered | None
    """By the very same plan."""
    is_repeat: bool = False

    @property
    def chunks(self) -> ChunkSet:
        return ChunkSet().union(*(run.chunks for run in self.runs))


def read(data: bytes | None) -> Kept | None:
    """None if the job is to keep nothing. With no bytes, it has nothing to take."""
    if data is None:
        return None
    return decode(data, Kept) if data else Kept(b"", "", [], ChunkSet())


def plan_in(source: Source, kept: Kept | None) -> Plan | None:
    """The earlier job's, if compiling would give the same."""
    return kept.plan if kept and kept.asked and kept.asked == _asked(source) else None


def take(engine: Engine, source: Source, plan: Plan, kept: Kept | None) -> Partials | None:
    """`kept` need not be of the same query."""
    job, table = source.job, source.table
    if not (job.lineage and PARTIALS.applies_to(plan)):
        return None
    if kept and plan is kept.plan:
        window, key, text, answered = Window([], ""), kept.key, kept.window, kept.answered
    else:
        window, answered = window_of(engine, plan, table.layout), None
        key, text = _key(source, plan, window), window.text
    is_repeat = bool(kept and kept.key == key)
    kept = kept if kept and is_repeat else Kept(key, text, [], ChunkSet())
    is_same = kept.window == text
    is_sliding = bool(window.conditions) and (not is_same or may_read_clock(job.request.sql))
    tranches = _tranches(engine, source, plan, window) if is_sliding else []
    within = ChunkSet().union(*tranches)
    allowed = table.everything if is_same else within
    runs = [k.run for k in kept.runs if (is_same or k.is_inside) and k.run.chunks <= allowed]
    empty = kept.empty & table.everything if is_same else ChunkSet()
    return Partials(key, text, runs, empty, _asked(source), tranches, answered, is_repeat)


def sparing(
    source: Source, plan: Plan, paths: Paths, pruned: ChunkSet, taken: Partials | None
) -> Paths:
    """Lets the reads of shards spare rows, if they count all the chunks of a new query."""
    if plan.keys and not plan.limit and isinstance(source.job.request.headline, int):
        return paths  # the groups' sizes then choose the headline, even of a series
    path, count = paths.shards, len(source.table.chunks) - len(pruned)
    if path is None or path.read.totals or len(path.chunks) < count or (taken and taken.is_repeat):
        return paths
    return paths._replace(shards=path._replace(read=replace(path.read, may_spare=True)))


def pruned_among(engine: Engine, source: Source, plan: Plan, chunks: ChunkSet) -> ChunkSet:
    """At the cost of these few."""
    if not (chunks and plan.filter):
        return ChunkSet()
    table, ids = source.table, np.array(chunks.to_array())
    at = np.searchsorted(table.ids, ids)
    footers = rows_at(table.summaries, at)
    summaries = rows_at(source.synopsis.summaries, at) if source.synopsis else footers
    return ChunkSet(ids[prune(engine, plan, table.layout, summaries, footers)].tolist())


def keep(engine: Engine, recorder: "Recorder", empty: ChunkSet) -> bytes:
    """A job's runs, merged where they span the same tranches. Empty if they are too large."""
    plan, taken = recorder.plan, recorder.taken
    engine.use_time_zone(plan.time_zone)
    runs = _of_whole_chunks(engine, recorder)
    within, groups = ChunkSet().union(*taken.tranches), defaultdict(list)
    for run in runs:
        holding = tuple(
            n for n, tranche in enumerate(taken.tranches) if run.chunks.intersect(tranche)
        )
        groups[holding if run.chunks <= within else None].append(run)
    kept = [
        KeptRun(fold.merge(engine, plan, group) if len(group) > 1 else group[0], span is not None)
        for span, group in groups.items()
    ]
    data = encode(Kept(taken.key, taken.window, kept, empty, taken.asked, plan, recorder.answered))
    return data if len(data) <= MOST_BYTES else b""


def _of_whole_chunks(engine: Engine, recorder: "Recorder") -> list[Run]:
    """Shards' runs serve only all together. Counts that list no ids can take no more chunks."""
    runs, parts = list[Run](), list[Run]()
    for run in recorder.runs:
        if SPARED not in run.state.column_names:
            (parts if has_shards(run.chunks) else runs).append(run)
    shards = recorder.shards
    if shards and sum(len(shards_in(part.chunks)) for part in parts) == shards.total:
        whole = fold.merge(engine, recorder.plan, parts)
        runs.append(Run(whole.chunks - units_of(range(shards.total)) | shards.chunks, whole.state))
    return runs


def _asked(source: Source) -> bytes:
    job, table = source.job, source.table
    facts = job.request, job.lookups, job.lineage, table.name, table.layout, job.visible
    return b"" if may_read_clock(job.request.sql) else hashlib.sha256(encode(facts)).digest()


def _key(source: Source, plan: Plan, window: Window) -> bytes:
    job, layout = source.job, source.table.layout
    steps = [replace(step, filter=None) if n == 0 else step for n, step in enumerate(plan.steps)]
    plan = replace(plan, filter=window.rest, steps=tuple(steps))
    facts = plan, job.lookups, job.lineage, layout.columns, layout.stated, ANSWERS_EDITION
    return hashlib.sha256(encode(facts)).digest()


def _tranches(engine: Engine, source: Source, plan: Plan, window: Window) -> list[ChunkSet]:
    table, summaries = source.table, (source.synopsis or source.table).summaries
    is_inside, first = inside(engine, window, plan.time_zone, table.layout, summaries)
    ids = table.ids[is_inside][np.argsort(first[is_inside], kind="stable")]
    ends = [GROWTH**power for power in range(1, 16) if GROWTH**power < len(ids)]
    return [ChunkSet(part.tolist()) for part in np.split(ids, ends)]


class Recorder:
    """The runs that reach a job's planner, unmerged, for as long as they are few enough to keep."""

    def __init__(self, plan: Plan, taken: Partials) -> None:
        self.plan, self.taken = plan, taken
        self.runs: list[Run] = []
        self.answered: Answered | None = None
        self.shards: ShardList | None = None
        """What the shards' units in its runs stand for, if those may be kept."""
        self._size = 0
        self._is_plain = not (fold.thinnable(plan) or plan.is_cut or plan.having or plan.steps)

    def add(self, run: Run, is_finishing: bool) -> None:
        """While a job finishes, its runs may be thinned to what its own answer needs."""
        self._size += run.state.get_total_buffer_size()
        if self._size > MOST_UNMERGED_BYTES:
            self.runs.clear()
        elif self._is_plain or not is_finishing:
            self.runs.append(run)

    def add_answer(self, chunks: ChunkSet, answer: Answer) -> None:
        if not answer.pages and answer.cells.get_total_buffer_size() <= MOST_ANSWER_BYTES:
            self.answered = Answered(chunks, answer)
