"""Holds a record against the promises, and names each place where one was broken.

A call that got no answer, or was told to try elsewhere, breaks nothing while faults are on. An
answer must be right whenever it is given. A version counts as acknowledged from the moment that any
client received it, so every call that was sent later, to any coordinator, must know of it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from copy import copy
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain, groupby
from math import inf
from pathlib import PurePath
from typing import Any

from faults import backups, changes, purges, statements
from faults.auditing import unrecorded
from faults.oracle import Oracle
from faults.queries import LEARNT, QUERIES, table_in
from faults.record import (
    ANSWER,
    EXCUSED,
    MISS,
    Asked,
    AuditLog,
    Backup,
    Call,
    Edition,
    Event,
    Fault,
    Finding,
    Mishap,
    Record,
    TableCall,
    Witnessed,
    digest,
    table_bytes,
)
from faults.writers import undone

BUSY = 20
"""Faults are also counted apart if at least this many jobs were running when they began."""
CONFIDENCE = 0.95
"""The default, which every job of the load asks for."""
MISHAPS = {
    "unfit": "stayed unfit",
    "exited": "exited unasked",
    "crashed": "crashed:",
    "froze": "froze:",
    "short": "stayed short of copies:",
}


@dataclass
class Verdict:
    broken: dict[str, list[str]] = field(default_factory=dict)
    """Findings, under the names that docs/guide/promises.md gives the promises."""
    counts: dict[str, int] = field(default_factory=dict)
    faults: dict[str, int] = field(default_factory=dict)
    met: dict[str, int] = field(default_factory=dict)
    """How many jobs went each way. A check of a way that none went has shown nothing."""
    answers: dict[str, str] = field(default_factory=dict)
    """A digest of each query's exact answer. It is the same in every run on the same files."""


def check(record: Record, oracle: Oracle) -> Verdict:
    contents = _Contents(record, oracle)
    (_, events), *restored = backups.histories(record.events())
    verdict = _check(record, events, contents)
    verdict.counts["restores"] = len(restored)
    for file, history in restored:
        later = _check(record, history, contents)
        for promise, texts in later.broken.items():
            verdict.broken.setdefault(promise, []).extend(f"{file} restored: {t}" for t in texts)
        verdict.faults = dict(Counter(verdict.faults) + Counter(later.faults))
        verdict.counts["faults"] += later.counts["faults"]
        for what in ("jobs", "snapshots"):
            name = f"restored {what}"
            verdict.counts[name] = verdict.counts.get(name, 0) + later.counts[what]
    return verdict


