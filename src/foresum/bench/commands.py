"""`foresum generate` and `foresum bench`.

Records go to standard output as JSON lines, and tables for people go to standard error. Each
command imports its own machinery, so that asking for help stays quick.
"""

import json
import os
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any, TextIO, TypeVar

import click

F = TypeVar("F", bound=Callable[..., Any])

CORES = os.cpu_count() or 1
COUNT, FOLDER = click.IntRange(min=1), click.Path(exists=True, file_okay=False, path_type=Path)
SCHEMAS = ["ads", "parcels"]
RATIO = click.FloatRange(min=0, min_open=True)
option = partial(click.option, show_default=True)


def pool_options(command: F) -> F:
    for add in reversed(
        [
            option("--data", type=FOLDER, help="The folder that `foresum generate` wrote."),
            option("--url", help="Use this cluster, replacing its table `events` with --data."),
            option("--coordinators", type=COUNT, default=1),
            option("--workers", type=COUNT, default=CORES, help="Also DuckDB's threads."),
            option("--throttle", is_flag=True, help="Deal workers into the standard classes."),
            option("--samples/--no-samples", default=True),
        ]
    ):
        command = add(command)
    return command


@click.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@option("--schema", type=click.Choice(SCHEMAS), default="ads")
@option("--chunks", type=COUNT, default=64, help="In the whole table.")
@option("--rows", type=COUNT, default=100_000, help="In a chunk; 1,500,000 make about 64 MB.")
@option("--users", type=COUNT, default=10_000_000, help="The most distinct people.")
@option("--row-group", type=COUNT, help="Rows; 122,880 for ads and 50,000 for parcels.")
@option("--seed", type=click.IntRange(min=0), default=1)
@option("--only", type=click.IntRange(min=0), multiple=True, help="Write just this chunk.")
@option("--threads", type=COUNT, default=CORES)
def generate(
    folder: Path, schema: str, only: tuple[int, ...], threads: int, **shape: int | None
) -> None:
    """Write a made-up log of ad auctions or of parcels, as Parquet files."""
    from concurrent.futures import ThreadPoolExecutor

    from foresum.bench.adlog import AdLog
    from foresum.bench.parcels import Parcels

    given = {name: value for name, value in shape.items() if value is not None}
    log = AdLog(**given) if schema == "ads" else Parcels(**given)
    numbers = sorted(set(only)) or range(log.chunks)
    if numbers[-1] >= log.chunks:
        raise click.BadParameter(f"chunks are numbered 0 to {log.chunks - 1}", param_hint="--only")
    folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(partial(log.write, folder), numbers))
    click.echo(f"Wrote {len(numbers):,} chunks to {folder}", err=True)


@click.group(invoke_without_command=True)
@pool_options
@option("--only", multiple=True, help="Run just this query, or this kind.")
@option("--repeats", type=COUNT, default=3)
@option("--order", type=click.Choice(["significance", "random"]), default="significance")
@click.pass_context
def bench(
    context: click.Context, /, only: tuple[str, ...], repeats: int, order: str, **pool: Any
) -> None:
    """Time 16 queries beside DuckDB, and check their answers."""
    if context.invoked_subcommand:
        sources = map(context.get_parameter_source, context.params)
        if click.core.ParameterSource.COMMANDLINE in sources:
            raise click.UsageError(f"put the options after `{context.invoked_subcommand}`")
        return
    from foresum.bench.oracle import Oracle
    from foresum.bench.pool import Pool, open_pool
    from foresum.bench.suite import queries, run_suite, summarise

    if pool["data"] is None:
        raise click.UsageError("give --data, a folder that `foresum generate` wrote")
    known = {word for query in queries() for word in (query.kind, query.name)}
    if unknown := set(only) - known:
        message = f"{', '.join(unknown)} is none of {', '.join(sorted(known))}"
        raise click.BadParameter(message, param_hint="--only")
    chosen = [query for query in queries() if not only or {query.kind, query.name} & set(only)]
    with open_pool(Pool(**pool)) as (url, table):
        _print([table])
        oracle = Oracle(pool["data"], pool["workers"])
        jobs = _print(run_suite(url, oracle, chosen, repeats, order=order))
    _show([table])
    _show(_print(summarise(jobs)))
    _insist(jobs)


