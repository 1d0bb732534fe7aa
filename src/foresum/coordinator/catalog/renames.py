"""Grants list columns by name, and a lake can give a hidden column a name that was granted."""

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.access import Grants
from foresum.model.catalog.entry import grants_key
from foresum.model.codec import decode, encode
from foresum.model.table import Table
from foresum.tables.lakes.evolution import former_names


async def grants_after(
    entries: Entries, name: str, before: Table, after: Table
) -> dict[str, bytes]:
    """To be committed with the new version: each grant, less the names that hidden columns took.

    Call it after reading the entry's revision, which any change to the grants also raises.
    """
    former = {new: old for new, old in former_names(before, after).items() if new != old}
    if not former or (record := await entries.ledger.get(grants_key(name))) is None:
        return {}
    grants, kept = decode(record.value, Grants), []
    for grant in grants.others:
        if grant.columns is None:
            kept.append(grant)
        elif columns := tuple(c for c in grant.columns if former.get(c, c) in grant.columns):
            kept.append(replace(grant, columns=columns))
    return {grants_key(name): encode(replace(grants, others=tuple(kept)))}
