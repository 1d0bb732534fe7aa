"""The page on real clusters."""

import csv
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from selenium.webdriver import Keys

import foresum
from foresum.cluster import certificates
from foresum.gateway import tokens
from tests.client.extremes import ZONE, changed, query_of
from tests.waiting import ESTIMATE_FIRST, eventually

SQL = "SELECT region, count(*) AS n FROM events GROUP BY region ORDER BY region"


@pytest.fixture
def home(page, shared_cluster):
    page.get(shared_cluster.url)
    return page


@pytest.fixture
def estimating(page, ad_log):
    """A cluster whose scans always wait for the first estimate, with its page open."""
    with (
        foresum.LocalCluster(workers=2, planners=1, gateways=1, tuning=ESTIMATE_FIRST) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", ad_log, seed=1, rollups=False).wait()
        page.get(cluster.url)
        yield page, db


def test_a_typed_query_ends_exact_and_its_ready_snapshot_can_be_seen_again(estimating, true_answer):
    (home, db), truth = estimating, true_answer(SQL).to_pydict()
    home.find("[name=reuse]").click()
    home.find("[name=error]").clear()
    home.find("[name=error]").send_keys("25")
    home.find("#sql").send_keys(SQL, Keys.CONTROL, Keys.ENTER)
    home.expect("#grade", "Exact")
    assert home.texts("td.key") == truth["region"]
    assert home.texts(".value") == [f"{n:,}" for n in truth["n"]]
    assert home.texts(".margin") == []
    job = db.job(home.current_url.partition("#")[2])
    assert (job.request.error, job.request.reuse) == (0.25, False)
    home.expect("#map-legend li", "unthrottled 24")

    home.find("#version").send_keys(Keys.HOME)
    home.expect("#waiting", "This is an earlier snapshot.")
    assert home.texts("#grade") == ["Ready" if job.snapshot(1).ready else "Estimate"]
    assert [text[0] for text in home.texts(".margin")] == ["±"] * 4


def test_a_double_click_starts_one_job_and_running_it_again_says_that_it_is_reused(home, db):
    sql = "SELECT count(*) AS clicked_twice FROM events"
    home.find("#sql").send_keys(sql)

    def click(ms, count):
        script = """
            const [value, detail] = arguments;
            Object.defineProperty(Event.prototype, "timeStamp", { value, writable: true });
            run.dispatchEvent(new MouseEvent("click", { detail, cancelable: true }))"""
        home.execute_script(script, ms, count)
        home.until(lambda: home.find("#run").is_enabled())

    click(0, 1)
    home.expect("#grade", "Exact")
    click(300, 1)
    click(600, 2)
    assert [job.request.sql for job in db.jobs()].count(sql) == 1
    assert "files checked at" in (facts := home.texts("#facts")[0]) and "reused" not in facts
    click(900, 1)
    home.expect("#facts", "reused from an earlier job")


@pytest.mark.parametrize(
    ("sql", "word"),
    [
        ("SELECT region,\n\tsum(price_micro)\nFROM events GROUP BY 1", "price_micro"),
        (f"SELECT count(*) FROM events WHERE region = '{'é😀' * 50}' AND wun", "wun"),
        ("SELECT count(*) FROM events\nGROUP region", "region"),
    ],
)
def test_an_error_is_underlined_at_its_place(home, sql, word):
    home.run(sql)
    home.expect("#mistake", "^")
    assert home.texts(".fault") == [word]
    assert home.execute_script("return sql.value.slice(sql.selectionStart)").startswith(word)


def test_markup_in_keys_names_and_queries_shows_as_text(home, shared_cluster, tmp_path):
    keys = ["<b>bold</b>", "<img src=x>", "a &amp; b"]
    rows = pa.table({"<i>key</i>": [*keys, "z\u202eback"], "x": [1, 2, 3, 4]})
    pq.write_table(rows, tmp_path / "marked.parquet")
    sql = 'SELECT "<i>key</i>", sum(x) AS "<u>sum</u>" FROM marked GROUP BY 1 ORDER BY 1'
    with foresum.connect(shared_cluster.url, user="<s>eve</s>") as db:
        table = db.add_table("marked", tmp_path / "marked.parquet")
        job = db.submit(sql)
        home.find(f'#jobs a[href="#{job.id}"]').click()
        home.expect("#grade", "Exact")
        table.drop()
    assert home.texts("td.key") == [*keys, "z\\u202eback"]
    assert home.texts("thead th") == ["#", "<i>key</i>", "<u>sum</u>"]
    assert home.find("#sql").get_property("value") == sql
    home.expect("#jobs a", "<s>eve</s>")
    assert home.find_elements("css selector", "main b, main img, i, u, s") == []


def test_exact_numbers_keep_every_digit(home):
    home.run(
        "SELECT count(*) * 0 + 9007199254740993 AS odd,"
        " count(*) * 0 - 12345678901234567.8901 AS long, max(NULL::INT) AS nothing FROM events"
    )
    home.expect("#grade", "Exact")
    assert home.texts(".value") == ["9,007,199,254,740,993", "-12,345,678,901,234,567.8901", "NULL"]


def test_each_types_extremes_are_shown_as_duckdb_reads_them_back(page, shared_cluster, db):
    (job := db.submit(query_of("{}"), time_zone=ZONE)).result()
    page.get(f"{shared_cluster.url}/#{job.id}")
    page.expect("#grade", "Exact")
    script = "return [...document.querySelectorAll('td.key')].map((cell) => cell.textContent)"
    spelt = {("VARCHAR", 'a "b", \\c\n'): 'a "b", \\c\\u000a'}
    assert changed(page.execute_script(script)) == spelt


def test_nested_numbers_that_are_not_finite_are_not_shown_as_null(home):
    home.run("SELECT [1, 'inf'::DOUBLE, NULL] AS l, {'a': 'nan'::DOUBLE} AS s FROM events LIMIT 1")
    home.expect("#grade", "Exact")
    assert home.texts("td.key") == ["[1.0, Infinity, NULL]", "{a: NaN}"]


def test_a_value_that_would_change_its_sign_is_not_shown(home):
    home.run(f"SELECT {2**127}::UHUGEINT AS n FROM events LIMIT 1")
    home.expect("main", "A result cannot hold a UHUGEINT")
    assert home.texts("td") == []


def saved(page, format, folder):
    saving = {"behavior": "allow", "downloadPath": str(folder)}
    page.execute_cdp_cmd("Browser.setDownloadBehavior", saving)
    page.find(f"[data-format={format}]").click()
    # The browser keeps the name with an empty file, and then moves the download onto it.
    page.until(lambda: any(path.stat().st_size for path in folder.glob(f"*.{format}")))
    return next(folder.glob(f"*.{format}"))


def test_an_interval_is_downloaded_as_parquet(home, tmp_path):
    home.run("SELECT to_hours(count(*) * 0 + 25) AS span FROM events")
    home.expect("#grade", "Exact")
    assert pq.read_table(saved(home, "parquet", tmp_path)).to_pylist() == [{"span": "25:00:00"}]


def test_the_bounds_in_a_download_give_way_to_the_querys_own_names(home, db, tmp_path):
    sql = "SELECT avg(price_micros) AS p, -count(*) AS p_low FROM events"
    (job := db.submit(sql, stop_when_ready=True)).wait_ready()
    home.get(f"{home.current_url}#{job.id}")
    home.expect("thead th", "p_low")
    with saved(home, "csv", tmp_path).open() as file:
        (row,) = csv.DictReader(file)
    assert float(row["p_low"]) < 0 < float(row["p_low_1"]) <= float(row["p"])


def test_the_download_of_a_stale_answer_is_named_so(home, db, tmp_path):
    (folder := tmp_path / "rows").mkdir()
    pq.write_table(pa.table({"x": [1]}), folder / "0.parquet")
    table = db.add_table("page_stale", folder, samples=False)
    (folder / "torn.parquet").write_bytes(b"PAR1")
    with suppress(foresum.TableError):
        table.refresh()
    home.run("SELECT x, count(*) FROM page_stale GROUP BY 1")
    home.expect("#grade", "Exact")
    saved(home, "csv", tmp_path)
    table.drop()
    assert list(tmp_path.glob("*-exact-stale.csv"))


def test_times_drop_only_the_zeros_that_all_rows_share(home):
    home.run(
        "SELECT DISTINCT date_trunc('day', ts), date_trunc('hour', ts) FROM events ORDER BY ALL"
    )
    home.expect("#grade", "Exact")
    assert home.texts("td.key")[:2] == ["2026-11-01", "2026-11-01 00:00:00"]


def test_a_large_answer_is_paged_and_downloads_whole(home, true_answer, tmp_path):
    sql = "SELECT auction_id, count(*) AS n FROM events GROUP BY 1 ORDER BY 1"
    truth = [str(id) for id in true_answer(sql)["auction_id"].to_pylist()]
    home.run(sql)
    home.expect("#grade", "Exact")
    assert home.texts("td.key") == truth[:50]
    home.find("#later").click()
    home.expect("#range", f"51 to 100 of {len(truth):,} rows")
    assert home.texts("td.key") == truth[50:100]

    path = saved(home, "csv", tmp_path)
    assert path.name.endswith("-exact.csv")
    with path.open() as file:
        assert [row["auction_id"] for row in csv.DictReader(file)] == truth


def test_the_side_panel_has_the_pool_and_each_tables_columns(home):
    home.expect("#pool", "of 2 workers busy")
    home.expect("#pool", "of 16")
    home.expect("#tables summary", "rows · 24 chunks · sampled")
    home.find_element("xpath", "//summary[starts-with(., 'events')]").click()
    home.expect(".columns button", "price_microsBIGINT")
    home.find(".columns button").click()
    assert home.find("#sql").get_property("value") == "ts"


def test_a_link_to_a_missing_job_says_so(page, shared_cluster):
    page.get(f"{shared_cluster.url}/#gone")
    page.expect("#trouble", "there is no job gone")


def test_jobs_are_cancelled_and_followed_through_a_restart(page, ad_log, true_answer):
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        coordinator, worker = cluster.nodes
        db.add_table("events", ad_log).wait()
        worker.kill()
        eventually(lambda: not db.pool().workers)
        listed = db.submit("SELECT max(bid_cpm) FROM events")
        page.get(cluster.url)
        page.find(f'[aria-label="Cancel job {listed.id}"]').click()
        page.expect("#jobs b", "cancelled")
        page.run("SELECT min(bid_cpm) FROM events")
        page.expect("#cancel", "Cancel")
        page.find("#cancel").click()
        page.expect("#waiting", "The job was cancelled.")

        page.run(SQL)
        page.expect("#cancel", "Cancel")
        coordinator.kill()
        page.expect("#waiting", "Resuming")
        coordinator.start()
        worker.start()
        page.expect("#grade", "Exact")
        assert page.texts(".value") == [f"{n:,}" for n in true_answer(SQL)["n"].to_pylist()]


def test_a_cluster_with_certificates_asks_for_a_token_until_it_gets_a_good_one(
    page, ad_log, tmp_path
):
    certificates.make(tmp_path, ["127.0.0.1"], days=1)
    token = tokens.issue(tokens.read_key(tmp_path), "ann", True, 1)
    with foresum.LocalCluster(None, 1, 1, planners=1, certificates=tmp_path / "127.0.0.1") as local:
        db = foresum.connect(local.url, token=token, ca=tmp_path / "ca.pem")
        db.add_table("events", ad_log, samples=False)
        page.get(local.url)
        page.expect("#sign-in", "needs a token")
        page.find("#token").send_keys("mistyped", Keys.ENTER)
        page.expect("#refusal", "token")
        page.find("#token").send_keys(token, Keys.ENTER)
        page.expect("#tables", "events")
        page.run(SQL)
        page.expect("#grade", "Exact")
        assert [job.user for job in db.jobs()] == ["ann"]
        page.find("#sign-out").click()
        page.expect("#sign-in", "needs a token")
