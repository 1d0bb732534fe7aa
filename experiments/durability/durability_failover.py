"""How long jobs stand still when their coordinator is lost or cut off. It needs root on Linux.

    unshare --net --mount python -m experiments.durability.durability_failover TABLE_FOLDER [ROUNDS]

Three coordinators run over TLS, each in a network namespace and on a small disk of its own. Four
throttled workers run twenty jobs. After each fault, every job that the victim owned is timed
until it has a new snapshot (from its new owner, if it moved). One answer is checked each time.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import urllib3

import foresum
from foresum.cluster import certificates
from foresum.gateway import tokens
from foresum.wire.tls import node_context

SQL = (
    "SELECT country, sum(price_micros) FROM events WHERE md5(country || price_micros) > '{}' "
    "AND advertiser_id % 4 = 0 GROUP BY 1 ORDER BY 1"
)
OUTSIDE, HOSTS = "10.99.0.100", ["10.99.0.1", "10.99.0.2", "10.99.0.3"]


def shell(*lines):
    for line in lines:
        subprocess.run(line.split(), check=True)


class Site:
    def __init__(self, root, stack):
        self.root, self.stack, self.processes = root, stack, {}
        certificates.make(root / "secrets", [OUTSIDE, *HOSTS], days=1)
        self.token = tokens.issue(tokens.read_key(root / "secrets"), "operator", True, 1)
        Path("/run/netns").mkdir(exist_ok=True)
        shell("mount -t tmpfs tmpfs /run/netns", "ip link set lo up", "ip link add hub type bridge")
        shell(f"ip addr add {OUTSIDE}/24 dev hub", "ip link set hub up")
        for n, host in enumerate(HOSTS):
            (root / f"c{n}").mkdir()
            shell(f"mount -t tmpfs -o size=600m tmpfs {root}/c{n}", f"ip netns add c{n}")
            stack.callback(shell, f"umount -l {root}/c{n}")
            shell(f"ip link add v{n} master hub up type veth peer name eth0 netns c{n}")
            shell(f"ip -n c{n} addr add {host}/24 dev eth0", f"ip -n c{n} link set eth0 up")
            shell(f"ip -n c{n} link set lo up")
            self.start_coordinator(n)
        for n, kind in enumerate(["fast", "standard", "slow", "cheap"]):
            self.start([], "worker", f"w{n}", OUTSIDE, f"--class={kind}", f"--listen={OUTSIDE}:0")

    def start_coordinator(self, n):
        self.start(["ip", "netns", "exec", f"c{n}"], "coordinator", f"c{n}", HOSTS[n])

    def start(self, prefix, role, name, host, *options):
        command = [*prefix, sys.executable, "-m", "foresum", role, f"--name={name}", *options]
        command += [f"--folder={self.root / name}", f"--certificates={self.root}/secrets/{host}"]
        command += [f"--coordinator=c{n}={address}:7400" for n, address in enumerate(HOSTS)]
        with (self.root / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stderr=log, start_new_session=True)
        self.processes[name] = process
        self.stack.callback(process.kill)

    def connect(self, without=None):
        url = "https://" + ",".join(host for n, host in enumerate(HOSTS) if n != without)
        return foresum.connect(url, token=self.token, ca=self.root / "secrets/ca.pem")

    def ask(self, method, url):
        context = node_context(f"{self.root}/secrets/{OUTSIDE}", server=False)
        with urllib3.PoolManager(ssl_context=context, retries=False, timeout=2) as http:
            return http.request(method, url, json={}).json()

    def await_health(self):
        for host in HOSTS:
            health = {}
            while health.get("workers") != 4:
                time.sleep(0.2)
                with suppress(urllib3.exceptions.HTTPError):
                    health = self.ask("GET", f"https://{host}:7400/health")

    def etcd_leader(self):
        seen = [self.ask("POST", f"https://{host}:7402/v3/maintenance/status") for host in HOSTS]
        return [status["leader"] == status["header"]["member_id"] for status in seen].index(True)

    def signal(self, n, number, program=""):
        """To the coordinator's whole group, or to those of its children that run `program`."""
        pid = self.processes[f"c{n}"].pid
        if not program:
            return os.killpg(pid, number)
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            if program in Path(f"/proc/{child}/cmdline").read_text():
                os.kill(int(child), number)
        return None


def faults(site, n, undo):
    def kill():
        site.signal(n, signal.SIGKILL)
        undo.callback(site.start_coordinator, n)

    def pause(program):
        site.signal(n, signal.SIGSTOP, program)
        undo.callback(site.signal, n, signal.SIGCONT, program)

    def drop(*selectors):
        for selector in selectors:
            shell(f"ip -n c{n} rule add {selector} blackhole")
            undo.callback(shell, f"ip -n c{n} rule del {selector} blackhole")

    def ports(port):
        return [f"to 10.99.0.0/30 ipproto tcp {end} {port}" for end in ("sport", "dport")]

    def fill():
        undo.callback((filler := site.root / f"c{n}/filler").unlink)
        with suppress(OSError):
            filler.write_bytes(bytes(600 << 20))
        site.signal(n, signal.SIGKILL, "etcd")  # or it would go on in the space that it holds

    return {
        "killed": kill,
        "paused": lambda: pause(""),
        "its planners paused": lambda: pause("foresum.coordinator.planners"),
        "cut off from all": lambda: drop("to 10.99.0.0/24"),
        "cut off from etcd": lambda: drop(*ports(7403)),
        "cut off from the others' blobs": lambda: drop(*ports(7401)),
        "cut off from the workers": lambda: drop(f"to {OUTSIDE}"),
        "disk full": fill,
    }


def watch(db, id, before, struck):
    """Whether the job moved, and the seconds to its first snapshot since then, or the fault."""
    job, resumed = db.job(id), None
    seen = job.progress
    while seen.state == "running" and not (resumed and seen.epoch > before.epoch):
        time.sleep(0.05)
        if (now := job.refresh()).epoch > seen.epoch:
            resumed = None
        if now.version > seen.version and not now.restarts:
            resumed = resumed or time.monotonic() - struck
        seen = now
    return seen.epoch > before.epoch, resumed or 0.0


def main(site, folder, rounds):
    site.await_health()
    site.connect().add_table("events", folder).wait()
    truth = site.connect().submit(SQL.format(0)).result()
    for name in list(faults(site, 0, None)) * rounds:
        victim, db = site.etcd_leader(), site.connect()
        jobs = [db.submit(SQL.format(n), error=0.001, reuse=False) for n in range(20)]
        time.sleep(0.5)
        lost = [job for job in jobs if job.refresh().owner == f"c{victim}"]
        with ExitStack() as undo, ThreadPoolExecutor(20) as pool:
            faults(site, victim, undo)[name]()
            struck, others = time.monotonic(), site.connect(without=victim)
            runs = [pool.submit(watch, others, job.id, job.progress, struck) for job in lost]
            moved, times = zip(*(run.result() for run in runs), strict=True)
        for job in jobs[1:]:
            job.cancel()
        assert jobs[0].result() == truth
        print(f"{name}: {sum(moved)} of {len(lost)} jobs moved; all resumed in {max(times):.2f} s")
        site.await_health()
        time.sleep(3)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as cleanup:
        main(Site(Path(scratch), cleanup), sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 1)
