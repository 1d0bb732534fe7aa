"""A table in a folder, folded in several ways and compared with DuckDB's own answer."""

import math
from decimal import Decimal
from pathlib import Path

import pyarrow as pa

from foresum import fold, scan
from foresum.engine import Engine, literal
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.job import Request
from foresum.model.snapshot import Run
from foresum.model.tasks import Reduced
from foresum.scan.source import ChunkSource
from foresum.sql import compile_query
from foresum.tables import survey_here


class Rig:
    def __init__(self, folder: Path, chunks: list[str], **lookups: pa.Table) -> None:
        """Each of `chunks` is a query that gives one file of the table `events`."""
        self.engine, self.oracle, self.lookups = Engine(), Engine(), lookups
        for number, sql in enumerate(chunks):
            path = literal(str(folder / f"{number:03}.parquet"))
            self.oracle.execute(f"COPY ({sql}) TO {path} (ROW_GROUP_SIZE 4096)")
        files = literal(str(folder / "*.parquet"))
        self.oracle.execute(f"CREATE TABLE events AS FROM read_parquet({files})")
        self.table = survey_here(self.engine, "events", str(folder))
        self.source = ChunkSource(folder)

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

    def reduce(self, plan, runs, partitions=5):
        """The answer by way of partitions, and all its rows."""
        return self.reduce_pieces(
            plan, [fold.split(self.engine, plan, r, partitions) for r in runs]
        )

    def scan_split(self, plan, chunks):
        layout = self.table.layout
        return fold.scan_split(self.engine, plan, layout, chunks, self.lookups, self.source, 5)

    def reduce_pieces(self, plan, pieces):
        parts, pages = [], []
        for partition in zip(*pieces, strict=True):
            sent = decode(encode(partition), list[Run])
            digest, rows = fold.finish_partition(self.engine, plan, sent)
            parts.append(decode(encode(Reduced(digest, job="j", number=0)), Reduced))
            pages += [] if rows is None else [rows]
        answer = fold.finish_digests(self.engine, plan, parts, Request(""), self.lookups)
        return answer, pa.concat_tables([answer.cells, *pages])

    def gather(self, plan, pieces):
        runs = [Run(parts[0].chunks, fold.join([p.state for p in parts])) for parts in pieces]
        return decode(encode(fold.merge_partition(self.engine, plan, runs)), Run)

    def check(self, sql, **options):
        """The small, the large and the gathered path all give DuckDB's types and rows."""
        plan = self.plan(sql, **options)
        self.oracle.use_time_zone(plan.time_zone)
        want = self.oracle.query(sql, **self.lookups)
        is_ordered = bool(plan.order or plan.outer)
        assert_same(self.finish(plan, self.runs(plan)).cells, want, is_ordered)
        first, rest = self.table.chunks[:3], self.table.chunks[3:]
        pieces = [
            fold.split(self.engine, plan, self.run(plan, first), 5),
            self.scan_split(plan, rest),
        ]
        assert_same(self.reduce_pieces(plan, pieces)[1], want, is_ordered)
        for held in pieces, [self.scan_split(plan, self.table.chunks)]:
            assert_same(self.finish(plan, [self.gather(plan, held)]).cells, want, is_ordered)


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
