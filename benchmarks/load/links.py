"""What a crowd of links does to one node, behind 1 Gbit/s with TLS. It needs root.

    python -m benchmarks.load.links [--window KB]

256 callers, on four hosts, first send a hub 4 MB messages as fast as it takes them, and then each
fetch 4 MB replies. A fifth host pings the hub meanwhile, as a beat or the ledger would. Before
that, the pinger has the hub to itself, which shows what a small message costs.
"""

import asyncio
import resource
import subprocess
import sys
import time

import click
import numpy as np
import uvloop
from msgspec import Struct

from faults import sandbox
from foresum import wire
from foresum.wire import WHILE_ALIVE
from foresum.wire.tls import node_context

HUB, SECRETS, SIZE, SECONDS = f"{sandbox.address(0)}:7000", "/run/secrets/localhost", 4 << 20, 8
CROWDS, EACH = 4, 64


class Put(Struct):
    data: bytes


class Get(Struct):
    pass


class Usage(Struct):
    pass


async def hub():
    reply = b"x" * SIZE

    async def get(_, __):
        return reply

    def usage(_, __):
        return time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10

    handlers = {Put: lambda *_: None, Get: getattr(wire, "bulk", lambda f: f)(get), Usage: usage}
    await wire.listen(HUB, handlers, node_context(SECRETS, server=True))
    print(flush=True)
    await asyncio.Event().wait()


async def dial():
    return await wire.dial(HUB, {}, node_context(SECRETS, server=False), 30)


async def crowd(message, reply):
    async def ask(link):
        while True:
            await link.call(message, reply, WHILE_ALIVE)

    links = await asyncio.gather(*(dial() for _ in range(EACH)))
    print(flush=True)
    await asyncio.to_thread(input)
    await asyncio.gather(*map(ask, links))


async def ping():
    link, times = await dial(), []
    print(flush=True)
    await asyncio.to_thread(input)
    await asyncio.sleep(1)
    began, (cpu, _) = time.monotonic(), await link.call(Usage(), tuple[float, int], WHILE_ALIVE)
    while (now := time.monotonic()) < began + SECONDS:
        await link.call(Put(bytes(100)), type(None), WHILE_ALIVE)
        times.append(time.monotonic() - now)
    spent, peak = await link.call(Usage(), tuple[float, int], WHILE_ALIVE)
    p50, p99, most = np.percentile(times, [50, 99, 100]) * 1000
    print(f"calls take {p50:.3f} ms, p99 {p99:.1f}, most {most:.0f}; the hub used", end=" ")
    print(f"{(spent - cpu) / SECONDS:.0%} of a core and {peak} MB", flush=True)


@click.command(help=__doc__)
@click.option("--window", type=int, help="In KB, in place of the product's.")
@click.option("--role", hidden=True)
def main(window, role):
    if window:
        wire.flow.WINDOW = window << 10
    if role:
        roles = {"hub": hub, "ping": ping, "put": lambda: crowd(Put(bytes(SIZE)), type(None))}
        return uvloop.run(roles.get(role, lambda: crowd(Get(), bytes))())
    if not sandbox.enter():
        raise click.ClickException("it needs root, ip, nft and tc")
    sandbox.command(sys.executable, "-m", "foresum", "certificates", "/run/secrets", "localhost")
    names = [f"h{number}" for number in range(2 + CROWDS)]
    hosts = [sandbox.add_host(name, number) for number, name in enumerate(names)]
    for name in names:
        sandbox.limit_rate(name, 1000)

    def start(host, role):
        words = [*host, sys.executable, *sys.argv, "--role", role]
        process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        process.stdout.readline()
        return process

    for load in ("idle", "put", "get"):
        nodes = [start(hosts[0], "hub"), start(hosts[1], "ping")]
        nodes += [start(host, load) for host in hosts[2:] if load != "idle"]
        began, before = time.monotonic(), sum(sandbox.bytes_to(names))
        for node in nodes:
            node.stdin.write(b"\n")
        said = nodes[1].stdout.readline().decode().strip()
        rate = (sum(sandbox.bytes_to(names)) - before) / (time.monotonic() - began) / 1e6
        print(f"{load}: {rate:.0f} MB/s; {said}", flush=True)
        for node in reversed(nodes):
            node.kill()
            node.wait()
    return None


if __name__ == "__main__":
    main()
