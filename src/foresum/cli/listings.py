"""Jobs, tables and workers as lists in the terminal."""

from datetime import datetime
from textwrap import shorten

from rich.filesize import decimal

from foresum.cli.display import listing, say
from foresum.client import Job, Table
from foresum.model.catalog.access import Grant
from foresum.model.messages.api import PoolInfo


def jobs(found: list[Job]) -> None:
    def row(job: Job) -> list[object]:
        state = job.progress.state
        began = datetime.fromtimestamp(job.submitted).strftime("%m-%d %H:%M:%S")
        shown = "running, ready" if state == "running" and job.progress.first_ready else state
        return [job.id, job.user, began, shown, shorten(job.request.sql, 60, placeholder=" …")]

    listing(["id", "user", "submitted", "state", "sql"], map(row, found))


def tables(found: list[Table]) -> None:
    rows = [
        [
            i.name,
            i.chunks,
            decimal(i.bytes),
            i.samples,
            i.source or ("view" if i.view else "uploaded"),
            note,
        ]
        for i in (table.info for table in found)
        for absent in [f"absent: {', '.join(i.absent)}" * bool(i.absent)]
        for kind in ["pinned" * i.pinned + "announced" * (i.follow == "announced")]
        for note in [". ".join(filter(None, ["private" * i.private, kind, i.problem, absent]))]
    ]
    listing(["name", "chunks", "size", "samples", "source", ""], rows)


def columns(table: Table) -> None:
    listing(["column", "type"], table.columns().items())
    if (info := table.info).private:
        say(f"Private to {', '.join([info.owner, *map(_grant, info.grants)])}")
    for warning in table.info.warnings:
        say(f"Warning: {warning}")


def _grant(grant: Grant) -> str:
    grantee = grant.user or f"the group {grant.group}"
    return grantee if grant.columns is None else f"{grantee} ({', '.join(grant.columns)})"


def pool(info: PoolInfo) -> None:
    fitness = [[name, "fit" if fit else "unfit"] for name, fit in info.coordinators.items()]
    listing(["coordinator", ""], fitness)
    print()
    rows = [
        [w.name, w.machine.name, w.address, f"{w.early_backlog + w.sweep_backlog:.1f} s", note]
        for w in info.workers
        for note in ["draining" * w.draining]
    ]
    listing(["worker", "class", "address", "backlog", ""], rows)
    print(
        f"\n{info.running_jobs} jobs running, {info.ready_jobs} of them ready. "
        f"{info.busy_workers} of {len(info.workers)} workers busy, "
        f"costing {info.busy_price:g} of {info.price:g} an hour."
    )
