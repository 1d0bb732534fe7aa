"""On a worker: the tables that parts of one read gave, as the table that the whole would give.

Any kind's tables may just be put end to end. A kind is listed here if its rows can meet, so that
the whole is hardly larger than a part. A table with no columns says that its read gave up, and so
does any whole that it is part of.
"""

import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.estimate.cells import number_rows
from foresum.estimate.excerpt_measure import distinct_lists, group_names
from foresum.estimate.measure import add_moments
from foresum.model.messages.tasks import KeyProbe, KeyRead, Measure, Probe, Read
from foresum.model.plan import Plan


def combine(engine: Engine, plan: Plan, task: Measure, tables: list[pa.Table]) -> pa.Table:
    if not all(table.num_columns for table in tables):
        return pa.table({})
    rows = pa.concat_tables(tables, promote_options="default")
    if isinstance(task, KeyRead | KeyProbe):
        return _unite_marks(engine, plan, rows)
    if type(task) in (Read, Probe):
        return add_moments(engine, plan, rows)
    return rows.combine_chunks()


def _unite_marks(engine: Engine, plan: Plan, rows: pa.Table) -> pa.Table:
    rest = []
    if "bots" in rows.column_names:
        bots = pc.list_flatten(rows["bots"]).unique()
        rest = [pa.table({"bots": pa.array([bots], rows["bots"].type)})]
        rows = rows.filter(rows["bots"].is_null()).drop_columns("bots")
    keys = rows.select(group_names(plan))
    numbers, first = number_rows(engine, keys)
    whole = keys.take(first)
    for name in rows.column_names[keys.num_columns :]:
        whole = whole.append_column(name, distinct_lists(rows[name], numbers, len(first)))
    return pa.concat_tables([whole, *rest], promote_options="default").combine_chunks()
