"""Charts, tables and pages of answers, on a laptop and on a phone."""

import pytest
from selenium.webdriver import ActionChains, Keys

from tests.web.stand_in import snapshot

SCREENS = {"laptop": (1366, 768), "phone": (360, 740)}
DAYS = [f"2026-11-{day:02}" for day in range(1, 31)]
CUT = """
    const numbers = document.querySelectorAll(arguments[0]);
    return [...numbers].filter((each) => each.checkVisibility()).filter((each) => {
        const range = document.createRange();
        range.selectNodeContents(each);
        const lines = new Set([...range.getClientRects()].map(({ top }) => top)).size;
        const { left, right } = range.getBoundingClientRect();
        const frame = (each.closest("#rows") ?? answer).getBoundingClientRect();
        return lines > 1 || left < frame.left || right > Math.min(frame.right, innerWidth);
    }).map((each) => each.textContent)"""
NUMBERS = ".value, .margin, .unbroken.key, .amount, .give, .levels li, .dates li"


@pytest.fixture(params=SCREENS)
def screen(page, request):
    width, height = SCREENS[request.param]
    metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    yield page
    page.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


@pytest.fixture
def show(page, coordinator):
    def show(*columns):
        rows = len(columns[0]["values"])
        page.get(coordinator.url)
        coordinator.events.put(
            snapshot(1, 0.01, columns=columns, rows=rows, headline=[*range(rows)])
        )
        page.expect("#grade", "Ready")

    return show


def key(name, values, type="string"):
    return {"name": name, "type": type, "values": values}


def measure(name, values, error=0.015):
    low, high = ([value + side * abs(value) * error for value in values] for side in (-1, 1))
    return key(name, values, "int64") | {"low": low, "high": high, "error": error}


def boxes(page, selector):
    script = (
        "return [...document.querySelectorAll(arguments[0])].map((e) => e.getBoundingClientRect())"
    )
    return page.execute_script(script, selector)


def assert_readable(page):
    assert page.execute_script(CUT, NUMBERS) == []
    assert page.execute_script("return document.documentElement.scrollWidth <= innerWidth")


def test_a_month_is_a_line_in_its_band_and_no_number_is_cut(screen, show):
    spend = [12_345_678_901 + 10**8 * day for day in range(30)]
    show(key("day", DAYS, "date32[day]"), measure("spend", spend), measure("n", spend[::-1], 0.3))
    assert screen.texts("#panels h3") == ["spend", "n"]
    assert screen.texts(".value")[0] == "12.35B"
    assert screen.texts(".margin")[1] in ("± 30%", "± 30.1%")
    assert_readable(screen)
    assert boxes(screen, ".field")[0]["bottom"] < screen.execute_script("return innerHeight")
    script = """
        const [band, trace] = [".band", ".trace"].map((part) => document.querySelector(part));
        const numbers = (path) => path.getAttribute("d").match(/[\\d.e-]+/g).map(Number);
        return [numbers(band), numbers(trace)]"""
    band, trace = (numbers[1::2] for numbers in screen.execute_script(script))
    levels = [
        float(text.removesuffix("B")) * 1e9
        for text in screen.texts("figure:first-child .levels li")
    ]

    def read(heights):
        return [levels[0] + (levels[-1] - levels[0]) * height / 1000 for height in heights]

    assert read(trace) == pytest.approx(spend)
    assert read(band) == pytest.approx(
        [n * 1.015 for n in spend] + [n * 0.985 for n in spend[::-1]]
    )
    field = screen.find(".field")
    ActionChains(screen).move_to_element_with_offset(
        field, 1 - field.size["width"] / 2, 0
    ).perform()
    screen.expect(".readout", "2026-11-01: 12.35B\N{NO-BREAK SPACE}±")


def test_a_top_n_is_bars_with_whiskers(screen, show):
    spend = measure("spend", [8e10, 4e10, 2e10, -1e10], 0.25)
    spend["high"][2] = None
    others = [measure(f"other measure {n}", [123_456] * 4) for n in range(4)]
    show(key("who", ["<b>a</b>", "b" * 200, "c", None]), spend, *others)
    assert screen.texts("figure:first-child .label") == ["<b>a</b>", "b" * 200, "c", "NULL"]
    assert screen.texts("figure:first-child .amount") == ["80B", "40B", "20B", "-10B"]
    assert "The first 4 of 5 measures" in screen.texts("#caption")[0]
    (a, b, c, d), whiskers = (boxes(screen, kind)[:4] for kind in (".fill", ".whiskers"))
    assert [bar["width"] / a["width"] for bar in (b, c, d)] == pytest.approx(
        [0.5, 0.25, 0.125], abs=0.01
    )
    assert d["right"] == pytest.approx(a["left"], abs=1)
    ends = [(whiskers[1][side] - b["left"]) / b["width"] for side in ("left", "right")]
    assert ends == pytest.approx([0.75, 1.25], abs=0.03)
    assert whiskers[2]["right"] == pytest.approx(boxes(screen, ".track")[2]["right"], abs=1)
    assert_readable(screen)


def test_a_line_breaks_at_a_missing_day_and_says_which_series_it_leaves_out(page, show):
    days = DAYS[:5] + DAYS[8:12]
    rows = [(day, f"s{n}", 100 * n + at) for at, day in enumerate(days) for n in range(1, 8)]
    times, names, values = map(list, zip(*rows, strict=True))
    show(key("series", names), key("day", times), measure("n", values))
    assert page.texts("#lines li") == ["s3", "s4", "s5", "s6", "s7"]
    assert "The 5 largest of 7 lines, by n." in page.texts("#caption")[0]
    assert page.find(".trace").get_attribute("d").count("M") == 2


