"""The commands. Those that check print a verdict, and exit with 1 if a promise was broken."""

import contextlib
import json
import os
import statistics
import sys
import time
import warnings
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import click

import foresum
from faults import (
    answers,
    bills,
    builds,
    changes,
    commits,
    edits,
    keeping,
    overload,
    peak,
    phases,
    sandbox,
    slow,
    timing,
    transfers,
)
from faults.backups import Backups
from faults.beside import PATIENCE, beside
from faults.cluster import TABLES, Cluster, wait_until
from faults.copies import Copier
from faults.freshness import check_fresh
from faults.grants import Granter
from faults.inject import Scene
from faults.lakes import LAKES, Editor
from faults.lines import Queuer
from faults.load import Load
from faults.others import chosen_queries, other_clients
from faults.purges import Purger
from faults.queries import QUERIES
from faults.raw import Access
from faults.record import MISS, Fault, Mishap, Record
from faults.recounts import recount_some
from faults.schedule import KINDS, USUAL_KINDS, play, possible_kinds
from faults.settings import CELLS, EXCHANGE, HELD, SHARDS, WAVES, no_lookup, tuned
from faults.statements import Definer
from faults.verdicts import judge

R = TypeVar("R", bound=commits.Rounds)
PLANTS = ["double_count", "stale_read", "early_ack", "late_write", "departed_rows", "blind"]
PLANTS += ["early_deletion", "dropped_rows", "split_keys", "undead_rows"]
CLASSES = ["slow", "slow", "cheap", "cheap", "cheap"]
FOLDER = click.Path(file_okay=False, resolve_path=True, path_type=Path)
data_option = click.option(
    "--data", type=FOLDER, required=True, help="Chunks from `foresum generate`, for the oracle."
)
out_option = click.option("--out", type=FOLDER, required=True, help="A new folder for the record.")
jobs_option = click.option("--jobs", default=28, show_default=True, help="To keep running.")
seed_option = click.option("--seed", default=0, show_default=True)


@click.group()
def main() -> None:
    """Check Foresum's promises from the outside, while machines fail."""
    warnings.filterwarnings(
        "ignore", ".*(may differ from its files|bounds are void|is waiting|which are absent)"
    )  # the record has them


@main.command()
@click.option("--url", required=True, envvar="FORESUM_URL")
@click.option("--token", envvar="FORESUM_TOKEN", help="An operator's.  [or FORESUM_TOKEN]")
@click.option("--ca", envvar="FORESUM_CA", help="The cluster's ca.pem.  [or FORESUM_CA]")
@data_option
@click.option("--table", "tables", multiple=True, help="Holds those chunks.  [default: adds two]")
@click.option("--seconds", default=60.0, show_default=True, help="Ctrl-C ends the load sooner.")
@out_option
@jobs_option
@seed_option
def watch(
    url: str,
    token: str | None,
    ca: str | None,
    data: Path,
    tables: tuple[str, ...],
    seconds: float,
    out: Path,
    jobs: int,
    seed: int,
) -> None:
    """Load and check a running cluster, while something else injects the faults.

    The faults must be over, and every coordinator back, by about the end of --seconds.
    """
    access, record = Access(url, token, ca), Record(out)
    record.begin()
    if not tables:
        tables = "watched", "watched_plain"
        with access.connect() as db:
            for table, rollups in zip(tables, (True, False), strict=True):
                db.add_table(table, str(data), replace=True, rollups=rollups).wait()
    with Load(access, record, list(tables), seed).running(jobs):
        click.echo("The load is running.", err=True)
        with contextlib.suppress(KeyboardInterrupt):
            time.sleep(seconds)
    judge(out, data)


