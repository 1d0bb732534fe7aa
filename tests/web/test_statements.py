"""The page sends a statement with its revision, so it can write a name that was written before."""

from tests.waiting import eventually


def test_the_page_drops_a_view(page, shared_cluster, db):
    db.submit("CREATE VIEW page_view AS SELECT 1").result()
    page.get(shared_cluster.url)
    page.run("DROP VIEW page_view")
    eventually(lambda: "page_view" not in [table.name for table in db.tables()])


def test_a_plan_is_called_a_prediction_and_keeps_its_lines(page, shared_cluster):
    page.get(shared_cluster.url)
    page.run("EXPLAIN SELECT count(*) FROM events a JOIN events b USING (user_id)")
    page.expect("#meaning", "predictions")
    assert "\\u000a" not in "".join(page.texts("td"))


def test_a_small_decimal_has_plain_digits(page, shared_cluster):
    page.get(shared_cluster.url)
    page.run("SELECT 0::DECIMAL(38, 9) AS a, (-0.000000012)::DECIMAL(38, 9) AS b")
    page.until(lambda: page.texts("#rows td") == ["0.000000000", "-0.000000012"])
