"""One task of a fragment: its relations are put in place, its SQL runs, and its rows are routed."""

from collections.abc import Generator, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

import duckdb
import numpy as np
import numpy.typing as npt
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Batches, Engine
from foresum.exchange import bloom, routing
from foresum.exchange.encoding import schema_of, typed
from foresum.exchange.filtering import ScanFilter
from foresum.exchange.loops import Words
from foresum.exchange.reader import read_batches
from foresum.exchange.writer import PartitionWriter
from foresum.fold import Partition
from foresum.fold.paging import PAGE_BYTES, write_pages
from foresum.model.codec import decode, encode
from foresum.model.errors import QueryError
from foresum.model.messages.exchange import (
    OUTPUT_PREFIX,
    ByHash,
    ExchangeRead,
    KeyTest,
    Partitioner,
    RunFragment,
    ShardRows,
    Source,
    TaskOutput,
    ToAnswer,
    ToFilter,
    over,
)
from foresum.model.pieces import Parts, PiecesMissing
from foresum.model.sql.macros import SUM_PARTS, for_usual_doubles
from foresum.model.synopses.shards import SPREAD, Sharding
from foresum.model.synopses.slices import KeySlice
from foresum.model.table import Column
from foresum.pieces import Draft, LeasedPieces, LocalPiece
from foresum.scan.decode import Unsupported
from foresum.scan.source import ChunkSource
from foresum.unload.writing import write_files

BATCH_ROWS = 32_768
"""Their hashes and places stay in the CPU's cache."""
_ROUTE, _TEST = "_route_hash", "_test_hash"


class ShardStore(Protocol):
    """The shards that a worker holds."""

    def batches(self, reads: list[ShardRows]) -> list[Batches]:
        """Each has its read's columns and `_spread`. Reading one may raise `PiecesMissing`."""

    def rows_in(self, wanted: KeySlice, rows: pa.Table) -> pa.Table: ...

    def homes(self, sharding: Sharding, keys: pa.ChunkedArray) -> npt.NDArray[np.int64]:
        """Each key's shard, or -1 if the key is null or heavy."""


@dataclass(frozen=True)
class Workspace:
    """What a worker gives one task."""

    pieces: LeasedPieces
    """The job's pieces on this worker."""
    fetched: Mapping[tuple[str, str], LocalPiece]
    """By relation and id, the parts that were fetched of the sources that are not among those."""
    lookups: Mapping[str, pa.Table]
    source: ChunkSource
    buffer_bytes: int
    at_hand: Mapping[str, LeasedPieces] = field(default_factory=dict)
    """By holder, the job's pieces on other workers of this machine."""
    shards: ShardStore | None = None

    def parts_of(self, read: ExchangeRead) -> list[LocalPiece]:
        def opened(source: Source) -> LocalPiece:
            theirs = None if read.is_broadcast else self.at_hand.get(source.holder)
            return (theirs or self.pieces).open(source.id).select(Parts(read.first, read.end))

        return [self.fetched.get((read.relation, s.id)) or opened(s) for s in read.sources]


def run_fragment(engine: Engine, task: RunFragment, space: Workspace) -> TaskOutput | Partition:
    """Nothing is committed until every chunk has been found unchanged after its last row."""
    space.pieces.remove(task.releases)
    if isinstance(route := task.route, ToAnswer):
        task = _read_by_duckdb(task)
        if route.files:
            named = [Column(n, c.type) for n, c in zip(route.names, task.columns, strict=True)]
            with _query(engine, task, space, "*") as (sql, tables):
                return Partition(write_files(engine, sql, tables, named, route.files), [])
        select = ", ".join(f"#{n + 1} AS v{n}" for n in range(len(task.columns)))
        with closing(_rows(engine, task, space, select)) as rows:
            return _answer(rows, route, space.pieces)
    with suppress(PiecesMissing):
        return decode(space.pieces.open(task.id).piece.label, TaskOutput)
    try:  # The quickest way gives up on unusual values, and on files that are written unusually.
        sql = for_usual_doubles(task.sql) if SUM_PARTS[0] in task.sql else task.sql
        return _produce(engine, replace(task, sql=sql), route, space)
    except (QueryError, Unsupported) as error:
        is_unusual = sql != task.sql and isinstance(error.__cause__, duckdb.ConversionException)
        if not (is_unusual or isinstance(error, Unsupported)):
            raise
    return _produce(engine, _read_by_duckdb(task), route, space)


def _read_by_duckdb(task: RunFragment) -> RunFragment:
    tests = (each and replace(each, origin="") for each in (task.test, task.unmatched))
    return replace(task, test=next(tests), unmatched=next(tests))


def _produce(
    engine: Engine, task: RunFragment, route: Partitioner | ToFilter, space: Workspace
) -> TaskOutput:
    with space.pieces.draft() as draft:
        if isinstance(route, ToFilter):
            output = _build_filter(engine, task, route, space, draft)
        else:
            output = _partition(engine, task, route, space, draft)
        output = replace(output, hashing=routing.hashing_of(engine))
        return decode(draft.commit(task.id, encode(output)).label, TaskOutput)


def find_outputs(pieces: LeasedPieces) -> list[TaskOutput]:
    return [decode(p.label, TaskOutput) for p in pieces.list() if p.id.startswith(OUTPUT_PREFIX)]


