"""The page while a job runs, on a stand-in coordinator."""

import duckdb
import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

from tests.web.stand_in import BREAK, REQUEST, RUNNING, snapshot, story


def reach(page):
    """How far the first error bar goes towards the left edge. The target is at one third."""
    gauge, script = page.find(".gauge"), "return getComputedStyle(arguments[0], '::before').left"
    left = float(page.execute_script(script, gauge).removesuffix("px"))
    return 1 - 2 * left / gauge.size["width"]


def test_an_answer_from_a_stale_table_says_so(page, coordinator):
    page.get(coordinator.url)
    coordinator.events.put(snapshot(1, 0.01, stale=["t may differ from its files: <b>a</b>"]))
    page.expect("#grade", "Ready")
    assert page.texts("#stale") == ["t may differ from its files: <b>a</b>"]


def table(**changes):
    facts = {"source": "/t", "chunks": 1, "rows": 1, "samples": "none", "warnings": []}
    return {"name": "t", "version": "v1", "stale": "", "problem": "", **facts, **changes}


def test_an_open_answer_is_told_what_becomes_of_its_table(page, coordinator):
    other = table(name="other", version="v9", stale="it is of no concern")
    coordinator.replies["/v1/tables"] = [table(), other]
    page.get(coordinator.url)
    coordinator.events.put(snapshot(1, 0.01, table_version="v1", reused=True, checked=1e9))
    page.expect("#facts", "reused from an earlier job · files checked at")
    assert not any(page.texts("#stale, #behind"))
    coordinator.replies["/v1/tables"] = [table(stale="<b>a</b> has changed"), other]
    page.until(
        lambda: page.texts("#stale") == ["t may differ from its files: <b>a</b> has changed"]
    )
    coordinator.replies["/v1/tables"] = [table(version="v2"), other]
    page.expect("#behind", "has changed since this answer")
    assert not any(page.texts("#stale"))


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_deleted_job_no_longer_looks_alive(page, coordinator, has_ended):
    page.get(coordinator.url)
    coordinator.events.put(snapshot(1, 0.5))
    page.expect("#map-legend", "running 1")
    if has_ended:
        coordinator.events.put(RUNNING | {"state": "cancelled"})
        page.expect("#waiting", "cancelled")
    coordinator.is_deleted = True
    coordinator.events.put(BREAK)
    page.until(lambda: page.texts("#waiting") == ["The job has been deleted."])
    assert page.texts("#cancel, #tools, #map-legend li") == []


@pytest.mark.parametrize(("button", "place"), [("#cancel", "#trouble"), ("#run", "#mistake")])
def test_the_error_of_an_outage_goes_when_it_ends(page, coordinator, button, place):
    page.get(coordinator.url)
    page.expect("#grade", "Starting")
    coordinator.problem = "there is no majority"
    page.find(button).click()
    page.expect(place, "there is no majority")
    coordinator.problem = ""
    page.until(lambda: not any(page.texts(place)))


def test_a_column_is_inserted_as_a_name_and_its_list_stays_open(page, coordinator):
    words = duckdb.sql("FROM duckdb_keywords() WHERE keyword_category <> 'unreserved'").fetchall()
    names = ["plain", *sorted({word for word, *_ in words})]
    coordinator.replies["/v1/tables"] = [table()]
    coordinator.replies["/v1/tables/t/columns"] = dict.fromkeys(names, "BIGINT")
    page.get(coordinator.url.removesuffix("#j"))
    page.find("#tables summary").click()
    page.expect(".columns button", "plain")
    coordinator.replies["/v1/tables"] = [table(rows=2)]
    page.expect("#tables summary", "2 rows")
    assert len(page.texts(".columns button")) == len(names)
    page.execute_script("document.querySelectorAll('.columns button').forEach((b) => b.click())")
    assert page.find("#sql").get_property("value") == "plain" + "".join(
        f', "{n}"' for n in names[1:]
    )


