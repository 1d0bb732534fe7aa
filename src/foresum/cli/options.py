"""The options that several commands share, and what they say at Ctrl-C."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import click

if TYPE_CHECKING:
    from foresum.client import Connection

Command = Callable[..., None]
FOLDER = click.Path(file_okay=False, resolve_path=True, path_type=Path)
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
SHARE = click.FloatRange(0, 1, min_open=True, max_open=True)
POSITIVE = click.FloatRange(0, min_open=True)
FORMATS = ("table", "csv", "json", "parquet", "arrow")


@dataclass(frozen=True)
class Address:
    url: str | None
    user: str | None
    token_file: Path | None
    ca: Path | None

    def connect(self) -> "Connection":
        from foresum.client import connect

        if not self.url:
            raise click.UsageError("name a cluster with --url or FORESUM_URL")
        token = self.token_file.read_text() if self.token_file else None
        db = connect(self.url, self.user, token=token, ca=self.ca)
        return click.get_current_context().with_resource(db)


@dataclass(frozen=True)
class Output:
    format: str
    path: Path | None
    rows: int
    allow_stale: bool = False


class Embedded(NamedTuple):
    """What is asked of the cluster that a command uses when none is named."""

    tables: dict[str, str]
    workers: int | None
    cache_folder: Path
    cache_mb: int
    accept_duplicates: bool


def stack(*decorators: Callable[[Command], Command]) -> Callable[[Command], Command]:
    def decorate(command: Command) -> Command:
        for decorator in reversed(decorators):
            command = decorator(command)
        return command

    return decorate


def pairs(_: click.Context, option: click.Parameter, given: tuple[str, ...]) -> dict[str, str]:
    for pair in given:
        if "=" not in pair:
            raise click.BadParameter(f"{pair!r} is not {option.metavar}")
    return dict(pair.split("=", 1) for pair in given)


def with_address(command: Command) -> Command:
    """Passes an `Address` as `address`."""

    @click.option("--url", envvar="FORESUM_URL", show_envvar=True, help="The coordinators.")
    @click.option("--user", help="Whom jobs belong to, where no token says.")
    @click.option("--token-file", type=FILE, help="Holds your token.  [or FORESUM_TOKEN]")
    @click.option("--ca", type=FILE, help="The cluster's ca.pem.  [or FORESUM_CA]")
    @wraps(command)
    def gather(url: str, user: str, token_file: Path, ca: Path, **rest: Any) -> None:
        command(address=Address(url, user, token_file, ca), **rest)

    return gather


def with_embedded(command: Command) -> Command:
    """Passes an `Embedded` as `embedded`."""

    @click.option(
        "--table",
        "tables",
        metavar="NAME=SOURCE",
        multiple=True,
        callback=pairs,
        help="Without --url: a table to make.",
    )
    @click.option("--workers", type=click.IntRange(1), help="Without --url: [default: one a core]")
    @click.option(
        "--cache-folder",
        type=FOLDER,
        envvar="FORESUM_CACHE_FOLDER",
        show_envvar=True,
        default=lambda: Path(
            os.environ.get("XDG_CACHE_HOME") or "~/.cache", "foresum/tables"
        ).expanduser(),
        help="Without --url: keeps the files' samples.  [default: ~/.cache/foresum/tables]",
    )
    @click.option(
        "--cache-mb",
        type=click.IntRange(0),
        envvar="FORESUM_CACHE_MB",
        show_envvar=True,
        default=10_240,
        show_default=True,
        help="The most that it may keep. 0 does without it.",
    )
    @click.option(
        "--accept-duplicates", is_flag=True, help="Without --url: count files that repeat."
    )
    @wraps(command)
    def gather(**given: Any) -> None:
        command(embedded=Embedded(*map(given.pop, Embedded._fields)), **given)

    return gather


with_allow_stale = click.option(
    "--allow-stale", is_flag=True, help="Take an answer of a table that may differ from its files."
)


def with_output(command: Command) -> Command:
    """Passes an `Output` as `output`."""

    @click.option("--format", type=click.Choice(FORMATS), help="[default: by --output, or table]")
    @click.option(
        "-o", "--output", type=click.Path(dir_okay=False, path_type=Path), help="Write to a file."
    )
    @click.option(
        "--rows", type=click.IntRange(1), default=40, show_default=True, help="To show in a table."
    )
    @with_allow_stale
    @wraps(command)
    def gather(
        format: str | None, output: Path | None, rows: int, allow_stale: bool, **rest: Any
    ) -> None:
        format = format or (output.suffix[1:].lower() if output else "table")
        if format not in FORMATS:
            raise click.UsageError(f"say with --format how to write {output}")
        if output and not output.parent.is_dir():
            raise click.UsageError(f"there is no folder {output.parent}")
        command(output=Output(format, output, rows, allow_stale), **rest)

    return gather


def tell_notes(interrupt: KeyboardInterrupt) -> None:
    for note in getattr(interrupt, "__notes__", ()):
        click.echo(note, err=True)
