"""A statement's first translation is of a mirror that may be behind, and never decides alone."""

from types import SimpleNamespace

import pytest

from foresum.gateway.postgres.statements import StatementRunner
from foresum.model.causes import JobFailed
from foresum.model.errors import QueryError
from foresum.model.messages.service import Translation


def connection(old, new="rows"):
    """The outcome of each translation. Only the one that may lag sees the old types."""

    async def meant(written, may_refuse=True, may_lag=False):
        if may_lag and old == "a mistake":
            raise QueryError("of the old types")
        sql = "old" if may_lag and old != new else "new"
        return sql, Translation(sql, refusal="no" * (may_lag and old == "a refusal"))

    async def answer(request):
        jobs.append(request)
        if isinstance(outcome := old if request == "old" else new, Exception):
            raise outcome
        return outcome

    async def holds(written, translation, answer=None):
        return translation.sql == "new"

    jobs = []
    return SimpleNamespace(_meant=meant, _holds=holds, _answer=answer), jobs


@pytest.mark.parametrize(
    "old", ["other rows", "a mistake", "a refusal", QueryError("no"), JobFailed("no", "")]
)
async def test_whatever_old_types_gave_is_not_shown(old):
    assert (await StatementRunner._answered(connection(old)[0], None))[2] == "rows"


async def test_an_error_that_holds_runs_one_job():
    own, jobs = connection(error := QueryError("no"), error)
    with pytest.raises(QueryError):
        await StatementRunner._answered(own, None)
    assert jobs == ["new"]
