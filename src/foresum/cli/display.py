"""What the terminal shows: a job's table while it tightens, and its answer at the end.

The answer alone goes to standard output, and all else to standard error. Nothing that came from
the data or from another user reaches either as markup or as a terminal escape.
"""

import shutil
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import IO, Any, cast

import click
from rich import box
from rich.cells import cell_len
from rich.console import Console, Group, JustifyMethod, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from foresum.cli.options import Output
from foresum.client import Job, Snapshot, present
from foresum.client.job import (
    IN_TRANSACTION,
    TOO_LATE,
    awaits_commit,
    ending_at_interrupt,
    is_too_late,
    telling_outcome,
)
from foresum.client.transport import ahead
from foresum.model.arrow.export import AT_ONCE, Exporter, Format
from foresum.model.errors import Error
from foresum.model.success import is_success
from foresum.system import drafted

STYLES = {"estimate": "bold black on yellow", "ready": "bold black on cyan", "exact": "bold green"}
AROUND_THE_ROWS, FOLDED, GAP = 9, 4, 3
TICK_SECONDS, LOGGED_TICK_SECONDS = 1.0, 10.0
UNLIMITED = 100_000
"""The width of a console that is not a terminal, so that no value is folded."""


def console(file: IO[str]) -> Console:
    width = None if file.isatty() else UNLIMITED
    return Console(file=file, width=width, markup=False, highlight=False, emoji=False)


def say(message: str) -> None:
    click.echo(present.harmless(message, keep="\n"), err=True)


def listing(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = Table(box=None, pad_edge=False)
    for name in header:
        table.add_column(name, overflow="fold")
    for row in rows:
        table.add_row(*(Text(present.harmless(str(cell))) for cell in row))
    console(sys.stdout).print(table)


def answer(snapshot: Snapshot, rows: int) -> RenderableType:
    return Group(_table(snapshot, rows), status(snapshot))


def _table(snapshot: Snapshot, rows: int) -> RenderableType:
    manifest, cells = snapshot.manifest, snapshot.head(rows)
    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False)
    texts, columns = [], present.columns(manifest, cells)
    has_room = sum(map(_least_width, columns)) <= shutil.get_terminal_size().columns
    for column in columns:
        whole = has_room and column.is_numeric  # text is folded before any number is
        side: JustifyMethod = "right" if column.is_numeric else "left"
        table.add_column(Text(column.name), justify=side, overflow="fold", no_wrap=whole)
        texts.append(column.values)
        if column.bounds is not None:
            colour = "cyan" if snapshot.ready else "yellow"
            table.add_column(style=colour, overflow="fold", no_wrap=whole)
            texts.append(column.bounds)
    if doubtful := set(manifest.answer.in_doubt):
        table.add_column()
        texts.append(["?" * (row in doubtful) for row in range(len(cells))])
    minor = present.minor_rows(manifest, len(cells))
    for number, row in enumerate(zip(*texts, strict=True)):
        table.add_row(*map(Text, row), style="dim" if number in minor else None)
    notes = [Text(note, style="dim") for note in present.notes(manifest, len(cells))]
    return Group(table, Text(), *notes)


def _least_width(column: present.Column) -> int:
    parts = [[column.name, *column.values], *([column.bounds] if column.bounds else [])]
    widths = [max(map(cell_len, part)) if column.is_numeric else FOLDED for part in parts]
    return sum(width + GAP for width in widths)


def status(snapshot: Snapshot) -> Text:
    grade = snapshot.manifest.grade
    return Text.assemble((grade.upper(), STYLES[grade]), " ", present.status(snapshot.manifest))