def _check(record: Record, events: Sequence[Event], contents: "_Contents") -> Verdict:
    calls = [event for event in events if isinstance(event, Call)]
    faults = [event for event in events if isinstance(event, Fault)]
    mishaps = [event for event in events if isinstance(event, Mishap)]
    jobs = _jobs(calls)
    editions = [event for event in events if isinstance(event, Edition)]
    changing = {t: _Changing(record, t, editions, jobs) for t in changes.TABLES}
    met = Counter[str]()

    findings = list(_submits(calls))
    of_nodes = (m for m in mishaps if m.kind != "collapsed")
    findings += [("recovers", f"{m.node} {MISHAPS[m.kind]} {m.detail}".strip()) for m in of_nodes]
    findings += [("overload", m.node) for m in mishaps if m.kind == "collapsed"]
    stopped = {(job.id, "JobStopped") for job in jobs if job.has_failed}  # judged by their endings
    odd = (c for c in calls if c.error not in ("", *EXCUSED) and (c.job, c.error) not in stopped)
    findings += [("recovers", f"{c.op} {c.job} via {c.via}: {c.error}: {c.message}") for c in odd]
    table_calls = [event for event in events if isinstance(event, TableCall)]
    findings += [("tables", text) for text in undone(table_calls)]
    failed = (call for call in table_calls if call.error and call.error not in EXCUSED)
    findings += [("tables", f"{c.op} {c.table}: {c.error}: {c.message}") for c in failed]
    findings += [("audit", text) for text in unrecorded(events)]
    findings += [*statements.judge(events, met), *backups.judge(events), *purges.judge(events, met)]
    for asked in (event for event in events if isinstance(event, Asked)):
        met[what := f"{asked.query} by {asked.client}"] += 1
        if asked.outcome != "right":
            promise = "exact" if asked.outcome == "wrong" else "recovers"
            findings.append((promise, f"{what}: {asked.outcome} {asked.message}"))
    for job in jobs:
        if job.changing:
            held = changing[job.changing].audit(job, met)
        else:
            held = [*contents.audit(job), *_course(job, record, may_fail=False)]
        of_job = [*_order(job), *_durability(job), *_finality(job), *_unwarned(job, record), *held]
        met.update(_ways(job, record))
        findings += [(promise, f"job {job.id} ({job.query}): {text}") for promise, text in of_job]
    answers = (e for e in events if isinstance(e, Asked) and e.query == ANSWER)
    if not (any(job.versions for job in jobs) if calls else any(answers)):
        findings.append(("recovers", "no job published anything, so nothing was checked"))
    missed = (fault.kind for fault in faults if fault.kind.startswith(MISS))
    findings += [("recovers", f"{kind.removeprefix(MISS)} was not struck") for kind in missed]

    verdict = Verdict(faults=dict(Counter(fault.kind for fault in faults)))
    for promise, text in dict.fromkeys(findings):
        verdict.broken.setdefault(promise, []).append(text)
    verdict.answers, verdict.met = contents.answers, dict(sorted(met.items()))
    spans = [span for job in jobs if (span := job.span())]
    verdict.counts = {
        "faults": len(faults),
        f"faults under {BUSY} jobs or more": sum(
            sum(start <= fault.began < end for start, end in spans) >= BUSY for fault in faults
        ),
        "jobs": len(jobs),
        "snapshots": sum(len(job.versions) for job in jobs),
        "calls": len(calls),
        "calls unanswered": sum(call.error in EXCUSED for call in calls),
        "table writes": sum(call.op != "read" and not call.error for call in table_calls),
        "table reads": sum(call.op == "read" and not call.error for call in table_calls),
        "witnessed": sum(isinstance(e, Witnessed) and e.error not in EXCUSED for e in events),
        "audit records": min(
            (len(e.records) for e in events if isinstance(e, AuditLog)), default=0
        ),
        "nodes that exited unasked": len({m.node for m in mishaps if m.kind == "exited"}),
        "backups": sum(isinstance(e, Backup) and not e.error for e in events),
    }
    return verdict


class _Job:
    def __init__(self, id: str, submit: Call, calls: list[Call]) -> None:
        self.id, self.calls = id, sorted(calls, key=lambda call: call.received)
        self.query: str = submit.request["query"]
        self.error: float = submit.request["error"]
        self.reuses: bool = submit.request["reuse"]
        self.changing = table_in(submit.request["sql"], changes.TABLES)
        self.submitted = submit.submitted
        self.status = next((c for c in reversed(self.calls) if c.op == "status" and c.last), None)
        self.has_failed = bool(self.status and self.status.state == "failed")
        self.sent = min(call.sent for call in (submit, *calls))
        self.made = min((c.received for c in calls if not c.error), default=float("inf"))
        """It was made between these two times."""
        self.versions: dict[int, list[Call]] = defaultdict(list)
        for call in self.calls:
            if call.version and call.op not in ("status", "cancel"):
                self.versions[call.version].append(call)

    def known(self, at: float) -> int | None:
        """The highest version that any client had by then. None if none knew of the job itself."""
        answered = (c for c in self.calls if c.received < at and (c.version or not c.error))
        return max((call.version or 0 for call in answered), default=None)

    def wholes(self, record: Record) -> list[dict[str, Any]]:
        names = dict.fromkeys(call.whole for call in self.calls if call.whole)
        return [record.content(name) for name in names]

    def parts(self, record: Record) -> list["_Job"]:
        """It, with just the snapshots of each version of its table in turn."""
        tables = {
            version: record.content(call.whole)["table_version"]
            for version, calls in sorted(self.versions.items())
            for call in calls
            if call.whole
        }
        parts = []
        for _, versions in groupby(tables, tables.get):
            parts.append(part := copy(self))
            part.versions = {version: self.versions[version] for version in versions}
            part.calls = [call for calls in part.versions.values() for call in calls]
        return parts

    def span(self) -> tuple[float, float] | None:
        """From the reply to its submit until a client first held its exact answer."""
        accepted = [call.received for call in self.calls if call.op == "submit" and not call.error]
        last = self.versions[max(self.versions)] if self.versions else []
        return (accepted[0], last[0].received) if accepted and last else None


