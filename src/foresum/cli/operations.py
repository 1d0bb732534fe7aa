"""The commands that act on a running cluster's durable state. They need a node's certificates."""

import signal
from pathlib import Path

import click

from foresum.cli.nodes import with_config
from foresum.cli.options import FILE
from foresum.model.config import Config


@click.command()
@click.argument("file", type=click.Path(dir_okay=False, resolve_path=True, path_type=Path))
@with_config
def backup(config: Config, file: Path) -> None:
    """Save the tables, jobs and snapshots of a running cluster to FILE."""
    from foresum.cluster import operate

    for number in signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT:  # so that the draft is removed
        if signal.getsignal(number) != signal.SIG_IGN:  # as under nohup
            signal.signal(number, signal.default_int_handler)
    saved = operate.backup(config, file)
    click.echo(f"Saved {len(saved.records):,} records and {len(saved.blobs):,} blobs.", err=True)
    if saved.lost:
        click.echo(f"Left out {len(saved.lost):,} lost blobs, which only synopses had.", err=True)


@click.command()
@click.argument("file", type=FILE)
@with_config
def restore(config: Config, file: Path) -> None:
    """Load a backup into a running, empty cluster of any size."""
    from foresum.cluster import operate

    loaded = operate.restore(config, file)
    click.echo(f"Loaded {len(loaded.records):,} records and {len(loaded.blobs):,} blobs.", err=True)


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
