"""The columns and types in which answers reach pandas and files."""

from decimal import Decimal

import pandas as pd
import psycopg
import pyarrow as pa
import pytest
import sqlalchemy
import urllib3

from foresum import dbapi
from foresum.coordinator.catalog.uploads.retyping import readable

BIG = 2**53 + 1


def test_whole_numbers_can_be_computed_with_and_keep_every_digit(db, true_answer):
    sql = f"""
        SELECT region, sum(price_micros) AS spend, count(*) * 0 + {BIG}::HUGEINT AS odd,
            sum(price_micros) * {10**20} + 1 AS huge, count(*) * 0.25 AS quarters,
            CASE WHEN region <> 'amer' THEN sum(price_micros) * 0 + {BIG} END AS holed
        FROM events GROUP BY 1 ORDER BY 1"""
    truth, frame = true_answer(sql).to_pydict(), db.submit(sql).wait_exact().to_pandas()
    assert [str(frame[name].dtype) for name in ("spend", "odd", "holed")] == ["int64"] * 2 + [
        "Int64"
    ]
    for name in ("region", "spend", "odd", "huge", "quarters"):
        assert frame[name].tolist() == truth[name]
    assert frame.holed.isna().tolist() == [True, False, False, False]
    assert frame.holed[1:].tolist() == [BIG] * 3
    assert (frame.spend / 1e6).tolist() == [int(n) / 1e6 for n in truth["spend"]]
    assert (frame.huge / 1e6).tolist() == [int(n) / 1e6 for n in truth["huge"]]
    frame.loc[1, ["spend", "holed"]] = 0


@pytest.mark.filterwarnings("ignore:pandas only supports SQLAlchemy")
def test_a_sum_can_be_divided_however_it_reaches_a_frame(db, shared_cluster, true_answer):
    sql = "SELECT region, sum(price_micros) AS spend FROM events GROUP BY 1 ORDER BY 1"
    job, url = db.submit(sql), shared_cluster.postgres_url
    engine = sqlalchemy.create_engine(url.replace("postgresql", "postgresql+psycopg"))
    with dbapi.connect(shared_cluster.url) as own, psycopg.connect(url) as postgres:
        frames = [pd.read_sql(sql, connection) for connection in (own, postgres, engine)]
    engine.dispose()
    frames += job.to_pandas(), job.wait_exact().to_pandas(), job.wait_exact().to_polars()
    truth = [int(n) / 1e6 for n in true_answer(sql)["spend"].to_pylist()]
    for frame in frames:
        assert list(frame["spend"] / 1e6) == pytest.approx(truth, rel=1e-15)
    assert list(db.query(sql).to_pandas().spend / 1e6) == pytest.approx(truth, rel=0.5)
    assert job.result() == true_answer(sql)


def test_a_job_that_stops_when_ready_has_the_same_columns_however_it_ends(db, shared_cluster):
    sql = f"""
        SELECT region, count(*) AS n, sum(latency_ms) AS ms, avg(latency_ms) AS mean,
            max(ts) AS last, sum(latency_ms * 0.1) AS tenths, count(*) + {BIG} AS odd
        FROM events WHERE latency_ms > 3 GROUP BY 1"""
    loose = {"error": 0.9, "targets": {"last": None}}
    rough = db.query(sql, reuse=False, **loose)
    job = db.submit(sql, error=1e-12, stop_when_ready=True, reuse=False)
    exact = job.wait_ready()
    assert exact.exact and not rough.exact
    rows = exact.to_arrow()
    assert rows.schema == rough.to_arrow().schema == next(exact.pages()).schema
    for row in rows.to_pylist():
        for name in ("n", "ms", "mean", "last"):
            assert row[f"{name}_low"] == row[name] == row[f"{name}_high"]
        for name in ("tenths", "odd"):
            low, high = Decimal(row[f"{name}_low"]), Decimal(row[f"{name}_high"])
            assert low < row[name] < high < low * Decimal("1.00000000000001")
    file = urllib3.request("GET", f"{shared_cluster.url}/v1/jobs/{job.id}/snapshots/newest/rows")
    assert pa.ipc.open_stream(file.data).read_all() == rows
    assert db.submit(sql).wait_exact().to_arrow().column_names == exact.values.column_names


def test_categories_that_are_no_plain_values_can_be_uploaded_and_grouped_by(db):
    bands = pd.cut([1, 5, float("nan"), 9, 9], [0.0, 3.0, 6.0, 9.0])
    table = db.upload("bands", pd.DataFrame({"band": bands}), replace=True)
    sql = "SELECT band.right AS top, count(*) AS n FROM bands GROUP BY band ORDER BY 1"
    assert db.submit(sql).result(60).to_pydict() == {"top": [3, 6, 9, None], "n": [1, 1, 2, 1]}
    table.drop()


def test_such_categories_are_decoded_at_any_depth():
    coded = pa.DictionaryArray.from_arrays([0, 1, None, 0], [{"a": 1}, {"a": 2}])
    nulls = pa.array([False, True, False, False])
    rows = pa.table(
        {
            "struct": pa.StructArray.from_arrays([coded], ["s"], mask=nulls),
            "list": pa.ListArray.from_arrays([0, 1, 1, 2, 4], coded, mask=nulls),
            "array": pa.FixedSizeListArray.from_arrays(coded, 1, mask=nulls),
            "map": pa.MapArray.from_arrays([0, 1, 2, 2, 4], list("abcd"), coded),
        }
    )[1:]
    plain = readable(rows)
    assert plain.to_pylist() == rows.to_pylist() and "dictionary" not in str(plain.schema)
