"""One machine's whole part in a large run, unattended. Start it on them all at once.

    machine.py KIT FOLDER NAME

KIT is the same everywhere, and kit.py makes it. It has `secrets/`, from `foresum certificates`,
the cluster's `foresum.toml`, the traffic, and `run.json`:

    {"client": "h3", "workers": ["h4", ...], "chunks": 2000, "generate": ["foresum", "generate"],
     "checked": "checked.jsonl", "stages": ["add", "wait", "steady.jsonl"]}

A worker's machine writes its chunks and its parts of the right answers, and then runs its worker.
The client collects those parts, makes any that a lost machine owed, and drives the stages. A
machine that is started again skips what it has done.

If the first stage is `journeys`, the others are that script's, and linked.py makes the tables.
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

import journeys
import layout
import linked
import truth
from workers import link_chunks

from foresum.cluster import settings

PARTS_PORT, LOST_SECONDS = linked.PORT, linked.LOST_SECONDS
HERE = Path(__file__).parent
COMPILE = "import foresum.engine, foresum.worker.node, foresum.native; foresum.native.wait()"
"""A new machine compiles its loops once, and that is kept out of the timed stages."""
FORESUM = [sys.executable, "-m", "foresum"]


def script(name, *words):
    return [sys.executable, HERE / name, *map(str, words)]


def say(text):
    print(f"{time.time():.1f} {text}", flush=True)


def is_linked(run):
    return run["stages"][0] == "journeys"


def generate(run, folder, chunks):
    if chunks and not (folder / "written").exists():
        numbers = map(str, [run["chunks"], "--only", *chunks])
        subprocess.run([*run["generate"], folder, "--chunks", *numbers], check=True)
        (folder / "written").touch()


def write_parts(run, folder, worker, parts):
    chunks = layout.checked_by(len(run["workers"]), run["chunks"], worker)
    generate(run, folder / "data", chunks)
    link_chunks(folder / "share", folder / "data", chunks)
    parts.mkdir(parents=True, exist_ok=True)
    if chunks:
        truth.write_parts(parts, folder / "share", truth.queries_of([run["checked"]]))


def be_worker(run, folder, name):
    worker, pool = run["workers"].index(name), (len(run["workers"]), run["chunks"])
    (served := folder / "served").mkdir(exist_ok=True)
    serve = [sys.executable, "-m", "http.server", "-b", name, "-d", served, str(PARTS_PORT)]
    subprocess.Popen(serve, stderr=subprocess.DEVNULL)
    if is_linked(run):
        linked.prepare(run, folder, worker)
    else:
        generate(run, folder / "data", layout.held(*pool, [worker])[worker])
    say("chunks written")
    subprocess.run([sys.executable, "-c", COMPILE], check=True)
    if "checked" in run and not (served / "parts.tar").exists():
        write_parts(run, folder, worker, folder / "parts")
        Path(shutil.make_archive(folder / "parts", "tar", folder / "parts")).rename(
            served / "parts.tar"
        )
        say("parts written")
    places = folder / "foresum.toml", name, folder, folder / "data"
    os.execv(sys.executable, script("workers.py", *places, *pool, worker, 1))


def collect_parts(run, folder, worker):
    parts, heard = folder / "parts" / str(worker), time.monotonic()
    url = f"http://{run['workers'][worker]}:{PARTS_PORT}/parts.tar"
    while time.monotonic() < heard + LOST_SECONDS:
        try:
            with urlopen(url, timeout=30) as reply, tarfile.open(fileobj=reply, mode="r|") as tar:
                return tar.extractall(parts, filter="data")
        except HTTPError:
            heard = time.monotonic()
        except (OSError, tarfile.TarError):
            pass
        time.sleep(2)
    say(f"{run['workers'][worker]} is lost")
    return write_parts(run, folder / f"lost-{worker}", worker, parts)


def be_client(run, folder, records):
    import drive

    import foresum

    records.mkdir(parents=True, exist_ok=True)
    if "checked" in run:
        with ThreadPoolExecutor(64) as threads:
            workers = range(len(run["workers"]))
            list(threads.map(lambda worker: collect_parts(run, folder, worker), workers))
        say("parts collected")
        whole = "whole", records / "truth.jsonl", folder / "parts", run["checked"]
        subprocess.Popen(script("truth.py", *whole))  # it ends while the synopses are built
    if is_linked(run):
        linked.collect(run, folder / "parts", records)
        say("parts collected")
    began, joined = time.monotonic(), 0
    while joined < len(run["workers"]) and time.monotonic() < began + LOST_SECONDS:
        with suppress(foresum.Error), foresum.connect() as db:
            joined, before = len(db.pool().workers), joined
            began = time.monotonic() if joined > before else began
        time.sleep(2)
    say(f"{joined} workers")
    if is_linked(run):
        journeys.main(records, *run["stages"][1:])
    else:
        drive.main(records, *run["stages"])


def main(kit, folder, name):
    kit, folder = Path(kit).absolute(), Path(folder).absolute()
    shutil.copytree(kit / "secrets" / name, folder / "tls", dirs_exist_ok=True)
    config = shutil.copy(kit / "foresum.toml", folder)
    os.chdir(kit)
    run = json.loads(Path("run.json").read_text())
    if name in run["workers"]:
        be_worker(run, folder, name)
    elif name == run["client"]:
        issue = [*FORESUM, "token", "root", "--operator", "--certificates", kit / "secrets"]
        os.environ["FORESUM_TOKEN"] = subprocess.check_output(issue, text=True).strip()
        os.environ["FORESUM_CA"] = str(kit / "secrets" / "ca.pem")
        os.environ["FORESUM_URL"] = settings.url_of(settings.load(Path(config)))
        be_client(run, folder, folder / "records")
    else:
        subprocess.run([sys.executable, "-c", COMPILE], check=True)
        options = "--config", config, "--name", name, "--folder", folder / "coordinator"
        os.execv(sys.executable, [*FORESUM, "coordinator", *options])


if __name__ == "__main__":
    main(*sys.argv[1:])
