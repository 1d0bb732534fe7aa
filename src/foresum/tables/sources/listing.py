"""Which files a source names.

A source is a file, a folder or a glob: on a shared path, under `s3://`, or, after `workers:`,
inside each worker's own folder. Below the part of the source that was spelt out, names that begin
with `_` or `.` are writers' markers and work in progress, and are left out, as are notes, scripts,
writers' records of failures, and what `commits` rules out. Every other file must be of a known
format: one that was skipped in silence would make every answer wrong. A folder such as `_day=1` is
a partition, unless `asides` says otherwise.
A table that has a log is refused here, and is listed by `lakes`.
"""

import os
import re
import stat
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from fnmatch import fnmatchcase
from pathlib import Path, PurePosixPath

from msgspec import Struct

from foresum.model.errors import TableError, Unavailable
from foresum.model.table import Chunk, FileFormat, Logged
from foresum.tables.sources import asides, commits, managed
from foresum.tables.stores import s3, storage

ON_WORKERS, CATALOG = "workers:", "iceberg://"
WILDCARD = re.compile(r"[*?\[]")
UNDECODED = re.compile("[\\udc80-\\udcff]")
NOTES = re.compile(r"(?i)(readme|licen[cs]e)(\.txt)?|.*\.(md|rst|sql|py|ipynb|sh|ya?ml|toml|crc)")
"""Files that people keep beside their data, and that hold no rows."""
SIDE_FOLDERS = re.compile(
    r"(processing|format-conversion|metadata-extraction|decompression)-failed"  # Firehose
    r"|\+tmp|(beam-temp|temp-beam)-.*|CloudTrail-Digest"  # Kafka Connect, Beam and CloudTrail
)
SIDE_FILES = re.compile(r"manifest-(files|summary)\.(json|md5|checksum)")  # DynamoDB's exports
"""What writers leave among their output, in its own format, that is none of its rows."""
KAFKA_PARTS = re.compile(r".+(?:\+\d+\+\d+|([\W_])\d+\1\d{10,})(?P<part>\.keys|\.headers)\..+")
"""Kafka Connect's S3 sink may store these beside the file of the same records' values."""
WORKER_MARK = "worker.json"
WORKER_OWN = "packs", "staging", "spill", "held", "held.trash", "file-copies"
"""A worker's folder may lie inside a source. What it keeps there is no table's file."""
CODEC_NAMED = re.compile(r".*\.parquet\.(snappy|gz|gzip|zst|zstd|lz4|brotli)")
"""The ending names the compression of the pages, as in pandas' manual."""
COMPRESSIONS = {".gz": "gzip", ".zst": "zstd"}
OTHER_CODECS = ".bz2", ".snappy", ".lz4", ".deflate", ".lzo", ".xz", ".br", ".zip"
ONLY_CODECS = "Text is read plain, or from gzip or zstd, so unpack it or write it in one of those"
FORMATS: dict[str, FileFormat] = {
    ".parquet": "parquet",
    ".parq": "parquet",
    ".pq": "parquet",
    ".csv": "csv",
    ".tsv": "csv",
    ".jsonl": "jsonl",
    ".ndjson": "jsonl",
    ".json": "jsonl",
}


class Listed(Struct, frozen=True, array_like=True, omit_defaults=True):
    path: str
    """Absolute, a URL, or relative to the worker's own folder."""
    size: int
    stamp: int
    """The change time, in nanoseconds."""
    logged: Logged | None = None
    inode: int = 0
    """Of an object, a number for its ETag. 0 if it is unknown."""
    is_open: bool = False
    """Whether a watch has heard a write to it, and no close since."""

    def is_like(self, other: "Listed") -> bool:
        """Whether nothing shows them to be different files, or different versions of one."""
        is_other = self.inode and other.inode and self.inode != other.inode
        mine, theirs = ((f.size, f.stamp, f.logged and f.logged.lasting) for f in (self, other))
        return mine == theirs and not is_other


