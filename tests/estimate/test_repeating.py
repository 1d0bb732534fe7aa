"""An early answer is the same however its work was divided, so `verify` compares all of it."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from foresum.client.verification import differences
from foresum.estimate import question


@pytest.mark.parametrize("value", ["price", "nullif(item, '1')", "(item, zero)", "size"])
def test_an_open_distinct_count_owes_nothing_to_how_reads_are_divided(shop, value):
    sql = f"SELECT shop, count(DISTINCT {value}) FROM sales GROUP BY 1 ORDER BY 2 DESC"
    job, found = shop.job(sql), []
    for by_chunk, by_pack in (False, False), (True, False), (False, True):
        estimator, run = job.estimator(shop.synopsis, 1), job.run([])
        estimator._by_chunk, estimator._reads.depth = by_chunk, len(estimator._reads.rates) - 1
        for read in estimator.wants(run.chunks) if by_pack else ():
            for part in (replace(read, packs=[pack]) for pack in read.packs):
                estimator.receive(part, job.moments(part))
        found.append(job.look(estimator, run).answer.cells.to_pylist())
    assert found[0] == found[1] == found[2]
    truth = dict(shop.truth(sql))
    assert all(3 <= row["lo1"] <= truth[row["v0"]] for row in found[0])


def test_of_too_many_groups_the_same_are_shown_and_the_rest_are_counted(shop, monkeypatch):
    monkeypatch.setattr(question, "MOST_SCANNED", 1000)
    monkeypatch.setattr(question, "LARGEST_FEW", 100)
    job = shop.job("SELECT visitor, count(*) FROM sales GROUP BY 1")
    run = job.run([0, 1])
    other = replace(run, state=run.state.take(np.arange(len(run.state))[::-1]))
    one, two = (job.look(job.estimator(shop.synopsis, 1), x).answer for x in (run, other))
    assert one.cells["v0"] == two.cells["v0"]
    assert one.omitted == len(run.state) - 100


@pytest.mark.parametrize(
    "form",
    [
        "{'n': i, 'rate': x}",
        "[x, NULL]",
        "[x, 1]::DOUBLE[2]",
        "MAP {'rate': [x]}",
        "[{'rate': x}]",
        "if(i = 0, 'none'::UNION(a DOUBLE, b TEXT), x::UNION(a DOUBLE, b TEXT))",
    ],
)
def test_a_nested_nan_matches_itself_and_nothing_else(shop, form):
    def cells(x):
        item = f"CASE WHEN i <> 1 THEN {form} END AS v0"
        return shop.engine.query(
            f"SELECT {item} FROM (SELECT i, '{x}'::DOUBLE x FROM range(3) r(i))"
        )

    def compared(stored, again):
        manifest = SimpleNamespace(exact=True, names=["stats"])
        snapshot = SimpleNamespace(manifest=manifest, ready=True, num_rows=3, head=lambda _: stored)
        answer = SimpleNamespace(cells=again, ready=True)
        return list(differences(shop.engine, snapshot, answer, is_ordered=True))

    assert compared(cells("nan"), cells("nan")) == []
    assert compared(cells("nan"), cells("0.5")) == ["the values of stats differ"]
