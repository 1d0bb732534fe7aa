"""Which rows an early answer shows, and when it may call itself ready."""

import pytest

from foresum.estimate import choice
from foresum.model.codec import ChunkSet

BY_SHOP = "SELECT if(visitor = 'once', 'rare', shop), count(*) AS n FROM sales GROUP BY 1"


def shown(answer, rows=None):
    keys = answer.cells["v0"].to_pylist()
    return keys if rows is None else [keys[row] for row in rows]


@pytest.mark.parametrize(("headline", "wanted"), [(None, "abc"), (1, "a"), ("all", "abcd")])
def test_headline_rows_can_be_chosen(last, headline, wanted):
    answer = last(BY_SHOP, 0.2, headline=headline)[0].answer
    assert answer.ready
    assert shown(answer, answer.headline) == list(wanted)


def test_an_unseen_group_is_bounded(last):
    answer = last(BY_SHOP)[0].answer
    assert "rare" not in shown(answer)
    assert 1 / 192_000 < answer.unseen < 0.05


def test_a_clear_top_three_has_no_doubt(shop, last):
    sql = "SELECT item, count(*) AS n FROM sales GROUP BY item ORDER BY n DESC LIMIT 3"
    answer = last(sql)[0].answer
    assert answer.ready
    assert shown(answer) == ["1", "2", "3"]
    assert (answer.headline, answer.in_doubt, answer.contenders) == ([0, 1, 2], [], None)


def test_deeper_reads_are_kept_to_the_groups_that_can_make_the_limit(shop):
    sql = "SELECT item, count(*) AS n FROM sales GROUP BY item ORDER BY n DESC LIMIT 2"
    job = shop.job(sql, 0.05)
    estimator = job.estimator(shop.synopsis, 1)
    assert job.look(estimator, job.run([])).deepen
    wanted = estimator.wants(ChunkSet())[0].only["k0"].to_pylist()
    assert {"1", "2"} <= set(wanted)
    assert len(wanted) < 10


def test_a_near_tie_is_in_doubt_and_costs_width(shop):
    def look(cut):
        job = shop.job(f"SELECT size, count(*) AS n FROM sales GROUP BY size {cut}")
        return job.look(job.estimator(shop.synopsis, 1), job.run([])).answer

    top, every = look("ORDER BY n DESC LIMIT 1"), look("ORDER BY n DESC")
    assert top.in_doubt == [0]
    assert sorted(shown(top) + top.contenders["v0"].to_pylist()) == ["l", "m", "s"]
    assert top.cells["v1"][0] == every.cells["v1"][0]
    assert top.cells["lo1"][0].as_py() < every.cells["lo1"][0].as_py()


@pytest.mark.parametrize(
    "cut", ["ORDER BY count(*) DESC LIMIT 1", "QUALIFY rank() OVER (ORDER BY count(*) DESC) = 1"]
)
def test_a_doubtful_row_that_hides_its_key_has_bounds_for_its_rivals_too(shop, cut):
    job = shop.job(
        f"SELECT count(*) + 9 * count(*) FILTER (size = 'm') FROM sales GROUP BY size {cut}"
    )
    answer = job.look(job.estimator(shop.synopsis, 1), job.run([])).answer
    (row,) = answer.cells.to_pylist()
    assert answer.in_doubt == [0] and not answer.ready
    assert row["lo0"] is None or row["hi0"] > 9 * row["lo0"]  # one group's is ten times the others'


def test_a_group_at_the_line_of_a_having_is_in_doubt_or_a_contender(last):
    answer = last(f"{BY_SHOP} HAVING n > 57600")[0].answer
    contenders = answer.contenders["v0"].to_pylist() if answer.contenders else []
    assert shown(answer)[0] == "a"
    assert shown(answer, answer.in_doubt) + contenders == ["b"]


def test_the_smallest_group_is_not_named_while_a_smaller_could_be_unseen(shop):
    job = shop.job(f"{BY_SHOP} ORDER BY n LIMIT 1", 0.2)
    for estimate, _ in job.looks(job.estimator(shop.synopsis, 1), step=0.1):
        assert not estimate.answer.ready or shown(estimate.answer) == ["rare"]


def test_the_summaries_can_prove_that_no_group_is_unseen(last):
    sql = "SELECT size, avg(price) AS mean FROM sales GROUP BY size ORDER BY mean LIMIT 2"
    estimate, run = last(sql)
    assert (estimate.answer.ready, estimate.answer.unseen, len(run.chunks)) == (True, 0, 0)


def test_the_latest_day_is_found_however_few_its_rows(shop):
    job = shop.job("SELECT ts::DATE, count(*) FROM sales GROUP BY 1 ORDER BY 1 DESC LIMIT 1")
    first, *_, (ready, run) = job.looks(job.estimator(shop.synopsis, 1))
    assert (first.estimate.answer.ready, first.estimate.answer.in_doubt) == (False, [0])
    assert (ready.answer.ready, ready.answer.in_doubt, list(run.chunks)) == (True, [], [23])
    assert [ready.answer.cells[name][0].as_py() for name in ("lo1", "v1", "hi1")] == [3, 3, 3]


@pytest.mark.parametrize(
    ("key", "cut", "in_doubt"),
    [
        ("ts::DATE", "ORDER BY 1 LIMIT 1", []),
        ("shop", "ORDER BY 1 DESC LIMIT 2 OFFSET 1", []),
        ("shop", "ORDER BY 2 DESC OFFSET 1", []),
        ("size", "ORDER BY 2 DESC OFFSET 1", [0, 1]),
        ("shop", "HAVING count(*) > 57600 ORDER BY 1 DESC LIMIT 1", [0]),
        ("if(visitor = 'once', '', shop)", "ORDER BY 1 LIMIT 2", [0, 1]),
        ("if(visitor = 'once', '', shop)", "LIMIT 2", [0, 1]),
    ],
)
def test_just_the_rows_that_may_leave_are_in_doubt(shop, key, cut, in_doubt):
    job = shop.job(f"SELECT {key}, count(*) FROM sales GROUP BY 1 {cut}")
    assert job.look(job.estimator(shop.synopsis, 1), job.run([])).answer.in_doubt == in_doubt


@pytest.mark.parametrize(
    ("sql", "rows"),
    [
        ("SELECT date_trunc('hour', ts), count(*) FROM sales GROUP BY 1", 25),
        ("SELECT shop, count(*) FROM sales WHERE shop IN ('a', 'b', 'd') GROUP BY 1", 3),
    ],
)
def test_every_row_of_a_series_is_ready_before_most_chunks_are_scanned(last, sql, rows):
    estimate, run = last(sql, 0.15)
    assert (estimate.answer.ready, estimate.answer.headline) == (True, list(range(rows)))
    assert len(run.chunks) < 12


def test_an_early_answer_says_how_many_rows_it_leaves_out(shop, monkeypatch):
    monkeypatch.setattr(choice, "MOST_ROWS", 3)
    job = shop.job(BY_SHOP)
    answer = job.look(job.estimator(shop.synopsis, 1), job.run([])).answer
    assert (shown(answer), answer.omitted) == (["a", "b", "c"], 1)


def test_a_list_of_distinct_values_is_not_ready_early(last):
    assert not last("SELECT DISTINCT shop FROM sales")[0].answer.ready


def test_it_says_what_it_is_waiting_on(shop):
    job = shop.job(BY_SHOP, 0.01)
    answer = job.look(job.estimator(shop.synopsis, 1), job.run([])).answer
    assert answer.waiting_on.startswith("the bounds of n in row 3 are ")
