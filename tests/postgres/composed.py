"""Random expressions of all that Postgres and Foresum share, each tried on a real PostgreSQL.

Each must give Postgres's value, or an error. One that agrees becomes an operand of later ones, by
itself or as a column of a subquery, a union, a join or a view. It may also be a group's key, a
join's key, a condition or an order, and have a typed parameter. For a long run:

    python -m tests.postgres.composed FIRST_SEED SEEDS EXPRESSIONS_OF_EACH
"""

import datetime as dt
import json
import math
import random
import re
import sys
from collections import Counter, defaultdict
from decimal import Decimal

import psycopg
import pyarrow as pa
from psycopg.adapt import PyFormat, Transformer
from psycopg.types.numeric import Float4, Int4, Int8

from foresum.engine import Engine
from foresum.gateway.postgres.types import argument
from foresum.model.errors import QueryError
from foresum.sql.postgres import translate
from foresum.sql.postgres.functions import SHARED
from foresum.sql.syntax.parameters import fill
from foresum.sql.syntax.parse import parse
from tests.postgres.meanings import SETUP, ZONE
from tests.postgres.server import real_postgres

LEAVES = {
    "N": "i;j;b;f;r;n;0;1;2;-1;33;0.5;2.5;'1.254';i::float;(id - 3);(n / 0.1);j::numeric(38)",
    "S": "s;p;x;'';'a';',';'l+';' a ';'é';'%';'g';'day';'2026-07-01 12:00 BST';(chr(160) || s);"
    "'l|lo';'(e|el)(llo)?';'l*';'(x)?,';'.*?l'",
    "D": "ts;tz;d;e;tm;'2024-01-15';'2024-01-15 1:00 PM';'03/01/24';'2024-07-01 23:00+02'",
    "T": "v;interval '90 min';interval '1 mon';'-1 d';interval '1.5 days';interval '1 mon -1 sec'",
    "B": "o;true;(i > 2)",
    "A": "l;array[1, 2];null::int[];array[3, null];string_to_array(s, ',')",
    "U": r"""x::bytea;'\x3132';'{"a": 1.5, "0": "é"}'::json;'[1, "a", null]'::json;"""
    """'{"a": [1, 2], "g": 1.50}'::json""",
}
"""By Postgres's letter for the family of their type."""
TYPED = {
    "N": [Int4(2), Int4(-1), Int8(3), Float4(0.1), 2.5, 0.1, Decimal("2.50"), Decimal("-0.125")],
    "D": [dt.date(2024, 1, 31), dt.datetime(2024, 11, 3, 1, 30), dt.time(1, 2, 3)],
    "T": [dt.timedelta(1), dt.timedelta(0, 5400.5)],
    "B": [True],
    "A": [[Int4(3), Int4(2)], [Int8(1), None]],
    "U": [b"12"],
}
TYPED["D"].append(dt.datetime(2024, 3, 10, 7, tzinfo=dt.UTC))
UNITS = "year quarter month week day hour minute second milliseconds microseconds decade century"
TYPES = "int;bigint;float;float8;real;numeric;numeric(12, 1);text;varchar(2);date;timestamp;time"
ANY_TYPE = "(_ = _);(_ < _);(_ in (_, _));(_ between _ and _);(_ is distinct from _);(_)::text;"
ANY_TYPE += "coalesce(_, _);nullif(_, _);greatest(_, _);case when {B} then _ else _ end"
SYNTAX = [
    *(f"(({{{x}}})::{to})" for x in "NSD" for to in f"{TYPES};timestamptz;boolean".split(";")),
    *(f"extract({x} from {{{y}}})" for x in f"{UNITS} dow doy isodow epoch".split() for y in "DT"),
    *(f"date_trunc('{unit}', {{{x}}})" for unit in UNITS.split() for x in "DT"),
    *(form.replace("_", f"{{{x}}}") for x in "NNSDDTBAU" for form in ANY_TYPE.split(";")),
    *("trim({S})", "trim({S} from {S})", "position({S} in {S})", "({S} similar to {S})"),
    *("({A})[{N}]", "({A})[{N}:{N}]", "({N} = any({A}))", "({N} <> all({A}))", "({B})::int"),
    *("({N} in ({N}))", "({N} in (select {N}))", "({N} = any(array[{N}, {N}]))"),
    *("({D} at time zone 'Asia/Tokyo')", "(({N}, {S}) < ({N}, {S}))"),
]
SIGNATURES = """
SELECT coalesce(oprname, proname), CASE WHEN oprname IS NULL THEN prokind ELSE 'o' END,
    ARRAY(SELECT CASE WHEN typname ~ '^any(compatible)?array' THEN 'A'
        WHEN typname ~ '^any' THEN 'P'
        WHEN typname ~ '^(int[48]|float|numeric|text|date$|time|interval|bool|bytea|json$)'
        THEN typcategory::text ELSE '?' END
    FROM unnest(proargtypes) WITH ORDINALITY a(type, n) JOIN pg_type t ON t.oid = type ORDER BY n)
FROM pg_proc p LEFT JOIN pg_operator ON oprcode = p.oid AND proname <> ALL(%s) ORDER BY 1, 2, 3"""
LONG_FLOAT = re.compile(r"-?(?=[\d.]{15})\d+\.\d+(e[+-]\d+)?")
THROUGH = [
    "SELECT {outer} FROM ({inner}) q ORDER BY id",
    "WITH q (c) AS ({inner}) SELECT {outer} FROM q ORDER BY id",
    "SELECT {outer} FROM ({inner} UNION ALL {inner} WHERE false) q ORDER BY id",
    "SELECT {outer} FROM seen ORDER BY id",
    "SELECT {outer} FROM t LEFT JOIN (SELECT id + 1 AS id, c FROM ({inner}) p) q USING (id) "
    "ORDER BY id",
]
_SIDES = "(SELECT id, {0} AS k FROM t) y JOIN (SELECT id, {1} AS k FROM t) z"
PLACES = [
    "SELECT {0} FROM t GROUP BY 1 ORDER BY min(id)",
    "SELECT {0} FROM t GROUP BY {0} HAVING count({0}) > 0 ORDER BY min(id)",
    "SELECT sum(id) FROM t GROUP BY {0} ORDER BY 1",
    "SELECT id FROM t ORDER BY {0} DESC, id",
    "SELECT id FROM t WHERE {0} <= {1} ORDER BY id",
    "SELECT k FROM (SELECT id, {0} AS k FROM t UNION ALL SELECT -id, {1} FROM t) q ORDER BY id",
    f"SELECT y.id * 10 + z.id FROM {_SIDES} ON y.k = z.k ORDER BY 1",
    f"SELECT y.id * 10 + z.id FROM {_SIDES.replace('JOIN', 'LEFT JOIN')} ON y.k < z.k ORDER BY 1",
    f"SELECT k FROM {_SIDES.replace('JOIN', 'FULL JOIN')} USING (k) ORDER BY y.id, z.id",
]
"""For an expression that agrees by itself, and another of its family."""


