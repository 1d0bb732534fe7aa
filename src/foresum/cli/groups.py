"""`foresum groups`."""

from collections.abc import Callable
from typing import Any

import click

from foresum.cli.options import Address, pairs, stack, with_address

FIELDS: dict[str, tuple[Callable[[str], object], str]] = {
    "weight": (float, "Its share of a busy pool, beside other groups' weights."),
    "running_jobs": (int, "Further jobs of the group wait for their turn."),
    "unready_jobs_per_user": (int, "Further jobs of one user wait for their turn."),
    "deadline": (float, "For a job that states none."),
    "max_cost": (float, "For a job that states none."),
    "job_seconds": (float, "A job is stopped after so long."),
    "job_cost": (float, "A job is stopped at this cost."),
    "daily_cost": (float, "The group's budget for a day in UTC."),
}


@click.group()
def groups() -> None:
    """Share the pool among groups. `foresum system groups` shows how they stand."""


@groups.command("list")
@with_address
def list_groups(address: Address) -> None:
    """List the groups, with what has been set for each."""
    from msgspec import to_builtins

    from foresum.cli.display import listing

    def text(value: Any) -> str:
        items = map("=".join, value.items()) if isinstance(value, dict) else value
        return f"{value:g}" if isinstance(value, int | float) else ",".join(items)

    rows = (
        [name, "; ".join(f"{field} {text(x)}" for field, x in to_builtins(group).items())]
        for name, group in address.connect().groups().items()
    )
    listing(["group", ""], rows)


@groups.command("set")
@click.argument("name")
@click.option("--users", metavar="A,B", help="Its members, besides those whose tokens name it.")
@stack(
    *(
        click.option(f"--{field.replace('_', '-')}", metavar="N", help=help)
        for field, (_, help) in FIELDS.items()
    )
)
@click.option(
    "--setting",
    "settings",
    metavar="NAME=VALUE",
    multiple=True,
    callback=pairs,
    help="For its Postgres connections, such as error=0.02. These replace all earlier ones.",
)
@with_address
def set_group(address: Address, name: str, settings: dict[str, str], **texts: str | None) -> None:
    """Make a group, or change it. The value `none` gives a field its default."""
    changes: dict[str, object] = {"settings": settings} if settings else {}
    for field, text in texts.items():
        read = FIELDS[field][0] if field in FIELDS else lambda names: names.split(",")
        try:
            changes |= {} if text is None else {field: None if text == "none" else read(text)}
        except ValueError:
            raise click.BadParameter(f"{text} is no valid number for {field}") from None
    address.connect().set_group(name, **changes)


@groups.command()
@click.argument("name")
@with_address
def drop(address: Address, name: str) -> None:
    """Drop a group. Its members go back to `everyone`."""
    address.connect().drop_group(name)


COMMANDS = [groups]
