"""Walks a query down to its stages' estimates, and stacks the arms of a UNION ALL."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.estimate.composing.rows import (
    BoundedRows,
    StageAnswer,
    Unbounded,
    cell,
    has_every_row,
    known,
    values_of,
)
from foresum.estimate.composing.selects import BoundedSelect
from foresum.sql.syntax.drafting import Drafter
from foresum.sql.syntax.parse import Node, is_table


class Composer:
    def __init__(
        self, engine: Engine, lookups: dict[str, pa.Table], parts: Mapping[str, StageAnswer]
    ) -> None:
        values = {name: values_of(part.answer.cells) for name, part in parts.items()}
        self.drafter, self._parts = Drafter(engine, lookups | values), parts

    def is_estimate(self, node: Node) -> bool:
        return not self._parts.keys().isdisjoint(self.drafter.lookups_of(node))

    def query(self, query: Node) -> BoundedRows:
        if not self.is_estimate(query):
            rows = self.drafter.run(query)
            none = np.zeros(len(rows), np.bool_)
            return BoundedRows(rows, {}, {}, none, none, True)
        if any(each["type"] != "ORDER_MODIFIER" for each in query["modifiers"]):
            raise Unbounded
        if query["type"] == "SELECT_NODE":
            return BoundedSelect(self, query).relation()
        if query["setop_type"] != "UNION" or not query["setop_all"]:
            raise Unbounded
        return self._stacked(query)

    def table(self, source: Node) -> BoundedRows:
        if source["type"] == "SUBQUERY":
            return self.query(source["subquery"]["node"])
        if not is_table(source):
            raise Unbounded
        part = self._parts[source["table_name"]]
        answer, cells = part.answer, part.answer.cells
        found = {
            i: known(cells[f"v{i}"]) if part.is_exact else cell(cells, i) for i in part.measures
        }
        numbers = np.arange(len(cells))
        flags = np.isin(numbers, answer.headline), np.isin(numbers, answer.in_doubt)
        rows, counts, is_whole = values_of(cells), dict.fromkeys(found, 1), has_every_row(part)
        relation = BoundedRows(rows, found, counts, *flags, is_whole, shows_keys=part.shows_keys)
        if part.is_listed_later:
            relation.headline[:] = True
            if not part.is_exact and (answer.unseen != 0 or answer.omitted):
                relation.obstacle = "a row of the series may not have been seen"
        return relation

    def numbered(self, rows: pa.Table, like: Node, first: int = 0) -> tuple[Node, str]:
        """A query of `rows`, named and typed as that query, and a last column that numbers them."""
        drafter, name = self.drafter, f"_rows{len(self.drafter.lookups)}"
        columns = drafter.columns(like)
        rows = rows.rename_columns([f"c{i}" for i in range(len(columns))])
        drafter.lookups[name] = rows.append_column(name, [first + np.arange(len(rows))])
        items = (f"CAST(c{i} AS {c.type}) AS {quote(c.name)}" for i, c in enumerate(columns))
        return drafter.query(f"SELECT {', '.join(items)}, {name} FROM {name}"), name

    def _stacked(self, union: Node) -> BoundedRows:
        arms = [self.query(arm) for arm in union["children"]]
        starts = np.cumsum([0, *(len(arm.rows) for arm in arms)])
        sources = zip(arms, union["children"], starts, strict=False)
        children = [self.numbered(arm.rows, like, int(at))[0] for arm, like, at in sources]
        rows = self.drafter.run(union | {"children": children})
        order, rows = rows.columns[-1].to_numpy(), rows.select(range(rows.num_columns - 1))
        cells = {i: max(arm.cells.get(i, 0) for arm in arms) for arm in arms for i in arm.cells}
        found = {}
        for i in cells:
            each = [arm.ranges.get(i) or known(arm.rows[i]) for arm in arms]
            names, parts = each[0].by_group, [x.by_group for x in each]
            ends = {name: np.concatenate([x[name] for x in parts])[order] for name in names}
            found[i] = replace(each[0], slopes=None, remainder=0.0, **ends)
        return BoundedRows(
            rows,
            found,
            cells,
            np.concatenate([arm.headline for arm in arms])[order],
            np.concatenate([arm.in_doubt for arm in arms])[order],
            all(arm.is_whole for arm in arms),
            max(arm.obstacle for arm in arms),
            sum(arm.arms for arm in arms),
        )
