"""A shortcut applies only to the features that it lists, and every feature has been judged."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum import scan, sql
from foresum.coordinator.jobs.reuse import question
from foresum.engine import Engine
from foresum.model import shortcuts
from foresum.model.codec import decode, encode
from foresum.model.job import ANSWERS_EDITION, Job, Request
from foresum.model.plan import Aggregate, Plan
from foresum.model.table import Column, Layout

ALL = {name: s for name, s in vars(shortcuts).items() if isinstance(s, shortcuts.Shortcut)}
COUNT = Aggregate("count", "1", "INTEGER", "BIGINT")
PLAN = Plan("t", ("x",), '(t."x" > 5)', (), (COUNT,), ())
JOB = Job("a", "ann", 1.0, Request("SELECT count(*) FROM t"), "t", None, edition=ANSWERS_EDITION)


@pytest.mark.parametrize("name", ALL)
def test_every_feature_is_classified(name):
    shortcut = ALL[name]
    assert not shortcut.unclassified(), f"list these as safe or unsafe for {name}, in shortcuts.py"
    assert not shortcut.safe & shortcut.unsafe
    assert shortcut.safe | shortcut.unsafe <= set(shortcuts.possible_features(shortcut.subject))


class LaterPlan(Plan, frozen=True):
    unnest: str = ""


class LaterRequest(Request, frozen=True):
    as_of: float | None = None


LaterPlan.__name__, LaterRequest.__name__ = "Plan", "Request"


def later_plan(**more):
    return LaterPlan(PLAN.table, PLAN.columns, PLAN.filter, (), (COUNT,), (), **more)


def pruned(plan):
    summaries = pa.table({"rows": [2, 2], "min0": [0, 7], "max0": [1, 8], "nulls0": [0, 0]})
    layout = Layout("parquet", (Column("x", "BIGINT"),))
    return sql.limits(Engine(), plan, layout, summaries, None).pruned.tolist()


def test_a_new_field_is_reported():
    assert shortcuts.FUSING._replace(subject=LaterPlan).unclassified() == {"Plan.unnest"}


def test_a_new_field_changes_nothing_until_it_is_used():
    assert scan.fuse_key(later_plan()) == scan.fuse_key(PLAN) is not None
    assert pruned(later_plan()) == [True, False]
    assert question(replace(JOB, request=LaterRequest(JOB.request.sql))) is not None


@pytest.mark.parametrize(
    "plan", [later_plan(unnest="x"), replace(PLAN, aggregates=(replace(COUNT, function="mode"),))]
)
def test_a_plan_with_an_unlisted_feature_is_neither_fused_nor_pruned(plan):
    assert scan.fuse_key(plan) is None
    assert pruned(plan) == [False, False]


def test_a_request_with_an_unlisted_feature_is_not_reused():
    assert question(replace(JOB, request=LaterRequest(JOB.request.sql, as_of=5.0))) is None


def test_a_join_that_names_no_lookup_is_not_fused():
    joined = replace(PLAN, joins='INNER JOIN (VALUES (1)) AS l0(c0) ON t."x" = l0.c0')
    assert scan.fuse_key(joined) is None
    with pytest.raises(ValueError, match="cannot share a scan"):
        scan.scan_many(None, [PLAN, joined], None, [], None)


def test_the_results_of_the_first_release_are_not_reused():
    fields = decode(encode(JOB), dict)
    del fields["edition"]
    assert question(decode(encode(fields), Job)) != question(JOB)
    assert question(replace(JOB, id="b", user="bob", submitted=2.0)) == question(JOB)
