"""Turns the calling process into a node: the checks and the set-up that both kinds share."""

import os
import resource
from pathlib import Path

from foresum.model.config import Config
from foresum.model.machine import MachineClass
from foresum.system import forgo_pandas, log_as_json


def run_coordinator(config: Config, name: str, folder: Path) -> None:
    _prepare(name)
    from foresum.coordinator.node import serve_coordinator

    serve_coordinator(config, name, folder)


def run_worker(
    config: Config,
    name: str,
    folder: Path,
    machine: MachineClass,
    listen: str = "127.0.0.1:0",
    data: Path | None = None,
    is_default_name: bool = False,
    host: str = "",
    zone: str = "",
) -> None:
    _prepare(name)
    from foresum.worker.node import serve_worker

    serve_worker(config, name, folder, machine, listen, data, is_default_name, host, zone)


def _prepare(name: str) -> None:
    os.umask(0o077)  # samples, answers and spills hold the tables' rows, whoever made the folder
    # A coordinator has a socket for each worker and client: more than the usual limit of 1,024.
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = 65536 if hard == resource.RLIM_INFINITY else hard
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, wanted), hard))
    forgo_pandas()
    log_as_json(name)
