"""The page sends a statement with its revision, so it can write a name that was written before."""

from tests.waiting import eventually


def test_the_page_drops_a_view(page, shared_cluster, db):
    db.submit("CREATE VIEW page_view AS SELECT 1").result()
    page.get(shared_cluster.url)
    page.run("DROP VIEW page_view")
    eventually(lambda: "page_view" not in [table.name for table in db.tables()])
