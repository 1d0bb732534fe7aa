"""Ordered categories keep their order between tables, though an ENUM may list only some."""

import time

import pandas as pd
import pyarrow as pa
import pytest

import foresum
from faults.decoding import files_with
from foresum.coordinator.catalog.uploads import categories
from foresum.coordinator.upgrade.old_rows import renewed
from foresum.engine import Engine
from foresum.model.arrow.crossing import stored_types
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.messages.api import JobInfo

ERASED = "z@erased.org"
TIERS = ["low", ERASED, "mid", "high"]


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=1, planners=1) as made:
        yield made


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db
        for table in db.tables():
            table.drop()


def upload(db, name, values, every=TIERS):
    tiers = pd.Categorical(values, every, ordered=True)
    db.upload(name, pd.DataFrame({"id": range(len(values)), "lv": tiers}), replace=True)


def ask(db, sql):
    return [column[0].as_py() for column in db.submit(sql).result(60).columns]


def compared(db, one, other):
    """Which rows of the one are higher, and the highest of both."""
    return ask(
        db,
        f"""SELECT list(id) FILTER (x.lv > y.lv), (SELECT max(lv) FROM
        (FROM {one} UNION ALL FROM {other})) FROM {one} x JOIN {other} y USING (id)""",
    )


def test_tables_compare_by_them_after_purges(cluster, db, tmp_path):
    every = ["low", "y@erased.org", "mid", "high"]  # the later upload keeps it
    upload(db, "a", ["low", "high"], every)
    upload(db, "b", ["mid", "mid"], every)
    upload(db, "blank", [None], every)
    db.purge("blank")
    for name in "ab":
        db.purge(name)
        assert compared(db, "a", "b") == [[1], "high"]
    assert files_with(every[1], cluster.folder) == []
    assert compared(db, "a", "blank") == [None, "high"]
    job = db.submit("FROM a, b")
    assert job._call("GET", "").json(JobInfo).changed == ()

    pd.DataFrame({"id": [0, 1, 1]}).to_parquet(tmp_path / "0.parquet")
    db.add_table("events", tmp_path)
    joined = "FROM events JOIN a USING (id) JOIN b USING (id) WHERE a.lv > b.lv"
    assert ask(db, f"SELECT count(*), max(greatest(a.lv, b.lv)) {joined}") == [2, "high"]

    upload(db, "later", ["mid", "mid"], every)
    db.submit("CREATE TABLE made AS FROM a").result(60)
    for other in "b", "later":
        assert compared(db, "a", other) == compared(db, "made", other) == [[1], "high"]


@pytest.mark.parametrize("step", [1, -1])
def test_a_few_rows_of_very_many_categories(db, step):
    every = [f"u{n:06}" for n in range(400_000)][::step]
    upload(db, "a", [every[0], every[9]], every)
    upload(db, "b", [every[5], every[5]], every)
    assert compared(db, "a", "b") == [[1], every[9]]


def test_too_many_in_use_are_refused_unless_they_sort_as_text(db):
    every = [f"u{n:06}" for n in range(100_001)]
    upload(db, "a", every, every)
    assert ask(db, "SELECT max(lv) FROM a") == every[-1:]
    with pytest.raises(foresum.TableError, match="lv uses 100,001 ordered categories"):
        upload(db, "a", every, every[::-1])


def test_an_upload_that_a_statement_has_filtered_is_purged(cluster, db):
    upload(db, "a", ["low", "high", ERASED])
    upload(db, "b", ["mid", "mid"])
    db.submit("CREATE OR REPLACE TABLE a AS FROM a WHERE id < 2").result(60)
    for name in "ab":
        db.purge(name)
    assert files_with(ERASED, cluster.folder) == []
    assert compared(db, "a", "b") == [[1], "high"]


def test_a_purged_upload_compares_with_an_enum_that_is_spelt_out(db):
    upload(db, "a", ["high"], ["low", "mid", "high"])
    db.purge("a")
    assert ask(db, "SELECT lv > 'mid'::ENUM('low', 'mid', 'high') FROM a") == [True]


def test_it_does_so_however_the_names_are_quoted(db):
    upload(db, "a", ["high"], ["low", "m'd", "high"])
    db.purge("a")
    for kind in (
        "ENUM($$low$$, $x$m'd$x$, 'high')",
        r"ENUM(E'\x6cow', e'm\'d', 'high')",
        "\"ENUM\"(('low'), 'm''d', 'hi'\n'gh' -- )\n)",
    ):
        assert ask(db, f"SELECT lv > 'low'::{kind} FROM a AS enum(id, lv)") == [True]


