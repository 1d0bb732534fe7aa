"""The page says where an answer came from, what it waits for, and what ready does not cover."""

from tests.web.stand_in import RUNNING, snapshot
from tests.web.test_answer import DAYS, key, measure


def test_chunks_are_credited_to_what_answered(page, coordinator):
    page.get(coordinator.url)
    chunks = {"scanned": 48, "sampled": 0, "pruned": 0, "unread": 0}
    coordinator.events.put(snapshot(1, 0.01, chunks=chunks, counted_from={"rollups": 48}))
    page.expect("#facts", "48 of 48 chunks counted from rollups")
    sources = {"files": 2, "shards": 46}
    coordinator.events.put(snapshot(2, 0.01, chunks=chunks, counted_from=sources))
    page.expect("#facts", "counted (2 from files, 46 from shards)")
    page.expect("#facts", "0.1 credits")


def test_the_clock_runs_between_snapshots_and_a_queue_is_not_blamed_on_bounds(page, coordinator):
    page.get(coordinator.url)
    coordinator.events.put(snapshot(1, 0.5))
    now = {"elapsed": 7.2, "cost": 0.25, "left": 11.5, "behind": 6}
    coordinator.replies["/v1/jobs/j/outlook"] = now
    page.expect("#clock", "7 s so far · about 12 s left · 0.25 credits")
    assert page.texts("#waiting") == ["It is behind 6 jobs."]
    now |= {"elapsed": 9, "left": None, "behind": 0}
    page.expect("#clock", "9 s so far · 0.25 credits")
    page.expect("#waiting", "the bounds of spend")
    now |= {"is_late": True}
    page.expect("#clock", "9 s so far · taking longer than expected")


def test_a_one_sided_bound_is_no_margin(page, coordinator):
    page.get(coordinator.url)
    most = measure("most", [100, 100]) | {"low": [100, 90], "high": [168, 111]}
    coordinator.events.put(snapshot(1, 0.68, columns=[key("k", ["a", "b"]), most]))
    page.until(lambda: page.texts(".margin") == page.texts(".give") == ["100 to 168", "± 11%"])


def test_a_chart_marks_the_rows_that_ready_does_not_cover(page, coordinator):
    page.get(coordinator.url)
    coordinator.events.put(snapshot(1, 0.01))
    page.expect("#caption", "Ready does not cover the hollow bars.")
    assert page.texts(".uncovered .label") == ["b"]
    columns = [key("day", DAYS[:3], "date32[day]"), measure("n", [5, 9, 7])]
    coordinator.events.put(snapshot(2, 0.01, columns=columns, rows=3, headline=[1]))
    page.expect("#caption", "grey points")
    assert page.find("path.uncovered").get_attribute("d").count("M") == 2


def test_a_reload_keeps_a_draft(page, coordinator):
    page.get(coordinator.url)
    page.until(lambda: page.find("#sql").get_property("value") == "SELECT ...")
    page.find("#sql").send_keys(" and <b>more")
    page.refresh()
    page.expect("#answered", "SELECT ...")
    assert page.find("#sql").get_property("value") == "SELECT ... and <b>more"


def test_a_reload_keeps_a_drafts_options(page, coordinator):
    page.get(coordinator.url)
    page.until(lambda: page.find("#sql").get_property("value") == "SELECT ...")
    page.find("#sql").send_keys(" and more")
    page.find("[name=error]").clear()
    page.find("[name=error]").send_keys("7")
    page.find("[name=stop]").click()
    page.refresh()
    page.expect("#answered", "SELECT ...")
    assert page.find("[name=error]").get_property("value") == "7"
    assert page.find("[name=stop]").is_selected()


def test_an_error_of_zero_is_refused_in_plain_words(page, coordinator):
    page.get(coordinator.url)
    page.until(lambda: page.find("#sql").get_property("value") == "SELECT ...")
    (field := page.find("[name=error]")).clear()
    field.send_keys("0")
    page.find("#run").click()
    assert "above 0" in field.get_property("validationMessage")


def test_wide_bounds_can_be_read(page, coordinator):
    page.get(coordinator.url)
    wide = measure("n", [96] * 3) | {"low": [3] * 3, "high": [1019] * 3, "error": 50}
    columns = [key("day", DAYS[:3], "date32[day]"), wide]
    coordinator.events.put(snapshot(1, 50, columns=columns, rows=3))
    page.expect(".readout", "96 (3 to 1,019)".replace(" ", "\N{NO-BREAK SPACE}"))
    page.expect("#plot text", "10,000%")
    edges = "return [...document.querySelectorAll('#plot text')].map((x) => x.getBBox().x)"
    assert min(page.execute_script(edges)) >= 0


def test_a_cancelled_job_shows_all_that_it_spent(page, coordinator):
    job = coordinator.replies["/v1/jobs/j"]
    job["progress"] = job["progress"] | {"state": "cancelled", "version": 1, "cost": 0.4}
    page.get(coordinator.url)
    coordinator.events.put(snapshot(1, 0.5))
    page.expect("#facts", "0.4 credits")


def test_a_job_that_has_ended_shows_its_last_bills_and_waits_for_nothing(page, coordinator):
    page.get(coordinator.url)
    page.expect("#grade", "Starting")
    coordinator.events.put(snapshot(1, 0.5))
    coordinator.events.put(ended := RUNNING | {"state": "cancelled", "version": 1})
    page.expect("#waiting", "The job was cancelled.")
    coordinator.replies["/v1/jobs/j"]["progress"] = ended | {"cost": 0.7}
    page.expect("#facts", "0.7 credits")
    assert "Waiting" not in page.texts("#waiting")[0]


def test_so_does_one_that_had_no_snapshot(page, coordinator):
    page.get(coordinator.url)
    coordinator.events.put(RUNNING | {"state": "cancelled", "cost": 0.3})
    page.expect("#clock", "0.3 credits")


def test_no_line_leads_to_an_open_bound_and_a_settled_value_is_whole(page, coordinator):
    page.get(coordinator.url)
    known = [15439.96, 9, 7]
    least = measure("n", known) | {"low": known, "high": [known[0], None, None]}
    coordinator.events.put(
        snapshot(1, 0.5, columns=[key("day", DAYS[:3], "date32[day]"), least], rows=3)
    )
    assert "L" not in page.find("path.trace").get_attribute("d")
    assert (page.texts("td .value")[0], page.texts(".margin")[0]) == ("15,439.96", "± 0")
