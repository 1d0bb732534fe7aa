"""Each type's extremes, plain and nested, reach every interface as the value that DuckDB has."""

import ast
import base64
import csv
import datetime as dt
import io
import struct
import subprocess
import sys

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3

import foresum
from foresum import dbapi
from foresum.client import present
from tests.client.extremes import CASES, WRAPPERS, ZONE, changed, loads, oracle, query_of

NANOSECONDS = {("TIME_NS", "01:02:03.000000004"): "01:02:03"}
"""Postgres has none."""


def download(cluster, job, tail):
    reply = urllib3.request("GET", f"{cluster.url}/v1/jobs/{job.id}/snapshots/newest{tail}")
    assert reply.status == 200
    return reply.data


def exact_job(db, wrapper):
    (job := db.submit(query_of(WRAPPERS[wrapper][0]), time_zone=ZONE)).result()
    return job


def csv_row(data, wrapper):
    row = list(csv.reader(io.StringIO(data.decode(), newline="")))[1]
    return row if wrapper == "plain" else map(loads, row)


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_text_formats_give_what_duckdb_reads_back(shared_cluster, db, wrapper):
    job = exact_job(db, wrapper)
    rows = {
        "snapshot": [c["values"][0] for c in loads(download(shared_cluster, job, ""))["columns"]],
        "json": loads(download(shared_cluster, job, "/rows?format=json"))[0].values(),
        "csv": csv_row(download(shared_cluster, job, "/rows?format=csv"), wrapper),
    }
    for name, row in rows.items():
        assert (name, changed(map(WRAPPERS[wrapper][1], row))) == (name, {})


def postgres_row(cluster, form, is_binary=False):
    with psycopg.connect(cluster.postgres_url, options=f"-c TimeZone={ZONE}") as pg:
        result = pg.pgconn.exec_params(query_of(form).encode(), [], result_format=is_binary)
    assert result.ntuples == 1, result.error_message
    return [(result.ftype(n), result.get_value(0, n) or b"") for n in range(len(CASES))]


def from_hex(text):
    return bytes.fromhex(text.removeprefix("\\x"))


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_postgres_gives_what_duckdb_reads_back(shared_cluster, wrapper):
    form, unwrap = WRAPPERS[wrapper]
    texts = [data.decode() for _, data in postgres_row(shared_cluster, form)]
    if wrapper == "plain":
        assert changed(texts, from_hex) == NANOSECONDS
    else:
        assert changed(map(unwrap, map(loads, texts))) == {}
        assert texts == [data.decode() for _, data in postgres_row(shared_cluster, form, True)]


def test_postgres_arrays_give_what_duckdb_reads_back(shared_cluster):
    loader = psycopg.adapt.Transformer().get_loader(1009, psycopg.pq.Format.TEXT)
    items = [loader.load(data)[1] for _, data in postgres_row(shared_cluster, "[NULL, {}]")]
    assert changed(items, from_hex) == NANOSECONDS


def from_binary(oid, data):
    """As text. psycopg reads only the times that Python has, so those are read here."""
    name = psycopg.postgres.types[oid].name
    if name == "interval":
        return "{2} months {1} days {0} microseconds".format(*struct.unpack("!qii", data))
    if name == "json":
        return data.decode()
    if not name.startswith(("date", "time")):
        return psycopg.adapt.Transformer().get_loader(oid, psycopg.pq.Format.BINARY).load(data)
    count, most = int.from_bytes(data, "big", signed=True), 2 ** (8 * len(data) - 1)
    if count in (most - 1, -most):
        return "-infinity" if count < 0 else "infinity"
    moment = f"TIMESTAMP '2000-01-01' + to_microseconds({count})"
    sql = {"date": f"DATE '2000-01-01' + {count}", "time": f"to_microseconds({count})"}
    (text,) = duckdb.sql(f"SELECT ({sql.get(name, moment)})::VARCHAR").fetchall()[0]
    return text + "+00" * (name == "timestamptz")


def test_postgres_in_binary_gives_what_duckdb_reads_back(shared_cluster):
    cells = postgres_row(shared_cluster, "{}", is_binary=True)
    assert changed([from_binary(*cell) for cell in cells], bytes) == NANOSECONDS
    arrays = postgres_row(shared_cluster, "[{}]", is_binary=True)
    for (oid, data), (_, array) in zip(cells, arrays, strict=True):
        assert array == struct.pack("!iiIiii", 1, 0, oid, 1, 1, len(data)) + data


