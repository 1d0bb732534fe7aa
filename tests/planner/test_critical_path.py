"""The last lines of a job's log say what it waited for."""

import re

import pytest

from foresum.model.job import Request
from foresum.scheduler.critical_path import PARTS, Path
from tests.planner.test_cells import pool  # noqa: F401
from tests.planner.test_ordering import pair


def waits_in(texts, goal):
    [line] = [text for text in texts if text.startswith(f"wait until {goal}: ")]
    total, parts, worker = re.search(r": (\S+) s = ([^;]*); longest on (\w+)", line).groups()
    parts = {name: float(x) for name, x in re.findall(r"([a-z][a-z ]*) ([\d.]+)", parts)}
    assert parts.keys() <= set(PARTS)
    assert sum(parts.values()) == pytest.approx(float(total), abs=0.01)
    return float(total), parts, worker


def test_only_the_worker_that_held_the_job_up_is_on_its_path():
    rig = pair().start()
    rig.count("a", seconds=0.03)
    rig.wait(0.01)
    rig.count("b", seconds=0.04)
    rig.require_exact()
    _, parts, worker = waits_in([e.text for e in rig.planner.story("j").events], "exact")
    assert (worker, parts["worker"]) == ("b", 0.04)


@pytest.mark.parametrize("query", ["scan", "keys", "sample"])
@pytest.mark.parametrize("shards", [0, 512])
def test_the_path_goes_through_cells_and_covers_the_whole_wait(pool, query, shards):  # noqa: F811
    cluster = pool(workers=64, shards=shards)
    job = cluster.submit(Request(query))
    cluster.settle(120)
    assert cluster.node.told["Delegation"]
    snapshots = [job.snapshots[version] for version in sorted(job.snapshots)]
    ready = next(each for each in snapshots if each.answer.ready)
    for goal, snapshot in ("ready", ready), ("exact", snapshots[-1]):
        total, parts, worker = waits_in(cluster.events(job), goal)
        assert total - parts["commit"] == pytest.approx(snapshot.elapsed, abs=0.002)
        assert worker in cluster.node.planner.pool.machines
        assert parts["worker"] > 0 and (query != "keys" or parts["merge"] > 0)
    assert "relay" in waits_in(cluster.events(job), "ready")[1] or (query, shards) == ("sample", 0)


def test_times_from_another_clock_are_shrunk_to_fit():
    path = Path(1.0).then(2.0, "network", {"queue": 3.0, "worker": 1.0})
    assert path.parts == {"queue": 0.75, "worker": 0.25, "network": 0.0}
