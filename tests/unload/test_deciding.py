"""Of two rules that were made from one view and must exclude each other, only one can commit."""

from itertools import permutations

import pytest

from foresum.coordinator.jobs import rules
from foresum.ledger import Record, revision_of
from foresum.model.catalog.access import Caller
from foresum.model.codec import encode
from foresum.model.errors import Fenced
from foresum.model.job import Job, Request
from foresum.model.unload import STAGINGS, Destination, Staging

OUT, KEY = Destination("/out/a", token="t"), STAGINGS + "t"
JOB = Job("j", "ann", 0.0, Request("SELECT 1"), "", None, unloads=OUT)
RULES = {
    "create": lambda view: rules.create(view, JOB, "c0", 1, 0),
    "disown": lambda view: rules.disown(view, KEY),
    "decide": lambda view: rules.decide(view, JOB, 1, "plan", "report"),
    "cancel": lambda view: rules.cancel(view, "j", 0.0),
    "fail": lambda view: rules.conclude(view, "j", 1, "failed", "", 0.0),
}


def commit(view, change):
    if any(revision_of(view, key) != at for key, at in change.expect.items()):
        return False
    at = max(record.revision for record in view.values()) + 1
    view |= {key: Record(value=value, revision=at) for key, value in change.put.items()}
    return True


@pytest.fixture
def view():
    staging = Staging("j", Caller("ann", False, False), OUT, 0.0)
    return {KEY: Record(value=encode(staging), revision=1)}


@pytest.mark.parametrize(
    "names", [*permutations(["create", "disown"]), *permutations(["decide", "cancel", "fail"], 2)]
)
def test_the_second_loses(view, names):
    assert "create" in names or commit(view, RULES["create"](view))
    changes = [RULES[name](view) for name in names]
    assert [commit(view, change) for change in changes] == [True, False]


def test_no_job_is_recorded_with_a_staging_that_was_swept(view):
    assert commit(view, RULES["disown"](view))
    with pytest.raises(Fenced):
        RULES["create"](view)


def test_a_decided_job_can_only_be_finished(view):
    assert commit(view, RULES["create"](view)) and commit(view, RULES["decide"](view))
    assert RULES["cancel"](view) is None
    with pytest.raises(Fenced):
        RULES["fail"](view)
