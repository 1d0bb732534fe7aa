"""`foresum jobs`: listing, following and ending jobs."""

import sys

import click

from foresum.cli.options import Address, Output, with_address, with_output
from foresum.cli.query import INTERRUPTED


@click.group()
def jobs() -> None:
    """List, watch, cancel, resume and delete jobs."""


@jobs.command("list")
@click.option("--of", metavar="USER", help="Only this user's.")
@click.option("--limit", type=click.IntRange(1), default=20, show_default=True)
@with_address
def list_jobs(address: Address, of: str | None, limit: int) -> None:
    """List jobs, newest first."""
    from foresum.cli import listings

    listings.jobs(address.connect().jobs(of, limit))


@jobs.command()
@click.argument("id")
@with_output
@with_address
def watch(address: Address, output: Output, id: str) -> None:
    """Follow a job to its end. Ctrl-C leaves it running."""
    from foresum.cli import display

    if not display.run(address.connect().job(id), output, cancel=False):
        sys.exit(INTERRUPTED)


@jobs.command()
@click.argument("id")
@click.option("--version", type=click.IntRange(1), help="[default: the newest]")
@with_output
@with_address
def show(address: Address, output: Output, id: str, version: int | None) -> None:
    """Show one snapshot of a job, without waiting."""
    from foresum.cli import display

    job = address.connect().job(id)
    display.write(job, job.snapshot(version), output)


@jobs.command()
@click.argument("id")
@with_output
@with_address
def resume(address: Address, output: Output, id: str) -> None:
    """Take a stopped or cancelled job on to its exact answer."""
    from foresum.cli import display

    if not display.run(address.connect().job(id).resume(), output, cancel=True):
        sys.exit(INTERRUPTED)


@jobs.command()
@click.argument("ids", nargs=-1, required=True)
@with_address
def cancel(address: Address, ids: tuple[str, ...]) -> None:
    """Stop jobs. They keep their snapshots. The exit status is 1 if it is too late for any."""
    db, is_late = address.connect(), False
    for id in ids:
        (job := db.job(id)).cancel()
        if job.progress.state in ("running", "exact"):
            click.echo(
                f"it is too late to cancel job {id}, which is {job.progress.state}", err=True
            )
            is_late = True
    if is_late:
        sys.exit(1)


@jobs.command()
@click.argument("ids", nargs=-1, required=True)
@with_address
def delete(address: Address, ids: tuple[str, ...]) -> None:
    """Stop jobs and remove their snapshots."""
    db = address.connect()
    for id in ids:
        db.job(id).delete()


COMMANDS: list[click.Command] = [jobs]
