"""The cluster that a command's queries go to: the one that was named, or else an embedded one.

On an embedded cluster, a quoted path in SQL becomes a table of that name, whose files are listed
again before each query. It is the cluster of an entry in the user's `cache`. Failing that, it is a
temporary one, which stores no synopses.

This module is light, so that the cache's cluster can be started before the libraries are loaded.
"""

import gc
import sys
from contextlib import AbstractContextManager, nullcontext, suppress
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from foresum.cli.cache import CacheEntry
from foresum.cli.options import Address, Embedded
from foresum.model.errors import NotFound, QueryError, TableError
from foresum.system import usable_cores

if TYPE_CHECKING:
    from foresum.client import Job, Table


PROBE = "is this the place of a table?"


def _load_libraries() -> None:
    _load_client()
    for module in ("foresum.cli.display", "foresum.sql"):
        import_module(module)
    import_module("pyarrow").array([])  # which loads pandas, if it is there


def _load_client() -> None:
    """The collector would otherwise walk the libraries' objects many times, and again at exit."""
    if "foresum.client" not in sys.modules:
        gc.disable()
        import_module("foresum.cli.display")
        gc.freeze()
        gc.enable()


def _say(message: str) -> None:
    from foresum.cli.display import say

    say(message)


class Session:
    def __init__(self, address: Address, embedded: Embedded) -> None:
        self._user, self._embedded = address.user, embedded
        self._is_embedded = not address.url
        self._sources = {name.lower(): (name, source) for name, source in embedded.tables.items()}
        """The name and source of each table of files. These two are by name in lower case."""
        self._made: dict[str, list[str]] = {}
        """What each view that it has made reads, and nothing for a table."""
        self._keep = click.get_current_context().with_resource
        self._entry: CacheEntry | None = None
        self._has_told = False
        if address.url:
            if embedded.tables or embedded.workers:
                raise click.UsageError("--table and --workers are for use without a cluster's URL")
            _load_client()
            self.db = address.connect()
        elif url := self._visit_cache():
            self._open(url)
        else:
            self._open_own()

    def submit(self, sql: str, **options: Any) -> "Job":
        from foresum.model.sql.statements import read_statement

        if self._entry and read_statement(sql)[1]:  # what it creates must not outlast it
            self._open_own()
        with self._turn():
            if self._is_embedded:
                sql = self._told_apart(sql)
                self._add_files(sql)
            return self.db.submit(sql, prefetch=True, **options)

    def _visit_cache(self) -> str | None:
        tables, workers, folder, most_mb, may_repeat = self._embedded
        if not most_mb:
            return None
        try:
            workers = workers or usable_cores()
            entry = CacheEntry.open(folder, most_mb << 20, workers, tables, may_repeat)
            url: str = self._keep(entry.visit(_load_libraries))
        except OSError as error:
            _say(f"Going on without the cache: {error}")
            return None
        self._entry = entry
        return url

    def _open_own(self) -> None:
        from foresum.cluster import LocalCluster
        from foresum.model.tuning import PlannerTuning, Tuning, WorkerTuning

        tuning = Tuning(PlannerTuning(is_forked=True), WorkerTuning(ahead_of_samples=1.0))
        self._entry = None
        cluster = LocalCluster(workers=self._embedded.workers, planners=1, tuning=tuning)
        self._open(self._keep(cluster).url)

    def _open(self, url: str) -> None:
        from foresum.client import connect

        self.db = self._keep(connect(url, self._user))
        with self._turn():
            for name, source in self._embedded.tables.items():
                self._add(name, source)

    def _turn(self) -> AbstractContextManager[object]:
        return self._entry.lock("turn") if self._entry else nullcontext()

    def _add(self, name: str, source: str) -> None:
        """A table that is known is refreshed. Whatever that cannot take, adding it anew judges."""
        from foresum.model.table import TYPED_EARLIER

        with suppress(NotFound, TableError):
            if (known := self.db.table(name)).name == name:
                known = known.refresh()
                if not any(TYPED_EARLIER in note for note in known.info.warnings):
                    return self._tell_of(known)
        may_repeat = self._embedded.accept_duplicates
        table = self.db.add_table(
            name, source, samples=False, replace=True, accept_duplicates=may_repeat
        )
        return self._tell_of(table)

    def _tell_of(self, table: "Table") -> None:
        entry, info = self._entry, table.info
        if entry and info.samples == "none" and entry.wants(info.bytes) and not self._has_told:
            self._has_told, folder = True, entry.folder.parent
            _say(f"Samples for later queries will be drawn in the background, in {folder}")

    def _told_apart(self, sql: str) -> str:
        """Tables' names ignore case, and paths do not. So a path's twin is given another name."""
        from foresum.engine import quote
        from foresum.model.sql.lexing import spell, statements

        if len(found := statements(sql)) != 1:
            return sql
        tokens, names = list(found[0]), {name.lower() for name in _tables_in(sql)}
        for at, token in enumerate(found[0]):
            path = token.text if token.kind == "word" else token.value
            if path.lower() not in names or path.isidentifier() or not _is_files(path):
                continue
            name, number = path, 1
            while self._sources.get(name.lower(), (name, path))[1] != path:
                name = f"{path} ({(number := number + 1)})"
            trial = [*tokens[:at], token._replace(text=quote(PROBE)), *tokens[at + 1 :]]
            with suppress(QueryError):
                if PROBE in _tables_in(spell(trial)):
                    self._sources[name.lower()] = name, path
                    tokens[at] = token if name == path else token._replace(text=quote(name))
        return sql if tokens == found[0] else spell(tokens)

    def _add_files(self, sql: str) -> None:
        from foresum.model.sql.statements import read_statement

        names, change = _tables_in(sql), read_statement(sql).change
        waiting, seen = list(names), set[str]()
        while waiting:
            if (key := (name := waiting.pop(0)).lower()) in seen or not _is_files(name):
                continue
            seen.add(key)
            waiting += self._made.get(key, ())
            if key in self._sources:
                self._add(*self._sources[key])
            elif key not in self._made:
                if name.isidentifier() and not Path(name).exists():
                    raise NotFound(
                        f"there is no table {name}: name files, as in FROM 'logs/*.parquet', or a "
                        "cluster with --url or FORESUM_URL"
                    )
                self._add(name, name)
        if change:  # it may yet be refused, so what an earlier view read is kept
            self._made.setdefault(change.name.lower(), []).extend(names * (change.kind == "view"))


def _tables_in(sql: str) -> list[str]:
    from foresum.model.sql.statements import read_statement
    from foresum.sql import table_names

    query = read_statement(sql).query
    return table_names(query) if query else []


def _is_files(name: str) -> bool:
    from foresum.sql.syntax.parse import GIVEN_SCHEMAS

    return name.partition(".")[0] not in GIVEN_SCHEMAS
