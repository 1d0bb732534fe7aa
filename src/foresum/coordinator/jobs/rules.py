"""The rules of the ledger's job records: what may be committed, and who takes over a job.

There is no network, disk or clock here. Each rule looks at a `View`, which may be stale, and
returns a `Change` that expects the revisions it saw, so a stale view can only waste a commit. A
rule returns None if its work is done already. So the way to learn the outcome of a commit that
timed out is to catch up and apply the rule again.

    job/<id>                  the Job, rewritten only if it moves to a newer version of a table
    progress/<id>             its Progress; every change to the job compares and swaps this key
    snapshot/<id>/<version>   an acknowledged snapshot: its blobs, and its manifest if that is small
    deleted/<id>              its Charge, for a while, so that a late submit cannot bring it back
    staging/<token>           of a COPY: see `model.unload`
"""

import zlib
from collections import ChainMap
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import cast

from msgspec import Struct
from msgspec.structs import replace

from foresum.coordinator.access.identity import marks_in
from foresum.coordinator.catalog.receipts import intent_key
from foresum.ledger import Change, Record, View, require_fit, revision_of
from foresum.model.catalog.entry import FENCE
from foresum.model.catalog.groups import HOUR, Charge, table_digests
from foresum.model.causes import Cause
from foresum.model.codec import decode, encode
from foresum.model.errors import Fenced, NotFound
from foresum.model.job import Awaited, Job, JobState, Progress
from foresum.model.snapshot import Manifest
from foresum.model.synopses.rollup import Demand
from foresum.model.unload import STAGINGS, Staging

JOB, PROGRESS, SNAPSHOT, DELETED = "job/", "progress/", "snapshot/", "deleted/"
IN_LINE = "it waits for its turn"
AT_ONCE = 25
"""Records in one commit. etcd takes 128 writes, and deleting a job takes up to five."""


class Stored(Struct, frozen=True):
    """Where a snapshot is."""

    manifest: str
    pages: list[str]
    """These two are ids of blobs."""
    inline: bytes = b""
    """The manifest itself, compressed. If it is here, its blob is never written."""
    format: int = 1
    demand: Demand | None = None
    """The manifest's."""
    demands: list[Demand] = []
    """Those of its stages."""


def snapshot_key(job: str, version: int) -> str:
    return f"{SNAPSHOT}{job}/{version:08}"


def progress_of(view: View, job: str) -> Progress | None:
    record = view.get(PROGRESS + job)
    return record and decode(record.value, Progress)


def stored(view: View, job: str, version: int) -> Stored | None:
    record = view.get(snapshot_key(job, version))
    return record and decode(record.value, Stored)


def next_version(progress: Progress, after: int) -> int:
    """The one to show after `after`: the first ready one is never skipped, and others may be."""
    first_ready = progress.first_ready or 0
    return first_ready if first_ready > after else progress.version


def next_epoch(after: int, seat: int, seats: int) -> int:
    """Coordinators take turns in the epochs, so two that race for a job never use the same one."""
    return after + 1 + (seat - after) % seats


def heir(job: str, fit: Sequence[str]) -> str:
    """Which of the fit coordinators adopts a job. They agree, and share out a lost one's jobs."""
    return sorted(fit)[zlib.crc32(job.encode()) % len(fit)]


def require_undeleted(view: View, job: str) -> None:
    if DELETED + job in view:
        raise NotFound(f"job {job} was deleted")


def create(
    view: View, job: Job, owner: str, epoch: int, fence: int, beside: Mapping[str, bytes] = {}
) -> Change | None:
    """None if the id is taken, whether by this submit or by another try at it.

    `fence` is the revision that `FENCE` had when the job's tables were looked up.
    """
    require_undeleted(view, job.id)
    if PROGRESS + job.id in view:
        return None
    if revision_of(view, FENCE) != fence:
        raise Fenced("the versions of the tables may have been swept away")
    require_fit("the query", record := encode(job))
    expect = {PROGRESS + job.id: 0, DELETED + job.id: 0, FENCE: fence}
    if job.unloads:
        if staging_of(view, job) is None:
            raise Fenced("its staging folder has been removed")
        expect[STAGINGS + job.unloads.token] = view[STAGINGS + job.unloads.token].revision
    return Change(
        expect,
        {JOB + job.id: record, PROGRESS + job.id: encode(Progress(owner, epoch)), **beside},
    )


def resting_on(view: View, change: Change, premises: Mapping[str, int]) -> Change:
    """The same change, if those keys are still at those revisions."""
    if any(revision_of(view, key) != at for key, at in premises.items()):
        raise Fenced("the mirror was behind")
    return change._replace(expect={**change.expect, **premises})


def then(view: View, change: Change, rule: Callable[[View], Change | None]) -> Change:
    """In one commit: a change that only makes keys, and what the rule would do after it."""
    made = {key: Record(value, 0) for key, value in change.put.items()}
    after = rule(ChainMap(made, cast(dict[str, Record], view))) or Change({}, {})
    return Change(after.expect | change.expect, change.put | after.put, after.delete)


