"""Asks an Iceberg catalog which metadata file it has committed.

pyiceberg would go on to parse that file, and it fails on features that need not matter. It also
drops what a REST catalog demands of a reader. So its call is ended as soon as the file is known.
"""

import threading
from collections import defaultdict
from concurrent.futures import Future, wait
from functools import cache, partial
from typing import Any, NoReturn

from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.io import PY_IO_IMPL, FileIO

from foresum.model.errors import TableError, Unavailable
from foresum.tables.lakes.commit import deletes, located
from foresum.tables.stores import s3

CATALOG_STALLS = 3
"""A catalog is given so many times as long to answer as S3 is."""
PLANNING = "scan-planning-mode"
ALL_ROWS = True, "true", {"type": "true"}
UNRESTRICTED = "Give the workers a principal that may read the whole table"
_calls: dict[tuple[str, str], set[Future[str]]] = defaultdict(set)
"""By catalog and table, those that have no reply yet."""


class _Located(Exception):
    """Its argument is the metadata file's location."""


def current(catalog: str, table: str) -> str:
    """The metadata file that a catalog has committed.

    pyiceberg waits for a reply for ever. So a call is left behind if it is late, and the next is
    given longer, lest their threads pile up.
    """

    def ask() -> None:
        try:
            reply.set_result(_catalog(catalog).load_table(table).metadata_location)
        except _Located as found:
            reply.set_result(found.args[0])
        except Exception as error:
            reply.set_exception(error)

    reply, calls = Future[str](), _calls[catalog, table]
    calls.add(reply)
    reply.add_done_callback(calls.discard)
    seconds = CATALOG_STALLS * s3.STALL_SECONDS * len(calls)
    threading.Thread(target=ask, daemon=True).start()
    if not wait([reply], seconds).done:
        raise Unavailable(f"its catalog gave no answer in {seconds:.0f} s")
    return located(reply.result())


@cache
def _catalog(name: str) -> Catalog:
    """Left to itself, it would read metadata with credentials and an endpoint of its own."""
    catalog = load_catalog(name, **{PY_IO_IMPL: f"{__name__}.{_NoFiles.__name__}"})
    if isinstance(catalog, RestCatalog):
        catalog._session.hooks["response"].append(partial(_take_reply, catalog.properties))
    return catalog


def _take_reply(properties: dict[str, Any], response: Any, **_: object) -> None:
    """Ends a REST catalog's call at the reply that loads a table."""
    if response.status_code != 200 or "/tables/" not in response.url:
        return
    reply = response.json()
    restrictions = reply.get("read-restrictions") or {}
    if restrictions.get("required-row-filter") in ALL_ROWS:
        del restrictions["required-row-filter"]
    if names := [name for name, rule in restrictions.items() if rule not in (None, [])]:
        raise deletes(f"read-restrictions in its catalog ({', '.join(names)})", UNRESTRICTED)
    if str((properties | (reply.get("config") or {})).get(PLANNING)).lower() == "server":
        what = f"{PLANNING} = server in its catalog, which may restrict its files"
        raise deletes(what, UNRESTRICTED)
    if not reply.get("metadata-location"):
        raise TableError("its catalog names no metadata file, as for a table not yet committed")
    raise _Located(reply["metadata-location"])


class _NoFiles(FileIO):
    def new_input(self, location: str) -> NoReturn:
        raise _Located(location)

    def new_output(self, location: object) -> NoReturn:
        raise PermissionError(f"{location} may only be read")

    delete = new_output
