"""Compares a cluster with what a release answered just before it stopped."""

import json
from pathlib import Path

from tests.upgrade.make import JOINED, ROWS, TOTALS, facts

TRUTH = [
    {"k": key, "x": sum(n % 17 for n in range(first, ROWS, 3)), "n": ROWS // 3}
    for first, key in enumerate("abc")
]


def fresh(db, sql):
    """Neither answer may be stale. The first could be a copy of one that the release stored."""
    reused, counted = (db.submit(sql, reuse=reuse).result(60) for reuse in (True, False))
    assert reused == counted
    return counted


def check_whole(db, name):
    before = json.loads(Path(f"{name}.json").read_text())
    running = [id for id, job in before["jobs"].items() if job["state"] == "running"]
    has_statements = "firsts" in before["tables"]
    assert len(running) == 1 + has_statements
    for id in running:
        assert db.job(id).result(60).to_pylist() == TRUTH
    after = facts(db)
    for id in running:
        was, now = before["jobs"].pop(id), after["jobs"].pop(id)
        assert was["snapshots"] and now["snapshots"][: len(was["snapshots"])] == was["snapshots"]
    if has_statements:
        del after["tables"]["made"]
        assert db.submit("FROM made ORDER BY k").result(60).to_pylist() == TRUTH
        assert fresh(db, TOTALS.format("firsts")).to_pylist() == TRUTH[:1]
    assert after == before

    for table in ("events", "own"):
        assert db.table(table).wait().info.samples == "stored"
        assert fresh(db, TOTALS.format(table)).to_pylist() == TRUTH
        assert db.table(table).refresh().info.rows == ROWS
    notes = fresh(db, TOTALS.format("notes"))
    assert notes.to_pydict() == {"k": ["a", "b"], "x": [1, 2], "n": [1, 1]}
    joined = fresh(db, JOINED)
    assert joined["x"].to_pylist() == [TRUTH[0]["x"], TRUTH[1]["x"] + TRUTH[2]["x"]]
