"""Samples outlive the files that they were drawn from, and must not speak for them."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum

ROWS = 50_000


@pytest.fixture(scope="module")
def codes(shared_cluster, tmp_path_factory):
    """Numbers as text. The one file that held other text has been removed since sampling."""
    folder = tmp_path_factory.mktemp("codes")
    for number in range(12):
        texts = [str(row) if number else "unknown" for row in range(ROWS)]
        pq.write_table(pa.table({"code": texts}), folder / f"{number}.parquet")
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("codes", folder, seed=1, accept_duplicates=True).wait()
        (folder / "0.parquet").unlink()
        table.refresh()
        yield db
        table.drop()


@pytest.mark.parametrize(
    ("sql", "answer"),
    [
        ("SELECT count(*) FROM codes WHERE code::INT < 10", 110),
        ("SELECT max(code::INT) FROM codes", ROWS - 1),
        ("SELECT sum(code::INT) FROM codes", 11 * sum(range(ROWS))),
        ("SELECT count(*) FROM codes GROUP BY code::INT % 2 LIMIT 1", 11 * ROWS // 2),
    ],
)
def test_a_removed_files_rows_fail_no_query(codes, sql, answer):
    assert codes.submit(sql).result(60)[0][0].as_py() == answer
