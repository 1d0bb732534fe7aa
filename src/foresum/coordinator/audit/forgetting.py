"""What a purge takes from the audit log, besides the literals that it never held.

A word may be a value: a PIVOT's column, a JSON key, an alias, or a string that lacks its quotes.
So only SQL's own words stay, and the names of tables and columns. A COPY's destination may be one
too. It stays for as long as its files do, as purges find them by it.
"""

import asyncio
import re
from collections.abc import Sequence, Set
from contextlib import suppress
from dataclasses import dataclass
from functools import cache

from msgspec.structs import replace

from foresum.coordinator.audit.records import OUTPUT, PIECE
from foresum.coordinator.catalog.columns import Columns
from foresum.engine import Engine
from foresum.ledger import View
from foresum.model.catalog.access import Caller
from foresum.model.catalog.audit import AuditRecord
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.codec import decode
from foresum.model.errors import NotFound

FORGOTTEN = "/?"
WORD = re.compile(r"[^\W\d][\w$]*")
OWN_WORDS = {"parquet", "partition_by", "snappy", "zstd", "gzip", "uncompressed", "public"}
OWN_WORDS |= {"current_date", "current_time", "current_timestamp", "current_user"}


def is_of_an_output(record: AuditRecord) -> bool:
    return record.action in ("query", OUTPUT) and record.outcome == "ok" and bool(record.detail)


@cache
def _vocabulary() -> tuple[Set[str], Set[str]]:
    """Keywords with types, and functions."""
    queries = (
        "SELECT keyword_name FROM duckdb_keywords() UNION SELECT type_name FROM duckdb_types()",
        "SELECT DISTINCT function_name FROM duckdb_functions()",
    )
    engine = Engine()
    words, functions = (set(map(str.lower, engine.query(q)[0].to_pylist())) for q in queries)
    return words | OWN_WORDS, functions


@dataclass(frozen=True)
class Forgetting:
    names: Set[str]
    """Of the catalog's tables, and of the columns of those that no query made. In lower case."""
    places: Sequence[str]
    gone: Set[str] = frozenset()
    """The ids of the records of COPYs whose outputs a purge has seen to be gone."""

    @classmethod
    async def of(cls, view: View, columns: Columns, places: Sequence[str]) -> "Forgetting":
        entries = [decode(view[key].value, Entry) for key in view if key.startswith(TABLES)]
        names = {entry.name for entry in entries}
        for entry in (entry for entry in entries if not (entry.view or entry.is_made)):
            with suppress(NotFound):
                names.update(await columns.visible(Caller("", True, True), entry))
        await asyncio.to_thread(_vocabulary)
        return cls(set(map(str.lower, names)), places)

    def __call__(self, record: AuditRecord) -> AuditRecord:
        if is_of_an_output(record) and record.id in self.gone:
            path = record.detail
            places = (place.rstrip("/") for place in self.places)
            place = next((place for place in places if path.startswith(f"{place}/")), "")
            token = "" if record.action == OUTPUT else record.token
            record = replace(record, detail=place + FORGOTTEN, token=token)
        return replace(record, sql=self._without_words(record)) if record.sql else record

    def _without_words(self, record: AuditRecord) -> str:
        words, functions = _vocabulary()
        listed = {part for n in (*record.tables, *record.columns) for part in n.lower().split(".")}

        def mask(piece: re.Match[str]) -> str:
            word, is_called = piece[0].lower(), record.sql.startswith(("(", " ("), piece.end())
            is_known = word in words or word in listed or word in self.names
            is_kept = is_known or (is_called and word in functions) or not WORD.fullmatch(word)
            return piece[0] if is_kept else "?"

        return PIECE.sub(mask, record.sql)
