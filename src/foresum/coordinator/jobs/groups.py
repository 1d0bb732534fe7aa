"""The groups in the ledger: whose a job is, and what that allows it."""

import time
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.usage import Usage
from foresum.ledger import Change, Record, View, revision_of
from foresum.model.catalog.access import EVERYONE, Caller
from foresum.model.catalog.groups import GROUPS, Group
from foresum.model.codec import decode, encode
from foresum.model.config import Limits
from foresum.model.errors import Fenced, QueryError, Refused
from foresum.model.job import Allowance, Job, Progress
from foresum.model.strict import whole

MOST_GROUPS, LONGEST_NAME = 1000, 128
UNSET = Group()


def write(
    view: View, name: str, changes: dict[str, Any] | None, since: int | None
) -> Change | None:
    """The rule for a `SetGroup`."""
    if not (0 < len(name) <= LONGEST_NAME and name.isprintable()) or "/" in name:
        raise QueryError(f"a group's name has up to {LONGEST_NAME} characters, and no slash")
    old = record.value if (record := view.get(key := GROUPS + name)) else b""
    new = b"" if changes is None else encode(_changed(old, changes))
    if new == old:
        return None
    if since is not None and revision_of(view, key) > since:
        raise Fenced(f"the group {name} has been changed meanwhile")
    if not old and sum(k.startswith(GROUPS) and bool(view[k].value) for k in view) >= MOST_GROUPS:
        raise Refused(f"there may be {MOST_GROUPS} groups at most")
    return Change({key: revision_of(view, key)}, {key: new})


def _changed(old: bytes, changes: dict[str, Any]) -> Group:
    fields, defaults = asdict(decode(old, Group) if old else UNSET), asdict(UNSET)
    fields |= {name: defaults.get(name) if x is None else x for name, x in changes.items()}
    try:
        return whole(fields, msgspec.convert(fields, Group))
    except msgspec.ValidationError as error:
        raise QueryError(f"bad option: {error}") from error


def is_limited(job: Job) -> bool:
    """One that reads only uploads and system tables is free of its group's terms."""
    return bool(job.pins) or any(guard.is_made for guard in job.guards.values())


class Groups:
    def __init__(self, limits: Limits, store: JobStore) -> None:
        self.all, self.usage = {EVERYONE: UNSET}, Usage(store)
        self._limits, self._listing = limits, dict[str, list[str]]()
        """The second has, by user, the groups that list them."""
        self._store, self._seen = store, dict[str, float]()
        """When each running job was first seen here, as its submit's clock may be another's."""
        store.mirror.listeners.append(self._follow)
        store.listeners.append(self._note)

    def __getitem__(self, name: str) -> Group:
        """The jobs of one that has been dropped go by the default group's limits."""
        return self.all.get(name) or self.all[EVERYONE]

    def name_for(self, caller: Caller) -> str:
        """One that lists the user, or else one that the token names. The heaviest, if several."""
        named = [name for name in caller.groups if name in self.all and name != EVERYONE]
        names = self._listing.get(caller.user) or named
        return min(names, key=lambda name: (-self.all[name].weight, name), default=EVERYONE)

    def bind(self, job: Job, caller: Caller) -> Job:
        """With its group's terms."""
        if len(self.all) == 1 and self.all[EVERYONE] is UNSET:
            return job
        group, request = self.all[name := self.name_for(caller)], job.request
        if not is_limited(job):
            return replace(job, allowance=Allowance(name, group.weight))
        if why := self._overspent(name, now := time.time()):
            raise Refused(f"{why}. It starts anew at midnight, UTC")
        left = group.daily_cost and group.daily_cost - self.usage.today(name, now)
        most = min(filter(None, (group.job_cost, left)), default=None)
        job = replace(job, allowance=Allowance(name, group.weight, most))
        deadline, max_cost = request.deadline or group.deadline, request.max_cost or group.max_cost
        if (limited := replace(request, deadline=deadline, max_cost=max_cost)) != request:
            return replace(job, request=limited, written=job.written or request)
        return job

    def unready_jobs_per_user(self, name: str) -> int:
        return self[name].unready_jobs_per_user or self._limits.unready_jobs_per_user

    def why_to_stop(self, job: Job, progress: Progress, now: float) -> str:
        """Empty if a running job may go on."""
        group = self[name := job.allowance.group]
        seconds = group.job_seconds or self._limits.job_seconds
        if not is_limited(job):
            return ""
        age = now - self._seen.get(job.id, now)
        if seconds and age > seconds:
            return f"it reached the limit of {seconds:g} s for a job"
        if group.job_cost and (progress.cost or 0.0) > group.job_cost:
            return f"it reached the limit of {group.job_cost:g} credits for a job"
        deadline = job.request.deadline
        if progress.awaits == "turn" and deadline and age > deadline:
            return f"it could not meet its deadline of {deadline:g} s: {progress.message}"
        return self._overspent(name, now)

    def _overspent(self, name: str, now: float) -> str:
        most = self[name].daily_cost
        is_spent = most and self.usage.today(name, now) >= most
        return (
            f"the group {name} has spent its daily budget of {most:g} credits" if is_spent else ""
        )

    def _note(self, id: str) -> None:
        if id in self._store.running:
            self._seen.setdefault(id, time.time())
        else:
            self._seen.pop(id, None)

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        if not (keys := [key for key in changes if key.startswith(GROUPS)]):
            return
        for key in keys:
            self.all.pop(name := key.removeprefix(GROUPS), None)
            if (record := changes[key]) and record.value:
                self.all[name] = decode(record.value, Group)
        self.all.setdefault(EVERYONE, UNSET)
        self._listing = {}
        for name, group in self.all.items():
            for user in group.users:
                self._listing.setdefault(user, []).append(name)
