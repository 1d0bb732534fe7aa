"""Whatever a worker reads back from its disk is what it wrote, or else an error."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.engine import Engine
from foresum.fold import Block, Extent, Spill
from foresum.fold.blocks import ORDER
from foresum.fold.paging import Pager
from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.pieces import Fetch, Lease, RunRows, StagedRows, job_lease
from foresum.model.plan import Output, Plan
from foresum.model.sealing import read_sealed
from foresum.pieces import PieceStore
from foresum.synopses.samples import candidates
from foresum.synopses.samples.staging import Staging
from foresum.worker.storage.held import HeldRuns

NUMBERS = np.arange(1, 6001)
TEXTS = pa.array([f"text {n}" if n % 7 else None for n in NUMBERS])
COLUMNS = {
    "numbers": pa.array(NUMBERS, mask=NUMBERS % 5 == 0),
    "flags": pa.array(NUMBERS % 3 > 0),
    "texts": TEXTS,
    "long texts": TEXTS.cast(pa.large_string()),
    "codes": TEXTS.dictionary_encode(),
    "lists": pa.array([[n] * (n % 3) for n in NUMBERS]),
    "structs": pa.StructArray.from_arrays([pa.array(NUMBERS), TEXTS], ["n", "text"]),
    ORDER: pa.array([int(n).to_bytes(4) for n in NUMBERS]),
}


def spoil(path, at):
    with path.open("r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 4]))


@pytest.mark.parametrize("name", COLUMNS)
def test_no_changed_byte_changes_the_rows_of_a_run(tmp_path, name):
    rows = pa.table({"first": NUMBERS, name: COLUMNS[name]})
    data = b"".join(Block("groups", rows, [0, 2000, 4500, 6000]).encode()) * 2
    (path := tmp_path / "run").write_bytes(data)
    extent = Extent(str(path), 1, 2, (2100).to_bytes(4), (4000).to_bytes(4))
    expected, caught = [block.rows.to_pylist() for block in extent.read()], 0
    assert len(expected) == 2
    for at in [*range(0, 500, 7), *range(500, len(data), len(data) // 60)]:
        path.unlink(missing_ok=True)
        path.write_bytes(data)
        spoil(path, at)
        try:
            assert [block.rows.to_pylist() for block in extent.read()] == expected, at
        except OSError:
            caught += 1
            assert not path.exists()
    assert caught > 80


def test_only_the_damaged_run_is_missing(tmp_path):
    store, lease = PieceStore(tmp_path), job_lease("job")
    spill = store.of(lease)
    for path in (paths := [spill.create(), spill.create()]):
        spill.append(path, Block("groups", pa.table({"k0": NUMBERS}), [0, 6000]).encode())
    ids = [spill.adopt(path).id for path in paths]
    spoil(spill.path(ids[1]), 30_000)
    assert HeldRuns(store).read(Fetch(lease, ids), RunRows()).missing == ids[1:]


def test_a_damaged_page_is_not_stored(tmp_path):
    plan = Plan("t", (), None, (), (), (Output("n", "k0", False),))
    pager = Pager(plan, Spill(tmp_path, "job"))
    pager.add(pa.table({"v0": NUMBERS}))
    ((path, _),) = pager.close()[1]
    assert pa.ipc.open_stream(read_sealed(path)).read_all()["v0"].to_pylist() == list(NUMBERS)
    spoil(path, 30_000)
    with pytest.raises(OSError, match="checksum"):
        read_sealed(path)


def test_damaged_rows_of_a_rollup_are_not_packed(tmp_path):
    staging, take = Staging(tmp_path / "staged"), StagedRows(ChunkSet([1]), "view", 0, None)
    request = Fetch(Lease("build", "build"), ["view"], take)
    staging.begin("build")
    staging.put_view("build", 1, "view", [pa.table({"n": np.random.default_rng(0).random(999)})])
    assert staging.read(request, take).data
    spoil(next(tmp_path.glob("staged/*/*")), 4000)
    reply = staging.read(request, take)
    assert (reply.data, reply.missing) == ([], ["view"])


def test_damaged_candidates_are_not_drawn(tmp_path):
    rows = pa.table({"n": np.random.default_rng(0).random(999)})
    writer = candidates.Writer(path := tmp_path / "candidates", 0)
    writer.add(rows)
    assert writer.finish() and list(candidates.read(path)) == [rows]
    spoil(path, 4000)
    with pytest.raises(OSError, match="checksum"):
        list(candidates.read(path))


def test_a_damaged_spill_is_the_machines_fault(tmp_path):
    engine = Engine(16)
    engine.confine(tmp_path)
    engine.execute("CREATE TABLE kept AS SELECT hash(n) AS h FROM range(3000000) r(n)")
    for path in (path for path in tmp_path.iterdir() if path.stat().st_size):
        spoil(path, 1000)
    with pytest.raises(Unavailable, match="checksum"):
        engine.query("SELECT sum(h) FROM kept")
