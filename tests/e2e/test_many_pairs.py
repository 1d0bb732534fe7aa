"""A join's key may be small on both sides, and still make more groups than fit in memory."""

import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from foresum.engine import Engine
from foresum.model.config import Limits


def test_the_repeated_pairs_of_one_key_are_grouped_on_disk(tmp_path):
    ids = range(200_000)
    rows = pa.table({"k": [n * (n >= 6000) for n in ids], "id": ids})
    pq.write_table(rows, tmp_path / "0.parquet")
    limits = Limits(lookup_mb=1, worker_memory_mb=512)
    with (
        foresum.LocalCluster(workers=1, planners=1, limits=limits) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("t", tmp_path, samples=False)
        pairs = "SELECT DISTINCT a.id % 3000, b.id % 3000 FROM t a JOIN t b USING (k)"
        assert db.submit(f"SELECT count(*) AS n FROM ({pairs})").result()["n"][0].as_py() == 3000**2


def test_later_queries_have_all_the_memory_again(tmp_path):
    (engine := Engine(256)).confine(tmp_path)

    def limit():
        return engine.query("SELECT current_setting('operator_memory_limit')::TEXT")[0][0].as_py()

    before = limit()
    with engine.frugally():
        assert limit() == "128.0 MiB"
    assert limit() == before
