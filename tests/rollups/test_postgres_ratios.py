"""The checks that give a quotient Postgres's meaning leave it fit to be a rollup's measure."""

import pytest

from foresum.model.catalog.entry import View
from foresum.model.messages.control import SpellOut
from foresum.model.synopses.rollup import Measure
from foresum.sql.postgres.views import spell_out_views


@pytest.mark.parametrize(
    ("item", "total"),
    [("price / shop", "avg"), ("micros / 1e6", "sum"), ("micros % 1000 / 1e3", "max")],
)
def test_a_views_measure_serves_any_filter(rig, item, total):
    def spelled(where):
        query = f"SELECT {total}(x) FROM v WHERE {where}"
        return spell_out_views(rig.engine, SpellOut("ann", query, views, columns=columns)).sql

    views = {"v": View(f"SELECT colour, {item} AS x FROM t", ("t",), {}, dialect="postgres")}
    columns = {"t": {column.name: column.type for column in rig.table.layout.columns}}
    (aggregate,) = rig.paths(spelled("colour = 'red'"))[0].aggregates
    measure = Measure(total.replace("sum", "avg"), aggregate.argument)
    rig.store_rollups(rig.rollup("colour", measures=[measure]))
    assert rig.check(spelled("colour = 'green'")) == set(range(12))