def test_a_purge_changes_no_comparison_with_an_enum_from_elsewhere(db, tmp_path):
    kind = "ENUM('low', 'it''s (mid)', 'high')"
    upload(db, "a", ["low", "high"], ["low", "it's (mid)", "high"])
    pd.DataFrame({"x": ["it's (mid)"]}).to_parquet(tmp_path / "0.parquet")
    db.add_table("plain", tmp_path)
    db.add_table("stated", tmp_path, types={"x": kind})
    for what in "VIEW seen", "TABLE made":
        db.submit(f"CREATE {what} AS SELECT x::{kind} AS x FROM plain").result(60)
    queries = [f"SELECT list(id) FILTER (lv > x) FROM a, {t}" for t in ("stated", "seen", "made")]
    queries.append("SELECT list(id) FILTER (lv < 'low'::enum ('low','high')) FROM a")  # as text
    assert [ask(db, sql) for sql in queries] == [[[1]]] * 4
    db.purge("a")
    assert [ask(db, sql) for sql in queries] == [[[1]]] * 4
    db.submit(f"CREATE TABLE cast_back AS SELECT lv::{kind} AS lv FROM a").result(60)
    assert types(db, "cast_back") == [[kind]] * 2


def test_a_hidden_columns_stated_enum_widens_nothing(cluster, db, tmp_path):
    upload(db, "a", ["high"], ["low", "mid", "high"])
    db.purge("a")
    pd.DataFrame({"id": [0], "x": ["mid"]}).to_parquet(tmp_path / "0.parquet")
    db.add_table("stated", tmp_path, types={"x": "ENUM('low', 'mid', 'high')"}, private=True)
    db.grant("a", "bob")
    db.grant("stated", "bob", columns=["id"])
    with foresum.connect(cluster.url, "bob") as bob:
        assert ask(bob, "SELECT typeof(lv) FROM a JOIN stated USING (id)") == ["ENUM('high')"]


def test_a_purge_keeps_two_scales_apart(db):
    p = pd.Categorical(["low", "high"], ["low", "mid", "high"], ordered=True)
    r = pd.Categorical(["high", "low"], ["low", "medium", "high"], ordered=True)
    db.upload("s", pd.DataFrame({"id": [0, 1], "p": p, "r": r}))
    before = ask(db, "SELECT id FROM s WHERE p < r")
    db.purge("s")
    assert ask(db, "SELECT id FROM s WHERE p < r") == before
    assert types(db, "s") == [["BIGINT", *["ENUM('low', 'high')"] * 2]] * 2
    for sql in "FROM s", "SELECT p, r, count(*) FROM s GROUP BY ALL":
        assert list(db.submit(sql).result(60).to_pandas().p.cat.categories) == ["low", "high"]


def test_what_keeps_two_scales_apart_is_not_shown(db, tmp_path):
    p = pd.Categorical(["low", "high"], ["low", "mid", "high"], ordered=True)
    r = pd.Categorical(["high", "low"], ["low", "medium", "high"], ordered=True)
    db.upload("s", pd.DataFrame({"id": [0, 1], "p": p, "r": r}))
    db.purge("s")
    pd.DataFrame({"id": [0]}).to_parquet(tmp_path / "0.parquet")
    db.add_table("events", tmp_path)
    kind = "ENUM('low', 'high')"
    for sql in (
        "SELECT typeof(p) FROM s",
        "SELECT typeof(r), count(*) FROM events JOIN s USING (id) GROUP BY typeof(r)",
        "SELECT d.column_type FROM (DESCRIBE SELECT p FROM s) AS d",
        "SELECT column_type FROM (SUMMARIZE SELECT p FROM s)",
    ):
        assert ask(db, sql)[0] == kind
    for sql in "SUMMARIZE s", "/* first */ DESCRIBE s":
        assert db.submit(sql).result(60)["column_type"].to_pylist() == ["BIGINT", kind, kind]
    rows = db.submit("SELECT [p] AS l, {'r': r} AS s, map([id], [p]) FROM s ORDER BY id").result(60)
    assert rows["l"].to_pylist() == [["low"], ["high"]]
    nested = [column.combine_chunks() for column in rows.columns]
    for array in nested[0].values, nested[1].field(0), nested[2].items:
        assert array.dictionary.to_pylist() == ["low", "high"]