@bench.command()
@pool_options
@option(
    "--mix",
    type=click.Choice([*SCHEMAS, "templates"]),
    default="ads",
    help="Drill-downs on that schema, or a few templates on ads.",
)
@option("--jobs", type=COUNT, default=200)
@option("--warm", type=click.IntRange(min=0), default=0, help="Untimed jobs of another seed.")
@option("--skip", multiple=True, help="Leave out this kind.")
@option("--in-turn", is_flag=True, help="Submit each job once the last has ended.")
@option("--order", type=click.Choice(["significance", "random"]), default="significance")
@option("--rate", type=RATIO, default=2.0, help="Jobs a second, outside the burst.")
@option("--at-once", is_flag=True, help="Submit all jobs together.")
@option("--burst", type=RATIO, default=3.0, help="The middle tenth comes so many times faster.")
@option("--analysts", type=COUNT, default=600)
@option("--wide-share", type=click.FloatRange(0, 1), default=0.01)
@option("--flood", type=click.IntRange(min=0), default=0, help="One more analyst's jobs.")
@option("--seed", type=int, default=1)
@option("--stop-when-ready", is_flag=True)
@option("--clients", type=COUNT, default=4, help="Client processes.")
@option("--check/--no-check", default=True, help="Then run each job on DuckDB, and time it.")
@option("--answers", type=click.File("w", lazy=False), help="Save them for `foresum bench check`.")
def load(
    mix: str,
    warm: int,
    skip: tuple[str, ...],
    in_turn: bool,
    order: str,
    at_once: bool,
    stop_when_ready: bool,
    clients: int,
    check: bool,
    answers: TextIO | None,
    **rest: Any,
) -> None:
    """Time a crowd of analysts, by kind of query."""
    from dataclasses import replace

    from foresum.bench.drilldowns import Drilldowns
    from foresum.bench.load import run_in_turn, run_load, warm_up
    from foresum.bench.pool import Pool, open_pool
    from foresum.bench.traffic import Traffic

    pool = Pool(**{name: rest.pop(name) for name in Pool.__annotations__})
    if pool.data is None and (check or pool.url is None):
        raise click.UsageError("give --data, or both --url and --no-check")
    if at_once:
        rest["rate"] = None
    traffic = Traffic(**rest) if mix == "templates" else Drilldowns(**rest, schema=mix)
    arrivals = [arrival for arrival in traffic.arrivals() if arrival.kind not in skip]
    options = {"stop_when_ready": stop_when_ready, "order": order}
    with open_pool(pool) as (url, table):
        _print([table])
        warm_up(url, replace(traffic, jobs=warm, flood=0, seed=~traffic.seed).arrivals())
        if in_turn:
            jobs = run_in_turn(url, arrivals, **options)
        else:
            jobs = run_load(url, arrivals, clients, **options)
    if answers:
        answers.writelines(json.dumps(job) + "\n" for job in jobs)
    _conclude(jobs, pool.data if check else None, pool.workers)


@bench.command()
@click.argument("answers", type=click.File())
@option("--data", type=FOLDER, required=True, help="The table's files.")
@option("--threads", type=COUNT, default=CORES)
def check(answers: TextIO, data: Path, threads: int) -> None:
    """Check the answers that `foresum bench load` saved, against DuckDB."""
    try:
        jobs = [json.loads(line) for line in answers]
    except ValueError:
        jobs = []
    if not jobs or not all(isinstance(job, dict) and "answer" in job for job in jobs):
        raise click.UsageError(f"{answers.name} was not written by `foresum bench load --answers`")
    _conclude(jobs, data, threads)


@bench.command()
@option(
    "--suite",
    type=click.Choice(
        [
            "traps",
            "bursts",
            "dealt",
            "users",
            "journeys",
            "auctions",
            "regulars",
            "ids",
            "shops",
            "computed",
            "flights",
        ]
    ),
    default="traps",
)
@option("--only", multiple=True, help="Run just this case.")
@option("--seeds", type=COUNT, default=1000)
@option("--first-seed", type=click.IntRange(min=0), default=0)
@option("--processes", type=COUNT, default=min(CORES, 8))
def calibrate(
    suite: str, only: tuple[str, ...], seeds: int, first_seed: int, processes: int
) -> None:
    """Measure how often the error bars hold: warm, half warm, cold, and after a refresh."""
    from foresum.bench.calibration import calibrate
    from foresum.bench.calibration_cases import SUITES

    if unknown := set(only) - (known := {case.name for case in SUITES[suite].cases}):
        message = f"{', '.join(unknown)} is none of {', '.join(sorted(known))}"
        raise click.BadParameter(message, param_hint="--only")
    records = _print(calibrate(suite, only, range(first_seed, first_seed + seeds), processes))
    _show(records)
    if faults := [f"{r['case']} ({r['mode']})" for r in records if not r["holds"]]:
        raise click.ClickException(f"bounds hold too seldom: {', '.join(faults)}")


def _conclude(jobs: list[dict[str, Any]], data: Path | None, threads: int) -> None:
    from foresum.bench import load
    from foresum.bench.oracle import Oracle

    if data is not None:
        oracle = Oracle(data, threads)
        jobs = [load.check(oracle, job) for job in jobs]
    _print({k: v for k, v in job.items() if k not in ("answer", "early")} for job in jobs)
    *kinds, run = _print(load.summarise(jobs))
    _show(kinds)
    _show([run])
    _insist(jobs)


def _print(records: Iterable[dict[str, Any]]) -> list[dict[str, Any]]:
    printed = []
    for record in records:
        click.echo(json.dumps(record))
        printed.append(record)
    return printed


def _show(records: list[dict[str, Any]]) -> None:
    def text(value: object) -> str:
        return "-" if value is None else f"{value:.4g}" if isinstance(value, float) else str(value)

    names = [name for name in records[0] if name != "record"] if records else []
    rows = [names, *([text(record[name]) for name in names] for record in records)]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        click.echo("  ".join(map(str.rjust, row, widths)), err=True)


def _insist(jobs: list[dict[str, Any]]) -> None:
    """Fail the command if any job failed or was wrong. A refusal is a result."""
    faults = [
        f"{job.get('name') or job['sql']}: {job['error'] or 'not the answer that DuckDB gives'}"
        for job in jobs
        if job.get("is_right") is False or (job["error"] and not job["is_refused"])
    ]
    if faults:
        raise click.ClickException("\n".join(faults))
