"""A small table with rollups of one's own choosing, and its queries answered by both paths."""

import pyarrow as pa
from msgspec.structs import replace

from foresum import fold, scan
from foresum.compiler import compile_query
from foresum.engine import quote
from foresum.model.job import Request
from foresum.model.synopses.rollup import WHOLE, Measure, Rollup
from foresum.scan.source import ChunkSource
from foresum.synopses import kinds
from foresum.synopses.access import access_paths
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.rollups import reading
from foresum.synopses.rollups.survey import Survey
from foresum.synopses.samples import Sizes
from tests.samples.lab import Lab

ROWS = 3000
COLUMNS = f"""
    TIMESTAMP '2026-10-22 21:10' + to_seconds(n * 9) AS ts,
    if(n % 50 = 0 AND n > {5 * ROWS}, NULL, timezone('UTC', ts)) AS zoned,
    epoch_ms(ts) AS millis,
    nullif(hash(8 * n + 1) % 40, 0)::INTEGER AS shop,
    ['red', 'green', 'it''s', NULL][(1 + hash(8 * n + 2) % 4)::INT] AS colour,
    hash(8 * n + 3) % 3 = 0 AS paid,
    ((hash(8 * n + 4) % 4) / 4)::DECIMAL(4, 2) AS discount,
    if(paid, (hash(8 * n + 5) >> 2)::BIGINT, NULL) AS micros,
    ((hash(8 * n + 6) % 99999) / 100 - 200)::DECIMAL(12, 2) AS price,
    CASE n WHEN 77 THEN 'inf'::DOUBLE WHEN 9001 THEN 'nan'::DOUBLE
        ELSE (hash(8 * n + 7) % 2001 / 7 - 140)
            * pow(10, hash(8 * n + 8) % 40 - 20.0) END AS score"""
SHOPS = pa.table({"shop": [1, 2, 2, 3, None], "town": ["Ayr", "Bath", "Cork", "Ayr", "Nowhere"]})
MEASURES = [
    *(Measure(f, f't."{c}"') for c in ("micros", "price", "score") for f in ("avg", "min", "max")),
    Measure("min", 't."ts"'),
    Measure("avg", '(t."price" * t."shop")'),
    Measure("count", "1", '(t."score" > 0)'),
]


class Rig(Lab):
    def __init__(self, folder, monkeypatch, chunks=12, rows=ROWS):
        super().__init__(folder)
        self.source, self._monkeypatch, self.synopsis = ChunkSource(self.data), monkeypatch, None
        self.fill(chunks, COLUMNS, rows)

    def rollup(self, keys, bucketed="", width=WHOLE, measures=MEASURES):
        columns = {column.name: column for column in self.table.layout.columns}
        survey = Survey(self.engine, self.source, self.table.layout, self.table.chunks[:1], [])
        return Rollup(
            tuple(columns[name] for name in keys.split()),
            tuple(columns[name] for name in ("ts", "zoned", "millis")),
            bucketed,
            width,
            tuple(survey.measures([measure])[measure][0] for measure in measures),
        )

    def store_rollups(self, *rollups, budget=100.0):
        kind = kinds.KINDS[Rollup]._replace(
            budget=lambda _: budget, choose=lambda *_: list(rollups)
        )
        self._monkeypatch.setitem(kinds.KINDS, Rollup, kind)
        return self.update(review=True)

    def update(self, **wanted):
        self.engine.use_time_zone("UTC")
        self.synopsis = build_here(
            *(self.engine, self.source, self.survey(), 1, self.store),
            Sizes(view_rows=2000),
            self.synopsis,
            Wanted(1, **wanted),
        )
        return self.synopsis

    def paths(self, sql, zone="UTC"):
        table, lookups = self.table, {"shops": SHOPS} if "shops" in sql else {}
        self.engine.use_time_zone("UTC")
        request = Request(sql, time_zone=zone)
        plan = compile_query(self.engine, request, "t", table.layout, lookups, 1.793e9)
        self.engine.use_time_zone(zone)
        return (
            plan,
            lookups,
            access_paths(self.engine, plan, table, self.synopsis, table.everything),
        )

    def check(self, sql, zone="UTC"):
        """The chunks that rollups served, once their answer has matched a scan's, bit for bit."""
        engine, table = self.engine, self.table
        plan, lookups, paths = self.paths(sql, zone)

        def scanned(ids):
            chunks = [table.by_id[chunk] for chunk in ids]
            raw = scan.scan(engine, plan, table.layout, chunks, lookups, self.source)
            return fold.run_of(engine, plan, ids, raw)

        runs = [scanned(rest)] if (rest := table.everything - paths.rolled) else []
        for task in paths.reads:
            loan = self.store.lend(task.packs, reading.columns_of(plan, task))
            runs += [
                reading.read(engine, plan, replace(task, packs=[p]), loan, lookups)
                for p in task.packs
            ]
            self.store.take_back(loan.fresh)
        answers = [
            fold.finish(engine, plan, run, Request(sql), lookups).cells
            for run in (fold.merge(engine, plan, runs), scanned(table.everything))
        ]
        assert answers[0].schema == answers[1].schema
        assert _rows(engine, answers[0]) == _rows(engine, answers[1]), sql
        return set(paths.rolled)


def _rows(engine, cells):
    texts = ", ".join(f"{quote(name)}::VARCHAR" for name in cells.column_names)
    return engine.query(f"SELECT [{texts}] FROM cells ORDER BY 1", cells=cells)[0].to_pylist()
