"""The record: everything that clients sent and received, and every fault, in one folder.

`record.jsonl` has one event a line, timed by the recording machine's monotonic clock. What a
snapshot held is kept once under `contents/`, by its digest, in two forms. A *glance* is its header
and first rows, written alike for the Python client and for raw HTTP so that the two can be
compared. The *whole* is every row, bound, subtotal and chunk list.
"""

import hashlib
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal

import msgspec
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

import foresum
from faults.raw import Failure

STEPS = {
    "reduced on workers": r"rows in \d+ parts",
    "shrunk on workers": "shrinking the state",
    "assigned through cells": r"assigned through \d+ cells",
    "read shards through cells": "reading shards through cells",
    "asked for a wave of shards": r"asking \d+ workers for \d+ of \d+ shards",
    "met a missing or damaged shard": "shards are missing or damaged",
    "left its shards for the files": "chunks from their files, as",
    "scouted a top N": "scouting the shards",
    "counted only a top N's winners": "groups that can make the limit",
    "counted a slice of its keys": "ranges of the key",
}
"""What a job's log says of each."""
EXCUSED = {"Silence", "Unavailable", "Refused", "Overloaded"}
"""The errors that a client must expect while faults are on."""
ANSWER, MISS = "an answer", "miss "
"""An `Asked` that was compared with DuckDB, and how the kind of a mistimed `Fault` begins."""
GLANCE_ROWS = 20
PARTS = ("values", "low", "high", "subtotal")
LISTS = ("scanned", "sampled", "pruned", "unread")
HEADER = (
    *("version", "table_version", "ready", "exact", "confidence", "cost", "elapsed"),
    *("stale", "checked", "moves"),
)


class Start(msgspec.Struct, tag=True):
    wall: float
    monotonic: float
    format: int = 1


class Call(msgspec.Struct, tag=True, omit_defaults=True):
    """One exchange. Each snapshot of a stream is a call of its own, and so is the stream's end."""

    op: Literal["submit", "stream", "end", "newest", "status", "read", "list", "story", "cancel"]
    client: str
    via: str
    """`python`, or the URL of the one coordinator that was asked."""
    sent: float
    received: float = 0.0
    job: str = ""
    request: dict[str, Any] = {}
    submitted: float | None = None
    """By the clock of the coordinator that took a submit."""
    asked: int | None = None
    """The version that a `read` asked for, or that a stream was to start after."""
    last: bool = False
    """Made after the faults had ended."""
    error: str = ""
    message: str = ""
    version: int | None = None
    state: str = ""
    glance: str = ""
    whole: str = ""
    jobs: dict[str, int | None] = {}
    """The seed of each job that a `list` gave."""
    paths: dict[str, int] = {}
    """How many chunks took each access path, by a `story`."""
    steps: list[str] = []
    """Which of `STEPS` its log tells of, if a planner still remembers it."""


class TableCall(msgspec.Struct, tag=True, omit_defaults=True):
    """A write to a table, over all its attempts, or a read of it."""

    op: str
    """`add`, `refresh`, `upload`, `drop` or `read`."""
    table: str
    sent: float
    received: float = 0.0
    rows: int = 0
    """What the write leaves in the table, or the read found. With none, there is no table."""
    last: bool = False
    error: str = ""
    message: str = ""


class Statement(msgspec.Struct, tag=True, omit_defaults=True):
    """A write of `faults.statements`, over all its attempts."""

    op: str
    then: str
    """What its client does next, or `refuse` or `fail` if it is meant to meet that."""
    table: str
    number: int
    sent: float
    received: float = 0.0
    job: str = ""
    error: str = ""
    message: str = ""

    @property
    def rows(self) -> int:
        """What it would leave under the name."""
        return 0 if self.op.startswith("drop") else self.number


class Look(msgspec.Struct, tag=True, omit_defaults=True):
    """At a statement's job, which has no `state` if there is none. With no `job`, at its name."""

    table: str
    job: str
    sent: float
    received: float = 0.0
    cancels: bool = False
    last: bool = False
    state: str = ""
    rows: int = 0
    error: str = ""
    message: str = ""


class Backup(msgspec.Struct, tag=True, omit_defaults=True):
    file: str
    sent: float
    received: float = 0.0
    last: bool = False
    left: list[str] = []
    """The files that the command left, drafts too."""
    error: str = ""
    message: str = ""


class Restore(msgspec.Struct, tag=True, omit_defaults=True):
    """Unless it failed, the events up to the next are of the restored cluster."""

    file: str
    sent: float
    received: float = 0.0
    error: str = ""
    message: str = ""


class Purged(msgspec.Struct, tag=True):
    sent: float
    ended: float
    searched: float
    before: dict[str, list[str]]
    places: dict[str, list[str]]
    """These two are the files that held the planted value, by node."""
    left: list[str] = []
    """What else still has it."""


class Witnessed(msgspec.Struct, tag=True, omit_defaults=True):
    """A call under a name that makes no other."""

    action: str
    """As the audit log has it."""
    user: str
    job: str
    received: float = 0.0
    error: str = ""
    message: str = ""


class AuditLog(msgspec.Struct, tag=True, omit_defaults=True):
    """As one coordinator gave it, after the faults had ended."""

    via: str
    sent: float
    received: float = 0.0
    records: list[tuple[str, str, str, str]] = []
    """The action, the outcome, the user, and the job or else the table."""
    error: str = ""
    message: str = ""