def _jobs(calls: list[Call]) -> list[_Job]:
    """The jobs that were accepted, and those that turned up although their submit had no reply."""
    by_seed = {call.request["seed"]: call for call in reversed(calls) if call.op == "submit"}
    submits = {call.job: call for call in calls if call.op == "submit" and not call.error}
    submits |= {job: by_seed[seed] for call in calls for job, seed in call.jobs.items()}
    by_job = defaultdict(list)
    for call in calls:
        by_job[call.job].append(call)
    return [_Job(job, submit, by_job[job]) for job, submit in submits.items()]


def _ways(job: _Job, record: Record) -> Iterator[str]:
    paths = next((call.paths for call in job.calls if call.op == "story"), {})
    if job.status and job.status.state == "exact":
        yield f"exact by {' and '.join(sorted(paths.keys() - {'pruned'})) or 'pruning'}"
        yield from next((call.steps for call in job.calls if call.op == "story"), ())
        if "rollup" in paths and job.changing:
            yield "exact by rollups of changing files"
        if "rollup" in paths and job.query == LEARNT:
            yield "exact by rollups that traffic chose"
    if job.status and job.status.state == "cancelled":
        yield "cancelled"
    wholes = job.wholes(record)
    early = [whole for whole in wholes if not whole["exact"]]
    if job.reuses and "scan" in paths and any(whole["cost"] == 0 for whole in wholes):
        yield "copied another job"
    if early:
        yield "had an early answer"
    if any(whole.get("rehomed") for whole in wholes):
        yield "moved, and kept its bounds"
    if any(whole["ready"] for whole in early):
        yield f"ready early: {QUERIES[job.query].kind}"


def _submits(calls: list[Call]) -> Iterator[Finding]:
    accepted = {call.job for call in calls if call.op == "submit" and not call.error}
    meant = Counter(c.request["seed"] for c in calls if (c.op, c.via) == ("submit", "python"))
    for call in calls:
        if call.op != "list":
            continue
        if call.error:
            yield "recovers", f"{call.via} cannot list jobs in the end: {call.message}"
        elif lost := accepted - set(call.jobs):
            yield "durable", f"{call.via} does not list the accepted jobs {sorted(lost)[:5]}"
        for seed, count in Counter(call.jobs.values()).items():
            if count > max(1, meant[seed]):
                yield "one_job", f"the submit with seed {seed} made {count} jobs"


def _order(job: _Job) -> Iterator[Finding]:
    for call in job.calls:
        if call.op == "stream" and (call.version or 0) <= (call.asked or 0):
            yield "versions_rise", f"{call.client} got version {call.version} after {call.asked}"
        if call.op == "read" and call.version not in (None, call.asked):
            yield "versions_rise", f"{call.via} gave version {call.version} for {call.asked}"
        if call.op in ("newest", "status", "cancel") and (call.version or not call.error):
            known = job.known(call.sent) or 0
            if (call.version or 0) < known:
                yield (
                    "versions_rise",
                    f"{call.via} gave {call.version} as newest at {call.sent:.3f}, "
                    f"after a client had received {known}",
                )


