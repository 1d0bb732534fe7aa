"""Answers to queries over several large tables, by a planner's steps in one process."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from foresum import fold, scan, tables
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.planner.composite import scripts
from foresum.scan.source import ChunkSource
from foresum.sql import table_names
from tests.compiler.runner import Runner
from tests.sql.messy import NOW


class Desk:
    """Each folder is a table that is too large to be a lookup, however few its rows."""

    def __init__(self, folders: dict[str, Path], lookups: dict[str, pa.Table], zone="UTC") -> None:
        self.zone = zone
        self.engine, self.folders, self.lookups = Engine(), folders, lookups
        self.tables = {n: tables.survey_here(self.engine, n, str(at)) for n, at in folders.items()}
        self.source = ChunkSource(next(iter(folders.values())))
        self.stages = 0
        """Of the last query."""

    def answer(self, sql: str, params=None) -> pa.Table:
        layouts = {n: self.tables[n].layout for n in table_names(sql) if n in self.tables}
        self.stages, self._is_eager = 0, False
        if len(layouts) == 1:
            try:
                plan = self._plan(sql, *layouts, self.lookups, params)
            except QueryError:
                pass
            else:
                cells = self._run(plan, self.lookups)
                return cells.rename_columns([output.name for output in plan.outputs])
        request = Request(sql, params=params, time_zone=self.zone)
        try:
            return self._in_stages(
                scripts.Question(request, NOW.timestamp(), layouts, self.lookups)
            )
        except QueryError as error:
            if not ((error.is_unsupported or self._is_eager) and layouts):
                raise
        self.stages, files = 0, {name: sorted(self.folders[name].iterdir()) for name in layouts}
        large = {name: list(map(pq.read_table, own)) for name, own in files.items()}
        return Runner(large, self.lookups).answer(sql, params=params, time_zone=self.zone)

    def _in_stages(self, question: scripts.Question) -> pa.Table:
        engine, results = self.engine, {}
        stage_plan = scripts.plan_stages(engine, question, results)
        self._is_eager = stage_plan.script.is_eager
        while due := [s for s in stage_plan.script.stages if s.name not in results]:
            lookups = self.lookups | results
            cells = self._run(self._plan(due[0].sql, due[0].table, lookups, is_stage=True), lookups)
            self.stages += 1
            if stage_plan.script.rest is None and len(due) == 1:
                return cells.rename_columns(stage_plan.names)
            results[due[0].name] = scripts.result_of(engine, due[0], cells)
            if not stage_plan.names or any(stage.needs for stage in due[1:]):
                stage_plan = scripts.plan_stages(engine, question, results)
        cells = scripts.exact_answer(engine, question, stage_plan, results).cells
        return cells.rename_columns(stage_plan.names)

    def _plan(self, sql, table, lookups, params=None, is_stage=False):
        layout, request = (
            self.tables[table].layout,
            Request(sql, params=params, time_zone=self.zone),
        )
        return compile_query(
            self.engine, request, table, layout, lookups, NOW.timestamp(), is_stage
        )

    def _run(self, plan, lookups) -> pa.Table:
        engine, table = self.engine, self.tables[plan.table]
        lookups, runs = {name: lookups[name] for name in plan.lookups}, []
        for batch in filter(None, (table.chunks[1:], table.chunks[:1])):
            raw = scan.scan(engine, plan, table.layout, list(batch), lookups, self.source)
            runs.append(fold.run_of(engine, plan, ChunkSet(c.id for c in batch), raw))
        return fold.finish(engine, plan, fold.merge(engine, plan, runs), Request(""), lookups).cells
