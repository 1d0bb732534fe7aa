"""A token that ends during a write does not make a write that landed seem refused."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.client.transport import Transport
from foresum.coordinator.service.dispatch import Door
from foresum.model.catalog.access import Caller
from foresum.model.errors import Denied, Unavailable
from foresum.model.job import Request
from foresum.model.messages.api import SINCE_HEADER
from foresum.model.messages.service import DropTable, ListTables, Sent, Submit
from foresum.model.messages.transactions import CommitSteps

ANN = Caller("ann", False, False, token=Mock())
WRITES = [
    CommitSteps(ANN, 1, "c", 1, "pg", {}),
    Submit(ANN, "j", Request("INSERT INTO t VALUES (1)"), 1, Sent()),
    DropTable(ANN, name="t", call="c", since=1, ticket=1),
    Submit(ANN, "j", Request("DROP VIEW v"), 1, Sent()),
    Submit(ANN, "j", Request("COPY t TO '/out'"), 1, Sent()),
]
READS = [ListTables(ANN), Submit(ANN, "j", Request("FROM t"), 1, Sent())]


@pytest.mark.parametrize("ask", WRITES + READS)
@pytest.mark.parametrize("was_unheard", [False, True])
async def test_a_write_is_denied_only_before_it_is_done(ask, was_unheard):
    def revoke(*_, **__):
        tokens.require_valid.side_effect = Denied.of_token("revoked")

    tokens, answer = Mock(), AsyncMock(side_effect=revoke)
    mirror = SimpleNamespace(
        records={}, sync=AsyncMock(side_effect=revoke if was_unheard else None)
    )
    door = Door("c", SimpleNamespace(mirror=mirror), Mock(), tokens, Mock(), Mock())
    door.is_open, door._record_refusal, is_denied = True, AsyncMock(), False
    try:
        await door.handlers({type(ask): answer})[type(ask)](None, ask)
    except Denied:
        is_denied = True
    assert is_denied == (was_unheard or ask in READS)
    assert ask in READS or answer.called != is_denied


@pytest.mark.parametrize(
    ("earlier", "why", "is_in_doubt"),
    [
        ([], Denied.of_token("revoked"), False),
        ([Unavailable("no reply")], Denied.of_token("revoked"), True),
        ([None], Denied.of_token("revoked"), True),
        ([None], Denied("t is private"), False),
        ([Unavailable("no reply")], Denied("t is private"), True),
    ],
)
def test_python_says_that_a_bad_token_settles_no_earlier_attempt(
    monkeypatch, earlier, why, is_in_doubt
):
    monkeypatch.setattr(Transport, "_ask", Mock(side_effect=[*earlier, why]))
    transport = Transport("http://127.0.0.1:1", None, None, None, 60.0)
    with pytest.raises(Denied, match=str(why)) as denial:
        transport.call("DELETE", "/v1/tables/t", headers={SINCE_HEADER: "1"})
    assert ("may yet take effect" in str(denial.value)) == is_in_doubt
