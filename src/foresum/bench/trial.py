"""One job, timed from the client's side."""

import time
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

import foresum


@dataclass
class Trial:
    """Times are in seconds from when the job was due. What never came is None."""

    id: str | None = None
    submit: float | None = None
    first: float | None = None
    ready: float | None = None
    exact: float | None = None
    scanned_at_ready: int | None = None
    cost_at_ready: float | None = None
    cost: float | None = None
    is_refused: bool = False
    error: str | None = None
    early: tuple[pa.Table, pa.Table, pa.Table] | None = None
    """The headline rows' values, lows and highs when it was ready, unless it was also exact."""
    answer: pa.Table | None = None

    def figures(self) -> dict[str, Any]:
        return {k: v for k, v in vars(self).items() if k not in ("early", "answer")}


def run_trial(db: Any, sql: str, due: float, patience: Any = None, **options: object) -> Trial:
    """`db` is a connection, and `due` is by `time.monotonic`.

    A job that is still running after `patience` seconds is cancelled.
    """
    trial, job, ready = Trial(), None, None
    try:
        job = db.submit(sql, reuse=False, prefetch=True, **options)
        trial.id, trial.submit = job.id, time.monotonic() - due
        for snapshot in job.snapshots(timeout=patience and max(1, patience - trial.submit)):
            if trial.first and not (snapshot.exact or (snapshot.ready and ready is None)):
                trial.cost = snapshot.cost
                continue
            values = snapshot.values  # a snapshot counts once the client holds its rows
            now = time.monotonic() - due
            trial.first, trial.cost = trial.first or now, snapshot.cost
            if snapshot.ready and ready is None:
                trial.ready, trial.cost_at_ready, ready = now, snapshot.cost, snapshot
            if snapshot.exact:
                trial.exact, trial.answer = now, values
    except foresum.Error as error:
        trial.is_refused, trial.error = isinstance(error, foresum.Refused), str(error)
        if job is not None:
            with suppress(foresum.Error):
                job.cancel()
    if ready is not None:
        trial.scanned_at_ready = ready.manifest.counts()["scanned"]  # paths take another call
        if not ready.exact:
            values, low, high = (
                t.filter(ready.headline) for t in (ready.values, ready.low, ready.high)
            )
            trial.early = values, low, high
    return trial