@main.command()
@data_option
@out_option
@click.option("--coordinators", type=click.Choice([1, 3, 5]), default=3, show_default=True)
@click.option("--workers", type=click.IntRange(2), default=5, show_default=True)
@click.option("--faults", default=100, show_default=True, help="To inject, at least.")
@click.option("--only", type=click.Choice(list(KINDS)), multiple=True, help="Just these kinds.")
@click.option("--plant", type=click.Choice(PLANTS), help="Give the nodes a bug, to see it caught.")
@click.option("--shards", is_flag=True, help="Give the tables shards, however small they are.")
@click.option(
    "--waves", is_flag=True, help="Have those shards give early answers, and scout top Ns."
)
@click.option("--cells", is_flag=True, help="Form cells of three, given six workers or more.")
@click.option("--held", is_flag=True, help="Hold and reduce state on workers, though it is small.")
@click.option("--others", is_flag=True, help="Add row queries, lookup joins and a Postgres client.")
@click.option("--joins", is_flag=True, help="Add joins and windows, with exchanges in two levels.")
@click.option("--statements", is_flag=True, help="Make and drop tables and views, and cancel jobs.")
@click.option("--grants", is_flag=True, help="Keep granting and revoking a table, and tokens.")
@click.option("--lines", is_flag=True, help="Keep a group's line full, and rename tables.")
@click.option("--purges", is_flag=True, help="Keep planting a value in a table, and purging it.")
@click.option("--lakes", is_flag=True, help="Delete and update rows of lakes, and rename columns.")
@click.option("--copies", is_flag=True, help="Keep writing results by COPY TO.")
@click.option("--builds", "rebuilds", is_flag=True, help="Keep building a table, and check repair.")
@click.option("--originals", is_flag=True, help="Have workers lose their own files for good.")
@click.option("--moves", is_flag=True, help="Take files from under jobs, until one has moved.")
@click.option("--recounts", is_flag=True, help="In the end, verify some early snapshots.")
@click.option("--restores", default=0, help="Keep taking backups, and restore so many in the end.")
@jobs_option
@seed_option
def run(
    data: Path,
    out: Path,
    coordinators: int,
    workers: int,
    faults: int,
    only: tuple[str, ...],
    plant: str | None,
    shards: bool,
    waves: bool,
    cells: bool,
    held: bool,
    others: bool,
    joins: bool,
    statements: bool,
    grants: bool,
    lines: bool,
    purges: bool,
    lakes: bool,
    copies: bool,
    rebuilds: bool,
    originals: bool,
    moves: bool,
    recounts: bool,
    restores: int,
    jobs: int,
    seed: int,
) -> None:
    """Start a cluster, load it, inject seeded faults, and check the record."""
    sandboxed = sandbox.enter()
    wanted = list(only or (KINDS if originals else USUAL_KINDS))
    kinds = possible_kinds(sandboxed, wanted)
    if left_out := [kind for kind in wanted if kind not in kinds]:
        click.echo(
            f"Left out, for want of root, nft or libfaketime: {', '.join(left_out)}.", err=True
        )
    if not kinds:
        raise click.UsageError("There is no fault left to inject.")
    if grants and not sandboxed:
        raise click.UsageError("Without root, the cluster has no tokens for --grants.")
    cluster = Cluster(
        out,
        coordinators,
        [CLASSES[number % len(CLASSES)] for number in range(workers)],
        sandboxed=sandboxed,
        settings=f"planners = {1 + seed % 2}\naudit.batch = 100\noutputs = ['{out}/copies']\n"
        + no_lookup(data) * joins
        + tuned(HELD * held + SHARDS * shards + WAVES * waves + CELLS * cells + EXCHANGE * joins),
        environment=_planting(plant) if plant else {},
    )
    record = Record(out)
    record.begin()
    with cluster.running(record):
        if joins and waves:
            bills.write(data, record.bills)
            with cluster.access.connect() as db:
                db.add_table(bills.TABLE, record.bills, seed=1).wait()
        cluster.add_tables(data)
        tables = [*TABLES, builds.lay_out_copied(cluster, data)] if rebuilds else TABLES
        bases = {changes.OWN: cluster.copy_path(cluster.workers[0], "").parent}
        changers = [
            changes.Changer(cluster.access, record, data, seed, table, bases.get(table, out))
            for table in changes.TABLES
        ]
        load = Load(cluster.access, record, tables, seed, out / "written", changers)
        load.widen(waves, joins)
        load.aims_at_moves = moves
        scene, backups = Scene(cluster, load), Backups(cluster, record, restores, seed)
        definers = [Definer(cluster.access, record, data, n, seed) for n in range(4 * statements)]
        clients = {name: client for each in definers for name, client in each.clients().items()}
        clients |= {"the canceller": load.cancel_some} if statements else {}
        clients |= {"the granter": Granter(cluster, record).keep_granting} if grants else {}
        clients |= {"the queuer": Queuer(cluster, record).keep_queuing} if lines else {}
        clients |= {"the purger": Purger(cluster, record).keep_purging} if purges else {}
        clients |= {"the taker of backups": backups.keep_taking} if restores else {}
        for mode in LAKES if lakes else ():
            clients[f"the editor of {mode}"] = Editor(cluster, record, mode, seed).keep_editing
        builder = builds.Builder(cluster.access, record, load, str(data), seed)
        clients |= {"the builder": builder.keep_building} if rebuilds else {}
        copier = Copier(cluster.access, record, data, tables, out / "copies", seed)
        clients |= {"the copier": copier.keep_copying} if copies else {}
        queries = chosen_queries(others, joins)
        asking = other_clients(cluster.access, record, data, tables, seed, queries)
        with asking if queries else contextlib.nullcontext(), load.running(jobs):
            with beside(record, clients):
                wait_until(lambda: len(load.open_jobs) >= jobs - 1, 30)
                play(scene, record, kinds, seed, faults)
                if moves and not load.moved.wait(PATIENCE):
                    record.add(Fault(f"{MISS}a job under way", [], 0.0, 0.0, ""))
            _read_back(definers)
        copier.check_leavings()
        check_fresh(cluster.access, record, [*tables, changes.SHARED, changes.OWN])
        if rebuilds:
            builds.check_repair(cluster.access, record)
        if recounts:
            recount_some(cluster.access, record, tables, seed)
        for _ in backups.restore_each(scene):
            _read_back([*definers, load])
    judge(out, data)