def calls(server):
    """By name, a template for each of its signatures."""
    found = defaultdict(list)
    for name, kind, families in server.execute(SIGNATURES, [list(SHARED)]):
        if name in SHARED and "?" not in families:
            slots = [f"{{{family}}}" for family in families]
            call = f"{name}({', '.join(slots)})" + " over (order by id)" * (kind in "aw")
            operation = f"({f' {name} '.join(['', *slots][-2:])})"
            found[name].append(operation if kind == "o" else call)
    return found


def is_same(ours, theirs):
    """Types do not count, nor do the last digits of a float."""
    if isinstance(ours, pa.MonthDayNano):  # as psycopg counts
        years = int(ours.months / 12)
        days = years * 5 + ours.months * 30 + ours.days
        ours = dt.timedelta(days, microseconds=ours.nanoseconds // 1000)
    if isinstance(ours, list) and isinstance(theirs, list):
        return len(ours) == len(theirs) and all(map(is_same, ours, theirs))
    if all(isinstance(x, str) and LONG_FLOAT.fullmatch(x) for x in (ours, theirs)):
        return math.isclose(float(ours), float(theirs), rel_tol=1e-14)
    if all(isinstance(x, int) for x in (ours, theirs)):
        return ours == theirs
    if all(isinstance(x, int | float | Decimal) for x in (ours, theirs)):
        a, b = float(ours), float(theirs)
        close = 1e-9 if isinstance(theirs, Decimal) and abs(b) > 1e9 else 1e-11  # it may be whole
        return math.isclose(a, b, rel_tol=close, abs_tol=1e-12) or (a != a and b != b)
    if all(isinstance(x, dt.datetime) and x.tzinfo for x in (ours, theirs)):
        return abs(ours.timestamp() - theirs.timestamp()) < 1.5e-6
    return ours == theirs


def as_received(value):
    dumper = Transformer().get_dumper(value, PyFormat.BINARY)
    return argument(dumper.oid, bytes(dumper.dump(value)), True)


class Trial:
    def __init__(self, server):
        self.server, self.engine = server, Engine()
        server.execute(
            f"DISCARD TEMP; {SETUP} SET TIME ZONE '{ZONE}'; SET statement_timeout = 9000"
        )
        self.engine.execute(SETUP)
        self.engine.use_time_zone(ZONE)
        self.templates = [*calls(server).values(), *([form] for form in SYNTAX)]
        self.families = dict(server.execute("SELECT oid, typcategory FROM pg_type").fetchall())
        self.counts, self.differences = Counter(), []

    def run(self, seed, expressions):
        choose, due = random.Random(seed).choice, self.counts.total() + expressions
        leaves = {family: each.split(";") for family, each in LEAVES.items()}
        made = {family: list(each) for family, each in leaves.items()}
        while self.counts.total() < due:
            template = choose(choose(self.templates)).replace("{P}", f"{{{choose('NNSDTB')}}}")
            parts = [choose(choose([leaves, made])[x]) for x in re.findall("{(.)}", template)]
            if template.startswith(("regr_", "corr")):  # a constant's variance is noise in Postgres
                parts = [choose("ijfrn") for _ in parts]
            spell, view, params = re.sub("{.}", "{}", template).format, "", []
            slots = [(n, x) for n, x in enumerate(re.findall("{(.)}", template)) if x in TYPED]
            sql = f"SELECT {spell(*parts)} FROM t ORDER BY id"
            if parts and re.fullmatch("'[^']*'", parts[-1]) and choose([True, False]):
                sql = f"SELECT {spell(*parts[:-1], '$1')} FROM t ORDER BY id"
                params = [parts[-1][1:-1]]
            elif parts and choose([True, False, False]):
                inner, outer = f"SELECT {parts[0]} AS c, * FROM t", spell("c", *parts[1:])
                sql = choose(THROUGH).format(inner=inner, outer=outer)
                view = inner * ("seen" in sql)
            family = self.compare(sql, view, params)
            if slots and not template.startswith(("regr_", "corr")) and not choose(range(5)):
                at, own = choose(slots)
                call = spell(*parts[:at], "$1", *parts[at + 1 :])
                self.compare(f"SELECT {call} FROM t ORDER BY id", "", [choose(TYPED[own])])
            if " over " in template and choose([True, False]):
                call = spell(*parts).removesuffix(" over (order by id)")
                self.compare(f"SELECT {call} FROM t GROUP BY id % 2 ORDER BY min(id)", "", [])
            is_small = len(text := spell(*parts)) < 70 and text.count("date_trunc") < 2
            if family in made and is_small and not re.search(" over |generate_series", text):
                if not choose(range(3)):
                    other = choose(choose([leaves, made])[family])
                    self.compare(choose(PLACES).format(text, other), "", [])
                made[family].append(text)

    def compare(self, sql, view, params):
        """Gives the family of its type, if it agrees and is small enough to build on."""
        try:
            self.server.execute("DROP VIEW IF EXISTS seen")
            self.server.execute(view and f"CREATE TEMP VIEW seen AS {view}")
            cursor = psycopg.RawCursor(self.server).execute(sql, params, binary=True, prepare=False)
            theirs, kind = [value for (value,) in cursor], cursor.description[0]
        except psycopg.Error:
            return None
        if len(str(theirs)) > 100_000:
            return None
        try:
            ours = self.answer(sql, view, params)
        except QueryError:
            self.counts["refused"] += 1
            return None
        if "generate_series" in sql + view:  # whose rows tie
            ours, theirs = (sorted(x, key=lambda v: (v is None, v)) for x in (ours, theirs))
        if kind.type_display == "float4" and "sum(" in sql:  # Postgres rounds at each step
            ours, theirs = ([v and round(v, 4) for v in x] for x in (ours, theirs))
        if kind.type_display == "json":
            ours = [value and json.loads(value) for value in ours]
        self.counts["same" if (agrees := is_same(ours, theirs)) else "different"] += 1
        if not agrees:
            self.differences.append(f"{sql} {view} {params}\n  {ours}\n  Postgres: {theirs}")
        is_small = len(str(theirs)) < 900 and not re.search(r"(?<![.\d])\d{7}|e\+", str(theirs))
        return self.families[kind.type_code] if agrees and is_small else None

    def answer(self, sql, view, params):
        params = [x if isinstance(x, str) else as_received(x) for x in params]
        views = {"seen": self.meant(view, [], {})} if view else {}
        for name, text in views.items():
            self.engine.execute(f"CREATE OR REPLACE TEMP VIEW {name} AS {text}")
        return self.engine.query(self.meant(sql, params, views))[0].to_pylist()

    def meant(self, sql, params, views):
        described = {name: self.engine.describe(f"FROM {name}") for name in ("t", *views)}
        columns = {name: {c.name: c.type for c in each} for name, each in described.items()}
        meant = translate(self.engine, sql, params, columns, views=views)
        if meant.refusal:
            raise QueryError(meant.refusal)
        return fill(meant.sql, parse(self.engine, meant.sql), [] if meant.spent else params)


if __name__ == "__main__":
    first, seeds, expressions = map(int, sys.argv[1:])
    with real_postgres() as connection:
        trial = Trial(connection)
        for each in range(first, first + seeds):
            known = len(trial.differences)
            trial.run(each, expressions)
            print(*trial.differences[known:], f"{each}: {dict(trial.counts)}", sep="\n", flush=True)
    sys.exit(bool(trial.differences))
