"""A list of columns reads no rows, tells nothing of an earlier table, and holds nobody up."""

import asyncio

import pyarrow as pa
import pytest

from foresum.coordinator.catalog.uploads import errands
from foresum.executors.errands import Errands
from foresum.sql.syntax.intake import sql_types


@pytest.fixture
def pair(secured):
    """On one coordinator, so that they share what it remembers."""
    return [secured.connect(secured.token(user), secured.urls[0]) for user in ("ann", "eve")]


def listed(db, view):
    sql = "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = ?"
    return dict(zip(*db.submit(sql, params=[view]).result().to_pydict().values(), strict=True))


def test_a_pivots_values_are_not_listed(pair, name):
    ann, eve = pair
    ann.upload(name, {"kind": ["secret"]})
    ann.submit(f"CREATE VIEW {name}_v AS PIVOT {name} ON kind").result()
    ann.submit(f"CREATE VIEW {name}_w AS FROM {name}_v").result()
    ann.submit(f"CREATE VIEW {name}_in AS PIVOT {name} ON kind IN ('a')").result()
    assert listed(ann, f"{name}_v") == listed(ann, f"{name}_w") == {}
    ann.upload(name, {"kind": ["open"]}, replace=True, private=False)
    assert listed(eve, f"{name}_v") == listed(eve, f"{name}_w") == {}
    assert listed(eve, f"{name}_in") == {"a": "BIGINT"}
    assert eve.submit(f"FROM {name}_w").result().to_pydict() == {"open": [1]}


def test_a_views_types_are_of_the_table_as_it_is(pair, name):
    ann, eve = pair
    ann.upload(name, pa.table({"kind": [{"secret": 1}]}))
    ann.submit(f"CREATE VIEW {name}_v AS SELECT kind FROM {name}").result()
    assert "secret" in listed(ann, f"{name}_v")["kind"]
    ann.upload(name, pa.table({"kind": [{"x": 1}]}), replace=True, private=False)
    assert listed(eve, f"{name}_v") == {"kind": "STRUCT(x BIGINT)"}

    ann.upload(name, {"other": [1]}, replace=True, private=False)
    assert "secret" in listed(ann, f"{name}_v")["kind"]
    assert listed(eve, f"{name}_v") == {}


def test_a_wide_schema_is_described_in_parts_and_off_the_loop(monkeypatch):
    schema = pa.schema((f"c{n}", [pa.float64(), pa.string()][n % 2]) for n in range(1000))

    def describe(part):
        assert len(part) <= 256
        with pytest.raises(RuntimeError):
            asyncio.get_running_loop()
        return sql_types(part)

    monkeypatch.setattr(errands, "sql_types", describe)
    types = asyncio.run(Errands().run("", errands.types_of, schema.serialize()))
    assert list(types.items()) == list(sql_types(schema).items())


def test_a_columns_name_is_not_taken_for_a_pivot_with_no_list(pair, name):
    ann, _ = pair
    ann.submit(f"CREATE VIEW {name} AS SELECT 1 AS pivot_year, true AS is_unlisted").result()
    assert listed(ann, name) == {"pivot_year": "INTEGER", "is_unlisted": "BOOLEAN"}


@pytest.mark.parametrize(
    ("query", "names"),
    [
        ("PIVOT {} ON kind IN anything USING sum(n)", []),
        ("PIVOT_WIDER (FROM {}) ON kind IN kinds USING sum(n)", []),
        ('FROM {} PIVOT (sum(n) FOR kind IN "(")', []),
        ("FROM {} PIVOT (sum(n) FOR kind IN ('a')) WHERE position('a' IN 'b') = 0", ["a"]),
    ],
)
def test_a_name_in_place_of_a_pivots_list_is_no_list(pair, name, query, names):
    ann, _ = pair
    ann.upload(name, {"kind": ["secret"], "n": [1]})
    ann.submit(f"CREATE VIEW {name}_v AS {query.format(name)}").result()
    assert list(listed(ann, f"{name}_v")) == names