@main.command("peak")
@data_option
@out_option
@jobs_option
@seed_option
def at_peak(data: Path, out: Path, jobs: int, seed: int) -> None:
    """Under load, kill, pause and cut off a gateway, a relay and a whole cell."""
    cluster = Cluster(out, 3, peak.CLASSES, sandboxed=sandbox.enter(), settings=peak.SETTINGS)
    record = Record(out)
    record.begin()
    with cluster.running(record):
        cluster.add_tables(data)
        load = Load(cluster.access, record, TABLES, seed)
        with load.running(jobs):
            wait_until(lambda: len(load.open_jobs) >= jobs - 1, 30)
            for line in peak.strike_all(cluster, record, seed):
                click.echo(line, err=True)
    judge(out, data)


@main.command("phases")
@data_option
@out_option
@click.option("--victim", type=click.Choice(phases.VICTIMS), multiple=True, help="[default: each]")
@click.option("--cells", is_flag=True, help="Use nine workers, in cells of three.")
@seed_option
def in_each_phase(data: Path, out: Path, victim: tuple[str, ...], cells: bool, seed: int) -> None:
    """Kill nodes as shards are built, read, merged and repaired, and in an exchange."""
    settings = "planners = 1\ngateways = 1\nlimits.lookup_mb = 1\n"
    settings += tuned(HELD + SHARDS + EXCHANGE + CELLS * cells)
    classes = ["standard"] * (9 if cells else 4)
    cluster = Cluster(out, 3, classes, sandboxed=sandbox.enter(), settings=settings)
    record = Record(out)
    record.begin()
    with cluster.running(record), cluster.access.connect() as db:
        for each in victim or phases.VICTIMS:
            phases.Trial(cluster, record, db, each, seed).run(data)
    judge(out, data)


@main.command("commits")
@data_option
@out_option
@click.option("--only", type=click.Choice(list(commits.BLOWS)), multiple=True, help="Just these.")
@click.option("--rounds", default=1, show_default=True, help="Of each fault.")
@click.option("--plant", type=click.Choice(["late_commit"]), help="A bug, to see it caught.")
@seed_option
def at_each_step(
    data: Path, out: Path, only: tuple[str, ...], rounds: int, plant: str | None, seed: int
) -> None:
    """Strike transactions and COPY at each step of a commit, and check what clients were told."""
    outputs = f"outputs = ['{out}/copies', 's3://{commits.BUCKET}']"
    with _rounds(commits.Rounds, out, only, outputs, plant, seed) as (played, db, kinds):
        played.is_planted = bool(plant)
        for kind in kinds * rounds:
            played.play(db, kind)
    judge(out, data)


@main.command("edits")
@data_option
@out_option
@click.option("--only", type=click.Choice(list(commits.BLOWS)), multiple=True, help="Just these.")
@click.option("--s3", is_flag=True, help="Keep the table's files in S3, and not in a folder.")
@click.option("--in-turn", is_flag=True, help="Aim at INSERTs that keep their turns and share.")
@click.option("--plant", type=click.Choice(["blind_edit"]), help="A bug, to see it caught.")
@seed_option
def racing_edits(
    data: Path,
    out: Path,
    only: tuple[str, ...],
    s3: bool,
    in_turn: bool,
    plant: str | None,
    seed: int,
) -> None:
    """Race INSERTs and DELETEs, strike each step of their commits, and count their rows."""
    place = f"s3://{commits.BUCKET}" if s3 else f"{out}/copies"
    settings = f"{edits.SETTINGS}outputs = ['{place}']"
    of = edits.RoundsInTurn if in_turn else edits.Rounds
    with _rounds(of, out, only, settings, plant, seed) as (played, db, kinds):
        played.begin(db)
        for kind in kinds:
            played.play(db, kind)
    judge(out, data)


