"""One published answer, as an analyst sees it.

A snapshot is a view of a manifest, and outlives its connection and its cluster. Only the rows of
a large answer and the paths of a large table are left behind, to be fetched when first asked for.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, partial
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
import pyarrow as pa

from foresum.client import present
from foresum.client.converting import converting, for_polars
from foresum.client.paths import Listing, Listings
from foresum.client.transport import Transport, ahead, route
from foresum.model.arrow.export import distinct
from foresum.model.codec import table_from_bytes
from foresum.model.errors import Error
from foresum.model.snapshot import Manifest, Page

if TYPE_CHECKING:
    import pandas
    import polars

    from foresum.client.plot import Figure

PAGES_IN_FLIGHT = 4
NOTEBOOK_ROWS = 50


class Store:
    """Fetches what manifests only name, for all the jobs of one connection."""

    def __init__(self, transport: Transport) -> None:
        self.transport, self.listings = transport, Listings(transport)

    def pages(self, job: str, pages: list[Page]) -> Iterator[pa.Table]:
        return ahead(partial(self._page, job), pages, PAGES_IN_FLIGHT)

    def _page(self, job: str, page: Page) -> pa.Table:
        rows = table_from_bytes(
            self.transport.call("GET", route("jobs", job, "blobs", page.blob)).body
        )
        if len(rows) != page.rows:
            raise Error(f"page {page.blob} has {len(rows)} rows in place of {page.rows}")
        return rows


@dataclass(frozen=True, repr=False)
class Chunks:
    """The paths of the table's chunks, each in exactly one list."""

    scanned: list[str]
    """Counted in full."""
    sampled: list[str]
    """Counted through their samples."""
    pruned: list[str]
    """Proved to hold no matching row."""
    unread: list[str]
    """Not looked at."""

    def __len__(self) -> int:
        return len(self.scanned) + len(self.sampled) + len(self.pruned) + len(self.unread)

    def __repr__(self) -> str:
        counts = ", ".join(f"{len(paths)} {state}" for state, paths in vars(self).items())
        return f"<Chunks: {counts}>"


class Stage(NamedTuple):
    """One aggregation of one large table, in a job that has several."""

    name: str
    table: str
    sql: str
    exact: bool
    chunks: Chunks


