"""What a worker finds out about a batch of files: fingerprints, shapes and summaries.

A Parquet file costs one footer, and a text file one reading. A file that cannot be read is
reported, and does not stop the batch, as another worker may hold a sound copy.
"""

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any

import pyarrow as pa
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
    ReaderOptions,
    Shape,
)
from foresum.tables import (
    delimited,
    growing,
    jsonl,
    parquet,
    proving,
    s3,
    splitting,
    storage,
    unfinished,
)
from foresum.tables.dialect import verify_archive
from foresum.tables.downloads import Copy, SmallThreads
from foresum.tables.lakes.commit import Declared
from foresum.tables.lakes.evolution import check_fields, given_keys
from foresum.tables.listing import Listed, kind_of, of_status
from foresum.tables.partitions import partition_keys
from foresum.tables.quirks import OldFields, find_quirks, is_from_spark, with_instants
from foresum.tables.relation import ROW_NUMBER, hides, reader
from foresum.tables.rotation import came_after
from foresum.tables.schema import stated_types

CLOCK_TICK, S3_TICK = 0.02, 1.2
"""Change times advance in ticks. A file is read only once a rewrite would get a later one."""
UNFINISHED = "it is still being written"
OVERTAKEN = "it has changed since it was listed"
"""Said of a file that may have been rotated meanwhile. Another listing would tell."""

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
    is_unasked: bool = False
    """Whether the files were only noticed. If so, nobody has said that they are finished."""
    earlier: dict[str, tuple[int, str]] = {}
    """The size and fingerprint that the table has for some of them, by path."""
    logs: list[str] = []
    """The paths that have been seen to grow or to be rotated, or never hold still."""
    bare: list[str] = []
    """Those of them whose chunk has no rows. A log that is begun anew begins with that too."""
    listed: dict[str, Listed] = {}
    """How the text files among `paths` were listed."""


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


class Findings(Struct, frozen=True):
    groups: list[Group]
    problems: dict[str, str]
    """Why a file could not be read, by path."""
    rowless: list[str] = []
    """Those of them that are Parquet files with no footer yet."""
    appended: list[str] = []
    """Those that still begin with the table's chunk."""
    begun_anew: list[str] = []
    """And those that are longer than it, but do not."""


def inspect(engine: Engine, order: Inspect, folder: Path) -> Findings:
    engine.use_time_zone("UTC")
    described: dict[str, tuple[Column, ...]] = {}
    found: dict[Shape, list[tuple[Listed, str, dict[str, Any]]]] = {}
    problems: dict[str, str] = {}
    stated = stated_types(engine, order.reader.types)
    old_fields = OldFields(engine, [folder / p for p in order.paths if not s3.is_url(p)])
    for path, held in _each_held(order, folder):
        try:
            form, compression = kind_of(path, order.reader.format)
            with storage.blame(path), _hint(path, form), held as (local, file, fingerprint):
                if form == "parquet":
                    is_local = not s3.is_url(path)
                    shape, row = _read_footer(
                        engine, local, described, old_fields, order.declared, is_local
                    )
                else:
                    verify_archive(local, compression)
                    if (form, compression) == ("csv", "none") and not s3.is_url(path):
                        unfinished.await_last_line(local, order.is_unasked)
                    facts = engine, local, compression, order.reader, stated
                    is_tsv = ".tsv" in Path(path.lower()).suffixes
                    shape, row = (
                        delimited.examine(*facts, is_tsv)
                        if form == "csv"
                        else jsonl.examine(*facts)
                    )
        except ChunkError as error:
            problems[path] = str(error)
        except QueryError as error:
            problems[path] = storage.explain(path, error)
        else:
            keys = partition_keys(path, shape.columns, row.pop("worded", ()))
            if order.declared:
                file = replace(file, logged=order.logged[path])
                keys = given_keys(order.declared, order.logged[path], shape.columns)
            shape = replace(shape, partitions=keys, quirks=shape.quirks or ())
            found.setdefault(shape, []).append((file, fingerprint, row))
    groups = []
    for shape, results in found.items():
        files, fingerprints, rows = map(list, zip(*results, strict=True))
        names = dict.fromkeys(name for row in rows for name in row)
        summaries = pa.table({name: _array([row.get(name) for row in rows]) for name in names})
        groups.append(Group(shape, files, fingerprints, summaries))
    local_problems = [path for path in problems if not s3.is_url(path)]
    rowless = [p for p in local_problems if unfinished.lacks_footer(folder / p)]
    appended, begun_anew = [], []
    for path in order.earlier.keys() & local_problems:
        with suppress(OSError):
            if growing.is_appended(folder / path, *order.earlier[path]):
                appended.append(path)
            elif (folder / path).stat().st_size > order.earlier[path][0]:
                begun_anew.append(path)
    return Findings(groups, problems, rowless, appended, begun_anew)


def hash_whole(path: str, folder: Path) -> Hashed:
    with storage.blame(path), _held_still(path, folder, whole=True) as (_, file, digest):
        return Hashed(file, digest)


