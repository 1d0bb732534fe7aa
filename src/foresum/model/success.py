"""What a snapshot may be taken for. Every client goes by these, so that all say the same."""

from foresum.model.job import Request, Tolerance
from foresum.model.snapshot import Manifest
from foresum.model.sql.statements import opens_a_write


def is_success(request: Request, last: Manifest, takes_best: bool = False) -> bool:
    """Whether a job that ends with this snapshot has done what was asked.

    With `takes_best`, one that stopped at a limit has, if it has an estimate. A write takes effect
    only when it is exact.
    """
    if last.exact or opens_a_write(request.sql):
        return last.exact
    return (request.stop_when_ready and last.is_enough) or (takes_best and _has_estimate(last))


def _has_estimate(manifest: Manifest) -> bool:
    """No rows that are not ready, or values with no bound at all, say nothing of the answer."""
    cells = manifest.answer.cells
    bounds = (cells[f"{side}{place}"] for place in manifest.measures for side in ("lo", "hi"))
    is_bounded = any(each.null_count < len(each) for each in bounds) or not manifest.measures
    return manifest.answer.ready or (len(cells) > 0 and is_bounded)


def uncovered(request: Request, ready: Manifest) -> list[str]:
    """In words, the parts of a ready estimate that may miss the target."""
    names = (ready.names[place] for place in ready.measures)
    parts = [f"the column {name}" for name in names if request.targets.get(name) == Tolerance()]
    if minor := ready.num_rows - len(ready.answer.headline):
        parts.append(f"{minor:,} of its {ready.num_rows:,} rows")
    if ready.answer.omitted:
        parts.append(f"{ready.answer.omitted:,} more rows, which it leaves out")
    return parts
