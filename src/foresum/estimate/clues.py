"""A guess at where a rare filter's rows lie, from each of its conditions taken alone.

The ranking sample may hold a few hundred rows that pass `a AND b AND c`, too few to tell most
chunks apart. It holds far more that pass each one. Taking them as independent within a chunk gives
a first guess for every chunk, which the rows that do pass then correct. A condition that a cover
counts needs no sample.
"""

import numpy as np

from foresum.estimate.gamma import Floats
from foresum.estimate.reads import ReadMoments
from foresum.estimate.study import Study
from foresum.estimate.tally import floats
from foresum.sql import read_expressions
from foresum.sql.expressions.expression import conjuncts

MOST_CLUES = 8
DOUBT = 0.05
"""A condition that a chunk's sample never met is given this much of its share in the table."""


def clues_of(study: Study) -> tuple[str, ...]:
    """The conditions that no cover counts, of a filter whose guess applies to the answer."""
    plan = study.plan
    if plan.filter is None or plan.keys:
        return ()
    term = study.terms.totals[-1]
    texts = [plan.filter, term.filter or "true", term.argument]
    trees = read_expressions(study.engine, texts)
    if any(tree.find("subquery") for tree in trees):
        return ()
    conditions = [condition.sql for condition in conjuncts(trees[0])]
    counted = study.covers.conditions if study.covers.read else set()
    left = tuple(condition for i, condition in enumerate(conditions) if i not in counted)
    return left[:MOST_CLUES] if len(conditions) > 1 else ()


def guess(study: Study, parts: list[ReadMoments]) -> Floats:
    """By chunk, in proportion to its variance, were all its rows to pass the covers."""
    ids, sums = study.table.ids, dict[str, Floats]()
    for moments in (part.moments for part in parts):
        chunks = moments["_chunk"].to_numpy()
        is_listed = np.isin(chunks, ids)
        at = np.searchsorted(ids, chunks[is_listed])
        for name in moments.column_names[1:]:
            found = np.nan_to_num(floats(moments[name], 0)[:-1][is_listed], posinf=0)
            np.add.at(sums.setdefault(name, np.zeros(len(ids))), at, found)
    product = whole = sums.pop("whole", np.zeros(len(ids)))
    for passing in sums.values():
        product = product * np.nan_to_num(passing / whole + DOUBT * passing.sum() / whole.sum())
    return product
