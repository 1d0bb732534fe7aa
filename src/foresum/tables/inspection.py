"""What a worker finds out about a batch of files: fingerprints, shapes and summaries.

A cluster has every byte hashed, so that a purge knows the file, but may put that off for large
Parquet objects. One that cannot be read is reported, and does not stop the batch, as another worker
may hold a sound copy.
"""

import os
import time
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from itertools import chain
from math import inf
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import Struct
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import ChunkError, QueryError
from foresum.model.table import (
    Chunk,
    Column,
    Dialect,
    FileFormat,
    Layout,
    Logged,
    Quirk,
    ReaderOptions,
    Shape,
    number_of,
)
from foresum.model.unload import PART
from foresum.tables.flaws import Flaw, Flawed
from foresum.tables.lakes.commit import AMBIGUOUS, Declared
from foresum.tables.lakes.deletes import checksums, positions
from foresum.tables.lakes.evolution import given_keys, renamed, require_nested_keys
from foresum.tables.parquet import footers, indexes, lists, maps, proving, splitting
from foresum.tables.parquet.quirks import OldFields, find_quirks, is_from_spark, with_instants
from foresum.tables.partitions import key_types, partition_keys, quirks_of
from foresum.tables.relation import ROW_NUMBER, hides, reader
from foresum.tables.row_digests import digest_of_rows
from foresum.tables.schema import stated_types
from foresum.tables.sources import unfinished
from foresum.tables.sources.listing import SIDE_FOLDERS, Listed, kind_of, of_object, of_status
from foresum.tables.stores import s3, storage
from foresum.tables.stores.checking import DAMAGED, Check
from foresum.tables.stores.downloads import GAP_BYTES, Copy, SmallThreads, pieces
from foresum.tables.stores.holding import Key, Loan
from foresum.tables.stores.sums import Summer, has_sums, with_deletes
from foresum.tables.text import delimited, jsonl
from foresum.tables.text.dialect import ARCHIVES, compression_of, verify_archive
from foresum.tables.text.rotation import was_copied
from foresum.tables.text.unpacked import unpacked_of

MOST_COPIED = 16 << 20
"""A larger Parquet object is read in parts, as the worker's disk may have no room for it."""
QUICK_BYTES = 120_000_000
"""The time that a worker allows any chore is enough to read so much."""
CLOCK_TICK = 0.02
"""Change times advance in ticks. A file is read only once a rewrite would get a later one."""
OVERTAKEN = f"{unfinished.UNFINISHED}, and counts once it has stopped changing"
"""Said of a file that has changed since it was listed. Another listing may find it finished."""

Held = tuple[Path, Listed, str]
"""A local path for a file, its description and its fingerprint."""


class Inspect(Struct, frozen=True):
    """Asks a worker about files. The reply is `Findings`."""

    paths: list[str]
    source: str = ""
    reader: ReaderOptions = ReaderOptions()
    declared: Declared | None = None
    logged: dict[str, Logged] = {}
    """These two are what the table's log says, if it has one."""
    listed: dict[str, Listed] = {}
    """How the new and changed files were listed. If a text file has changed since, its old rows may
    be in a file that the listing lacks, so it is not taken."""
    is_patient: bool = True
    """Whether to see that a text file which was written a moment ago lies still."""
    is_only_proof: bool = False
    """Whether to hold large files' footers to the rows, and not leave that to the samples."""
    emptied: list[Chunk] = []
    """What some of the files were, before they were cut to no bytes."""
    is_hashed: bool = False
    """Whether to find `Chunk.content`. If not, a Parquet object costs one footer."""
    hashed: dict[str, Chunk] = {}
    """What a lake's files were, as a new schema or deleted rows leave their bytes alone."""
    may_put_off: bool = False
    """Whether a large Parquet object may have only its `Chunk.outline` found. Its ETag pins its
    bytes meanwhile. Nothing pins a file's, so that is read whole before it counts."""
    is_screened: bool = False
    """Whether to find outlines in any case, as a purge may know a file by no more."""
    gives_way: bool = False
    """Whether nobody waits for it, so that jobs go first."""
    reads: int = 0
    """The bytes, if it is to have the time that so many may take."""
    suspects: list[str] = []
    """The files that may be duplicates. Each is both outlined and read whole."""
    digested: list[str] = []
    """The large Parquet files that may be merged from others. Each has its rows digested too."""
    counted: dict[str, str] = {}
    """By path, the fingerprint of a small file that counts. Its rows need no second digest."""

    def puts_off(self, path: str, size: int) -> bool:
        may_wait = self.may_put_off and path not in self.suspects
        return may_wait and s3.is_url(path) and is_large(path, size, self.reader)

    def timed(self, files: Iterable[Listed]) -> "Inspect":
        """With time to read these files of its `paths`, however slow the disk."""
        size = sum(file.size for file in files if not self.puts_off(file.path, file.size))
        return replace(self, reads=size) if size > QUICK_BYTES else self


