"""`python -m simulation`"""

import multiprocessing
import time
from collections import Counter
from functools import partial
from typing import Any

import click

from simulation import exchanges
from simulation.prices import measure_prices
from simulation.repairs import play_repairs
from simulation.scale import KINDS, Setting, run_at_scale
from simulation.schedule import play


@click.group()
def main() -> None:
    """Planners, workers and the ledger on virtual time."""


@main.command()
@click.option("--seeds", default=1000, help="How many schedules.")
@click.option("--first", default=0, help="The first seed.")
@click.option("--processes", default=1)
@click.option("--grouped", is_flag=True, help="On pools that have cells.")
@click.option("--sharded", is_flag=True, help="On tables that have shards.")
@click.option("--held", is_flag=True, help="Of jobs that are recorded with their answers.")
@click.option("--pointed", is_flag=True, help="Of jobs that read row groups by pointers.")
@click.option("--repairs", is_flag=True, help="Of the repair of shards, in place of jobs.")
def run(seeds: int, first: int, processes: int, repairs: bool, **kinds: bool) -> None:
    """Play schedules, and list those that break an invariant."""
    began, seen, steps, broken = time.monotonic(), Counter[str](), 0, 0
    with multiprocessing.get_context("spawn").Pool(processes) as pool:
        for outcome in pool.imap(
            play_repairs if repairs else partial(play, **kinds),
            range(first, first + seeds),
            chunksize=50,
        ):
            seen, steps = seen + outcome.seen, steps + outcome.steps
            if outcome.problem:
                broken += 1
                click.echo(f"seed {outcome.seed}: {outcome.problem[:200]}")
    for what, times in sorted(seen.items()):
        click.echo(f"{times:12,} {what}")
    seconds = time.monotonic() - began
    click.echo(f"{seeds:,} schedules, {steps:,} steps, {seconds:.0f} s: {broken} broken")
    raise SystemExit(broken > 0)


@main.command()
@click.argument("seed", type=int)
@click.option("--grouped", is_flag=True)
@click.option("--sharded", is_flag=True)
@click.option("--held", is_flag=True)
@click.option("--pointed", is_flag=True)
@click.option("--repairs", is_flag=True)
def trace(seed: int, repairs: bool, **kinds: bool) -> None:
    """Print every message and fault of one schedule."""
    outcome = play_repairs(seed, traced=True) if repairs else play(seed, traced=True, **kinds)
    click.echo("\n".join([*outcome.trace, outcome.problem or "No invariant was broken."]))


@main.command()
@click.option("--workers", default=Setting.workers)
@click.option("--chunks", default=Setting.chunks)
@click.option("--chunk-mb", default=Setting.chunk_mb)
@click.option("--copies", default=Setting.copies, help="On workers' own disks; 0 is shared.")
@click.option("--coordinators", default=Setting.coordinators)
@click.option("--planners", default=Setting.planners, help="On each coordinator.")
@click.option("--jobs", default=Setting.jobs)
@click.option("--rate", default=Setting.rate, help="Jobs a second; 0 is all at once.")
@click.option("--wide-share", default=Setting.wide_share)
@click.option("--only", type=click.Choice(list(KINDS)), help="Full scans of just this kind.")
@click.option("--shards", default=Setting.shards, help="So many, from which all jobs are counted.")
@click.option("--peers/--no-peers", default=True, help="Whether fetches use simulated links.")
@click.option("--lost-share", default=0.0, help="Of the workers, lost with a coordinator.")
@click.option("--seed", default=0, help="Of the draw of those.")
@click.option("--seconds", default=600.0, help="The most virtual time to play.")
def scale(seconds: float, **options: Any) -> None:
    """Measure the planners' CPU time on a large pool."""
    setting = Setting(**options)
    prices = measure_prices(setting.chunks)
    click.echo(f"{setting}\nprices: {prices}")
    for line in run_at_scale(setting, prices, seconds):
        click.echo(line)


@main.command()
@click.option("--workers", default=3000)
@click.option("--chunks", default=20_000)
@click.option("--chunk-mb", default=64)
@click.option("--loss-gap", default=0.0, help="Seconds between lost workers; 0 is none.")
@click.option("--seed", default=0)
def exchange(**options: Any) -> None:
    """Measure the scheduling of one large shuffle."""
    for line in exchanges.measure(**options):
        click.echo(line)


if __name__ == "__main__":
    main()
