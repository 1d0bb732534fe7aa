"""A stale answer is an error for its user, so staleness must end when the faults do."""

from collections.abc import Sequence
from contextlib import suppress

import foresum
from faults.beside import PATIENCE
from faults.cluster import wait_until
from faults.raw import Access
from faults.record import Asked, Record


def check_fresh(access: Access, record: Record, tables: Sequence[str]) -> None:
    """For tables whose files are all in place and lie still, once the faults are over."""
    with access.connect() as db:
        for table in tables:
            await_fresh(db, record, f"SELECT count(*) FROM {table}")


def await_fresh(db: foresum.Connection, record: Record, sql: str) -> list[foresum.Snapshot]:
    """Asks until an exact answer is fresh, which must be within `PATIENCE`. Gives them all."""
    answers = list[foresum.Snapshot]()

    def is_fresh() -> bool:
        with suppress(foresum.Unavailable, foresum.Refused):
            answers.append(db.submit(sql, allow_stale=True).wait_exact(PATIENCE))
        return any(not answer.stale for answer in answers)

    try:
        is_met = wait_until(is_fresh, PATIENCE, 1)
        said = str([answer.stale for answer in answers[-1:]])
    except Exception as error:
        is_met, said = False, repr(error)
    record.add(Asked("Python", "a fresh answer", "right" if is_met else "failed", f"{sql}: {said}"))
    return answers
