"""A connection to a cluster: its tables, and the way to its jobs."""

import glob
import json
import os
import time
import warnings
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, Literal, Self, TypeVar
from urllib.parse import urlencode

import msgspec
import numpy as np
import pyarrow as pa

from foresum.client.job import Job, ending_at_interrupt, is_change
from foresum.client.present import harmless
from foresum.client.snapshot import Snapshot, Store
from foresum.client.transport import Reply, Transport, route
from foresum.client.uploading import rows_of
from foresum.model.arrow.export import MEDIA_TYPES
from foresum.model.catalog.access import Token
from foresum.model.catalog.entry import Follow
from foresum.model.catalog.groups import Group
from foresum.model.catalog.purge import PurgeInfo
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.errors import Error, JobStopped, QueryError, TableError
from foresum.model.job import SEEDS, Request, Tolerance
from foresum.model.messages.api import (
    NO_ROOM,
    Announcement,
    JobInfo,
    NewTable,
    PoolInfo,
    Sharing,
    TableInfo,
    TableOptions,
)
from foresum.model.sql.parameters import portable
from foresum.model.strict import whole
from foresum.model.success import is_success

T = TypeVar("T")
Paths = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]
Params = Sequence[Any] | Mapping[str, Any]

PURGE_QUIET_SECONDS = 20.0
PURGE_POLL_SECONDS = 0.25


def connect(
    url: str | None = None,
    user: str | None = None,
    *,
    token: str | None = None,
    ca: str | os.PathLike[str] | None = None,
    timeout: float = 60.0,
) -> "Connection":
    """Connect to the cluster whose coordinators `url` names.

    `url`, `token` and `ca` (the certificate of the cluster's authority) default to FORESUM_URL,
    FORESUM_TOKEN and FORESUM_CA. A call raises `Unavailable` once no coordinator has been able to
    answer it for `timeout` seconds.
    """
    url = url or os.environ.get("FORESUM_URL")
    if not url:
        raise Error("no cluster to connect to: give a URL, or set FORESUM_URL")
    token = token or os.environ.get("FORESUM_TOKEN") or None
    ca = os.fspath(ca) if ca else os.environ.get("FORESUM_CA") or None
    return Connection(Transport(url, user, token, ca, timeout))


