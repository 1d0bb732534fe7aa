"""`foresum system`: the system tables, in the terminal."""

from collections.abc import Callable
from datetime import datetime
from typing import Any

import click

from foresum.cli.options import Address, with_address

NAMES = "tables", "synopses", "workers", "users", "groups"


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(NAMES))
@with_address
def system(address: Address, names: tuple[str, ...]) -> None:
    """Show how tables, synopses and workers stand, and whose jobs are running.

    SQL can query the same as system.tables and so on, and jobs with their cost as system.jobs.
    """
    from rich.filesize import decimal

    from foresum.cli.display import listing
    from foresum.client.present import cost

    formats: dict[str, Callable[[Any], str]] = {
        "bytes": decimal,
        "checked": lambda at: f"{datetime.fromisoformat(at).astimezone():%m-%d %H:%M:%S}",
        **dict.fromkeys(["rows", "chunks"], "{:,}".format),
        **dict.fromkeys(["progress", "hit_rate"], "{:.0%}".format),
        **dict.fromkeys(["urgent_seconds", "sweep_seconds", "waited_seconds"], "{:.1f}".format),
        **dict.fromkeys(["cost", "cost_today", "daily_cost"], cost),
        "weight": "{:g}".format,
        **dict.fromkeys(["private", "pinned"], lambda _: "yes"),
    }

    def text(column: str, value: object) -> str:
        return "" if value is None or value is False else formats.get(column, str)(value)

    db = address.connect()
    for number, name in enumerate(names or NAMES):
        print("\n" * bool(number), end="")
        if not (rows := db.system(name)):
            print(f"There are no {name}{' with running jobs' * (name == 'users')}.")
            continue
        columns = [c for c in rows[0] if c != "source" and any(text(c, row[c]) for row in rows)]
        listing(columns, ([text(column, row[column]) for column in columns] for row in rows))


COMMANDS: list[click.Command] = [system]
