"""A mistake that is planted in a rewrite is an error, and never an answer."""

import pytest

from foresum.compiler.checking import Unsound
from foresum.compiler.expressions import constant
from foresum.compiler.fragments import cutter as fragments
from foresum.compiler.stages import cutter as stages
from foresum.compiler.stages.constants import Constants
from foresum.compiler.tree import Project
from tests.sql.test_routes import routes  # noqa: F401

SQL = """SELECT slot, sum(price) / (SELECT count(*) FROM bids) FROM bids
    WHERE price > (SELECT avg(price) FROM bids) GROUP BY 1"""


def mistyped(*given):
    """Gives a text for each value of a projection."""
    rel = given[-1]
    if not isinstance(rel, Project):
        return rel
    return Project(rel.inputs, dict.fromkeys(rel.items, constant("'1'", "VARCHAR")))


@pytest.mark.parametrize(
    ("route", "owner", "rule"),
    [
        ("usual", Constants, "_rule"),
        ("usual", stages, "with_plain_sums"),
        ("fragments", fragments, "with_filters_merged"),
    ],
)
def test_a_rewrite_that_changes_a_type_is_caught(routes, monkeypatch, route, owner, rule):  # noqa: F811
    routes.check(route, SQL)
    monkeypatch.setattr(owner, rule, mistyped)
    with pytest.raises(Unsound, match="type"):
        getattr(routes, route).answer(SQL)