class Follower:
    """Shows a job until it ends, and keeps the best snapshot so far."""

    def __init__(self, job: Job, output: Output) -> None:
        self.best: Snapshot | None = None
        self._job, self._output, self._console = job, output, console(sys.stderr)
        self._shows_rows = output.format == "table" and output.path is None

    def follow(self) -> None:
        if self._console.is_terminal:
            self._in_place()
        else:
            with self._ticking(LOGGED_TICK_SECONDS, say):
                self._line_by_line()

    @contextmanager
    def _ticking(self, seconds: float, tell: Callable[[str], None]) -> Iterator[None]:
        """Tells the job's outlook so often, as its snapshots may be far apart."""

        def tick() -> None:
            while not over.wait(seconds):
                with suppress(Error):
                    words = present.outlook(self._job.outlook())
                    if not over.is_set():
                        tell(f"job {self._job.id}: {words}")

        over = threading.Event()
        threading.Thread(target=tick, daemon=True).start()
        try:
            yield
        finally:
            over.set()

    def _in_place(self) -> None:
        frame = Group(Text(f"job {self._job.id}", style="dim"), "waiting for the first snapshot")
        live = Live(frame, console=self._console, transient=True, auto_refresh=False)

        def show(place: int, part: RenderableType) -> None:
            frame.renderables[place] = part
            live.refresh()

        with live, self._ticking(TICK_SECONDS, lambda words: show(0, Text(words, style="dim"))):
            for snapshot in self._job.snapshots(on_wait=say):
                self.best = snapshot
                if not snapshot.exact:
                    show(1, self._frame(snapshot))

    def _line_by_line(self) -> None:
        for snapshot in self._job.snapshots(on_wait=say):
            was_ready, self.best = self.best and self.best.ready, snapshot
            goes_on = not (snapshot.exact or self._job.request.stop_when_ready)
            if self._shows_rows and snapshot.ready and goes_on and not was_ready:
                self._console.print(answer(snapshot, self._output.rows))
            elif not self._shows_rows or not snapshot.ready or (goes_on and was_ready):
                self._console.print(status(snapshot))

    def _frame(self, snapshot: Snapshot) -> RenderableType:
        chunks = snapshot.chunks
        done = len(chunks.scanned) + len(chunks.pruned)
        bar = Table.grid(padding=(0, 1))
        bar.add_row(ProgressBar(len(chunks), done, width=40), f"{done:,}/{len(chunks):,} chunks")
        rows = min(self._output.rows, max(1, self._console.height - AROUND_THE_ROWS))
        # The status leads, since a frame that is too tall loses its end.
        table = [Text(), _table(snapshot, rows)] if self._shows_rows else []
        return Group(status(snapshot), bar, *table)


def write(job: Job, snapshot: Snapshot, output: Output) -> None:
    is_watched = output.path is None and sys.stdout.isatty() and sys.stderr.isatty()
    if not (is_watched or output.allow_stale):  # a script sees no warning
        job.require_fresh(snapshot, "pass --allow-stale")
    if awaits_commit(job):
        say(IN_TRANSACTION.format(job.id))
    if output.format == "table":
        with _opened(output.path, "w") as text:
            console(text).print(answer(snapshot, output.rows))
        return
    exporter = Exporter(cast(Format, output.format))
    with _opened(output.path, "wb") as file:
        if file.isatty() and output.format not in ("csv", "json"):
            raise Error(f"{output.format} is not for a terminal: use --output")
        for piece in ahead(exporter.prepare, snapshot.pages(), AT_ONCE):
            data = exporter.add(piece)
            if file.isatty():
                data = present.harmless(str(data, "utf-8"), "\n").encode()
            file.write(data)
        file.write(exporter.finish())


@contextmanager
def _opened(path: Path | None, mode: str) -> Iterator[IO[Any]]:
    """A file appears whole or not at all. A pipe or a device is written to as it is."""
    if path is None:
        stream = sys.stdout.buffer if "b" in mode else sys.stdout
        yield stream
        stream.flush()
        return
    in_place = path.exists() and not path.is_file()
    place = nullcontext(path) if in_place else drafted(path.resolve())
    try:
        with place as draft:
            if path.is_file():
                draft.touch(path.stat().st_mode & 0o666 | 0o200)
            with draft.open(mode) as file:
                yield file
    except OSError as error:
        raise Error(f"cannot write {path}: {error.strerror}") from error


def run(job: Job, output: Output, cancel: bool, is_best_enough: bool = False) -> bool:
    """Follow a job and write its best answer. False if Ctrl-C cut it short."""
    guarded = ending_at_interrupt if cancel else nullcontext
    with guarded(job):
        follower, whole = Follower(job, output), True
    try:
        follower.follow()
    except KeyboardInterrupt:
        whole = False
        if cancel:
            job.cancel()
            if is_too_late(job):
                say(TOO_LATE.format(job.id))
                return run(job, output, cancel=False)
            follower.best = job.snapshot() if job.progress.version else None
    best = follower.best
    if best is not None and not is_success(job.request, best.manifest, takes_best=True):
        best = None
    if best is not None:
        with guarded(job), telling_outcome(job):
            write(job, best, output)
    if job.progress.state == "running":
        say(f"job {job.id} carries on")
    elif whole and not (best and is_success(job.request, best.manifest)):
        if not (is_best_enough and best and job.progress.state == "stopped"):
            raise job.why_stopped()
        say(f"{job.why_stopped()}. This is its best estimate")
    return whole
