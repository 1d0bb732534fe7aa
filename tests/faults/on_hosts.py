"""Runs the commands of `faults.hosts` on network namespaces, and kills every node under the load.

python -m tests.faults.on_hosts FOLDER
"""

import subprocess
import sys
from pathlib import Path

from faults import hosts, sandbox
from faults.cluster import Node, kill
from faults.crashes import crashes
from faults.inject import killed
from faults.verdicts import judge

HOSTS = [sys.executable, "-m", "faults.hosts"]


def main(folder):
    assert sandbox.enter(), "this needs root, iproute2 and nftables"
    kit, out, outputs = folder / "kit", folder / "out", folder / "outputs"
    tables = folder / "tables"
    addresses = [sandbox.address(number) for number in range(hosts.COORDINATORS + 3)]
    sandbox.command(*HOSTS, "kit", kit, *addresses, "--outputs", outputs, "--tables", tables)
    nodes = []
    for number, address in enumerate(addresses):
        (disk := folder / (name := f"h{number}")).mkdir()
        sandbox.add_disk(disk)
        words = [*sandbox.add_host(name, number), *HOSTS, "node", str(kit), str(disk), address]
        nodes.append(Node(name, address, disk, folder / f"{name}.log", words, {}))
        nodes[-1].start()
    words = [*HOSTS, "load", kit, out, "--seconds", "20", "--jobs", "2"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as load:
        assert load.stdout.readline() == "The load is running.\n"
        with killed(nodes):
            pass
        assert load.stdout.read().endswith("The record is complete.\n")
    for node in nodes:
        assert not node.unasked_exits() and not list(crashes(node.log.read_text())), node.log
    kill(nodes)
    judge(out, out / "logs")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
