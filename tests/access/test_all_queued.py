"""Some tests of access, audit, purges and writes again, with every job passing through the queue.

Set the same variable in the environment to run any other tests in that way.
"""

import pytest

from foresum.coordinator.jobs.turns import QUEUES_ALL
from tests.access import test_guards, test_identity, test_made_tables, test_what_a_job_names
from tests.access.test_guards import users
from tests.access.test_identity import ledger_store
from tests.access.test_made_tables import ann, cluster, source

__all__ = ["ann", "cluster", "ledger_store", "source", "users"]


@pytest.fixture(scope="module", autouse=True)
def _every_job_is_queued():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(QUEUES_ALL, "1")
        yield


def test_even_the_least_job_waits(secured):
    jobs = (secured.root.submit(f"SELECT {number}") for number in range(50))
    assert any(job.progress.awaits == "turn" for job in jobs)  # one may start before its reply


for module in test_guards, test_identity, test_made_tables, test_what_a_job_names:
    globals().update({name: test for name, test in vars(module).items() if name[:5] == "test_"})
