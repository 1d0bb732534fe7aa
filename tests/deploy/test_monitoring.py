"""The metrics of a real cluster, and the alert rules that read them."""

import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pytest
import urllib3
from prometheus_client.parser import text_string_to_metric_families

import foresum
from foresum.model.config import Limits
from tests.waiting import eventually

ROOT = Path(__file__).parents[2]
ALERTS = ROOT / "examples/deploy/alerts.yml"
NAMES = re.compile(r"\bforesum_\w+")
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is missing")


@pytest.fixture(scope="module")
def cluster(ad_log):
    with foresum.LocalCluster(workers=1, planners=1, limits=Limits(uploaded_tables=0)) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log / "chunk-0000[0-3].parquet", private=True).wait()
            db.submit("SELECT count(*) FROM events").result()
        yield cluster


def scrape(cluster):
    return urllib3.request("GET", f"{cluster.url}/metrics").data.decode()


def value(cluster, name, **labels):
    families = text_string_to_metric_families(scrape(cluster))
    samples = [s for family in families for s in family.samples if s.name == f"foresum_{name}"]
    return sum(s.value for s in samples if labels.items() <= s.labels.items())


def promtool(*arguments, **options):
    done = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


@needs_promtool
def test_promtool_accepts_the_rules_and_the_metrics(cluster):
    promtool("check", "rules", "--lint-fatal", ALERTS)
    promtool("test", "rules", Path(__file__).with_name("alerts_test.yml"))
    promtool("check", "metrics", input=scrape(cluster))


def test_the_rules_and_the_manual_name_the_metrics_that_there_are(cluster):
    text = scrape(cluster)
    served = set(re.findall(r"^foresum_\w+", text, re.MULTILINE))
    assert set(NAMES.findall(ALERTS.read_text())) <= served
    families = {name for name in re.findall(r"TYPE (foresum_\w+)", text) if "_created" not in name}
    assert set(NAMES.findall((ROOT / "docs/operations/monitoring.md").read_text())) == families
    assert "events" not in text


def test_a_cluster_that_a_restore_has_left_closed_says_so(cluster, tmp_path):
    assert "foresum_closed 0" in scrape(cluster)
    with foresum.LocalCluster(tmp_path, workers=0, planners=1) as other:
        with foresum.connect(other.url) as db:
            db.upload("u", pa.table({"x": [1]}))
        (coordinator := other.nodes[0]).kill()
        for path in coordinator.folder.glob("ledger*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        coordinator.start()
        other.wait()
        eventually(lambda: value(other, "closed") == 1)


def test_refusals_are_counted_by_reason(cluster):
    with foresum.connect(cluster.url, "bob") as db:
        with pytest.raises(foresum.Denied):
            db.submit("SELECT count(*) FROM events")
        for name in "ab":
            with pytest.raises(foresum.Refused):
                db.upload(name, pa.table({"n": [1]}))
    counts = [value(cluster, "refusals_total", reason=r) for r in ("denied", "limit", "overloaded")]
    assert counts == [1, 2, 0]


def test_a_large_answer_shows_as_bytes_from_the_worker_to_the_planner(cluster):
    ends = {"process": "workers", "direction": "out"}, {"process": "planners", "direction": "in"}

    def carried():
        return [value(cluster, "network_bytes_total", **end) for end in ends]

    eventually(lambda: min(carried()) > 0)
    before = carried()
    with foresum.connect(cluster.url) as db:
        rows = db.submit("SELECT user_id, sum(price_micros) FROM events GROUP BY 1").result()
    eventually(lambda: all(b - a > 4 * len(rows) for a, b in zip(before, carried(), strict=True)))


def test_freshness_and_builds(cluster, ad_log, tmp_path):
    assert value(cluster, "builds", state="stored") == 1
    assert value(cluster, "synopsis_bytes", kind="samples") > 0
    assert value(cluster, "file_check_age_seconds_count") >= 1
    shutil.copy(ad_log / "chunk-00000.parquet", tmp_path)
    with foresum.connect(cluster.url) as db:
        table = db.add_table("late", tmp_path, samples=False)
        assert value(cluster, "tables", freshness="fresh") == 2
        (tmp_path / "torn.parquet").write_bytes(b"not Parquet")
        with suppress(foresum.TableError):
            table.refresh()
        with pytest.warns(UserWarning, match="may differ"):
            db.submit("SELECT count(*) FROM late").result(allow_stale=True)
        assert value(cluster, "tables", freshness="stale") == 1
        assert value(cluster, "stale_jobs_total") == 1
        cluster.nodes[1].kill()
        eventually(lambda: not db.pool().workers)
        table.alter(samples=True)
        assert value(cluster, "unsampled_chunks") == 1
        db.submit("SELECT sum(auction_id % 7) FROM events")
        eventually(lambda: value(cluster, "longest_wait_seconds") > 0)