def test_error_bars_tighten_from_estimate_to_ready(page, coordinator):
    page.get(coordinator.url)
    page.expect("#grade", "Starting")
    coordinator.events.put(snapshot(1, 0.125, in_doubt=[1], unseen=None, omitted=7))
    page.expect("#grade", "Estimate")
    assert page.texts("#waiting") == ["Waiting on: the bounds of spend are too wide"]
    assert page.texts(".margin") == ["± 12.5%", "≥ 20"]
    assert page.texts("tbody .place") == ["1", "? 2"]
    assert "A group not yet seen may be of any size." in page.texts("#notes li")
    notes = " ".join(page.texts("#notes li"))
    assert "Ready will cover 1 of 2 rows." in notes
    assert "cut at 2 rows. It leaves out 7 more rows" in notes
    page.until(lambda: reach(page) > 1 / 3)

    coordinator.events.put(snapshot(2, 0.015))
    page.expect("#grade", "Ready")
    assert page.texts("#meaning") == ["Headline rows are within ±2%, at 95% confidence."]
    assert page.texts("#waiting") == ["Going on to the exact answer."]
    assert page.texts(".margin") == ["± 1.5%", "≥ 20"]
    assert page.texts(".minor .key") == ["b"]
    page.until(lambda: 0 < reach(page) < 1 / 3)
    script = """return ["#plot circle", "#plot .met"].map((selector) =>
        [...document.querySelectorAll(selector)].map((each) => each.getBoundingClientRect().y))"""
    (wide, narrow), (met,) = page.execute_script(script)  # at once, as the plot is drawn anew
    assert wide < met < narrow


def test_a_broken_stream_resumes_after_the_last_whole_snapshot(page, coordinator):
    coordinator.replies["/v1/jobs/j/snapshots/2"] = snapshot(2, 0.25)
    for event in (snapshot(1, 0.5), snapshot(3, 0.125), BREAK, snapshot(4, 0.01)):
        coordinator.events.put(event)
    page.get(coordinator.url)
    page.expect("#grade", "Ready")
    assert coordinator.resumed_after[:2] == ["0", "3"]
    page.until(lambda: len(page.texts("#plot circle")) == 4)


def test_a_silent_stream_is_dropped_and_resumed(page, coordinator):
    coordinator.events.is_silent = True
    coordinator.events.put(snapshot(1, 0.5))
    page.get(coordinator.url)
    page.until(lambda: coordinator.resumed_after[:2] == ["0", "1"])
    assert page.texts("#grade") == ["Estimate"]


def test_a_reload_starts_from_the_newest_version_and_fetches_the_history(page, coordinator):
    coordinator.replies["/v1/jobs/j"]["progress"] = RUNNING | {"version": 4, "first_ready": 2}
    for version, error in enumerate((0.5, 0.02, 0.015), 1):
        coordinator.replies[f"/v1/jobs/j/snapshots/{version}"] = snapshot(version, error)
    page.get(coordinator.url)
    coordinator.events.put(snapshot(4, 0.01))
    page.until(lambda: len(page.texts("#plot circle")) == 4)
    assert coordinator.resumed_after[0] == "3"
    assert page.texts("#version-name") == ["Snapshot 4 of 4"]
    assert "ready at 200 ms" in page.texts("#facts")[0]


def test_a_page_that_is_loaded_while_the_cluster_starts_opens_its_job_later(page, coordinator):
    coordinator.problem = "main is starting"
    page.get(coordinator.url)
    page.expect("#trouble", "main is starting")
    coordinator.problem = ""
    coordinator.events.put(snapshot(1, 0.5))
    page.expect("#grade", "Estimate")
    assert not any(page.texts("#trouble"))


def test_no_chunk_of_a_cancelled_job_is_running_or_waiting(page, coordinator):
    page.get(coordinator.url)
    page.expect("#map-legend", "running 1")
    coordinator.events.put(RUNNING | {"state": "cancelled"})
    page.until(lambda: page.texts("#map-legend li") == ["fast 1", "not scanned 2", "pruned 1"])


def test_an_answer_never_stands_bare_under_another_querys_text(page, coordinator):
    page.get(coordinator.url.removesuffix("#j"))
    page.find("#sql").send_keys("SELECT 'a draft'")
    page.execute_script("location.hash = 'j'")
    page.expect("#answered", REQUEST["sql"])
    assert page.find("#sql").get_property("value") == "SELECT 'a draft'"
    page.find("#sql").clear()
    page.find("#sql").send_keys(REQUEST["sql"])
    assert page.texts("#answered") == []
    page.find("#sql").send_keys(" LIMIT 1")
    assert page.texts("#answered") == [REQUEST["sql"]]