class HashWhole(Struct, frozen=True):
    """Asks a worker for a hash of every byte of its copy. The reply is a `Hashed`."""

    path: str


class Hashed(Struct, frozen=True):
    file: Listed
    digest: str


class ReadWhole(Struct, frozen=True):
    """Asks a worker for all the rows of a small table's chunks. The reply is an Arrow table."""

    layout: Layout
    chunks: list[Chunk]
    most_bytes: int
    """If they take more, the reply has no columns."""


class Group(Struct, frozen=True):
    """Files of one shape."""

    shape: Shape
    files: list[Listed]
    fingerprints: list[str]
    summaries: pa.Table
    """A row for each file, with columns numbered as in the shape."""
    contents: dict[str, str] = {}
    outlines: dict[str, str] = {}
    unpacked: dict[str, str] = {}
    sums: dict[str, str] = {}
    """These four are by path, as the fields of `Chunk`."""
    unproved: list[str] = []
    rows_digests: dict[str, int] = {}

    def at(self, places: list[int]) -> "Group":
        """Only some of its files."""
        files, marks = [self.files[n] for n in places], [self.fingerprints[n] for n in places]
        return replace(self, files=files, fingerprints=marks, summaries=self.summaries.take(places))


class Findings(Struct, frozen=True):
    groups: list[Group]
    problems: dict[str, str]
    """Why a file could not be read, by path."""
    rowless: list[str] = []
    """Those of them that are Parquet files with no footer yet."""
    copied: list[str] = []
    """The emptied files that are logs, and were copied first."""
    flaws: dict[str, Flaw] = {}


def inspect(engine: Engine, order: Inspect, folder: Path, loan: Loan | None = None) -> Findings:
    engine.use_time_zone("UTC")
    described: dict[str, tuple[Column, ...]] = {}
    found: dict[Shape, list[tuple[Listed, str, dict[str, Any]]]] = {}
    problems, contents, flaws = dict[str, str](), dict[str, str](), dict[str, Flaw]()
    stated, outlines = stated_types(engine, order.reader.types), dict[str, str]()
    unpacked: dict[str, str] = {}
    unproved, sums, digests = set[str](), dict[str, str](), dict[str, int]()
    old_fields = OldFields(engine, [folder / p for p in order.paths if not s3.is_url(p)])
    for path, held in chain(_each_held(order, folder), _outlived(engine, order, loan, problems)):
        problems.pop(path, None)
        flaws.pop(path, None)
        try:
            form, compression = kind_of(path, order.reader.format)
            with storage.blame(path), _hint(path, form), held as (local, file, fingerprint):
                own = _Bytes(order, path, (local, file, fingerprint))
                if form == "parquet":
                    shape, row = _read_footer(engine, own, described, old_fields, order, path)
                    unproved.update([path] * own.is_unproved)
                else:
                    compression = compression_of(local) if compression == "none" else compression
                    verify_archive(local, compression)
                    unpacked[path] = unpacked_of(local, compression) if order.is_hashed else ""
                    facts = engine, local, compression, order.reader, stated
                    is_tsv = ".tsv" in Path(path.lower()).suffixes
                    shape, row = (
                        delimited.examine(*facts, is_tsv)
                        if form == "csv"
                        else jsonl.examine(*facts)
                    )
                    _refuse_error_records(path, shape, stated)
                is_new = order.is_hashed and order.counted.get(path) != fingerprint
                if is_new and not order.declared and (form != "parquet" or own.is_decoded):
                    digests[path] = digest_of_rows(engine, local, form, shape)
                deletes = order.logged[path].deletes if order.declared else ()
                sums[path] = with_deletes(own.sums(), checksums(deletes, order.hashed.get(path)))
                if order.is_hashed and needs_content(path, file.size):
                    contents[path], outlines[path] = own.content, own.outline()
        except ChunkError as error:
            problems[path] = str(error)
            if isinstance(error.__cause__, Flawed):
                flaws[path] = error.__cause__.flaw
        except QueryError as error:
            problems[path] = storage.explain(path, error)
        else:
            keys = partition_keys(path, shape.with_index, row.pop("worded", ()))
            quirks = shape.quirks or ()
            if order.declared:
                file = replace(file, logged=order.logged[path])
                keys = given_keys(order.declared, order.logged[path], shape.columns)
            else:
                quirks += quirks_of(path, keys)
            shape = replace(shape, partitions=keys, quirks=quirks)
            found.setdefault(shape, []).append((file, fingerprint, row))
    groups = []
    for shape, results in found.items():
        files, fingerprints, rows = map(list, zip(*results, strict=True))
        names = dict.fromkeys(name for row in rows for name in row)
        summaries = pa.table({name: _array([row.get(name) for row in rows]) for name in names})
        marks = (
            {f.path: by[f.path] for f in files if by.get(f.path)}
            for by in (contents, outlines, unpacked, sums)
        )
        group = Group(shape, files, fingerprints, summaries, *marks)  # type: ignore[arg-type]
        doubted = [file.path for file in files if file.path in unproved]
        digested = {f.path: digests[f.path] for f in files if digests.get(f.path)}
        groups.append(replace(group, unproved=doubted, rows_digests=digested))
    local_problems = [path for path in problems if not s3.is_url(path)]
    rowless = [p for p in local_problems if unfinished.lacks_footer(folder / p)]
    copied = [old.path for old in order.emptied if was_copied(old, folder / old.path)]
    return Findings(groups, problems, rowless, copied, flaws)


