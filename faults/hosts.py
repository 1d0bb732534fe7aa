"""The whole load on machines of your own, while you cut their power or otherwise harm them.

    python -m faults.hosts kit KIT HOST...     # once; then copy KIT to every host
    python -m faults.hosts node KIT FOLDER HOST    # on each, and again after each crash
    python -m faults.hosts load KIT OUT            # on a client that is left alone
    python -m faults check OUT --data OUT/logs

Each worker writes its own copies of the tables' files, so the hosts need share no folder. Iceberg
tables need one that all workers see. To cut that folder's power, name one host for all the workers,
and give each of its nodes `--nth`.
"""

import os
import subprocess
import sys
import time
import warnings
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import msgspec

import foresum
from faults import acknowledged, bills, builds, settings
from faults.beside import PATIENCE, beside
from faults.cluster import FORESUM, TABLES, wait_until
from faults.copies import Copier
from faults.load import Load
from faults.others import chosen_queries, other_clients
from faults.raw import PORT, Access
from faults.record import Record
from faults.recounts import recount_some
from faults.sandbox import command
from faults.statements import Definer
from foresum.bench.adlog import AdLog

LOG = AdLog(chunks=32, rows=20_000, users=40_000)
COORDINATORS = 3
COMPILE = "import foresum.engine, foresum.worker.node, foresum.native; foresum.native.wait()"
FOLDER = click.Path(file_okay=False, resolve_path=True, path_type=Path)


class Kit(msgspec.Struct):
    hosts: list[str]
    outputs: str | None
    tables: str | None

    @property
    def workers(self) -> list[str]:
        return self.hosts[COORDINATORS:]

    @classmethod
    def read(cls, folder: Path) -> "Kit":
        return msgspec.json.decode((folder / "kit.json").read_bytes(), type=cls)


@click.group()
def main() -> None:
    """Check the promises on several hosts."""
    warnings.simplefilter("ignore", UserWarning)


@main.command("kit")
@click.argument("kit", type=FOLDER)
@click.argument("hosts", nargs=-1, required=True)
@click.option("--outputs", help="A folder that all hosts share. With one, the load has COPY TO.")
@click.option("--tables", help="A folder that just the workers share, for Iceberg tables.")
def make_kit(kit: Path, hosts: tuple[str, ...], outputs: str | None, tables: str | None) -> None:
    """The first three HOSTS are coordinators. Cells need six workers."""
    command(*FORESUM, "certificates", kit / "secrets", *dict.fromkeys(hosts))
    members = (f'{{ name = "c{n}", host = "{hosts[n]}" }}' for n in range(COORDINATORS))
    lines = [f"coordinators = [{', '.join(members)}]", "planners = 1", "limits.lookup_mb = 12"]
    lines += [f"outputs = {[each for each in (tables, outputs) if each]}"]
    lines += ["limits.kept_files_hours = 0.003", "limits.kept_jobs = 100000"]
    tuning = settings.SHARDS + settings.WAVES + settings.CELLS + settings.EXCHANGE + settings.HELD
    (kit / "foresum.toml").write_text("\n".join([*lines, settings.tuned(tuning)]))
    (kit / "kit.json").write_bytes(msgspec.json.encode(Kit(list(hosts), outputs, tables)))


@main.command()
@click.argument("kit", type=FOLDER)
@click.argument("folder", type=FOLDER)
@click.argument("host")
@click.option("--nth", default=0, help="Which of its workers, if the kit names HOST several times.")
def node(kit: Path, folder: Path, host: str, nth: int) -> None:
    """Be HOST's coordinator or worker, with all its state in FOLDER."""
    pool = Kit.read(kit)
    subprocess.run([sys.executable, "-c", COMPILE], check=True)
    if host in pool.workers:
        number = [n for n, each in enumerate(pool.workers) if each == host][nth]
        data = folder / "data"
        if not data.exists():
            _write_share(data, number, len(pool.workers))
        words = ["worker", "--name", f"w{number}", "--listen", f"{host}:0", "--data", str(data)]
        words += ["--host", f"w{number}"]
        if not os.fork():
            acknowledged.drop_files(data, number)
            os._exit(0)
    else:
        words = ["coordinator", "--name", f"c{pool.hosts.index(host)}"]
    words += ["--config", str(kit / "foresum.toml"), "--folder", str(folder / "state")]
    os.execv(sys.executable, [*FORESUM, *words, "--certificates", str(kit / "secrets" / host)])


