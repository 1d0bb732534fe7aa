"""Changes that share a commit come out as if each had its own."""

import asyncio
import random

import pytest

from foresum.ledger import Change, MemoryLedger, batcher
from foresum.ledger.batcher import FEW, Batcher
from foresum.model.errors import Unavailable


class Counted(MemoryLedger):
    def __init__(self):
        super().__init__()
        self.commits, self.reads, self.abandoned = [], 0, 0
        self.is_full, self.open = False, asyncio.Event()
        self.open.set()

    async def commit(self, expect, put, delete=()):
        self.commits.append(Change(expect, put, delete))
        await asyncio.sleep(0)
        try:
            await self.open.wait()
        except asyncio.CancelledError:
            self.abandoned += 1
            raise
        if self.is_full:
            raise Unavailable("no space")
        return await super().commit(expect, put, delete)

    async def revision(self):
        self.reads += 1
        await asyncio.sleep(0)
        return await super().revision()


def creations(group, count, size=1):
    return [
        group.commit(Change({f"k{n}": 0, "fence": 0}, {f"k{n}": bytes(size)})) for n in range(count)
    ]


async def test_a_crowd_shares_a_commit_and_its_reads_need_none():
    group = Batcher(ledger := Counted())
    *revisions, read = await asyncio.gather(*creations(group, 50), group.revision())
    assert (len(ledger.commits), ledger.reads, read) == (FEW + 1, 0, FEW + 1)
    assert revisions == [ledger.records[f"k{n}"].revision for n in range(50)]


@pytest.mark.parametrize("size", [1, 100_000])
async def test_no_commit_is_too_large_for_etcd(size):
    await asyncio.gather(*creations(Batcher(ledger := Counted()), 300, size))
    assert len(ledger.records) == 300
    for expect, put, _ in ledger.commits:
        assert max(len(expect), len(put)) <= 128 and sum(map(len, put.values())) < 1 << 20


async def test_a_stale_change_fails_alone():
    group = Batcher(ledger := Counted())
    await ledger.commit({}, {"k7": b"taken"})
    revisions = await asyncio.gather(*creations(group, 10))
    assert [n for n, revision in enumerate(revisions) if revision is None] == [7]


@pytest.mark.parametrize("seed", range(20))
async def test_every_change_that_succeeds_found_what_it_expected(seed):
    dice, keys = random.Random(seed), [f"{'ab'[n % 2]}/{n}" for n in range(30)]
    group, changes = Batcher(ledger := Counted()), []
    for number in range(40):
        expect = {key: dice.choice([0, 0, 0, 1]) for key in dice.sample(keys, 2)}
        delete = (dice.choice(["a/", *keys]),) if dice.random() < 0.1 else ()
        key = dice.choice(keys)
        is_deleted = key in delete or ("a/" in delete and key[0] == "a")  # no ledger takes both
        changes.append(Change(expect, {"c/" * is_deleted + key: bytes([number])}, delete))
    revisions = await asyncio.gather(*map(group.commit, changes))
    done = [(at, change) for at, change in zip(revisions, changes, strict=True) if at]
    replay = MemoryLedger()
    for at, change in sorted(done, key=lambda pair: pair[0]):
        replay._revision = at - 1
        assert await replay.commit(*change) == at
    assert replay.records == ledger.records


async def test_reads_go_on_while_writes_are_refused():
    group = Batcher(ledger := Counted())
    ledger.is_full = True
    calls = *creations(group, 10), group.revision()
    *failures, read = await asyncio.gather(*calls, return_exceptions=True)
    assert read == 0 and all(isinstance(failure, Unavailable) for failure in failures)


async def test_a_commit_that_hangs_holds_up_no_other_and_goes_with_its_last_caller(monkeypatch):
    monkeypatch.setattr(batcher, "FEW", 0)
    group = Batcher(ledger := Counted())
    ledger.open.clear()
    first, second = map(asyncio.create_task, creations(group, 2))
    while not ledger.commits:
        await asyncio.sleep(0)
    first.cancel()
    assert (await group.revision(), ledger.abandoned) == (0, 0)
    second.cancel()
    assert (await group.revision(), ledger.abandoned) == (0, 1)


async def test_in_a_known_crowd_even_the_first_calls_gather():
    group = Batcher(ledger := Counted())
    group.is_crowded = lambda: True
    assert all(await asyncio.gather(*creations(group, FEW))) and len(ledger.commits) == 1


async def test_one_stale_change_does_not_give_each_of_the_others_a_commit():
    group = Batcher(ledger := Counted())
    await ledger.commit({}, {"k70": b"taken"})
    revisions = await asyncio.gather(*creations(group, 100))
    assert [n for n, revision in enumerate(revisions) if revision is None] == [70]
    assert len(ledger.commits) < 20


async def test_a_slow_ledger_is_sent_few_commits(monkeypatch):
    monkeypatch.setattr(batcher, "STALLED_SECONDS", 3600)
    group, calls = Batcher(ledger := Counted()), []
    ledger.open.clear()
    for creation in creations(group, 20):
        calls.append(asyncio.create_task(creation))
        await asyncio.sleep(2 * batcher.GATHER_SECONDS)
    ledger.open.set()
    assert all(await asyncio.gather(*calls)) and len(ledger.commits) <= FEW + 2
