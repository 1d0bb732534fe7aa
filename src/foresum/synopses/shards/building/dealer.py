"""Reading chunks into parcels. The memory that it takes does not grow with a chunk's size."""

from collections.abc import Callable, Iterable
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.table import Chunk
from foresum.native import Codes
from foresum.scan.decode import Texts, Unsupported, Vector, from_arrow
from foresum.scan.decode.vector import constant, own_codes
from foresum.scan.pieces import Bundle, Piece, read_bundle, read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses.kinds import Layers, Views
from foresum.synopses.shards.building import records
from foresum.synopses.shards.building.calls import Deal, Parcels
from foresum.synopses.shards.dealing import deal_piece
from foresum.synopses.shards.rollups.building import rolled_up

PARCEL_ROWS, PARCEL_CELLS, PARCEL_TEXT_BYTES = 1_200_000, 20_000_000, 32 << 20
"""A parcel ends once it has so many rows, values or bytes of text."""

Put = Callable[[Iterable[records.Part]], tuple[str, int]]
"""Stores a parcel's parts, and gives its id and size."""
Stage = Callable[[int, str, Layers], None]
"""Keeps a chunk's rows of the view that has this name."""


def deal(
    engine: Engine, source: ChunkSource, call: Deal, put: Put, stage: Stage = lambda *_: None
) -> Parcels:
    """Carries out that call. It raises as `read_pieces` does."""

    def begin(own: ChunkSource, chunk: Chunk) -> tuple[_Dealer, Views]:
        return dealer.continued(chunk), Views(engine, own, call.layout, chunk, call.views)

    dealer, counts = _Dealer(call, put), {}
    try:
        if call.rollup:
            for totals in rolled_up(engine, source, call):
                dealer.add_totals(*totals)
            return dealer.flush()
        if call.is_bundle:
            dealer.add(read_bundle(engine, source, call.layout, call.chunks, dealer.columns))
        for place, chunk in enumerate(() if call.is_bundle else call.chunks):
            with source.reading([chunk], call.chunks[place + 1 :]) as own:
                readers = partial(begin, own, chunk)
                dealer, views = read_pieces(engine, own, call.layout, chunk, readers)
                derived = views.finish()
            for name, layers in derived.items():
                stage(chunk.id, name, layers)
            if call.views:
                counts[chunk.id] = {name: list(map(len, each)) for name, each in derived.items()}
        return replace(dealer.flush(), counts=counts)
    except Unsupported:
        return Parcels(is_refused=True)


class _Dealer:
    def __init__(self, call: Deal, put: Put) -> None:
        self._call, self._put, self._chunk = call, put, call.chunks[0]
        self.columns = [column.name for column in call.columns]
        shards = np.frombuffer(call.shards, np.uint16)
        self._parts, fan = len(shards) * call.fan, call.fan
        self._slots = np.full(call.sharding.count * fan, self._parts, np.uint32)
        self._slots.reshape(-1, fan)[shards] = np.arange(self._parts).reshape(-1, fan)
        self._most_rows = min(PARCEL_ROWS, PARCEL_CELLS // (len(self.columns) + 2))
        self._done = Parcels()
        self._begin_parcel()

    def _begin_parcel(self) -> None:
        self._texts = [Texts() for _ in self.columns]
        self._pieces: tuple[tuple[Codes, list[Vector]], ...] = ()

    def continued(self, chunk: Chunk) -> "_Dealer":
        """Gives a reader for the next chunk. This one stays as it is, as a read may begin again."""
        dealer = _Dealer(self._call, self._put)
        dealer._chunk, dealer._done, dealer._pieces = chunk, self._done, self._pieces
        dealer._texts = self._texts if self._pieces else dealer._texts
        return dealer

    def add(self, piece: Piece) -> None:
        if not piece.count:
            return
        shards, is_spread = deal_piece(self._call.sharding, self._chunk, piece)
        named = zip(self.columns, self._texts, strict=True)
        if self._call.sharding.thin:
            kept = np.flatnonzero(shards < self._call.sharding.count)
            shards, taken = shards[kept], piece.take(self.columns, kept)
            vectors = [from_arrow(taken[name], texts) for name, texts in named]
            vectors += [_by_row(piece.owners(self._chunk, kept)), records.of_flags(is_spread[kept])]
        else:
            vectors = [piece.batch(texts).column(name) for name, texts in named]
            vectors += [self._owners(piece), records.of_flags(is_spread)]
        self._append(shards, vectors)

    def add_totals(self, shards: np.ndarray, rows: pa.Table) -> None:
        """The rows have `_chunk`, and the call's columns but for those that are all zero.

        `shards` has each row's shard times the call's fan, plus its part there.
        """
        if len(rows):
            named = zip(self.columns, self._texts, strict=True)
            vectors = [
                from_arrow(rows[name], texts)
                if name in rows.column_names
                else constant(0, len(rows))
                for name, texts in named
            ]
            flags = records.of_flags(np.zeros(len(rows), bool))
            self._append(shards, [*vectors, _by_row(rows["_chunk"].to_numpy()), flags])

    def _append(self, shards: np.ndarray, vectors: list[Vector]) -> None:
        self._pieces += ((self._slots.take(shards), vectors),)
        rows = sum(len(slots) for slots, _ in self._pieces)
        text = rows * sum(texts.size / len(texts) for texts in self._texts if len(texts) > 256)
        if rows >= self._most_rows or text >= PARCEL_TEXT_BYTES:
            self.flush()

    def _owners(self, piece: Piece) -> Vector:
        if isinstance(piece, Bundle):
            return _by_row(np.repeat(piece.ids, piece.counts))
        return constant(self._chunk.id, piece.count)

    def flush(self) -> Parcels:
        """Stores the rows that wait, and gives all the parcels so far."""
        if self._pieces:
            kinds = enumerate(column.type for column in self._call.columns)
            texts = {place: self._texts[place] for place, kind in kinds if kind == "VARCHAR"}
            id, size = self._put(records.pack(self._pieces, texts, self._parts))
            rows = sum(int(np.count_nonzero(slots < self._parts)) for slots, _ in self._pieces)
            self._done = Parcels(self._done.sizes | {id: size}, self._done.rows + rows)
            self._begin_parcel()
        return self._done


def _by_row(values: np.ndarray) -> Vector:
    return Vector(own_codes(len(values)), np.concatenate([[0], values], dtype=np.int64), False)
