"""The asks that read the audit log, and that list and revoke tokens."""

import pyarrow as pa

from foresum.coordinator.access.tokens import Tokens
from foresum.coordinator.audit import records
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.audit.recorder import Recorder
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.ledger import Change, View
from foresum.model.catalog.access import Caller, Token
from foresum.model.catalog.audit import AuditFilter, NoteRefusal, NoteStranger, ReadAudit
from foresum.model.errors import Denied
from foresum.model.messages.tokens import CheckToken, ListTokens, RevokeToken, WhichRevoked

SYSTEM_TABLE, SYSTEM_ROWS = "system.audit", 100_000


class OversightAnswers:
    def __init__(
        self, store: JobStore, tokens: Tokens, recorder: Recorder, archive: Archive
    ) -> None:
        self._store, self._tokens, self._recorder, self._archive = store, tokens, recorder, archive
        self.answers: Answers = {
            ReadAudit: self._read,
            NoteStranger: self._note_stranger,
            NoteRefusal: self._note_refusal,
            ListTokens: self._list,
            RevokeToken: self._revoke,
            CheckToken: self._check,
            WhichRevoked: self._which_revoked,
        }

    async def system_table(self, caller: Caller) -> pa.Table:
        """The query that asks for it is recorded."""
        _require_auditor(caller)
        rows = await self._archive.read(AuditFilter(limit=SYSTEM_ROWS))
        return rows.rename_columns({"user": "user_name"})

    async def _read(self, _: Visit, ask: ReadAudit) -> pa.Table:
        _require_auditor(ask.caller)
        async with self._recorder.recording(records.of_ask(ask)):
            return await self._archive.read(ask.filter)

    async def _note_stranger(self, _: Visit, ask: NoteStranger) -> None:
        record = records.refused(records.blank("", "connect"), f"from {ask.address}: {ask.why}")
        await self._recorder.record(record)

    async def _note_refusal(self, _: Visit, ask: NoteRefusal) -> None:
        await self._recorder.record(records.refused(records.of_caller(ask.caller), ask.why))

    async def _list(self, _: Visit, ask: ListTokens) -> list[Token]:
        await self._store.mirror.sync()
        return self._tokens.of(ask.caller)

    async def _revoke(self, visit: Visit, ask: RevokeToken) -> None:
        def rule(_: View) -> Change | None:
            change = self._tokens.revocation(ask.caller, ask.id, ask.token)
            return change and change._replace(put=change.put | record)

        record = records.as_put(records.of_ask(ask))
        await self._store.mirror.sync()
        await visit.require_caller(ask.ticket)
        await self._store.settle(rule)

    async def _check(self, _: Visit, __: CheckToken) -> None:
        """The door has."""

    async def _which_revoked(self, _: Visit, ask: WhichRevoked) -> list[str]:
        return list(filter(self._tokens.is_revoked, ask.ids))


def _require_auditor(caller: Caller) -> None:
    if not caller.manages_all_jobs:
        raise Denied("only an operator who speaks for nobody else may read the audit log")