def _refuse_error_records(path: str, shape: Shape, stated: Container[str]) -> None:
    """Firehose may file them under any prefix. A usual one is listed only if it was asked for."""
    is_asked_for = "rawdata" in stated or any(map(SIDE_FOLDERS.fullmatch, path.split("/")))
    if not is_asked_for and {"attemptsMade", "rawData"} <= {c.name for c in shape.columns}:
        raise ValueError(
            "it holds Firehose's error records. Use a glob that leaves their prefix out or, "
            "to read them, state the type of rawData"
        )


def needs_content(path: str, size: int) -> bool:
    """Whether its fingerprint is anything but a hash of all its bytes."""
    return size > storage.HASHED_WHOLE or s3.is_url(path)


def content_of(path: Path) -> str:
    """A hash of every byte. A small file's is its fingerprint."""
    is_small = path.stat().st_size <= storage.HASHED_WHOLE
    return storage.fingerprint(path) if is_small else storage.digest_whole(path)


def is_large(path: str, size: int, reader: ReaderOptions) -> bool:
    """Whether it can be counted long before all its bytes have been read."""
    return size > storage.HASHED_WHOLE and kind_of(path, reader.format)[0] == "parquet"


class _Bytes:
    """What an order has read of a file, beyond its footer."""

    def __init__(self, order: Inspect, path: str, held: Held) -> None:
        (self.local, file, fingerprint), old = held, order.hashed.get(path)
        is_object = s3.is_url(path)
        is_same = old and old.fingerprint == fingerprint and (is_object or file.stamp in old.stamps)
        if (
            old
            and not (is_same or is_object)
            and (file.size, file.stamp) == (old.size, *old.stamps)
        ):
            raise ValueError(DAMAGED)
        self._known = old.content if old and is_same else ""
        self._is_put_off = order.puts_off(path, file.size)
        is_wanted = self._is_put_off or order.is_screened or path in order.suspects
        self._is_outlined = (
            is_wanted and not self._known and is_large(path, file.size, order.reader)
        )
        self._rest: s3.Version | None = None
        """The object, if its local copy has only the footer."""
        if is_object and file.size > _most_fetched(order, path):
            self._rest = s3.Version(path, fingerprint, self.local.stat().st_size)
        is_asked = order.is_only_proof and not (self._known or self._is_put_off)
        is_whole = not self._rest and proving.is_proved(str(self.local), file.size)
        self._is_proved = is_asked or is_whole
        self.is_unproved = not (self._is_proved or (old and self._known and not old.is_unproved))
        self.is_read = self._is_proved and not self._rest
        is_short = file.size <= storage.HASHED_WHOLE or path in order.digested
        self.is_decoded = is_short and not self._rest
        """Whether its rows are to be digested."""
        is_parquet = kind_of(path, order.reader.format)[0] == "parquet"
        self.content, self._sums = self._known, old.sums if old and is_same else ""
        is_summed = bool(old and self._known and has_sums(old))
        if not (is_summed or self._is_put_off or (self._rest and not order.is_hashed)):
            self.content, self._sums = _hashes(
                self._rest or self.local, self.local, needs_content(path, file.size)
            )
            if self._known not in ("", self.content):
                raise ValueError(DAMAGED)
        self._was_read = not (is_summed or self._rest) and (self.is_read or not is_parquet)
        self._chunk = Chunk(0, path, fingerprint, file.size, sums=self._sums)

    def sums(self) -> str:
        """If all its rows have been read meanwhile, they must have come from the same bytes."""
        if self._was_read and self._sums:
            Check(str(self.local), self._chunk).require(None)
        return self._sums

    def outline(self) -> str:
        return _outline_of(self._rest or self.local) if self._is_outlined else ""

    def disproved(
        self, footer: pq.FileMetaData, stored: list[list[footers.Stored]], columns: Sequence[Column]
    ) -> list[tuple[str, Quirk]]:
        @contextmanager
        def fetched(version: s3.Version, group: int) -> Iterator[pq.ParquetFile]:
            with Copy(version.url, version) as copy:
                copy.start(footers.Wanted(range(footer.num_columns), lambda _: [group]))
                copy.wait()
                with pq.ParquetFile(copy.path, metadata=footer) as file:
                    yield file

        facts = footer, stored, columns, self._is_proved
        with suppress(pa.ArrowException):  # the scans will name the file
            if not self._rest:
                with pq.ParquetFile(self.local, metadata=footer) as file:
                    found = proving.disproved(lambda _: nullcontext(file), *facts)
                    times = [] if self._is_proved else proving.places_of_times(columns)
                    but = {c.name for place, c in enumerate(columns) if place not in times}
                    return found + proving.disproved(
                        lambda _: nullcontext(file), footer, stored, columns, True, but
                    )
            if self._is_proved:
                return proving.disproved(partial(fetched, self._rest), *facts)
        return []