PATHS = {"plain": "{}", "list": "{}[1][2]", "struct": "{}.a", "map": "{}['k']", "union": "{}[1].u"}


def read_by_duckdb(rows, wrapper):
    """Where Parquet has no type for a column, it has CSV's text."""
    with oracle() as engine:
        relation = engine.from_arrow(rows)
        for name, kind, (own, _) in zip(relation.columns, relation.types, CASES, strict=True):
            if wrapper != "plain" and kind == "VARCHAR":
                value = WRAPPERS[wrapper][1](loads(rows[name][0].as_py()))
                yield base64.b64decode(value) if own == "BLOB" else value
            elif own == "HUGEINT":  # DuckDB cannot read its least back from a decimal
                yield WRAPPERS[wrapper][1](rows[name][0].as_py())
            else:
                item = PATHS[wrapper].format(name) + "::VARCHAR" * (own != "BLOB")
                yield engine.from_arrow(rows.select([name])).select(item).fetchall()[0][0]


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_binary_formats_give_what_duckdb_reads_back(shared_cluster, db, wrapper):
    job = exact_job(db, wrapper)
    arrow, parquet = (download(shared_cluster, job, f"/rows?format={f}") for f in FORMATS[:2])
    tables = {
        "python": job.result(),
        "arrow": pa.ipc.open_stream(arrow).read_all(),
        "parquet": pq.read_table(pa.BufferReader(parquet)),
    }
    for name, rows in tables.items():
        assert (name, changed(read_by_duckdb(rows, wrapper), bytes)) == (name, {})


FORMATS = ("arrow", "parquet", "csv", "json")


def command(cluster, *words):
    words = [sys.executable, "-m", "foresum", *words, "--url", cluster.url]
    return subprocess.run(words, capture_output=True, check=True).stdout


@pytest.mark.parametrize("format", FORMATS)
def test_the_command_writes_what_a_download_has(shared_cluster, db, format):
    forms = ", ".join(form.replace("{}", "{0}") for form, _ in WRAPPERS.values())
    sql = query_of(f"({forms})")
    (job := db.submit(sql, time_zone=ZONE)).result()
    written = command(shared_cluster, "query", sql, "--time-zone", ZONE, "--format", format)
    assert written == download(shared_cluster, job, f"/rows?format={format}")


def test_a_terminal_shows_what_duckdb_reads_back(db):
    snapshot = exact_job(db, "plain").snapshot()
    texts = [c.values[0] for c in present.columns(snapshot.manifest, snapshot.head(1))]
    spelt = {("VARCHAR", 'a "b", \\c\n'): 'a "b", \\c\\n'}
    assert changed(texts, ast.literal_eval) == spelt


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


@pytest.mark.parametrize("value", ["'{}'::TIME", "['{}'::TIME_NS]", "{{'t': ['{}'::TIME, NULL]}}"])
def test_the_end_of_a_day_is_refused_for_polars_by_name(db, value):
    with pytest.raises(foresum.Error, match=r"odd.*24:00"):
        db.query(f"SELECT {value.format('24:00')} AS odd").to_polars()
    assert len(db.query(f"SELECT {value.format('23:59:59.999999')} AS odd").to_polars()) == 1


@pytest.mark.parametrize("shape", ["{}", "[{}]", "{{'t': [{}, NULL]}}"])
@pytest.mark.parametrize(
    "value", ["'24:00'::TIME", "'24:00'::TIME_NS", "'01:02:03.000000004'::TIME_NS"]
)
def test_a_time_that_a_cursor_would_change_is_refused_by_name(shared_cluster, shape, value):
    with dbapi.connect(shared_cluster.url) as own:
        with pytest.raises(dbapi.DataError, match="odd"):
            own.cursor().execute(f"SELECT {shape.format(value)} AS odd").fetchall()
        last = shape.format("'23:59:59.999999'::TIME_NS")
        assert "time(23, 59, 59, 999999)" in repr(own.cursor().execute(f"SELECT {last}").fetchall())


def test_months_are_refused_for_polars_by_name(db):
    with pytest.raises(foresum.Error, match="odd"):
        db.query("SELECT INTERVAL 1 MONTH AS odd FROM events LIMIT 1").to_polars()
