"""The interactive shell. A statement ends at a semicolon, and a command begins with a dot."""

import math
import re
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
import duckdb
from prompt_toolkit import PromptSession
from prompt_toolkit.history import FileHistory

from foresum.cli import display, listings
from foresum.cli.completion import Names
from foresum.cli.options import SHARE, Output, tell_notes
from foresum.cli.session import Session
from foresum.model.errors import Error
from foresum.model.sql.lexing import statements

HELP = """\
SELECT ...;        run a query; Ctrl-C stops it and keeps the best answer so far
.tables            list the tables
.describe TABLE    list a table's columns
.jobs              list recent jobs
.ready, .exact     stop queries when they are ready, or run them to the end
.error 5%          set the error at which queries are ready, or show it
.format FORMAT     write answers as a table, csv or json
.quit              leave, as does Ctrl-D
Tab completes the names of tables, columns and commands."""
COMMANDS = [".help", *re.findall(r"\.[a-z]+", HELP)]
FORMATS = ("table", "csv", "json")


def split(text: str) -> tuple[list[str], str]:
    """The statements that end in `text`, and what follows the last of them."""
    data, ended, start = text.encode(), [], 0
    for at, _ in duckdb.tokenize(text):
        if data[at : at + 1] == b";":
            ended.append(data[start:at].decode().strip())
            start = at + 1
    rest = data[start:].decode()
    return list(filter(statements, ended)), rest if statements(rest) else ""


class Shell:
    def __init__(self, session: Session, options: dict[str, Any]) -> None:
        self._session, self._options = session, options
        self._pending, self._output = "", Output("table", None, 40)
        self._names = Names(session.db, COMMANDS, lambda: self._pending)

    def run(self, history: Path) -> None:
        """When it is fed from a pipe, the first error ends it."""
        interactive = sys.stdin.isatty()
        for entry in self._typed(history) if interactive else self._entries(sys.stdin):
            if entry in (".quit", ".exit"):
                return
            try:
                self._obey(entry)
            except KeyboardInterrupt as interrupt:
                if not interactive:
                    raise
                tell_notes(interrupt)
            except Error as error:
                if not interactive:
                    raise
                display.say(f"Error: {error}")

    def _typed(self, path: Path) -> Iterator[str]:
        try:
            path.touch(mode=0o600)
        except OSError as error:
            raise Error(f"cannot keep the history in {path}: {error.strerror}") from error
        session: PromptSession[str] = PromptSession(
            history=FileHistory(path),
            completer=self._names,
            complete_while_typing=False,
            complete_in_thread=True,
        )

        def lines() -> Iterator[str]:
            while True:
                self._names.learn_from(self._session.db)
                try:
                    yield session.prompt("     ...> " if self._pending else "foresum> ") + "\n"
                except KeyboardInterrupt:
                    self._pending = ""
                except EOFError:
                    self._pending = ""
                    return

        display.say("End a query with a semicolon. Type .help for more.")
        return self._entries(lines())

    def _entries(self, lines: Iterator[str]) -> Iterator[str]:
        for line in lines:
            if not self._pending and line.lstrip().startswith("."):
                yield line.strip()
                continue
            ended, self._pending = split(self._pending + line)
            yield from ended
        if self._pending:
            yield self._pending

    def _obey(self, entry: str) -> None:
        db = self._session.db
        match entry.split(maxsplit=1):
            case [".help"]:
                display.say(HELP)
            case [".tables"]:
                listings.tables(db.tables())
            case [".describe", name]:
                listings.columns(db.table(name))
            case [".jobs"]:
                listings.jobs(db.jobs(limit=20))
            case [".ready" | ".exact" as goal]:
                self._options["stop_when_ready"] = goal == ".ready"
            case [".error"]:
                display.say(f"Queries are ready at ±{self._options['error'] * 100:g}%.")
            case [".error", text]:
                self._options["error"] = _share(text)
            case [".format", format] if format in FORMATS:
                self._output = replace(self._output, format=format)
            case [".format", *_]:
                raise Error(f"the formats are {', '.join(FORMATS)}")
            case _ if entry.startswith("."):
                raise Error(f"there is no command {entry}: try .help")
            case _:
                job = self._session.submit(entry, **self._options)
                if not display.run(job, self._output, cancel=True):
                    raise KeyboardInterrupt


def _share(text: str) -> float:
    try:
        share: float = SHARE(float(text[:-1]) / 100 if text.endswith("%") else text)
    except (ValueError, click.BadParameter):
        share = math.nan
    if math.isnan(share):
        raise Error(f"an error is a share between 0 and 1, such as 0.05 or 5%, and not {text}")
    return share
