"""Carries out one attempt at a client's call, by the rules in `receipts`.

Before each commit the attempt also makes sure that its client is still waiting. The commit expects
what the ledger held before that check, so it cannot follow anything that the client does after it
hangs up.
"""

from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress

from foresum.blobs import owns_drafts
from foresum.coordinator.access.guards import left_behind
from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.receipts import Call, Receipt
from foresum.ledger import Change, Mirror, fits, require_fit, revision_of
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import decode, encode
from foresum.model.errors import Error, Fenced, Unavailable, rebuild
from foresum.model.messages.api import Failure


class _Settled(Exception):
    """The call has a receipt, whether from this attempt or another."""

    def __init__(self, receipt: Receipt) -> None:
        self.receipt = receipt


class Attempt:
    def __init__(
        self,
        entries: Entries,
        mirror: Mirror,
        call: Call,
        require_caller: Callable[[], Awaitable[None]],
    ) -> None:
        """`require_caller` raises `Unavailable` if the client has hung up."""
        self._entries, self._mirror = entries, mirror
        self._call, self._require_caller = call, require_caller

    @property
    def place(self) -> tuple[str, int]:
        """The same for attempts at one call, if only refreshes have come between them."""
        mark = receipts.mark_key(self._call.table)
        return self._call.id, revision_of(self._mirror.records, mark)

    async def current(self) -> Entry | None:
        """The table as it now stands, for a call that waits on. Raises if its client has left."""
        await self._mirror.sync()
        await self._require_caller()
        record = self._mirror.records.get(key_of(self._call.table))
        return record and decode(record.value, Entry)

    @owns_drafts
    async def run(self, step: Callable[[], Awaitable[None]]) -> Entry | None:
        """Repeat a step, which ends in `commit`, until the call is settled. Gives its outcome."""
        try:
            while True:
                await self._admit(Receipt())
                try:
                    await step()
                except (Unavailable, Fenced):
                    raise
                except Error as error:
                    await self._fail(error)
        except _Settled as settled:
            receipt = settled.receipt
        with suppress(Unavailable):  # or the client's next call could seem older than this one
            await self._mirror.sync()
        if receipt.failure:
            raise rebuild(receipt.failure.error, receipt.failure.message)
        return receipt.entry

    async def commit(
        self,
        entry: Entry | None,
        revision: int,
        error: Error | None = None,
        rewriting: Mapping[str, int] = {},
        beside: Mapping[str, bytes] = {},
        claim: Change | None = None,
    ) -> None:
        """Write the table's entry, or remove it, and end the step. Returns only if that failed.

        The call may end in an `error` all the same. The keys in `rewriting` are expected at those
        revisions and written again, so that of two commits that read them only one succeeds.
        The records in `beside` are written in the same commit, which has the `claim` on quotas.
        """
        receipt = Receipt(entry, Failure.of(error) if error else None)
        change = receipts.together(await self._admit(receipt), *filter(None, [claim]))
        expect, put = {**change.expect, **rewriting}, change.put | dict.fromkeys(rewriting, b"")
        old = self._mirror.records.get(key_of(self._call.table))  # or else the commit fails
        if entry and (old is None or fits(old.value)):
            require_fit(f"the {entry.kind} {entry.name}", encode(entry))
        put |= {**beside, **left_behind(old and decode(old.value, Entry), entry)}
        change = Change(expect, put, change.delete)
        if entry is None:
            is_written = await self._entries.remove(self._call.table, revision, change)
        else:
            is_written = await self._entries.write(entry, revision, *change)
        if is_written:
            raise _Settled(receipt)

    async def _fail(self, error: Error) -> None:
        receipt = Receipt(failure=Failure.of(error))
        while await self._entries.ledger.commit(*await self._admit(receipt)) is None:
            pass
        raise _Settled(receipt)

    async def _admit(self, receipt: Receipt) -> Change:
        await self._mirror.sync()
        if earlier := receipts.receipt_of(self._mirror.records, self._call):
            raise _Settled(earlier)
        change = receipts.settle(self._mirror.records, self._call, receipt)
        await self._require_caller()
        assert change is not None
        return change
