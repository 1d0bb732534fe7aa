"""An early answer that was chosen from only some of the groups claims nothing of the others."""

import pytest

from foresum.estimate import question

GROUPS = "FROM sales GROUP BY item"
CUTS = [
    "ORDER BY min(price), item LIMIT 5",
    "ORDER BY max(price), item LIMIT 5",
    "ORDER BY max(price), item LIMIT 5 OFFSET 2",
    "HAVING max(price) > 0 ORDER BY max(price), item LIMIT 5",
    "ORDER BY item LIMIT 5",
    "ORDER BY item OFFSET 5",
]


@pytest.fixture
def crowded(shop, monkeypatch):
    """A query's answer once all its chunks are counted, with too many groups to estimate."""
    monkeypatch.setattr(question, "MOST_SCANNED", 1000)
    monkeypatch.setattr(question, "LARGEST_FEW", 100)

    def look(sql):
        job = shop.job(sql)
        return job.look(job.estimator(shop.synopsis, 1), job.run(shop.table.everything)).answer

    return look


@pytest.mark.parametrize("cut", CUTS)
def test_a_group_that_was_left_out_may_take_any_place_in_a_cut(shop, crowded, cut):
    answer = crowded(f"SELECT item, max(price) {GROUPS} {cut}")
    truth = dict(shop.truth(f"SELECT item, max(price) {GROUPS}"))
    assert answer.in_doubt == list(range(len(answer.cells))) != []
    assert all(x["lo1"] == truth[x["v0"]] == x["hi1"] for x in answer.cells.to_pylist())
    assert not answer.ready and answer.unseen is None


@pytest.mark.parametrize("value", ["max(price)", "count(*)", "max(ts)", "min(tag)"])
def test_a_row_without_its_key_holds_for_the_groups_that_were_left_out(crowded, value):
    cells = crowded(f"SELECT {value} {GROUPS} {CUTS[1]}").cells
    assert cells["lo0"].to_pylist() == cells["hi0"].to_pylist() == [None] * 5


def test_groups_that_were_left_out_put_no_doubt_on_a_having(crowded):
    answer = crowded(f"SELECT max(price) {GROUPS} HAVING count(*) > 1000")
    assert len(answer.cells) and not answer.in_doubt
    assert answer.cells["lo0"].to_pylist() == answer.cells["v0"].to_pylist()


@pytest.mark.parametrize("value", ["max(ts)", "min(ts)", "max(tag)", "min(tag)"])
def test_a_time_or_a_text_bounds_no_group_that_may_take_its_place(shop, value):
    job = shop.job(f"SELECT {value} {GROUPS} ORDER BY avg(price) DESC LIMIT 5")
    answer = job.look(job.estimator(shop.synopsis, 1), job.run([0])).answer
    assert answer.in_doubt == list(range(5))
    assert answer.cells["lo0"].to_pylist() == answer.cells["hi0"].to_pylist() == [None] * 5
