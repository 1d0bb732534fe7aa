"""A failure's message may quote a user's value, so its cause travels beside it."""

from unittest.mock import Mock

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.coordinator.service.jobs import JobAnswers
from foresum.model.catalog.withholding import HIDDEN_VIEW
from foresum.model.config import Limits
from foresum.model.job import Progress
from foresum.model.tuning import ExchangeTuning, Tuning

SKEWED = "the key t.tier = no table has 3 GB of rows, and its task failed: Conversion Error: bad"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Nearly all the rows of `t` have the tier `no table`."""
    folder, count = tmp_path_factory.mktemp("tiers"), 400_000
    tiers = ["no table" if n % 50 else str(n) for n in range(count)]
    rows = {"tier": tiers, "n": range(count), "pad": [f"x{n:040}" for n in range(count)]}
    pq.write_table(pa.table(rows), folder / "0.parquet")
    tuning = Tuning(exchange=ExchangeTuning(task_bytes=1 << 20, one_node_bytes=8 << 20))
    limits = Limits(lookup_mb=1)
    with foresum.LocalCluster(workers=2, planners=1, tuning=tuning, limits=limits) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("t", folder, samples=False)
        yield cluster


@pytest.mark.parametrize(
    ("sql", "state"),
    [
        (
            "SELECT max(p) FROM (SELECT lag(pad) OVER (PARTITION BY tier ORDER BY n) p FROM t)",
            "42000",
        ),
        ("SELECT max(strptime(tier, '%Y')) FROM t WHERE n % 50 = 1", "42000"),
        ("SELECT max(tier::INT) FROM t", "22P02"),
    ],
)
def test_a_value_does_not_choose_the_sqlstate(cluster, sql, state):
    with (
        psycopg.connect(cluster.postgres_url) as connection,
        pytest.raises(psycopg.Error, match="no table") as raised,
    ):
        connection.execute(sql)
    assert raised.value.sqlstate == state


@pytest.mark.parametrize(
    ("message", "cause", "kept"),
    [(SKEWED, "conversion", "Conversion Error: "), ("gold Error: tier", "query", "")],
)
def test_only_the_cause_of_a_failure_within_a_hidden_view_is_shown(message, cause, kept):
    access = Mock(**{"may_know_plan.return_value": False, "is_limited.return_value": False})
    failed = Progress("c", state="failed", message=message, cause=cause)
    shown = JobAnswers(Mock(), access, Mock())._progress(Mock(), Mock(), failed)
    assert shown.message == kept + HIDDEN_VIEW
