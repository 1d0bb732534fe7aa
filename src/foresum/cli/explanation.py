"""What `foresum explain` prints."""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby
from typing import Any

import click
from rich.filesize import decimal

from foresum.cli.display import listing
from foresum.client import Job, present
from foresum.model.forecast import Forecast
from foresum.model.fragments import Fragment
from foresum.model.plan import Aggregate, Plan


def show_forecast(forecast: Forecast) -> None:
    _section("Plan", forecast.plan.splitlines())
    reads = f"reads {decimal(forecast.bytes)}"
    if not forecast.is_sized:
        _section("Forecast", [reads, "its time and cost cannot be told, and may be very large"])
        return
    figures = [
        reads,
        f"ready in about {forecast.seconds_to_ready:g} s",
        f"exact in about {forecast.seconds_to_exact:g} s",
        f"costs about {present.cost(forecast.cost)}",
    ]
    _section("Forecast", figures)


def show(job: Job, top: int) -> None:
    progress, story = job.refresh(), job.story().to_pylist()
    _plans(job)
    states = Counter(chunk["state"] for chunk in story)
    counts = ", ".join(f"{states[s]:,} {s}" for s in ("pruned", "scanned", "running", "waiting"))
    _section("Chunks", [f"{len(story):,} in the table: {counts}"])
    _section("Access paths", list(_access_paths(story)))

    ranked = [chunk for chunk in story if chunk["significance"] is not None]
    ranked.sort(key=lambda chunk: -float(chunk["significance"]))
    if ranked:
        _section("Top-ranked chunks", [])
        rows = [
            ["", f"{float(c['significance']):.3g}", c["state"], c["machine"] or "", c["path"]]
            for c in ranked[:top]
        ]
        listing(["", "significance", "state", "class", "path"], rows)
    else:
        _section(
            "Top-ranked chunks", ["no ranking is on record: none was needed, or the job is old"]
        )

    lines = [f"the job is {progress.state}: {progress.message}"] if progress.message else []
    if progress.version:
        manifest = job.snapshot().manifest
        lines += [f"{manifest.grade}: {present.status(manifest)}"]
        lines += present.notes(manifest, manifest.num_rows)
        if manifest.exact and progress.first_ready == manifest.version > 1:
            earlier = job.snapshot(manifest.version - 1)
            lines += [f"before that it was waiting on: {earlier.waiting_on}"]
    _section("Readiness", lines or ["there is no snapshot yet"])
    events = [f"{event.age:9.3f} s  {event.state:<10}{event.text}" for event in job.log()]
    _section("Events", events or ["none are on record: the job took another's results, or is old"])


def _plans(job: Job) -> None:
    compiled = job.compiled()
    if compiled.plan and not compiled.stages:
        return _section("Plan", list(_steps(compiled.plan)))
    for fragment in compiled.graph.fragments if compiled.graph else ():
        _section(f"Fragment {fragment.id + 1}", list(_fragment_steps(fragment)))
    snapshot = job.snapshot() if job.progress.version else None
    stages = snapshot.stages if snapshot and not snapshot.manifest.fragments else []
    if snapshot and snapshot.manifest.fragments and not compiled.graph:
        _section("Plan", ["a result of these stages was too large, so the job ran as fragments"])
    for number, stage in enumerate(stages, 1):
        plan = job.compiled(number).plan or compiled.stages[number - 1]
        counts = (f"{len(paths):,} {state}" for state, paths in vars(stage.chunks).items())
        _section(f"Plan of {stage.name}", [*_steps(plan), f"{'chunks':<10}{', '.join(counts)}"])
    for number, plan in enumerate([] if stages else compiled.stages, 1):
        _section(
            f"Plan of stage {number}, with null for any result that it awaits", [*_steps(plan)]
        )
    if compiled.rest:
        _section("Then, on the coordinator" if compiled.stages else "Plan", [compiled.rest])
    return None


def _access_paths(story: list[dict[str, Any]]) -> Iterator[str]:
    """Every chunk's, a line for each run of neighbours that share one."""
    for access, run in groupby(story, key=lambda chunk: chunk["access"]):
        first, *others = (chunk["path"] for chunk in run)
        yield f"{access:<8}{1 + len(others):>7,}  {first}" + (f" to {others[-1]}" if others else "")


def _section(title: str, lines: list[str]) -> None:
    click.secho(title, bold=True)
    for line in lines:
        click.echo("  " + present.harmless(line))


def _steps(plan: Plan) -> Iterator[str]:
    order = (term.sql + " DESC" * term.descending for term in plan.order)
    steps = [
        ("read", f"{plan.table} ({', '.join(plan.columns)})"),
        ("join", plan.joins.strip()),
        ("filter", plan.filter),
        *(
            ("column" if plan.listing else "key", f"k{i} = {key.sql}")
            for i, key in enumerate(plan.keys)
        ),
        ("sets", plan.grouping_sets),
        *(("aggregate", f"a{i} = {_call(a)}") for i, a in enumerate(plan.aggregates)),
        ("having", plan.having),
        ("qualify", plan.qualify),
        ("then", plan.outer),
        *(("output", f"{o.name} = {o.sql}") for o in plan.outputs if plan.outer is None),
        ("order", ", ".join(order)),
        ("limit", None if plan.limit is None else str(plan.limit)),
        ("offset", plan.offset),
    ]
    return (f"{name:<10}{text}" for name, text in steps if text)


def _fragment_steps(fragment: Fragment) -> Iterator[str]:
    steps = []
    for read in filter(None, (fragment.scan, *fragment.lookups)):
        columns = ", ".join(column.name for column in read.columns)
        steps += [("read", f"{read.table} ({columns})"), ("filter", read.filter or "")]
    for each in fragment.inputs:
        sources = ", ".join(str(id + 1) for id in each.fragments)
        steps += [("take", f"{'all' if each.is_whole else 'a partition'} of fragment {sources}")]
    output = fragment.output
    keys = ", ".join(output.labels)
    steps += [("whole for", fragment.last_resort or "")]
    steps += [("send", f"{output.kind} of {keys}" if keys else output.kind)]
    return (f"{name:<10}{text}" for name, text in steps if text)


def _call(aggregate: Aggregate) -> str:
    quantile = "" if aggregate.quantile is None else f", {aggregate.quantile}"
    where = f" where {aggregate.filter}" if aggregate.filter else ""
    if aggregate.formula:
        return f"{aggregate.holistic_sql('value', 'times')} of {aggregate.argument}{where}"
    function = "covariance" if aggregate.centre else aggregate.function
    return f"{function}({aggregate.argument}{quantile}){where}"
