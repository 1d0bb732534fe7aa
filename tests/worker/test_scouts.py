"""A scout's run is blank, so no later owner of its job may find it on the worker."""

from unittest.mock import Mock

import pyarrow as pa

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.table import Column, Layout
from foresum.worker.kinds import shards


def test_it_is_sent_even_if_the_task_asks_that_every_run_be_held(monkeypatch, tmp_path):
    engine, layout = Engine(), Layout("parquet", (Column("k", "BIGINT"), Column("x", "BIGINT")))
    asked = Request("SELECT k, max(x) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 3")
    order, report = Mock(), pa.table({"k0": [7]})
    order.spec.plan = compile_query(engine, asked, "t", layout, {}, 0.0)
    order.task.configure_mock(shards=[0, 1], scouts=4, inline_rows=-1)
    monkeypatch.setattr(shards, "segments", Mock(COMPILED=()))
    monkeypatch.setattr(shards, "scout", lambda *_: report)
    for name in ("send_or_hold", "shuffle_of"):
        monkeypatch.setattr(shards, name, Mock(side_effect=AssertionError("it was held")))
    made = shards._read(engine, Mock(memory_mb=64, folder=tmp_path), order, Mock())
    assert not made.held and [len(run.state) for run in made.runs] == [0]
    assert [digest.state for digest in made.digests] == [report]