def _finality(job: _Job) -> Iterator[Finding]:
    told = [call for call in job.calls if call.op in ("status", "cancel") and not call.error]
    if any(call.op == "cancel" and call.state == "running" for call in told):
        yield "cancels", "it was running when its cancel was answered"
    if end := next((call for call in told if call.state != "running"), None):
        later = (call for call in told if call.sent > end.received or call.state != "running")
        if any((call.state, call.version) != (end.state, end.version) for call in later):
            yield "cancels", f"it changed after it was {end.state} at version {end.version}"
        if (newest := max(job.versions, default=0)) > (end.version or 0):
            yield "cancels", f"it has version {newest}, and was {end.state} at {end.version}"


def _durability(job: _Job) -> Iterator[Finding]:
    for version, calls in job.versions.items():
        for form in ("glance", "whole"):
            if len(seen := {getattr(call, form) for call in calls} - {""}) > 1:
                yield "durable", f"version {version} has had several contents: {sorted(seen)}"
    for call in job.calls:
        if not call.error or call.op in ("submit", "story"):
            continue
        wanted = (call.asked or 1) if call.op in ("read", "newest") else 0
        known = job.known(call.sent)
        if known is not None and wanted <= known and (call.last or call.error == "NotFound"):
            when = "in the end" if call.last else f"at {call.sent:.3f}"
            yield (
                "durable",
                f"{call.op} {call.asked or ''} via {call.via} {when}, with {known} acknowledged: "
                f"{call.error}: {call.message}",
            )


def _unwarned(job: _Job, record: Record) -> Iterator[Finding]:
    """No client is warned of the moves that a snapshot calls `rehomed`, so they may void nothing.

    The snapshots on both sides must be of one version, which the audits hold to one edition.
    """
    earlier: list[dict[str, Any]] = []
    for version, calls in sorted(job.versions.items()):
        for whole in map(record.content, {call.whole for call in calls} - {""}):
            if whole.get("rehomed"):
                for fault in _voided(earlier, whole, record):
                    yield "stale", f"version {version} says that a move voided nothing, but {fault}"
            earlier.append(whole)


def _voided(earlier: list[dict[str, Any]], later: dict[str, Any], record: Record) -> Iterator[str]:
    since = later["moves"] - later["rehomed"]
    if not any(whole["moves"] <= since for whole in earlier):
        yield "no snapshot from before that move shows it"
    after = record.content(later["chunks"])
    for whole in (whole for whole in earlier if whole["moves"] >= since):
        before = record.content(whole["chunks"])
        if (whole["table_version"], whole["stale"]) != (later["table_version"], later["stale"]):
            yield "its tables' version or staleness changed"
        if sorted(chain(*before.values())) != sorted(chain(*after.values())):
            yield "it lists other chunks"
        if not set(before["scanned"]) <= set(after["scanned"]):
            yield "it lacks chunks that were scanned"


