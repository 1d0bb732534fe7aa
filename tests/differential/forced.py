"""The differential test of shortcuts that small tables miss: `python -m tests.differential.forced`.

Each round forces one of `FORCED`, with queries that are aimed at it, and judges them as `sharded`
does, on an `uneven` log unless told otherwise. Halfway through, a file goes and another comes. A
round that never took its shortcut is a fault. The jobs' logs show some uses, and
`forcing/sitecustomize.py` has the nodes note the others.
"""

import os
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import cycle, repeat
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from unittest.mock import patch

import click
import duckdb
import pyarrow.parquet as pq
from msgspec.structs import replace

import foresum
from foresum.model.tuning import CellTuning, PlannerTuning, RollupTuning, Tuning, WorkerTuning
from tests.differential.aimed import Aimer
from tests.differential.logs import write_file
from tests.differential.sharded import ERRORS, judge

LESSONS, GROUP_ROWS = 40, 250
ROLLED = "rolled", "rolled", "rolled", "newest"
SHARDS = RollupTuning(
    least_sharded_rows=0, least_shards=8, total_budget=1000, budget=0, follows_traffic=False
)


class Forced(NamedTuple):
    use: str
    """The count that shows it."""
    kinds: tuple[str, ...]
    rollups: RollupTuning = replace(SHARDS, sharded_budget=0)
    files: int = 8
    at_once: int = 3
    errors: tuple[float, ...] = ERRORS
    is_throttled: bool = False
    """So that tasks queue up, and early answers come before exact ones."""


FORCED = {
    "sharded-rollups": Forced(
        "sharded rollups", ROLLED, replace(SHARDS, sharded_budget=900, sharded_payback=0)
    ),
    "rollups": Forced(
        "rollups", ROLLED, RollupTuning(budget=1000, most_count=32, most_ratio=1, row_work=0)
    ),
    "pointers": Forced(
        "pointers",
        ("narrow",),
        RollupTuning(budget=0),
        24,
        at_once=2,
        errors=(0.3, 0.5, 0.9),
        is_throttled=True,
    ),
    "cached-plans": Forced("plans recalled", ("drilled",), files=3),
    "sparing": Forced("reads spared", ("sparse",)),
    "sifting": Forced("reads sifted", ("per_user",)),
    "passes": Forced(
        "passes shared",
        ("reach", "reach", "reach", "totals", "top"),
        replace(SHARDS, sharded_budget=0, least_shards=32, key_budget=0),
        at_once=48,
        errors=(0.7, 0.9),
        is_throttled=True,
    ),
}


def _cluster(forced: Forced, seed: int, uses: Path) -> foresum.LocalCluster:
    has_cells = lacks_packs = seed % 2 == 1
    planner = PlannerTuning(quick_scan=0, few_senders=2 if has_cells else 8)
    cells = CellTuning(2, 2, member_rows=500) if has_cells else CellTuning()
    paths = [str(Path(__file__).with_name("forcing")), os.environ.get("PYTHONPATH")]
    environment = {"PYTHONPATH": os.pathsep.join(filter(None, paths)), "FORESUM_USES": str(uses)}
    environment["FORESUM_LACKS_PACKS"] = "1" * lacks_packs
    with patch.dict(os.environ, environment):
        return foresum.LocalCluster(
            workers=4 if has_cells else 2,
            throttle=forced.is_throttled,
            planners=1,
            tuning=Tuning(
                planner, WorkerTuning(sharing_factor=1e6), rollups=forced.rollups, cells=cells
            ),
        )


def _write(folder: Path, number: int, seed: int, is_uneven: bool) -> None:
    """Pointers need many row groups, which DuckDB would not make so small."""
    write_file(folder, number, seed, ["shown"], is_uneven)
    rows = pq.read_table(folder / "shown" / f"{number}.parquet")
    pq.write_table(rows, draft := folder / "draft.parquet", row_group_size=GROUP_ROWS)
    draft.rename(folder / "served" / f"{number}.parquet")


def run_round(
    name: str, seed: int, queries: int, is_uneven: bool = False
) -> tuple[Counter, list[str]]:
    """Gives the counts of routes and uses, and the faults. Odd seeds have cells, and lack packs."""
    forced, counts, faults = FORCED[name], Counter(), []
    asker, duck = Aimer(seed, forced.kinds), duckdb.connect(config={"threads": 1})
    dice = asker.rng

    def check(count: int) -> None:
        duck.execute(f"CREATE OR REPLACE TABLE shown AS FROM '{served}/*.parquet'")
        cases = [(asker.query(), dice.choice(forced.errors), dice.random()) for _ in range(count)]
        verdicts = threads.map(lambda case: judge(db, duck, *case), cases)
        for (query, error, _), (routes, complaint) in zip(cases, verdicts, strict=True):
            counts.update(["asked", *routes, *["wrong"] * bool(complaint)])
            if complaint:
                faults.append(f"{name}, seed {seed}, {error}: {query.sql}\n    {complaint[:400]}")

    with TemporaryDirectory() as place, ThreadPoolExecutor(forced.at_once) as threads:
        folder = Path(place)
        (served := folder / "served").mkdir()
        (uses := folder / "uses").touch()
        for number in range(forced.files):
            _write(folder, number, seed, is_uneven)
        with _cluster(forced, seed, uses) as cluster, foresum.connect(cluster.url) as db:
            table = db.add_table("shown", served, seed=seed).wait()
            check(lessons := min(LESSONS, queries // 3))
            table.wait()
            check(half := (queries - lessons) // 2)
            _write(folder, forced.files, seed, is_uneven)
            (served / f"{dice.randrange(forced.files)}.parquet").unlink()
            table.refresh()
            check(unbuilt := (queries - lessons - half) // (1 + is_uneven))
            if is_uneven:  # the new file is then a span of its own
                table.wait()
                check(queries - lessons - half - unbuilt)
        counts.update(uses.read_text().splitlines())
    return counts, faults + [f"{name}, seed {seed}: never used"] * (not counts[forced.use])


@click.command(context_settings={"show_default": True})
@click.option("--rounds", default=1, help="Of each shortcut.")
@click.option("--seed", default=0, help="Of the first round of each. Later ones take the next.")
@click.option("--round", "size", default=250, help="The queries on one table.")
@click.option("--processes", default=1, help="Rounds at once. Each takes about two cores.")
@click.option("--only", type=click.Choice(list(FORCED)), multiple=True, default=list(FORCED))
@click.option("--uneven/--even", default=True, help="Whether whole parts have one value.")
def main(
    rounds: int, seed: int, size: int, processes: int, only: tuple[str, ...], uneven: bool
) -> None:
    seeds = [each for each in range(seed, seed + rounds) for _ in only]
    totals, has_failed = defaultdict(Counter), False
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        results = pool.map(run_round, cycle(only), seeds, repeat(size), repeat(uneven))
        for name, (counts, faults) in zip(cycle(only), results):
            totals[name] += counts
            has_failed |= bool(faults)
            click.echo("\n".join([*faults, f"{name}: {dict(sorted(totals[name].items()))}"]))
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