@pytest.mark.parametrize("chunks", [64, 20_000])
def test_the_map_counts_and_names_its_chunks_and_fits_its_card(page, coordinator, chunks):
    coordinator.replies["/v1/jobs/j/story"] = story(chunks)
    page.get(coordinator.url)
    page.expect("#map-legend", "fast")
    bins = ["fast", "running", "waiting", "pruned"]
    assert page.texts("#map-legend li") == [f"{name} {chunks // 4:,}" for name in bins]
    Select(page.find("#map-colour")).select_by_value("state")
    assert page.texts("#map-legend li")[0] == f"scanned {chunks // 4:,}"

    canvas = page.find("#map")
    width, height = canvas.size["width"], canvas.size["height"]
    assert width / 4 < height < width
    ActionChains(page).move_to_element_with_offset(canvas, 1 - width / 2, 1 - height / 2).perform()
    page.expect("#map-detail", f"part-{chunks - 1}: scanned on a fast machine, 2 × the mean")


def test_a_run_whose_reply_is_lost_is_sent_again_as_the_same_job(page, coordinator):
    coordinator.lost_replies = 2
    page.get(coordinator.url.removesuffix("#j"))
    page.run("SELECT 1")
    page.expect("#grade", "Starting")
    first, *others = coordinator.submits
    assert first.startswith("/v1/jobs/") and others == [first] * 2
    page.run("SELECT 2")
    page.until(lambda: len(set(coordinator.submits)) == 2)


def test_a_run_that_was_never_confirmed_says_so_for_good_and_keeps_its_id(page, coordinator):
    coordinator.failing = {"/v1/jobs/j"}
    page.get(coordinator.url.removesuffix("#j"))
    page.run("SELECT 1")
    page.expect("#mistake", "Trying again: it is away")
    page.execute_script("const now = Date.now; Date.now = () => now() + 3600e3")
    page.expect("#mistake", "has not confirmed")
    coordinator.failing, coordinator.replies["/v1/tables"] = set(), [table()]
    page.expect("#tables summary", "1 row ")
    assert "has not confirmed" in page.texts("#mistake")[0]
    tries = len(coordinator.submits)
    page.until(lambda: page.execute_script("run.click(); return run.disabled"))  # no double click
    page.expect("#grade", "Starting")
    assert coordinator.submits == coordinator.submits[:1] * (tries + 1)


def test_an_answer_never_stands_bare_under_other_parameters(page, coordinator):
    job = coordinator.replies["/v1/jobs/j"]
    job["request"] = REQUEST | {"params": [1]}
    coordinator.replies["/v1/jobs/k"] = job | {"id": "k", "request": REQUEST | {"params": [2]}}
    page.get(coordinator.url)
    page.expect("#carried", "params [1]")
    page.find("#sql").send_keys(" ")
    page.execute_script("location.hash = 'k'")
    page.expect("#job-name", "Job k")
    page.find("#sql").send_keys(Keys.BACKSPACE)
    assert page.texts("#answered") == [REQUEST["sql"] + "\n-- params [2]"]
    page.find("#restore").click()
    assert page.texts("#answered") == []
    page.find('[aria-label="Drop params"]').click()
    assert len(page.texts("#answered")) == 1


def test_a_query_with_windows_line_ends_is_no_draft(page, coordinator):
    coordinator.replies["/v1/jobs/j"]["request"] = REQUEST | {"sql": "SELECT\r\n1"}
    page.get(coordinator.url)
    page.expect("#grade", "Starting")
    assert page.texts("#answered") == []


def test_rows_that_could_not_be_fetched_are_shown_later(page, coordinator):
    def long(version, error):
        columns = [{"name": "key", "values": [f"v{version}"] * 1000}]
        return snapshot(version, error, rows=2000, columns=columns)

    coordinator.replies |= {f"/v1/jobs/j/snapshots/{n}": long(n, 1 / n**9) for n in (1, 2)}
    coordinator.failing = {"/v1/jobs/j/snapshots/2"}
    coordinator.events.put(long(1, 1))
    page.get(coordinator.url)
    page.expect("#grade", "Estimate")
    page.find("#last").click()
    page.expect("#range", "1,951 to")
    page.execute_script(
        "new MutationObserver(() => (window.hasFailed = true)).observe(trouble, {childList: true})"
    )
    coordinator.events.put(long(2, 0.01))
    coordinator.events.put(RUNNING | {"state": "stopped", "version": 2})
    page.until(lambda: page.execute_script("return window.hasFailed"))
    coordinator.failing = set()
    page.expect("#grade", "Ready")
    assert set(page.texts("td.key")) == {"v2"}


def test_a_view_is_listed_with_no_count_of_rows(page, coordinator):
    coordinator.replies["/v1/tables"] = [table(source=None, rows=0, view="SELECT 1")]
    page.get(coordinator.url)
    page.expect("#tables summary", "view")
    assert page.texts("#tables summary p") == ["view"]
