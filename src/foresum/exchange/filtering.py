"""Testing a scan's keys against a Bloom filter, before DuckDB sees the rows.

DuckDB takes 80 ns to hand over a row that is then dropped, and as long to call the filter itself.
Our own decoder reads the key, tests it, and makes Arrow only of the rows that are kept.
"""

from collections.abc import Callable, Iterator

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.engine import Batches, Engine
from foresum.exchange import bloom
from foresum.exchange.loops import Words
from foresum.model.messages.exchange import ChunkRead, KeyTest
from foresum.model.table import Column
from foresum.scan import decode
from foresum.scan.source import ChunkSource

MOST_TEXTS = 30_000
"""DuckDB is quicker for a batch that has more new texts than this."""

_TEXTS = pa.dictionary(pa.int32(), pa.string())


class ScanFilter:
    def __init__(self, engine: Engine, test: KeyTest, words: Words, keeps_failing: bool) -> None:
        self._engine, self._key, self._words = engine, test.origin, words
        self._keeps_failing = keeps_failing

    def applies_to(self, columns: tuple[Column, ...]) -> bool:
        is_stored = any(Column(self._key, type) in columns for type in ("BIGINT", "INTEGER"))
        return is_stored and bloom.agrees_with(self._engine)

    @property
    def predicate(self) -> Callable[[pa.ChunkedArray], pa.Array]:
        """The test of DuckDB's own hashes, for a scan to which it does not apply."""
        return lambda hashes: pa.array(bloom.may_have(self._words, hashes.to_numpy()))

    def of_shards(self, batches: Batches) -> Batches:
        def read() -> Iterator[pa.RecordBatch]:
            return (batch.filter(self._keeps(batch[self._key])) for batch in batches.obj())

        return Batches(pa.schema(batches), batches.rows(), read)

    def of_files(self, source: ChunkSource, scan: ChunkRead) -> Batches | None:
        """None if the files are not for our decoder. Reading may raise `decode.Unsupported` too."""
        layout, chunks, names = scan.layout, scan.chunks, scan.columns
        if scan.slice or not all(decode.can_read(layout, chunk, names) for chunk in chunks):
            return None
        schema = pa.schema(
            (c.name, _TEXTS if c.type == "VARCHAR" else decode.arrow_type(self._engine, c.type))
            for c in layout.columns
            if c.name in names
        )

        def read() -> Iterator[pa.RecordBatch]:
            for chunk in chunks:
                with decode.open_chunk(
                    source,
                    layout,
                    chunk,
                    names,
                    texts := decode.Texts(MOST_TEXTS),
                    checks_first=True,
                ) as file:
                    yield from (self._kept(file, each, schema, texts) for each in file.batches())

        return Batches(schema, sum(chunk.size for chunk in chunks) // 8, read)

    def _kept(
        self, file: decode.ParquetChunk, groups: list[int], schema: pa.Schema, texts: decode.Texts
    ) -> pa.RecordBatch:
        keys, arrays = file.read(self._key, groups), []
        rows = np.flatnonzero(self._keeps(decode.to_arrow(keys, pa.int64(), texts))).astype("u4")
        for field in schema:
            vector = (keys if field.name == self._key else file.read(field.name, groups)).take(rows)
            if field.type == _TEXTS:
                nulls = vector.codes == 0 if vector.has_nulls else None
                codes = pa.array(vector.codes.view(np.int32) - 1, mask=nulls)
                entries = texts.array().take(vector.values[1:]).cast(pa.string())
                arrays.append(pa.DictionaryArray.from_arrays(codes, entries))
            else:
                arrays.append(decode.to_arrow(vector, field.type, texts))
        return pa.RecordBatch.from_arrays(arrays, schema=schema)

    def _keeps(self, keys: pa.Array) -> npt.NDArray[np.bool_]:
        return bloom.may_have(self._words, bloom.hashes_of(keys)) ^ self._keeps_failing
