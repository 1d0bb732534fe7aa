"""Early answers, and bounds that hold.

    estimate = exact partials of the scanned chunks + sample estimates of all the others

On a worker, `measure` turns sampled rows into moments. In the planner, an `Estimator` goes
`reads`, `probes` → `cells` → `tally` → `ranges`, `formulas` → `choice` → `readiness` → `answer`,
and `ranking` orders the chunks. `distinct` and `extremes` add to the tally what excerpts tell, and
`pointers` what a few blocks do.
Two rules hold throughout:

- Which chunks are scanned, or read more deeply, never depends on the sample that estimates them.
- Seeing nothing is not knowing zero: bounds allow for the most that one unit could add (`reach`).
"""

from foresum.estimate.estimator import Estimate, Estimator
from foresum.estimate.measure import choose_blocks, measure
from foresum.estimate.ranking import Ranking

__all__ = ["Estimate", "Estimator", "Ranking", "choose_blocks", "measure"]
