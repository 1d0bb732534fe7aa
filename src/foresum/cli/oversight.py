"""`foresum audit` and `foresum tokens`."""

import sys
from datetime import datetime
from typing import Any

import click

from foresum.cli.options import Address, with_address

MOMENT = click.DateTime(
    [
        "%Y-%m-%d",
        "%Y-%m-%d %H:%M",
        "%Y-%m-%d %H:%M:%S",
        "%Y-%m-%dT%H:%M:%S%z",
        "%Y-%m-%dT%H:%M:%S.%f%z",
    ]
)


@click.command()
@click.option("--since", type=MOMENT, metavar="TIME", help="Such as 2027-01-31 09:00.")
@click.option("--until", type=MOMENT, metavar="TIME")
@click.option("--of", metavar="USER", help="Only this user's.")
@click.option("--table")
@click.option("--job")
@click.option("--action", help="Such as query, read or grant.")
@click.option("--outcome", type=click.Choice(["ok", "denied"]))
@click.option("--limit", type=click.IntRange(1), default=50, show_default=True)
@click.option("--json", "as_json", is_flag=True, help="Print every field, a record to a line.")
@with_address
def audit(address: Address, of: str | None, as_json: bool, **wanted: Any) -> None:
    """Show the audit log, newest first."""
    from foresum.cli.display import listing
    from foresum.model.arrow.export import to_json

    records = address.connect().audit(user=of, **wanted).to_pylist()
    if as_json:
        click.echo(b"".join(to_json(record) + b"\n" for record in records), nl=False)
        return
    rows = (
        [_local(r["time"].timestamp()), r["user"], r["action"], r["outcome"], r["job"], *about]
        for r in records
        for about in [(", ".join(r["tables"]), " ".join(filter(None, [r["sql"], r["detail"]])))]
    )
    listing(["time", "user", "action", "outcome", "job", "tables", ""], rows)


@click.group()
def tokens() -> None:
    """List and revoke tokens. `foresum token` makes one."""


@tokens.command("list")
@with_address
def list_tokens(address: Address) -> None:
    """List the tokens that have been used or revoked, and have not expired."""
    from foresum.cli.display import listing

    rows = (
        [t.id, t.user, ", ".join(t.groups), _local(t.first_used), _local(t.expires), note]
        for t in address.connect().tokens()
        for notes in [("revoked" * bool(t.revoked), "operator" * t.operator, t.issuer)]
        for note in [". ".join(filter(None, notes))]
    )
    listing(["id", "user", "groups", "first used", "expires", ""], rows)


@tokens.command()
@click.argument("id")
@with_address
def revoke(address: Address, id: str) -> None:
    """Revoke the token with this ID or, given -, the token on standard input."""
    address.connect().revoke_token(sys.stdin.read() if id == "-" else id)


def _local(moment: float | None) -> str:
    try:
        return "" if moment is None else f"{datetime.fromtimestamp(moment):%Y-%m-%d %H:%M:%S}"
    except (ValueError, OverflowError, OSError):
        return "after 9999"


COMMANDS = [audit, tokens]