def _outline_of(source: s3.Version | Path) -> str:
    if not isinstance(source, Path):
        return storage.outline(source.size, partial(s3.read, source))
    with source.open("rb") as file:
        number = file.fileno()
        return storage.outline(os.fstat(number).st_size, lambda a, b: os.pread(number, b - a, a))


def _hashes(source: s3.Version | Path, local: Path, with_content: bool) -> tuple[str, str]:
    """Its `content_of` and its sums, from one read. `local` need have only its footer."""
    summer = Summer(local, size := local.stat().st_size)
    data = summer.passing(storage.pieces_of(source) if isinstance(source, Path) else pieces(source))
    if size > storage.HASHED_WHOLE:
        return storage.digest_of(data), summer.sums
    whole = b"".join(map(bytes, data))
    return storage.fingerprint_of(whole) if with_content else "", summer.sums


def _object_hashes(version: s3.Version) -> tuple[str, str]:
    """A large object may not fit on the worker's disk."""
    with Copy(version.url, version) as copy:
        if version.size > GAP_BYTES:
            copy.start(footers.Wanted(()))
            with suppress(pa.ArrowException):  # it is not Parquet
                copy.wait()
        os.truncate(copy.path, version.size)
        return _hashes(version, Path(copy.path), with_content=True)


def _most_fetched(order: Inspect, path: str) -> float:
    """If the object has more bytes, its local copy has only the footer."""
    if kind_of(path, order.reader.format)[0] != "parquet":
        return inf
    if not order.is_hashed or path in order.hashed:
        return 0
    return MOST_COPIED if order.is_only_proof and not order.may_put_off else storage.HASHED_WHOLE


def identify(path: str, folder: Path) -> Chunk:
    """What a file is known by, as a chunk of no table."""
    if s3.is_url(path):
        with storage.blame(path):
            version = s3.current(path)
            outline = _outline_of(version) if version.size > storage.HASHED_WHOLE else ""
            content, sums = _object_hashes(version)
            chunk = Chunk(0, path, version.etag, version.size, content=content, sums=sums)
            return replace(chunk, outline=outline, unpacked=_unpacked_if_sound(version))
    with storage.blame(path), _held_still(path, folder) as (local, file, fingerprint):
        content, sums = _hashes(local, local, needs_content(path, file.size))
        chunk = Chunk(0, path, fingerprint, file.size, stamps=(file.stamp,))
        chunk = replace(chunk, content=content, sums=sums)
        outline = content and _outline_of(local)
        return replace(chunk, outline=outline, unpacked=_unpacked_if_sound(local))