def as_listed(chunk: Chunk) -> dict[str, Listed]:
    """By holder, what it would list at the chunk's path if nothing had changed."""
    return {
        holder: Listed(chunk.path, chunk.size, stamp, chunk.logged, inode)
        for holder, stamp, inode in chunk.copies
    }


def of_status(path: str, real: str, status: os.stat_result) -> Listed:
    return Listed(path, status.st_size, status.st_ctime_ns, inode=storage.inode(real, status))


def of_object(identity: s3.Identity) -> Listed:
    return Listed(*identity[:3], inode=identity[3])


def settle(source: str) -> str:
    """The source as it is recorded: it means the same from any folder."""
    if source.startswith(ON_WORKERS):
        inside = PurePosixPath(source.removeprefix(ON_WORKERS))
        if inside.is_absolute() or ".." in inside.parts:
            raise TableError(f"{source} must name files inside the workers' own folders")
        return source
    if s3.is_url(source) or re.fullmatch(f"{CATALOG}[^/]+/.+", source):
        return source
    path = source.removeprefix("file://")
    if not path or re.match(r"\w+://", path):
        raise TableError(
            f"{source!r} is not a path, an s3:// URL, {ON_WORKERS}<glob> or "
            f"{CATALOG}<catalog>/<namespace>.<table>"
        )
    return str(Path(path).expanduser().absolute())


def root_of(source: str, path: str) -> str:
    """The folder or file that a settled source spells out. `path` is one of its files."""
    whole = source.removeprefix(ON_WORKERS).rstrip("/")
    whole = whole if s3.is_url(whole) else str(PurePosixPath(whole))
    root = whole if f"{path}/".startswith(f"{whole}/") else _split(whole)[0]
    return "" if root == "." else root


def kind_of(path: str, stated: FileFormat | None = None) -> tuple[FileFormat, str]:
    """A file's format and compression, by its name or else as `stated`."""
    name = PurePosixPath(path.lower())
    if CODEC_NAMED.fullmatch(name.name):
        return "parquet", "none"
    inner = FORMATS.get(PurePosixPath(name.stem).suffix, stated)
    if name.suffix in OTHER_CODECS and inner in ("csv", "jsonl"):
        raise TableError(f"{path} is compressed as {name.suffix}. {ONLY_CODECS}")
    compression = COMPRESSIONS.get(name.suffix)
    suffix = (name.with_suffix("") if compression else name).suffix
    form = FORMATS.get(suffix, stated)
    if form is None and not suffix:
        form = "parquet"  # as Hive and Trino name their files
    if form is None or (compression and form == "parquet"):
        raise TableError(
            f"{path} is not named as Parquet, CSV or JSON Lines (text may end in .gz or .zst). "
            "State its `format` or, to leave it out, use a glob such as *.parquet"
        )
    return form, compression or "none"


def list_files(source: str, folder: Path) -> list[Listed]:
    """The files of a settled source, in order. `folder` is this worker's own."""
    found = _list_objects(source) if s3.is_url(source) else Walk(source, folder).run()
    return sorted(found, key=lambda file: file.path)


def _list_objects(source: str) -> list[Listed]:
    """A folder that cannot hold a wanted file costs at most one page of the listing."""
    root, pattern = _split(source)
    start = (
        WILDCARD.split(pattern[0])[0] if pattern and not pattern[0].startswith(("_", ".")) else ""
    )

    def skips(url: str) -> str:
        names = url.removeprefix(root).split("/")[1:-1]
        for depth, name in enumerate(names, 1):
            if not _is_wanted(names[:depth], pattern, so_far=True):
                return "" if managed.is_told_by_names(name) else "/".join([root, *names[:depth]])
        return ""

    entries = [of_object(entry) for entry in s3.objects(root, start, skips)]
    below = _with_asides([entry.path.removeprefix(root).split("/")[1:] for entry in entries])
    found = [e for e, names in zip(entries, below, strict=True) if _takes(e.path, names, pattern)]
    paths = [file.path for file in found]
    if start and any(commits.is_governed(names[0]) for names in below if names):
        entries += [of_object(entry) for entry in s3.inside(root, "_")]
    managed.refuse_s3(f"{root}/{start}", paths, [entry.path for entry in entries])
    with s3.listing(root):
        void = commits.void(paths, {entry.path: entry for entry in entries})
    return [file for file in found if file.path not in void]


