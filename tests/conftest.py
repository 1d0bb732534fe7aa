"""Fixtures for tests that use a real cluster: a small ad log, its true answers, and clusters."""

from collections.abc import Callable, Iterator
from importlib import import_module
from pathlib import Path
from unittest.mock import patch

import pyarrow as pa
import pytest

import foresum
from foresum import native
from foresum.bench.adlog import AdLog
from foresum.bench.oracle import Oracle
from foresum.planner.compute.faults import FAILED

AD_LOG = AdLog(chunks=24, rows=20_000)
LONGEST = [
    "faults/test_harness",
    "faults/test_plants",
    "faults/test_five_coordinators",
    "faults/test_plants_in_routes",
    "faults/test_slow",
    "differential/test_differential",
    "estimate/test_calibration",
    "purge/test_purge",
    "simulation/test_schedules",
    "purge/test_returning",
    "stages/test_promises",
    "upgrade/test_releases",
]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--no-skips", action="store_true", help="Fail a test that would be skipped.")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The longest files go first, so that they run beside the others."""
    places = {f"tests/{name}.py": place for place, name in enumerate(LONGEST)}
    items.sort(key=lambda item: places.get(item.nodeid.partition("::")[0], len(places)))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Item):
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and item.config.option.no_skips:
        report.outcome, report.longrepr = "failed", report.longrepr[2]
    return report


@pytest.fixture(scope="session", autouse=True)
def _compiled_loops() -> None:
    """Or the first run on a machine would test only DuckDB's scans."""
    import_module("foresum.worker.node")
    native.wait()


@pytest.fixture(scope="session", autouse=True)
def _outlive_dead_tasks() -> Iterator[None]:
    """A part of a node that a test runs in its own process must not end pytest."""

    def report(error: Exception) -> None:
        raise error

    with patch("foresum.system._die_of", report):
        yield


@pytest.fixture(scope="session", autouse=True)
def _no_failed_estimate() -> Iterator[None]:
    """A bug in an estimate costs its job only the early answers, which few tests would notice."""
    close = foresum.LocalCluster.close

    def checked(cluster: foresum.LocalCluster) -> None:
        logs = [log.read_text(errors="replace") for log in cluster.folder.glob("*/node.log")]
        close(cluster)
        assert not [line for log in logs for line in log.splitlines() if FAILED in line]

    with patch.object(foresum.LocalCluster, "close", checked):
        yield


@pytest.fixture(autouse=True)
def _no_failed_estimate_here(caplog: pytest.LogCaptureFixture) -> Iterator[None]:
    yield
    assert FAILED not in [record.msg for record in caplog.get_records("call")]


@pytest.fixture(autouse=True)
def _no_ambient_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("URL", "TOKEN", "CA", "CONFIG"):
        monkeypatch.delenv(f"FORESUM_{name}", raising=False)
    monkeypatch.setenv("FORESUM_CACHE_MB", "0")  # or a command would leave a build running


@pytest.fixture(scope="session")
def ad_log(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("ad_log")
    for number in range(AD_LOG.chunks):
        AD_LOG.write(folder, number)
    return folder


@pytest.fixture(scope="session")
def true_answer(ad_log: Path) -> Callable[[str], pa.Table]:
    """DuckDB's answer to a query over `events`."""
    oracle = Oracle(ad_log, threads=1)
    return lambda sql: oracle.answer(sql)[0]


@pytest.fixture(scope="session")
def shared_cluster(ad_log: Path) -> Iterator[foresum.LocalCluster]:
    """One coordinator and two workers, with the ad log sampled as `events`. Do it no harm.

    The table has no rollups, so that its jobs have early snapshots and scans.
    """
    with foresum.LocalCluster(workers=2, planners=1, gateways=1) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, seed=1, rollups=False).wait()
        yield cluster


@pytest.fixture
def db(shared_cluster: foresum.LocalCluster) -> Iterator[foresum.Connection]:
    with foresum.connect(shared_cluster.url) as connection:
        yield connection