def legend(page):
    """Each name, with the number of points in the line of its colour."""
    script = """
        const colour = (each) => each.style.getPropertyValue("--colour");
        const lines = [...document.querySelectorAll(".trace")];
        return [...document.querySelectorAll("#lines li")].map((name) => [
            name.textContent,
            lines.find((line) => colour(line.parentNode) === colour(name))
                .getAttribute("d").match(/[ML]/g).length,
        ])"""
    return dict(page.execute_script(script))


def test_a_legend_names_the_right_lines_if_a_key_is_empty(page, show):
    names = [""] * 2 + ["a"] * 3 + ["b"] * 4
    show(key("day", DAYS[:2] + DAYS[:3] + DAYS[:4]), key("k", names), measure("n", [5] * 9))
    assert legend(page) == {"''": 2, "a": 3, "b": 4}


def test_keys_whose_days_do_not_overlap_are_different_lines(page, show):
    show(key("day", DAYS[:7]), key("k", [*"aaabbbb"]), measure("n", [5] * 7))
    assert legend(page) == {"a": 3, "b": 4}


def test_a_weekday_parts_no_lines_and_is_read_with_its_day(page, show):
    show(key("day", DAYS[:9]), key("weekday", [*"UMTWRFSUM"]), measure("n", [5] * 9))
    assert (len(boxes(page, ".trace")), legend(page)) == (1, {})
    assert page.texts(".readout")[0].startswith("2026-11-09 · M: 5")


def test_a_line_of_mostly_missing_days_is_broken_at_each(page, show):
    show(key("day", [DAYS[day - 1] for day in (1, 2, 10, 20, 30)]), measure("n", [5] * 5))
    assert page.find(".trace").get_attribute("d").count("M") == 4


def test_weeks_are_not_labelled_as_months(page, show):
    weeks = ["2026-01", "2026-02", "2026-03", "2026-04"]
    show(key("week", weeks), measure("n", [5] * 4))
    assert page.texts(".dates li") == weeks


def test_bounds_are_rounded_outwards(page, show):
    values = [12_345_600, 12_344_400, 12_345_600, 1.23456e-9, 0.5]
    low = [12_345_600, None, 12_345_500, 1.23456e-9, -1.00004]
    high = [None, 12_344_400, None, None, 2.00004]
    show(key("k", [*"abcde"]), measure("n", values) | {"low": low, "high": high})
    expected = ["≥ 12.34M", "≤ 12.35M", "≥ 12.34M", "≥ 1.234e-9", "-1.001 to 2.001"]
    assert page.texts(".margin") == expected


def test_the_best_days_are_bars_and_not_a_line(page, show):
    show(key("day", [DAYS[9], DAYS[2], DAYS[20]]), measure("n", [30, 20, 10]))
    assert page.texts(".label") == [DAYS[9], DAYS[2], DAYS[20]]


def test_the_largest_of_many_unordered_rows_are_drawn(page, show):
    values = [n * 17 % 41 for n in range(41)]
    show(key("id", [f"k{value}" for value in values]), measure("n", values))
    assert page.texts(".amount") == [str(n) for n in range(40, 20, -1)]
    assert "The 20 largest of 41 rows." in page.texts("#caption")[0]


def test_a_real_series_is_drawn_whole_with_every_digit_in_its_table(screen, shared_cluster, db):
    job = db.submit(
        "SELECT time_bucket(INTERVAL 10 MINUTE, ts) AS t, sum(price_micros) * 1000003 AS spend,"
        " avg(latency_ms) AS ms FROM events GROUP BY 1 ORDER BY 1"
    )
    rows = len(job.result())
    assert rows > 1000
    screen.get(f"{shared_cluster.url}/#{job.id}")
    screen.expect("#grade", "Exact")
    points = screen.find(".trace").get_attribute("d")
    assert points.count("M") + points.count("L") == job.result()[
        "spend"
    ].is_valid().to_pylist().count(True)
    assert screen.texts(".band") == []
    assert screen.texts(".value")[0] == f"{job.result()['spend'][0].as_py():,}"
    assert_readable(screen)


def test_pages_lose_no_click_and_any_row_can_be_reached(page, shared_cluster, db):
    job = db.submit("SELECT auction_id, count(*) AS n FROM events GROUP BY 1 ORDER BY 1 DESC")
    ids = [str(id) for id in job.result()["auction_id"].to_pylist()]
    page.get(f"{shared_cluster.url}/#{job.id}")
    page.expect("#range", "1 to 50 of")

    def shows(first):
        page.until(lambda: page.texts("#range")[0].startswith(f"{first + 1:,} to"))
        return page.texts("td.key") == ids[first : first + 50]

    page.execute_script("for (let n = 0; n < 45; n++) later.click(); earlier.click()")
    assert shows(44 * 50)
    script = """return performance.getEntriesByType("resource")
        .filter(({ name }) => /offset=[1-9]/.test(name)).length"""
    assert page.execute_script(script) <= 3
    page.find("#row").send_keys("123,456", Keys.ENTER)
    assert shows(123_450)
    page.find("#last").click()
    assert shows((len(ids) - 1) // 50 * 50)
    assert not page.find("#later").is_enabled()
    page.find("#first").click()
    assert shows(0)
    page.find("#row").send_keys("9" * 30, Keys.ENTER)
    assert shows((len(ids) - 1) // 50 * 50)
