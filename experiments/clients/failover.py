"""How long a client's call takes when the coordinator that it was using fails.

    python -m experiments.clients.failover FOLDER

It also times `add_table` beside the simpler design, one long request under a fixed timeout, by
showing how long the calls that a healthy coordinator serves can take.
"""

import os
import signal
import sys
import time

import foresum

if __name__ == "__main__":
    with foresum.LocalCluster(coordinators=3, workers=2, planners=1) as cluster:
        db, began = foresum.connect(cluster.url), time.perf_counter()
        db.add_table("events", sys.argv[1]).wait()
        print(f"a healthy call, add_table().wait(): {time.perf_counter() - began:.2f} s")
        job = db.submit("SELECT count(*) FROM events")
        job.result()
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            for number, node in enumerate(cluster.nodes[:3]):
                handle = foresum.connect(cluster.url).job(job.id)
                handle._near = number
                for pid in (pids := node.pids):
                    os.kill(pid, fault)
                began = time.perf_counter()
                handle.refresh()
                print(f"{fault.name} {node.name}: {time.perf_counter() - began:.2f} s")
                if fault == signal.SIGKILL:
                    node.start()
                for pid in pids if fault == signal.SIGSTOP else ():
                    os.kill(pid, signal.SIGCONT)
                cluster.wait()
                time.sleep(2)
