"""A worker counts the shards whose segments are all here and sound, and leaves out the others."""

import os
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum import fold
from foresum.executors import Executors
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Gather, JobSpec, ShardRead
from foresum.model.units import units_of
from foresum.native.library import libraries
from foresum.synopses.samples.loan import PackLoan
from foresum.synopses.shards import segments
from foresum.synopses.shards.segments import loop
from foresum.worker.kinds import Context, Order, perform, shards
from foresum.worker.kinds.base import shuffle_of
from foresum.worker.work import Inputs
from tests.segments.rig import Sharded
from tests.waiting import eventually

SQL = "SELECT n % 500, sum(n), count(DISTINCT k) FROM events GROUP BY 1"


class Worker(Sharded):
    def prepare(self, **fields):
        task = ShardRead(
            "g", self.spans, self.chunks, self.shards, "k", **{"inline_rows": 10**6} | fields
        )
        spec = JobSpec("", 0.0, self.plan(SQL), self.table.layout, {}, 1)
        self.context = Context("w", self.packs.parent, 512, self.source, PackLoan())
        self.order = Order("job", spec, task, Inputs({}, []))

    def read(self, **fields):
        self.prepare(**fields)
        return perform(self.engine, self.context, [self.order])[0][0]

    def counted(self, **fields):
        return [run.chunks for run in self.read(**fields).runs]


@pytest.fixture
def worker(tmp_path):
    for number in range(4):
        numbers = range(number, 12_000, 4)
        rows = pa.table({"n": numbers, "k": [n * n % 991 for n in numbers]})
        pq.write_table(rows, tmp_path / f"{number}.parquet")
    return Worker(tmp_path, "k", [4], bits=2)


@pytest.mark.parametrize("is_apart", [False, True])
def test_a_page_that_is_damaged_after_it_was_read_is_never_counted(worker, is_apart):
    assert worker.counted() == [units_of(range(4))]
    path = worker.path("s2", 1)
    at = segments.Segment(path).footer.columns["n"].planes[0].pages.at
    with path.open("r+b", 0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
    sound = [[0], [2], [3]] if is_apart else [[0, 2, 3]]
    assert worker.counted(is_apart=is_apart) == list(map(units_of, sound))
    assert not path.exists()


def test_a_segment_that_is_removed_is_missed_until_it_is_back(worker):
    before, path = worker.read().runs, worker.path("s0", 3)
    data = path.read_bytes()
    path.unlink()
    assert worker.counted() == [units_of(range(3))]
    path.write_bytes(data)
    assert worker.read().runs == before


def test_a_new_machine_leaves_its_shards_to_others_until_the_loop_is_compiled(worker, monkeypatch):
    monkeypatch.setattr(libraries[loop.__name__], "is_ready", lambda: False)
    assert worker.counted() == []


async def test_an_idle_executor_lets_go_of_a_deleted_segment(worker, tmp_path):
    worker.prepare()
    executors, path = Executors(tmp_path / "spill", 1024, 256, spare=1), worker.path("s0", 0)
    try:
        maps = Path(f"/proc/{await executors.run(read_there, worker.context, worker.order)}/maps")
        assert str(path) in maps.read_text()
        path.unlink()
        eventually(lambda: str(path) not in maps.read_text())
        assert str(worker.path("s0", 1)) in maps.read_text()
    finally:
        executors.close()


def read_there(engine, context, order):
    perform(engine, context, [order])
    return os.getpid()


@pytest.mark.parametrize("lacks", ["chunk", "column"])
def test_a_segment_that_was_made_again_with_less_is_left_out_but_kept(worker, lacks):
    worker.read()
    path, columns = worker.path("s0", 0), worker.table.layout.columns[lacks == "column" :]
    chunks = ChunkSet(segments.Segment(path).footer.chunks[lacks == "chunk" :])
    rows = segments.read(worker.engine, path, columns, chunks)
    segments.write(path, rows, chunks, columns, "k", {})
    assert worker.counted() == [units_of([1, 2, 3])] and path.exists()


@pytest.mark.parametrize("part", [16, 2**30])
def test_large_state_is_held_whether_or_not_it_fits_in_memory(worker, monkeypatch, part):
    monkeypatch.setattr(shards, "MEMORY_PART", part)
    (held,), plan = worker.read(inline_rows=10).held, worker.plan(SQL)
    shuffle = shuffle_of(worker.engine, worker.context, worker.order)
    run = shuffle.gather(
        Gather([held], 0, 1, 10**6), [fold.Extent(str(shuffle.spill.path(held.id)))]
    )
    assert run.chunks == units_of(range(4)) and worker.rows(plan, run) == worker.from_files(plan)
