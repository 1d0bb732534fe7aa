"""A handle on one job, which follows its snapshots and never steps back.

The handle remembers the newest manifest that it has seen, and holds each later one against it.
It stays with the coordinator that last answered, at first the one that owns the job.
"""

import secrets
import threading
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from hashlib import sha256
from math import inf
from typing import TYPE_CHECKING, Any, Self, TypeVar

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from foresum.client.present import harmless
from foresum.client.snapshot import Snapshot, Store
from foresum.client.transport import Reply, noting_interrupts, route
from foresum.model.codec import decode
from foresum.model.errors import Error, JobStopped, NotFound, QueryError, Stale, Unavailable
from foresum.model.job import Progress, Request
from foresum.model.messages.api import STORED, Answered, Compiled, JobInfo, Update
from foresum.model.messages.control import Event
from foresum.model.messages.outlook import Outlook
from foresum.model.plan import Plan
from foresum.model.snapshot import Manifest
from foresum.model.sql.statements import opens_a_write, read_statement

if TYPE_CHECKING:
    import pandas

T = TypeVar("T")

LONGEST_WAIT, MESSAGE_WAIT = 5.0, 0.5
_LEFT = "its job has left that version: its files have gone, or there was an upgrade or a purge"
MOVED = (
    "files have gone, or there was an upgrade or a purge, so from here on it counts its table's "
    "new version, and its earlier bounds are void"
)
WITHDRAWAL_SECONDS = 3.0
"""How long a Ctrl-C during a submit tries to cancel its job."""
TOO_LATE = "it is too late to cancel job {}, so its write takes effect"
IN_TRANSACTION = (
    "job {} is part of a Postgres transaction. Its write counts only if that commits, "
    "which the job does not show"
)


def is_change(sql: str) -> bool:
    """Whether it writes a table, a view or a schema."""
    with suppress(QueryError):
        return read_statement(sql).change is not None
    return False


def is_too_late(job: "Job") -> bool:
    """Whether it is a write that a cancel has just failed to stop."""
    is_write = opens_a_write(job.request.sql) and not awaits_commit(job)
    return is_write and job.progress.state in ("running", "exact")


def awaits_commit(job: "Job") -> bool:
    """Whether it is a Postgres connection's write. Its job cannot tell what became of that."""
    return job.uncommitted and is_change(job.request.sql)


@contextmanager
def ending_at_interrupt(job: "Job") -> Iterator[None]:
    """A Ctrl-C cancels the job, or gets a note that it is too late for its write."""
    try:
        yield
    except KeyboardInterrupt as interrupt:
        if job.progress.state == "running":
            job.cancel()
        if is_too_late(job):
            interrupt.add_note(TOO_LATE.format(job.id))
        raise


@contextmanager
def telling_outcome(job: "Job") -> Iterator[None]:
    """To lose sight of a job does not undo its write, though an error would seem to say so."""
    try:
        yield
    except Error as error:
        if is_too_late(job):
            is_done = job.progress.state == "exact"
            outcome = "has taken effect" if is_done else "may have taken effect, or may yet"
            error.args = (f"{error}. Even so, the write of job {job.id} {outcome}",)
        raise


