"""A pack's repeated texts are tried once each, and its moments are those of all its rows."""

import random

import pyarrow as pa
import pytest

from foresum.estimate import screening
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.messages.tasks import PointerRead, Read

TESTS = [
    "{} LIKE '%1%'",
    "{} NOT ILIKE 'A%'",
    "regexp_matches({}, '^[a-cm2]')",
    "upper({}) IN ('A', 'S', '1')",
    "nullif({}, 'a') < 'c'",
    "coalesce(nullif({}, 'm'), 'x') = 'x'",
    "length({}) = 1",
    "TRY_CAST({} AS INTEGER) % 2 = 0",
    "{} || size <> 'as'",
    "price % 3 = 0",
]


def moments(shop, where):
    job = shop.job(f"SELECT shop, sum(price) FROM sales WHERE {where} GROUP BY 1")
    packs, rate = shop.synopsis.packs_of("estimate"), shop.synopsis.recipe.rates["estimate"][-1]
    only = pa.table({"k0": ["a"], "_pull0": [1e-3], "_cap": [99.0]})
    tasks = (
        Read(packs, rate, ChunkSet([3])),
        PointerRead(packs, rate, ChunkSet(), only=only, seed=1),
    )
    tables = map(job.moments, tasks)
    return [own.sort_by([(name, "ascending") for name in own.column_names[:2]]) for own in tables]


def test_random_filters_give_the_same_bits(shop, monkeypatch):
    chance, may_pass, dropped = random.Random(0), screening._may_pass, []

    def watched(*args):
        dropped.append(not all((flags := may_pass(*args)).to_pylist()))
        return flags

    monkeypatch.setattr(screening, "_may_pass", watched)
    for _ in range(25):
        a, b, c = (
            t.format(chance.choice(["shop", "size", "item"])) for t in chance.sample(TESTS, 3)
        )
        where = chance.choice([a, f"{a} AND {b}", f"({a} OR {b}) AND NOT ({c})"])
        monkeypatch.setattr(screening, "LEAST_REPEATS", 1)
        screened = moments(shop, where)
        monkeypatch.setattr(screening, "LEAST_REPEATS", 10**9)
        assert screened == moments(shop, where), where
    assert sum(dropped) > 25


def test_a_text_that_the_filter_fails_on_matters_only_if_its_row_is_reached(shop):
    assert len(
        moments(shop, "CASE WHEN shop = 'z' THEN shop::INT > 0 ELSE upper(shop) = 'A' END")[0]
    )
    with pytest.raises(QueryError, match="convert"):
        moments(shop, "abs(shop::INT) > 0")
