"""`foresum explain` and `foresum verify`."""

import sys
from contextlib import suppress
from typing import Any

import click

from foresum.cli.options import POSITIVE, Address, Embedded, with_address, with_embedded
from foresum.cli.query import job_options, read_sql
from foresum.model.errors import JobStopped, QueryError, Unavailable


@click.command()
@click.argument("sql", required=False)
@click.option("--job", "id", help="Explain this job, in place of SQL.")
@click.option("--wait", type=POSITIVE, help="Run the SQL for up to so many seconds.")
@click.option(
    "--top", type=click.IntRange(1), default=10, show_default=True, help="Chunks to list."
)
@job_options
@with_embedded
@with_address
def explain(
    address: Address,
    sql: str | None,
    id: str | None,
    wait: float | None,
    top: int,
    embedded: Embedded,
    **options: Any,
) -> None:
    """Predict what a query will read, take and cost, without running it.

    With --wait or --job, show a job's plan, its top-ranked chunks and why it is not ready.
    """
    from foresum.cli.explanation import show, show_forecast
    from foresum.cli.session import Session
    from foresum.model.forecast import Forecast
    from foresum.model.sql.statements import read_statement

    if id is not None and sql is None:
        show(address.connect().job(id), top)
        return
    if id is not None or sql is None:
        raise click.UsageError("give either SQL or --job")
    statement = read_statement(sql := read_sql(sql))
    if statement.change or statement.destination:
        raise QueryError("explain takes only a query, and no CREATE or DROP, nor a COPY")
    if wait is None:
        job = Session(address, embedded).submit(f"EXPLAIN {sql}", **options)
        row = job.result().to_pylist()[0]
        show_forecast(Forecast(**row, is_sized=row["cost"] is not None))
        job.delete()
        return
    options["stop_when_ready"], options["reuse"] = True, False
    job = Session(address, embedded).submit(sql, **options)
    try:
        with suppress(Unavailable, JobStopped):
            job.wait_ready(wait)
        show(job, top)
    finally:
        job.delete()


@click.command()
@click.argument("job")
@click.option("--version", type=click.IntRange(1), help="[default: the newest]")
@with_address
def verify(address: Address, job: str, version: int | None) -> None:
    """Recompute a snapshot from its listed chunks and samples. Exit with 1 if it differs."""
    from foresum.client.present import harmless, status

    handle = address.connect().job(job)
    snapshot = handle.snapshot(version)
    faults = handle.verify(snapshot.version)
    click.echo(
        f"snapshot {snapshot.version} ({snapshot.manifest.grade}): {status(snapshot.manifest)}"
    )
    click.echo("\n".join(f"DIFFERS: {harmless(fault)}" for fault in faults) or "MATCHES")
    sys.exit(bool(faults))


COMMANDS = [explain, verify]
