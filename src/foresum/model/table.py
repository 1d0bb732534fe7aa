"""One version of a table: a complete list of immutable files, with one schema."""

from collections.abc import Collection, Iterable, Set
from functools import cached_property
from hashlib import blake2b
from itertools import chain
from typing import Annotated, Literal

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from msgspec import Meta, Struct
from msgspec.structs import replace

from foresum.model.codec import ChunkSet

FileFormat = Literal["parquet", "csv", "jsonl"]
Quoting = Literal["double", "backslash", "none", "escaped"]
"""How a quote is written inside a quoted field of CSV. With the last two, quotes are only text, and
with the very last, a backslash escapes tabs, line breaks and itself."""
Ending = Literal["line", "open", "block", "short", "rowless"]
"""A CSV file's last row has a line end, or none, or none at the end of a disk's block. Only earlier
releases found one that had none after a value shorter than all those above it."""
NullMarker = Annotated[str, Meta(max_length=64, pattern=r'^([^\s,:\]}"][^}"\r\n]*)?$')]
"""In quotes, none of these can be mistaken for what lies between two strings of JSON."""
Route = tuple[str | None, ...]
"""A column's name and the keys that lead to a field of it. None stands for a list's items, or
a map's values."""
Quirk = Literal[
    "statistics", "int96", "instant", "julian", "local_julian", "wide", "twin", "renamed",
    "in s", "in ms", "in us", "in ns", "repeats", "unfiled",
]  # fmt: skip
"""Why a Parquet column cannot be taken as its footer describes it.

| Quirk | The column |
| --- | --- |
| statistics | may have wrong ranges, null counts or Bloom filters, so none of them may be used |
| int96 | has times that do not say whether they are UTC |
| instant | has such times from Spark, which are UTC, so that its type gives them a zone |
| julian | may have days before 1582 that are counted by the Julian calendar |
| local_julian | may have times before 1900 that only the writer's time zone can correct |
| wide | has decimals of over 38 digits, which are read as DOUBLE |
| twin | or a field of it has the name of another, but for case |
| renamed | is stored under another name, which is empty or was taken |
| in s, and so on | has durations, which are read as whole numbers of that unit |
| repeats | has maps that may have a key more than once |
| unfiled | is given by the folder in which Flink puts nulls. |
"""

READER_EDITION = 4
"""Raised by a release that reads files, or derives synopses, differently. Every file of a stored
table is then inspected again: see `coordinator.upgrade`. Raise `ANSWERS_EDITION` with it."""
TYPED_EARLIER = "only as its first folders were text"
"""In the note on a column that would have another type if its table were added now."""
POOL = "\0pool"
"""No worker has this name."""
OPENING_BYTES = 2_000_000
"""Opening a chunk takes about as long as scanning this many of its bytes."""
BYTE_SECONDS = 4e-10
"""What scanning a byte is taken to cost at full speed, until it has been measured.

Real scans range from about half of it to twice it: see journal/design/sql/scan-kernel.md."""


class Column(Struct, frozen=True, array_like=True):
    name: str
    type: str
    """As DuckDB spells it."""


PartitionValues = tuple[tuple[str, str | None], ...]
"""Columns, each with its value as text."""


class Deletes(Struct, frozen=True, array_like=True, omit_defaults=True, order=True):
    """Where some deleted rows of a data file are marked: a deletion vector, or a list of rows."""

    path: str
    size: int
    offset: int = 0
    count: int = 0
    """These two are of a vector: where its bytes begin, and how many rows it deletes."""
    target: str = ""
    """Of a position delete file: the URL by which that names the data file."""
    inline: bytes = b""
    """A vector that lies in the log itself, and so has no path."""


class Logged(Struct, frozen=True, array_like=True, omit_defaults=True, repr_omit_defaults=True):
    """What the log of a Delta Lake or Iceberg table says of one of its files."""

    schema: str
    """A digest of the table's schema. When that changes, the file must be held to it again."""
    values: PartitionValues
    deletes: tuple[Deletes, ...] = ()
    reused: tuple[str, ...] | None = None
    """The names in Iceberg's mapping that another column may have had when the file was added.
    None if the table has reused none, or an earlier release did not look."""

    @property
    def lasting(self) -> "Logged":
        """Without what the log forgets as its snapshots expire."""
        return replace(self, reused=()) if self.reused else self


