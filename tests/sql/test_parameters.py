"""A parameter has the type and the value that DuckDB's own driver gives it."""

import datetime as dt
import math
from decimal import Decimal
from uuid import UUID
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from click.testing import CliRunner

import foresum
from foresum import dbapi
from foresum.cli import main
from foresum.model.codec import decode, encode
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.sql.parameters import Typed, portable

EAST = dt.timezone(dt.timedelta(hours=5, minutes=30))
SHOW = "SELECT typeof($1) AS kind, $1::VARCHAR AS text, count(*) FROM events"
VALUES = [
    *(None, True, "it's", "a\0b", "", 0.1, -0.0, 1e300, math.nan, -math.inf),
    *(0, -(2**31), 2**31, -(2**63), 2**63, -(2**63) - 1, 2**64, -(2**127), 2**127),
    *map(Decimal, ["0.85", "-0.001", "0.00", "1E+3", "1E-40", "9" * 38, "9" * 39, "NaN"]),
    *(Decimal("0." + "3" * 38), b"\0'\\x\xff", bytearray(b"a"), UUID(int=7)),
    *(dt.date.min, dt.datetime.max, dt.datetime(2026, 11, 1, 1, 30, tzinfo=EAST)),
    dt.datetime(2026, 11, 1, 1, 30, fold=1, tzinfo=ZoneInfo("America/New_York")),
    *(dt.time(1, 2, 3, 4), dt.time(1, 2, tzinfo=EAST)),
    *(dt.timedelta(days=40, microseconds=3), dt.timedelta(hours=-1)),
    *([], [None], [1, None], (1, 2.5), [1, "a"], [[1], [2**40]], [[[b"a"]]], [math.nan]),
    *([Decimal("1.5"), Decimal("22.25")], [dt.date(2026, 1, 1), dt.datetime(2026, 1, 1, 1)]),
    *({"a": 1, 'b"': [dt.date.max]}, {"key": [1], "value": ["x"]}, {"type": "a", "value": "b"}),
    *(np.float64(0.1), np.str_("a"), np.datetime64("2026-11-01"), np.datetime64("2026-11-01T01")),
    *(np.array([1, 2]), np.array(3), np.ma.masked, pd.NA, pd.NaT),
    *(pd.Timestamp("2026-11-01 01:02:03.123456789"), pd.Timestamp("2026-11-01", tz="Asia/Tokyo")),
    pd.Timedelta("1 days 2h 3ns"),
]


@pytest.mark.parametrize("value", VALUES, ids=repr)
def test_type_and_value_are_the_drivers(messy, value):
    messy.check(SHOW, params=[value])


@pytest.mark.parametrize(
    ("value", "like"),
    [
        (np.int8(3), 3),
        (np.uint64(2**63), 2**63),
        (np.bool_(True), True),
        (np.float32(0.5), 0.5),
        (np.datetime64("2026-11-01T01:02", "ns"), dt.datetime(2026, 11, 1, 1, 2)),
        (np.datetime64("NaT", "s"), None),
        (np.timedelta64(36 * 3600 * 10**9, "ns"), dt.timedelta(hours=36)),
        (np.array(["2026-11-01"], "M8[ns]"), [dt.datetime(2026, 11, 1)]),
        (pd.Series([1, 2], [7, 8]), [1, 2]),
        (pa.scalar(Decimal("0.5")), Decimal("0.5")),
        (range(2), [0, 1]),
        (Typed("date", "2026-11-01"), dt.date(2026, 11, 1)),
    ],
    ids=repr,
)
def test_values_that_the_driver_refuses_or_garbles_keep_their_meaning(messy, value, like):
    assert messy.answer(SHOW, params=[value]) == messy.truth(SHOW, params=[like])


