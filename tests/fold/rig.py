"""A table in a folder, folded in several ways and compared with DuckDB's own answer."""

import math
from decimal import Decimal
from itertools import pairwise
from pathlib import Path

import pyarrow as pa
from msgspec.structs import replace

from foresum import fold, scan
from foresum.compiler import compile_query
from foresum.engine import Engine, literal
from foresum.model.codec import ChunkSet, decode, encode, table_from_bytes
from foresum.model.job import Request
from foresum.model.messages.tasks import Gather, Reduce, Reduced
from foresum.model.snapshot import Page, Run
from foresum.model.table import ReaderOptions
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

PARTITIONS = 512


class Rig:
    def __init__(self, folder: Path, chunks: list[str], **lookups: pa.Table) -> None:
        """Each of `chunks` is a query that gives one file of the table `events`."""
        self.engine, self.oracle, self.lookups = Engine(), Engine(), lookups
        for number, sql in enumerate(chunks):
            path = literal(str(folder / f"{number:03}.parquet"))
            self.oracle.execute(f"COPY ({sql}) TO {path} (ROW_GROUP_SIZE 4096)")
        files = literal(str(folder / "*.parquet"))
        self.oracle.execute(f"CREATE TABLE events AS FROM read_parquet({files})")
        reader = ReaderOptions(accept_duplicates=True)
        self.table = survey_here(self.engine, "events", str(folder), reader=reader)
        self.source = ChunkSource(folder)
        self.spill, self.memory = folder.with_name(f"{folder.name}-spill"), 64 << 20

    def plan(self, sql, **options):
        request = Request(sql, **options)
        return compile_query(self.engine, request, "events", self.table.layout, self.lookups, 0.0)

    def run(self, plan, chunks):
        raw = scan.scan(self.engine, plan, self.table.layout, chunks, self.lookups, self.source)
        return self.sent(plan, chunks, raw)

    def sent(self, plan, chunks, raw):
        run = fold.run_of(self.engine, plan, ChunkSet(chunk.id for chunk in chunks), raw)
        return decode(encode(run), Run)

    def runs(self, plan, batch=1):
        chunks = self.table.chunks
        return [self.run(plan, chunks[i : i + batch]) for i in range(0, len(chunks), batch)]

    def finish(self, plan, runs, **options):
        run = fold.merge(self.engine, plan, [fold.empty(self.engine, plan), *runs])
        return fold.finish(self.engine, plan, run, Request("", **options), self.lookups)

    def shuffle(self, plan):
        spill = fold.Spill(self.spill, "job/1", self.memory)
        return fold.Shuffle(self.engine, plan, spill, PARTITIONS, "w")

    def scan_held(self, plan, chunks):
        return self.shuffle(plan).scan(self.table.layout, chunks, self.lookups, self.source, -1)

    def extents(self, held, *bounds):
        spill = fold.Spill(self.spill, "job/1")
        return [fold.Extent(str(spill.open(run.id).path), *bounds) for run in held]

    def reduce(self, plan, runs, tasks=4, inline_rows=10**6):
        """The answer by way of partitions, and all its rows. The first run is not held."""
        held = [self.shuffle(plan).hold(run) for run in runs[1:]]
        inline = fold.split(self.engine, plan, runs[0], PARTITIONS)
        return self.reduce_held(plan, held, tasks, inline_rows, inline)

    def reduce_held(self, plan, held, tasks=4, inline_rows=10**6, inline=(), kept=None):
        marks = []
        for place, stage in enumerate(stages := fold.stages_of(plan)):
            step = fold.step_at(stages, place)
            bounds = [
                (first, first + PARTITIONS // tasks)
                for first in range(0, PARTITIONS, PARTITIONS // tasks)
            ]
            if stage == "answer":
                bounds = [(0, PARTITIONS, *ends) for ends in pairwise([None, *marks[5::20], None])]
            parts = []
            for first, end, *ends in bounds:
                own = fold.select(inline, first, end)
                task = Reduce(first, held, end - first, stage, own, inline_rows, step=step)
                task = replace(task, brackets=kept or {})
                parts.append(self.perform(plan, task, self.extents(held, first, end, *ends)))
            if all(part.digest is not None for part in parts):
                break
            held, inline, kept = [part.held for part in parts], (), None
            marks = sorted(mark for part in parts for mark in part.marks)
        self.parts = parts
        answer = fold.finish_digests(self.engine, plan, parts, Request(""), self.lookups, step)
        pages = [table_from_bytes(Path(page.blob).read_bytes()) for page in answer.pages]
        return answer, pa.concat_tables([answer.cells, *pages])

    def perform(self, plan, task, inputs):
        made = self.shuffle(plan).reduce(decode(encode(task), Reduce), inputs, self.lookups)
        pages = [Page(str(path), rows) for path, rows in made.pages]
        outcome = Reduced(**made._asdict() | {"pages": pages}, job="j", number=0)
        return decode(encode(outcome), Reduced)

    def gather(self, plan, held, inline_rows=10**9, brackets=None):
        task = Gather(held, 0, PARTITIONS, inline_rows, brackets or {})
        return self.shuffle(plan).gather(decode(encode(task), Gather), self.extents(held))

    def thin(self, plan, held):
        sketches = [self.shuffle(plan).sketch(self.extents([run]), 2000) for run in held]
        brackets = fold.find_brackets(self.engine, plan, sketches, [])
        return [self.gather(plan, [run], -1, brackets) for run in held]

    def check(self, sql, **options):
        """Every path gives DuckDB's types and rows: small, reduced, thinned and gathered."""
        plan = self.plan(sql, **options)
        self.oracle.use_time_zone(plan.time_zone)
        want = self.oracle.query(sql, **self.lookups)
        is_ordered = bool(plan.order or plan.outer or (plan.steps and plan.steps[-1].order))
        assert_same(self.finish(plan, self.runs(plan)).cells, want, is_ordered)
        first, rest = self.table.chunks[:3], self.table.chunks[3:]
        run = self.run(plan, first)
        held = [self.shuffle(plan).hold(run), self.scan_held(plan, rest)]
        inline = fold.split(self.engine, plan, run, PARTITIONS)
        assert_same(self.reduce_held(plan, held[1:], inline=inline)[1], want, is_ordered)
        thinned = self.thin(plan, held) if fold.thinnable(plan) else held
        assert_same(self.reduce_held(plan, thinned, 2, inline_rows=-1)[1], want, is_ordered)
        for runs in held, [self.scan_held(plan, self.table.chunks)]:
            if isinstance(merged := self.gather(plan, runs), Run):
                assert_same(self.finish(plan, [merged]).cells, want, is_ordered)
            else:
                assert_same(self.reduce_held(plan, [merged])[1], want, is_ordered)


def assert_same(got, want, is_ordered=True):
    assert got.schema.types == want.schema.types
    assert len(got) == len(want)
    pairs = zip(_rows(got, is_ordered), _rows(want, is_ordered), strict=True)
    for ours, theirs in pairs:
        assert all(map(_is_near, ours, theirs)), (ours, theirs)


def _rows(table, is_ordered):
    rows = list(zip(*(column.to_pylist() for column in table.columns), strict=True))
    return rows if is_ordered else sorted(rows, key=lambda row: list(map(_label, row)))


def _label(value):
    return f"{value + 0:.6g}" if isinstance(value, float | Decimal) else repr(value)


def _is_near(a, b):
    if isinstance(a, float) and isinstance(b, float):
        return math.isclose(a, b, rel_tol=1e-11) or (math.isnan(a) and math.isnan(b))
    return a == b
