"""Random writes to Foresum and to a real Postgres, whose tables are then compared.

python -m tests.postgres.storing SEED COUNT
"""

import datetime as dt
import sys
from collections import Counter
from decimal import Decimal
from random import Random

import psycopg

import foresum
from tests.postgres.server import real_postgres

TIES = "0.5 1.5 2.5 -2.5 0.285 1.005 2.675 148.07 0.125 1.10 7 0 -0.005 12345.6785 99.995"
NUMBERS = [*TIES.split(), "123456789.12345679", "1e3", "2.5e-1", "1e15", "NULL"]
TIMES = [
    f"'{each}'"
    for each in (
        *("2026-03-01", "2026-03-01 13:00:00", "2026-03-29 02:30:00", "2026-10-25 02:30:00"),
        *("2026-03-01 23:30:00-05", "2026-03-02 00:30:00+05:30", "2026-03-01T01:02:03.456789Z"),
    )
]
VALUES = {
    "smallint": ["1", "2", "3", "-7", "NULL"],
    "int": ["2", "3", "5", "-5", "28500", "0", "NULL"],
    "bigint": ["28500", "100500", "1", "2", "1799601781770039301", "NULL"],
    "numeric(8, 2)": TIES.split(),
    "numeric(12, 4)": TIES.split(),
    "numeric(38, 9)": [*NUMBERS, "1e20", "0.123456789512345678901234567890123456789012345"],
    "real": [*TIES.split(), "1234567", "-1e6"],
    "float8": [*NUMBERS, "1e20", "0.30000000000000004"],
    "boolean": ["true", "false", "NULL"],
    "text": ["'7'", "'007'", "'2.5'", "'a''b'", "'2026-03-01 1:00 PM'", "'true'", *TIMES[:2]],
    "varchar(6)": ["'7'", "'abc'", "'abcdef  '", "'1.10'"],
    "date": TIMES,
    "timestamp": TIMES,
    "timestamptz": TIMES,
    "time": ["'13:00'", "'01:02:03.5'"],
    "interval": ["'1 day'", "'1 mon 2 days 03:04:05'", "'-90 minutes'"],
    "json": ["""'{"a": 1.50}'""", "'[1, 2]'"],
    "bytea": [r"'\x0102'", r"'\x'"],
    "int[]": ["'{1,2}'", "'{}'"],
}
PARAMETERS = [
    *(2.5, 0.285, 1e20, 123456789.12345679, 0.1 + 0.2, 3, 2**40, True, None, "12", b"\x01\xff"),
    *map(Decimal, ("2.5", "1.005", "0.123456789512345678901234567890123456789012345", "1E+20")),
    dt.date(2026, 3, 1),
    dt.datetime(2026, 3, 29, 2, 30),
    dt.datetime(2026, 3, 1, 23, 30, tzinfo=dt.timezone(dt.timedelta(hours=-5))),
    dt.timedelta(days=1, minutes=90),
]
TYPES = list(VALUES)
NUMERIC, MOMENTS, TEXTS = TYPES[:8], ["date", "timestamp", "timestamptz"], ["text", "varchar(6)"]
OF_NUMBERS = [
    *("{}", "{}", "{} * 1.5", "{} / 1e5", "{} / 4.0", "{}::numeric", "round({}::numeric, 1)"),
    *("{} + 0.25", "coalesce({}, 0.5)", "avg({}) OVER (PARTITION BY id % 4)", "{}::float8"),
    *("sum({}) OVER (PARTITION BY id % 3)", "{}::numeric(14, 1)", "round({} * 0.5)"),
]
OF_MOMENTS = [
    *("{}", "{}", "{} + interval '1 day'", "date_trunc('day', {})", "{}::date"),
    *("extract(epoch FROM {}::timestamptz - timestamptz '2026-03-01 00:00:30+00')",),
    *("extract(day FROM {}) / 2", "date_part('day', {}) / 2", "extract(hour FROM {}::timestamp)"),
]
ZONES = "UTC", "Europe/Paris", "America/New_York", "Asia/Kolkata"
ROWS = 8