@pytest.mark.parametrize(
    ("sql", "params"),
    [
        ("SELECT sum(n) * ?, sum(cash * ?) FROM events", [Decimal("0.85"), 3]),
        ("SELECT sum(n::TINYINT * ?) FROM events", [100]),
        ("SELECT * FROM (SELECT n + $1, max(id) - $1 FROM events GROUP BY 1)", [1]),
        (
            "SELECT count(*) FROM events WHERE n > ? AND cash >= ?",
            [Decimal("1.5"), Decimal(".494")],
        ),
        ("SELECT count(*) FROM events WHERE ts >= ?", [dt.datetime(2026, 11, 2, tzinfo=EAST)]),
        ("SELECT count(*) FROM events WHERE day >= ?", [dt.datetime(2026, 11, 3, 9)]),
        ("SELECT count(*) FROM events WHERE ts + ? > tz", [dt.timedelta(seconds=1)]),
        ("SELECT count(*) FROM events WHERE ts + INTERVAL (?) DAY > ?", [2, "2026-11-05"]),
        ("SELECT count(*) FROM events WHERE big < ?", [2**64]),
        ("SELECT count(*) FROM events WHERE n IN ? OR country IN ?", [[1, 2], ("US", "it's")]),
        ("SELECT count(*) FROM events WHERE n NOT IN ?", [[1, None]]),
        ("SELECT count(*) FROM events WHERE n IN ?", [[]]),
        ("SELECT count(*) FROM events WHERE country IN ?", ["US or DE"]),
        ("SELECT count(*) FROM events WHERE n = ANY(?)", [[1, 5]]),
        ("SELECT count(*) FROM events WHERE n <> ALL(?)", [[1, 5]]),
        ("SELECT count(*) FROM events WHERE day = ANY(?)", [[dt.date(2026, 11, 4), None]]),
        ("SELECT count(*) FROM events WHERE n > ALL(?)", [[Decimal("0.5"), 1]]),
        ("SELECT quantile_cont(n, ?), quantile_disc(n, ?) FROM events", [Decimal("0.25"), [0, 1]]),
        ("SELECT n, round(avg(bid), ?) FROM events GROUP BY n ORDER BY n LIMIT ?", [1, 3]),
    ],
)
def test_parameters_in_use(messy, sql, params):
    messy.check(sql, params=params)


@pytest.mark.parametrize(
    ("params", "complaint"),
    [
        ([2**128], "128 bits"),
        ([object()], "of type object"),
        ("text", "is a list or a dict"),
        ([Typed("DATE", [1])], "Parameter 1 is malformed"),
    ],
)
def test_what_cannot_be_a_parameter_is_named(messy, params, complaint):
    with pytest.raises(QueryError, match=complaint):
        messy.answer(SHOW, params=params)


def test_stored_requests_keep_their_parameters():
    request = Request("q", params=portable(VALUES))
    assert decode(encode(request), Request) == request
    assert portable(request.params) == request.params
    first_release = {"sql": "q", "params": {"a": "2026-11-01", "b": 2**63, "c": None, "d": 0.5}}
    assert decode(encode(first_release), Request).params == first_release["params"]


ECHO = "SELECT concat(typeof($a), ' ', $a), concat(typeof($b), ' ', $b::TEXT), count(*) FROM events"
ECHOED = ["DECIMAL(3,2) 1.85", f"HUGEINT[] [{2**70}]"]


def test_through_python_and_the_db_api(db, shared_cluster):
    params = {"a": Decimal("1.85"), "b": np.array([2**70])}
    job = db.submit(ECHO, params=params)
    again = db.submit(ECHO, params=db.job(job.id).request.params)
    for answer in (job.result(), again.result()):
        assert list(answer.to_pylist()[0].values())[:2] == ECHOED
    with dbapi.connect(shared_cluster.url) as connection:
        assert list(connection.cursor().execute(ECHO, params).fetchone()[:2]) == ECHOED
        row = connection.cursor().execute("SELECT ? + ?, count(*) FROM events", np.array([1, 2]))
        assert row.fetchone()[0] == 3


def test_through_the_command_line(shared_cluster):
    params = ["--param", "a::DECIMAL(3,2)=1.85", "--param", f"b=[{2**70}]"]
    command = ["query", ECHO, "--url", shared_cluster.url, "--format", "csv", *params]
    result = CliRunner().invoke(main, command)
    assert all(text in result.stdout for text in ECHOED), result.output


def test_through_http(db):
    def submit(a):
        body = {"sql": ECHO, "params": {"a": a, "b": [2**70]}}
        return db._transport.call("POST", "/v1/jobs", body).json(dict)["id"]

    answer = db.job(submit({"type": "DECIMAL(3,2)", "value": "1.85"})).result()
    assert list(answer.to_pylist()[0].values())[:2] == ECHOED
    with pytest.raises(foresum.Error, match="params"):
        submit({"type": "INT) + (1", "value": "1"})