class Snapshot:
    def __init__(
        self,
        manifest: Manifest,
        store: Store,
        stops_when_ready: bool = False,
        paths: Listing | None = None,
    ) -> None:
        self.manifest, self._store = manifest, store
        self._with_bounds = partial(manifest.with_bounds, always=stops_when_ready)
        self._paths = paths or store.listings.of(manifest)
        answer = manifest.answer
        self.version = manifest.version
        self.table_version = manifest.table
        self.moves = manifest.moves
        """How often the job had started again since its first snapshot, as its files had gone."""
        self.confidence = manifest.confidence
        self.cost = manifest.cost
        """Machine time so far, at the classes' prices."""
        self.elapsed = manifest.elapsed
        """Seconds from submit to this snapshot."""
        self.exact = manifest.exact
        self.ready = answer.ready or manifest.exact
        self.waiting_on = answer.waiting_on
        """In plain words, what keeps it from being ready."""
        self.unseen = answer.unseen
        """The largest share that a group with no row here could have. None is unlimited."""
        self.omitted = answer.omitted
        """How many groups were seen, and left out since an early answer is cut at 10,000 rows."""
        self.num_rows = manifest.num_rows
        self.set_aside = manifest.aside
        """By table, how many files it lacks because an operator has set them aside."""
        self.stale = manifest.stale
        """A sentence for each table of the query that is known to differ from its files."""
        self.checked = manifest.checked
        """The Unix time before which every change to the files is counted, unless it is stale."""
        self.reused = manifest.reused
        """Whether it was copied from an earlier job that asked the same."""

    @cached_property
    def values(self) -> pa.Table:
        """The query's columns, in its order."""
        return self.manifest.values(self._cells)

    @cached_property
    def low(self) -> pa.Table:
        """The lower bound of each column that depends on an aggregate. Null is unlimited."""
        return self.manifest.low(self._cells)

    @cached_property
    def high(self) -> pa.Table:
        return self.manifest.high(self._cells)

    @cached_property
    def subtotal(self) -> pa.Table:
        """The exact value of each bare SUM or COUNT over `chunks.scanned`."""
        return self.manifest.subtotal(self._cells)

    @cached_property
    def headline(self) -> pa.BooleanArray:
        """Which rows `ready` speaks of."""
        return self._mask(self.manifest.answer.headline)

    @cached_property
    def in_doubt(self) -> pa.BooleanArray:
        """Which rows may yet leave the LIMIT or HAVING."""
        return self._mask(self.manifest.answer.in_doubt)

    @cached_property
    def contenders(self) -> pa.Table:
        """Rows that may yet enter the LIMIT or HAVING, with their bounds."""
        answer = self.manifest.answer
        cells = answer.cells.slice(0, 0) if answer.contenders is None else answer.contenders
        return self._with_bounds(cells)

    @cached_property
    def chunks(self) -> Chunks:
        """Of all its large tables. A chunk is scanned once no stage needs more of it."""
        return Chunks(**self.manifest.paths_by_state(self._by_id))

    @cached_property
    def row_groups(self) -> dict[str, list[int]]:
        """By path, those that pointers chose in sampled chunks. An empty list is the whole file."""
        found = defaultdict[str, set[int]](set)
        for each in (self.manifest, *(stage.manifest for stage in self.manifest.stages)):
            for id, blocks in each.row_groups.items():
                found[self._by_id[each.table][id]].update(blocks)
        return {path: sorted(blocks) for path, blocks in found.items()}

    @cached_property
    def stages(self) -> list[Stage]:
        """Each lists the very chunks that its part of the answer was computed from."""
        return [
            Stage(
                *(each.name, each.table, each.request.sql, each.manifest.exact),
                Chunks(**each.manifest.paths_by_state(self._by_id)),
            )
            for each in self.manifest.stages
        ]

    @cached_property
    def _by_id(self) -> dict[str, dict[int, str]]:
        return {
            version: {id: path for piece in pieces.values() for id, path in piece.items()}
            for version, pieces in self._paths.get().items()
        }

    def head(self, rows: int) -> pa.Table:
        """The first rows, laid out as the manifest's cells. It fetches no page beyond them."""
        return pa.concat_tables(self._pieces(rows))[:rows]

    def pages(self) -> Iterator[pa.Table]:
        """The rows of `to_arrow()` in pieces, for an answer too large to hold."""
        return map(self._with_bounds, self._pieces())

    def to_arrow(self) -> pa.Table:
        """The values. Each measure `x` is followed by `x_low` and `x_high`, except in the exact
        answer of a job that was to go on to it.
        """
        rows = self._with_bounds(self._cells)
        return rows.rename_columns(distinct(rows.column_names))

    def to_pandas(self) -> "pandas.DataFrame":
        """The rows of `to_arrow()`. Whole numbers are integers, with every digit."""
        from foresum.client.frames import to_pandas

        return to_pandas(self.to_arrow())

    def to_polars(self) -> "polars.DataFrame":
        import polars

        rows, columns = self.to_arrow(), []
        for name, column in zip(rows.column_names, rows.columns, strict=True):
            with converting(name, column, "Polars"):
                try:
                    columns.append(polars.Series(name, for_polars(name, column)))
                except (polars.exceptions.PolarsError, polars.exceptions.PanicException) as error:
                    raise ValueError(error) from error
        return polars.DataFrame(columns)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """The rows of `to_arrow()`, for any library that takes Arrow."""
        return self.to_arrow().__arrow_c_stream__(requested_schema)

    def plot(self) -> "Figure":
        """Draw each measure with its bounds, by the first key. It needs Matplotlib."""
        from foresum.client.plot import MOST_ROWS, figure_of

        return figure_of(self.manifest, self.head(MOST_ROWS))

    def __repr__(self) -> str:
        return f"<Snapshot {self.version}: {self.manifest.grade}, {self.num_rows} rows>"

    def _repr_html_(self) -> str:
        return present.as_html(self.manifest, self.head(NOTEBOOK_ROWS))

    @cached_property
    def _cells(self) -> pa.Table:
        return pa.concat_tables(self._pieces())

    def _pieces(self, limit: int | None = None) -> Iterator[pa.Table]:
        cells, pages = self.manifest.answer.cells, self.manifest.pages_to(limit)
        if len(cells) or not pages:
            yield cells
        if pages:
            yield from self._store.pages(self.manifest.job, pages)

    def _mask(self, rows: list[int]) -> pa.BooleanArray:
        mask = np.zeros(self.num_rows, bool)
        mask[rows] = True
        return pa.array(mask)
