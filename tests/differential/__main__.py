"""The differential test at length: `python -m tests.differential --queries 100000`."""

import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing import get_context
from traceback import format_exception

import click

from tests.differential.compare import VARIANTS, run_round
from tests.differential.queries import KINDS


@click.command(context_settings={"show_default": True})
@click.option("--queries", default=1000)
@click.option("--seed", default=0, help="Of the first round. Each later one takes the next.")
@click.option("--round", "size", default=1000, help="The queries on one table.")
@click.option("--processes", default=2, help="Rounds at once. Each takes about three cores.")
@click.option("--kind", "kinds", type=click.Choice(KINDS), multiple=True, default=KINDS)
@click.option("--others", default=len(VARIANTS) - 1, help="Variants a batch, besides the default.")
def main(
    queries: int, seed: int, size: int, processes: int, kinds: tuple[str, ...], others: int
) -> None:
    counts, began = Counter(), time.monotonic()
    pool = ProcessPoolExecutor(processes, get_context("spawn"))
    seeds = {
        pool.submit(run_round, seed + n, min(size, queries - start), kinds, others): seed + n
        for n, start in enumerate(range(0, queries, size))
    }
    try:
        for future in as_completed(seeds):
            if error := future.exception():
                counts["wrong round"] += 1
                click.echo(f"seed {seeds[future]}: {''.join(format_exception(error))}")
                continue
            result = future.result()
            counts += result.counts + Counter(f"wrong {f.query.kind}" for f in result.faults)
            for fault in result.faults:
                click.echo(f"seed {result.seed}: {fault}")
            seconds = time.monotonic() - began
            click.echo(f"{seconds:.0f} s, after seed {result.seed}: {dict(counts)}")
    finally:
        pool.shutdown(cancel_futures=True)
    sys.exit(any(name.startswith("wrong") for name in counts))


if __name__ == "__main__":
    main()
