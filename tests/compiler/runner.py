"""A reference runner of graphs of fragments, in one process.

It takes, at random, every liberty that `model.fragments` allows a scheduler: it shares chunks and
partitions among tasks in any way, shuffles each input, spreads nulls, applies key filters, splits
and thins inputs, and skips partial aggregations. So an answer that changes with its seed shows a
broken promise.
"""

import random
import zlib
from bisect import bisect_right

import pyarrow as pa

from foresum.compiler import lookup_facts, plan_query
from foresum.engine import Engine
from foresum.model.fragments import Fragment, FragmentGraph, Input, TableRead
from foresum.model.job import Request
from foresum.model.sql.parameters import portable
from tests.sql.messy import NOW


class Runner:
    """`large` has each large table's chunks, of which there is one at least."""

    def __init__(self, large: dict[str, list[pa.Table]], lookups: dict[str, pa.Table]) -> None:
        self.large, self.lookups, self.engine = large, lookups, Engine()
        self.engine.execute("SET asof_loop_join_threshold = 0")
        self.facts = {name: lookup_facts(rows) for name, rows in lookups.items()}
        for name, chunks in large.items():
            self.facts[name] = lookup_facts(pa.concat_tables(chunks))._replace(is_large=True)

    def plan(self, sql: str, small_bytes=0, params=None, **options) -> FragmentGraph:
        request = Request(sql, params=portable(params), **options)
        return plan_query(request, self.facts, NOW.timestamp(), small_bytes)

    def answer(self, sql: str, partitions=3, seed=0, **options) -> pa.Table:
        return self.run(self.plan(sql, **options), partitions, seed)

    def run(self, graph: FragmentGraph, partitions: int, seed: int) -> pa.Table:
        self.engine.use_time_zone(graph.time_zone)
        run = _Run(self, graph, partitions, random.Random(seed))
        for fragment in graph.fragments:
            made = [run.made(fragment, relations) for relations in run.tasks(fragment)]
            run.outputs.append(pa.concat_tables(made))
        return run.outputs[-1].rename_columns([column.name for column in graph.columns])


class _Run:
    def __init__(self, runner: Runner, graph: FragmentGraph, partitions: int, rng) -> None:
        self.runner, self.graph, self.partitions, self.rng = runner, graph, partitions, rng
        self.salt = rng.getrandbits(32)
        self.outputs: list[pa.Table] = []

    def made(self, fragment: Fragment, relations: dict[str, pa.Table]) -> pa.Table:
        query = self.runner.engine.query
        thinnable = (each for each in fragment.inputs if each.thinning and self.rng.random() < 0.3)
        for each in sorted(thinnable, key=lambda each: not each.thinning.is_alone):
            name, way, rows = each.relation, each.thinning, relations[each.relation]
            others = {} if way.is_alone else relations
            shares = rows[: len(rows) // 2], rows[len(rows) // 2 :]
            thinned = pa.concat_tables(query(way.sql, **others | {name: x}) for x in shares)
            assert thinned.column_names == [column.name for column in way.columns]
            relations = relations | {name: thinned}
            if way.then_sql:
                return query(way.then_sql, **relations)
        sql = self.rng.choice((fragment.sql, fragment.passing_sql or fragment.sql))
        return query(sql, **relations)

    def tasks(self, fragment: Fragment) -> list[dict[str, pa.Table]]:
        """The relations of each task."""
        common = {r.relation: _columns(self.runner.lookups[r.table], r) for r in fragment.lookups}
        whole = {each.relation: self.rows(each) for each in fragment.inputs if each.is_whole}
        if fragment.scan and fragment.scan.is_by_place:
            whole = {name: self.shuffled(rows) for name, rows in whole.items()}
            return [common | whole | share for share in self.scans(fragment.scan)]
        if fragment.scan:
            shares = self.scans(fragment.scan)
        else:
            shares = self.shares(fragment) if fragment.is_partitioned else [{}]
        return [common | {n: self.shuffled(t) for n, t in (whole | s).items()} for s in shares]

    def scans(self, read: TableRead) -> list[dict[str, pa.Table]]:
        chunks = [_columns(chunk, read) for chunk in self.runner.large[read.table]]
        for number, rows in enumerate(chunks if read.is_by_place else ()):
            chunks[number] = rows.append_column("_chunk", pa.array([number] * len(rows), "uint32"))
        self.rng.shuffle(chunks)
        count = min(self.partitions, len(chunks))
        shares = [pa.concat_tables(chunks[i::count]) for i in range(count)]
        if read.filter and self.rng.random() < 0.5:
            test = f"SELECT {read.filter} FROM t"
            shares = [rows.filter(self.runner.engine.query(test, t=rows)[0]) for rows in shares]
        return [{read.relation: rows} for rows in shares]

    def shares(self, fragment: Fragment) -> list[dict[str, pa.Table]]:
        inputs = [each for each in fragment.inputs if not each.is_whole]
        parts = {each.relation: self.partitioned(each) for each in inputs}
        tasks = [{name: own[i] for name, own in parts.items()} for i in range(self.partitions)]
        if (free := [each for each in inputs if each.may_split]) and self.rng.random() < 0.5:
            name, task = self.rng.choice(free).relation, tasks.pop()
            if self.rng.random() < 0.5:  # The others are broadcast.
                tasks, task = [], {name: pa.concat_tables(own) for name, own in parts.items()}
            rows = self.shuffled(task[name])
            tasks += [
                task | {name: half} for half in (rows[: len(rows) // 2], rows[len(rows) // 2 :])
            ]
        return [task for task in tasks if any(map(len, task.values()))] or tasks[:1]

    def rows(self, source: Input) -> pa.Table:
        rows = self.sent_by(source.fragments)
        if (only := self.graph.fragments[source.fragments[0]].output.filter) is None:
            return rows
        theirs = set(_keys(self.sent_by(only.fragments), only.their_keys))
        is_kept = [key in theirs or self.rng.random() < 0.2 for key in _keys(rows, only.keys)]
        return rows.filter(pa.array(is_kept, pa.bool_()))

    def sent_by(self, fragments) -> pa.Table:
        return pa.concat_tables(self.outputs[i] for i in fragments)

    def partitioned(self, source: Input) -> list[pa.Table]:
        rows, count = self.rows(source), self.partitions
        output = self.graph.fragments[source.fragments[0]].output
        keys = _keys(rows, output.keys)
        if output.kind == "range":
            cuts = sorted(self.rng.choices(keys, k=count - 1)) if keys else []
            places = [bisect_right(cuts, key) for key in keys]
        else:
            assert output.kind == "hash"
            types = [rows[name].type for name in output.keys]
            places = [
                self.rng.randrange(count)
                if output.spreads_nulls and None in key
                else zlib.crc32(f"{key}{types}".encode(), self.salt) % 1009 % count
                for key in keys
            ]
        masks = (pa.array([place == i for place in places], pa.bool_()) for i in range(count))
        return list(map(rows.filter, masks))

    def shuffled(self, rows: pa.Table) -> pa.Table:
        return rows.take(pa.array(self.rng.sample(range(len(rows)), len(rows)), pa.int64()))


def _columns(rows: pa.Table, read: TableRead) -> pa.Table:
    return rows.select([column.name for column in read.columns] or [0])


def _keys(rows: pa.Table, names) -> list[tuple]:
    def plain(values: pa.ChunkedArray) -> list:
        is_time = pa.types.is_temporal(values.type)
        return (values.cast(f"int{values.type.bit_width}") if is_time else values).to_pylist()

    return list(zip(*(plain(rows[name]) for name in names), strict=True))