@main.command("transfers")
@data_option
@out_option
@click.option("--plant", type=click.Choice(["torn_read"]), help="A bug, to see it caught.")
@seed_option
def across_tables(data: Path, out: Path, plant: str | None, seed: int) -> None:
    """Read several tables at once, while transactions move rows between them."""
    (outputs := out / "outputs").mkdir(parents=True)
    settings = f"planners = 1\noutputs = ['{outputs}']"
    cluster = Cluster(
        out, 3, 2 * ["fast"], sandboxed=False, settings=settings, environment=_planting(plant)
    )
    record = Record(out)
    record.begin()
    with cluster.running(record):
        transfers.play(cluster, record, seed, has_faults=not plant)
    judge(out, data)


@main.command("keeping")
@data_option
@out_option
@click.option("--rounds", default=8, show_default=True, help="Each has a purge and a backup.")
@seed_option
def written_tables(data: Path, out: Path, rounds: int, seed: int) -> None:
    """Mix statements, purges, backups and restores, and search every disk after each purge."""
    cluster = Cluster(out, 3, 2 * ["fast"], settings=keeping.settings(out, seed))
    record = Record(out)
    record.begin()
    with cluster.running(record), cluster.access.connect() as db:
        keeper = keeping.Keeper(cluster, record, db, seed)
        for number in range(rounds):
            keeper.play(number)
        keeper.restore_each()
    judge(out, data)


@main.command("answers")
@data_option
@out_option
@click.option("--only", type=click.Choice(answers.KINDS), multiple=True, help="Just these.")
@click.option("--rounds", default=1, show_default=True, help="Of each fault.")
@click.option("--plant", type=click.Choice(["early_reply"]), help="A bug, to see it caught.")
@seed_option
def in_one_commit(
    data: Path, out: Path, only: tuple[str, ...], rounds: int, plant: str | None, seed: int
) -> None:
    """Strike jobs that end at once, at each step of their commit, and check their answers."""
    sandboxed = sandbox.enter()
    kinds = _possible_blows(sandboxed, only or answers.KINDS)
    environment = _planting(plant) | {"FORESUM_WAYPOINTS": str(out / "waypoints")}
    settings = "planners = 1\ngateways = 1"
    cluster = Cluster(
        out, 3, ["fast"], sandboxed=sandboxed, settings=settings, environment=environment
    )
    record = Record(out)
    record.begin()
    played = answers.Rounds(cluster, record, seed)
    with cluster.running(record), cluster.access.connect() as db:
        db.add_table(answers.TABLE, str(data), samples=False).wait()
        db.upload(answers.UPLOAD, {"n": [0]}, private=False)
        for kind in kinds * rounds:
            played.play(kind)
        played.judge(db)
    judge(out, data)


@main.command("overload")
@data_option
@out_option
@click.option("--workers", default=3, show_default=True, help="Of the cheap class.")
@click.option("--mbit", default=100, show_default=True, help="Each node's network, given root.")
@seed_option
def overloaded(data: Path, out: Path, workers: int, mbit: int, seed: int) -> None:
    """Submit ten times what the pool can do, for a minute, and check that it recovers."""
    cluster = Cluster(out, 3, workers * ["cheap"], sandboxed=sandbox.enter())
    for node in cluster.nodes if cluster.sandboxed else ():
        sandbox.limit_rate(node.name, mbit)
    record = Record(out)
    record.begin()
    with cluster.running(record):
        with cluster.access.connect() as db:
            db.add_table("plain", str(data), seed=1, rollups=False).wait()
        crowd = overload.Crowd(cluster.access, overload.ad_log_mix, seed)
        with Load(cluster.access, record, ["plain"], seed).running(0):
            usual = statistics.median(crowd.round(60, to_the_end=True) for _ in range(3))
            rate = 10 * crowd.capacity(10)
            figures = overload.overload(cluster, crowd, rate, usual, 60, overload.RECOVERY)
            crowd.disperse()
    click.echo(json.dumps({"usual": round(usual, 2), "rate": round(rate, 1), **figures}), err=True)
    for sign in overload.signs_of_collapse(figures):
        record.add(Mishap("collapsed", sign, time.monotonic()))
    judge(out, data)


