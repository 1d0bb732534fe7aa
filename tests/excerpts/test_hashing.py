"""Ids get keys of their own, whatever their pattern."""

import pytest
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.synopses.excerpt import KEY, KEYS, Hashing, KeySample
from foresum.synopses.excerpts.keys import hash_check, keyed_sql

TEXT = "printf('shop%04d-cus%04d', n // 400, n % 400)"


@pytest.mark.parametrize(
    "id",
    [
        TEXT,
        f"{TEXT}::BLOB",
        "printf('%016x%016x', n // 400, n % 400)::UUID",
        "(n // 400)::HUGEINT * 18446744073709551616 + n % 400",
        "n << 32",
    ],
)
def test_ids_with_a_pattern_do_not_share_keys(id):
    engine, ids = Engine(), f"(SELECT {id} AS id FROM range(160000) r(n))"
    keyed = keyed_sql(engine, Hashing("id", 1, hash_check(engine)), ids, KEYS)
    assert engine.query(f'SELECT count(DISTINCT "{KEY}") FROM {keyed}')[0][0].as_py() == 160_000


def test_a_sample_that_was_drawn_with_another_hash_is_not_used(site):
    def first_bounds(synopsis):
        job = site.job("SELECT count(DISTINCT user_id) FROM t")
        return job.look(job.estimator(synopsis, 1), job.run([0])).answer.cells["hi0"][0].as_py()

    views = {
        name: replace(view, hashing=replace(view.hashing, check=1))
        for name, view in site.synopsis.views.items()
        if isinstance(view, KeySample)
    }
    assert first_bounds(site.synopsis) is not None
    assert first_bounds(replace(site.synopsis, views=views)) is None
