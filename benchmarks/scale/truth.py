"""Right answers for a table that no one machine holds, from plain DuckDB and none of Foresum.

    truth.py parts PARTS DATA TRAFFIC...     on each machine, over its share of the files
    truth.py whole OUT ALL TRAFFIC...        on one, where ALL has a copy of each machine's PARTS

Each machine groups its rows by a query's keys, and by the argument of any distinct count or
quantile, with the sums, counts and extremes of each group. `whole` merges those, and writes each
answer's digest to OUT as a line of JSON. Queries are single SELECTs on `events`, grouped and
ordered by position or by name.
"""

import hashlib
import json
import sys
import tempfile
from pathlib import Path

import duckdb
import sqlglot
from sqlglot import exp

FLOAT_TOLERANCE = 1e-9
MOST_ROWS = 100_000
"""A query with more groups on any machine goes unchecked, as one client merges them all."""


def name_of(sql):
    return hashlib.sha256(sql.encode()).hexdigest()[:20]


def digest(db, rows):
    """A sum of the hashes of the rows without their floats, and each float column's weighted sum.

    It ignores the order of the rows.
    """
    kinds = dict(zip(rows.columns, map(str, rows.types), strict=True))
    floats = [f'"{name}"' for name, kind in kinds.items() if kind in ("DOUBLE", "FLOAT")]
    others = [f'"{name}"::VARCHAR' for name in kinds if f'"{name}"' not in floats]
    key = f"hash({', '.join(['0', *others])})"
    sums = [f"fsum((1 + {key} % 997) * {x}) FILTER (isfinite({x}))" for x in floats]
    found = db.sql(f"SELECT count(*), sum({key}), {', '.join(['0', *sums])} FROM rows").fetchall()[
        0
    ]
    return [found[0], str(found[1]), *found[3:]]


def is_same(found, truth):
    def is_near(a, b):
        return a == b or (None not in (a, b) and abs(a - b) <= FLOAT_TOLERANCE * abs(b))

    return found[:2] == truth[:2] and all(map(is_near, found[2:], truth[2:]))


def cut(sql):
    """The query that each machine runs on `events`, and the one over all their `parts`."""
    tree, keys, parts = sqlglot.parse_one(sql, read="duckdb"), [], []

    def column(among, letter, text):
        among += [text] * (text not in among)
        return f"{letter}{among.index(text)}"

    def total(text):
        return f"sum({column(parts, 'p', text)})"

    def combine(node):
        call = node.this if isinstance(node, exp.Filter) else node
        if not isinstance(call, exp.AggFunc):
            return node
        when = node.expression.this.sql("duckdb") if call is not node else "true"
        is_distinct = isinstance(call.this, exp.Distinct)
        x = (call.this.expressions[0] if is_distinct else call.this).sql("duckdb")
        x = f"CASE WHEN {when} THEN {'1' if x == '*' else x} END"
        if is_distinct:
            text = f"count(DISTINCT {column(keys, 'k', x)})"
        elif isinstance(call, exp.PercentileCont):
            value, rows = column(keys, "k", x), column(parts, "p", f"count({x})")
            pairs = f"list((v := {value}, n := {rows})) FILTER ({value} IS NOT NULL)"
            text = f"weighted_quantile({pairs.replace('((', '(struct_pack(')}, {call.expression})"
        elif isinstance(call, exp.Count):
            text = f"coalesce({total(f'count({x})')}, 0)"
        elif isinstance(call, exp.CountIf):
            text = total(f"count_if({x})")
        elif isinstance(call, exp.Avg):
            text = f"({total(f'sum({x})')} / {total(f'count({x})')})"
        else:
            text = f"{call.key}({column(parts, 'p', f'{call.key}({x})')})"
        return exp.var(text)

    def output(item):
        if item.find(exp.AggFunc):
            return exp.alias_(item.unalias().transform(combine), item.alias_or_name)
        return exp.alias_(column(keys, "k", item.unalias().sql("duckdb")), item.alias_or_name)

    whole = tree.select(*map(output, tree.expressions), append=False).from_("parts")
    where = whole.args.pop("where", None)
    columns = [f"{k} AS k{n}" for n, k in enumerate(keys)]
    columns += [f"{p} AS p{n}" for n, p in enumerate(parts)]
    where = where.sql("duckdb") if where else ""
    return f"SELECT {', '.join(columns)} FROM events {where} GROUP BY ALL", whole.sql("duckdb")


def weighted_quantile(pairs, share):
    if not pairs:
        return None
    pairs = sorted((pair["v"], pair["n"]) for pair in pairs)
    place, found, passed = share * (sum(n for _, n in pairs) - 1), [], 0
    for value, n in pairs:
        found += [value for at in (int(place), int(place) + 1) if passed <= at < passed + n]
        passed += n
    return found[0] + (found[-1] - found[0]) * (place - int(place))


def connect():
    db = duckdb.connect(config={"temp_directory": tempfile.mkdtemp()})
    db.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
    return db


def write_parts(folder, data, queries):
    db = connect()
    db.read_parquet(f"{data}/*.parquet").create_view("events")
    Path(folder).mkdir(parents=True, exist_ok=True)
    for sql in queries:
        rows = db.sql(cut(sql)[0])
        # Parquet would hold a HUGEINT as a double.
        kinds = [str(kind).replace("HUGEINT", "DECIMAL(38, 0)") for kind in rows.types]
        casts = ", ".join(
            f"{c}::{kind} AS {c}" for c, kind in zip(rows.columns, kinds, strict=True)
        )
        path, rows = Path(folder, f"{name_of(sql)}.parquet"), rows.select(casts)
        rows.limit(MOST_ROWS + 1).write_parquet(str(path), compression="zstd")
        if db.read_parquet(str(path)).shape[0] > MOST_ROWS:
            path.unlink()
            path.with_suffix(".large").touch()


def write_digests(out, folder, queries):
    db = connect()
    kinds = ["STRUCT(v DOUBLE, n BIGINT)[]", "DOUBLE"]
    db.create_function(
        "weighted_quantile", weighted_quantile, kinds, "DOUBLE", null_handling="special"
    )
    with Path(out).open("a") as lines:
        for sql in queries:
            if any(Path(folder).glob(f"*/{name_of(sql)}.large")):
                continue
            db.read_parquet(f"{folder}/*/{name_of(sql)}.parquet").create_view("parts")
            found = digest(db, db.sql(cut(sql)[1]))
            print(json.dumps({"sql": name_of(sql), "digest": found}), file=lines, flush=True)


def queries_of(paths):
    lines = (line for path in paths for line in Path(path).read_text().splitlines())
    return list(dict.fromkeys(json.loads(line)["sql"] for line in lines))


if __name__ == "__main__":
    if sys.argv[1] == "parts":
        write_parts(*sys.argv[2:4], queries_of(sys.argv[4:]))
    else:
        write_digests(*sys.argv[2:4], queries_of(sys.argv[4:]))
