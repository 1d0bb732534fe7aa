"""A cluster of real processes, each node in its own network namespace, and the faults it can have.

Needs root, and `unshare`, `nsenter`, `ip`, `nft` and `etcd` on PATH. Slow disks need `strace`, and
S3 needs SeaweedFS's `weed`. Nothing can be reached from the namespaces, and all ends with them.
"""

import asyncio
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import urllib3
from pyarrow import fs

import foresum

FORESUM = [sys.executable, "-m", "foresum"]
CLIENTS, PORT, S3_PORT, RACKS = "10.88.0.1", 22400, 9000, 3
KEY, SECRET = "analyst", "a-secret"
S3_ENV = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ENDPOINT_URL_S3": f"http://{CLIENTS}:{S3_PORT}",
    "AWS_ACCESS_KEY_ID": KEY,
    "AWS_SECRET_ACCESS_KEY": SECRET,
}
now, _serial = time.monotonic, itertools.count()


def sh(*words):
    done = subprocess.run([str(word) for word in words], check=True, capture_output=True)
    return done.stdout.decode().strip()


def enter():
    """Starts this program again in private network, mount and process namespaces."""
    if "RIG_INSIDE" not in os.environ:
        words = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        words += ["bash", "-c", '"$@"; exit', "rig", *sys.orig_argv]
        os.execvpe(words[0], words, os.environ | {"RIG_INSIDE": "1"})
    sh("ip", "link", "set", "lo", "up")
    sh("ip", "address", "add", CLIENTS, "dev", "lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for shared in "/run", "/dev/shm":
        sh("mount", "-t", "tmpfs", "tmpfs", shared)


def until(is_done, seconds, gap=0.2):
    end = now() + seconds
    while not is_done():
        if now() > end:
            return False
        time.sleep(gap)
    return True


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def address(slot):
    """The slot's network is made at its first use."""
    space, link, gate = f"n{slot}", f"to{slot}", f"10.88.{slot}.1"
    if not Path("/run/netns", space).exists():
        sh("ip", "netns", "add", space)
        sh("ip", "link", "add", link, "type", "veth", "peer", "name", "eth0", "netns", space)
        sh("ip", "address", "add", f"{gate}/24", "dev", link)
        sh("ip", "link", "set", link, "up")
        sh("ip", "-n", space, "address", "add", f"10.88.{slot}.2/24", "dev", "eth0")
        for device in "eth0", "lo":
            sh("ip", "-n", space, "link", "set", device, "up")
        sh("ip", "-n", space, "route", "add", "default", "via", gate)
        sh("ip", "route", "add", f"10.88.{slot}.2", "dev", link, "src", CLIENTS)
    return f"10.88.{slot}.2"


class Node:
    def __init__(self, rig, name, slot, words):
        self.rig, self.name, self.slot, self.host = rig, name, slot, address(slot)
        self.rack, self.process = (slot - 1) % RACKS, None
        self.folder, self.data = rig.folder / "nodes" / name, rig.folder / "held" / name
        self.log = rig.folder / f"{name}.log"
        self.words = ["nsenter", f"--net=/run/netns/n{slot}", *FORESUM, *words, "--name", name]
        self.words += ["--config", rig.config, "--folder", self.folder]
        self.words += ["--certificates", rig.secrets / self.host]

    def start(self):
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                self.words,
                env=os.environ | self.rig.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    @property
    def alive(self):
        return self.process is not None and self.process.poll() is None

    def pids(self):
        found = []
        for pid in psutil.pids() if self.process else ():
            with suppress(ProcessLookupError, psutil.Error):
                if os.getsid(pid) == self.process.pid and psutil.Process(pid).status() != "zombie":
                    found.append(pid)
        return found


def kill(nodes):
    while pids := [pid for node in nodes for pid in node.pids()]:
        send(pids, signal.SIGKILL)
        time.sleep(0.01)
    for node in nodes:
        node.process.wait()


def stop(nodes, seconds=75):
    """By SIGTERM. Gives their exit codes."""
    send([node.process.pid for node in nodes if node.alive], signal.SIGTERM)
    until(lambda: not any(node.alive for node in nodes), seconds)
    kill(nodes)
    return [node.process.returncode for node in nodes]


class Rig:
    """Three coordinators, one in each rack. Their folders are in memory."""

    def __init__(self, folder, workers, machine="cheap", settings="", has_zones=True):
        self.folder, self.machine, self.env = folder, machine, {}
        self.config, self.secrets = folder / "foresum.toml", folder / "secrets"
        self.has_zones = has_zones
        folder.mkdir(parents=True, exist_ok=True)
        hosts = [f"10.88.{slot}.2" for slot in range(1, 5 + 2 * workers)]
        members = [f'{{name = "c{n}", host = "{hosts[n]}", port = {PORT}}}' for n in range(3)]
        self.config.write_text(
            f"coordinators = [{', '.join(members)}]\nplanners = 1\ngateways = 1\n{settings}\n"
        )
        sh(*FORESUM, "certificates", self.secrets, *hosts)
        self.ca = str(self.secrets / "ca.pem")
        token = sh(*FORESUM, "token", "root", "--operator", "--certificates", self.secrets)
        self.token = token
        self.cs = [Node(self, f"c{n}", n + 1, ["coordinator"]) for n in range(3)]
        for node in self.cs:
            node.folder.mkdir(parents=True)
            sh("mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", node.folder)
        self.ws, self._names = [], itertools.count()
        for _ in range(workers):
            self.new_worker()
        self.url = "https://" + ",".join(f"{node.host}:{PORT}" for node in self.cs)
        self.http = urllib3.PoolManager(maxsize=8, retries=False, ca_certs=self.ca)

    def new_worker(self):
        """It has a new name and an empty disk, and is not yet started."""
        slot = min(set(range(4, 250)) - {node.slot for node in self.ws})
        node = Node(self, f"w{next(self._names)}", slot, ["worker", "--class", self.machine])
        node.data.mkdir(parents=True)
        node.words += ["--listen", f"{node.host}:0", "--data", node.data]
        node.words += ["--zone", f"rack{node.rack}"] * self.has_zones
        self.ws.append(node)
        return node

    def connect(self, user=None, **options):
        return foresum.connect(self.url, user, token=self.token, ca=self.ca, **options)

    def get(self, node, path):
        headers = {"Authorization": f"Bearer {self.token}"}
        url = f"https://{node.host}:{PORT}{path}"
        with suppress(urllib3.exceptions.HTTPError):
            if (reply := self.http.request("GET", url, timeout=3, headers=headers)).status == 200:
                return reply.data
        return None

    def is_up(self, node, workers=None):
        health = self.get(node, "/health")
        wanted = len(self.ws) if workers is None else workers
        return bool(health) and json.loads(health)["workers"] >= wanted

    def start(self):
        """Starts whatever is not running."""
        for node in self.cs + self.ws:
            if not node.alive:
                node.start()
        if not until(lambda: all(map(self.is_up, self.cs)), 240):
            raise RuntimeError("the cluster did not come up")

    def close(self):
        kill([node for node in self.cs + self.ws if node.process])
        for node in self.cs:
            sh("umount", node.folder)


@contextmanager
def dropping(sources, targets, percent=100, both_ways=False):
    pairs = [(sources, targets), (targets, sources)][: 1 + both_ways]
    table, chance = f"cut{next(_serial)}", f"numgen random mod 100 < {percent}" * (percent < 100)
    rules = "".join(
        f"ip saddr {{ {', '.join(a)} }} ip daddr {{ {', '.join(b)} }} {chance} drop; "
        for a, b in pairs
    )
    chains = "".join(
        f"chain on_{hook} {{ type filter hook {hook} priority 0; {rules} }}; "
        for hook in ("prerouting", "output")
    )
    sh("nft", f"table ip {table} {{ {chains} }}")
    try:
        yield
    finally:
        sh("nft", "delete", "table", "ip", table)


@contextmanager
def powered_off(rig, nodes):
    """They die without closing their connections. `Rig.start` brings them back."""
    everyone = [CLIENTS, *(node.host for node in rig.cs + rig.ws)]
    with dropping([node.host for node in nodes], everyone, both_ways=True):
        kill(nodes)
        yield


@contextmanager
def slowed(node, childrens_share=0.1):
    """Its main process runs for a tenth of the time, and the others for their share."""
    over, cycle, main = threading.Event(), 0.2, node.process.pid

    def throttle():
        while not over.is_set():
            pids = node.pids()
            send(pids, signal.SIGSTOP)
            time.sleep(0.9 * cycle)
            send([main], signal.SIGCONT)
            time.sleep((0.1 - childrens_share) * cycle)
            send(pids, signal.SIGCONT)
            time.sleep(childrens_share * cycle)

    (thread := threading.Thread(target=throttle, daemon=True)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def slow_calls(node, calls, seconds):
    """Each of those system calls takes so much longer."""
    words = ["strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={calls}"]
    words += ["-e", f"inject={calls}:delay_enter={int(seconds * 1e6)}"]
    words += [f"-p{pid}" for pid in node.pids()]
    tracer = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    try:
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def _proxy(delay):
    """Holds each request for `delay` seconds. If that is negative, it answers 503."""

    async def copy(reader, writer):
        with suppress(OSError):
            while data := await reader.read(1 << 18):
                writer.write(data)
        writer.close()

    async def serve(reader, writer):
        replies, upstream = await asyncio.open_connection("127.0.0.1", S3_PORT + 1)
        copying = asyncio.create_task(copy(replies, writer))
        with suppress(OSError, asyncio.IncompleteReadError):
            while request := await reader.readuntil(b"\r\n\r\n"):
                await asyncio.sleep(max(delay.value, 0.02))
                if delay.value < 0:
                    writer.write(b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n")
                else:
                    upstream.write(request)
        copying.cancel()
        upstream.close()
        writer.close()

    async def main():
        await (await asyncio.start_server(serve, CLIENTS, S3_PORT, backlog=4096)).serve_forever()

    asyncio.run(main())


class S3:
    """SeaweedFS with those files in s3://logs/events, 20 ms away."""

    def __init__(self, folder, files):
        folder.mkdir()
        keys = [{"accessKey": KEY, "secretKey": SECRET}]
        user = {"name": KEY, "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [user]}))
        parts = itertools.product(("s3", "master", "volume", "filer"), ("", ".grpc"))
        words = ["weed", "-logtostderr", "server", "-s3", "-master.telemetry=false", "-dir=."]
        words += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-volume.max=100"]
        words += ["-master.volumeSizeLimitMB=64", "-volume.minFreeSpace=0", "-s3.config=s3.json"]
        words += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        words += [f"-{a}.port{b}={S3_PORT + 1 + n}" for n, (a, b) in enumerate(parts)]
        with (folder / "log").open("w") as log:
            self.server = subprocess.Popen(words, cwd=folder, stdout=log, stderr=log)

        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        store = fs.S3FileSystem(
            endpoint_override=f"http://127.0.0.1:{S3_PORT + 1}",
            region="us-east-1",
            access_key=KEY,
            secret_key=SECRET,
            allow_bucket_creation=True,
        )

        def put(file):
            with suppress(OSError):
                store.create_dir("logs")
                with store.open_output_stream(f"logs/events/{file.name}") as stream:
                    stream.write(file.read_bytes())
                return True
            return False

        for file in files:
            assert until(lambda file=file: put(file), 60), "SeaweedFS did not start"
        context = multiprocessing.get_context("spawn")
        self.delay = context.Value("d", 0.0)
        self.proxy = context.Process(target=_proxy, args=(self.delay,), daemon=True)
        self.proxy.start()

    def close(self):
        self.proxy.kill()
        self.server.kill()
        self.server.wait()