def _partition(
    engine: Engine, task: RunFragment, route: Partitioner, space: Workspace, draft: Draft
) -> TaskOutput:
    select, width = typed(task.columns), len(task.columns)
    if hashed := routing.routing_sql(route, [column.name for column in task.columns]):
        select += f", {hashed} AS {_ROUTE}"
    if test := task.test:
        select += f", {routing.hash_sql(test.keys)} AS {_TEST}"
        words = _words(task, test, space)
    writer = PartitionWriter(task.id, route, draft, space.buffer_bytes)
    with closing(_rows(engine, task, space, select)) as batches:
        for batch in batches:
            rows = batch.filter(bloom.may_have(words, batch[_TEST].to_numpy())) if test else batch
            homes = None
            if isinstance(route, ByHash) and route.dealt and len(rows):
                assert space.shards
                homes = space.shards.homes(route.dealt[1], rows[route.dealt[0]])
            writer.add(rows.select(range(width)), rows[_ROUTE] if hashed else None, homes)
    return writer.close()


def _words(task: RunFragment, test: KeyTest, space: Workspace) -> Words:
    (piece,) = space.parts_of(next(r for r in task.reads if r.relation == test.relation))
    ((_, data),) = piece.parts()
    return np.frombuffer(data, np.uint64)


def _build_filter(
    engine: Engine, task: RunFragment, route: ToFilter, space: Workspace, draft: Draft
) -> TaskOutput:
    words = np.zeros(route.words, np.uint64)
    with closing(_rows(engine, task, space, routing.hash_sql(route.keys))) as batches:
        for rows in batches:
            bloom.add(words, rows[0].to_numpy())
    draft.append(0, words.data)
    offsets = np.array([0, words.nbytes], np.uint64).tobytes()
    return TaskOutput(task.id, route.words, int(words.sum()), offsets)


def _answer(batches: Iterable[pa.Table], route: ToAnswer, pieces: LeasedPieces) -> Partition:
    """Its digest has all of the rows, or else none."""
    pages, waiting, size = [], [], 0
    for rows in batches:
        waiting.append(rows)
        if (size := size + rows.nbytes) > PAGE_BYTES / 2:
            pages += write_pages(pa.concat_tables(waiting), pieces)
            waiting, size = [rows[:0]], 0
    rest = pa.concat_tables(waiting)
    if not pages and size <= route.inline_bytes:
        return Partition(rest, [])
    return Partition(pa.Table.from_batches([], rest.schema), pages + write_pages(rest, pieces))


def _rows(
    engine: Engine, task: RunFragment, space: Workspace, select: str
) -> Generator[pa.Table, None, None]:
    """What the select list makes of the task's rows, in at least one batch."""
    with _query(engine, task, space, select) as (sql, tables):
        yield from engine.stream(sql, BATCH_ROWS, **tables)


@contextmanager
def _query(
    engine: Engine, task: RunFragment, space: Workspace, select: str
) -> Iterator[tuple[str, dict[str, pa.Table | Batches]]]:
    tables: dict[str, pa.Table | Batches] = dict(space.lookups)
    relations, test = {}, task.unmatched or task.test
    keys = test and ScanFilter(engine, test, _words(task, test, space), test is task.unmatched)
    is_filtered = False
    for read in (each for each in task.reads if each.columns):  # a Bloom filter has none
        pieces, schema = space.parts_of(read), schema_of(engine, read.columns)
        name = f"{read.relation}_batches"
        tables[name] = Batches(schema, read.rows, partial(read_batches, pieces, schema))
        relations[read.relation] = f"SELECT {typed(read.columns)} FROM {name}"
    if task.shards:
        assert space.shards
        for held, batches in zip(task.shards, space.shards.batches(task.shards), strict=True):
            space.source.require_unchanged(held.files)
            if keys and len(task.shards) == 1 and (is_filtered := keys.applies_to(held.columns)):
                batches = keys.of_shards(batches)
            tables[name := f"{held.relation}_batches"] = batches
            relations[held.relation] = f"SELECT {typed(held.columns) or SPREAD} FROM {name}"
    with ExitStack() as stack:
        scan, sql, decoded = task.scan, task.sql, None
        columns = tuple(c for c in scan.layout.columns if c.name in scan.columns) if scan else ()
        if scan and keys and keys.applies_to(columns):
            is_filtered = bool(decoded := keys.of_files(space.source, scan))
        if task.unmatched and is_filtered:
            sql = sql.replace(f"WHERE NOT {task.unmatched.sql}", "")
        elif task.unmatched and keys:
            name = task.unmatched.relation
            stack.enter_context(engine.with_predicate(name, "UBIGINT", keys.predicate))
        if scan and decoded:
            tables[name := f"{scan.relation}_batches"] = decoded
            relations[scan.relation] = f"SELECT {typed(columns)} FROM {name}"
        elif scan:
            chunks = space.source.open(engine, scan.layout, scan.chunks, scan.columns)
            relations[scan.relation] = f"FROM {stack.enter_context(chunks).sql}"
            if scan.slice:
                assert space.shards
                every = engine.stream(relations[scan.relation], BATCH_ROWS)
                kept = [space.shards.rows_in(scan.slice, rows) for rows in every]
                tables[name := f"{scan.relation}_slice"] = pa.concat_tables(kept).combine_chunks()
                relations[scan.relation] = f"SELECT {typed(columns)} FROM {name}"
        with engine.keeping_join_order():
            yield over(relations, sql, select), tables
