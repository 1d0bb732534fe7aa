"""Say where a large run's time went, as Markdown tables.

    table.py RECORDS [JOBS.csv LOAD...]

RECORDS is the client's folder, after drive.py's stage `collect`. JOBS.csv gets the waits of those
loads' jobs. A *pool second* is a second of every worker, with the classes weighed by their prices.
"""

import gzip
import json
import sys
from collections import Counter, defaultdict
from math import inf
from pathlib import Path
from typing import NamedTuple

import duckdb
import layout
import meter
import numpy as np
import pandas as pd
import timings
import usage

from foresum.model.machine import CLASSES
from foresum.scheduler.critical_path import PARTS

WAITS = "arrival", *PARTS, "delivery"
BANDS = {"p40-60": (0.4, 0.6), "p92-98": (0.92, 0.98), "slowest 1%": (0.99, 1.0)}
DONE = 0.98
"""A machine has finished a phase once it has done this share of its work in it."""


class Phase(NamedTuple):
    name: str
    begin: float
    end: float
    lanes: tuple[str, ...] = meter.LANES


def lines_of(path):
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    lines = data.decode().splitlines()
    return [json.loads(line) for line in lines if line[:1] == "{" and line[-1] == "}"]


def rank(values, share):
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))] if ordered else np.nan


def loads_of(records):
    """The timed ones, in order. A load that stops when ready is a warm-up."""
    paths = sorted(records.glob("*.jobs"), key=lambda path: path.stem.rpartition("-")[2])
    loads = {path.stem.rpartition("-")[0]: lines_of(path) for path in paths}
    return {name: jobs for name, jobs in loads.items() if not name.startswith("warm")}


def phases_of(events, loads):
    began, counts, phases = {}, Counter(), []
    for event in events:
        stage, clock = event["stage"], event["clock"]
        if event["event"] == "begin":
            began[stage] = clock
        elif event["event"] == "end" and stage in ("add", "samples", "wait"):
            counts[stage] += 1
            name = {("wait", 1): "synopses"}.get((stage, counts[stage]), stage)
            phases.append(Phase(name.replace("wait", "choosing again"), began[stage], clock))
        elif (stage, event["event"]) == ("scan", "timed"):
            counts[stage] += 1
            phases.append(Phase(f"scan {counts[stage]}", clock - event["seconds"], clock))
    for name, jobs in loads.items():
        begin, is_crowd = min(job["clock"] for job in jobs), not jobs[-1]["at"]
        for goal, lanes in [("ready", ("urgent",)), ("exact", ("urgent", "exact"))][not is_crowd :]:
            end = max(job["clock"] + (job[goal] or 0) for job in jobs)
            phases.append(Phase(f"{name} to {goal}", begin, end, lanes))
    return sorted((p for p in phases if p.end - p.begin > usage.TICK), key=lambda p: p.begin)


class Pool:
    """The workers' ticks, in seconds and megabytes."""

    def __init__(self, records):
        self._db = duckdb.connect()
        columns = ", ".join(f"{name} / 1000 AS {name}" for name in meter.COLUMNS)
        files = self._db.read_parquet(f"{records}/*.parquet")
        files.select(f"worker, {columns}").to_table("ticks")

    def ticks(self, begin, end):
        """Those that overlap the time, with the part of each that does."""
        ask = "FROM ticks WHERE clock > ? AND clock - seconds < ? ORDER BY worker, clock"
        ticks = self._db.execute(ask, [begin, end]).df()
        inside = ticks.clock.clip(upper=end) - (ticks.clock - ticks.seconds).clip(lower=begin)
        sums = ["seconds", *meter.SUMS]
        ticks[sums] = ticks[sums].mul(inside / ticks.seconds, axis=0)
        ticks["clock"] = ticks.clock.clip(upper=end)
        return ticks

    def workers(self, phase, end=None):
        """A row for each, with its totals and the second at which it finished."""
        ticks = self.ticks(phase.begin, end or phase.end)
        for name in (*meter.STATES, "cpu", "mb"):
            ticks[name] = sum(ticks[f"{lane}_{name}"] for lane in meter.LANES)
            ticks[f"own_{name}"] = sum(ticks[f"{lane}_{name}"] for lane in phase.lanes)
        ticks["busy"] = sum(ticks[f"own_{state}"] for state in meter.STATES)
        groups = ticks.groupby("worker")
        found = groups.sum().assign(**{name: groups[name].max() for name in meter.PEAKS})
        is_done = groups.busy.cumsum() >= DONE * groups.busy.transform("sum")
        found["finished"] = ticks[is_done].groupby("worker").clock.min() - phase.begin
        found["kind"] = [layout.class_of(worker) for worker in found.index]
        found["is_relay"] = found.members > 0
        return found