def _unpacked_if_sound(source: s3.Version | Path) -> str:
    if isinstance(source, Path):
        try:
            verify_archive(source, compression := compression_of(source))
        except ValueError:
            return ""
        return unpacked_of(source, compression)
    if source.size < 3 or s3.read(source, 0, 3) not in ARCHIVES:
        return ""
    with Copy(source.url, source) as copy:
        copy.start(None)
        copy.wait()
        return _unpacked_if_sound(Path(copy.path))


def hash_whole(path: str, folder: Path) -> Hashed:
    with storage.blame(path), _held_still(path, folder, whole=True) as (_, file, digest):
        return Hashed(file, digest)


def _each_held(order: Inspect, folder: Path) -> Iterator[tuple[str, AbstractContextManager[Held]]]:
    """Objects in S3 are all fetched at once."""

    def hold(path: str) -> AbstractContextManager[Held]:
        is_parquet = kind_of(path, order.reader.format)[0] == "parquet"
        if is_parquet or s3.is_url(path) or path not in order.listed:
            return _held_still(path, folder, most_fetched=_most_fetched(order, path))
        return _held_finished(order.listed[path], folder, order)

    @contextmanager
    def arrival(path: str) -> Iterator[Held]:
        with nullcontext(fetches[path].result()) if path in fetches else hold(path) as held:
            yield held

    with ExitStack() as copies, SmallThreads() as threads:
        fetches = {
            url: threads.submit(lambda url: copies.enter_context(hold(url)), url)
            for url in filter(s3.is_url, order.paths)
        }
        yield from ((path, arrival(path)) for path in order.paths)


def holdable(files: Iterable[Listed]) -> dict[str, Key]:
    """By path, those that are worth holding until their turn."""
    closed = (f for f in files if not (f.is_open or f.logged or s3.is_url(f.path)))
    return {f.path: Key(f.path, "", f.size, (f.stamp,)) for f in closed}


def _outlived(
    engine: Engine, order: Inspect, loan: Loan | None, failed: Container[str]
) -> Iterator[tuple[str, AbstractContextManager[Held]]]:
    """The finished files that `failed` as they had been deleted since the listing.

    Without them, a worker that is a file's life behind would never make a whole version.
    """

    @contextmanager
    def copied(loan: Loan, key: Key) -> Iterator[Held]:
        with loan.copied(key) as copy:
            engine.allow([copy])
            yield copy, order.listed[key.path], storage.fingerprint(copy)

    for path, key in holdable(order.listed.values()).items():
        if loan and path in failed and loan.lay_still(key) >= unfinished.UNKNOWN_SECONDS:
            yield path, copied(loan, key)


@contextmanager
def _held_still(
    path: str, folder: Path, whole: bool = False, most_fetched: float = inf
) -> Iterator[Held]:
    """Raises if it changes."""
    file = _describe(path, folder)
    if s3.is_url(path):
        with Copy(path) as copy:
            copy.start(footers.Wanted(()) if file.size > most_fetched else None)
            etag = copy.wait()
            yield Path(copy.path), replace(file, inode=number_of(etag)), etag
    else:
        if abs(age := time.time() - file.stamp / 1e9) < CLOCK_TICK:
            time.sleep(CLOCK_TICK - age)
        try:
            digest = storage.digest_whole if whole else storage.fingerprint
            yield folder / path, file, digest(folder / path)
        except (ValueError, QueryError):  # which a change would explain
            if _describe(path, folder) == file:
                unfinished.require_closed(folder / path)
                raise
        else:
            if _describe(path, folder) == file:
                return
        raise Flawed(OVERTAKEN, "overtaken")


@contextmanager
def _held_finished(listed: Listed, folder: Path, order: Inspect) -> Iterator[Held]:
    """Raises unless this text file is closed, has lain still, and is as it was listed."""
    seconds = unfinished.require_closed(folder / listed.path, listed.is_open)
    if order.is_patient and seconds and listed.is_like(_describe(listed.path, folder)):
        time.sleep(seconds)
    with _held_still(listed.path, folder) as held:
        if not listed.is_like(held[1]):
            raise Flawed(OVERTAKEN, "overtaken")
        yield held


@contextmanager
def _hint(path: str, form: FileFormat) -> Iterator[None]:
    try:
        yield
    except pa.ArrowInvalid as error:
        if form != "parquet" or Path(path).suffix:
            raise
        raise ValueError(
            "it has no extension, so it is taken for Parquet. If it is CSV or JSON Lines, "
            f"state its `format`. {error}"
        ) from error