@main.command()
@click.argument("kit", type=FOLDER)
@click.argument("out", type=FOLDER)
@click.option("--seconds", default=240.0, show_default=True)
@click.option("--jobs", default=6, show_default=True, help="To keep running.")
@click.option("--seed", default=0, show_default=True)
def load(kit: Path, out: Path, seconds: float, jobs: int, seed: int) -> None:
    """Load a new cluster, and read all back. Every node must be back by the end of --seconds."""
    pool, record, data = Kit.read(kit), Record(out), out / "logs"
    token = command(*FORESUM, "token", "root", "--operator", "--certificates", kit / "secrets")
    url = ",".join(f"{host}:{PORT}" for host in pool.hosts[:COORDINATORS])
    access = Access(f"https://{url}", token, str(kit / "secrets" / "ca.pem"))
    record.begin()
    _write_log(data, range(LOG.chunks))
    bills.write(data, record.bills)
    _add_tables(access, len(pool.workers))

    tables = [*TABLES, builds.COPIED]
    traffic = Load(access, record, tables, seed)
    traffic.widen(waves=True, joins=True)
    definers = [Definer(access, record, data, n, seed, allow_stale=True) for n in range(4)]
    clients = {name: client for each in definers for name, client in each.clients().items()}
    clients["the builder"] = builds.Builder(
        access, record, traffic, "workers:logs", seed
    ).keep_building
    copier = None
    if pool.outputs:
        copier = Copier(access, record, data, tables, Path(pool.outputs), seed)
        clients["the copier"] = copier.keep_copying
    clients |= acknowledged.clients(access, record, len(pool.workers), bool(pool.tables), seed)
    queries = chosen_queries(others=True, joins=True)
    with other_clients(access, record, data, tables, seed, queries), traffic.running(jobs):
        with beside(record, clients):
            click.echo("The load is running.")
            time.sleep(seconds)
            click.echo("The load is ending. Inject no more faults.")
        deadline = time.monotonic() + PATIENCE
        for definer in definers:
            definer.read_back(deadline)
    if copier:
        copier.check_leavings()
    builds.check_repair(access, record)
    recount_some(access, record, tables, seed)
    click.echo("The record is complete.")


def _write_log(folder: Path, numbers: range | list[int]) -> None:
    folder.mkdir(parents=True)
    for number in numbers:
        LOG.write(folder, number)


def _write_share(data: Path, worker: int, workers: int) -> None:
    """The folder appears whole and synced, since a power cut must not harm the tables' files."""
    first = list(range(worker, LOG.chunks, workers))
    data.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=data.parent) as scratch:
        draft = Path(scratch, "data")
        _write_log(draft / builds.COPIED, first)
        _write_log(draft / "logs", first + list(range((worker + 1) % workers, LOG.chunks, workers)))
        bills.write(draft / "logs", draft / bills.TABLE)
        acknowledged.write_file(
            draft / acknowledged.ANNOUNCED / f"first{worker}.parquet", worker, 0
        )
        for path in (*draft.rglob("*"), draft):
            _sync(path)
        draft.rename(data)
    _sync(data.parent)


def _sync(path: Path) -> None:
    os.fsync(descriptor := os.open(path, os.O_RDONLY))
    os.close(descriptor)


def _add_tables(access: Access, workers: int) -> None:
    def is_whole() -> bool:
        with suppress(foresum.Error), access.connect() as db:
            return len(db.pool().workers) == workers
        return False

    if not wait_until(
        lambda: is_whole() and all(c.is_fit() for c in access.coordinators()), 600, 2
    ):
        raise click.ClickException("The cluster did not start.")
    with access.connect() as db:
        db.add_table(bills.TABLE, f"workers:{bills.TABLE}", seed=1).wait()
        for table in TABLES:
            db.add_table(table, "workers:logs", seed=1, rollups=table != "plain").wait()
        builds.add_copied(db)


if __name__ == "__main__":
    main()