def capacity(workers):
    """Of the throttled pool: cores, megabytes a second, and the price of a second."""
    kinds = [CLASSES[name] for name in workers.kind]
    return [
        sum(figures)
        for figures in zip(*((k.cpu, k.read_mb_s, k.price / 3600) for k in kinds), strict=True)
    ]


def finish_row(phase, workers):
    cores, mb_s, _ = capacity(workers)
    took, worked = phase.end - phase.begin, workers[workers.busy > 0]
    cpu, mb = workers.own_cpu.sum(), workers.own_mb.sum()
    return {
        "phase": phase.name,
        "took, s": took,
        "CPU, s": cpu,
        "read, GB": mb / 1000,
        "limit by CPU": cpu / cores,
        "by bytes": mb / mb_s,
        "times the limit": took / max(cpu / cores, mb / mb_s, 1e-9),
        "machines": len(worked),
        **{f"{p:.0%} done": rank(worked.finished, p) for p in (0.5, 0.9)},
        "last": worked.finished.max(),
    }


def groups_of(workers):
    yield "all", workers
    for kind in layout.SPEEDS:
        yield kind, workers[(workers.kind == kind) & ~workers.is_relay]
    yield "relays", workers[workers.is_relay]


def share_rows(phase, workers):
    """The first five sum to 100. The `core` ones say what the real core did meanwhile."""
    for name, some in groups_of(workers):
        if len(some):
            x = 100 * some.sum(numeric_only=True) / some.seconds.sum()
            states = {state.replace("_", " "): x[state] for state in meter.STATES}
            core = x.core_user + x.core_kernel
            yield {
                "phase": phase.name,
                "machines": f"{name} ({len(some)})",
                **states,
                "fetching": x.fetching,
                "no task": 100 - sum(states.values()) - x.fetching,
                "other lanes": sum(states.values()) - x.busy,
                "merges": x.merging,
                "rollups": x.rollups,
                "aborted": x.dropped,
                "core: tasks": x.cpu,
                "core: messages": x.main_cpu,
                "core: network, rest": max(0.0, core - x.cpu - x.main_cpu),
                "core: disk": x.core_disk,
                "core: stolen": x.core_stolen,
                "sent, MB/s": x.out_mb / 100,
                "disk read, MB/s": x.disk_read_mb / 100,
            }


