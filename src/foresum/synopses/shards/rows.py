"""A worker's shards as the input of a fragment's task."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Batches, Engine
from foresum.model.messages.exchange import ShardRows
from foresum.model.pieces import PiecesMissing
from foresum.model.synopses.shards import PREFIX, SPREAD, Sharding
from foresum.model.synopses.slices import KeySlice
from foresum.synopses.shards import dealing, segments, slices
from foresum.synopses.shards.segments import decoding
from foresum.synopses.shards.segments.assembly import Source
from foresum.synopses.shards.segments.programs import program_of


@dataclass
class HeldShards:
    """This is the exchange's `ShardStore`."""

    engine: Engine
    folder: Path
    """The folder is the worker's store of packs."""
    room: int
    """Open segments may take so many bytes of memory."""
    meter: segments.Meter = field(default_factory=segments.Meter)

    def batches(self, reads: list[ShardRows]) -> list[Batches]:
        generations = {read.sharding.name for read in reads}
        shelves = {
            g: segments.shelf_of(self.engine, self.folder, g, self.room) for g in generations
        }
        return [self._batches(shelves[read.sharding.name], read) for read in reads]

    def homes(self, sharding: Sharding, keys: pa.ChunkedArray) -> npt.NDArray[np.int64]:
        hashed = dealing.hashes(values := keys.combine_chunks())
        shards = dealing.homes(sharding, hashed).astype(np.int64)
        shards &= sharding.count - 1
        shards[dealing.is_heavy(sharding, hashed)] = -1
        if values.null_count:
            shards[values.is_null().to_numpy(zero_copy_only=False)] = -1
        return shards

    def rows_in(self, wanted: KeySlice, rows: pa.Table) -> pa.Table:
        return slices.rows_in(wanted, rows)

    def _batches(self, shelf: segments.Shelf, read: ShardRows) -> Batches:
        if read.kind == "light" and not read.sharding.keeps_spread:
            read = replace(read, kind="all")
        columns = {column.name: column for column in read.columns}
        key = read.sharding.key if read.kind != "all" else None
        by_key = (read.sharding.key.name,) if read.sharding.key else None
        tests = program_of(read.program).conditions if read.program else ()
        conditions = [each for each in tests if tuple(each.columns) != by_key]  # it has many values
        wanted = read.slice
        is_cut = wanted and not all(wanted.has_all_of(read.sharding, n) for n in read.shards)
        slicer = slices.Slicer(wanted) if wanted and is_cut else None
        homes = set(wanted.homes(read.sharding) if wanted and read.kind == "light" else read.shards)

        def rows() -> Iterator[pa.RecordBatch]:
            try:
                for number in read.shards:
                    if not read.chunks <= (own := shelf.shard(number).select(read.spans)).chunks:
                        raise segments.Lacking(number)
                    if number in homes:
                        source = Source(shelf, [own], read.chunks, columns, self.meter)
                        yield from map(kept, decoding.marked(source, conditions, key))
            except (segments.Damaged, segments.Lacking) as error:
                if isinstance(error, segments.Damaged):
                    error.path.unlink(missing_ok=True)  # so that it is made again
                raise PiecesMissing(f"shard {number} is absent or damaged", [PREFIX]) from error

        def kept(batch: pa.RecordBatch) -> pa.RecordBatch:
            if read.kind == "spread":  # so the slicer has few keys to hash
                batch = _with_lean_texts(batch.filter(batch[SPREAD]))
            batch = slicer(batch) if slicer else batch
            if read.kind == "light":
                batch = batch.filter(pc.invert(batch[SPREAD]))
            return _with_lean_texts(batch)

        schema = decoding.marked_schema(Source(shelf, [], read.chunks, columns, self.meter))
        return Batches(schema, read.rows * len(read.shards), rows)


def _with_lean_texts(batch: pa.RecordBatch) -> pa.RecordBatch:
    return pa.RecordBatch.from_arrays(list(map(_lean, batch.columns)), schema=batch.schema)


def _lean(values: pa.Array) -> pa.Array:
    """DuckDB converts all of a dictionary, so none should have more entries than there are rows."""
    if not pa.types.is_dictionary(values.type) or len(values.dictionary) <= len(values):
        return values
    used = values.indices.dictionary_encode()
    return pa.DictionaryArray.from_arrays(used.indices, values.dictionary.take(used.dictionary))
