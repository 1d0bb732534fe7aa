"""The limits on what users keep: uploads, views, and the tables that statements make."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.schemas import Schema, key_above, schema_key
from foresum.model.config import Limits
from foresum.model.errors import Denied, Refused

UPLOADS = "catalog/uploads"
"""Rewritten by each write that adds to a total, so that writes that race cannot pass a limit."""


class _Quota(NamedTuple):
    holder: str
    setting: str
    most: int

    @property
    def is_of_bytes(self) -> bool:
        return "mb" in self.setting


def require_owner(caller: Caller, schema: Schema | None) -> None:
    if schema and not (caller.user == schema.owner or caller.manages_all_jobs):
        raise Denied(f"only {schema.owner} may create anything in the schema {schema.name}")


def require_room(
    limits: Limits,
    schemas: Mapping[str, Schema],
    stored: Iterable[Entry],
    gone: Sequence[Entry],
    new: Sequence[Entry],
) -> None:
    """For the `new` ones, in place of some of those that are `stored`. `schemas` are by key."""

    def charges(entries: Iterable[Entry]) -> Counter[_Quota]:
        total = Counter[_Quota]()
        for entry in (entry for entry in entries if entry.is_written):
            total.update(dict(_charges(limits, entry, schemas.get(key_above(entry.name)))))
        return total

    held, freed, asked = map(charges, (stored, gone, new))
    for quota, growth in (asked - freed).items():
        (holder, setting, most), others = quota, held[quota] - freed[quota]
        if quota.is_of_bytes and held[quota] + growth > most << 20:
            what = "uploads" if "uploaded" in setting else "tables"
            raise Refused(
                f"{holder} {others / 2**20:.1f} MB of {what} besides these "
                f"{asked[quota] / 2**20:.1f}, and {setting} allows {most}: drop one"
            )
        if not quota.is_of_bytes and held[quota] + growth > most:
            raise Refused(
                f"{holder} {others} uploaded tables, and {setting} allows {most}: "
                "drop or replace one"
            )


def _charges(limits: Limits, entry: Entry, schema: Schema | None) -> Iterator[tuple[_Quota, int]]:
    def quota(holder: str, name: str) -> _Quota:
        return _Quota(holder, f"limits.{name}", getattr(limits, name))

    everyone, user = "there are", f"{entry.uploader} has"
    yield quota(everyone, "uploaded_tables"), 1
    if entry.is_lookup:
        yield quota(everyone, "uploaded_mb"), entry.size
    if schema is None:
        yield quota(user, "uploaded_tables_per_user"), 1
    else:
        own = f"the schema {schema.name} has"
        tables, mb = quota(own, "schema_tables"), quota(own, "written_mb_per_user")
        yield tables if schema.tables is None else _Quota(own, "its quota", schema.tables), 1
        yield mb if schema.mb is None else _Quota(own, "its quota of mb", schema.mb), entry.size
    if entry.is_lookup:
        yield quota(user, "uploaded_mb_per_user"), entry.size
    elif schema is None:
        yield quota(user, "written_mb_per_user"), entry.size


def within(schema: str, entries: Iterable[Entry]) -> list[Entry]:
    return [entry for entry in entries if key_above(entry.name) == schema_key(schema)]
