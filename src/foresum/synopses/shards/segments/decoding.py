"""The rows of segments that pass a filter's tests, as Arrow tables."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import chain
from pathlib import Path

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.synopses.shards import SPREAD, Facts
from foresum.model.table import Column
from foresum.native import address_of
from foresum.scan.decode import arrow_type
from foresum.scan.decode.arrow import values_to_arrow
from foresum.scan.kernel.formulas import Formula
from foresum.synopses.shards.segments import dictionaries, lowering
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.assembly import Assembly, Meter, Source
from foresum.synopses.shards.segments.conditions import CHUNKS
from foresum.synopses.shards.segments.file import Segment
from foresum.synopses.shards.segments.shelf import Shelf
from foresum.synopses.shards.segments.writing import write

PIECE_ROWS, TABLE_CELLS = 2**16, 2**22
_TEXTS = pa.dictionary(pa.int32(), pa.string())


def read(
    engine: Engine, path: Path, columns: Sequence[Column], chunks: ChunkSet | None = None
) -> pa.Table:
    """Gives a segment's rows, or those of some chunks, as `write` takes them.

    Raises `Damaged`, or `Lacking` if it was made without one of the columns.
    """
    shelf, segment = Shelf(engine, path.parent, ""), Segment(path)
    shelf.shard(0).add("", segment)
    named, footer = {column.name: column for column in (*columns, CHUNKS)}, segment.footer
    kept = footer.chunks if chunks is None else chunks
    source = Source(shelf, [shelf.shard(0).select(("",))], kept, named, Meter())
    key = Column(footer.key, footer.columns[footer.key].kind) if footer.key else None
    return _Decoder(source, (), key, is_for_writing=True).rows_of(0, 0)


def merge(
    engine: Engine,
    path: Path,
    sources: Sequence[Path],
    chunks: ChunkSet,
    columns: Sequence[Column],
    key: str | None,
    sort_by: Mapping[str, float],
    ranged: Collection[str] = (),
) -> Facts:
    """Writes one segment with the rows that some segments of its shard have of these chunks."""
    rows = pa.concat_tables(read(engine, source, columns, chunks) for source in sources)
    held = ChunkSet().union(ChunkSet(), *(Segment(source).footer.chunks for source in sources))
    return write(path, rows, chunks & held, columns, key, sort_by, ranged)


def tables(source: Source, conditions: Iterable[Formula]) -> Iterator[pa.Table]:
    """Gives at least one table, with every row that meets the conditions, and perhaps others."""
    decoder, parts, rows, is_first = _Decoder(source, conditions), [], 0, True
    for number, selection in enumerate(source.selections):
        for place in selection.segments:
            if len(part := decoder.rows_of(number, place)):
                parts.append(part)
                rows += len(part)
            if rows * max(len(source.columns), 4) > TABLE_CELLS:
                yield pa.concat_tables(parts)
                parts, rows, is_first = [], 0, False
    if parts or is_first:
        yield pa.concat_tables(parts) if parts else decoder.blank


def marked(
    source: Source, conditions: Iterable[Formula], key: Column | None
) -> Iterator[pa.RecordBatch]:
    """Gives the same rows as `tables`, with texts as dictionaries, and `_spread` after the rest."""
    decoder = _Decoder(source, conditions, key, is_for_writing=True)
    for number, selection in enumerate(source.selections):
        for place in selection.segments:
            yield from decoder.rows_of(number, place).combine_chunks().to_batches()


def marked_schema(source: Source) -> pa.Schema:
    return _Decoder(source, (), is_for_writing=True).blank.schema


class _Decoder:
    def __init__(
        self,
        source: Source,
        conditions: Iterable[Formula],
        key: Column | None = None,
        is_for_writing: bool = False,
    ) -> None:
        """The last column is `_spread`, which is true throughout if no `key` is given."""
        self._source, self._code = source, Assembly(source)
        code, engine, fields = self._code, source.shelf.engine, []
        for condition in filter(code.matches_key, code.add_tests(conditions)):
            if all(arg.kind in ("Column", "Constant") for arg in condition.args):  # it cannot fail
                code.narrow(lowering.lower(code, condition))
        registers = []
        for name, column in source.columns.items():
            is_text = column.type == "VARCHAR"
            kind = arrow_type(engine, column.type or "UINTEGER")
            fields.append((name, _TEXTS if is_text and is_for_writing else kind))
            registers.append(code.load(column, m.AS_CODE if is_text else m.AS_VALUE))
        if is_for_writing or not registers:
            fields.append((SPREAD, pa.bool_()))
            registers.append(code.load(key, m.AS_CODE) if key else code.constant(0))
        self._values = np.empty((len(registers), PIECE_ROWS), np.int64)
        self._valid = np.empty((len(registers), PIECE_ROWS), np.bool_)
        for place, value in enumerate(registers):
            x, y = address_of(self._values[place]), address_of(self._valid[place])
            code.emit(m.EMIT, value, x=x, y=y, z=place == len(registers) - 1)
        code.seal()
        self.blank = pa.Table.from_batches([], pa.schema(fields))

    def rows_of(self, number: int, place: int) -> pa.Table:
        """Gives those of the segment at that place in that one of the selections."""
        state, selection = self._code.state, self._source.selections[number]
        segment, pieces = selection.shard.open[place].segment, []
        self._dictionaries: dict[str, pa.Array] = {}
        state[m.EMITTED], state[m.EMIT_ROOM] = 0, PIECE_ROWS
        for _ in chain(self._code.run(selection, place), [m.DONE]):
            if state[m.EMITTED]:
                pieces.append(self._piece(segment, state[m.EMITTED]))
            state[m.EMITTED] = 0
        return pa.Table.from_batches(pieces) if pieces else self.blank

    def _piece(self, segment: Segment, count: int) -> pa.RecordBatch:
        arrays, schema = [], self.blank.schema
        for place, field in enumerate(schema):
            values, is_null = self._values[place, :count], ~self._valid[place, :count]
            nulls = is_null if is_null.any() else None
            if place == len(self._source.columns):
                is_spread = np.zeros(max(segment.footer.heavy, default=0) + 2, np.bool_)
                is_spread[[0, *segment.footer.heavy]] = True
                bits = np.packbits(is_spread.take(values, mode="clip"), bitorder="little")
                arrays.append(pa.Array.from_buffers(field.type, count, [None, pa.py_buffer(bits)]))
            elif field.type in (_TEXTS, pa.string()):
                if field.name not in self._dictionaries:
                    texts = dictionaries.read(segment, segment.footer.columns[field.name]).entries
                    self._dictionaries[field.name] = texts.cast(pa.string())
                codes = pa.array(values.astype(np.int32) - 1, mask=nulls)
                coded = pa.DictionaryArray.from_arrays(codes, self._dictionaries[field.name])
                arrays.append(coded if field.type == _TEXTS else coded.dictionary_decode())
            else:
                texts = self._source.shelf.texts
                arrays.append(values_to_arrow(values.copy(), nulls, field.type, texts))
        return pa.RecordBatch.from_arrays(arrays, schema=schema)
