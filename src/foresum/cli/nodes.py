"""The commands that run nodes."""

import os
import signal
import socket
import sys
import time
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import Any

import click

from foresum.cli.options import FILE, FOLDER, Address, Command, pairs, with_address
from foresum.model.config import ONE_THREAD, Config, Member
from foresum.model.errors import LeftBehind
from foresum.model.machine import CLASSES

RECONNECT_SECONDS = 20.0
"""A draining worker that has gone without a word may only be looking for a coordinator."""


def with_config(command: Command) -> Command:
    """Passes a `Config` as `config`, from the file or else from options."""

    @click.option("--config", type=FILE, envvar="FORESUM_CONFIG", help="The cluster's TOML file.")
    @click.option(
        "--coordinator",
        "members",
        metavar="NAME=HOST:PORT",
        multiple=True,
        callback=pairs,
        help="In place of --config, once for each.  [default: main=127.0.0.1:7400]",
    )
    @click.option("--certificates", type=FOLDER, help="This node's, from `foresum certificates`.")
    @wraps(command)
    def gather(
        config: Path | None, members: dict[str, str], certificates: Path | None, **rest: Any
    ) -> None:
        os.environ.update(ONE_THREAD)
        from msgspec.structs import replace

        from foresum.cluster import settings

        if config and members:
            raise click.UsageError("give either --config or --coordinator")
        named = tuple(map(_member, members, members.values())) or (Member("main"),)
        loaded = settings.load(config) if config else settings.checked(Config(named))
        if certificates:
            loaded = replace(loaded, certificates=str(certificates))
        command(config=loaded, **rest)

    return gather


def _member(name: str, address: str) -> Member:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and 0 < int(port) < 65000):
        raise click.BadParameter(f"{address!r} is not HOST:PORT", param_hint="--coordinator")
    return Member(name, host, int(port))


@click.command()
@click.option("--name", help="Which of the cluster's coordinators this is, if it has several.")
@click.option("--folder", type=FOLDER, required=True, help="Where it keeps its state.")
@with_config
def coordinator(config: Config, name: str | None, folder: Path) -> None:
    """Run a coordinator."""
    from foresum.cluster.launch import run_coordinator

    if name is None and len(config.coordinators) > 1:
        raise click.UsageError("say with --name which coordinator this is")
    run_coordinator(config, name or config.coordinators[0].name, folder)


@click.command()
@click.option("--name", help="Its own, the same at each start.  [default: HOST-FOLDER]")
@click.option("--folder", type=FOLDER, required=True, help="Where it keeps samples and spills.")
@click.option("--data", type=FOLDER, help="Its own chunks.  [default: FOLDER/chunks]")
@click.option(
    "--class", "machine", type=click.Choice(list(CLASSES)), default="unthrottled", show_default=True
)
@click.option("--listen", default="127.0.0.1:0", show_default=True, help="For other workers.")
@click.option("--host", default="", help="The machine under its container.  [default: of --listen]")
@click.option("--zone", default="", help="The rack or zone that it shares its failures with.")
@with_config
def worker(
    config: Config,
    name: str | None,
    folder: Path,
    data: Path | None,
    machine: str,
    listen: str,
    host: str,
    zone: str,
) -> None:
    """Run a worker. It uses one core, so run one for each."""
    from foresum.cluster.launch import run_worker
    from foresum.wire.tls import is_loopback

    default = f"{socket.gethostname()}-{folder.name}"
    listen = listen if ":" in listen else f"{listen}:0"
    if is_loopback(listen.rpartition(":")[0]) and not is_loopback(config.coordinators[0].host):
        click.echo("Warning: workers elsewhere cannot reach this one. See --listen.", err=True)
    run_worker(
        config, name or default, folder, CLASSES[machine], listen, data, not name, host, zone
    )


@click.group()
def cluster() -> None:
    """Run or look after a whole cluster."""


@cluster.command()
@click.option("--folder", type=FOLDER, help="Keeps tables and jobs.  [default: a temporary one]")
@click.option("--coordinators", type=int, help="1, or with etcd installed 3 or 5.  [default: 1]")
@click.option("--workers", type=click.IntRange(0), help="[default: one a core]")
@click.option("--throttle", is_flag=True, help="Deal the workers into the four standard classes.")
@click.option("--port", type=click.IntRange(1, 65000), help="The first coordinator's.")
@click.option("--certificates", type=FOLDER, help="Use TLS and tokens.")
@click.argument("command", nargs=-1)
def up(command: tuple[str, ...], **options: Any) -> None:
    """Run a cluster on this machine until Ctrl-C, and print its URL.

    Given a COMMAND after --, run that with FORESUM_URL set, and then stop.
    """
    import subprocess

    from foresum.cluster import LocalCluster

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with LocalCluster(**options) as local:
        if command:
            try:
                sys.exit(subprocess.call(command, env=os.environ | {"FORESUM_URL": local.url}))
            except OSError as error:
                raise click.ClickException(f"cannot run {command[0]}: {error.strerror}") from error
        click.echo(f"export FORESUM_URL={local.url}")
        click.echo(f"Postgres clients connect to {local.postgres_url}", err=True)
        click.echo(f"The web page is at {local.url.partition(',')[0]}", err=True)
        click.echo(
            f"{len(local.nodes)} nodes are up in {local.folder}. Ctrl-C stops them.", err=True
        )
        with suppress(KeyboardInterrupt):
            while True:
                signal.pause()


@cluster.command()
@with_address
def status(address: Address) -> None:
    """List the coordinators and workers, with their load."""
    from foresum.cli import listings

    listings.pool(address.connect().pool())


@cluster.command()
@click.argument("workers", nargs=-1, required=True)
@with_address
def drain(address: Address, workers: tuple[str, ...]) -> None:
    """Have workers finish what they hold and exit, and wait until they have.

    It exits with 0 only if each has proved that its files are safe without its disks.
    """
    from foresum.model.messages.api import DrainInfo

    db = address.connect()
    for name in workers:
        db.drain(name)
    told, heard, running = 0, time.monotonic(), set[str]()
    while True:
        pool = db.pool()
        ends = {name: pool.drains.get(name, DrainInfo("unknown")) for name in workers}
        running.update(name for name, end in ends.items() if end.state == "running")
        for name in {worker.name for worker in pool.workers}.intersection(ends) - running:
            ends[name] = DrainInfo("unknown")  # a lagging coordinator tells of an earlier drain
        states = {end.state for end in ends.values()}
        if "running" in states:
            heard = time.monotonic()
        elif "unknown" not in states or time.monotonic() > heard + RECONNECT_SECONDS:
            break
        if (left := sum(w.files_left for w in pool.workers if w.name in ends)) not in (0, told):
            click.echo(f"Files still to be handed over: {(told := left):,}", err=True)
        time.sleep(0.2)
    if failures := [
        f"keep the disks of {name}: "
        + (f"its drain did not hand over {end.left}" if end.left else "it left with no proof")
        for name, end in ends.items()
        if end.state != "proved"
    ]:
        raise LeftBehind("\n".join(failures))


COMMANDS: list[click.Command] = [cluster, coordinator, worker]
