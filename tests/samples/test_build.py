"""Samples are what their recipe says, fit the budget, and follow the table as it changes."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from foresum.synopses import local
from foresum.synopses.kinds import merged_pack
from foresum.synopses.samples import Sizes
from foresum.synopses.samples.packfile import rows_of
from tests.samples.lab import SALES, SMALL, assert_whole, down_to


def test_weights_are_the_recipes_rounded_up(lab):
    lab.fill(4)
    synopsis = lab.build()
    scales, rare = synopsis.recipe.scales, synopsis.recipe.boosts["kind"]["rare"]
    rows = lab.over_packs(synopsis.packs, "SELECT price, refunded, kind, _weight FROM s")
    for price, refunded, kind, weight in rows:
        least = max(
            1, price / scales["price"], refunded / scales["refunded"], rare * (kind == "rare")
        )
        assert least <= weight <= least * 1.125


def test_estimates_are_unbiased_with_the_stated_variance_and_independent_of_the_ranking(lab):
    lab.fill(2)
    ((truth,),) = lab.over_table("SELECT sum(price) FROM s")
    errors, synopsis = [], None
    for seed in range(60):
        synopsis = lab.build(seed, previous=synopsis)
        for sample, rates in synopsis.recipe.rates.items():
            ((total, variance),) = lab.over_packs(
                down_to(synopsis, sample, 0),
                f"""SELECT sum(price / p), sum((1 - p) * (price / p) ** 2)
                FROM (SELECT price, least(1, {rates[0]} * _weight) AS p FROM s)""",
            )
            errors.append((total - truth) / variance**0.5)
    assert abs(np.mean(errors)) < 0.3
    assert 0.8 < np.std(errors) < 1.2
    assert abs(np.corrcoef(errors[::2], errors[1::2])[0, 1]) < 0.4


def test_layers_nest_and_hold_every_certain_row(lab):
    lab.fill(12)
    synopsis = lab.build()
    assert_whole(synopsis, list(range(12)))
    rows = [
        sum(p.rows for p in down_to(synopsis, depth=d))
        for d in range(len(synopsis.recipe.rates["estimate"]))
    ]
    assert len(rows) == 3
    assert 350 < rows[0] < 650
    assert max(pack.rows for pack in synopsis.packs) < 1.5 * SMALL.pack_rows
    members = lab.members(down_to(synopsis))
    assert len(set(members)) == len(members) == rows[-1]
    certain = synopsis.recipe.scales["price"] / synopsis.recipe.rates["estimate"][-1]
    assert {n for (n,) in lab.over_table(f"SELECT n FROM s WHERE price >= {certain}")} < set(
        members
    )


def test_a_seed_always_draws_the_same_rows(lab):
    lab.fill(2)
    assert lab.members(down_to(lab.build(1), "rank", 0))[:6] == [66, 67, 74, 156, 339, 379]
    assert lab.build(1).packs == lab.build(1).packs != lab.build(2).packs


@pytest.mark.parametrize("to", ["parquet", "csv", "csv.gz", "jsonl"])
def test_packs_fill_the_budget_and_never_pass_it(lab, to):
    table = lab.fill(4, rows=40_000, to=to)
    synopsis = lab.build(sizes=Sizes())
    on_disk = sum(path.stat().st_size for path in lab.packs.iterdir())
    assert on_disk == sum(pack.size for pack in synopsis.packs)
    size = sum(chunk.size for chunk in table.chunks)
    excerpts = sum(pack.size for pack in synopsis.packs if pack.part in synopsis.views)
    assert 0.014 < (on_disk - excerpts) / size <= 0.02
    assert excerpts / size <= 0.015


def test_the_budget_holds_when_a_few_rows_are_huge(lab):
    huge = "list_reduce([md5(n || ' ' || i) FOR i IN range(300)], lambda a, b: a || b)"
    table = lab.fill(2, f"hash(n) AS n, if(n % 200 = 0, {huge}, '') AS body")
    synopsis = None
    for seed in range(12):
        synopsis = lab.build(seed, Sizes(budget=0.15, least_rows=100), synopsis)
        assert sum(p.size for p in synopsis.packs) <= 0.15 * sum(c.size for c in table.chunks)


@pytest.mark.parametrize("rows", [0, 1, 2000])
def test_a_tiny_table_gets_summaries_only(lab, rows):
    lab.fill(2, rows=rows)
    synopsis = lab.build(sizes=Sizes())
    assert (synopsis.recipe, synopsis.packs, list(lab.packs.iterdir())) == (None, [], [])
    assert synopsis.summaries["rows"].to_pylist() == [rows, rows]


def test_rare_nan_and_infinity_are_always_kept(lab):
    lab.fill(6, "n, CASE n WHEN 5 THEN 'nan' WHEN 9 THEN '-inf' ELSE 1e4 / (n + 1) END AS x")
    assert {5, 9} <= set(lab.members(down_to(lab.build(), depth=0)))


def test_every_type_comes_back_as_it_was(lab):
    lab.fill(
        2,
        """n, {'a': n, 'b': [n::VARCHAR, NULL]} AS nested, n / 7 AS "nested.a",
        map {'k': n} AS pairs,
        (n / 7)::DECIMAL(30, 5) AS wide, (n / 7)::DECIMAL(7, 1) AS narrow, (n / 7)::FLOAT AS single,
        to_timestamp(n) AS zoned, make_timestamp_ns(n) AS fine, DATE '2020-01-01' + n::INT AS day,
        TIME '00:00' + to_seconds(n) AS clock, to_days(n::INT) AS span, [to_days(n::INT)] AS spans,
        md5(n::VARCHAR)::UUID AS uuid, unhex(md5(n::VARCHAR)) AS raw, to_json([n]) AS json,
        hash(n) AS unsigned, (n % 100)::UTINYINT AS tiny, if(n % 2 = 0, '', NULL) AS blank,
        'infinity'::TIMESTAMP AS never, '01:00:00+00'::TIMETZ AS zoned_clock""",
    )
    packs = down_to(lab.build())
    own = "COLUMNS(lambda name: name != '_weight')"
    texts = f"SELECT {own}::VARCHAR, typeof({own}) FROM s"
    sampled = lab.over_packs(packs, texts)
    assert len(sampled) > 400
    assert set(sampled) < set(lab.over_table(texts))


@pytest.fixture
def reads(monkeypatch):
    """The ids of the chunks that are summarised or drawn."""
    seen = set()

    def spy(real):
        def read(engine, source, layout, chunk, *rest):
            seen.add(chunk.id)
            return real(engine, source, layout, chunk, *rest)

        return read

    for name in ("draw_chunk", "read_chunk"):
        monkeypatch.setattr(local, name, spy(getattr(local, name)))
    return seen


def test_a_refresh_reads_only_new_chunks_and_purges_departed_ones(lab, reads):
    lab.fill(10)
    before = lab.build()
    stayers = [n for n in lab.members(down_to(before)) if n >= 5000]
    reads.clear()
    (lab.data / "000.parquet").unlink()
    lab.write(10)
    after = lab.build(previous=before)
    assert (reads, after.recipe) == ({10}, before.recipe)
    assert_whole(after, list(range(1, 11)))
    members = lab.members(down_to(after))
    assert members[: len(stayers)] == stayers
    assert members[len(stayers)] >= 50_000
    assert after.summaries["max4"].to_pylist() == list(range(9999, 55_000, 5000))


def test_many_refreshes_leave_few_packs(lab):
    lab.fill(8)
    sizes = replace(SMALL, pack_rows=100_000)
    synopsis = first = lab.build(sizes=sizes)
    for number in range(8, 14):
        lab.write(number)
        synopsis = lab.build(sizes=sizes, previous=synopsis)
    layers = {(pack.part, pack.layer) for pack in first.packs}
    assert synopsis.recipe == first.recipe and len(synopsis.packs) <= len(first.packs) + len(layers)
    assert_whole(synopsis, list(range(14)))


def test_nothing_is_read_when_nothing_has_changed(lab, reads):
    lab.fill(10)
    before = lab.build()
    reads.clear()
    assert lab.build(previous=before) == before
    assert not reads


def test_a_lost_pack_is_rebuilt_as_it_was_from_its_own_chunks(lab, reads):
    lab.fill(10)
    before = lab.build()
    lost = down_to(before)[-1]
    data = bytes(lab.store.fetch_bytes(lost.id))
    lab.store.remove(lost.id)
    reads.clear()
    assert lab.build(previous=before).packs == before.packs
    assert reads == set(lost.chunks)
    assert lab.store.fetch_bytes(lost.id) == data


def test_new_chunks_that_would_break_the_budget_bring_a_new_recipe(lab):
    lab.fill(4)
    before = lab.build()
    lab.write(4, SALES.replace("1e4", "1e9"))
    after = lab.build(previous=before)
    assert after.recipe.scales["price"] > 1000 * before.recipe.scales["price"]
    assert sum(p.size for p in after.packs) <= SMALL.budget * sum(c.size for c in lab.table.chunks)


@pytest.mark.parametrize(
    ("then", "now"),
    [
        (SALES.replace("1e4", "0"), SALES),
        (SALES.replace("1e4", "1e6"), SALES),
        (SALES, SALES.replace("'rare'", "'new'")),
    ],
    ids=["a new measure", "a smaller measure", "a new rare value"],
)
def test_weights_follow_a_sliding_window_and_seldom_read_it_all(lab, then, now):
    lab.fill(10, then)
    recipes = [(synopsis := lab.build()).recipe]
    for number in range(10):
        (lab.data / f"{number:03}.parquet").unlink()
        lab.write(10 + number, now)
        synopsis = lab.build(previous=synopsis)
        recipes.append(synopsis.recipe)
    slid, fresh = recipes[-1], lab.build().recipe
    assert slid.scales["price"] <= 2 * fresh.scales["price"]
    assert all(2 * slid.boosts["kind"][kind] >= w for kind, w in fresh.boosts["kind"].items())
    assert sum(a != b for a, b in pairwise(recipes)) <= 5


def test_one_stray_value_does_not_bring_a_new_recipe(lab):
    lab.fill(10)
    before = lab.build()
    lab.write(10, SALES.replace("'usual'", "if(n = 50000, 'typo', 'usual')"))
    assert lab.build(previous=before).recipe == before.recipe


def test_the_rate_is_capped_so_that_the_heaviest_chunks_draw_fits_in_memory(lab):
    lab.fill(8)
    lab.write(8, SALES.replace("1e4", "1e6"))
    synopsis = lab.build(sizes=replace(SMALL, draw_bytes=100_000))
    ((most,),) = lab.over_packs(synopsis.packs, "SELECT count(*) FROM s WHERE _chunk = 8")
    assert 400 < most < 100_000 / 72


def test_a_table_added_again_after_its_folder_was_renamed_gets_no_old_rows(lab):
    """Renaming a folder changes its files' partition values, but not their bytes or stamps."""
    (lab.data / "day=1").mkdir()
    lab.write(0).rename(lab.data / "day=1/0.parquet")
    assert lab.over_packs(lab.build().packs, "SELECT DISTINCT day FROM s") == [(1,)]
    (lab.data / "day=1").rename(lab.data / "day=2")
    lab.table = None
    assert lab.over_packs(lab.build().packs, "SELECT DISTINCT day FROM s") == [(2,)]


@pytest.mark.parametrize("now", ["n % 5 AS k, n, n / 7 AS v", "n, n / 7 AS v"])
def test_packs_are_merged_after_columns_have_moved_or_gone(lab, now):
    first = lab.write(0, "n, n % 5 AS k, n / 7 AS v")
    lab.write(1, now)
    old = lab.build().packs[-1]
    parts = {old: lab.store.fetch_bytes(old.id)}
    first.unlink()
    lab.write(2, now)
    new = lab.build().packs[-1]
    parts[new] = lab.store.fetch_bytes(new.id)
    order = replace(new, chunks=old.chunks | new.chunks)
    _, data = merged_pack(lab.engine, lab.table.layout, None, order, parts)
    rows = rows_of(data, order.chunks).to_pylist()
    assert len(rows) == old.rows + new.rows
    assert all(row["v"] == row["n"] / 7 for row in rows)