class _Contents:
    """Checks what snapshots hold. Many hold the same, and that is checked once."""

    def __init__(self, record: Record, oracle: Oracle) -> None:
        self.answers: dict[str, str] = {}
        self._record, self._oracle = record, oracle
        self._audited: dict[tuple[object, ...], list[Finding]] = {}

    def audit(self, job: _Job) -> Iterator[Finding]:
        scanned = set[str]()
        for version, calls in sorted(job.versions.items()):
            for name in {call.whole for call in calls} - {""}:
                whole = self._record.content(name)
                if not CONFIDENCE <= whole["confidence"] <= 1:
                    yield "counted_once", f"version {version} states too low a confidence"
                before, scanned = scanned, set(self._record.content(whole["chunks"])["scanned"])
                if not before <= scanned:
                    yield "versions_rise", f"version {version} lacks chunks that were scanned"
                error = job.error if whole["ready"] else None
                key = (job.query, whole["rows"], whole["chunks"], whole["exact"], error)
                if key not in self._audited:
                    self._audited[key] = list(self._audit_one(*key))
                for promise, text in self._audited[key]:
                    yield promise, f"version {version}: {text}"

    def _audit_one(
        self, name: str, rows_name: str, lists_name: str, exact: bool, error: float | None
    ) -> Iterator[Finding]:
        query, oracle = QUERIES[name], self._oracle
        rows, lists = self._record.rows(rows_name), self._record.content(lists_name)
        values = [f"values.{column}" for column in (*query.keys, *query.measures)]
        bounds = [f"{side}.{column}" for side in ("low", "high") for column in query.measures]
        subtotals = [f"subtotal.{column}" for column in query.sums]
        if rows.column_names != [*values, *bounds, *subtotals, "headline"]:
            yield "counted_once", f"its columns, bounds and subtotals are {rows.column_names}"
            return
        for text in (
            *oracle.audit_chunks(name, lists, exact),
            *oracle.audit_subtotals(name, rows, lists["scanned"]),
            *oracle.audit_bounds(name, rows, error),
            *oracle.audit_extremes(name, rows),
        ):
            yield "counted_once", text
        if error is not None:
            yield from (("counted_once", text) for text in oracle.audit_ready(name, rows, error))
        if exact and (wrong := list(oracle.audit_exact(name, rows))):
            yield from (("exact", text) for text in wrong)
        elif exact:  # only a right answer sets the bits, as a job may be tried on a wrong edition
            answer = rows.select(values).sort_by([(column, "ascending") for column in values])
            bits = digest(table_bytes(answer))
            if self.answers.setdefault(name, bits) != bits:
                yield "exact", "its bits differ from another job's answer to the same query"