class Table:
    """A table, as it stood when last heard of."""

    def __init__(self, transport: Transport, info: TableInfo) -> None:
        self.name, self.info, self._transport = info.name, info, transport

    def wait(self) -> Self:
        """Return once the table's samples are stored, and the rollups that its jobs call for."""
        self._update(self._transport.call("GET", route("tables", self.name, "sampled")))
        if self.info.problem.startswith(NO_ROOM):
            warnings.warn(harmless(f"table {self.name}: {self.info.problem}"), stacklevel=2)
        return self

    def refresh(
        self,
        *,
        forget_absent: bool = False,
        accept_erased: bool = False,
        remove: str = "",
        accept: str = "",
        remove_doubted: bool = False,
        keep_doubted: bool = False,
        set_aside: str = "",
    ) -> "Table":
        """Pick up new, removed and rewritten files. Running jobs keep their version.

        With `forget_absent`, the files of absent workers and lost disks count as removed. With
        `accept_erased`, files count though a purge erased them. `remove` is a glob for files to
        remove, of those that no worker is seen to have. `accept` is one for files to count, though
        they are in doubt or left out. `remove_doubted` and `keep_doubted` settle all the doubts.
        `set_aside` is a glob for files to do without, until they change or are accepted.
        """
        options = {"forget_absent": forget_absent, "accept_erased": accept_erased, "remove": remove}
        options |= {
            "remove_doubted": remove_doubted,
            "keep_doubted": keep_doubted,
            "accept": accept,
            "set_aside": set_aside,
        }
        path = f"{route('tables', self.name, 'refresh')}?{urlencode(options)}"
        return _warned(self._update(self._transport.write("POST", path)))

    def announce(
        self,
        paths: Paths = (),
        *,
        remove: Paths = (),
        accept_removed: bool = False,
        accept_erased: bool = False,
    ) -> "Table":
        """Have these files of an announced table count, and return once they have their copies.

        Each path is from its worker's data folder. The paths or globs in `remove` stop counting at
        the same moment. To replace a file, name it in both. Bytes that have left a path count
        there again only with `accept_removed`.
        """
        lists = {"paths": _listed(paths), "remove": _listed(remove)}
        files = _checked(
            Announcement, **lists, accept_removed=accept_removed, accept_erased=accept_erased
        )
        path = route("tables", self.name, "files")
        return _warned(self._update(self._transport.write("POST", path, files)))

    def alter(
        self,
        *,
        samples: bool | None = None,
        rollups: bool | None = None,
        pinned: bool | None = None,
        private: bool | None = None,
        refresh_every: float | None = None,
        copies: int | None = None,
        retention: float | None = None,
        follow: Follow | None = None,
        max_age: float | None = None,
    ) -> Self:
        """Change these options, and keep all that is built and still wanted.

        `refresh_every=0` stops the timer, and `retention=0` withdraws the retention.
        """
        options = _checked(
            TableOptions,
            samples=samples,
            rollups=rollups,
            pinned=pinned,
            private=private,
            refresh_every=refresh_every,
            copies=copies,
            retention=retention,
            follow=follow,
            max_age=max_age,
        )
        return self._update(self._transport.write("PATCH", route("tables", self.name), options))

    def columns(self) -> dict[str, str]:
        """The SQL type of each."""
        reply = self._transport.call("GET", route("tables", self.name, "columns"))
        return reply.json(dict[str, str])

    def drop(self) -> None:
        """Remove the table and all that was derived from it, but none of its files."""
        self._transport.write("DELETE", route("tables", self.name))

    def __repr__(self) -> str:
        return f"<Table {self.name!r}: {self.info.rows:,} rows>"

    def _update(self, reply: Reply) -> Self:
        if reply.body:  # a caller who lost the table during a refresh is told nothing of it
            self.info = reply.json(TableInfo)
        return self


