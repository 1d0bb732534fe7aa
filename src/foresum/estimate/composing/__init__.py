"""Early answers of a query over several stages' early answers.

The query is run a SELECT at a time over the stages' estimates, each row noting the rows that it
came from. Its bounds follow from theirs by interval arithmetic. That needs no independence, which
stages that read one sample would not have. It only needs every cell behind a value to be within its
bounds at once, so each stage is given an equal share of the allowed misses: see `Demands`.

It is sound only while estimates decide neither which rows there are nor how they pair up. So a
join, filter, grouping, window or LIMIT that turns on an estimate raises `Unbounded`, and such a
query is answered at the end. A stage may still lack rows. Where an outer join or a sum could be
missing one, the bounds are open. So they are where a value may outlast a row that is in doubt.

`answers` judges the bounds, `queries` walks the query, `selects` bounds one SELECT, `doubt` finds
which of its rows may outlast their sources, and `rows` has what passes between them.
"""

from foresum.estimate.composing.answers import compose, demands_of, widest_error
from foresum.estimate.composing.rows import StageAnswer, Unbounded

__all__ = ["StageAnswer", "Unbounded", "compose", "demands_of", "widest_error"]