class Job:
    def __init__(self, store: Store, info: JobInfo, near: int) -> None:
        self.id, self.user, self.submitted = info.id, info.user, info.submitted
        self.request, self.uncommitted = info.request, info.uncommitted
        self.progress = info.progress
        """How the job stood when last heard of. `refresh()` asks again."""
        self._store, self._transport, self._near = store, store.transport, near
        self._newest: Manifest | None = None
        self._prefetched: Update | None = None
        """The answer that came with its submit, until that is read or the job is asked after."""
        self._lock = threading.Lock()

    @classmethod
    def submit(cls, store: Store, request: Request, prefetch: bool = False, id: str = "") -> Self:
        """The id is chosen here, so that however often the call is repeated it makes one job."""
        path = route("jobs", id := id or secrets.token_hex(8))
        if is_change(request.sql):
            reply = store.transport.write("PUT", path, request)
        elif opens_a_write(request.sql):
            with noting_interrupts(path):
                reply = store.transport.call("PUT", path, request, is_urgent=True, is_copy=True)
        else:
            headers = {"Accept": STORED} if prefetch else None
            try:
                reply = store.transport.call("PUT", path, request, is_urgent=True, headers=headers)
            except KeyboardInterrupt:
                with suppress(Error):
                    cls._withdraw(store, path, request)
                raise
            if prefetch and not reply.body.startswith(b"{"):
                answered = _decoded(reply.body, Answered, id)
                job = cls(store, answered.job, reply.coordinator)
                job._prefetched = answered.update
                return job
        with noting_interrupts(path) if opens_a_write(request.sql) else nullcontext():
            return cls(store, reply.json(JobInfo), reply.coordinator)

    @classmethod
    def _withdraw(cls, store: Store, path: str, request: Request) -> None:
        """Nobody has its id. A cancel could overtake the submit, so that is settled first."""
        until = time.monotonic() + WITHDRAWAL_SECONDS
        reply = store.transport.call("PUT", path, request, until=until)
        if (job := cls(store, reply.json(JobInfo), reply.coordinator)).progress.state == "running":
            job._call("POST", "/cancel", until)

    def refresh(self) -> Progress:
        self.progress = self._call("GET").json(JobInfo).progress
        return self.progress

    def outlook(self) -> Outlook:
        """Its time and cost so far, about how long is left, and how many jobs it is behind."""
        return self._call("GET", "/outlook").json(Outlook)

    def cancel(self) -> None:
        """Stop the job. It keeps its snapshots."""
        self.progress = self._call("POST", "/cancel").json(JobInfo).progress

    def resume(self) -> "Job":
        """A job that takes this query to its exact answer: a new one, if this ended short of it.

        A write takes effect once, however often it is resumed, as its next job has a fixed id.
        """
        if awaits_commit(self):
            raise QueryError(
                f"{IN_TRANSACTION.format(self.id)}. Send it again only on that connection"
            )
        if self.refresh().state == "exact":
            return self
        request = replace(self.request, stop_when_ready=False, deadline=None, max_cost=None)
        is_write = opens_a_write(request.sql)
        if self.progress.state == "running" and (is_write or request == self.request):
            return self
        if self.uncommitted:
            raise QueryError(
                f"job {self.id} is part of a Postgres transaction, or reads a temporary table. "
                "Send its statement again on that connection"
            )
        if not is_write:
            return Job.submit(self._store, request)
        id = sha256(f"after {self.id} of {self.submitted}".encode()).hexdigest()[:16]
        try:
            reply = self._transport.call("GET", route("jobs", id))
        except NotFound:
            return Job.submit(self._store, request, id=id)
        return Job(self._store, reply.json(JobInfo), reply.coordinator).resume()

    def delete(self) -> None:
        """Stop the job and remove its snapshots."""
        self._store.listings.fetch_rest(self.id)
        self._call("DELETE")

    def snapshots(
        self,
        after: int = 0,
        timeout: float | None = None,
        on_wait: Callable[[str], object] | None = None,
    ) -> Iterator[Snapshot]:
        """The snapshots past version `after`, in rising order, until the job ends.

        Versions may be skipped, but not the first ready one or the last. Raises `JobStopped` if
        the job fails, and `Unavailable` if it is still running after `timeout` seconds.
        `on_wait` is told the job's message: what it waits for, or how far a wide job has got.
        """
        deadline = time.monotonic() + (inf if timeout is None else timeout)
        # A message that came between two calls ends neither of them.
        told, longest = "", MESSAGE_WAIT if on_wait else LONGEST_WAIT
        while True:
            wait = max(0.0, min(longest, deadline - time.monotonic()))
            update, self._prefetched = self._prefetched, None
            update = update or self._fetch(f"/next?after={after}&wait={wait:.3f}", Update, deadline)
            self.progress = progress = update.progress
            if on_wait and progress.state == "running" and progress.message not in ("", told):
                on_wait(told := progress.message)
            if update.manifest is not None and update.manifest.version > after:
                after = update.manifest.version
                yield self._accept(update.manifest, update.is_whole)
                if update.manifest.exact:
                    return
            if progress.state == "exact" and after > progress.version:
                raise Error(
                    f"job {self.id} became exact at version {progress.version}, before {after}. "
                    "If the cluster has been restored, follow the job again from the start"
                )
            if progress.state == "failed" and after >= progress.version:
                raise self.why_stopped()
            if progress.state != "running" and after >= progress.version:
                return
            if not wait and after >= progress.version:
                raise Unavailable(f"job {self.id} is still running after {timeout} s")

    def snapshot(self, version: int | None = None) -> Snapshot:
        """That acknowledged snapshot, or the newest."""
        if version is not None:
            manifest = self._fetch(f"/manifests/{version}", Manifest)
            if manifest.version != version:
                raise Error(f"asked for version {version} and was sent {manifest.version}")
            return self._accept(manifest)
        self._accept(self._fetch("/manifests/newest", Manifest))
        assert self._newest is not None
        return self._view(self._newest)

    def wait_ready(self, timeout: float | None = None) -> Snapshot:
        """The first ready snapshot."""
        for snapshot in self.snapshots(timeout=timeout):
            if snapshot.ready:
                return snapshot
        raise self.why_stopped()

    def wait_exact(self, timeout: float | None = None) -> Snapshot:
        if self._newest is not None and self._newest.exact:
            return self._view(self._newest)
        for snapshot in self.snapshots(timeout=timeout):
            if snapshot.exact:
                return snapshot
        raise self.why_stopped()

    def result(self, timeout: float | None = None, *, allow_stale: bool = False) -> pa.Table:
        """Wait for the exact answer. One that is stale raises `Stale`, unless that is allowed."""
        return self._fresh(timeout, allow_stale).values

    def to_pandas(
        self, timeout: float | None = None, *, allow_stale: bool = False
    ) -> "pandas.DataFrame":
        """As `result`. Its sums of integers are integers, unlike Arrow's."""
        return self._fresh(timeout, allow_stale).to_pandas()

    def _fresh(self, timeout: float | None, allow_stale: bool) -> Snapshot:
        snapshot = self.wait_exact(timeout)
        if not allow_stale:
            self.require_fresh(snapshot)
        return snapshot

    def require_fresh(self, snapshot: Snapshot, remedy: str = "pass allow_stale=True") -> None:
        """Raises `Stale` for a stale snapshot, unless the job was submitted with `allow_stale`."""
        if snapshot.stale and not self.request.allow_stale:
            raise Stale.of(snapshot.stale, remedy)

    def story(self) -> pa.Table:
        """A running job's chunks: `id`, `path`, `significance`, `state`, `machine`."""
        return pa.table(self._call("GET", "/story").json(dict[str, list[Any]]))

    def log(self) -> list[Event]:
        """What its planner did and met, each with an `age`, `state` and `text`."""
        return self._call("GET", "/log").json(list[Event])

    def plan(self) -> Plan:
        """Of a job of one stage. `compiled` serves any job."""
        if (plan := self.compiled().plan) is None:
            raise Error(f"job {self.id} is not one stage, so it has no one plan: use compiled()")
        return plan

    def compiled(self, stage: int = 0) -> Compiled:
        """Its plans, or that of one of the stages that its snapshots list, counted from 1."""
        return self._call("GET", f"/plan?stage={stage}").json(Compiled)

    def verify(self, version: int | None = None) -> list[str]:
        """Recompute a snapshot from its listed chunks and samples, and list how it differs."""
        from foresum.client.staged_verification import StagedVerification
        from foresum.client.verification import Verification

        snapshot, compiled = self.snapshot(version), self.compiled()
        change = read_statement(self.request.sql).change
        if change and (change.is_edit or compiled.job.unloads):
            raise Error(f"job {self.id} cannot be recomputed, as it only counts what it wrote")
        if (moves := len(compiled.job.left) - snapshot.moves) > 0:
            is_rehomed = moves <= compiled.job.rehomed  # which also pins the newest synopsis
            why = "its job has moved to newer samples" if is_rehomed else _LEFT
            was_cold = compiled.job.began_cold and not (snapshot.moves or snapshot.stages)
            if not (is_rehomed and was_cold):
                raise Error(f"snapshot {snapshot.version} cannot be recomputed, as {why}")
            compiled = replace(compiled, job=replace(compiled.job, synopsis=None))
        if compiled.plan is None or snapshot.stages:
            return list(StagedVerification(self._transport, self.compiled).faults(snapshot))
        return list(Verification(self._transport, compiled).faults(snapshot))

    def show(self) -> None:
        """In a notebook, show a table that updates until the job ends or is left to run."""
        from IPython.display import DisplayHandle

        place = DisplayHandle()
        place.display(repr(self))
        with suppress(KeyboardInterrupt):
            for snapshot in self.snapshots():
                place.update(snapshot)

    def __repr__(self) -> str:
        return f"<Job {self.id}: {self.progress.state}>"

    def _call(self, method: str, tail: str = "", until: float = inf) -> Reply:
        path, self._prefetched = route("jobs", self.id) + tail, None
        with telling_outcome(self):
            reply = self._transport.call(method, path, near=self._near, until=until)
        self._near = reply.coordinator
        return reply

    def _fetch(self, tail: str, kind: type[T], until: float = inf) -> T:
        return _decoded(self._call("GET", tail, until).body, kind, self.id)

    def _accept(self, manifest: Manifest, is_whole: bool = False) -> Snapshot:
        with self._lock:
            is_first, newest = self._newest is None, self._newest or manifest
            earlier, later = sorted([newest, manifest], key=lambda m: m.version)
            if fault := _fault(self.id, manifest) or _regression(earlier, later):
                raise Error(f"snapshot {manifest.version} of job {self.id} is refused: {fault}")
            self._newest = later
        has_moved = manifest.moves > newest.moves
        is_void = manifest.moves - manifest.rehomed > newest.moves
        is_void = is_void and not (manifest.names == ["rows"] and is_change(self.request.sql))
        for sentence in [MOVED] * is_void + [*manifest.warnings] * (is_first or has_moved):
            # It names the job, as Python shows each text only once.
            warnings.warn(harmless(f"job {self.id}: {sentence}"), stacklevel=2)
        with telling_outcome(self):
            return self._view(manifest, is_whole)

    def _view(self, manifest: Manifest, is_whole: bool = False) -> Snapshot:
        paths = self._store.listings.of(manifest, self._near, is_whole)
        return Snapshot(manifest, self._store, self.request.stop_when_ready, paths)

    def why_stopped(self) -> JobStopped:
        state, message = self.progress.state, self.progress.message
        what = "was cancelled" if state == "cancelled" else state
        why = "" if message in ("", state) else f": {message}"
        return JobStopped(f"job {self.id} {what}{why}")


def _decoded(body: bytes, kind: type[T], job: str) -> T:
    try:
        return decode(body, kind)
    except (msgspec.DecodeError, pa.ArrowException) as error:
        raise Error(f"a snapshot of job {job} cannot be read: {error}") from error


def _fault(job: str, manifest: Manifest) -> str | None:
    sets = manifest.scanned, manifest.sampled, manifest.pruned
    if manifest.format != 1:
        return f"it has format {manifest.format}, which needs a newer client"
    if manifest.job != job:
        return f"it belongs to job {manifest.job}"
    if len(sets[0] | sets[1] | sets[2]) != sum(map(len, sets)):
        return "it counts a chunk twice"
    if manifest.exact and manifest.sampled:
        return "it is exact but rests on samples"
    return None


def _regression(earlier: Manifest, later: Manifest) -> str | None:
    if earlier.moves < later.moves:
        return None
    if (earlier.table, earlier.moves) != (later.table, later.moves):
        return "the table's version changed"
    before, after = earlier.by_table(), later.by_table()
    if not all(at in after and before[at].scanned <= after[at].scanned for at in before):
        return "the set of scanned chunks shrank"
    return None