@pytest.mark.parametrize("sql", ["FROM listed", "DESCRIBE seen", "FROM outer_turned"])
def test_a_job_that_tells_the_type_is_purged(cluster, db, sql):
    upload(db, "a", ["low", ERASED])
    db.submit("CREATE OR REPLACE VIEW listed AS FROM information_schema.columns").result(60)
    db.submit("CREATE OR REPLACE VIEW seen AS FROM a").result(60)
    db.submit("CREATE OR REPLACE VIEW turned AS PIVOT seen ON lv USING sum(id)").result(60)
    db.submit("CREATE OR REPLACE VIEW outer_turned AS FROM turned").result(60)
    job = db.submit(sql)
    assert ERASED in str(job.result(60).to_pylist())
    upload(db, "a", ["low"])
    db.purge("a")
    assert job.id not in [each.id for each in db.jobs()]
    assert files_with(ERASED, cluster.folder) == []


def types(db, name):
    """As a job tells them, and as the list of columns does."""
    listed = f"SELECT data_type FROM information_schema.columns WHERE table_name = '{name}'"
    return [
        db.submit(sql).result(60)[column].to_pylist()
        for sql, column in [(f"DESCRIBE {name}", 1), (listed, 0)]
    ]


def coded(every, **columns):
    kind = pd.CategoricalDtype(every, ordered=True)
    return pd.DataFrame({name: pd.Series(values, dtype=kind) for name, values in columns.items()})


CODES = [f"code{n}" for n in range(2000)]


@pytest.mark.parametrize("item", ["lv", "[lv]", "{'k': lv}", "union_value(k := lv)"])
@pytest.mark.parametrize("every", [["mid", "low", "w@erased.org"], ["w@erased.org", *CODES, "low"]])
def test_a_made_table_lists_no_value_of_another_table(cluster, db, item, every):
    upload(db, "a", ["low"], every)
    db.purge("a")
    upload(db, "secret", ["w@erased.org"], every)
    query = f"SELECT {item} AS x FROM a WHERE id + 1 NOT IN (SELECT id FROM secret)"
    db.submit(f"CREATE TABLE made AS {query}").result(60)
    assert all("ENUM('low')" in kind for (kind,) in types(db, "made"))
    db.table("secret").drop()
    db.purge("secret")
    assert files_with("w@erased.org", cluster.folder) == []


def test_a_made_table_keeps_a_list_that_is_whole(db):
    upload(db, "a", ["high"], ["low", "mid", "high"])
    db.submit("CREATE TABLE made AS SELECT lv FROM a").result(60)
    assert types(db, "made") == [["ENUM('low', 'mid', 'high')"]] * 2


@pytest.mark.parametrize("count", [12, 2000])
def test_a_type_lists_no_value_of_a_hidden_column(cluster, db, count):
    db.upload("p", coded(CODES[:count], shown=["code10"], hidden=["code7"]), private=True)
    db.grant("p", "bob", columns=["shown"])
    if count == 12:
        db.purge("p")
    with foresum.connect(cluster.url, "bob") as bob:
        assert types(bob, "p") == [["ENUM('code10')"]] * 2
    assert ask(db, "SELECT shown > hidden FROM p") == [True]


def test_an_earlier_releases_columns_share_their_enum():
    old = pa.table(coded(CODES, was=["code9"], now=["code10"]))
    rows = table_from_bytes(renewed(table_to_bytes(old)))
    rows = categories.changed(rows, categories.changes({"t": rows.schema}).get("t", []))
    assert Engine().query("SELECT now > was FROM t", t=rows)[0].to_pylist() == [True]


@pytest.mark.parametrize(
    ("item", "member"),
    [
        ("[lv]", "x[1]"),
        ("""{"ENUM('": 1, k: [lv]}""", "x.k[1]"),
        ("map {1: lv}", "x[1]"),
        ("(1, lv)", "x[2]"),
    ],
)
def test_nested_categories_of_a_made_table_keep_their_order(cluster, db, item, member):
    every = ["low", "it's (mid)", "v@erased.org", "high"]
    upload(db, "a", ["low", "high"], every)
    upload(db, "b", [every[1]] * 2, every)
    db.submit(f"CREATE TABLE seen AS SELECT id, {item} AS x FROM b").result(60)
    for name in "a", "seen", "b":
        db.purge(name)
        assert ask(db, f"SELECT list(id) FROM a JOIN seen USING (id) WHERE lv > {member}") == [[1]]
    assert files_with(every[2], cluster.folder) == []


