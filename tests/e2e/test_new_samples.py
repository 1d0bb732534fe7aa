"""A job that begins before its table's samples are stored is made ready by them."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum

FILES, ROWS = 24, 100_000
SLOW = "md5(" * 56 + "n::VARCHAR" + ")" * 56


def write(folder, number):
    chance = np.random.default_rng(number)
    rows = {"n": chance.integers(0, 10**15, ROWS), "price": chance.integers(1, 100, ROWS)}
    pq.write_table(pa.table(rows), folder / f"{number:02}.parquet", row_group_size=12_500)
    return int(rows["price"].sum())


@pytest.mark.parametrize("grows", [False, True])
def test_a_running_job_takes_up_new_samples_and_keeps_its_version(shared_cluster, tmp_path, grows):
    total = sum(write(tmp_path, number) for number in range(FILES))
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("young", tmp_path, samples=False, rollups=False, seed=1)
        job = db.submit(f"SELECT sum(price) FROM young WHERE {SLOW} <> ''", error=0.2)
        first = next(job.snapshots())
        if grows:
            write(tmp_path, FILES)
            table.refresh()
        table.alter(samples=True)
        ready = job.wait_ready()
        job.cancel()
        assert not first.ready and ready.chunks.sampled and ready.moves == 1
        assert ready.table_version == first.table_version
        assert set(first.chunks.scanned) <= set(ready.chunks.scanned)
        assert ready.low[0][0].as_py() <= total <= ready.high[0][0].as_py()
        assert job.verify((ready if grows else first).version) == []
        table.drop()
