"""The system tables on the page."""

import pyarrow as pa

import foresum
from tests.e2e.test_sharing import RUNAWAY

LONG = ", ".join(["count(*)"] * 20 + ["region"] + ["count(*)"] * 20)
MARKUP = "<img src=x onerror=alert(1)>"


def test_the_dialog_shows_tables_synopses_and_workers_and_keeps_current(page, shared_cluster, db):
    page.get(shared_cluster.url)
    page.find("#open-system").click()
    page.expect("#system-workers td", "worker-1")
    page.expect("#system-synopses td", "100%")
    assert "hit rate" in page.texts("#system-synopses th")
    page.expect("#system-tables td", "fresh")
    table = db.upload(MARKUP, pa.table({"n": [1]}))
    try:
        page.expect("#system-tables td", MARKUP)
    finally:
        table.drop()


def test_it_shows_a_groups_queue_and_budget_and_a_jobs_place(page, shared_cluster, db):
    db.set_group("paged", users=["pat"], running_jobs=1, daily_cost=1500)
    with foresum.connect(shared_cluster.url, "pat") as pat:
        jobs = [pat.submit(RUNAWAY, reuse=False) for _ in range(2)]
        try:
            page.get(f"{shared_cluster.url}/#{jobs[1].id}")
            page.expect("#grade", "In line")
            page.expect("#waiting", "number 1 in line")
            page.find("#running").click()
            page.until(lambda: page.texts("#jobs b")[:1] == ["in line"])
            page.until(lambda: len(page.texts("#jobs b")) == 2)
            page.find("#open-system").click()
            page.expect("#system-groups td", "1,500 credits")
        finally:
            for job in reversed(jobs):
                job.cancel()
            db.drop_group("paged")


def test_duckdbs_own_mistakes_are_underlined_too(page, shared_cluster):
    page.get(shared_cluster.url)
    for sql, fault in (
        ("SELECT e.contry FROM events e", "e"),
        (f"SELECT {LONG} FROM events", "region"),
    ):
        page.run(sql)
        page.until(lambda: page.texts(".fault") == [fault])  # noqa: B023