class Trial:
    def __init__(self, server, ours):
        self._server, self._ours, self._random = server, ours, Random()
        self.counts, self.differences, self.refusals = Counter(), [], []

    def run(self, seed, count):
        self._random = random = Random(seed)
        columns = ", ".join(f"c{number} {kind}" for number, kind in enumerate(TYPES))
        rows = ", ".join(self._row(id, TYPES) for id in range(ROWS))
        for each in self._server, self._ours:
            each.execute(f"SET TimeZone = '{ZONES[seed % len(ZONES)]}'")
            each.execute(f"CREATE TABLE stored_source (id int, {columns})")
            each.execute(f"INSERT INTO stored_source VALUES {rows}")
        self._compare([], "SELECT * FROM stored_source")
        kinds = self._values, self._parameters, self._select, self._select, self._made, self._viewed
        while self.counts["statements"] < count:
            self._compare(random.choice(kinds)(), "SELECT * FROM stored")
        for each in self._server, self._ours:
            each.execute("DROP TABLE stored_source")

    def _row(self, id, kinds):
        return f"({id}, {', '.join(self._random.choice(VALUES[kind]) for kind in kinds)})"

    def _target(self, kind):
        """Mostly a type that Postgres assigns that one to."""
        kin = next((each for each in (NUMERIC, MOMENTS, TEXTS) if kind in each), [kind])
        return self._random.choice(self._random.choice([kin] * 12 + [["text"]] * 3 + [TYPES]))

    def _expression(self, kind):
        forms = OF_NUMBERS if kind in NUMERIC else OF_MOMENTS if kind in MOMENTS else ["{}"]
        sql = self._random.choice(forms).format(f"c{TYPES.index(kind)}")
        sql = sql.replace("sum", "max") if kind == "real" else sql  # Postgres's turns on the order
        return sql, "numeric(8, 2)" if sql.startswith(("extract", "date_part")) else kind

    def _declared(self, kinds):
        columns = ", ".join(f"x{n} {self._target(kind)}" for n, kind in enumerate(kinds))
        return f"CREATE TABLE stored (id int, {columns})"

    def _values(self):
        random, kinds = self._random, self._random.choices(TYPES, k=2)
        rows = ", ".join(self._row(id, kinds) for id in range(random.choice([3, 3, 120])))
        form = random.choice(["VALUES {}", "VALUES {}", "(VALUES {})"])
        return [self._declared(kinds), f"INSERT INTO stored {form.format(rows)}"]

    def _parameters(self):
        value, count = self._random.choice(PARAMETERS), self._random.choice([1, 1, 120])
        kinds = {bool: "boolean", bytes: "bytea", dt.timedelta: "interval", str: "text"}
        kind = "date" if isinstance(value, dt.date) else kinds.get(type(value), "float8")
        mark = self._random.choice(["%t", "%b"])
        rows = "VALUES " + ", ".join(f"({id}, {mark})" for id in range(count))
        rows = self._random.choice([rows, f"SELECT 1, {mark}"]) if count == 1 else rows
        return [self._declared([kind]), (f"INSERT INTO stored {rows}", [value] * count)]

    def _select(self):
        sql, kind = self._expression(self._random.choice([*TYPES, *NUMERIC, *MOMENTS]))
        if self._random.random() < 0.2:
            sql = self._random.choice(VALUES[kind])
        return [self._declared([kind]), f"INSERT INTO stored SELECT id, {sql} FROM stored_source"]

    def _made(self):
        random = self._random
        kin = random.choice([NUMERIC, NUMERIC, MOMENTS])
        first, second = (self._expression(random.choice(kin))[0] for _ in range(2))
        first = random.choice([first] * 8 + ["NULL", "0.2"])
        later = f"SELECT id + {ROWS}, {second} FROM stored_source"
        later = random.choice([later, later, f"VALUES {self._row(ROWS, kin[-3:-2])}"])
        made = f"CREATE TABLE stored AS SELECT id, {first} AS x FROM stored_source"
        return [made, f"INSERT INTO stored {later}"]

    def _viewed(self):
        sql, kind = self._expression(self._random.choice([*NUMERIC, *MOMENTS, *MOMENTS]))
        place = "row_number() OVER (ORDER BY id DESC) AS place"  # so that it is rewritten
        view = f"CREATE VIEW stored_view AS SELECT id, {sql} AS x, {place} FROM stored_source"
        read = self._random.choice(
            ["x", "round(x / 60.0)", "round(x * 0.5)"] if kind in NUMERIC else "x"
        )
        rows = f"INSERT INTO stored SELECT id, {read} FROM stored_view"
        return [view, self._declared([kind]), rows]

    def _compare(self, statements, query):
        self.counts["statements"] += len(statements)
        if isinstance(due := _outcome(self._server, statements, query), psycopg.Error):
            self.counts["invalid"] += 1
        elif isinstance(found := _outcome(self._ours, statements, query), psycopg.Error):
            is_clear = (found.sqlstate or "XX")[:2] in ("0A", "22")
            self.counts["refused"] += 1
            told = self.refusals if is_clear else self.differences
            told.append(f"{str(statements)[:400]}: {str(found)[:200]}")
        elif len(due) == len(found) and all(map(_is_same, sum(due, ()), sum(found, ()))):
            self.counts["same"] += 1
        else:
            pairs = (pair for pair in zip(due, found, strict=False) if pair[0] != pair[1])
            self.differences.append(f"{str(statements)[:400]}: {list(pairs)[:3]}")


def _outcome(connection, statements, query):
    try:
        with connection.transaction(force_rollback=True):
            for each in statements:
                connection.execute(*each) if isinstance(each, tuple) else connection.execute(each)
            return connection.execute(f"{query} ORDER BY id", binary=True).fetchall()
    except psycopg.Error as error:
        return error


def _is_same(due, found):
    """A `numeric` that is held in a float has 15 digits, as the manual says."""
    if isinstance(due, Decimal | float) and isinstance(found, float):
        return abs(float(due) - found) <= abs(found) * 5e-15
    return due == found


if __name__ == "__main__":
    with (
        foresum.LocalCluster(workers=1, planners=1) as cluster,
        psycopg.connect(cluster.postgres_url, autocommit=True) as ours,
        real_postgres() as server,
    ):
        (trial := Trial(server, ours)).run(int(sys.argv[1]), int(sys.argv[2]))
    print(*(f"refused {each}" for each in trial.refusals), *trial.differences, sep="\n")
    print(dict(trial.counts), len(trial.differences), "differences")
    sys.exit(bool(trial.differences))