def last_row(phase, workers):
    """The machines that finished in the last tenth, against the median of their own classes."""
    workers = workers[workers.busy > 0]
    workers = workers.assign(pace=workers.own_computing / workers.own_mb.replace(0, np.nan))
    last = workers.sort_values(["finished", "busy"]).tail(max(1, len(workers) // 10))
    figures = {"busy": "time", "own_mb": "bytes", "own_cpu": "CPU", "pace": "computing a byte"}
    usual = workers.groupby("kind")[list(figures)].transform("median").replace(0, np.nan)
    kinds = ", ".join(f"{n} {kind}" for kind, n in last.kind.value_counts().items())
    final = last.iloc[-1]
    return {
        "phase": phase.name,
        "the last tenth": kinds,
        "relays": int(last.is_relay.sum()),
        **{f"{label} ×": (last[name] / usual[name]).median() for name, label in figures.items()},
        "busy, % of its time": 100 * (last.busy / last.finished).median(),
        **{f"all busy, {label}": rank(workers.busy, p) for label, p in (("p50", 0.5), ("max", 1))},
        "the last": f"{final.name} ({final.kind}), busy {final.busy:.1f} s",
        "lost meanwhile": int((workers.seconds < 0.9 * (phase.end - phase.begin) - 2).sum()),
    }


def process_rows(phase, hosts):
    """Percent of one core: the mean, and the busiest second."""
    for host, lines in hosts.items():
        lines = [line for line in lines if phase.begin - 0.5 <= line["clock"] <= phase.end + 0.5]
        if len(lines) < 3:
            continue
        clocks, row = np.array([line["clock"] for line in lines]), defaultdict(list)
        series = {"machine": [(x["core_user"] + x["core_kernel"]) / x["cores"] for x in lines]}
        series |= {k: [x["cpu"].get(k, 0) for x in lines] for k in sorted(lines[-1]["cpu"])}
        for name, values in series.items():
            values = 100 * np.array(values)
            mean = (values[-1] - values[0]) / (clocks[-1] - clocks[0])
            peak = max((values[2:] - values[:-2]) / (clocks[2:] - clocks[:-2]))
            role = " ".join(word for word in name.split() if not word.isdigit())
            row[role].append(f"{mean:.0f}/{peak:.0f}")
        cells = {role: " ".join(each) for role, each in row.items() if "other" not in role}
        yield {"phase": phase.name, "host": host, **cells}


def paths_of(jobs):
    yield "all", jobs
    for path in sorted({timings.path_of(job) for job in jobs}):
        yield path, [job for job in jobs if timings.path_of(job) == path]


def request_rows(name, jobs, price):
    """A job that never got there counts as the slowest."""
    for path, some in paths_of(jobs):
        costs = sorted((job["cost_at_ready"] or job["cost"] or 0) / price for job in some)
        row = {"load": name, "path": path, "jobs": len(some)}
        for goal, shares in ("ready", (0.5, 0.95, 0.99, 1)), ("exact", (0.5, 0.99, 1)):
            times = [job[goal] or inf for job in some]
            row |= {f"{goal} p{100 * p:.0f}": rank(times, p) for p in shares}
        yield row | {
            "pool s to ready": sum(costs),
            "of the cheapest 95%": sum(costs[: int(0.95 * len(costs)) + 1]),
            "to exact": sum(job["cost"] or 0 for job in some) / price,
            "ready early": sum(bool(job.get("bounds")) for job in some),
            "failed": sum(bool(job["error"]) for job in some),
            **{
                k: sum(job.get(k, 0) for job in some)
                for k in ("checked", "wrong", "held", "bounds")
            },
        }


def wait_rows(name, jobs, goal="ready"):
    """Mean seconds on the critical path, of the jobs in some bands of rank."""
    jobs = sorted((job for job in jobs if timings.waits_of(job, goal)[0]), key=lambda j: j[goal])
    for path, some in paths_of(jobs):
        for band, (low, high) in BANDS.items():
            own = some[int(low * len(some)) : max(int(high * len(some)), int(low * len(some)) + 1)]
            if own and (path == "all" or band != "p92-98"):
                waits = [timings.waits_of(job, goal)[0] for job in own]
                means = {part: np.mean([each.get(part, 0) for each in waits]) for part in WAITS}
                head = {"load": name, "path": path, "band": band, "jobs": len(own)}
                yield head | {goal: np.mean([job[goal] for job in own])} | means


def holder_rows(name, jobs, workers):
    """Of the slowest fifth of the jobs, the workers that most often held one up longest."""
    slow = sorted(jobs, key=lambda job: job["ready"] or inf)[-len(jobs) // 5 :]
    names = Counter(filter(None, (timings.waits_of(job, "ready")[1] for job in slow)))
    usual = workers.groupby("kind")[["busy", "own_mb", "own_cpu"]].transform("median")
    for worker, count in names.most_common(5):
        if (number := int(worker.rpartition("-")[2])) in workers.index:
            own = workers.loc[number]
            yield {
                "load": name,
                "worker": f"{number} ({own.kind}{', relay' * bool(own.is_relay)})",
                "jobs": f"{count} of {len(slow)}",
                "busy, s": own.busy,
                "its class, s": usual.busy[number],
                "bytes ×": own.own_mb / usual.own_mb[number],
                "CPU ×": own.own_cpu / usual.own_cpu[number],
                "computing, s": own.own_computing,
                "of which CPU": own.own_cpu,
                "on disk, s": own.core_disk,
                "messages, s": own.main_cpu,
            }


def p95_row(name, jobs, phase, pool, finish):
    """What the pool did until p95, in pool seconds. The parts from `limit` on sum to it.

    The limit gives the cheapest 95% of the jobs their share, by cost, of the phase's own limit.
    """
    jobs, count = sorted(jobs, key=lambda job: job["ready"] or inf), int(0.95 * len(jobs)) + 1
    workers = pool.workers(phase, phase.begin + (p95 := min(jobs[count - 1]["ready"] or inf, 1e6)))
    prices = np.array([CLASSES[kind].price / 3600 for kind in workers.kind])
    urgent, exact = (
        np.average(sum(workers[f"{lane}_{state}"] for state in meter.STATES), weights=prices)
        for lane in ("urgent", "exact")
    )
    costs = np.array([job["cost_at_ready"] or job["cost"] or 0 for job in jobs]) / prices.sum()
    cheapest, first = np.sort(costs)[:count].sum(), costs[:count].sum()
    limit = max(finish["limit by CPU"], finish["by bytes"]) * cheapest / costs.sum()
    return {
        "load": name,
        "p95": p95,
        "limit": limit,
        "tasks slower than their class": cheapest - limit,
        "dear jobs ready before cheap": first - cheapest,
        "jobs not ready by p95": urgent - first,
        "exact work": exact,
        "idle": p95 - urgent - exact,
    }


def class_rows(name, jobs, workers):
    """Seconds of urgent work on a worker, beside what its class is due for that CPU or bytes."""
    jobs = sorted(jobs, key=lambda job: job["ready"] or inf)
    kinds = [CLASSES[kind] for kind in workers.kind]
    by_cpu = workers.own_cpu / [kind.cpu for kind in kinds]
    workers = workers.assign(due=np.maximum(by_cpu, workers.own_mb / [k.read_mb_s for k in kinds]))
    fifth = len(jobs) // 5
    bands = {"middle fifth": jobs[2 * fifth : 3 * fifth], "slowest fifth": jobs[-fifth:]}
    for (kind, is_relay), some in workers.groupby(["kind", "is_relay"]):
        names = {f"worker-{number}" for number in some.index}
        yield {
            "load": name,
            "machines": f"{kind}{', relay' * is_relay} ({len(some)})",
            "read, GB": some.own_mb.median() / 1000,
            "due": some.due.median(),
            "took": some.busy.median(),
            "took, max": some.busy.max(),
            "computing / CPU": (some.computing / some.cpu).median(),
            **{
                f"held up, of the {band}": sum(
                    timings.waits_of(j, "ready")[1] in names for j in own
                )
                for band, own in bands.items()
            },
        }


def tables_of(records):
    events, loads, pool = lines_of(records / "drive.log"), loads_of(records), Pool(records)
    hosts, tables = defaultdict(list), defaultdict(list)
    for path in sorted(records.glob("*.usage.gz")):
        hosts[path.name.removesuffix(".usage.gz")] = lines_of(path)
    for path in sorted(records.glob("*.usage")):
        hosts["client"] += lines_of(path)
    for phase in phases_of(events, loads):
        if (workers := pool.workers(phase)).empty or not workers.busy.any():
            continue
        tables["Phases"].append(row := finish_row(phase, workers))
        most = phase._replace(end=phase.begin + row["90% done"])
        tables["Percent of workers' time, until 90% were done"] += share_rows(
            phase, pool.workers(most)
        )
        tables["Why the last were last"].append(last_row(phase, workers))
        tables["Coordinators and the client: percent of a core, mean/peak"] += process_rows(
            most, hosts
        )
        name, _, goal = phase.name.rpartition(" to ")
        if goal == "exact":
            tables["Requests"] += request_rows(name, loads[name], capacity(workers)[2])
            tables["Where the wait until ready went"] += wait_rows(name, loads[name])
        elif goal == "ready":
            tables["The pool until p95"].append(p95_row(name, loads[name], phase, pool, row))
            tables["Urgent work by class"] += class_rows(name, loads[name], workers)
            tables["Who held up the slow jobs"] += holder_rows(name, loads[name], workers)
    return tables, loads


def cell(value):
    if not isinstance(value, float):
        return value
    digits = 0 if abs(value) >= 100 else 1 if abs(value) >= 3 else 2
    return f"{value:z.{digits}f}" if np.isfinite(value) else "never" if value == inf else ""


def job_row(load, job):
    waits, worker = timings.waits_of(job, "ready")
    times = {goal: job[goal] for goal in ("ready", "exact")} | {x: waits.get(x, 0) for x in WAITS}
    return {
        "load": load,
        "kind": job["kind"],
        "path": timings.path_of(job),
        **{name: x and f"{round(x, 2):g}" for name, x in times.items()},
        **{name: f"{job[name] or 0:.2g}" for name in ("cost_at_ready", "cost")},
        "longest on": worker and worker.removeprefix("worker-"),
    }


def main(records, summary=None, *summed):
    tables, loads = tables_of(Path(records))
    for title, rows in tables.items():
        frame = pd.DataFrame(rows).map(cell)
        print(f"\n## {title}\n")
        for cells in frame.columns, ["---"] * frame.shape[1], *frame.to_numpy():
            print("|", " | ".join(map(str, cells)), "|")
    if summary:
        rows = [job_row(name, job) for name in summed for job in loads[name]]
        pd.DataFrame(rows).to_csv(summary, index=False)


if __name__ == "__main__":
    main(*sys.argv[1:])
