"""Clients that write tables through coordinators that stall: the real rules of receipts.

A client sends each attempt at a call to any coordinator, and may try again, or give up, while that
attempt is still on its way. Attempts and commits are delayed for up to a minute, and nobody ever
notices a hang-up. So few receipts are kept that many attempts outlive their own.

The world is its own, so that it takes nothing from the chance of a seed's jobs.
"""

from dataclasses import dataclass
from math import inf

from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.entries import key_of
from foresum.coordinator.catalog.receipts import Call, Receipt
from foresum.ledger import Change, MemoryLedger, Record, revision_of
from foresum.model.catalog.entry import Entry
from foresum.model.codec import decode, encode
from foresum.model.errors import Fenced, Refused
from foresum.model.messages.api import Failure
from simulation.world import Routine, World, require

KINDS = ("add", "replace", "upload", "refresh", "drop")
DELAYS = (0.01,) * 12 + (0.3, 0.3, 2.0, 5.0, 60.0)
SILENCE = 1.0
RETRY = Failure("Fenced", "")
TOO_OLD = Failure("Refused", "")


@dataclass(eq=False)
class Write:
    """One call, as its client and the checker know it."""

    number: int
    kind: str
    table: str
    began: float
    ended: float = inf
    """When its client had its reply, or gave up."""
    reply: Receipt | None = None
    effect: Receipt | None = None
    """What it was to reply by the commit that carried it out."""


class Tables:
    def __init__(self, seed: int, trace: list[str] | None = None) -> None:
        self.world, self._ledger = World(seed), MemoryLedger()
        self.world.trace = trace
        self._chance, self._writes = self.world.random, list[Write]()
        self._revision = 0
        self._kept = self._chance.choice([2, 6, 100])

    def play(self) -> None:
        for _ in range(self._chance.randint(1, 3)):
            self._follow(self._client())
        self.world.run(10_000)

    def _follow(self, routine: Routine) -> None:
        if (seconds := next(routine, None)) is not None:
            self.world.after(seconds, None, self._follow, routine)

    def _delay(self) -> float:
        return self._chance.choice(DELAYS) * self._chance.uniform(0.5, 1.5)

    def _client(self) -> Routine:
        for _ in range(self._chance.randint(2, 6)):
            kind, table = self._chance.choice(KINDS), self._chance.choice("aaab")
            self._writes.append(write := Write(len(self._writes), kind, table, self.world.now))
            yield from self._call(write)
            write.ended = self.world.now
            if write.reply:
                self._check_reply(write, write.reply)
            yield self._chance.expovariate(2)

    def _call(self, write: Write) -> Routine:
        since = self._revision
        while self._chance.random() > 0.15:
            replies: list[Receipt] = []
            call = Call(str(write.number), write.table, since, write.kind != "refresh")
            self._follow(self._attempt(write, call, replies))
            yield 0.1
            yield 0.0 if replies else SILENCE
            if replies and replies[0].failure == TOO_OLD:
                break
            if replies and replies[0].failure != RETRY:
                write.reply = replies[0]
                return
            since = self._revision if replies else since
        self.world.note("a client gave up on a write", write)

    def _attempt(self, write: Write, call: Call, replies: list[Receipt]) -> Routine:
        """As `Attempt.run` does it."""
        yield self._delay()
        if write.ended < self.world.now:
            self.world.note("an attempt outlived its call", write)
        while not replies:
            view = dict(self._ledger.records)
            receipt, own = _work_out(write, view)
            try:
                change = receipts.settle(view, call, receipt)
            except (Fenced, Refused) as error:
                self.world.note(f"a write was {type(error).__name__.lower()}", write)
                replies.append(Receipt(failure=RETRY if isinstance(error, Fenced) else TOO_OLD))
                return
            if change is None:
                replies.append(receipts.receipt_of(view, call) or Receipt())
                return
            yield self._delay()
            if self._commit(Change(change.expect | own.expect, change.put | own.put, own.delete)):
                self._check_effect(write, receipt)
                self._follow(self._expire())
                yield self._delay()
                replies.append(receipt)

    def _expire(self) -> Routine:
        if change := receipts.expire(self._ledger.records, self._kept):
            yield self._delay()
            self._commit(change)

    def _commit(self, change: Change) -> bool:
        if update := self._ledger.propose(*change):
            self._revision = self._ledger.apply(update)
        return update is not None

    def _check_effect(self, write: Write, receipt: Receipt) -> None:
        self.world.note(f"a table's {write.kind} was settled", write, receipt)
        if receipt.failure:
            return
        require(write.effect is None, "{} took effect twice", write)
        require(write.reply is None, "{} took effect after its reply", write)
        write.effect = receipt
        for later in self._writes:
            is_later = later.table == write.table and later.began > write.ended
            if is_later and later.effect and later.kind != "refresh":
                require(False, "{} was undone by the older {}", later, write)

    def _check_reply(self, write: Write, reply: Receipt) -> None:
        wanted = None if reply.failure else reply
        require(write.effect == wanted, "{} was told {}", write, reply)


def _work_out(write: Write, view: dict[str, Record]) -> tuple[Receipt, Change]:
    """The call's reply, and its own change. The table's rows name the call that wrote it."""
    key = key_of(write.table)
    old = decode(view[key].value, Entry) if key in view else None
    expect = {key: revision_of(view, key)}
    if (write.kind == "add" and old) or (write.kind == "refresh" and not old):
        return Receipt(failure=Failure("TableError", write.kind)), Change({}, {})
    if write.kind == "drop":
        return Receipt(), Change(expect, {}, (key,))
    entry = Entry(name=write.table, rows=write.number, version=old.version + 1 if old else 1)
    return Receipt(entry), Change(expect, {key: encode(entry)})