class Edition(msgspec.Struct, tag=True):
    """One file of a changing table was added, removed or rewritten, between two times."""

    number: int
    file: str
    began: float
    changed: float
    stale: tuple[float, float] | None = None
    """From when the table said that it was stale, until its refresh was sent."""
    refreshed: float | None = None
    """When that was acknowledged, if it was."""
    table: str = "changing"


class Fault(msgspec.Struct, tag=True):
    kind: str
    nodes: list[str]
    began: float
    ended: float
    detail: str = ""


class Mishap(msgspec.Struct, tag=True):
    """A node did something of its own accord: it `exited`, or stayed `unfit` with no fault on.

    Or one of its processes `froze`, or `crashed`, which a retry would hide. Or the pool
    stayed `short` of copies. Or it `collapsed` under load, and then `node` says how.
    """

    kind: Literal["exited", "unfit", "froze", "crashed", "short", "collapsed"]
    node: str
    at: float
    detail: str = ""


class Asked(msgspec.Struct, tag=True):
    """What became of a query that its client checks, unless a fault kept it from being answered."""

    client: str
    query: str
    outcome: Literal["right", "wrong", "failed"]
    message: str = ""


Exchange = Call | TableCall | Statement | Look | Backup | Restore | Witnessed | AuditLog
Event = Start | Exchange | Asked | Purged | Edition | Fault | Mishap
Finding = tuple[str, str]
"""The promise that was broken, and how."""


def digest(*parts: bytes) -> str:
    return hashlib.sha256(b"\0".join(parts)).hexdigest()[:24]


def table_bytes(table: pa.Table) -> bytes:
    """Equal for equal cells, to the last bit of a float, however the table is laid out."""
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(table, sink)
    return bytes(sink.getvalue())


def _cells(cells: Iterable[Any]) -> list[Any]:
    return [cell if cell is None or isinstance(cell, str) else float(cell) for cell in cells]


class Record:
    """Safe to share between threads."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "record.jsonl"
        self.bills = folder / "bills"
        """The files of `faults.bills`, if the load has that table."""
        self._contents = folder / "contents"
        self._kept: set[str] = set()
        self._lock = threading.Lock()

    def begin(self) -> None:
        self._contents.mkdir(parents=True)
        self.add(Start(time.time(), time.monotonic()))

    def add(self, event: Event) -> None:
        with self._lock, self.path.open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")

    @contextmanager
    def timing(self, call: Exchange) -> Iterator[None]:
        """Records the exchange that the block makes. An error is recorded, and not raised."""
        try:
            yield
        except Exception as error:
            call.error = error.error if isinstance(error, Failure) else type(error).__name__
            call.message = str(error)[:500]
        call.received = call.received or time.monotonic()
        self.add(call)

    def events(self) -> list[Event]:
        return msgspec.json.Decoder(Event).decode_lines(self.path.read_bytes())

    def keep_json(self, body: dict[str, Any]) -> str:
        """Keeps the glance of a snapshot that came by HTTP."""
        rows = {
            f"{part}.{column['name']}": _cells(column[part])
            for column in body["columns"]
            for part in PARTS
            if column.get(part) is not None
        }
        header = {name: body[name] for name in HEADER}
        return self._keep(header | {"rows": body["rows"], "chunks": body["chunks"], "first": rows})

    def keep_snapshot(self, snapshot: foresum.Snapshot) -> tuple[str, str]:
        """Keeps the glance and the whole of a snapshot that came by the Python client."""
        columns = {
            f"{part}.{name}": getattr(snapshot, part)[name]
            for part in PARTS
            for name in getattr(snapshot, part).column_names
        }
        chunks = {name: list(getattr(snapshot.chunks, name)) for name in LISTS}
        header = {name: getattr(snapshot, name) for name in HEADER}
        first = {name: _cells(cells[:GLANCE_ROWS].to_pylist()) for name, cells in columns.items()}
        counts = {name: len(paths) for name, paths in chunks.items()}
        glance = self._keep(header | {"rows": snapshot.num_rows, "chunks": counts, "first": first})

        table = pa.table(columns | {"headline": snapshot.headline})
        rows = digest(table_bytes(table))
        if self._is_new(rows):
            pyarrow.parquet.write_table(table, self._contents / rows, compression="zstd")
        # A join moves when either of its tables does, and `table_version` is of only one.
        header["table_version"] = " ".join(sorted(snapshot.manifest.table_names))
        header["rehomed"] = snapshot.manifest.rehomed
        return glance, self._keep(header | {"chunks": self._keep(chunks), "rows": rows})

    def content(self, name: str) -> dict[str, Any]:
        return msgspec.json.decode((self._contents / name).read_bytes(), type=dict[str, Any])

    def edition(self, table: str, number: int) -> Path:
        """A folder with the files that a changing table then had."""
        return self.path.parent / "editions" / table / str(number)

    def rows(self, name: str) -> pa.Table:
        """Columns are named as in `low.spend`, and the last is `headline`."""
        return pyarrow.parquet.ParquetFile(self._contents / name).read(use_threads=False)

    def _keep(self, content: dict[str, Any]) -> str:
        text = msgspec.json.encode(content, order="sorted")
        name = digest(text)
        if self._is_new(name):
            (self._contents / name).write_bytes(text)
        return name

    def _is_new(self, name: str) -> bool:
        with self._lock:
            is_new = name not in self._kept
            self._kept.add(name)
        return is_new