def _describe(path: str, folder: Path) -> Listed:
    if s3.is_url(path):
        return of_object(s3.identify(path))
    return of_status(path, str(folder / path), (folder / path).stat())


def _read_footer(
    engine: Engine,
    own: _Bytes,
    described: dict[str, tuple[Column, ...]],
    old_fields: OldFields,
    order: Inspect,
    listed: str,
) -> tuple[Shape, dict[str, Any]]:
    footer = footers.read_footer(path := own.local)
    own.is_decoded &= PART.encode() not in (footer.metadata or ())
    schema = repr(footer.schema).partition("\n")[2]  # the first line is the object's address
    has_instants = " int96 " in schema and is_from_spark(footer)
    schema += "instants" * has_instants
    if schema not in described:
        files = reader("parquet", [str(path)], Shape(()))
        described[schema] = tuple(engine.describe(f"FROM {files}"))
        if has_instants:
            described[schema] = with_instants(engine, path, described[schema])
    if (key := f"{schema} nested") not in described:
        arrows = footer.schema.to_arrow_schema()
        described[key] = lists.with_lost_structs(engine, arrows, described[schema])
    columns, written = described[key], described[schema] * (described[key] != described[schema])
    stored = footers.stored_columns(footer)
    quirks = find_quirks(old_fields, path, footer, stored, columns)
    quirks += tuple(own.disproved(footer, stored, columns))
    quirks += tuple(maps.with_repeats(listed, path, footer, stored, columns))
    shape = Shape(columns, quirks=tuple(dict.fromkeys(quirks)), written=written)
    far_times = tuple(footers.far_times(footer, stored, shape))
    far_times += tuple(footers.far_unranged(path, footer, shape) if own.is_read else ())
    is_split = any(map(splitting.is_split, stored))
    shape = replace(shape, dialect=Dialect(is_copied=is_split, far_times=far_times))
    row = footers.summarise(footer, stored, shape)
    if hides(columns, ROW_NUMBER):
        row |= {"blocks": 1, "block_rows": row["rows"]}
    if order.declared is None:
        name, values = indexes.named_range(footer)
        if name and not hides(columns, name.lower()):
            if hides(columns, ROW_NUMBER):
                raise ValueError(f"it has pandas' index {name}, and a column named {ROW_NUMBER}")
            shape, row = replace(shape, index=name), row | indexes.summarise(shape, values)
        return replace(shape, key_types=key_types(footer.metadata)), row
    reused = dict.fromkeys(order.logged[listed].reused or (), AMBIGUOUS)
    if (key := f"{schema} renamed {reused}") not in described:
        declared = replace(order.declared, aliases=order.declared.aliases | reused)
        described[key] = renamed(engine, declared, footer.schema.to_arrow_schema(), columns)
    require_nested_keys(order.declared, order.logged[listed], described[key])
    return _as_logged(shape, row, described[key], order.logged[listed])


def under_names(shape: Shape, columns: tuple[Column, ...]) -> Shape:
    """With the names that a log now gives to its columns."""
    if columns == shape.columns:
        return shape
    names = {old.name: new.name for old, new in zip(shape.columns, columns, strict=True)}
    quirks = tuple((names[name], quirk) for name, quirk in shape.quirks or ())
    return replace(shape, columns=columns, written=shape.written or shape.columns, quirks=quirks)


def _as_logged(
    shape: Shape, row: dict[str, Any], columns: tuple[Column, ...], logged: Logged
) -> tuple[Shape, dict[str, Any]]:
    """With the present names of its `columns`, and without its deleted rows."""
    shape = under_names(shape, columns)
    deleted, stored = positions(logged.deletes), row["rows"]
    if (deleted or shape.written) and hides((*columns, *shape.written), ROW_NUMBER):
        raise ValueError(f"it has deleted rows or renamed fields, and a column named {ROW_NUMBER}")
    if not deleted:
        return shape, row
    if deleted.max() >= stored:
        raise ValueError(f"its log deletes row {deleted.max()}, but it has only {stored} rows")
    live = stored - len(deleted)
    nulls = {name: {0: 0, stored: live}.get(row[name]) for name in row if name.startswith("nulls")}
    return replace(shape, has_deletes=True), row | nulls | {"rows": live}


def _array(values: list[Any]) -> pa.Array:
    """The values, with a type that another batch's can be joined to."""
    known = next((value for value in values if value is not None), None)
    if isinstance(known, pa.Scalar):
        return pa.array(values, known.type)
    try:
        return pa.array(values)
    except OverflowError:
        return pa.array(values, pa.decimal128(20))
