"""A job that stops repeats what it last said, which may name what is within a hidden view."""

from unittest.mock import Mock

import pytest

from foresum.coordinator.service.jobs import JobAnswers
from foresum.model.catalog.withholding import HIDDEN_VIEW
from foresum.model.job import Progress

LATE = "it could not meet its deadline of 10 s"
SKEWED = f"{LATE}: fragment 2 of 3: 1 of 3 tasks are done; the key t.tier = gold has 24 MB of rows"


@pytest.mark.parametrize(
    ("said", "may_know", "shown"),
    [(SKEWED, False, f"{LATE}: {HIDDEN_VIEW}"), (SKEWED, True, SKEWED), (LATE, False, LATE)],
)
def test_its_reader_learns_only_why_it_stopped(said, may_know, shown):
    access = Mock(**{"may_know_plan.return_value": may_know, "is_limited.return_value": False})
    stopped = Progress("c", state="stopped", message=said)
    assert JobAnswers(Mock(), access, Mock())._progress(Mock(), Mock(), stopped).message == shown