class Connection:
    """Safe to share between threads."""

    def __init__(self, transport: Transport) -> None:
        self._transport, self._store = transport, Store(transport)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Jobs carry on without it."""
        self._store.listings.fetch_rest()
        self._transport.close()

    def add_table(
        self,
        name: str,
        source: str | os.PathLike[str],
        samples: bool = True,
        seed: int | None = None,
        replace: bool = False,
        rollups: bool = True,
        *,
        private: bool | None = None,
        pinned: bool = False,
        refresh_every: float | None = None,
        copies: int | None = None,
        forget_absent: bool = False,
        accept_erased: bool = False,
        retention: float | None = None,
        accept: str = "",
        follow: Follow = "watched",
        max_age: float | None = None,
        **reader: Any,
    ) -> Table:
        """Make a table of a file, folder, glob or URL. It can be queried when this returns.

        A `private` table is read only by its owner, operators and those granted it.
        It follows its source, unless it is `pinned` to its files as of each refresh.
        For a `workers:` source, the pool keeps so many live `copies` of each file, and you may
        state the `retention`: the age in seconds from which you delete files. With
        `follow="announced"`, it has the files that are there now, and only `announce` changes that.
        `reader` states what the files leave in doubt: `format`, `types`, `date_format`, `nulls`,
        `accept_duplicates`; for JSON, `quoted_numbers`; and for CSV, `header`, `columns`, `skip`,
        `separator`, `quoting`, `decimal`, `encoding`, `all_rows` and `accept_unterminated`.
        """
        if not (isinstance(name, str) and name):
            raise TableError(f"a table needs a name, not {name!r}")
        if not (isinstance(source, str | os.PathLike) and source):
            raise TableError(f"a source is one file, folder, glob or URL, not {source!r}")
        source = os.fspath(source)
        if "://" not in source and not source.startswith("workers:"):
            source = _absolute(source)
        table = _checked(
            NewTable,
            source=source,
            samples=samples,
            rollups=rollups,
            seed=_folded(seed),
            replace=replace,
            private=private,
            pinned=pinned,
            refresh_every=refresh_every,
            copies=copies,
            forget_absent=forget_absent,
            accept_erased=accept_erased,
            retention=retention,
            accept=accept,
            follow=follow,
            max_age=max_age,
            reader=reader,
        )
        return _warned(self._table(self._transport.write("PUT", route("tables", name), table)))

    def upload(
        self, name: str, frame: object, replace: bool = False, *, private: bool | None = None
    ) -> Table:
        """Store a small pandas, Polars or Arrow table, for queries to join to.

        It is private, unless `private=False` shares it with everyone.
        """
        try:
            data = bytes(table_to_bytes(rows_of(frame)))
        except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
            raise TableError(f"cannot upload {name}: {error}") from error
        path = f"{route('tables', name, 'rows')}?replace={replace:d}"
        path += "" if private is None else f"&private={private:d}"
        return self._table(self._transport.write("PUT", path, data))

    def grant(
        self,
        table: str | Table,
        user: str | None = None,
        *,
        group: str | None = None,
        columns: Sequence[str] | None = None,
        without: Sequence[str] | None = None,
    ) -> None:
        """Let a user or a group read a private table, and the jobs that read it.

        Either `columns` or `without` limits that to some of the columns that it has now.
        """
        path = _grant_route(table, user, group)
        if without is not None:
            if columns is not None:
                raise QueryError("give either columns or without")
            known = self.table(_name_of(table)).columns()
            left_out = {name.lower() for name in _checked(Sharing, columns=without).columns or ()}
            if unknown := left_out - {name.lower() for name in known}:
                raise TableError(f"{_name_of(table)} has no column {min(unknown)}")
            columns = [name for name in known if name.lower() not in left_out]
        self._transport.write("PUT", path, _checked(Sharing, columns=columns))

    def revoke(
        self, table: str | Table, user: str | None = None, *, group: str | None = None
    ) -> None:
        """Undo a grant. The earlier jobs that it opened are closed too."""
        self._transport.write("DELETE", _grant_route(table, user, group))

    def purge(self, table: str) -> PurgeInfo:
        """Delete all that came from a table's old files, with every job that has read it.

        Returns once every node is clean, but for those `absent`, which will be when they return.
        """
        info = self._transport.write("POST", route("tables", table, "purge")).json(PurgeInfo)
        told, due = set[str](), time.monotonic() + PURGE_QUIET_SECONDS
        while info.working:
            for why in set(info.waiting) - told if time.monotonic() > due else ():
                warnings.warn(harmless(f"the purge of {table} is waiting: {why}"), stacklevel=2)
                told.add(why)
            time.sleep(PURGE_POLL_SECONDS)
            info = self.last_purge(table)
        return info

    def last_purge(self, table: str) -> PurgeInfo:
        """How it stands now."""
        return self._transport.call("GET", route("tables", table, "purge")).json(PurgeInfo)

    def table(self, name: str) -> Table:
        return self._table(self._transport.call("GET", route("tables", name)))

    def tables(self) -> list[Table]:
        infos = self._transport.call("GET", route("tables")).json(list[TableInfo])
        return [Table(self._transport, info) for info in infos]

    def submit(
        self,
        sql: str,
        error: float = 0.02,
        confidence: float = 0.95,
        stop_when_ready: bool = False,
        order: str = "significance",
        seed: int | None = None,
        reuse: bool = True,
        *,
        params: Params | None = None,
        time_zone: str = "UTC",
        targets: Mapping[str, float | Tolerance | None] | None = None,
        headline: int | Literal["all"] | None = None,
        simultaneous: bool = False,
        deadline: float | None = None,
        max_cost: float | None = None,
        allow_stale: bool = False,
        prefetch: bool = False,
        label: str = "",
        awaits_exact: bool = False,
    ) -> Job:
        """Start a job, and return once it is durable. See docs/reference/python.md."""
        request = _checked(
            Request,
            sql=sql,
            error=error,
            confidence=confidence,
            stop_when_ready=stop_when_ready,
            order=order,
            seed=_folded(seed),
            reuse=reuse,
            params=portable(params),
            time_zone=time_zone,
            targets={
                column: target if isinstance(target, Tolerance) else Tolerance(relative=target)
                for column, target in (targets or {}).items()
            },
            headline=headline,
            simultaneous=simultaneous,
            deadline=deadline,
            max_cost=max_cost,
            allow_stale=allow_stale,
            label=label,
            awaits_exact=awaits_exact,
        )
        return Job.submit(self._store, request, prefetch)

    def query(
        self,
        sql: str,
        params: Params | None = None,
        *,
        on_limit: Literal["error", "best"] = "error",
        **options: Any,
    ) -> Snapshot:
        """Run a job and return its last snapshot. `options` are `submit`'s.

        Unless told `stop_when_ready=False`, it stops at the first ready one that has bounds.
        Unless told `allow_stale=True`, it raises `Stale` for a stale one.
        With `on_limit="best"`, a job that stops at a limit gives its newest one, and a warning,
        if that has an estimate.
        """
        if on_limit not in ("error", "best"):
            raise QueryError(f"bad option: on_limit is 'error' or 'best', not {on_limit!r}")
        options = {"stop_when_ready": True, "prefetch": True, **options}
        options = {"awaits_exact": not options["stop_when_ready"], **options}
        job = self.submit(sql, params=params, **options)
        with ending_at_interrupt(job):
            is_early = job.request.stop_when_ready and not is_change(sql)
            try:
                last = job.wait_ready() if is_early else job.wait_exact()
                last = last if is_success(job.request, last.manifest) else job.wait_exact()
            except JobStopped as stop:
                has_best = job.progress.state == "stopped" and job.progress.version
                if on_limit == "error" or not has_best:
                    raise
                if not is_success(job.request, (last := job.snapshot()).manifest, takes_best=True):
                    raise
                warnings.warn(harmless(f"{stop}. This is its best estimate"), stacklevel=2)
        job.require_fresh(last)
        return last

    def job(self, id: str) -> Job:
        reply = self._transport.call("GET", route("jobs", id))
        return Job(self._store, reply.json(JobInfo), reply.coordinator)

    def jobs(self, user: str | None = None, limit: int = 100) -> list[Job]:
        """Newest first."""
        query = urlencode({"limit": limit} | ({} if user is None else {"user": user}))
        reply = self._transport.call("GET", f"{route('jobs')}?{query}")
        return [Job(self._store, i, reply.coordinator) for i in reply.json(list[JobInfo])]

    def pool(self) -> PoolInfo:
        """The coordinators and workers, with their load and price."""
        return self._transport.call("GET", route("pool")).json(PoolInfo)

    def system(self, name: str) -> list[dict[str, Any]]:
        """The rows of a system table, such as `jobs` or `usage`. It starts no job."""
        return self._transport.call("GET", route("system", name)).json(list[dict[str, Any]])

    def groups(self) -> dict[str, Group]:
        """Those that share the pool: all for an operator, and otherwise your own."""
        return self._transport.call("GET", route("groups")).json(dict[str, Group])

    def set_group(self, name: str, **changes: Any) -> None:
        """Make a group, or change some of its fields. None gives a field its default.

        It is for operators. docs/operations/sharing.md lists the fields.
        """
        self._transport.write("PATCH", route("groups", name), _checked(dict, **changes))

    def drop_group(self, name: str) -> None:
        self._transport.write("DELETE", route("groups", name))

    def drain(self, worker: str) -> None:
        """Tell a worker to finish what it has and exit."""
        self._transport.call("POST", route("workers", worker, "drain"))

    def audit(
        self,
        *,
        since: datetime | float | None = None,
        until: datetime | float | None = None,
        user: str | None = None,
        action: str | None = None,
        outcome: str | None = None,
        job: str | None = None,
        table: str | None = None,
        limit: int = 1000,
    ) -> pa.Table:
        """The newest records of the audit log that pass every filter. It is for operators."""
        since, until = (t.timestamp() if isinstance(t, datetime) else t for t in (since, until))
        wanted = {"since": since, "until": until, "user": user, "action": action}
        wanted |= {"outcome": outcome, "job": job, "table": table, "limit": limit}
        query = urlencode({name: value for name, value in wanted.items() if value is not None})
        headers = {"Accept": MEDIA_TYPES["arrow"]}
        reply = self._transport.call("GET", f"{route('audit')}?{query}", headers=headers)
        return table_from_bytes(reply.body)

    def tokens(self) -> list[Token]:
        """Your own, or everyone's for an operator. A token is listed once it has been used."""
        return self._transport.call("GET", route("tokens")).json(list[Token])

    def revoke_token(self, token: str | Token) -> None:
        """Give its id or, which also works if it has never been used, the token itself."""
        if isinstance(token, str) and "." in token:
            self._transport.call("POST", route("tokens", "revoke"), {"token": token})
        else:
            id = token.id if isinstance(token, Token) else token
            self._transport.call("DELETE", route("tokens", id))

    def _table(self, reply: Reply) -> Table:
        return Table(self._transport, reply.json(TableInfo))


