"""The asks that list and change groups, and the rows of `system.groups` and `system.usage`."""

import asyncio
import time
from dataclasses import dataclass

from msgspec.structs import astuple, replace

from foresum.coordinator.audit import records
from foresum.coordinator.jobs import groups
from foresum.coordinator.jobs.governor import Governor
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.usage import totals
from foresum.coordinator.restoring import own_revision
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.ledger import Change, View
from foresum.model.catalog.access import EVERYONE, Caller
from foresum.model.catalog.groups import GROUPS, GetOwnSettings, Group, ListGroups, SetGroup
from foresum.model.errors import Denied, NotFound

Row = tuple[object, ...]


@dataclass
class GroupAnswers:
    store: JobStore
    governor: Governor

    @property
    def answers(self) -> Answers:
        return {ListGroups: self._list, SetGroup: self._set, GetOwnSettings: self._own_settings}

    async def group_rows(self, caller: Caller) -> list[Row]:
        turns, usage = self.governor.turns, self.governor.groups.usage

        def row(name: str, group: Group) -> Row:
            jobs = turns.count("running", name), group.running_jobs, turns.count("queued", name)
            return name, group.weight, *jobs, usage.today(name, time.time()), group.daily_cost

        return [row(*each) for each in self._visible(caller).items()]

    async def usage_rows(self, caller: Caller) -> list[Row]:
        charges = self.governor.groups.usage.charges()

        def rows() -> list[Row]:
            own = (x for x in charges if caller.manages_all_jobs or x.user == caller.user)
            return [(float(x.hour), *astuple(x)[1:-1]) for x in totals(own)]

        return await asyncio.to_thread(rows)

    def _visible(self, caller: Caller) -> dict[str, Group]:
        known = self.governor.groups
        if caller.manages_all_jobs:
            return dict(sorted(known.all.items()))
        return {(name := known.name_for(caller)): replace(known[name], users=())}

    async def _list(self, _: Visit, ask: ListGroups) -> dict[str, Group]:
        await self.store.mirror.sync()
        return self._visible(ask.caller)

    async def _own_settings(self, _: Visit, ask: GetOwnSettings) -> dict[str, str]:
        return (known := self.governor.groups)[known.name_for(ask.caller)].settings

    async def _set(self, visit: Visit, ask: SetGroup) -> None:
        def rule(view: View) -> Change | None:
            change = groups.write(view, ask.name, ask.changes, own_revision(view, ask.since))
            return change and change._replace(put=change.put | record)

        if not ask.caller.manages_all_jobs:
            raise Denied("only an operator who speaks for nobody else may change a group")
        record = records.as_put(records.of_ask(ask))
        await self.store.mirror.sync()
        is_known = ask.name == EVERYONE or GROUPS + ask.name in self.store.mirror.records
        if ask.changes is None and not is_known:
            raise NotFound(f"there is no group {ask.name}")
        await visit.require_caller(ask.ticket)
        await self.store.settle(rule)
