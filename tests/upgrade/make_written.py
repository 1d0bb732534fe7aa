"""Writes a release's fixture of what statements make, and of the settings that came with them.

    PYTHONPATH=RELEASE/src python -m tests.upgrade.make_written tests/upgrade/written-7.tar.xz

`one/` has a schema, renamed and Iceberg tables, an announced table, a group and a synopsis store.
`out/` also has the litter of `lab.days`, and of `scratch`, which was dropped. `one.tar` is a backup
that only names their files, and `one.json` has `state`, both from just before the cluster stopped.
"""

import json
from pathlib import Path

import foresum
from foresum.cluster import operate
from tests.upgrade.make import TOTALS, make, write_chunk

PLACES = {"outputs": ["/proc/self/cwd/out"], "synopsis_store": "/proc/self/cwd/store"}
TABLES = "lab.days", "final", "small", "logs"
GONE = "zz.er4sed"
STATEMENTS = [
    "CREATE SCHEMA lab",
    "ALTER SCHEMA lab SET (tables = 7)",
    "CREATE TABLE lab.days USING iceberg AS FROM logs",
    f"INSERT INTO lab.days VALUES ('d', 1), ('{GONE}', 2)",
    "DELETE FROM lab.days WHERE x = 2 AND k > 'd'",
    "CREATE TABLE draft USING iceberg AS SELECT k, x::TINYINT AS x FROM logs WHERE x < 3",
    "ALTER TABLE draft RENAME TO final",
    "CREATE TABLE little AS SELECT 'a' AS k, 1 AS x",
    "ALTER TABLE little RENAME TO small",
    "CREATE TABLE scratch USING iceberg AS FROM small",
    "DROP TABLE scratch",
]


def state(db):
    totals = {name: db.submit(TOTALS.format(name), reuse=False).result(60) for name in TABLES}
    facts = {
        "totals": {name: rows.to_pylist() for name, rows in totals.items()},
        "columns": {table.name: table.columns() for table in db.tables()},
        "follow": db.table("logs").info.follow,
        "weight": db.groups()["dashboards"].weight,
        "grants": [[grant.user, grant.columns] for grant in db.table("final").info.grants],
    }
    return json.loads(json.dumps(facts, default=str))


def main():
    for folder in "out", "store":
        Path(folder).mkdir()
    for number in range(3):
        write_chunk(Path(f"one/worker-{number % 2}/chunks/logs"), number)
    with foresum.LocalCluster("one", workers=2, planners=1, **PLACES) as cluster:
        db = foresum.connect(cluster.url)
        logs = db.add_table("logs", "workers:logs", follow="announced", copies=2, seed=1)
        write_chunk(Path("one/worker-1/chunks/logs"), 3)
        logs.announce("logs/3.parquet").wait()
        write_chunk(Path("one/worker-0/chunks/logs"), 4)  # which is never announced
        db.set_group("dashboards", weight=3)
        for sql in STATEMENTS:
            db.submit(sql).result()
        db.table("final").alter(private=True)
        db.grant("final", "bob", columns=["k"])
        Path("one.json").write_text(json.dumps(state(db)))
        operate.backup(cluster.config, Path("one.tar"))


if __name__ == "__main__":
    make(main)
