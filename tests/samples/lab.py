"""Small tables with samples, built in this process."""

from pathlib import Path

import pyarrow as pa

from foresum.engine import Engine, literal
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Table
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, Sizes
from foresum.tables import survey_here

SMALL = Sizes(budget=0.3, shallowest_rows=500, pack_rows=1500)
SALES = """hash(n) AS order_id, 1e4 / (1 + hash(n, 1) % 5000) AS price,
    hash(n, 2) % 500 = 0 AS refunded, if(hash(n, 3) % 100 = 0, 'rare', 'usual') AS kind, n"""


class Lab:
    def __init__(self, folder: Path) -> None:
        self.data, self.packs = folder / "data", folder / "packs"
        self.data.mkdir()
        self.engine, self.store = Engine(), PackStore(self.packs)
        self.table: Table | None = None

    def write(
        self, number: int, columns: str = SALES, rows: int = 5000, to: str = "parquet"
    ) -> Path:
        """A file of `columns`, which are over a row number `n` that runs on from file to file."""
        path = self.data / f"{number:03}.{to}"
        numbers = f"range({number * rows}, {(number + 1) * rows}) r(n)"
        self.engine.execute(f"COPY (SELECT {columns} FROM {numbers}) TO {literal(str(path))}")
        return path

    def fill(
        self, files: int, columns: str = SALES, rows: int = 5000, to: str = "parquet"
    ) -> Table:
        for number in range(files):
            self.write(number, columns, rows, to)
        return self.survey()

    def survey(self) -> Table:
        self.table = survey_here(self.engine, "t", self.data, self.table)
        return self.table

    def build(
        self, seed: int = 1, sizes: Sizes = SMALL, previous: Synopsis | None = None
    ) -> Synopsis:
        source = ChunkSource(self.data)
        return build_here(self.engine, source, self.survey(), seed, self.store, sizes, previous)

    def over_packs(self, packs: list[Pack], sql: str) -> list[tuple]:
        """Run `sql`, in which the packs' rows are `s`."""
        with self.store.open(self.engine, packs, self._names()) as rows:
            return _tuples(self.engine.query(f"WITH s AS {rows.sql} {sql}", **rows.tables))

    def over_table(self, sql: str) -> list[tuple]:
        """Run `sql`, in which the table's rows are `s`."""
        layout, chunks = self.table.layout, self.table.chunks
        with ChunkSource(self.data).open(self.engine, layout, chunks, self._names()) as rows:
            return _tuples(self.engine.query(f"WITH s AS (FROM {rows.sql}) {sql}", **rows.tables))

    def members(self, packs: list[Pack]) -> list[int]:
        return [n for (n,) in self.over_packs(packs, "SELECT n FROM s ORDER BY n")]

    def _names(self) -> list[str]:
        return [column.name for column in self.table.layout.columns]


def down_to(synopsis: Synopsis, sample: str = "estimate", depth: int = 99) -> list[Pack]:
    return [pack for pack in synopsis.packs if pack.part == sample and pack.layer <= depth]


def assert_whole(synopsis: Synopsis, chunks: list[int]) -> None:
    """Each of `chunks`, and no other, is in exactly one pack of every sample and layer."""
    for sample, rates in synopsis.recipe.rates.items():
        for layer in range(len(rates)):
            packs = [p for p in synopsis.packs if (p.part, p.layer) == (sample, layer)]
            assert sorted(chunk for pack in packs for chunk in pack.chunks) == chunks


def _tuples(table: pa.Table) -> list[tuple]:
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))
