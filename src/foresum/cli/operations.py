"""The commands that act on a running cluster's durable state. They need a node's certificates."""

import signal
import sys
from pathlib import Path

import click

from foresum.cli.nodes import with_config
from foresum.cli.options import FILE
from foresum.model.config import Config


def _place(_: click.Context, __: click.Parameter, given: str | None) -> str | None:
    return given if not given or given.startswith("s3://") else str(Path(given).resolve())


with_files = click.option(
    "--files",
    metavar="PLACE",
    callback=_place,
    help="The folder or S3 prefix for written tables' files, if not foresum-files beside FILE.",
)


@click.command()
@click.argument("file", type=click.Path(dir_okay=False, resolve_path=True, path_type=Path))
@with_files
@click.option("--no-files", is_flag=True, help="Only name the files of written tables.")
@click.option("--prune", is_flag=True, help="Delete the tables' files that no backup needs.")
@with_config
def backup(config: Config, file: Path, files: str | None, no_files: bool, prune: bool) -> None:
    """Save the tables, jobs and snapshots of a running cluster to FILE."""
    from foresum.cluster import backup_files, operate

    if files and no_files:
        raise click.UsageError("Give only one of --files and --no-files.")
    files = files or backup_files.BESIDE
    for number in signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT:  # so that the draft is removed
        if signal.getsignal(number) != signal.SIG_IGN:  # as under nohup
            signal.signal(number, signal.default_int_handler)
    saved = operate.backup(config, file, None if no_files else files)
    click.echo(f"Saved {len(saved.records):,} records and {len(saved.blobs):,} blobs.", err=True)
    if saved.lost:
        click.echo(f"Left out {len(saved.lost):,} lost blobs, which only synopses had.", err=True)
    if saved.files:
        place = backup_files.place_of(file, files)
        click.echo(f"Keep {place} with it, which has {len(saved.files):,} of its files.", err=True)
    if prune:
        click.echo(f"Deleted {operate.prune(file, files):,} files that no backup needs.", err=True)


@click.command()
@click.argument("file", type=FILE)
@with_files
@click.option("--allow-missing", is_flag=True, help="Go on if some tables' files are missing.")
@with_config
def restore(config: Config, file: Path, files: str | None, allow_missing: bool) -> None:
    """Load a backup into a running, empty cluster of any size.

    The exit status is 1 if it is loaded, but some table lacks its files.
    """
    from foresum.cluster import operate

    loaded = operate.restore(config, file, files, allow_missing)
    click.echo(f"Loaded {len(loaded.records):,} records and {len(loaded.blobs):,} blobs.", err=True)
    for table, reasons in sorted(loaded.missing.items()):
        click.echo(f"The table {table} has no files of its own:", err=True)
        click.echo("\n".join(f"  {why}" for why in reasons), err=True)
    if loaded.missing:
        click.echo("Such a table reads the old files, and its jobs fail without them.", err=True)
        sys.exit(1)


@click.command("write-off")
@click.argument("name")
@click.confirmation_option(
    prompt="Writes are lost if it and coordinators with old or empty disks make a majority. Go on?"
)
@with_config
def write_off(config: Config, name: str) -> None:
    """After a full stop, let the coordinators start without one that is gone."""
    from foresum.cluster import operate

    click.echo(f"Told {', '.join(operate.write_off(config, name))}.", err=True)


COMMANDS = [backup, restore, write_off]
