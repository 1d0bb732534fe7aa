"""The queueing rule: whose turn it is, among urgent work and among exact work.

Work is ranked by its *usage*: the machine time that its user has lately been given, and is still
waiting for, for things no larger than it. Each larger thing that they wait for counts as one more
of its own size. The least usage goes first. A thing's size is the time that it has used and will
need, in classes that grow fourfold; a job's pass over its table is one thing, its folds are
another, and any other task is one by itself. So:

- Short work passes long work, its own user's too, and a job sinks as it outruns its forecast.
- A flood ranks by its total from the moment it arrives, behind the users who ask for less. So
  that even its reads stay behind their large jobs, the usage of a user who waits for more than a
  few urgent things is multiplied in proportion.
- *Closing* work, such as a rollup read, is all that its job needs, where a sample read or a scan
  is one step of several. It has an account of its own and counts for less. So in a crowd the
  jobs that need least go first, even a busy user's.
- Serving a job turns time awaited into time given, which leaves its usage as it was. So jobs
  finish one after another, where equal shares would finish them all together at the end.
- Both kinds of time fade with one half-life. So nothing waits for ever, and users who always have
  work get equal shares.
- Urgent time fades much sooner while its user waits for nothing. So a busy analyst's small job
  still passes others' large ones, and only one who never lets up stays behind.

As everything fades alike, the order changes only when something happens. A rank is therefore kept
as the logarithm of the usage plus the half-lives gone by, and is worked out again only for a user
whose work has changed.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from math import log2

from foresum.model.job import Allowance
from foresum.model.machine import MachineClass
from foresum.model.tuning import WorkerTuning
from foresum.worker.queueing.shares import LIGHT_DEBT, SMALL_DEBT, Shares

CLASSES = 8
CLOSING_LEAD = 8
"""Closing work has so many times less usage, and takes so many times more to be a flood."""
LEAST_WEIGHT, BLOCKING_SECONDS = 1 / 16, 8.0
"""A part of a job ranks by the job's need, and so alike on every worker, but never as less than the
first share of its own time. A long part holds up all the jobs that call on every worker. So its
share grows with its length, until one of so many seconds counts in full, even if it is closing."""
LEAST_USAGE = 1e-4
FORGOTTEN_HALF_LIVES = 16


@dataclass(eq=False)
class Demand:
    """A thing that is sized as a whole. Times are this machine's seconds."""

    since: float
    need: float = 0.0
    """What it is said to need still. Its queued items count instead if they come to more."""
    weight: float = 1.0
    """Its time here counts for this much, as this machine has more than its share of the thing."""
    used: float = 0.0
    size_class: int = 0

    def weigh(self, need: float, seconds: float, is_closing: bool) -> None:
        """For a part of so many seconds, of a job that needs so many of the pool."""
        self.weight = max(min(need / seconds, 1), LEAST_WEIGHT, _blocking(seconds, is_closing))


def _blocking(seconds: float, is_closing: bool) -> float:
    return min(seconds / BLOCKING_SECONDS, 1.0) * (CLOSING_LEAD if is_closing else 1)


@dataclass(eq=False, kw_only=True)
class Item:
    """What the queue knows of a task."""

    user: str
    demand: Demand
    is_urgent: bool
    order: tuple[float, ...]
    """Among its user's items of one size class, the least goes first."""
    allowance: Allowance | None = None
    """Its job's. Work for a table has none, and does not wait for a group's turn."""
    is_early: bool = False
    is_closing: bool = False
    """Whether its job should have an answer once a few such items are done."""
    is_runnable: bool = False
    left: float = 0.0
    """The predicted machine seconds of what it has not been charged for."""
    spent: float = 0.0
    """Those that it has been charged for."""


@dataclass(eq=False)
class _Account:
    """One user's urgent work, or their exact work; or of either, the items that are closing."""

    is_urgent: bool
    user: str
    is_closing: bool
    at: float
    given: list[float] = field(default_factory=lambda: [0.0] * CLASSES)
    """By size class, faded to the time `at`."""
    items: dict[Item, None] = field(default_factory=dict)
    ranks: list[float] = field(default_factory=list)
    first: Item | None = None
    jobs: int = 1
    """How many things it waits for, but for the smallest. At least one."""


