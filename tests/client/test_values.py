"""Each type's extremes, plain and nested, reach every interface as the value that DuckDB has."""

import csv
import datetime as dt
import io
import json

import duckdb
import pandas as pd
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3

import foresum
from foresum import dbapi

ZONE = "Asia/Kolkata"
EXTREMES = {
    "BIGINT": ["-9223372036854775808", "9223372036854775807"],
    "UBIGINT": ["18446744073709551615"],
    "DECIMAL(38,10)": ["-9999999999999999999999999999.9999999999", "0.0000000001"],
    "DOUBLE": ["nan", "inf", "-inf", "5e-324", "1.7976931348623157e308"],
    "VARCHAR": ['a "b", \\c\n', "NULL", "é😀"],
    "DATE": ["infinity", "-infinity", "0001-01-01", "40000-02-29"],
    "TIME": ["24:00:00", "00:00:00.000001"],
    "TIME_NS": ["01:02:03.000000004"],
    "TIMESTAMP": ["infinity", "1969-12-31 23:59:59.999999", "40000-01-01 01:02:03"],
    "TIMESTAMP_NS": ["2262-04-11 23:47:16.854775"],
    "TIMESTAMPTZ": ["1900-01-01 00:00:00+00", "2026-01-01 00:00:00.5+00", "-infinity"],
    "INTERVAL": ["14 months", "-14 months 3 days -00:00:01.5", "0 days"],
}
WRAPPERS = {
    "plain": ("{}", lambda value: value),
    "list": ("[[NULL, {}]]", lambda value: value[0][1]),
    "struct": ("{{'a': {}, 'b': 1}}", lambda value: value["a"]),
    "map": ("MAP {{'k': {}}}", lambda value: value[0][1]),
    "union": ("[union_value(u := {})]", lambda value: value[0]),
}
CASES = [(kind, text) for kind, texts in EXTREMES.items() for text in texts]


def read_by_duckdb(values):
    """DuckDB's text for each, once it is cast to its case's type."""
    with duckdb.connect() as engine:
        engine.execute(f"SET TimeZone = '{ZONE}'")
        sql = "SELECT ?::VARCHAR::{}::VARCHAR"
        pairs = zip(CASES, values, strict=True)
        return [engine.execute(sql.format(kind), [str(v)]).fetchone()[0] for (kind, _), v in pairs]


def query_of(wrapper):
    items = (WRAPPERS[wrapper][0].format(f"'{text}'::{kind}") for kind, text in CASES)
    return (
        f"SELECT {', '.join(f'{item} AS c{n}' for n, item in enumerate(items))} FROM events LIMIT 1"
    )


def loads(text):
    return json.loads(text, parse_float=str, parse_int=str)


def download(cluster, job, tail):
    reply = urllib3.request("GET", f"{cluster.url}/v1/jobs/{job.id}/snapshots/newest{tail}")
    assert reply.status == 200
    return reply.data


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_text_formats_give_what_duckdb_reads_back(shared_cluster, db, wrapper):
    job, unwrap = db.submit(query_of(wrapper), time_zone=ZONE), WRAPPERS[wrapper][1]
    job.result()
    parse = str if wrapper == "plain" else loads
    text = download(shared_cluster, job, "/rows?format=csv").decode()
    rows = {
        "snapshot": [c["values"][0] for c in loads(download(shared_cluster, job, ""))["columns"]],
        "json": loads(download(shared_cluster, job, "/rows?format=json"))[0].values(),
        "csv": map(parse, list(csv.reader(io.StringIO(text)))[1]),
    }
    truth = read_by_duckdb(text for _, text in CASES)
    for name, row in rows.items():
        assert (name, read_by_duckdb(map(unwrap, row))) == (name, truth)


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_postgres_gives_what_duckdb_reads_back(shared_cluster, wrapper):
    with psycopg.connect(shared_cluster.postgres_url, options=f"-c TimeZone={ZONE}") as pg:
        result = pg.pgconn.exec_(query_of(wrapper).encode())
    texts = [result.get_value(0, n).decode() for n in range(len(CASES))]
    values = texts if wrapper == "plain" else map(WRAPPERS[wrapper][1], map(loads, texts))
    truth = read_by_duckdb(text for _, text in CASES)
    if wrapper == "plain":  # Postgres has no nanoseconds
        truth[CASES.index(("TIME_NS", "01:02:03.000000004"))] = "01:02:03"
    assert read_by_duckdb(values) == truth


@pytest.mark.parametrize("format", ["parquet", "arrow"])
def test_binary_formats_give_what_duckdb_reads_back(shared_cluster, db, format):
    (job := db.submit(query_of("plain"), time_zone=ZONE)).result()
    data = pa.BufferReader(download(shared_cluster, job, f"/rows?format={format}"))
    rows = pq.read_table(data) if format == "parquet" else pa.ipc.open_stream(data).read_all()
    with duckdb.connect() as engine:
        engine.execute(f"SET TimeZone = '{ZONE}'")
        (texts,) = engine.from_arrow(rows).select("COLUMNS(*)::VARCHAR").fetchall()
    assert read_by_duckdb(texts) == read_by_duckdb(text for _, text in CASES)


