"""The page carries out each kind of statement once, and says what became of it."""

import psycopg

from tests.waiting import eventually
from tests.web.stand_in import REQUEST, RUNNING, snapshot

LOSE_REPLIES = """
const send = fetch;
window.fetch = async (path, options) => {
  const reply = await send(path, options);
  if (options.method !== "PUT") return reply;
  window.hasLanded = true;
  return new Promise(() => {});
};"""


def test_each_statement_takes_effect_once_though_the_page_is_reloaded(page, shared_cluster, db):
    for sql, words in [
        ("CREATE TABLE page_old AS SELECT 1 AS n", "It has taken effect."),
        ("ALTER TABLE page_old RENAME TO page_rows", "It has taken effect."),
        ("/* once */ INSERT INTO page_rows SELECT n + 1 FROM page_rows", "1 row inserted."),
        ("DELETE FROM page_rows WHERE n > 0", "2 rows deleted."),
        ("TRUNCATE page_rows", "0 rows deleted."),
        ("DROP TABLE page_rows", "It has taken effect."),
    ]:
        page.get(shared_cluster.url)
        page.execute_script(LOSE_REPLIES)
        page.run(sql)
        page.until(lambda: page.execute_script("return window.hasLanded"))
        page.refresh()
        page.run(sql)
        page.expect("#meaning", words)
        assert page.texts("#grade") == ["Done"]
        assert sum(job.request.sql == sql for job in db.jobs()) == 1


def test_a_write_that_was_only_ready_is_not_done_and_none_is_to_be_run_again(page, coordinator):
    request = REQUEST | {"sql": "CREATE TABLE t AS SELECT key, sum(x) FROM t GROUP BY 1"}
    progress = RUNNING | {"state": "cancelled", "version": 1}
    job = coordinator.replies["/v1/jobs/j"]
    job |= {
        "request": request,
        "progress": progress,
        "changed": ["t"],
        "snapshot": snapshot(1, 0.01),
    }
    page.get(coordinator.url)
    page.expect("#rows td", "a")
    assert page.texts("#grade") == ["Not done"] and page.texts("#behind") in ([], [""])


def test_a_write_that_was_rolled_back_is_not_called_done(page, shared_cluster, db):
    with psycopg.connect(shared_cluster.postgres_url, user="ann") as pg:
        pg.execute("CREATE TABLE page_undone AS SELECT 1 AS n")
        pg.rollback()
    (job,) = (job for job in db.jobs() if "page_undone" in job.request.sql)
    page.get(f"{shared_cluster.url}/#{job.id}")
    page.expect("#meaning", "only if its Postgres transaction commits")
    assert page.texts("#grade") == ["Staged"]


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
