"""`foresum tables`: managing the tables of a cluster."""

from typing import Any

import click

from foresum.cli.options import POSITIVE, Address, with_address
from foresum.cli.purge import purge

Words = tuple[str, ...]
FOLLOW = click.Choice(["watched", "announced"])


@click.group()
def tables() -> None:
    """Add, list, refresh, share and drop tables."""


@tables.command()
@click.argument("name")
@click.argument("source")
@click.option("--samples/--no-samples", default=True, help="Store samples, for early answers.")
@click.option("--rollups/--no-rollups", default=True, help="Store rollups, to spare scans.")
@click.option("--seed", type=int, help="Fixes the samples' randomness.")
@click.option("--replace", is_flag=True, help="Replace a table of this name.")
@click.option("--private/--shared", default=None, help="Whether only those granted it may read.")
@click.option("--pinned", is_flag=True, help="Take changed files only at a refresh.")
@click.option("--refresh-every", type=POSITIVE, metavar="SECONDS", help="Look for changed files.")
@click.option("--forget-absent", is_flag=True, help="Do without the files of absent workers.")
@click.option("--accept-erased", is_flag=True, help="Count files though a purge erased them.")
@click.option("--copies", type=int, metavar="N", help="Of each file on the workers' own disks.")
@click.option("--retention", type=POSITIVE, metavar="SECONDS", help="The age at which files go.")
@click.option("--accept", default="", metavar="GLOB", help="Count files that are in dispute.")
@click.option("--follow", type=FOLLOW, default="watched", help="Whether calls name its files.")
@click.option("--max-age", type=float, metavar="SECONDS", help="How long files may go unchecked.")
@click.option("--wait", is_flag=True, help="Return only once samples and rollups are stored.")
@click.option("--format", metavar="parquet|csv|jsonl", help="Of files whose names do not tell.")
@click.option("--type", "types", multiple=True, metavar="COLUMN=TYPE", help="State a type.")
@click.option("--null", "nulls", multiple=True, metavar="TEXT", help="Text that means null, as -.")
@click.option("--accept-duplicates", is_flag=True, help="Count files that have the same bytes.")
@click.option("--quoted-numbers/--no-quoted-numbers", default=None, help='JSON: is "12" a number?')
@click.option("--date-format", metavar="FORMAT", help="Of dates with a --type, such as %d/%m/%Y.")
@click.option("--header/--no-header", default=None, help="CSV: whether a line names the columns.")
@click.option("--columns", metavar="NAME,...", help="CSV: the names of the fields, in order.")
@click.option("--all-rows", is_flag=True, help="CSV: count rows that look like totals or padding.")
@click.option("--accept-unterminated", is_flag=True, help="CSV: last line ends are optional.")
@click.option("--skip", default=0, metavar="LINES", help="CSV: leave out each file's first lines.")
@click.option("--separator", metavar="CHARACTER", help="CSV: what stands between fields.")
@click.option(
    "--quoting", metavar="double|backslash|none|escaped", help="CSV: how text is escaped."
)
@click.option("--decimal", metavar=".|,", help="CSV: the decimal mark.")
@click.option("--encoding", metavar="utf-8|utf-16|latin-1", help="CSV: the text's encoding.")
@with_address
def add(address: Address, name: str, source: str, wait: bool, **options: Any) -> None:
    """Make a table of a file, folder, glob or s3:// URL.

    workers:FOLDER names files in each worker's own data folder.
    """
    from foresum.cli import listings

    if unpaired := [pair for pair in options["types"] if "=" not in pair]:
        raise click.BadParameter(f"{unpaired[0]} is not COLUMN=TYPE", param_hint="--type")
    options["types"] = dict(pair.rsplit("=", 1) for pair in options["types"])
    options["columns"] = _names(options["columns"] or "")
    table = address.connect().add_table(name, source, **options)
    listings.tables([table.wait() if wait else table])