def _each_held(order: Inspect, folder: Path) -> Iterator[tuple[str, AbstractContextManager[Held]]]:
    """Objects in S3 are all fetched at once."""

    def is_plain(path: str) -> bool:
        form, compression = kind_of(path, order.reader.format)
        return form != "parquet" and compression == "none" and not s3.is_url(path)

    def hold(path: str) -> AbstractContextManager[Held]:
        if is_plain(path) and (path in order.earlier or order.is_unasked):
            return _held_as_it_grows(path, folder, order)
        is_parquet = kind_of(path, order.reader.format)[0] == "parquet"
        return _held_still(path, folder, is_parquet=is_parquet)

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


@contextmanager
def _held_still(
    path: str, folder: Path, whole: bool = False, is_parquet: bool = False
) -> Iterator[Held]:
    """Raises if it changes."""
    file = _describe(path, folder)
    tick = S3_TICK if s3.is_url(path) else CLOCK_TICK
    if abs(age := time.time() - file.stamp / 1e9) < tick:
        time.sleep(tick - age)
    if s3.is_url(path):
        with Copy(path) as copy:
            copy.start(parquet.Wanted(()) if is_parquet else None)
            yield Path(copy.path), file, copy.wait()
    else:
        try:
            yield folder / path, file, storage.fingerprint(folder / path, whole)
        except (ValueError, QueryError):  # which a change would explain
            if _describe(path, folder) == file:
                raise
        else:
            if _describe(path, folder) == file:
                return
        raise ValueError(UNFINISHED)


@contextmanager
def _held_as_it_grows(path: str, folder: Path, order: Inspect) -> Iterator[Held]:
    """If lines have only been added, a copy of the whole ones, so that more may come meanwhile.

    So too if a log has been begun anew. No file is taken that was rotated after the listing, which
    then lacks the file that has its old lines.
    """

    def is_rotated(now: Listed) -> bool:
        has_old_rows, listed = is_appended and path not in order.bare, order.listed.get(path)
        return bool(listed and not has_old_rows and came_after(listed, now, local, is_log))

    size, fingerprint = order.earlier.get(path, (0, ""))
    local, file = folder / path, _describe(path, folder)
    is_appended, is_log = growing.is_appended(local, size, fingerprint), path in order.logs
    is_begun_anew = order.is_unasked and is_log and file.size != size
    end = growing.lines_end(local, file.size) if is_appended or is_begun_anew else 0
    if end > (size if is_appended else 0) and (
        end == file.size or (order.is_unasked and unfinished.may_have_writer(local))
    ):
        time.sleep(CLOCK_TICK)
        with growing.start_of(local, end) as copy:
            whole = storage.fingerprint(copy, whole=True) + storage.GROWN
            is_start = storage.matches(local, whole, end) and growing.lines_end(copy, end) == end
            is_start = is_start and (not is_appended or storage.matches(copy, fingerprint, size))
            now = _describe(path, folder)
            if not is_start or now.inode != file.inode:
                raise ValueError(UNFINISHED)
            if is_rotated(now):
                raise ValueError(OVERTAKEN)
            yield copy, replace(file, size=end), whole
    else:
        has_grown = is_appended or fingerprint.endswith(storage.GROWN)
        with _held_still(path, folder, whole=has_grown) as (_, file, found):
            if is_rotated(file):
                raise ValueError(OVERTAKEN)
            yield local, file, found + storage.GROWN * has_grown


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
        return Listed(*s3.describe(path))
    return of_status(path, str(folder / path), (folder / path).stat())


def _read_footer(
    engine: Engine,
    path: Path,
    described: dict[str, tuple[Column, ...]],
    old_fields: OldFields,
    declared: Declared | None,
    is_whole: bool,
) -> tuple[Shape, dict[str, Any]]:
    footer = parquet.read_footer(path)
    if declared:
        check_fields(declared, footer.schema.to_arrow_schema())
    schema = repr(footer.schema).partition("\n")[2]  # the first line is the object's address
    has_instants = " int96 " in schema and is_from_spark(footer)
    schema += "instants" * has_instants
    if schema not in described:
        files = reader("parquet", [str(path)], Shape(()))
        described[schema] = tuple(engine.describe(f"FROM {files}"))
        if has_instants:
            described[schema] = with_instants(engine, path, described[schema])
    columns = described[schema]
    stored = parquet.stored_columns(footer)
    quirks = find_quirks(old_fields, path, footer, stored, columns)
    if is_whole:  # of an object, only the footer has been fetched
        is_small = proving.is_proved(str(path), path.stat().st_size)
        quirks += tuple(proving.disproved(path, footer, stored, columns, is_small))
    shape = Shape(columns, quirks=tuple(dict.fromkeys(quirks)), has_units=True)
    far_times = tuple(parquet.far_times(footer, stored, shape))
    is_split = any(map(splitting.is_split, stored))
    shape = replace(shape, dialect=Dialect(is_copied=is_split, far_times=far_times))
    row = parquet.summarise(footer, stored, shape)
    if hides(columns, ROW_NUMBER):
        row |= {"blocks": 1, "block_rows": row["rows"]}
    return shape, row


def _array(values: list[Any]) -> pa.Array:
    """The values, with a type that another batch's can be joined to."""
    known = next((value for value in values if value is not None), None)
    if isinstance(known, pa.Scalar):
        return pa.array(values, known.type)
    try:
        return pa.array(values)
    except OverflowError:
        return pa.array(values, pa.decimal128(20))
