"""Where the time goes after the last chunk, on a pool of many throttled workers.

    python -m experiments.sql.finishing_pool FOLDER WORKERS [QUERY...]

FOLDER has reference chunks. Each line has the seconds to count every chunk and then to finish, and
the CPU seconds of the workers' own processes, of their executors and of the coordinator.
"""

import sys

import psutil

import foresum

TOP = "ORDER BY n DESC LIMIT 10"
QUERIES = {
    "reach": f"SELECT campaign_id, count(DISTINCT user_id) AS n FROM events GROUP BY 1 {TOP}",
    "users": f"SELECT user_id, sum(price_micros) AS n FROM events GROUP BY 1 {TOP}",
    "pairs": f"SELECT publisher_id, campaign_id, sum(bid_cpm) AS n FROM events GROUP BY ALL {TOP}",
    "p95": f"SELECT publisher_id, quantile_cont(latency_ms, .95) AS n FROM events GROUP BY 1 {TOP}",
}


def cpu_seconds(cluster: foresum.LocalCluster) -> list[float]:
    seconds = [0.0] * 3
    for node in cluster.nodes:
        for place, pid in enumerate(node.pids):
            kind = min(place, 1) if node.role == "worker" else 2
            seconds[kind] += sum(psutil.Process(pid).cpu_times()[:4])
    return seconds


if __name__ == "__main__":
    with (
        foresum.LocalCluster(workers=int(sys.argv[2]), throttle=True) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", sys.argv[1], samples=False, rollups=False)
        for name in sys.argv[3:] or QUERIES:
            before = cpu_seconds(cluster)
            (job := db.submit(QUERIES[name], reuse=False)).result(600)
            used = [after - was for after, was in zip(cpu_seconds(cluster), before, strict=True)]
            events = [event for event in job.log() if event.state in ("finishing", "over")]
            figures = events[0].age, events[-1].age - events[0].age, *used
            print(f"{name:6}" + "".join(f"{figure:7.2f}" for figure in figures), flush=True)
            for event in events[1:-1]:
                print(f"{event.age - events[0].age:20.2f} {event.text[:70]}")