def _absolute(source: str) -> str:
    """Only what the user wrote may be a pattern, and not the home or working folder before it."""
    written, whole = Path(source), Path(source).expanduser().absolute()
    if written.is_absolute() or os.path.lexists(whole):
        return str(whole)
    own = written.parts[written.expanduser() != written :]
    return str(Path(glob.escape(str(Path(*whole.parts[: len(whole.parts) - len(own)]))), *own))


def _name_of(table: str | Table) -> str:
    return table.name if isinstance(table, Table) else table


def _grant_route(table: str | Table, user: str | None, group: str | None) -> str:
    kind, name = ("readers", user) if group is None else ("groups", group)
    if not (isinstance(name, str) and name) or None not in (user, group):
        raise QueryError(f"name either a user or a group, not {user!r} and {group!r}")
    return route("tables", _name_of(table), kind, name)


def _warned(table: Table) -> Table:
    for warning in table.info.warnings:
        warnings.warn(harmless(f"table {table.name}: {warning}"), stacklevel=3)
    return table


def _listed(paths: Paths) -> list[object]:
    each = (
        [paths]
        if isinstance(paths, str | os.PathLike) or not isinstance(paths, Iterable)
        else paths
    )
    return [os.fspath(path) if isinstance(path, os.PathLike) else path for path in each]


def _folded(seed: int | None) -> int | None:
    """Any integer will do as a seed, such as a negative hash."""
    return int(seed) % SEEDS if isinstance(seed, int | np.integer) else seed


def _checked(kind: type[T], **options: object) -> T:
    try:
        plain = msgspec.to_builtins(options, enc_hook=_plain, builtin_types=(bytes, bytearray))
        json.dumps(plain, allow_nan=False, ensure_ascii=False).encode()  # refuses what JSON lacks
        return whole(plain, msgspec.convert(plain, kind))
    except (ValueError, TypeError) as error:
        raise QueryError(f"bad option: {error}") from error


def _plain(value: object) -> object:
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, str):  # such as Ibis's SQL
        return str.__str__(value)
    raise TypeError(f"a {type(value).__name__} cannot be sent")