@main.command()
@data_option
@out_option
@click.option("--coordinators", type=click.Choice([3, 5]), default=3, show_default=True)
def failover(data: Path, out: Path, coordinators: int) -> None:
    """Time how long snapshots stop when each coordinator is lost."""
    cluster = Cluster(out, coordinators, ["cheap", "cheap"], sandboxed=sandbox.enter())
    with cluster.running():
        cluster.add_tables(data, rollups=False)
        for line in timing.failover(cluster):
            click.echo(line)


@main.command()
@data_option
@out_option
@click.option("--query", type=click.Choice(list(QUERIES)), default="premium", show_default=True)
@click.option("--error", default=0.02, show_default=True, help="Small enough to need scans.")
@click.option("--repeats", default=5, show_default=True)
def straggler(data: Path, out: Path, query: str, error: float, repeats: int) -> None:
    """Time to ready while the worker that gets the top-ranked chunk is paused or slow."""
    cluster = Cluster(out, 3, 2 * ["fast", "standard", "slow", "cheap"])
    with cluster.running():
        cluster.add_tables(data, rollups=False)
        for table in ("shared", "local"):
            for line in timing.straggler(cluster, table, QUERIES[query], error, repeats):
                click.echo(line)


@main.command("slow")
@data_option
@out_option
@click.option("--harm", type=click.Choice(list(slow.HARMS)), default="stalled", show_default=True)
@click.option("--rate", default=4.0, show_default=True, help="Jobs a second.")
@click.option("--seconds", default=30.0, show_default=True, help="For each percentile.")
@seed_option
def slow_coordinator(
    data: Path, out: Path, harm: str, rate: float, seconds: float, seed: int
) -> None:
    """Make each coordinator twenty times slower, and check that jobs are soon quick again."""
    cluster = Cluster(out, 3, 3 * ["fast"], settings="planners = 1\ngateways = 1")
    record = Record(out)
    record.begin()
    with cluster.running(record):
        with cluster.access.connect() as db:
            db.add_table("plain", str(data), seed=1, rollups=False).wait()
        traffic = slow.Traffic(cluster, record, data, rate, seed)
        with Load(cluster.access, record, ["plain"], seed).running(8):  # for the other promises
            with slow.HARMS[harm](cluster.coordinators[0].pids()):
                time.sleep(slow.GRACE)
            time.sleep(1)
        for line in slow.slow_each(cluster, record, traffic, slow.HARMS[harm], seconds):
            click.echo(line, err=True)
    judge(out, data)


@main.command("check")
@click.argument("out", type=FOLDER)
@data_option
def check_again(out: Path, data: Path) -> None:
    """Check the record that an earlier command left in OUT."""
    judge(out, data)


@contextlib.contextmanager
def _rounds(
    of: type[R], out: Path, only: Sequence[str], settings: str, plant: str | None, seed: int
) -> Iterator[tuple[R, foresum.Connection, list[str]]]:
    """On a cluster with S3 and waypoints, with the faults to play. They are judged on leaving."""
    sandboxed = sandbox.enter()
    kinds = _possible_blows(sandboxed, only or list(commits.BLOWS))
    settings = commits.SETTINGS + settings
    with commits.relayed_s3(out, sandboxed) as (store, relay):
        environment = relay.environment | _planting(plant)
        environment["FORESUM_WAYPOINTS"] = str(out / "waypoints")
        cluster = Cluster(
            out, 3, 2 * ["fast"], sandboxed=sandboxed, settings=settings, environment=environment
        )
        record = Record(out)
        record.begin()
        played = of(cluster, record, store, relay, seed)
        with cluster.running(record), cluster.access.connect() as db:
            yield played, db, kinds
            played.judge(db)


def _possible_blows(sandboxed: bool, wanted: Sequence[str]) -> list[str]:
    kinds = [kind for kind in wanted if sandboxed or not commits.BLOWS[kind].needs_root]
    if left_out := [kind for kind in wanted if kind not in kinds]:
        click.echo(f"Left out, for want of root or nft: {', '.join(left_out)}.", err=True)
    return kinds


def _planting(plant: str | None) -> dict[str, str]:
    path = os.pathsep.join([str(Path(__file__).parent / "plants"), *sys.path])
    return {"PYTHONPATH": path, "FORESUM_PLANT": plant or ""}


def _read_back(readers: Sequence[Definer | Load]) -> None:
    deadline = time.monotonic() + PATIENCE
    for reader in readers:
        reader.read_back(deadline)


if __name__ == "__main__":
    main()
