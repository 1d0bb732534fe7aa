"""A PIVOT of many columns takes each measure once, and then picks its cells."""

from contextlib import suppress

import duckdb
import pytest

from foresum.compiler import pivoting
from foresum.sql.syntax.functions import AGGREGATES
from tests.sql.test_routes import Routes

ROWS = "(SELECT *, nullif(id % 90, 3) AS day, (id % 90)::TEXT AS word, price / 8 AS x FROM bids)"
DAYS = ", ".join(map(str, range(70)))


@pytest.fixture(scope="module")
def routes(tmp_path_factory):
    return Routes(tmp_path_factory.mktemp("bids"), 2000)


@pytest.fixture
def grouped(monkeypatch):
    """It gains an item whenever the cells of an aggregation are grouped."""
    made, adding = [], pivoting.adding
    monkeypatch.setattr(pivoting, "adding", lambda *args: made.append(1) or adding(*args))
    return made


@pytest.mark.parametrize("route", ["whole", "fragments"])
@pytest.mark.parametrize(
    "rest",
    [
        f"first(tier ORDER BY id), last(tier ORDER BY id) FOR day IN ({DAYS}) GROUP BY buyer",
        f"list(tier ORDER BY id), string_agg(id ORDER BY id) FOR day IN ({DAYS}) GROUP BY tier",
        f"count(DISTINCT tier), count(*), avg(x) FOR day IN (NULL, {DAYS}, 999) GROUP BY buyer",
        f"median(x), arg_max(tier, price), sum(x) FOR word IN ({DAYS}) GROUP BY buyer, slot",
        "sum(x), count(DISTINCT id) FOR slot IN (0, 1, 2, 3, 4, 9) "
        "tier IN (NULL, 1, 2, 3, 7, 8) GROUP BY buyer",
    ],
)
def test_its_cells_are_duckdbs(routes, grouped, route, rest):
    routes.check(route, f"FROM {ROWS} PIVOT ({rest})")
    assert grouped


@pytest.mark.parametrize("route", ["whole", "fragments"])
@pytest.mark.parametrize("rows", [ROWS, f"(FROM {ROWS} WHERE id < price - price)"])
def test_other_filters_are_kept_and_rows_of_no_cell_raise_no_error(routes, route, rows):
    number = "if(day < 70, '1.5', 'bad')::DOUBLE"
    cells = (
        f"sum({number}) FILTER (day = {n} AND slot > 2), count(DISTINCT tier) FILTER (day = {n})"
        for n in range(70)
    )
    ours = f"SELECT {', '.join(cells)} FROM {rows}"
    found = getattr(routes, route).answer(ours)
    (truth,) = routes.duck.sql(ours.replace("'bad'", "'0'")).fetchall()
    assert tuple(column[0].as_py() for column in found.columns) == truth


def test_floats_of_a_padded_join_are_grouped_in_its_stages(routes, grouped):
    rows = f"(SELECT note, day, x FROM notes LEFT JOIN {ROWS} USING (buyer))"
    routes.check("usual", f"FROM {rows} PIVOT (sum(x), avg(x) FOR day IN ({DAYS}) GROUP BY note)")
    assert grouped


def test_a_scan_groups_the_cells_of_very_many_medians_and_distinct_counts(routes, grouped):
    measures = "median(x), count(DISTINCT tier), sum(x)"
    routes.check("usual", f"FROM {ROWS} PIVOT ({measures} FOR day IN (NULL, {DAYS}) GROUP BY slot)")
    assert grouped


@pytest.mark.parametrize(
    "measure", ["list(tier ORDER BY id)", "string_agg(id ORDER BY id)", "entropy(tier)"]
)
def test_and_those_of_fewer_lists(routes, grouped, measure):
    days = ", ".join(map(str, range(40)))
    routes.check("usual", f"FROM {ROWS} PIVOT ({measure} FOR day IN ({days}) GROUP BY slot)")
    assert grouped


@pytest.mark.parametrize("route", ["whole", "fragments"])
def test_so_are_those_of_rarer_measures(routes, grouped, route):
    measures = "entropy(tier), covar_pop(x, id), regr_count(tier, x), corr(id, price), bit_or(id)"
    rows = f"(SELECT *, id < 0 AS one FROM {ROWS})"
    routes.check(route, f"FROM {rows} PIVOT ({measures} FOR day IN ({DAYS}, 99) GROUP BY one)")
    assert grouped


def test_a_scan_groups_the_cells_of_very_many_entropies(routes, grouped):
    days = ", ".join(map(str, range(130)))
    routes.check("usual", f"FROM {ROWS} PIVOT (entropy(tier) FOR day IN ({days}) GROUP BY slot)")
    assert grouped


@pytest.mark.parametrize("name", sorted(AGGREGATES))
def test_each_aggregates_value_for_no_rows_is_known(routes, name):
    rows = "FROM (SELECT id AS x, id > 0 AS b FROM bids) WHERE x < 0"
    for args in ("x", "b", "", "x, 1", "x, 0, 9"):
        with suppress(duckdb.BinderException, duckdb.InvalidInputException):
            assert routes.duck.sql(f"SELECT {name}({args}) {rows}").fetchall()[0] == (
                0 if name in pivoting._ZERO_OF_NO_ROWS else None,
            )
            return
    pytest.fail("no arguments suit it")


def test_a_scan_groups_the_cells_of_very_many_measures_of_pairs(routes, grouped):
    measures = "corr(id, price), covar_pop(x, id), regr_count(tier, x)"
    rows, days = f"(SELECT *, id < 0 AS one FROM {ROWS})", ", ".join(map(str, range(50, 95)))
    routes.check("usual", f"FROM {rows} PIVOT ({measures} FOR day IN ({days}) GROUP BY one)")
    assert grouped