@tables.command()
@click.argument("name")
@click.option("--samples/--no-samples", default=None, help="Store samples, for early answers.")
@click.option("--rollups/--no-rollups", default=None, help="Store rollups, to spare scans.")
@click.option("--pinned/--no-pinned", default=None, help="Take changed files only at a refresh.")
@click.option("--private/--no-private", default=None, help="Let only those granted it read it.")
@click.option("--refresh-every", type=float, metavar="SECONDS", help="0 stops the timer.")
@click.option("--copies", type=int, metavar="N", help="Of each file on the workers' own disks.")
@click.option("--retention", type=float, metavar="SECONDS", help="The age at which files go, or 0.")
@click.option("--follow", type=FOLLOW, help="Whether calls name its files.")
@click.option("--max-age", type=float, metavar="SECONDS", help="How long files may go unchecked.")
@with_address
def alter(address: Address, name: str, **options: Any) -> None:
    """Change a table's options, and keep what is built."""
    from foresum.cli import listings

    listings.tables([address.connect().table(name).alter(**options)])


@tables.command("list")
@with_address
def list_tables(address: Address) -> None:
    """List the tables."""
    from foresum.cli import listings

    listings.tables(address.connect().tables())


@tables.command()
@click.argument("name")
@with_address
def describe(address: Address, name: str) -> None:
    """List a table's columns."""
    from foresum.cli import listings

    listings.columns(address.connect().table(name))


@tables.command()
@click.argument("name")
@click.option("--forget-absent", is_flag=True, help="Do without absent workers and lost disks.")
@click.option("--accept-erased", is_flag=True, help="Count files though a purge erased them.")
@click.option("--remove", default="", metavar="GLOB", help="Remove files with no original.")
@click.option("--remove-doubted", is_flag=True, help="Remove files that may have been deleted.")
@click.option("--keep-doubted", is_flag=True, help="Keep files that may have been deleted.")
@click.option("--accept", default="", metavar="GLOB", help="Count files that are in dispute.")
@click.option("--set-aside", default="", metavar="GLOB", help="Do without files until they change.")
@with_address
def refresh(address: Address, name: str, **options: Any) -> None:
    """Pick up new, removed and rewritten files."""
    from foresum.cli import listings

    listings.tables([address.connect().table(name).refresh(**options)])


@tables.command()
@click.argument("name")
@click.argument("paths", nargs=-1)
@click.option("--remove", multiple=True, metavar="GLOB", help="Files that stop counting.")
@click.option("--accept-removed", is_flag=True, help="Count files though a call removed them.")
@click.option("--accept-erased", is_flag=True, help="Count files though a purge erased them.")
@with_address
def announce(address: Address, name: str, paths: Words, **options: Any) -> None:
    """Have files on the workers' disks count, and wait for their copies.

    Each path is from its worker's data folder.
    """
    from foresum.cli import listings

    listings.tables([address.connect().table(name).announce(paths, **options)])


@tables.command()
@click.argument("name")
@with_address
def drop(address: Address, name: str) -> None:
    """Remove a table and its samples, but none of its files."""
    address.connect().table(name).drop()


@tables.command()
@click.argument("name")
@click.argument("reader", metavar="[USER]", required=False)
@click.option("--group", multiple=True, help="In place of USER. All are in the group everyone.")
@click.option("--columns", multiple=True, metavar="NAME,...", help="Only these columns.")
@click.option(
    "--without", multiple=True, metavar="NAME,...", help="Only the other columns that it has now."
)
@with_address
def grant(address: Address, name: str, reader: str | None, group: Words, **limits: Words) -> None:
    """Let a user or a group read a private table, and the jobs that read it."""
    columns = {option: _names(",".join(texts)) for option, texts in limits.items() if texts}
    db = address.connect()
    for each in group or [None]:
        db.grant(name, reader, group=each, **columns)


@tables.command()
@click.argument("name")
@click.argument("reader", metavar="[USER]", required=False)
@click.option("--group", multiple=True, help="In place of USER.")
@with_address
def revoke(address: Address, name: str, reader: str | None, group: Words) -> None:
    """Undo a grant, for earlier jobs too."""
    db = address.connect()
    for each in group or [None]:
        db.revoke(name, reader, group=each)


def _names(text: str) -> list[str]:
    return [name.strip() for name in text.split(",") if name.strip()]


tables.add_command(purge)
COMMANDS: list[click.Command] = [tables]