def test_a_made_table_keeps_apart_scales_that_look_alike(db):
    upload(db, "a", ["low", "high"], ["low", "mid", "high"])
    upload(db, "b", ["mid", "mid"], ["low", "mid", "high"])
    upload(db, "risk", ["low", "high"], ["low", "medium", "high"])
    upload(db, "usual", ["medium", "medium"], ["low", "medium", "high"])
    for name in "a", "risk":
        db.purge(name)
    query = "SELECT id, a.lv, risk.lv AS risk FROM a JOIN risk USING (id)"
    db.submit(f"CREATE TABLE made AS {query}").result(60)
    assert types(db, "made") == [["BIGINT", *["ENUM('low', 'high')"] * 2]] * 2
    higher = "list(id) FILTER (made.lv > b.lv), list(id) FILTER (made.risk > usual.lv)"
    assert (
        ask(db, f"SELECT {higher} FROM made JOIN b USING (id) JOIN usual USING (id)") == [[1]] * 2
    )


def test_a_table_made_of_no_category_keeps_their_order(db):
    upload(db, "blank", [None], ["low", "mid", "high"])
    upload(db, "b", ["mid", "high"], ["low", "mid", "high"])
    db.purge("blank")
    db.submit("CREATE TABLE made AS FROM blank").result(60)
    assert compared(db, "made", "b") == [None, "high"]


def test_the_cap_is_on_all_of_an_uploads_columns(db):
    names = [f"n{n}" for n in range(30_000)]
    frame = coded(names, **dict.fromkeys("abcd", names))
    with pytest.raises(foresum.TableError, match="a uses 30,000 ordered categories"):
        db.upload("wide", frame)
    frame["lv"] = pd.Categorical(["high"] * len(names), ["low", "high"], ordered=True)
    old = renewed(table_to_bytes(pa.table(frame)))
    assert stored_types(table_from_bytes(old).schema) == {"lv": "ENUM('low', 'high')"}
    assert renewed(old) is None

    db.upload("wide", coded(CODES[:900], **{f"c{n}": [CODES[9 + n % 2]] for n in range(120)}))
    assert ask(db, "SELECT c1 > c0, typeof(c0) FROM wide") == [True, "ENUM('code9', 'code10')"]


def test_a_query_of_several_uploads_near_the_cap(db):
    names = [f"n{n}" for n in range(95_000)]
    for name in "abc":
        upload(db, name, names, names)
    assert ask(db, "SELECT count(*) FROM a JOIN b USING (id) JOIN c USING (id)") == [95_000]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the ENUMs of all columns are built")
def test_the_categories_of_an_unread_column_cost_nothing():
    def seconds(rows):
        began = time.process_time()
        assert len(engine.query("SELECT id FROM t", t=rows)) == 95_000
        return time.process_time() - began

    names, engine = [f"n{n}" for n in range(95_000)], Engine()
    frame = pa.table(coded(names, lv=names).assign(id=1))
    typed = table_from_bytes(renewed(table_to_bytes(frame)))
    assert min(map(seconds, 3 * [typed])) < 2 * min(map(seconds, 3 * [frame.select(["id"])]))


def test_an_earlier_releases_slice_is_renewed_to_what_the_same_upload_would_store():
    rows, old = (
        pa.table({"a": range(100), "s": list(map(str, range(100)))})[:7],
        pa.BufferOutputStream(),
    )
    with pa.ipc.new_stream(old, rows.schema) as writer:
        writer.write_table(rows)
    assert renewed(old.getvalue().to_pybytes()) == table_to_bytes(rows)
    assert renewed(table_to_bytes(rows)) is None


def test_a_purge_takes_a_nested_category_and_keeps_the_order(cluster, db):
    every = ["low", "x@erased.org", "high"]
    tiers = pa.DictionaryArray.from_arrays([2, 0], every, ordered=True)
    db.upload("a", pa.table({"lv": pa.ListArray.from_arrays([0, 2], tiers)}))
    db.purge("a")
    assert files_with(every[1], cluster.folder) == []
    assert ask(db, "SELECT list_sort(lv) FROM a") == [["low", "high"]]
