"""A failure's message may begin with a user's value."""

from unittest.mock import Mock

import pytest

from foresum.coordinator.service.jobs import JobAnswers
from foresum.gateway.postgres.messages import state_of
from foresum.model.errors import JobStopped
from foresum.model.job import Progress

SKEWED = "the key t.tier = no table has 3 GB of rows, and its task failed: Conversion Error: bad"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the first phrase chooses it")
def test_a_hot_keys_value_does_not_choose_the_sqlstate():
    assert state_of(JobStopped(SKEWED)) == "22P02"


def test_a_hot_key_within_a_hidden_view_is_not_named():
    access = Mock(**{"may_know_plan.return_value": False, "is_limited.return_value": False})
    failed = Progress("c", state="failed", message=SKEWED)
    shown = JobAnswers(Mock(), access, Mock())._progress(Mock(), Mock(), failed)
    assert "tier" not in shown.message
