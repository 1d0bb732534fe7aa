"""The answer that the stages' estimates give together, and whether it is ready."""

from collections.abc import Mapping
from typing import NamedTuple, cast

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate.answer import around, limits_of
from foresum.estimate.composing.queries import Composer
from foresum.estimate.composing.rows import (
    StageAnswer,
    cell,
    has_every_row,
)
from foresum.estimate.readiness import shortfalls_of
from foresum.estimate.tally import is_number
from foresum.model.job import Request, Tolerance
from foresum.model.snapshot import Answer
from foresum.sql.syntax.parse import parse


class Demands(NamedTuple):
    measures: list[int]
    cells: int
    """The most estimates that one value rests on."""


@np.errstate(all="ignore")
def demands_of(
    engine: Engine, sql: str, lookups: dict[str, pa.Table], parts: Mapping[str, StageAnswer]
) -> Demands:
    """The parts need have no rows."""
    cells = Composer(engine, lookups, parts).query(parse(engine, sql)).cells
    return Demands(sorted(cells), max(cells.values(), default=1))


@np.errstate(all="ignore")
def compose(
    engine: Engine,
    sql: str,
    lookups: dict[str, pa.Table],
    parts: Mapping[str, StageAnswer],
    request: Request,
    names: list[str],
) -> Answer:
    result = Composer(engine, lookups, parts).query(parse(engine, sql))
    everyone, headline = np.arange(len(result.rows)), result.headline.copy()
    if request.headline == "all":
        headline[:] = True
    reasons = [result.obstacle]
    if not (headline.any() or result.is_whole):
        reasons.append("no row of the answer has been found yet")
    columns = {f"v{i}": column for i, column in enumerate(result.rows.columns)}
    for i, found in sorted(result.ranges.items()):
        value, bounds = columns[f"v{i}"], around(columns[f"v{i}"], found, everyone)
        if is_number(value.type):
            columns[f"lo{i}"], columns[f"hi{i}"] = limits_of(value, bounds)
        else:
            settled = value.take(pa.array(everyone, mask=~bounds.is_settled))
            columns[f"lo{i}"] = columns[f"hi{i}"] = settled
        target = request.targets.get(names[i], Tolerance(request.error))
        worst = shortfalls_of(bounds, target)[headline].max(initial=0)
        if (target.relative or target.absolute) and worst > 1:
            wide = f"the bounds of {names[i]} are {worst:.3g} times too wide"
            none = f"{names[i]} has no bounds yet that can meet its target"
            reasons.append(wide if np.isfinite(worst) else none)
    unsure = (name for name, p in parts.items() if not (p.answer.ready or has_every_row(p)))
    reasons += [f"in {name}, {parts[name].answer.waiting_on}" for name in unsure]
    waiting_on = next(filter(None, reasons), "")
    answers = [part.answer for part in parts.values()]
    # A row of any size may enter at a stage's cut, and no contenders are listed here.
    unseen = [None if each.in_doubt or each.contenders else each.unseen for each in answers]
    return Answer(
        pa.table(columns),
        np.flatnonzero(headline).tolist(),
        ready=not waiting_on,
        waiting_on=waiting_on,
        in_doubt=np.flatnonzero(result.in_doubt).tolist(),
        unseen=None if None in unseen or result.obstacle else max(cast(list[float], unseen)),
        omitted=max(each.omitted for each in answers),
    )


@np.errstate(all="ignore")
def widest_error(part: StageAnswer) -> float:
    """Of the finite bounds in its headline rows, as a share of the value, and at most 1."""
    cells = (cell(part.answer.cells, i) for i in part.measures)
    shares = np.array([(x.radius / np.abs(x.value))[part.answer.headline] for x in cells])
    return min(float(shares[np.isfinite(shares)].max(initial=0)), 1.0)
