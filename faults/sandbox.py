"""A private network and private mounts for a cluster, where Linux lets us make them.

The harness starts itself again in new network, mount and process namespaces. All that it makes
there ends with it, however it ends, and the machine's own network is never touched. Each node gets
a network namespace of its own, joined by a veth pair to the harness's, which routes between them.
So a partition is an nftables rule in that router, and the clients live in the router too.
"""

import itertools
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

UNSHARE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
INSIDE = "FAULTS_SANDBOX"
CLIENTS = "10.231.0.1"

_rule_sets = itertools.count()


def command(*words: object) -> str:
    done = subprocess.run([str(word) for word in words], check=True, stdout=subprocess.PIPE)
    return done.stdout.decode().strip()


def enter() -> bool:
    """Starts this program again inside a sandbox. Returns whether it is in one."""
    if INSIDE not in os.environ:
        has_tools = all(shutil.which(tool) for tool in ("unshare", "ip", "nft"))
        if not has_tools or subprocess.call([*UNSHARE, "true"]):
            return False
        # As process 1, the shell reaps the orphans of killed nodes.
        shell = ["bash", "-c", '"$@"; exit', "sandbox", sys.executable, *sys.orig_argv[1:]]
        os.execvpe(UNSHARE[0], [*UNSHARE, *shell], os.environ | {INSIDE: "1"})
    command("ip", "link", "set", "lo", "up")
    command("ip", "address", "add", CLIENTS, "dev", "lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for shared in ("/run", "/dev/shm"):
        command("mount", "-t", "tmpfs", "tmpfs", shared)
    return True


def address(number: int) -> str:
    high, low = divmod(number + 1, 256)
    return f"10.{231 + high}.{low}.2"


def add_host(name: str, number: int) -> list[str]:
    """Makes a host at `address(number)`. Returns the words that run a command on it."""
    gateway, link = address(number).removesuffix("2") + "1", f"to-{name}"
    command("ip", "netns", "add", name)
    command("ip", "link", "add", link, "type", "veth", "peer", "name", "eth0", "netns", name)
    command("ip", "address", "add", f"{gateway}/24", "dev", link)
    command("ip", "link", "set", link, "up")
    command("ip", "-n", name, "address", "add", f"{address(number)}/24", "dev", "eth0")
    command("ip", "-n", name, "link", "set", "eth0", "up")
    command("ip", "-n", name, "link", "set", "lo", "up")
    command("ip", "-n", name, "route", "add", "default", "via", gateway)
    command("ip", "route", "add", address(number), "dev", link, "src", CLIENTS)
    return ["nsenter", f"--net=/run/netns/{name}"]


def limit_rate(name: str, mbit_s: int) -> None:
    """Holds a host to that rate each way. Like a switch's port, it queues 20 ms and drops more."""
    bucket = ["root", "tbf", "rate", f"{mbit_s}mbit", "burst", "256k", "latency", "20ms"]
    command("tc", "qdisc", "replace", "dev", f"to-{name}", *bucket)
    command("tc", "-n", name, "qdisc", "replace", "dev", "eth0", *bucket)


def bytes_to(names: list[str]) -> list[int]:
    """All that has been delivered to each host, with packets' headers."""
    counters = psutil.net_io_counters(pernic=True)
    return [counters[f"to-{name}"].bytes_sent for name in names]


@contextmanager
def dropping(routes: list[tuple[str, str]], percent: int = 100) -> Iterator[None]:
    """Drops that share of the packets from the first address of each pair to the second."""
    table = f"cut{next(_rule_sets)}"
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    pairs = ", ".join(f"{a} . {b}" for a, b in dict.fromkeys(routes))
    rule = f"ip saddr . ip daddr {{ {pairs} }} {chance} drop;"
    chains = "".join(
        f"chain on_{hook} {{ type filter hook {hook} priority 0; {rule} }}; "
        for hook in ("prerouting", "output")
    )
    script = f"table ip {table} {{ {chains} }}\n"  # in a large pool, too long for an argument
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)
    try:
        yield
    finally:
        command("nft", "delete", "table", "ip", table)


def add_disk(folder: Path) -> None:
    command("mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", folder)


@contextmanager
def full(disk: Path) -> Iterator[None]:
    """Shrinks a disk from `add_disk` to what it holds."""
    while True:  # The kernel refuses if the disk has grown since we looked.
        space = os.statvfs(disk)
        used = max(space.f_blocks - space.f_bfree, 1) * space.f_frsize
        shrink = ["mount", "-o", f"remount,size={used}", str(disk)]
        if subprocess.run(shrink, check=False, capture_output=True).returncode == 0:
            break
    try:
        yield
    finally:
        command("mount", "-o", "remount,size=8g", disk)
