"""Replaces every worker of a pool whose table lies on its own disks, and checks every answer.

    python -m experiments.files.replacing_workers WORKERS SECONDS_BETWEEN [WAVE]

Each worker gives way to one with a new name and an empty disk. Alone, every other one is killed and
the rest are drained. In waves, all are drained. Halfway, the coordinator that repairs is killed.
"""

import shutil
import sys
import threading
import time
import warnings
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import foresum

ROWS, FILES_EACH = 200_000, 5


def ask(url, rows, outcomes, is_over):
    with foresum.connect(url) as db:
        while not is_over.wait(0.3):
            began = time.monotonic()
            try:
                last = db.submit("SELECT count(*) FROM t WHERE sin(x) < 2", reuse=False)
                last = last.wait_exact(60)
                found = last.values[0][0].as_py()
                outcome = last.stale or ("right" if found == rows else f"WRONG: {found}")
            except foresum.Error as error:
                outcome = str(error)
            outcomes.append((outcome, time.monotonic() - began))


def main(count, gap, wave=1):
    warnings.simplefilter("ignore")
    cluster = foresum.LocalCluster(workers=count, coordinators=3, planners=1)
    with cluster, foresum.connect(cluster.url) as db:
        workers = [node for node in cluster.nodes if node.role == "worker"]
        for n in range(count * FILES_EACH):
            for worker in workers[n % count], workers[(n + 1) % count]:
                (folder := worker.folder / "chunks/logs").mkdir(parents=True, exist_ok=True)
                rows = pa.table({"x": np.random.default_rng(n).random(ROWS)})
                pq.write_table(rows, folder / f"{n}.parquet")
        db.add_table("t", "workers:logs").wait()
        outcomes, is_over = [], threading.Event()
        facts = cluster.url, count * FILES_EACH * ROWS, outcomes, is_over
        (asking := threading.Thread(target=ask, args=facts, daemon=True)).start()
        time.sleep(10)
        calm = len(outcomes)
        for start in range(0, count, wave):
            began, leaving = time.monotonic(), workers[start : start + wave]
            for worker in leaving:
                db.drain(worker.name) if wave > 1 or start % 2 else worker.kill()
            if start <= count // 2 < start + wave:
                cluster.nodes[0].kill()
            while any(w.is_running for w in leaving) and time.monotonic() < began + 30:
                time.sleep(0.1)
            print([w.name for w in leaving], f"left in {time.monotonic() - began:.1f} s")
            for worker in leaving:
                worker.kill()
                shutil.rmtree(worker.folder)
                cluster.add_worker()
            time.sleep(max(0, began + gap - time.monotonic()))
        is_over.set()
        asking.join()
        print(Counter(outcome for outcome, _ in outcomes))
        for name, some in ("calm", outcomes[:calm]), ("churning", outcomes[calm:]):
            print(name, "p50, p95, most:", np.percentile([s for _, s in some], [50, 95, 100]))
        print(db.submit("SELECT chunks, short_files FROM system.tables").result().to_pylist())
        print("replicas on disk:", len(list(cluster.folder.glob("*/file-copies/all/*"))))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
