"""Times each way in to a running cluster, on a small answer and on a large one.

    foresum generate FOLDER --chunks 40 --rows 250000
    python -m benchmarks.latency.interfaces FOLDER

The large answer has a row for each auction. What an interface adds is the time from asking until
it shows the first ready snapshot (the first rows, if it is large), less that snapshot's `elapsed`.
So it includes the snapshot's commit. The web page needs the browser that its tests need.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from statistics import median

import urllib3
from click.testing import CliRunner

import foresum
from foresum.cli import main as command
from tests.web.browser import Page

SMALL = "SELECT region, count(*) AS n FROM events GROUP BY region"
LARGE = "SELECT auction_id, count(*) AS n, sum(price_micros) AS spend FROM events GROUP BY ALL"
OPTIONS = {"error": 0.1, "reuse": False, "stop_when_ready": True}
FORESUM = [sys.executable, "-m", "foresum"]

RUN_UNTIL_PAINTED = """
const [sql, done] = arguments;
const { elements } = document.getElementById("query");
const grade = document.getElementById("grade");
Object.assign(elements.sql, { value: sql });
[elements.error.value, elements.reuse.checked, elements.stop.checked] = [10, false, true];
const began = performance.now();
new MutationObserver((_, observer) => {
  if (!["Ready", "Exact"].includes(grade.textContent)) return;
  observer.disconnect();
  requestAnimationFrame(() => setTimeout(() => done((performance.now() - began) / 1000)));
}).observe(grade, { childList: true });
elements.run.click();
"""


def timed(action, *arguments):
    began = time.perf_counter()
    action(*arguments)
    return time.perf_counter() - began


def time_to_ready(db, url, page):
    def in_python(sql):
        db.query(sql, **OPTIONS).head(100)

    def over_http(sql):
        job = urllib3.request("POST", f"{url}/v1/jobs", json={"sql": sql, **OPTIONS}).json()
        path = f"{url}/v1/jobs/{job['id']}/snapshots"
        for line in urllib3.request("GET", path, preload_content=False):
            if line.startswith(b"data") and json.loads(line[5:]).get("ready"):
                return

    def by_command(sql):
        flags = ["--error=0.1", "--no-reuse", "--stop-when-ready", "--url", url]
        assert CliRunner().invoke(command, ["query", sql, *flags]).exit_code == 0

    ways = {
        "Python": partial(timed, in_python),
        "HTTP": partial(timed, over_http),
        "command": partial(timed, by_command),
        "web page": partial(page.execute_async_script, RUN_UNTIL_PAINTED),
    }
    for size, sql, repeats in (("small", SMALL, 41), ("large", LARGE, 5)):
        for name, way in ways.items():
            totals, added = [], []
            for _ in range(repeats):
                totals.append(way(sql))
                (job,) = db.jobs(limit=1)
                added.append(totals[-1] - job.wait_ready().elapsed)
                # The page takes the same query within half a second for a double click.
                time.sleep(0.5 if name == "web page" else 0.05)
                job.delete()
            print(
                f"{size}, {name}: ready in {median(totals) * 1e3:.0f} ms,"
                f" adding {median(added) * 1e3:.0f} (at worst {max(added) * 1e3:.0f})"
            )


def downloads(db, url, page, folder):
    job = db.submit(LARGE)
    rows = job.result()
    print(f"{len(rows):,} rows, {rows.nbytes / 1e6:.0f} MB in Arrow's form")

    def over_http(format):
        path = f"{url}/v1/jobs/{job.id}/snapshots/newest/rows?format={format}"
        for _ in urllib3.request("GET", path, preload_content=False).stream(1 << 20):
            pass

    def by_command(format):
        show = ["jobs", "show", job.id, "--url", url, "--format", format, "-o", os.devnull]
        subprocess.check_call([*FORESUM, *show])

    def from_page(format):
        page.find(f"[data-format={format}]").click()
        page.until(lambda: list(folder.glob(f"*.{format}")))
        next(folder.glob(f"*.{format}")).unlink()

    saving = {"behavior": "allow", "downloadPath": str(folder)}
    page.execute_cdp_cmd("Browser.setDownloadBehavior", saving)
    page.get(f"{url}/#{job.id}")
    page.expect("#grade", "Exact")
    formats = ["arrow", "parquet", "csv", "json"]
    ways = {
        "Python": (lambda _: db.job(job.id).result(), ["arrow"]),
        "HTTP": (over_http, formats),
        "command, with start-up": (by_command, formats),
        "web page, to disk": (from_page, ["parquet", "csv"]),
    }
    for name, (way, its_formats) in ways.items():
        for format in its_formats:
            seconds = median(timed(way, format) for _ in range(3))
            print(f"{name}, {format}: {seconds:.2f} s, {rows.nbytes / 1e6 / seconds:.0f} MB/s")


def main(source):
    print(f"load average: {os.getloadavg()[0]:.0f}")
    seconds = median(timed(subprocess.check_output, [*FORESUM, "--help"]) for _ in range(11))
    print(f"--help: {seconds * 1e3:.0f} ms")
    with (
        foresum.LocalCluster(coordinators=3, workers=4) as cluster,
        foresum.connect(cluster.url) as db,
        Page() as page,
        tempfile.TemporaryDirectory() as folder,
    ):
        url = cluster.url.partition(",")[0]
        db.add_table("events", source).wait()
        page.get(url)
        time_to_ready(db, url, page)
        downloads(db, url, page, Path(folder))
    print(f"load average: {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main(sys.argv[1])
