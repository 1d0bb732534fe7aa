"""A BI tool gets an estimate in the shape that it asked for, and is told that it is one."""

from contextlib import suppress

import numpy as np
import polars
import psycopg
import pyarrow as pa
import pytest
from click.testing import CliRunner

import foresum
from foresum import dbapi
from foresum.cli import main

SPEND = "SELECT region, {} FROM events WHERE auction_id % 11 > 0 GROUP BY 1 ORDER BY 1"
PLAIN = SPEND.format("sum(price_micros) AS spend")


@pytest.fixture
def bi(shared_cluster):
    options = "-c foresum.error=0.3 -c foresum.bounds=none -c foresum.seed=1 -c foresum.reuse=off"
    with psycopg.connect(
        shared_cluster.postgres_url, autocommit=True, options=options
    ) as connection:
        connection.told = []
        connection.add_notice_handler(lambda notice: connection.told.append(notice.message_primary))
        yield connection


@pytest.mark.parametrize("prepare", [False, True])
def test_bounds_come_only_where_they_are_asked_for(bi, prepare, true_answer):
    total = "sum(price_micros)"
    items = (
        f"lower_bound({total}), {total} AS spend, upper_bound({total}) AS most, lower_bound(region)"
    )
    cursor = bi.execute(f"{SPEND.format(items)}, upper_bound({total})", prepare=prepare)
    assert [c.name for c in cursor.description][:4] == ["region", "lower_bound", "spend", "most"]
    rows = cursor.fetchall()
    assert all(low < value < high and key == same for key, low, value, high, same in rows)
    assert "is an estimate, and is within its error target at 95%" in bi.told[0]
    bi.execute("RESET ALL; SET foresum.error = 0")
    truth = true_answer(PLAIN)["spend"].to_pylist()
    assert [row[1:4] for row in bi.execute(SPEND.format(items))] == [(x, x, x) for x in truth]
    assert len(bi.told) == 1


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 1 - lower_bound(count(*)) FROM events",
        "SELECT * FROM (SELECT lower_bound(count(*)) FROM events) z",
        "SELECT *, lower_bound(n) FROM (SELECT count(*) AS n FROM events) z",
        "SELECT region FROM events GROUP BY 1 HAVING lower_bound(count(*)) > 5",
        "CREATE VIEW least AS SELECT lower_bound(count(*)) FROM events",
    ],
)
def test_a_bound_is_refused_where_it_would_be_the_estimate(bi, sql):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="one whole item"):
        bi.execute(sql)


def test_a_chart_over_a_saved_aggregate_is_early(bi):
    saved = (
        "SELECT region, device, count(*) AS n FROM events WHERE auction_id % 11 > 0 GROUP BY 1, 2"
    )
    assert len(bi.execute(f"SELECT region, sum(n) FROM ({saved}) z GROUP BY 1").fetchall()) == 4
    assert "is an estimate" in bi.told[0]


def test_a_column_with_no_target_holds_nothing_up(bi):
    bi.execute("SET foresum.targets = 'most=none'")
    bi.execute(SPEND.format("count(*) AS n, max(auction_id % 999983) AS most"))
    assert "is an estimate" in bi.told[0]
    for name, value in ("targets", "n=-1"), ("bounds", "all"), ("on_limit", "worst"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            bi.execute(f"SET foresum.{name} = '{value}'")


def test_a_value_with_an_open_bound_is_not_shown_bare(bi):
    sql = SPEND.format("count(*) AS n, count(DISTINCT auction_id % 99991) AS ids")
    bi.execute("SET foresum.targets = 'ids=none'")
    assert [ids for _, n, ids in bi.execute(sql) if n] == [None] * 4
    assert "but for the column ids" in bi.told[0]
    bi.execute("SET foresum.bounds = columns")
    assert all(row[2] and row[-1] is None for row in bi.execute(sql))


def test_no_client_takes_a_snapshot_with_no_estimate_for_the_best_answer(shared_cluster, bi):
    """At some of these costs, the money runs out once the state is too large to keep."""
    heavy = "SELECT count(*) FROM (SELECT user_id FROM events GROUP BY 1 HAVING count(*) > 3) z"
    with foresum.connect(shared_cluster.url) as db:
        for cost in (10.0**-power for power in np.arange(3.25, 5.5, 0.25)):
            bi.execute(f"SET foresum.max_cost = {cost:.12f}; SET foresum.on_limit = best")
            with suppress(psycopg.errors.QueryCanceled):
                assert len(bi.execute(heavy).fetchall()) == 1
            with suppress(foresum.JobStopped):
                assert db.query(heavy, max_cost=cost, on_limit="best", reuse=False).num_rows == 1
            words = ["query", heavy, "--max-cost", str(cost), "--on-limit", "best", "--no-reuse"]
            run = CliRunner().invoke(main, [*words, "--format", "csv", "--url", shared_cluster.url])
            assert len(run.stdout.splitlines()) == (0 if run.exit_code else 2)


def test_every_client_can_take_the_best_answer_at_a_limit(shared_cluster, bi):
    options = {"error": 1e-6, "max_cost": 1e-9}
    bi.execute("SET foresum.error = 1e-6; SET foresum.max_cost = 1e-9")
    with pytest.raises(psycopg.errors.QueryCanceled, match="max_cost"):
        bi.execute(PLAIN)
    bi.execute("SET foresum.on_limit = best")
    assert len(bi.execute(PLAIN).fetchall()) == 4 and "not ready" in bi.told[0]
    with foresum.connect(shared_cluster.url) as db, dbapi.connect(shared_cluster.url) as connection:
        with pytest.raises(foresum.JobStopped):
            db.query(PLAIN, **options)
        with pytest.warns(UserWarning, match="best estimate"):
            assert not db.query(PLAIN, on_limit="best", **options).ready
        with pytest.warns(UserWarning, match="best estimate"):
            assert connection.cursor(on_limit="best", **options).execute(PLAIN).rowcount == 4
    words = ["query", PLAIN, "--error", "1e-6", "--max-cost", "1e-9", "--url", shared_cluster.url]
    codes = [CliRunner().invoke(main, words + x).exit_code for x in ([], ["--on-limit", "best"])]
    assert codes == [1, 0]


def test_a_snapshot_plots_itself_and_is_arrow(shared_cluster):
    class Sql(str):
        pass

    by_day = "SELECT ts::date AS day, region, count(*) AS n FROM events GROUP BY ALL"
    with foresum.connect(shared_cluster.url) as db:
        bars, lines = db.query(Sql(PLAIN), error=0.3), db.query(by_day, error=0.9)
    assert pa.table(bars) == bars.to_arrow() and polars.DataFrame(bars).height == 4
    (axes,) = bars.plot().axes
    assert [bar.get_width() for bar in axes.patches] == list(map(float, bars.values[1].to_pylist()))
    ends = [tuple(segment[:, 0]) for segment in axes.collections[0].get_segments()]
    bounds = (map(float, side[0].to_pylist()) for side in (bars.low, bars.high))
    assert ends == list(zip(*bounds, strict=True))
    assert len(lines.plot().axes[0].get_legend().texts) == 4
