"""The rules for slices: totals over single keys add up, and none passes its stated bound."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from foresum import fold
from foresum.compiler import Binder, cut, lookup_facts, tree_sql
from foresum.compiler.slicing import (
    Amount,
    Core,
    KeyFacts,
    NoSlice,
    cut_by_key,
    edge_totals,
    slice_tree,
)
from foresum.compiler.slicing.series import Tracer
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.synopses.shards import Sharding
from foresum.model.synopses.slices import KeySlice
from foresum.model.table import Column
from foresum.synopses.shards import dealing
from foresum.synopses.shards.slices import rows_in
from tests.differential.joining import Joiner, random_tables

KEYS = [None, *range(7)]


def table(seed, rows, keys, kind):
    chance = np.random.default_rng(seed)
    columns = {name: chance.integers(-2, 4, rows) for name in "gx"}
    columns = {"u": pa.array(chance.choice(keys, rows), kind), "t": np.arange(rows)} | columns
    hours = chance.integers(0, 6 * 24, rows).astype("datetime64[h]").astype("datetime64[us]")
    return pa.table(columns | {"seen_at": pa.array(hours, mask=np.arange(rows) % 9 == 0)})


LARGE = {"a": table(1, 60, KEYS[:-1], pa.int64()), "b": table(2, 25, [*KEYS[::2], 6], pa.int32())}
SMALL = {"names": pa.table({"g": [0, 1, 1, 9], "name": list("pqqr")})}


@pytest.fixture(scope="module")
def engine():
    return Engine()


def sliced(engine, sql):
    tables = {n: lookup_facts(t)._replace(is_large=n in LARGE) for n, t in (LARGE | SMALL).items()}
    tree, facts = Binder(tables).bind(sql), {}
    for name in LARGE.keys() & tree.tables.keys():
        most = (
            "SELECT max(n), max(m)::INT FROM (SELECT count(*) n, sum(abs(x)) m FROM t GROUP BY u)"
        )
        rows, mass = engine.query(most, t=LARGE[name]).to_pylist()[0].values()
        most = "SELECT max(n) FROM (SELECT count(*) n FROM t GROUP BY u, seen_at::DATE)"
        daily = {"seen_at": engine.query(most, t=LARGE[name])[0][0].as_py()}
        amounts = {"x": Amount(-2, 3, mass), "t": Amount(0, 60)}
        facts[name] = KeyFacts("u", rows, amounts, daily=daily)
    return slice_tree(tree, facts, "UTC", lambda sql: engine.query(sql, **SMALL)[0][0].as_py())


def assert_fragments_agree(engine, totals, outer, key, large, small):
    """The graph that is cut by key gives the same totals, with a task for every other key."""
    *scans, by_key, total = cut_by_key(totals, outer, dict.fromkeys(large, key)).fragments
    sent = [engine.query(f.sql, **{f.scan.relation: large[f.scan.table]}) for f in scans]
    keys = pa.chunked_array([each[key] for each in large.values()]).unique()
    tables, parts = {read.relation: small[read.table] for read in by_key.lookups}, []
    for own in keys[::2], keys[1::2]:
        for scan, read, rows in zip(scans, by_key.inputs, sent, strict=True):
            tables[read.relation] = rows.filter(pc.is_in(rows[scan.output.keys[0]], own))
        parts.append(engine.query(by_key.sql, **tables))
    found = engine.query(total.sql, _parts=pa.concat_tables(parts))
    wanted = engine.query(f"FROM ({tree_sql(totals)}) ORDER BY ALL", **large, **small)
    for ours, theirs in zip(found.columns, wanted.columns, strict=True):
        assert ours.to_pylist() == pytest.approx(theirs.to_pylist(), nan_ok=True)


BY_USER = "(SELECT u, count(*) n, sum(x) s, max(x) m FROM {} GROUP BY u)".format
PAIRS = "(SELECT DISTINCT u, g FROM {})".format


@pytest.mark.parametrize(
    "sql",
    [
        *(
            f"SELECT a.g, count(*), count(DISTINCT b.u), sum(a.x * b.x), avg(b.x) "
            f"FROM a {kind} JOIN b ON a.u = b.u AND a.t > b.t GROUP BY 1"
            for kind in ("INNER", "LEFT", "RIGHT", "FULL", "ASOF", "ASOF LEFT")
        ),
        f"SELECT count(*), sum(q.n-p.s) FROM {BY_USER('a')} p FULL JOIN {BY_USER('b')} q USING (u)",
        f"SELECT p.g, q.g, count(*) FROM {PAIRS('a')} p JOIN {PAIRS('b')} q USING (u) GROUP BY ALL",
        f"SELECT p.g, count(*) FROM {PAIRS('a')} p JOIN {PAIRS('b')} q USING (u) GROUP BY 1",
        f"SELECT g % 2, count(*) FROM {PAIRS('a')} GROUP BY 1",
        f"SELECT sum(n), sum(least(m, 1) / 2) FROM a JOIN {BY_USER('b')} USING (u)",
        f"SELECT n > 7, count(*) c FROM {BY_USER('a')} GROUP BY 1 HAVING c > 1 ORDER BY 1 LIMIT 1",
        "SELECT count(*), sum(x) FROM a WHERE NOT EXISTS (FROM b WHERE b.u = a.u AND b.g = a.g)",
        "SELECT count(*) FROM a WHERE u IN (SELECT u FROM b WHERE x > 0)",
        *(
            f"SELECT {key}, sum(s), sum(n), sum(s) FILTER (n > 1) FROM "
            "(SELECT count(*) n, sum(x) FILTER (t > 20) s FROM a GROUP BY u, g) GROUP BY 1"
            for key in ("least(n, 3)", "least(2, s)", "greatest(s, 0)")
        ),
        *(
            f"SELECT {key}, count(*), sum(x) FROM (FROM a QUALIFY row_number() "
            f"OVER (PARTITION BY {by} ORDER BY t) {test}) GROUP BY 1"
            for key, by, test in [
                ("g", "u, g", "= 1"),
                ("x < 9", "u, g", "= 1"),
                ("x < 9", "u", "<= 3"),
            ]
        ),
        "SELECT n, count(m[8]), avg(m[1] - m[8]), sum(m[1]) FILTER (n > 7), count_if(n < 9), "
        "sum(CASE WHEN n < 9 THEN m[2] END) "
        "FROM (SELECT count(*) n, max(x, 8) m FROM a GROUP BY u) GROUP BY 1",
        "SELECT sum(m[1] - m[2]) FROM (SELECT max(x, 2) m FROM a GROUP BY u)",
        "SELECT sum(r), sum(l), sum(w) FROM (SELECT row_number() OVER o r, lag(x, 1, 9) OVER o l, "
        "sum(x) OVER o w FROM a WINDOW o AS (PARTITION BY u ORDER BY t))",
        "SELECT g, sum(x), count(DISTINCT u) FROM (FROM a UNION ALL FROM b) GROUP BY 1",
        "SELECT g, count(*) FROM (SELECT u, g FROM a INTERSECT SELECT u, g FROM b) GROUP BY 1",
        "SELECT name < 'z', count(u), sum(x) FROM a JOIN names USING (g) WHERE g = 1 GROUP BY 1",
        "SELECT 'a' AS name, count(DISTINCT u), sum(x) FROM a "
        "UNION ALL SELECT 'b', count(u), avg(x) FROM b UNION ALL SELECT 'c', count(u), 2 FROM b",
        "SELECT n > 7 AS f, count(*) / sum(count(*)) OVER (), sum(count(*)) OVER (ORDER BY f) "
        f"FROM {BY_USER('a')} GROUP BY f",
        "SELECT name, count(DISTINCT u) FROM a LEFT JOIN names USING (g) GROUP BY 1",
        f"WITH p AS {BY_USER('a')} SELECT (SELECT count(*) FROM p), "
        "(SELECT count(DISTINCT CASE WHEN x > 0 THEN u END) FROM b JOIN p USING (u))",
    ],
)
def test_keys_add_up_to_the_answer_and_each_is_within_its_bound(engine, sql):
    totals, outer = sliced(engine, sql)
    cut(totals)
    wide = LARGE | {"b": LARGE["b"].cast(LARGE["a"].schema)}
    assert_fragments_agree(engine, totals, outer, "u", wide, SMALL)
    parts, plan = [], outer.plan
    for key in KEYS:
        own = {
            n: t.filter(pc.is_in(t["u"], pa.array([key], t["u"].type))) for n, t in LARGE.items()
        }
        parts.append(engine.query(tree_sql(totals), **own, **SMALL).rename_columns(outer.names))
    each, light = pa.concat_tables(parts), pa.concat_tables(parts[1:])
    assert max(light["_rows"].to_pylist()) <= outer.key_rows
    merged = [f"k{k}" for k in range(len(plan.keys))]
    for i, aggregate in enumerate(plan.aggregates):
        total = f"a{i} * n{i}" if aggregate.function == "avg" else f"a{i}"
        most = engine.query(f"SELECT max(abs({total})) FROM t", t=light)[0][0].as_py()
        assert most <= outer.amounts[f"x{i}"].mass + 1e-9
        merged.append(f"sum({total}) / {f'sum(n{i})' if '*' in total else 1} AS a{i}")
    groups = f"(SELECT {', '.join(merged)} FROM t GROUP BY ALL)"
    found, wanted = (
        np.array(engine.query(f"FROM ({text}) ORDER BY ALL", t=each, **LARGE, **SMALL))
        for text in (fold.answer_sql(plan, groups), sql)
    )
    first = int("name" in sql)
    np.testing.assert_allclose(found[:, first:].astype(float), wanted[:, first:].astype(float))


@pytest.mark.parametrize(
    ("period", "rows", "is_tighter"),
    [
        ("seen_at::DATE", "(FROM a QUALIFY rank() OVER (PARTITION BY u ORDER BY t) > 0)", True),
        ("date_trunc('day', a.seen_at)", "a SEMI JOIN b USING (u)", True),
        ("date_trunc('week', a.seen_at)", "a SEMI JOIN b USING (u)", False),
        ("a.seen_at::DATE", "a JOIN b USING (u)", True),
        ("b.seen_at::DATE", "a JOIN b USING (u)", True),
        ("b.seen_at::DATE", "a LEFT JOIN b USING (u)", False),
    ],
)
def test_a_day_allows_only_for_the_rows_that_a_key_has_in_one(engine, period, rows, is_tighter):
    own, overall = (
        sliced(engine, f"SELECT {key}, count(*) FROM {rows} GROUP BY 1")[1].key_rows
        for key in (period, f"year({period})")
    )
    most = f"SELECT max(n) FROM (SELECT count(*) n FROM {rows} GROUP BY u, {period})"
    assert engine.query(most, **LARGE)[0][0].as_py() <= own
    assert (own < overall) == is_tighter


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(a.u), count(b.u) FROM a JOIN b USING (g)",
        "SELECT count(*) FROM a JOIN b ON a.u = b.u + 1",
        "SELECT count(*) FROM a WHERE u NOT IN (SELECT u FROM b)",
        "SELECT count_if(u IN (SELECT u FROM b)) FROM a",
        "SELECT count(u) FROM a WHERE x > (SELECT avg(u) FROM b)",
        "SELECT count(u) FROM (FROM a QUALIFY row_number() OVER (PARTITION BY g ORDER BY t) = 1)",
        "SELECT count(u) FROM (FROM a ORDER BY t LIMIT 5)",
        "SELECT count(*) FROM (SELECT DISTINCT b.u FROM a LEFT JOIN b ON a.u = b.u)",
        "SELECT count(*), count(u) FROM names LEFT JOIN a USING (g)",
        "SELECT count(DISTINCT a.g) FROM a JOIN b USING (u)",
        f"SELECT median(n) FROM {BY_USER('a')}",
        f"SELECT sum(exp(n)) FROM {BY_USER('a')}",
        "SELECT sum(count(DISTINCT u)) OVER () FROM a GROUP BY g",
        "SELECT g, count(u) FROM a GROUP BY g UNION ALL SELECT 1, count(u) FROM b",
        "SELECT count(u) FROM a HAVING count(*) > 9 UNION ALL SELECT count(u) FROM b",
        "SELECT u, a.g FROM a JOIN b USING (u)",
        "SELECT u, count(*) FROM a JOIN b USING (u) GROUP BY u",
    ],
)
def test_what_keys_do_not_add_up_to_is_refused(engine, sql):
    with pytest.raises(NoSlice):
        sliced(engine, sql)


@pytest.mark.parametrize(
    ("keys", "where", "expected"),
    [
        ("seen::DATE", "true", True),
        ("hour(seen), b.g", "b.g IN (1, 2)", True),
        ("seen::DATE - DATE '2020-01-01'", "true", True),
        ("h", "h = 1 OR h IS NULL", True),
        ("h", "h = 1 OR x = 1", False),
        ("seen::DATE, b.g", "true", False),
        ("date_diff('day', first, seen)", "true", False),
    ],
)
def test_a_series_is_known_through_joins(engine, keys, where, expected):
    sql = "WITH c AS (SELECT u, g + 1 h, epoch_ms(t) seen, min(seen) OVER (PARTITION BY u) AS first"
    sql += f" FROM a) SELECT {keys}, count(*) FROM c JOIN b USING (u) WHERE {where} GROUP BY ALL"
    assert sliced(engine, sql)[1].plan.is_series == expected


@pytest.mark.parametrize(
    ("key", "expected"),
    [
        ("p.g + 1", ("a", "g", 1)),
        ("first", ("a", "t", 0)),
        ("b.g", None),
        ("some_t", None),
        ("last - first", None),
        ("p.g + first", None),
    ],
)
def test_a_key_of_a_series_is_traced_only_to_a_column_that_has_all_its_values(
    engine, key, expected
):
    inner = "SELECT u, g, min(t) AS first, max(t) AS last, "
    inner += "min(t) FILTER (x > 0) AS some_t FROM a WHERE g > 0"
    sql = f"SELECT {key}, count(*) FROM ({inner} GROUP BY ALL) p LEFT JOIN b USING (u) GROUP BY 1"
    tree = Binder({name: lookup_facts(rows) for name, rows in LARGE.items()}).bind(sql)
    origin = Tracer(tree, LARGE).origin_of(tree.root.columns[0], "g0")
    assert (origin and (origin.table, origin.column, len(origin.conditions))) == expected


@pytest.mark.parametrize(
    ("value", "is_known"),
    [
        ("avg(m[1] - m[2])", True),
        ("sum(m[1]) FILTER (n > 1)", True),
        ("sum(CASE WHEN n > 1 THEN m[1] END)", True),
        ("sum(CASE WHEN n > 1 THEN m[1] ELSE 5 END)", False),
        ("sum(coalesce(m[2], 5))", False),
        ("sum(m[1]) FILTER (m[1] > 1)", False),
    ],
)
def test_an_aggregate_is_known_to_be_empty_where_the_keys_prove_it(engine, value, is_known):
    sql = f"SELECT n, {value} FROM (SELECT count(*) n, max(x, 2) m FROM a GROUP BY u) GROUP BY 1"
    answer = fold.answer_sql(sliced(engine, sql)[1].plan, "(SELECT unnest([1, 2]) k0, 7 a0)")
    assert engine.query(answer)[1].to_pylist() == [None if is_known else 7, 7]


WINDOWED = "(FROM a QUALIFY {} OVER (PARTITION BY u ORDER BY {}, t) > 0)".format


@pytest.mark.parametrize(
    ("day", "rows", "edges"),
    [
        ("a.seen_at::DATE", "a LEFT JOIN b USING (u)", 2),
        ("date_trunc('day', b.seen_at)", "a JOIN b USING (u)", 2),
        ("a.seen_at::DATE", "a ANTI JOIN b ON a.u = b.u AND a.seen_at < b.seen_at", 2),
        ("seen_at::DATE", "(SELECT DISTINCT u, seen_at FROM a)", 2),
        ("first::DATE", "(SELECT min(seen_at) AS first FROM a GROUP BY u, g)", 1),
        ("first", "b JOIN (SELECT u, min(seen_at)::DATE AS first FROM a GROUP BY u) USING (u)", 1),
        ("last::DATE", "(SELECT max(seen_at) AS last FROM a GROUP BY u)", 0),
        ("first::DATE", "(SELECT min(seen_at) AS first FROM a GROUP BY u HAVING count(*) > 7)", 0),
        ("b.seen_at::DATE", "a ASOF JOIN b ON a.u = b.u AND a.t > b.t", 0),
        ("seen_at::DATE", "(FROM a QUALIFY row_number() OVER (PARTITION BY u ORDER BY t) = 1)", 0),
        *(("seen_at::DATE", WINDOWED(x, "seen_at"), 1) for x in ("lag(x)", "lag(x, 2)", "sum(x)")),
        ("date_trunc('day', seen_at)", WINDOWED("3 - row_number()", "seen_at"), 1),
        *(
            ("seen_at::DATE", WINDOWED(call, "seen_at"), 0)
            for call in ("lead(x)", "lag(x, -1)", "lag(x, g)", "ntile(3)", "cume_dist()")
        ),
        ("seen_at::DATE", WINDOWED("lag(x)", "seen_at DESC"), 0),
        ("seen_at::DATE", WINDOWED("lag(x)", "seen_at NULLS FIRST"), 0),
        (
            "seen_at::DATE",
            "(FROM a QUALIFY sum(x) OVER (PARTITION BY u ORDER BY seen_at, t "
            "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) > 0)",
            0,
        ),
    ],
)
def test_the_edges_of_a_series_are_its_other_groups_whole(engine, day, rows, edges):
    totals, outer = sliced(engine, sql := f"SELECT {day} AS day, count(*) FROM {rows} GROUP BY 1")
    assert (outer.period is not None) + outer.has_last_edge == edges
    if edges:
        unit = 1 if outer.plan.keys[0].type == "DATE" else 86_400 * 10**6
        core, is_core = Core(unit, 3 * unit), "day BETWEEN '1970-01-02' AND '1970-01-04'"
        if not outer.has_last_edge:
            core, is_core = Core(2 * unit, None), "day >= '1970-01-03' OR day IS NULL"
        graph = cut(tree := edge_totals(totals, outer.period, core, "UTC"))
        found = engine.query(f"SELECT #2, #4 FROM ({tree_sql(tree)}) ORDER BY 1", **LARGE)
        wanted = engine.query(f"FROM ({sql}) WHERE ({is_core}) IS NOT true ORDER BY 1", **LARGE)
        assert found.columns == wanted.columns and len(found) >= edges
        test = '"seen_at" IS NULL' if outer.has_last_edge else "1970-01-03"
        assert any(test in (f.scan.filter or "") for f in graph.fragments if f.scan)


COHORTS = "(SELECT u, g, min(seen_at)::DATE AS first, max(seen_at) AS last FROM a GROUP BY ALL) c"


@pytest.mark.parametrize(
    ("keys", "rows", "count"),
    [
        ("first, seen_at::DATE - first AS age", f"b JOIN {COHORTS} USING (u)", 6 + 5 + 3),
        ("first, last::DATE - first AS age", COHORTS, 6 + 5 + 3),
        ("seen_at::DATE - first AS age", f"b JOIN {COHORTS} USING (u)", 3),
        ("first, seen_at::DATE - first AS age", f"b JOIN {COHORTS} ON b.u = c.u AND x > 0", 14),
        ("coalesce(seen_at::DATE - first, 9) AS age", f"b LEFT JOIN {COHORTS} USING (u)", None),
    ],
)
def test_a_grid_has_every_row_that_a_series_can_have(engine, keys, rows, count):
    sql = f"SELECT {keys}, count(DISTINCT c.u) AS n FROM {rows} WHERE age IN (0, 1, 3, 9)"
    grid = sliced(engine, sql := f"{sql} GROUP BY ALL")[1].grid
    assert bool(grid) == bool(count)
    if grid:
        days = {name: pa.table({name: np.arange(6).astype("M8[D]")}) for name in grid.origins}
        possible = engine.query(f"SELECT DISTINCT * FROM ({grid.sql})", **days)
        assert len(possible) == count
        assert not engine.query(
            f"SELECT * EXCLUDE n FROM ({sql}) EXCEPT FROM p", p=possible, **LARGE
        )


@pytest.mark.parametrize(
    ("key", "most"),
    [("least(n, 4)", 4), ("greatest(m, 1)", 3), ("least(m, 1)", 4), ("least(n, m)", 0), ("m", 0)],
)
def test_a_histogram_has_a_known_number_of_buckets_if_none_is_null(engine, key, most):
    outer = sliced(engine, f"SELECT {key}, count(*), sum(n) FROM {BY_USER('a')} GROUP BY 1")[1]
    assert outer.groups_sql == (f"SELECT {most}" if most else "")


@pytest.mark.parametrize("kind", [pa.int32(), pa.string(), pa.dictionary(pa.int32(), pa.string())])
def test_slices_have_each_row_once(kind):
    keys = pa.array([None, *range(200)] * 2, pa.int32())
    keys = keys if kind == pa.int32() else keys.cast(pa.string())
    heavy = np.sort(dealing.marks(dealing.hashes(keys[1:4]))).tobytes()
    rows = pa.table({"u": keys.cast(kind), "n": np.arange(len(keys))})
    parts = [rows_in(KeySlice("u", 2, ChunkSet([n]), heavy), rows) for n in range(4)]
    parts.append(rows_in(KeySlice("u", 2, ChunkSet(), heavy, has_heavy=True), rows))
    assert sorted(pa.concat_tables(parts)["n"].to_pylist()) == list(range(len(rows)))
    assert len(parts[-1]) == 8 and min(map(len, parts[:4])) > 50


def test_a_slice_names_the_shards_of_finer_and_coarser_tables():
    def dealt(bits, key="u", heavy=b""):
        return Sharding("g", Column(key, "BIGINT"), bits, heavy)

    wanted, mark = KeySlice("u", 3, ChunkSet([2, 3, 7]), b""), np.uint32(1 << 31).tobytes()
    assert wanted.shards(dealt(2)) == [1, 3] and wanted.shards(dealt(4)) == [4, 5, 6, 7, 14, 15]
    spread = dealt(2, heavy=np.uint32(3 << 29).tobytes())
    assert wanted.shards(dealt(2, "v")) == [*wanted.shards(spread)] == [0, 1, 2, 3]
    assert wanted.shards(dealt(2, heavy=mark)) == [1, 3]
    heavy = KeySlice("u", 3, ChunkSet([0]), mark, has_heavy=True)
    assert heavy.homes(dealt(2)) == [0, 2] and heavy.homes(dealt(2, heavy=mark)) == [0]


@pytest.mark.parametrize("seed", range(int(os.environ.get("FORESUM_ESTIMATE_SEEDS", "1"))))
def test_keys_add_up_in_every_random_query_that_the_rules_accept(engine, seed):
    (chunks, small), writer, accepted = random_tables(seed), Joiner(seed), 0
    large = {name: pa.concat_tables(own) for name, own in chunks.items()}
    tables = {n: lookup_facts(t)._replace(is_large=n in large) for n, t in (large | small).items()}
    for _ in range(60):
        writer.query()
        writer.is_open, writer.ctes, key = False, [], writer.key
        rows = writer.relation(writer.pick(1, 2, 2))
        sql = f"WITH {', '.join(writer.ctes)} " * bool(writer.ctes)
        sql += f"SELECT count(*), count({key}), count(s), sum(x) FROM {rows}"
        keys = pa.concat_tables(large.values())[key].unique()
        parts = [
            {n: t.filter(pc.is_in(t[key], keys[i : i + 1])) for n, t in large.items()}
            for i in range(len(keys))
        ]
        try:
            tree = Binder(tables).bind(sql)
            facts = {
                name: KeyFacts(key, max(len(own[name]) for own in parts), {"x": Amount(-5, 1025)})
                for name in large.keys() & tree.tables.keys()
            }
            totals, outer = slice_tree(tree, facts, "UTC")
            wanted = engine.query(tree_sql(tree), **large, **small)
        except (NoSlice, QueryError):
            continue
        found = [engine.query(tree_sql(totals), **own, **small) for own in parts]
        for i, column in enumerate(wanted.columns):
            added = np.array(
                [pc.sum(each[outer.names.index(f"a{i}")]).as_py() or 0 for each in found]
            )
            assert added.sum() == pytest.approx(column[0].as_py() or 0), sql
            assert (abs(added[np.asarray(keys.is_valid())]) <= outer.amounts[f"x{i}"].mass).all(), (
                sql
            )
        assert_fragments_agree(engine, totals, outer, key, large, small)
        accepted += 1
    assert accepted > 3