class _Changing:
    """Checks the jobs of a table whose files change, each against the editions it may have."""

    def __init__(
        self, record: Record, table: str, editions: list[Edition], jobs: Sequence[_Job] = ()
    ) -> None:
        self._jobs = [job for job in jobs if job.changing == table]
        self._record, self._is_pinned = record, table == changes.PINNED
        self._editions = changes.Editions(record, [e for e in editions if e.table == table])
        self._contents = lru_cache(8)(
            lambda n: _Contents(record, Oracle(record.edition(table, n), record.bills))
        )

    def audit(self, job: _Job, met: Counter[str]) -> list[Finding]:
        wholes, editions, parts = job.wholes(self._record), self._editions, job.parts(self._record)
        if self._is_pinned:
            tried = [list(self._as_pinned(job, e)) for e in editions.possible(job.sent, job.made)]
            findings = min(tried, key=len)
        else:
            findings = list(self._as_followed(job, parts, met))
        for part in [job] if self._is_pinned else parts:
            said = {(w["table_version"], str(w["stale"])) for w in part.wholes(self._record)}
            if len(said) > 1:
                findings.append(("stale", "its snapshots differ in their version or staleness"))
        if wholes and editions.was_stale(job.sent, job.made):
            met["answered from a table known to be stale"] += 1
            if not all(whole["stale"] for whole in wholes):
                findings.append(("stale", "it does not say that its table is known to be stale"))
        if job.has_failed:
            met["failed on a changed file"] += 1
        return findings

    def _as_followed(self, job: _Job, parts: list[_Job], met: Counter[str]) -> Iterator[Finding]:
        editions, before = self._editions, None
        for moves, part in enumerate(parts):
            edition, found = self._edition_of(part, met)
            yield from found
            if any(whole["moves"] < moves for whole in part.wholes(self._record)):
                yield "stale", "it does not say that it has moved to another version"
            if before and edition and not self._had_to_move(parts[moves - 1], before, edition):
                yield "stale", f"it went from edition {before.number} to {edition.number}"
            before = edition
        met["moved after its first snapshot"] += len(parts) > 1
        ended = min((c.received for c in job.calls if c.state == "failed"), default=inf)
        said = job.status.message if job.status and job.has_failed else ""
        lost = editions.lost(job.sent - changes.FRESH_SECONDS, ended)
        may_fail = len(lost) > changes.MOVES and any(file in said for file in lost)
        yield from _course(job, self._record, may_fail and bool(job.versions))

    def _had_to_move(self, part: _Job, newest: Edition, to: Edition) -> bool:
        """Until they have scanned a rewritten file, snapshots fit the editions on both sides.

        Other jobs that counted the same version of the table may show which of those it was.
        """
        record = self._record
        version = part.wholes(record)[0]["table_version"]
        others = (other for job in self._jobs for other in job.parts(record))
        alike = [other for other in others if other.wholes(record)[0]["table_version"] == version]
        fresh = (e for e in self._fresh(part) if e.number <= newest.number)
        return any(
            self._editions.changed_since(edition, to.changed + 1e-6)
            and not any(list(self._against(each, edition)) for each in (part, *alike))
            for edition in fresh
        )

    def _fresh(self, part: _Job) -> list[Edition]:
        """Those that it may count, the newest first."""
        first, whole = min(call.received for call in part.calls), part.wholes(self._record)[0]
        age = inf if whole["stale"] else changes.FRESH_SECONDS
        if not whole["stale"] and part.submitted is not None:
            age = min(age, max(0.0, part.submitted - whole["checked"]))
        return self._editions.fresh(part.sent - age, first)

    def _edition_of(self, part: _Job, met: Counter[str]) -> tuple[Edition | None, list[Finding]]:
        """The newest that its snapshots fit, if any, and what is wrong with them."""
        first, whole = min(call.received for call in part.calls), part.wholes(self._record)[0]
        if not whole["stale"] and whole["checked"] is None:
            text = "it says neither when its files were checked, nor that it is stale"
            return None, [("stale", text)]
        fresh, tried = self._fresh(part), []
        for edition in self._editions.fresh(-inf, first):
            tried.append(found := list(self._against(part, edition)))
            if not found and edition not in fresh:
                text = f"it counts edition {edition.number}, not {fresh[-1].number}"
                return edition, [("stale", text)]
            if not found:
                met[f"never refreshed, and {'stale' if whole['stale'] else 'fresh'}"] += 1
                return edition, []
        return None, min(tried, key=len)

    def _against(self, job: _Job, edition: Edition) -> Iterator[Finding]:
        for promise, text in self._contents(edition.number).audit(job):
            yield promise, f"{text} (edition {edition.number})"

    def _as_pinned(self, job: _Job, edition: Edition) -> Iterator[Finding]:
        said = job.status.message if job.status and job.has_failed else ""
        may_fail = any(file in said for file in self._editions.changed_since(edition))
        yield from self._against(job, edition)
        yield from _course(job, self._record, may_fail)
        gone = self._editions.changed_since(edition, job.sent)
        for whole in job.wholes(self._record):
            scanned = {PurePath(p).name for p in self._record.content(whole["chunks"])["scanned"]}
            if counted := gone & scanned:
                yield "stale", f"it counts {counted} as in edition {edition.number}, changed before"


def _course(job: _Job, record: Record, may_fail: bool) -> Iterator[Finding]:
    """From its first snapshot to its end."""
    ready, exact = [], []
    for version, calls in sorted(job.versions.items()):
        for whole in map(record.content, {call.whole for call in calls} - {""}):
            if whole["ready"]:
                ready.append(version)
            elif ready or whole["exact"]:
                yield "counted_once", f"version {version} is exact or follows ready, unready"
            if whole["exact"]:
                exact.append(version)
    status = job.status
    if status and status.state == "cancelled" and any(call.op == "cancel" for call in job.calls):
        if exact:
            yield "cancels", f"it is cancelled, and has the exact version {exact[0]}"
    elif status is None or status.state != "exact":
        said = f"{status.state or status.error}: {status.message}" if status else "gone"
        if not may_fail:
            yield "recovers", f"it was accepted, but in the end it is {said}"
    elif not exact or exact[0] != max(job.versions):
        yield "exact", f"it ended at version {status.version}, and its exact versions are {exact}"
    if any(call.op == "end" and call.state and not call.error for call in job.calls):
        streamed = {call.version for call in job.calls if call.op == "stream"}
        if skipped := {*ready[:1], *exact[:1]} - streamed:
            yield "versions_rise", f"its stream skipped the first ready or last version: {skipped}"
