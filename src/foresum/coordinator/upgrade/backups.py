"""Changes to the records of an earlier release's backup, before they are loaded."""

from collections.abc import Callable, Iterator

from msgspec.structs import replace

from foresum.coordinator.audit.archive import SEALED, Segment, unsealed
from foresum.coordinator.audit.records import OPEN
from foresum.coordinator.catalog.receipts import MARKS, mark_key
from foresum.coordinator.jobs import rules
from foresum.model.catalog.audit import AuditRecord
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.codec import decode, encode
from foresum.model.job import Job, Progress
from foresum.model.messages.backup import Dumped


def with_marks(dumped: Dumped, blob: Callable[[str], memoryview]) -> dict[str, bytes]:
    """Its records, with a mark for each name that may have been written.

    A job of 0.2.0 that makes a table has no intent, and fails if that table's mark is newer than
    itself. Nothing says which tables were written while it ran, so all count as written, and so do
    those that the audit log shows to have been dropped.
    """
    names = (key.removeprefix(TABLES) for key in dumped.records if key.startswith(TABLES))
    records = dumped.records | {MARKS + name: b"" for name in names}
    if any(_makes_without_intent(records, key) for key in records if key.startswith(rules.JOB)):
        for record in _audit_log(dumped, blob):
            if record.action.startswith("drop_") and record.outcome == "ok":
                records |= dict.fromkeys(map(mark_key, record.tables), b"")
    return records


def _makes_without_intent(records: dict[str, bytes], key: str) -> bool:
    job = decode(records[key], Job)
    progress = job.makes and job.makes.since and records.get(rules.PROGRESS + job.id)
    return bool(progress and decode(progress, Progress).state == "running")


def _audit_log(dumped: Dumped, blob: Callable[[str], memoryview]) -> Iterator[AuditRecord]:
    for key, value in dumped.records.items():
        if key.startswith(OPEN):
            yield decode(value, AuditRecord)
        elif key.startswith(SEALED):
            yield from unsealed(blob(decode(value, Segment).blob))


def slimmed(key: str, value: bytes) -> bytes:
    """Without the lists of columns that an earlier release let grow, and that it can do without.

    A view's are found by compiling it. A job then counts as reading all that its user may.
    """
    if key.startswith(rules.JOB):
        return encode(replace(decode(value, Job), reads={}))
    if key.startswith(TABLES) and (entry := decode(value, Entry)).view:
        return encode(replace(entry, view=replace(entry.view, columns={})))
    return value