class Queue:
    def __init__(self, machine: MachineClass, tuning: WorkerTuning) -> None:
        self._tuning, self._smallest = tuning, tuning.short_cpu / machine.cpu
        self.now = 0.0
        self._accounts: dict[tuple[bool, str, bool], _Account] = {}
        self._account_of: dict[Item, _Account] = {}
        self._changed: dict[_Account, None] = {}
        self._firsts: dict[bool, dict[_Account, tuple[float, ...]]] = {True: {}, False: {}}
        self._ahead: dict[_Account, float] = {}
        self._total: dict[_Account, float] = {}
        self._needy: set[_Account] = set()
        self._next_purge = 0.0
        self._shares = {True: Shares(), False: Shares()}

    @property
    def is_empty(self) -> bool:
        return not self._account_of

    def put(self, item: Item) -> None:
        """Add an item, or note that it has changed."""
        key = item.is_urgent, item.user, item.is_closing
        if (account := self._accounts.get(key)) is None:
            account = self._accounts[key] = _Account(*key, self.now)
        if self._account_of.get(item) is not account:
            self.remove(item)
            if item.allowance:
                self._shares[item.is_urgent].note(item.allowance)
            self._fade(account)
            self._account_of[item], account.items[item] = account, None
        self._changed[account] = None

    def remove(self, item: Item) -> None:
        if account := self._account_of.pop(item, None):
            self._fade(account)
            del account.items[item]
            self._changed[account] = None

    def charge(self, item: Item, seconds: float) -> None:
        """It has been given so much. A user pays even for an item that has since been removed."""
        demand, item.left = item.demand, max(0.0, item.left - seconds)
        if item.allowance:
            self._shares[item.is_urgent].charge(item.allowance, seconds)
        weight = max(demand.weight, _blocking(item.spent + seconds, item.is_closing))
        arrears, item.spent = (weight - demand.weight) * item.spent, item.spent + seconds
        demand.weight, seconds = weight, seconds * weight + arrears
        demand.used, demand.need = demand.used + seconds, max(0.0, demand.need - seconds)
        if account := self._accounts.get((item.is_urgent, item.user, item.is_closing)):
            self._fade(account)
            account.given[max(demand.size_class, self._class_of(demand.used))] += seconds
            self._changed[account] = None

    def first(self, *, is_urgent: bool) -> Item | None:
        firsts = self._due(is_urgent)
        return min(firsts, key=firsts.__getitem__).first if firsts else None

    def _due(self, is_urgent: bool) -> dict[_Account, tuple[float, ...]]:
        """Those of `_firsts` whose groups are not ahead of their shares."""
        self._refresh()
        firsts, shares = self._firsts[is_urgent], self._shares[is_urgent]
        if not shares.is_divided:
            return firsts
        allowed = {x: x.first.allowance for x in firsts if x.first and x.first.allowance}
        debts = shares.debts(allowed.values())
        light = log2(self._tuning.light) + self.now / self._tuning.half_life
        return {
            x: at
            for x, at in firsts.items()
            if x not in allowed
            or debts[allowed[x].group] <= (LIGHT_DEBT if at[0] <= light else SMALL_DEBT)
        }

    def first_of(self, user: str) -> Item | None:
        """Of one user's work that is not urgent."""
        self._refresh()
        return account.first if (account := self._accounts.get((False, user, False))) else None

    def runnable(self, *, is_urgent: bool) -> Iterator[Item]:
        """A group that is ahead of its share has none, or it could ride on others' scans."""
        return (i for account in self._due(is_urgent) for i in account.items if i.is_runnable)

    def place(self, item: Item) -> tuple[float, ...]:
        """What items of one urgency are sorted by. It starts with the rank."""
        self._refresh()
        return _place(self._account_of[item], item)

    def usage(self, item: Item) -> float:
        return float(2 ** (self.place(item)[0] - self.now / self._tuning.half_life))

    def given(self, item: Item) -> float:
        """The part of its usage that has been given already."""
        self._fade(account := self._account_of[item])
        return sum(account.given[: item.demand.size_class + 1])

    def backlogs(self) -> tuple[float, float]:
        """The seconds of work that a new small job would wait for, and of all the rest."""
        self._refresh()
        ahead = sum(self._ahead.values())
        return ahead, max(0.0, sum(self._total.values()) - ahead)

    def read_backlog(self) -> float:
        """The closing work among the first of the `backlogs`."""
        self._refresh()
        return sum(ahead for account, ahead in self._ahead.items() if account.is_closing)

    def urgent_backlog(self) -> float:
        """One average job of each user. A job passes a flood, so its length must not count."""
        self._refresh()
        return sum(total / each.jobs for each, total in self._total.items() if each.is_urgent)

    def users(self) -> int:
        """How many have work queued."""
        self._refresh()
        return len({account.user for account in self._total})

    @property
    def is_crowded(self) -> bool:
        """Whether many users wait for jobs that are not ready, and that need much of the pool."""
        self._refresh()
        return len(self._needy) >= self._tuning.crowd_users

    def is_ahead(self, item: Item) -> bool:
        """Whether it counts in the first of the `backlogs`."""
        return self._is_ahead(item, self.usage(item))

    def _is_ahead(self, item: Item, usage: float) -> bool:
        """A large job's few ranked chunks do count, as its planner tops them up by this figure."""
        own = 4 * self._smallest * 4**item.demand.size_class if item.is_early else 0.0
        return item.is_urgent and usage <= max(self._tuning.light, own)

    def _refresh(self) -> None:
        while self._changed:
            self._rank(self._changed.popitem()[0])
        if self.now > self._next_purge:
            horizon = FORGOTTEN_HALF_LIVES * self._tuning.half_life
            accounts, self._next_purge = self._accounts.items(), self.now + horizon
            self._accounts = {k: a for k, a in accounts if a.items or a.at > self.now - horizon}

    def _rank(self, account: _Account) -> None:
        for figures in (self._firsts[account.is_urgent], self._ahead, self._total):
            figures.pop(account, None)
        account.first = None
        self._needy.discard(account)
        if not account.items:
            return
        self._fade(account)
        now, half_life = self.now, self._tuning.half_life
        queued: dict[Demand, float] = {}
        for item in account.items:
            queued[item.demand] = queued.get(item.demand, 0.0) + item.left
        by_class, counts = account.given.copy(), [0.0] * CLASSES
        for demand, left in queued.items():
            awaited = max(left * demand.weight, demand.need)
            demand.size_class = self._class_of(demand.used + awaited)
            kept = 2 ** ((demand.since - now) / half_life)
            by_class[demand.size_class] += awaited * kept
            counts[demand.size_class] += kept
        excess = max(1.0, len(queued) / self._tuning.few_things) if account.is_urgent else 1.0
        if account.is_closing:
            excess = max(1.0, excess / CLOSING_LEAD) / CLOSING_LEAD
        usages = [
            excess * (no_larger + sum(counts[place + 1 :]) * self._smallest * 4**place / 2)
            for place, no_larger in enumerate(accumulate(by_class))
        ]
        account.ranks = [log2(usage + LEAST_USAGE) + now / half_life for usage in usages]
        self._total[account] = sum(queued.values())
        account.jobs = max(1, sum(demand.size_class > 0 for demand in queued))
        if account.is_urgent:
            ahead = (i for i in account.items if self._is_ahead(i, usages[i.demand.size_class]))
            self._ahead[account] = sum(item.left for item in ahead)
            if not account.is_closing and any(demand.need for demand in queued):
                self._needy.add(account)
        runnable = (item for item in account.items if item.is_runnable)
        account.first = min(runnable, key=lambda i: (i.demand.size_class, i.order), default=None)
        if account.first is not None:
            self._firsts[account.is_urgent][account] = _place(account, account.first)

    def _fade(self, account: _Account) -> None:
        if self.now > account.at:
            is_resting = account.is_urgent and not account.items
            half_life = self._tuning.resting_half_life if is_resting else self._tuning.half_life
            kept = 2 ** ((account.at - self.now) / half_life)
            account.given, account.at = [kept * seconds for seconds in account.given], self.now

    def _class_of(self, seconds: float) -> int:
        if seconds <= self._smallest:
            return 0
        return min(int(log2(seconds / self._smallest) / 2) + 1, CLASSES - 1)


def _place(account: _Account, item: Item) -> tuple[float, ...]:
    size_class = item.demand.size_class
    return account.ranks[size_class], size_class, *item.order