def join(folder: str, name: str) -> str:
    return name if folder == "." else f"{folder.rstrip('/')}/{name}"


class Walk:
    """One listing of a source on a file system. It can then look at some paths again."""

    def __init__(self, source: str, folder: Path) -> None:
        self._source, self._base = source, str(folder)
        whole = source.removeprefix(ON_WORKERS)
        with self._blame(whole):
            root, self._pattern = (whole, []) if (folder / whole).exists() else _split(whole)
        self.root = str(Path(root))
        self.folders: dict[str, int] = {}
        """Each with its change time before it was read."""
        self.bare: list[str] = []
        """The folders that hold nothing, as a mount point does without its disk."""
        self.linked: set[str] = set()
        """The files that are symbolic links, or have other names."""
        self._symbolic: set[str] = set()
        self._led_to: dict[str, tuple[int, int]] = {}
        """The device and inode of the folder that each link to one led to."""

    def run(self, enter: Callable[[str, str, int], None] | None = None) -> list[Listed]:
        """`enter` is told each folder's real path, listed path and device, before it is read."""
        found: list[Listed] = []
        markers: list[str] = []
        entered: dict[tuple[int, int], str] = {}
        pending: list[tuple[str, list[str]]] = [(self.root, [])]
        opened: list[tuple[str, list[str], list[str]]] = []
        with self._blame(self.root):
            while pending:
                path, below = pending.pop()
                status = self._stat(path, is_wanted := _is_wanted(below, self._pattern))
                if status and stat.S_ISDIR(status.st_mode):
                    if (twin := entered.setdefault((status.st_dev, status.st_ino), path)) != path:
                        raise TableError(
                            f"{twin} and {path} are one folder, whose rows would count twice"
                        )
                    self.folders[path] = status.st_ctime_ns
                    if enter:
                        enter(self._real(path), path, status.st_dev)
                    names = _names(self._real(path))
                    self.bare += [path] * all(name.startswith(".") for name in names)
                    if WORKER_MARK in names and "packs" in names:
                        names = [name for name in names if name not in (WORKER_MARK, *WORKER_OWN)]
                    opened.append((path, below, names))
                    markers += [self._real(join(path, n)) for n in filter(commits.is_marker, names)]
                elif status and is_wanted:
                    found.append(self._describe(path, status))
                if not pending:
                    pending, opened = self._inside(opened), []
            paths = (self._real(file.path) for file in found)
            managed.refuse_local(paths, map(self._real, self._symbolic))
            if markers:
                void = commits.void([self._real(f.path) for f in found], commits.versions(markers))
                found = [file for file in found if self._real(file.path) not in void]
        return found

    def _inside(
        self, opened: list[tuple[str, list[str], list[str]]]
    ) -> list[tuple[str, list[str]]]:
        """What may be wanted in the folders of one depth, which are given with their names."""
        inside = [(join(path, n), [*below, n]) for path, below, names in opened for n in names]
        if any(asides.is_odd(below[-1]) for _, below in inside):
            marks = _marks((tuple(b), "=" in b[-1] and self.is_folder(path)) for path, b in inside)
            inside = [(path, [*b[:-1], marks.get(tuple(b), b[-1])]) for path, b in inside]
        return [entry for entry in inside if _takes(*entry, self._pattern, so_far=True)]

    def again(self, paths: Iterable[str]) -> dict[str, Listed]:
        """Those of these wanted paths that are files now."""
        with self._blame(self.root):
            known = self.linked.copy()
            found = {p: self._describe(p, s) for p in paths if (s := self._stat(p, True))}
            links = map(self._real, self._symbolic - known)
            managed.refuse_local(map(self._real, found.keys() - known), links)
        return found

    def is_led_elsewhere(self) -> bool:
        """Whether a link to a folder has been switched or broken, anywhere along its way."""
        try:
            now = {path: os.stat(self._real(path)) for path in self._led_to}  # noqa: PTH116
        except OSError:
            return True
        return self._led_to != {path: (s.st_dev, s.st_ino) for path, s in now.items()}

    def has_changed_folder(self) -> bool:
        """Each is opened, as NFS would otherwise give the times that it has cached."""
        for path, stamp in self.folders.items():
            try:
                descriptor = os.open(self._real(path), os.O_RDONLY | os.O_DIRECTORY)
                try:
                    if os.fstat(descriptor).st_ctime_ns != stamp:
                        return True
                finally:
                    os.close(descriptor)
            except OSError:
                return True
        return False

    def may_want(self, path: str) -> bool:
        """Whether it, or something inside it, may be one of the source's files."""
        return _is_wanted(self._below(path), self._pattern, so_far=True) or (
            path.rpartition("/")[2] in managed.LOGS
        )

    def wants(self, path: str) -> bool:
        return _is_wanted(self._below(path), self._pattern)

    def is_folder(self, path: str) -> bool:
        return Path(self._real(path)).is_dir()

    def _below(self, path: str) -> list[str]:
        return path.removeprefix(join(self.root, "")).split("/")

    def _real(self, path: str) -> str:
        return path if path[0] == "/" else f"{self._base}/{path}"

    def _stat(self, path: str, is_wanted: bool) -> os.stat_result | None:
        """None if it has gone. A broken link is an error, as it may have led to files."""
        real = self._real(path)
        self.linked.discard(path)
        self._symbolic.discard(path)
        try:
            status = os.lstat(real)
        except (FileNotFoundError, NotADirectoryError):
            for above in Path(real).parents if path == self.root else ():
                if above.is_symlink():
                    above.stat()
            return None
        if is_link := stat.S_ISLNK(status.st_mode):
            try:
                status = Path(real).stat()
            except FileNotFoundError:
                if os.path.lexists(real) and (is_wanted or not _is_a_files_name(path)):
                    raise
                return None
            if stat.S_ISDIR(status.st_mode):
                self._led_to[path] = status.st_dev, status.st_ino
        if is_wanted and stat.S_ISREG(status.st_mode) and (is_link or status.st_nlink > 1):
            self.linked.add(path)
            self._symbolic.update([path] * is_link)
        return status

    def _describe(self, path: str, status: os.stat_result) -> Listed:
        if not stat.S_ISREG(status.st_mode) or UNDECODED.search(path):
            raise TableError(f"{path!a} is not an ordinary file with a UTF-8 name")
        return of_status(path, self._real(path), status)

    @contextmanager
    def _blame(self, root: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            kind = Unavailable if storage.is_passing(error, self._real(root or ".")) else TableError
            raise kind(f"cannot list {self._source}: {error}") from error


def _names(folder: str) -> list[str]:
    try:
        return os.listdir(folder)  # noqa: PTH208
    except FileNotFoundError:
        return []


def _is_a_files_name(path: str) -> bool:
    """Whether it is that of a note, which is not taken for a folder's."""
    name = path.rpartition("/")[2]
    return "=" not in name and bool(NOTES.fullmatch(name))


def set_aside(source: str, paths: list[str]) -> list[str]:
    """Those of one holder's files that a listing would now leave out for a folder's name."""
    root = root_of(source, paths[0])
    pattern = PurePosixPath(source.removeprefix(ON_WORKERS)).parts[len(PurePosixPath(root).parts) :]
    below = _with_asides([path.removeprefix(root).lstrip("/").split("/") for path in paths])
    return [
        path
        for path, names in zip(paths, below, strict=True)
        if any(map(asides.is_odd, names[:-1])) and not _takes(path, names, list(pattern))
    ]


def _split(source: str) -> tuple[str, list[str]]:
    """The part that is spelt out, and the patterns for each level below it."""
    parts = source.rstrip("/").split("/")
    first = next((i for i, part in enumerate(parts) if WILDCARD.search(part)), len(parts))
    return "/".join(parts[:first]) or ("/" if source.startswith("/") else "."), parts[first:]


def _marks(entries: Iterable[tuple[asides.Names, bool]]) -> dict[asides.Names, asides.Aside]:
    """`entries` are all of one depth, and say whether they are folders."""
    level: dict[asides.Names, set[str]] = defaultdict(set)
    has_others = False
    for (*above, name), is_folder in entries:
        if is_folder and "=" in name and not name.startswith("."):
            level[tuple(above)].add(name)
        else:
            has_others = has_others or _is_wanted([name], [])
    return asides.mark(level, has_others)


def _with_asides(paths: list[list[str]]) -> list[list[str]]:
    """Marks whole paths, each as its names."""
    depths = {i for names in paths for i, name in enumerate(names[:-1]) if asides.is_odd(name)}
    for i in sorted(depths):
        deep = [names for names in paths if names[i:] and _is_wanted(names[:i], [], so_far=True)]
        marks = _marks({(tuple(names[: i + 1]), len(names) > i + 1) for names in deep})
        for names in deep:
            names[i] = marks.get(tuple(names[: i + 1]), names[i])
    return paths


def _takes(path: str, names: list[str], pattern: list[str], so_far: bool = False) -> bool:
    """As `_is_wanted`, but it raises `TableError` if that depends on a folder that is in doubt."""
    if _is_wanted(names, pattern, so_far):
        return True
    if _is_wanted(
        [str(n) if isinstance(n, asides.Doubtful) else n for n in names], pattern, so_far
    ):
        raise asides.refusal(path)
    return False


def matches(path: str, glob: str) -> bool:
    """Whether a call's glob names this file of a table, as it would if it were a source.

    So `*` stays within a name, `**` spans folders, and a folder stands for all that is in it.
    """
    pattern = glob.removeprefix(ON_WORKERS).rstrip("/")
    return bool(pattern) and _fits(path.split("/"), pattern.split("/"), lambda *_: (False, False))


def _is_wanted(names: list[str], pattern: list[str], so_far: bool = False) -> bool:
    """As `_fits`, without what writers leave beside their rows."""
    return _fits(names, pattern, _sort_out, so_far)


def _fits(
    names: list[str],
    pattern: list[str],
    sort_out: Callable[[list[str], list[str], bool], tuple[bool, bool]],
    so_far: bool = False,
) -> bool:
    """Whether the path matches, or lies in a folder that does; `so_far`, whether it yet may."""
    if not names:
        return so_far or not pattern
    (name, *rest), (is_never, is_marker) = names, sort_out(names, pattern, so_far)
    if is_never:
        return False
    if not pattern:
        return not is_marker and _fits(rest, pattern, sort_out, so_far)
    if pattern[0] == "**":
        return _fits(names, pattern[1:], sort_out, so_far) or (
            not is_marker and _fits(rest, pattern, sort_out, so_far)
        )
    if is_marker and pattern[0][0] != name[0]:
        return False
    return fnmatchcase(name, pattern[0]) and _fits(rest, pattern[1:], sort_out, so_far)


def _sort_out(names: list[str], pattern: list[str], so_far: bool) -> tuple[bool, bool]:
    """Whether the first name is never wanted, and whether only a pattern that spells it does."""
    name, rest = names[0], names[1:]
    is_marker = name.startswith(".") or name.endswith("_$folder$")
    is_side = bool(SIDE_FOLDERS.fullmatch(name) or SIDE_FILES.fullmatch(name))
    is_marker |= is_side
    if name.startswith("_"):
        is_partition = "=" in name and (rest or so_far) and not asides.SCRATCH.match(name)
        is_marker |= not is_partition or isinstance(name, asides.Aside)
    is_note = not (rest or so_far) and bool(NOTES.fullmatch(name))
    kafka = None if rest else KAFKA_PARTS.fullmatch(name)
    return is_note or bool(kafka and kafka["part"] not in "".join(pattern)), is_marker