def test_a_zone_that_only_duckdb_knows_is_written_as_utc(shared_cluster, db):
    job = db.submit("SELECT TIMESTAMPTZ '2026-01-01' AS t FROM events LIMIT 1", time_zone="PST")
    job.result()
    (row,) = loads(download(shared_cluster, job, "/rows?format=json"))
    assert dt.datetime.fromisoformat(row["t"]) == dt.datetime(2026, 1, 1, 8, tzinfo=dt.UTC)


def test_months_are_as_many_days_in_text_as_in_binary(shared_cluster):
    with psycopg.connect(shared_cluster.postgres_url) as pg:
        sql = "SELECT INTERVAL 14 MONTHS"
        assert pg.execute(sql).fetchone() == pg.execute(sql, binary=True).fetchone()


def test_frames_keep_nested_ids_and_take_intervals(db):
    id = 2**53 + 1
    sql = f"SELECT [{id}, NULL] AS l, [{{'a': {id}}}, {{'a': NULL}}] AS s, INTERVAL 25 HOURS AS i"
    snapshot = db.query(f"{sql} FROM events LIMIT 1")
    frame = snapshot.to_pandas()
    assert (int(frame.l[0][0]), int(frame.s[0][0]["a"])) == (id, id)
    assert snapshot.to_polars()["i"][0] == dt.timedelta(hours=25)


@pytest.mark.parametrize(
    "value", ["'infinity'::DATE", "['infinity'::TIMESTAMP]", "'40000-01-01'::DATE"]
)
def test_a_value_that_python_lacks_is_refused_by_name(shared_cluster, db, value):
    sql = f"SELECT {value} AS odd FROM events LIMIT 1"
    with pytest.raises(foresum.Error, match="odd"):
        db.query(sql).to_pandas()
    with dbapi.connect(shared_cluster.url) as own, pytest.raises(dbapi.DataError, match="odd"):
        own.cursor().execute(sql).fetchall()


def test_months_are_refused_for_polars_by_name(db):
    with pytest.raises(foresum.Error, match="odd"):
        db.query("SELECT INTERVAL 1 MONTH AS odd FROM events LIMIT 1").to_polars()


def test_an_upload_keeps_a_frames_times_and_its_named_index(db):
    frame = pd.DataFrame(
        {
            "id": [1, 2],
            "mixed": pd.Series(
                [dt.date(2026, 1, 1), dt.datetime(2026, 1, 2, 10, 30)], dtype=object
            ),
            "month": pd.period_range("2026-01", periods=2, freq="M"),
            "span": pd.to_timedelta([None, "3 days 1s"]),
        }
    )
    table = db.upload("frame", frame.set_index(pd.RangeIndex(1, 3, name="place")))
    sql = (
        "SELECT max(place), max(mixed)::TEXT, max(month), date_part('day', max(span)), count(span)"
    )
    row = [column[0].as_py() for column in db.submit(f"{sql} FROM frame").result().columns]
    table.drop()
    assert row == [2, "2026-01-02 10:30:00", "2026-02", 3, 1]


@pytest.mark.parametrize(
    "values",
    [
        [dt.datetime(2026, 1, 1), dt.datetime(2026, 1, 1, tzinfo=dt.UTC)],
        [dt.time(1, tzinfo=dt.timezone(dt.timedelta(hours=2)))],
        [2**70],
    ],
)
def test_an_upload_that_would_change_is_refused(db, values):
    for frame in (pd.DataFrame({"x": pd.Series(values, dtype=object)}), {"x": values}):
        with pytest.raises(foresum.TableError, match="cannot upload"):
            db.upload("changed", frame)


MONTHS = pd.period_range("2026-01", periods=2, freq="M")
MIXED = [dt.date(2026, 1, 1), dt.datetime(2026, 1, 2, 10, 30)]


@pytest.mark.parametrize(
    ("frame", "expected"),
    [
        (pd.DataFrame({"x": pd.Categorical(MONTHS)}), "2026-02"),
        (pd.DataFrame({"n": [1, 2]}, MONTHS), "2026-02"),
        ({"x": pd.Series(MONTHS)}, "2026-02"),
        ({"x": pd.Series(MIXED, dtype=object)}, "10:30"),
        ({"x": pd.Series(MIXED, dtype=object).to_numpy()}, "10:30"),
        (pd.DataFrame({"x": [MIXED[:1], MIXED[1:]]}), "10:30"),
        ({"x": [{"t": time} for time in MIXED]}, "10:30"),
    ],
)
def test_an_upload_keeps_times_wherever_they_are(db, frame, expected):
    table = db.upload("anywhere", frame)
    rows = db.submit("SELECT COLUMNS(*)::TEXT FROM anywhere").result()
    table.drop()
    assert any(expected in text for text in rows.columns[-1].to_pylist())
