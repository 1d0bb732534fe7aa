"""A row stays in its own hour and day, where DuckDB would move it."""

from datetime import UTC, date, datetime, timedelta

import pyarrow as pa
import pytest

from tests.tables.rig import write

NEW_YEAR = int(datetime(2025, 1, 1, tzinfo=UTC).timestamp()) * 10**9


def rows(db, sql, **options):
    return [tuple(row.values()) for row in db.submit(sql, **options).result().to_pylist()]


@pytest.fixture(params=[False, True], ids=["unsampled", "sampled"])
def eves(db, tmp_path, request):
    for name, nanos in {"1969": -1, "2024": NEW_YEAR - 1, "2025": NEW_YEAR}.items():
        t = pa.array([nanos], pa.timestamp("ns"))
        nested = pa.StructArray.from_arrays([t], ["t"])
        columns = {"t": t, "z": t.cast(pa.timestamp("ns", "UTC")), "s": nested, "n": [1]}
        write(tmp_path / f"{name}.parquet", columns)
    db.add_table("eves", tmp_path, samples=request.param, replace=True).wait()


@pytest.mark.parametrize(
    "year",
    [
        "year(t)",
        "year(t::DATE)",
        "year(date_trunc('hour', t))",
        "year(time_bucket(INTERVAL 1 DAY, s.t))",
        "year(t + INTERVAL 1 YEAR) - 1",
        "year(z::TIMESTAMPTZ)",
        "year(timezone('UTC', z))",
        "2000 + date_diff('year', DATE '2000-01-01', t)",
    ],
)
def test_the_last_nanosecond_is_in_its_own_year(db, eves, year):
    sql = f"SELECT {year} AS y, count(*) FROM eves GROUP BY y ORDER BY y"
    assert rows(db, sql) == [(1969, 1), (2024, 1), (2025, 1)]
    assert rows(db, f"SELECT count(*) FROM eves WHERE {year} = 2024") == [(1,)]


def test_nanoseconds_are_cut_only_where_they_would_be_rounded(db, eves):
    last = "SELECT max(t) AS u FROM eves WHERE t < '2025-01-01'"
    expected = [(date(2024, 12, 31), NEW_YEAR - 1)]
    assert rows(db, f"SELECT u::DATE, epoch_ns(u) FROM ({last})") == expected
    assert rows(db, f"SELECT min(u::DATE), min(epoch_ns(u)) FROM ({last})") == expected
    sql = "SELECT year(d) FROM (SELECT make_date(2000 + sum(n)::INT, 1, 1) AS d FROM eves)"
    assert db.submit(sql).result().to_pydict() == {'"year"(d)': [2003]}


@pytest.mark.parametrize(
    ("zone", "first"),
    [
        ("Europe/Paris", datetime(2024, 10, 27, 0, tzinfo=UTC)),
        ("Australia/Adelaide", datetime(2024, 4, 6, 15, 30, tzinfo=UTC)),
    ],
)
def test_the_hour_that_repeats_is_two_hours(db, tmp_path, zone, first):
    hours = [first, first + timedelta(hours=1)]
    for number, hour in enumerate(hours):
        moment = hour + timedelta(minutes=40)
        write(tmp_path / f"{number}.parquet", {"z": [moment], "t": [moment.replace(tzinfo=None)]})
    db.add_table("autumn", tmp_path, replace=True)
    sql = "SELECT date_trunc('{}', {}) AS h, count(*) FROM autumn GROUP BY h ORDER BY h"
    found = rows(db, sql.format("hour", "z"), time_zone=zone)
    assert [(hour.astimezone(UTC), n) for hour, n in found] == [(hour, 1) for hour in hours]
    assert [n for _, n in rows(db, sql.format("day", "z"), time_zone=zone)] == [2]
    plain = rows(db, sql.format("hour", "t"), time_zone=zone)
    assert plain == rows(db, sql.format("hour", "t"))
    within = f"SELECT count(*) FROM autumn WHERE datetrunc('HOURS', z) = '{first}'"
    assert rows(db, within, time_zone=zone) == [(1,)]
