"""Answers to queries over a folder of files, by our passes in one process, with no cluster."""

from pathlib import Path

import pyarrow as pa

from foresum import fold, scan, tables
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.sql.parameters import portable
from foresum.scan.source import ChunkSource
from foresum.sql import prune
from foresum.synopses.samples.summary import summarise
from tests.sql.messy import LOOKUPS, NOW, Oracle, difference


class Bench:
    """The Parquet files in a folder, as one table."""

    def __init__(self, folder: Path, name: str = "events") -> None:
        self.name, self.engine, self.source = name, Engine(), ChunkSource(folder)
        self.table = tables.survey_here(self.engine, name, str(folder))
        self.layout = self.table.layout
        self.summaries = pa.concat_tables(
            summarise(self.engine, self.source, self.layout, chunk) for chunk in self.table.chunks
        )
        self.truth = Oracle(folder, name).answer

    def plan(self, sql: str, params=None, **options) -> Plan:
        request = Request(sql, params=portable(params), **options)
        return compile_query(self.engine, request, self.name, self.layout, LOOKUPS, NOW.timestamp())

    def answer(self, sql: str, **options) -> pa.Table:
        """By pruning, scanning in batches of one and of several, folding and finishing."""
        engine, plan = self.engine, self.plan(sql, **options)
        lookups = {name: LOOKUPS[name] for name in plan.lookups}
        pruned = prune(engine, plan, self.layout, self.summaries)
        chunks = [chunk for chunk, out in zip(self.table.chunks, pruned, strict=True) if not out]
        runs = []
        for batch in filter(None, (chunks[::2], chunks[1:2], chunks[3::2])):
            raw = scan.scan(engine, plan, self.layout, batch, lookups, self.source)
            runs.append(fold.run_of(engine, plan, ChunkSet(c.id for c in batch), raw))
        answer = fold.finish(engine, plan, fold.merge(engine, plan, runs), Request(sql), lookups)
        return answer.cells.rename_columns([output.name for output in plan.outputs])

    def check(self, sql: str, is_ordered=False, time_zone: str = "UTC", params=None) -> None:
        found = self.answer(sql, time_zone=time_zone, params=params)
        assert not difference(found, self.truth(sql, time_zone, params), is_ordered), sql