class Chunk(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One file. It carries all that a worker needs to read it, so workers keep no catalog."""

    id: int
    """Stays with this path, fingerprint and deletes across refreshes, and is never used again."""
    path: str
    fingerprint: str
    size: int
    holders: tuple[str, ...] = ()
    """The workers with a copy on their own disk. Empty on shared storage. Those with an original
    come first, and those with a replica last."""
    stamps: tuple[int, ...] = ()
    """The change time of each original, in the order of `holders`, when it was fingerprinted."""
    shape: int = 0
    """Its place in `Layout.shapes`."""
    unused: None = None
    """This keeps the later fields in the places where earlier releases stored them."""
    logged: Logged | None = None
    inodes: tuple[int, ...] = ()
    """As `stamps`, or empty if none is known. 0 is unknown."""
    wanted: int = 0
    """The most originals that it has had, if it has fewer now."""
    piece: str = ""
    """The id of its replicas, which are the copies that the pool has made, if it ever made one."""
    content: str = ""
    """A hash of all the bytes of a large file or an object. The first's fingerprint leaves out its
    middle, and the second's depends on how it was put. 0.4.0 stored none."""
    outline: str = ""
    """Until a large Parquet file has been read whole: a hash of its size and its two ends."""
    unpacked: str = ""
    """If it is compressed text: a hash of all that it unpacks to. 0.4.0 stored none."""
    is_unproved: bool = False
    """Whether it is Parquet whose statistics are left to its samples, or a later read, to prove."""
    sums: str = ""
    """What every read is checked against, once it has been read whole: see `tables.stores.sums`."""
    rows_digest: int = 0
    """If its inspection decoded all its rows: see `tables.row_digests`. 0.6.0 stored none."""
    merged_into: int = 0
    """The `rows_digest` of a file that has its rows among others, and waits for it to go."""

    @property
    def replicas(self) -> tuple[str, ...]:
        """The holders that have it as a piece, and not at its path."""
        return self.holders[len(self.stamps) :] if self.piece else ()

    @property
    def copies(self) -> list[tuple[str, int, int]]:
        """The holder, stamp and inode of each original. On shared storage the holder is the empty
        name. If only replicas are left, `POOL` stands for them."""
        if self.piece and not self.stamps:
            return [(POOL, 0, 0)]
        is_object = not self.inodes and self.path.startswith("s3://")  # 0.4.0 stored none of these
        inodes = self.inodes or [number_of(self.fingerprint) if is_object else 0] * len(self.stamps)
        return list(zip(self.holders[: len(inodes)] or [""], self.stamps, inodes, strict=True))


def number_of(etag: str) -> int:
    """What serves as an object's inode. A proxy may call an ETag weak in a header alone."""
    bare = etag.removeprefix("W/").strip('"').encode()
    return int.from_bytes(blake2b(bare, digest_size=7).digest()) if bare else 0


def bulk(chunk: Chunk) -> int:
    """What a scan's time is taken to be proportional to."""
    return chunk.size + OPENING_BYTES


class ReaderOptions(Struct, frozen=True, omit_defaults=True):
    """What the user states about a source's files. Whatever is left unset is found from them."""

    format: FileFormat | None = None
    """Of the files whose names do not tell."""
    types: dict[str, str] = {}
    """By column, as DuckDB spells them."""
    date_format: str | None = None
    """How the columns that `types` makes dates or timestamps are written, as for `strptime`."""
    header: bool | None = None
    """This and the next eight are for CSV."""
    columns: tuple[str, ...] = ()
    """The names of the fields, in order."""
    skip: Annotated[int, Meta(ge=0)] = 0
    """The lines at the top of each file that are neither header nor rows."""
    separator: Annotated[str, Meta(min_length=1, max_length=1)] | None = None
    quoting: Quoting | None = None
    decimal: Literal[".", ","] | None = None
    """The decimal mark. The other one may then part thousands."""
    encoding: Literal["utf-8", "utf-16", "latin-1"] | None = None
    all_rows: bool = False
    """Whether rows that look like a spreadsheet's totals, or like its empty rows, are true ones."""
    accept_unterminated: bool = False
    """Whether a CSV file that lacks its last line end is whole, whatever the other files have."""
    nulls: tuple[NullMarker, ...] = ()
    """The fields of CSV, and the strings of JSON, that mean null."""
    quoted_numbers: bool | None = None
    """For JSON: whether a key whose strings are all numbers holds numbers, or text."""
    accept_duplicates: bool = False
    """Whether files with the same bytes and partition all count. It is for every format."""


class Figures(Struct, frozen=True, array_like=True):
    """A place in a file that is text, but holds only numbers or dates, and a few words."""

    route: Route
    width: int | None
    """The digits before the point, if all have as many and none is negative, or else 0. None if it
    has no numbers."""
    words: tuple[str, ...]
    """These come from a fixed list, so they tell nothing of the rows."""
    form: Literal["", "dates", "folders", "marked", "worded"] = ""
    """Unless its numbers are plain: whether it has dates, a folder's values, separators or symbols,
    or words that are not on that list. 0.6.0 noted only plain ones."""


class Dialect(Struct, frozen=True, array_like=True):
    """How a text file is written. Most fields are for CSV, and two serve Parquet too."""

    compression: str = "none"
    separator: str = ","
    encoding: str = "utf-8"
    skip: int = 0
    """The lines above the header."""
    is_spaced: bool = False
    """Whether a space follows each separator."""
    is_loose: bool = False
    """Whether it has mixed line ends, or lines of spaces."""
    decimal_commas: tuple[str, ...] = ()
    """The columns whose numbers have one."""
    has_header: bool = True
    quoting: Quoting = "double"
    grouped: tuple[str, ...] = ()
    """The columns in which commas part thousands."""
    doubtful_points: tuple[str, ...] = ()
    """The columns that were read with a decimal point, which might as well part thousands."""
    date_formats: tuple[tuple[str, str], ...] = ()
    """The columns that are not written as in ISO 8601, each with its format for `strptime`."""
    long_numbers: tuple[tuple[str | None, ...], ...] = ()
    """For JSON: the keys that lead to nested integers past 2**53, with None for a list's items."""
    is_copied: bool = False
    """Whether DuckDB finds other rows in it than it has, rejects strings of JSON that have a
    meaning, or cannot decode a column of Parquet, and so must be given a plain copy."""
    fractions_as_text: tuple[str, ...] = ()
    """For JSON: the columns that may have a fraction where the shape has text."""
    has_sure_point: bool = False
    """Whether, with no commas between its fields, it has a point that cannot part thousands. But
    for semicolons, so has a column in which every number has a point."""
    ending: Ending = "line"
    doubtful_totals: tuple[tuple[str, str, str], ...] = ()
    """Rows that sum the others, perhaps by chance: a label's column, its digest, and the sum's."""
    mere_names: tuple[str, ...] = ()
    """Digests of labels like those of totals, on rows that are too small to be any. A shape holds
    no value itself, as that may be hidden from a user, or purged."""
    far_times: tuple[tuple[str | None, ...], ...] = ()
    """For JSON and Parquet: the keys that lead to nested times which nanoseconds do not reach."""
    has_empty_rows: bool = False
    """Whether some rows have only separators."""
    may_lack_header: bool = False
    """Whether none was stated, and neither types nor capitals tell its first line from a row."""
    worded: tuple[str, ...] = ()
    """For JSON: the columns that have no values but words such as `NA`."""
    nulls: tuple[str, ...] = ()
    """As `ReaderOptions.nulls`."""
    figures: tuple[Figures, ...] = ()
    slashed: tuple[str, ...] = ()
    """For CSV: the columns that have `\\N`, and no type but text."""


class Shape(Struct, frozen=True, array_like=True):
    """What some of a table's files have in common, so that one reader serves them all."""

    columns: tuple[Column, ...]
    """As the files themselves hold them."""
    dialect: Dialect = Dialect()
    partitions: tuple[str, ...] = ()
    """The keys of the `key=value` folders that the files lie in, or those that a log gives."""
    quirks: tuple[tuple[str, Quirk], ...] | None = None
    """Each with its column. None if the files were inspected by 0.1.0, which looked for none."""
    edition: int = 0
    """The `READER_EDITION` that found it."""
    has_units: bool = False
    """This and `has_checked_maps` are unused. They keep the later fields in their places."""
    written: tuple[Column, ...] = ()
    """The columns as DuckDB reads them, if a log has renamed some or it unwraps an old list."""
    has_deletes: bool = False
    """Whether a log has deleted some of the files' rows."""
    has_checked_maps: bool = False
    key_types: tuple[Column, ...] = ()
    """Of Parquet that COPY wrote: the types that its footer gives to `partitions`."""
    index: str = ""
    """Of Parquet that pandas wrote: the name of a column that only the footer holds, as a range."""

    @property
    def with_index(self) -> tuple[Column, ...]:
        return (*self.columns, Column(self.index, "BIGINT")) if self.index else self.columns

    def quirks_of(self, column: str) -> set[Quirk]:
        return {quirk for name, quirk in self.quirks or () if name == column}


class Layout(Struct, frozen=True):
    """How every chunk of a table is read."""

    format: FileFormat
    columns: tuple[Column, ...]
    shapes: tuple[Shape, ...] = ()
    shares: tuple[float, ...] = ()
    """For Parquet: each column's share of the stored bytes."""
    stated: tuple[str, ...] = ()
    """The columns whose types the user gave."""
    notes: tuple[tuple[str, str], ...] = ()
    """The columns that are read as text but may not be meant so, each with the reason. A note on
    the whole table has no name."""
    figures: tuple[Figures, ...] = ()
    """Of the columns that folders give. Those of files are in their shapes."""

    def is_plain(
        self, shape: int, columns: Collection[str], handled: Set[Quirk] = frozenset()
    ) -> bool:
        """Whether a Parquet reader that has `handled` some quirks may take these columns as stored.

        If not, files of that shape must be read through `tables.relation`.
        """
        files = self.shapes[shape]
        by_folder = {key.lower() for key in files.partitions}
        is_whole = self.format == "parquet" and files.quirks is not None and not files.has_deletes
        return is_whole and all(
            c in files.columns
            and files.quirks_of(c.name) <= handled
            and c.name.lower() not in by_folder
            for c in self.columns
            if c.name in columns
        )

    def share(self, columns: Collection[str]) -> float:
        """About how much of a file must be read for these columns."""
        if not self.shares:
            return 1.0
        return sum(s for c, s in zip(self.columns, self.shares, strict=True) if c.name in columns)


class Table(Struct, frozen=True, dict=True, weakref=True):
    """Stored in parts, under a root whose blob id names this version: see `versions`."""

    name: str
    layout: Layout
    chunks: list[Chunk]
    """In rising order of id. Every array "by chunk" is in this order."""
    summaries: pa.Table
    """What the files' footers tell: see `Synopsis.summaries` for the columns."""
    format: int = 1
    next_id: int = 0
    """The id that the next new file will get."""
    reader: ReaderOptions = ReaderOptions()
    """What was stated about its files, which a refresh applies to new ones."""
    field_ids: tuple[str, ...] = ()
    """What its lake knows each column by, if that outlasts a rename. 0.3.0 stored none."""

    @cached_property
    def ids(self) -> npt.NDArray[np.uint32]:
        return np.array([chunk.id for chunk in self.chunks], np.uint32)

    @cached_property
    def sizes(self) -> npt.NDArray[np.float64]:
        return np.array([chunk.size for chunk in self.chunks], np.float64)

    @cached_property
    def unproved(self) -> npt.NDArray[np.intp]:
        """The places of those chunks."""
        return np.flatnonzero([chunk.is_unproved for chunk in self.chunks])

    @cached_property
    def by_id(self) -> dict[int, Chunk]:
        return {chunk.id: chunk for chunk in self.chunks}

    @cached_property
    def by_path(self) -> dict[str, Chunk]:
        return {chunk.path: chunk for chunk in self.chunks}

    @cached_property
    def holders(self) -> set[str]:
        """The workers that have any of its chunks on their own disks."""
        return set(chain.from_iterable(chunk.holders for chunk in self.chunks))

    @cached_property
    def originals(self) -> dict[str, set[str]]:
        """By holder, as `Chunk.copies` names them, the paths that it should list."""
        paths: dict[str, set[str]] = {}
        for chunk in self.chunks:
            for holder, _, _ in chunk.copies:
                paths.setdefault(holder, set()).add(chunk.path)
        return paths

    @cached_property
    def is_local(self) -> bool:
        """Whether its chunks are on workers' own disks."""
        return any(chunk.holders for chunk in self.chunks)

    @cached_property
    def everything(self) -> ChunkSet:
        return ChunkSet(self.by_id)

    def beyond(self, workers: Iterable[str]) -> ChunkSet:
        """The chunks that only other workers hold."""
        absent = self.holders.difference(workers)
        chunks = self.chunks if absent else ()
        return ChunkSet([c.id for c in chunks if c.holders and absent.issuperset(c.holders)])


NO_TABLE = Table("", Layout("parquet", ()), [], pa.table({}))
"""The table of a job that reads no files. Its version is the empty string."""
