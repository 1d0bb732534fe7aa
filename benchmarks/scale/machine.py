"""One machine's whole part in a large run, unattended. Start it on them all at once.

    machine.py KIT FOLDER NAME [STAGE...]

KIT is the same everywhere, and kit.py makes it. It has `secrets/`, from `foresum certificates`,
the cluster's `foresum.toml`, the traffic, and `run.json`:

    {"coordinators": ["h0", "h1", "h2"], "client": "h3", "workers": ["h4", ...], "chunks": 2000,
     "generate": ["foresum", "generate"], "checked": "checked.jsonl", "stages": ["add", "wait"]}

A worker's machine writes its share of the chunks and of the right answers, fetches its other
chunks, and then runs its worker. The client collects those answers, makes any that a lost machine
owed, and drives the stages. A machine that is started again skips what it has done. Given
STAGEs, the client runs just those, at once.

Each machine's output goes to FOLDER/served/log, which drive.py's stage `collect` fetches with the
machine's usage. The client's is FOLDER/records/drive.log, and table.py reads that folder.

If the first stage is `journeys`, the others are that script's, and linked.py makes the tables.
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import threading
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
from foresum.native import library

PARTS_PORT, LOST_SECONDS = linked.PORT, linked.LOST_SECONDS
CHUNK = "chunk-{:05}.parquet"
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
    """Each chunk appears whole, under a name that other machines can ask for."""
    folder.mkdir(parents=True, exist_ok=True)
    if missing := [chunk for chunk in chunks if not (folder / CHUNK.format(chunk)).exists()]:
        with tempfile.TemporaryDirectory(dir=folder.parent) as drafts:
            numbers = map(str, [run["chunks"], "--only", *missing])
            subprocess.run([*run["generate"], drafts, "--chunks", *numbers], check=True)
            for chunk, path in zip(sorted(missing), sorted(Path(drafts).iterdir()), strict=True):
                path.rename(folder / CHUNK.format(chunk))


def share_of(run, worker):
    makers = layout.makers(len(run["workers"]), run["chunks"])
    return sorted(chunk for chunk, maker in makers.items() if maker == worker)


def write_parts(run, folder, worker, parts):
    generate(run, folder / "served" / "data", chunks := share_of(run, worker))
    link_chunks(folder / "share", folder / "served" / "data", chunks)
    parts.mkdir(parents=True, exist_ok=True)
    if chunks:
        truth.write_parts(parts, folder / "share", truth.queries_of([run["checked"]]))


def prepare(run, folder, worker):
    """Writes this machine's share of the chunks, and fetches the rest of its worker's."""
    pool, data = (len(run["workers"]), run["chunks"]), folder / "served" / "data"
    generate(run, data, share_of(run, worker))
    say("chunks written")
    if "checked" in run and not (tar := folder / "served" / "parts.tar").exists():
        write_parts(run, folder, worker, folder / "parts")
        Path(shutil.make_archive(tar.with_name("draft"), "tar", folder / "parts")).rename(tar)
        say("parts written")
    makers, held = layout.makers(*pool), layout.held(*pool, [worker])[worker]

    def obtain(chunk):
        name = CHUNK.format(chunk)
        linked.fetch(run["workers"][makers[chunk]], f"data/{name}", data / name)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(obtain, held))
    generate(run, data, held)
    return data


def begin_node(folder, name):
    served = folder / "served"
    serve = [sys.executable, "-m", "http.server", "-b", name, "-d", served, str(PARTS_PORT)]
    subprocess.Popen(serve, stderr=subprocess.DEVNULL)
    say(f"processor {library.processor()[0]}")
    subprocess.run([sys.executable, "-c", COMPILE], check=True)
    say("compiled")


def log_usage(path):
    """Of this machine, and of each process that this one becomes or starts."""
    subprocess.Popen(script("usage.py", path, os.getpid()))


def send_output(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as log:
        for stream in sys.stdout, sys.stderr:
            os.dup2(log.fileno(), stream.fileno())


def be_worker(run, folder, name):
    worker, pool = run["workers"].index(name), (len(run["workers"]), run["chunks"])
    if is_linked(run):
        linked.prepare(run, folder, worker)
    data = folder / "data" if is_linked(run) else prepare(run, folder, worker)
    say("chunks held")
    places = folder / "foresum.toml", name, folder, data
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


def collect_truth(run, folder, records):
    with ThreadPoolExecutor(64) as threads:
        workers = range(len(run["workers"]))
        list(threads.map(lambda worker: collect_parts(run, folder, worker), workers))
    say("parts collected")
    whole = "whole", records / "truth.jsonl", folder / "parts", run["checked"]
    subprocess.run(script("truth.py", *whole), check=True)
    say("right answers known")


def be_client(run, folder, records, stages):
    import drive

    import foresum

    shutil.copy("run.json", records)
    log_usage(records / f"{run['client']}.{time.time():.0f}.usage")
    if stages:
        drive.main(records, *stages)
        return
    if Path("truth.jsonl").exists():
        shutil.copy("truth.jsonl", records)
    if "checked" in run:  # it ends while the synopses are built
        threading.Thread(target=collect_truth, args=(run, folder, records)).start()
    if is_linked(run):
        linked.collect(run, folder / "parts", records)
        say("parts collected")
    began, joined = time.monotonic(), 0
    while joined < len(run["workers"]) * (1 if time.monotonic() < began + LOST_SECONDS else 0.9):
        with suppress(foresum.Error), foresum.connect() as db:
            joined, before = len(db.pool().workers), joined
            began = time.monotonic() if joined > before else began
        time.sleep(2)
    say(f"{joined} workers")
    if is_linked(run):
        journeys.main(records, *run["stages"][1:])
    else:
        drive.main(records, *run["stages"])


def main(kit, folder, name, *stages):
    kit, folder = Path(kit).absolute(), Path(folder).absolute()
    shutil.copytree(kit / "secrets" / name, folder / "tls", dirs_exist_ok=True)
    config = shutil.copy(kit / "foresum.toml", folder)
    os.chdir(kit)
    run = json.loads(Path("run.json").read_text())
    send_output(folder / ("records/drive.log" if name == run["client"] else "served/log"))
    if name in run["workers"]:
        begin_node(folder, name)
        be_worker(run, folder, name)
    elif name == run["client"]:
        issue = [*FORESUM, "token", "root", "--operator", "--certificates", kit / "secrets"]
        os.environ["FORESUM_TOKEN"] = subprocess.check_output(issue, text=True).strip()
        os.environ["FORESUM_CA"] = str(kit / "secrets" / "ca.pem")
        os.environ["FORESUM_URL"] = settings.url_of(settings.load(Path(config)))
        be_client(run, folder, folder / "records", stages)
    else:
        begin_node(folder, name)
        log_usage(folder / "served" / "usage")
        options = "--config", config, "--name", name, "--folder", folder / "coordinator"
        os.execv(sys.executable, [*FORESUM, "coordinator", *options])


if __name__ == "__main__":
    main(*sys.argv[1:])
