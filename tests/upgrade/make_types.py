"""Writes 0.2.0's fixture of made tables. It stored them without the types that Arrow lacks.

PYTHONPATH=RELEASE/src python -m tests.upgrade.make_types tests/upgrade/types-3.tar.xz
"""

import pyarrow as pa

import foresum
from tests.upgrade.make import make

ID = "d41d8cd9-8f00-b204-e980-0998ecf8427e"
LOST = {
    "uuid": "id::UUID",
    "json": """'{"a": 1}'::JSON""",
    "enum": "'a'::ENUM('b', 'a')",
    "timetz": "'01:00:00+02'::TIMETZ",
    "bit": "'101'::BIT",
    "hugeint": "n::HUGEINT << 70",
    "nested": "[{'m': MAP {1: id::UUID}}]",
}
WHOLE = "'a' AS k, '12' AS code, sum(n) AS n, 1.5 AS d, 'ab'::BLOB AS b, [1] AS l, NULL::TEXT AS z"


def main():
    with foresum.LocalCluster("one", workers=1, planners=1) as up, foresum.connect(up.url) as db:
        db.upload("uploaded", pa.table({"id": [ID], "n": [1]}))
        for name, value in LOST.items():
            db.submit(f"CREATE TABLE of_{name} AS SELECT {value} AS x FROM uploaded").result()
        db.submit(f"CREATE TABLE whole AS SELECT {WHOLE} FROM uploaded").result()


if __name__ == "__main__":
    make(main)
