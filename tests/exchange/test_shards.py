"""Fragments that read a table's shards."""

import random
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.messages.tasks import Failed
from foresum.scheduler.fragments.levelling import level
from foresum.scheduler.placement import assign
from tests.exchange.graphs import BOT, SMALL, Logs, join, rows_of, window
from tests.exchange.rig import Rig
from tests.exchange.sharding import Dealt


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    return Logs(tmp_path_factory.mktemp("logs"))


@pytest.fixture
def over_shards(logs, tmp_path):
    """Gives a rig in which one table is sharded, with shard n on workers n and n + 1."""

    def make(job, table, key="id", **options):
        engine, dealt = Engine(), Dealt(tmp_path, "g", logs.scans[table], key, **options)
        fragments = list(job.graph.fragments)
        for each in (f for f in fragments if f.scan and f.scan.table == table):
            fragments[each.id] = replace(each, output=replace(each.output, origins=("id",)))
            job.scans[each.id] = dealt.scan_of(engine, each.scan, lambda n: (f"w{n}", f"w{n + 1}"))
        job.graph = replace(job.graph, fragments=tuple(fragments))
        return Rig(engine, tmp_path, job, replace(SMALL, task_bytes=200_000), 5, packs=tmp_path)

    return make


def rows_sent(played):
    held = {id: output for each in played.workers.values() for id, output in each.held.items()}
    return sum(output.rows for output in held.values())


@pytest.mark.parametrize(
    ("table", "options", "moved"),
    [
        ("views", {}, 0),
        ("views", {"fresh": 2}, 10_000),
        ("views", {"key": "n"}, 60_000),
        ("nulls", {}, 36_000),
        ("bots", {"heavy": [BOT]}, 36_000),
    ],
)
def test_a_window_moves_only_the_rows_that_are_not_in_their_keys_shard(
    logs, over_shards, table, options, moved
):
    job, truth = window(logs, table)
    played = over_shards(job, table, **options)
    assert rows_of(played.result()) == truth
    assert moved <= rows_sent(played) < moved + 100


@pytest.mark.parametrize(("right", "moved"), [("views", 0), ("clicks", 12_000)])
def test_a_join_moves_only_the_side_that_is_not_sharded(logs, over_shards, right, moved):
    job, truth = join(logs, "views", right, "FULL")
    played = over_shards(job, "views", heavy=[BOT])
    assert rows_of(played.result()) == truth
    assert moved <= rows_sent(played) < moved + 100


@pytest.mark.parametrize("kind", ["INNER", "LEFT"])
def test_shards_by_another_key_send_only_the_rows_that_may_match(logs, over_shards, kind):
    job, truth = join(logs, "views", "rare", kind, filters=kind == "INNER")
    job.lookup_bytes = 400
    played = over_shards(job, "views", key="n", fresh=2)
    assert rows_of(played.result()) == truth
    assert rows_sent(played) < 10_000


@pytest.mark.parametrize("loss", ["one holder", "both holders", "segment"])
def test_files_are_read_only_if_no_worker_can_give_a_shard(logs, over_shards, tmp_path, loss):
    job, truth = window(logs, "views")
    played = over_shards(job, "views")

    def lose(*_):
        played.after_task = lambda *_: None
        for name in {"one holder": ["w1"], "both holders": ["w1", "w2"]}.get(loss, ()):
            played.replace(name)

    played.after_task = lose
    if loss == "segment":
        (tmp_path / "shardgxbx1.pack").write_bytes(b"rot")
    assert rows_of(played.result()) == truth
    assert any(task.scan for _, task in played.ran) == (loss != "one holder")


def test_files_are_read_if_one_holder_misses_a_file_and_one_is_gone(logs, over_shards, monkeypatch):
    """Only a task of files can say which table has lost which file, and any worker can run it."""
    job, truth = window(logs, "views")
    run, failure = Rig._run, partial(Failed, "chunk", "it has gone", 0)
    monkeypatch.setattr(Rig, "_run", lambda *call: failure if call[-1].shards else run(*call))
    played = over_shards(job, "views")
    for name in ("w0", "w2", "w4"):
        played.replace(name)
    assert rows_of(played.result()) == truth


@pytest.mark.parametrize("kind", ["query", "disk"])
def test_only_the_files_can_fail_a_query(logs, over_shards, monkeypatch, kind):
    job, truth = window(logs, "views")
    run, failure = Rig._run, partial(Failed, kind, "it needs more room than it may have")
    monkeypatch.setattr(Rig, "_run", lambda *call: failure if call[-1].shards else run(*call))
    assert rows_of(over_shards(job, "views").result()) == truth


def test_shards_are_shared_evenly_among_their_holders():
    machines, most = {f"w{n}": SimpleNamespace(speed=1.0, users=0) for n in range(16)}, []
    for seed in range(20):
        others = random.Random(seed).choices(range(1, 16), k=32)
        holders = [[f"w{n % 16}", f"w{(n + step) % 16}"] for n, step in enumerate(others)]
        random.Random(seed).shuffle(holders)
        placed = assign(range(32), lambda _: 1.0, machines, lambda _: 0.0, holders.__getitem__)
        level(placed, holders.__getitem__, lambda _: 1.0, machines, lambda _: 0.0)
        assert all(name in holders[n] for name, own in placed.assignments.items() for n in own)
        assert sorted(n for own in placed.assignments.values() for n in own) == list(range(32))
        most.append(max(map(len, placed.assignments.values())))
    assert most.count(2) >= 15
