"""Finding a job again, running it again, and losing the coordinator."""

import shutil

import pytest
from selenium.webdriver import Keys

import foresum


def listed(page):
    script = "return [...document.querySelectorAll('#jobs a')].map((a) => a.hash.slice(1))"
    return page.execute_script(script)


def test_a_job_is_found_behind_newer_ones(page, shared_cluster, db):
    own = db.submit("SELECT count(*) AS Needle_in_hay FROM events")
    with foresum.connect(shared_cluster.url, "hayley") as other:
        hay = [other.submit("SELECT count(*) AS hay FROM events").id for _ in range(32)][::-1]
        page.get(shared_cluster.url)
        page.until(lambda: listed(page) == hay[:30])
        page.find("#older").click()
        page.until(lambda: listed(page)[:3] == [*hay[30:], own.id])
        newest = other.submit("SELECT count(*) AS hay FROM events").id
    page.find(f'#jobs a[href="#{own.id}"]').click()
    page.expect("#jobs [aria-current=true]", "Needle")
    assert listed(page)[:3] == [*hay[30:], own.id]
    page.find("#newer").click()
    page.until(lambda: listed(page) == [newest, *hay[:29]])
    page.find("#mine").click()
    page.until(lambda: listed(page)[0] == own.id)
    page.find("#mine").click()
    page.find("#search").send_keys("EVENTS needle_")
    page.until(lambda: listed(page) == [own.id])
    page.find("#search").send_keys(" hayley")
    page.until(lambda: listed(page) == [])


def test_an_opened_job_runs_again_with_all_its_options(page, shared_cluster, db):
    job = db.submit(
        'SELECT count(*) * $whole AS "n", max($odd) AS odd FROM events WHERE region <> $text',
        params={"whole": 2.0, "odd": 2**53 + 1, "text": 'a "1" \\'},
        error=0.125,
        confidence=0.9,
        stop_when_ready=True,
        reuse=False,
        seed=2**62 + 1,
        time_zone="Asia/Tokyo",
        targets={"odd": None},
        headline=3,
    )
    page.get(shared_cluster.url)
    page.find("#sql").send_keys("a draft")
    page.find(f'#jobs a[href="#{job.id}"]').click()
    page.expect("#answered", "$whole")
    assert page.find("[name=error]").get_property("value") == "2"
    page.find("#restore").click()

    def run_again():
        before = page.current_url
        page.find("#sql").send_keys(Keys.CONTROL, Keys.ENTER)
        page.until(lambda: page.current_url != before)
        return db.job(page.current_url.partition("#")[2]).request

    assert repr(run_again()) == repr(job.request)
    page.refresh()
    page.find('[aria-label="Drop time_zone"]').click()
    assert repr(run_again()) == repr(job.request).replace("Asia/Tokyo", "UTC")


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the path")
def test_a_page_whose_coordinator_is_lost_leads_to_another(page, ad_log, true_answer):
    sql = "SELECT region, count(*) AS n FROM events GROUP BY 1 ORDER BY 1"
    with foresum.LocalCluster(None, 3, 1, planners=1, gateways=1) as cluster:
        first, second, _, worker = cluster.nodes
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, samples=False, pinned=True)
        worker.kill()
        page.get(cluster.url.partition(",")[0])
        page.expect("#tables", "events")
        page.run(sql)
        page.expect("#cancel", "Cancel")
        page.until(lambda: listed(page))
        page.until(lambda: page.texts("#elsewhere") == [])
        first.kill()
        page.expect("#waiting", "Resuming")
        page.expect("#others", second.name)
        assert first.name not in page.texts("#others a")
        page.find("#others a").click()
        worker.start()
        page.expect("#grade", "Exact")
        assert page.texts(".value") == [f"{n:,}" for n in true_answer(sql)["n"].to_pylist()]
        assert page.find("#sql").get_property("value") == sql


@pytest.mark.parametrize("source", ["events, rate", "rate"])
def test_an_open_answer_says_when_a_joined_table_changes(page, shared_cluster, db, source):
    table = db.upload("rate", {"r": [1]})
    (job := db.submit(f"SELECT sum(r) FROM {source}")).result()
    page.get(f"{shared_cluster.url}/#{job.id}")
    page.expect("#grade", "Exact")
    page.execute_script("addEventListener('cluster', () => (window.heard = true))")
    page.until(lambda: page.execute_script("return window.heard"))
    assert not any(page.texts("#behind"))
    db.upload("rate", {"r": [2]}, replace=True)
    page.expect("#behind", "rate has changed since this answer")
    table.drop()