def enqueue(creating: Callable[[View], Change | None], job: str, view: View) -> Change | None:
    """What that rule gives, but for a job that is to wait for its turn."""
    if created := creating(view):
        progress = decode(created.put[PROGRESS + job], Progress)
        created.put[PROGRESS + job] = encode(replace(progress, message=IN_LINE, awaits="turn"))
    return created


def requeue(view: View, job: str) -> Change | None:
    """Its owner drops it. One that has a snapshot by now goes on."""
    progress = progress_of(view, job)
    if not progress or progress.state != "running" or progress.version or progress.awaits:
        return None
    return _swap(view, job, replace(progress, message=IN_LINE, awaits="turn"))


def charge_of(job: Job, progress: Progress) -> Charge:
    booked = job.user, job.allowance.group, (job.written or job.request).label
    return Charge(int(job.submitted // HOUR * HOUR), *booked, 1, progress.cost or 0.0)


def publish(
    view: View,
    epoch: int,
    manifest: Manifest,
    blob: str,
    now: float,
    source: str | None = None,
    inline: bytes = b"",
    carried: float = 0.0,
) -> Change | None:
    """The manifest's `blob` must be on a majority already, unless it is `inline`.

    A copy of another job's snapshot shares its pages, so its key, `source`, must still stand.
    So much of the manifest's cost was `carried` over from earlier epochs.
    """
    job, version = manifest.job, manifest.version
    if (done := stored(view, job, version)) and done.manifest == blob:
        return None
    progress = _held(view, job, epoch)
    if version <= progress.version:
        raise Fenced(f"job {job} is past version {version}")
    change = _swap(
        view,
        job,
        replace(
            _billed(progress, epoch, manifest.cost - carried),
            version=version,
            first_ready=progress.first_ready or (version if manifest.answer.ready else None),
            state="exact" if manifest.exact else "running",
            message="" if manifest.exact else progress.message,
            awaits="" if manifest.exact else progress.awaits,
            ended=now if manifest.exact else None,
            restarts=0,
            served_by=tuple(sorted(_sources(manifest).union(progress.served_by))),
        ),
    )
    pages = [page.blob for page in manifest.answer.pages]
    pages += {blob: None for stage in manifest.stages for blob in stage.lookups.values()}
    demands = [each.manifest.demand for each in manifest.stages if each.manifest.demand]
    change.put[snapshot_key(job, version)] = encode(
        Stored(blob, pages, inline, demand=manifest.demand, demands=demands)
    )
    if source is not None:
        if source not in view:
            raise Fenced(f"{source} was deleted")
        change.expect[source] = view[source].revision
    return change


def conclude(
    view: View,
    job: str,
    epoch: int,
    state: JobState,
    message: str,
    now: float,
    awaits: Awaited = "",
    cause: Cause = "",
) -> Change | None:
    """End a job on its owner's word or, with "running", note what it waits for."""
    progress = progress_of(view, job)
    news = {"epoch": epoch, "state": state, "message": message, "awaits": awaits, "cause": cause}
    if progress and progress == replace(progress, **news):
        return None
    ended = None if state == "running" else now
    held = _held(view, job, epoch)
    if ended is not None and _is_decided(view, job):
        raise Fenced(f"job {job} can only be finished")
    change = _swap(view, job, replace(held, **news, ended=ended))
    return change if state == "running" else change._replace(delete=_intent(view, job))


def bill(view: View, job: str, epoch: int, cost: float) -> Change | None:
    """Money is spent whoever owns the job by now, so a bill is never fenced."""
    if (left := view.get(key := DELETED + job)) and left.value:
        charge = decode(left.value, Charge)
        billed = Change({key: left.revision}, {key: encode(replace(charge, cost=cost))})
        return billed if cost > charge.cost else None
    progress = progress_of(view, job)
    if progress is None or cost <= dict(progress.bills).get(epoch, 0.0):
        return None
    return _swap(view, job, _billed(progress, epoch, cost))


def adopt(
    view: View, job: str, from_epoch: int, owner: str, epoch: int, is_setback: bool = True
) -> Change | None:
    """Once this commits, nothing from an earlier epoch can."""
    progress = progress_of(view, job)
    if progress and progress.epoch == epoch:
        return None
    held = _held(view, job, from_epoch)
    taken = replace(
        held, owner=owner, epoch=epoch, message="", awaits="", restarts=held.restarts + is_setback
    )
    return _swap(view, job, taken)


def move(view: View, job: Job, epoch: int, version: int, fence: int) -> Change | None:
    """Pin a newer version of its table, after that snapshot. `fence` is as for `create`."""
    progress = _held(view, job.id, epoch)
    if view[JOB + job.id].value == encode(job):
        return None
    if progress.version != version or revision_of(view, FENCE) != fence:
        raise Fenced(f"job {job.id} has published, or the version may have been swept away")
    if decision(view, job):
        raise Fenced(f"job {job.id} can only be finished")
    change = _swap(view, job.id, replace(progress, restarts=0))
    if job.makes and job.unloads:  # which it may only now have been given
        if staging_of(view, job) is None:
            raise Fenced("its staging folder has been removed")
        key = STAGINGS + job.unloads.token
        change.expect[key] = view[key].revision
    return Change(change.expect | {FENCE: fence}, change.put | {JOB + job.id: encode(job)})


def staging_of(view: View, job: Job) -> Staging | None:
    record = job.unloads and view.get(STAGINGS + job.unloads.token)
    staging = decode(record.value, Staging) if record else None
    return staging if staging and staging.job == job.id else None


def decision(view: View, job: Job) -> Staging | None:
    """The staging of a COPY that can now only be finished."""
    return staging if (staging := staging_of(view, job)) and staging.plan else None


def decide(view: View, job: Job, epoch: int, plan: str, report: str) -> Change | None:
    """It swaps the progress, so a cancel is either before it or too late.

    No `plan` takes back one that has proved impossible.
    """
    progress, staging = _held(view, job.id, epoch), staging_of(view, job)
    if staging is None:
        raise Fenced(f"job {job.id} has lost its staging folder")
    if bool(staging.plan) == bool(plan):
        return None
    key, change = STAGINGS + staging.destination.token, _swap(view, job.id, progress)
    change.expect[key] = view[key].revision
    change.put[key] = encode(replace(staging, plan=plan, report=report))
    return change


def disown(view: View, key: str) -> Change:
    """Of a staging that no recorded job has. Once this commits, none will."""
    staging = decode(view[key].value, Staging)
    expect = {each: revision_of(view, each) for each in (key, PROGRESS + staging.job)}
    return Change(expect, {key: encode(replace(staging, job=""))})


def cancel(view: View, job: str, now: float) -> Change | None:
    progress = progress_of(view, job)
    if progress is None or progress.state != "running" or _is_decided(view, job):
        return None
    progress = replace(progress, state="cancelled", message="cancelled", awaits="", ended=now)
    change = _swap(view, job, progress)
    return change._replace(delete=_intent(view, job))


def delete(view: View, job: str) -> Change | None:
    if (record := view.get(PROGRESS + job)) is None:
        return None
    keys = JOB + job, PROGRESS + job, f"{SNAPSHOT}{job}/", *_intent(view, job)
    own = decode(view[JOB + job].value, Job)
    if (charge := charge_of(own, decode(record.value, Progress))).label:
        charge = replace(charge, tables=table_digests(marks_in(own)))
    return Change({PROGRESS + job: record.revision}, {DELETED + job: encode(charge)}, keys)


def forget(view: View, key: str, up_to: int) -> Change | None:
    """Remove a key, unless it was written after that revision."""
    at = revision_of(view, key)
    return Change({key: at}, {}, (key,)) if 0 < at <= up_to else None


def for_each(
    view: View, rule: Callable[[View, str], Change | None], names: Iterable[str]
) -> Change | None:
    """The rule's changes in one commit. They must have no key in common."""
    changes = [change for name in names if (change := rule(view, name))]
    expect = {key: at for change in changes for key, at in change.expect.items()}
    put = {key: value for change in changes for key, value in change.put.items()}
    deleted = tuple(key for change in changes for key in change.delete)
    return Change(expect, put, deleted) if changes else None


def raise_fence(view: View, past: int) -> Change | None:
    return Change({FENCE: past}, {FENCE: b""}) if revision_of(view, FENCE) == past else None


def _billed(progress: Progress, epoch: int, cost: float) -> Progress:
    bills = dict(progress.bills) or ({0: progress.cost} if progress.cost else {})
    bills[epoch] = max(cost, bills.get(epoch, 0.0))
    return replace(progress, cost=sum(bills.values()), bills=tuple(bills.items()))


def _sources(manifest: Manifest) -> set[str]:
    if manifest.reused:
        return {"reuse"}
    if manifest.stages:
        return set().union(*(_sources(stage.manifest) for stage in manifest.stages))
    rolled, laid = manifest.rolled, manifest.laid
    sharded = manifest.shards.chunks if manifest.shards else laid
    chunks = {"summaries": manifest.pruned, "samples": manifest.sampled - sharded}
    chunks |= {"rollups": rolled, "layout": laid | sharded}
    chunks |= {"files": manifest.scanned - rolled - laid}
    return {source for source, served in chunks.items() if served}


def _intent(view: View, job: str) -> tuple[str, ...]:
    """Its key, if the job was to make a table."""
    makes = JOB + job in view and decode(view[JOB + job].value, Job).makes
    return (
        (key,) if makes and (key := intent_key(makes.name, makes.caller.user, job)) in view else ()
    )


def _is_decided(view: View, job: str) -> bool:
    return JOB + job in view and bool(decision(view, decode(view[JOB + job].value, Job)))


def _held(view: View, job: str, epoch: int) -> Progress:
    progress = progress_of(view, job)
    if progress is None or progress.state != "running":
        raise Fenced(f"job {job} has ended")
    if progress.epoch != epoch:
        raise Fenced(f"job {job} is in epoch {progress.epoch}, not {epoch}")
    return progress


def _swap(view: View, job: str, progress: Progress) -> Change:
    key = PROGRESS + job
    return Change({key: view[key].revision}, {key: encode(progress)})
