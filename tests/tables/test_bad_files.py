"""One bad file makes stale only the answers that could need it, and can be set aside."""

import pytest

import foresum
from foresum.model.table import Column, Layout, Shape
from foresum.tables.partitions import summaries_by_folders
from tests.repair import rig
from tests.tables.rig import PLAIN, write
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool
FIRST, BAD = "day = '2026-11-01'", "day=2026-11-03/bad.parquet"
FRESH = {
    f"SELECT sum(x) FROM t WHERE {FIRST}": 1,
    "SELECT sum(x) FROM t WHERE day < DATE '2026-11-03'": 11,
    "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY x) AS r FROM t WHERE day <= '2026-11-02')": 2,
    f"SELECT sum(x) FROM t WHERE {FIRST} AND x >= (SELECT min(x) FROM t WHERE {FIRST})": 1,
}
STALE = (
    "SELECT sum(x) FROM t",
    "SELECT sum(x) FROM t WHERE x < 0",
    "SELECT sum(x) FROM t WHERE day > '2026-11-02'",
    f"SELECT sum(x) FROM t WHERE {FIRST} OR x = 7",
    f"SELECT sum(x) FILTER ({FIRST}), count(*) FROM t",
    f"SELECT sum(x) FROM t WHERE {FIRST} AND x < (SELECT max(x) FROM t)",
    "SELECT sum(x) FROM t WHERE day = (SELECT max(day) FROM t)",
    f"SELECT sum(x) FROM (SELECT x FROM t WHERE {FIRST} UNION ALL SELECT x FROM t)",
    f"SELECT max(n) FROM (SELECT day, count(*) OVER () AS n FROM t) WHERE {FIRST}",
)


@pytest.fixture(params=["shared", "own"])
def folder(request, pool, tmp_path):
    folder = tmp_path if request.param == "shared" else pool.path(0, "")
    for day, x in (1, 1), (2, 10):
        write(folder / f"day=2026-11-0{day}/a.parquet", {"x": [x]}, **PLAIN)
    source = str(folder) if request.param == "shared" else f"workers:{pool.name}"
    pool.db.add_table(pool.name, source, samples=False)
    write(folder / BAD, {"x": ["text"]}, **PLAIN)
    with pytest.raises(foresum.TableError, match=r"bad\.parquet"):
        pool.db.table(pool.name).refresh()
    return folder


def ask(pool, sql="SELECT sum(x) FROM t"):
    return pool.db.submit(sql.replace("FROM t", f"FROM {pool.name}")).wait_exact(90)


def test_an_answer_is_fresh_only_if_every_reading_rules_out_the_folder(pool, folder):
    for sql, value in FRESH.items():
        last = ask(pool, sql)
        assert (last.stale, last.values[0][0].as_py()) == ((), value), sql
    for sql in STALE:
        assert "bad.parquet" in str(ask(pool, sql).stale), sql
    write(folder / "day=2026-11-01/worse.parquet", {"x": ["more text"]}, **PLAIN)
    eventually(lambda: ask(pool, next(iter(FRESH))).stale)


def test_a_file_is_set_aside_until_it_changes_or_is_accepted(pool, folder):
    def answer():
        last = ask(pool)
        return last.stale or (last.values[0][0].as_py(), last.set_aside.get(pool.name, 0))

    table = pool.db.table(pool.name)
    with pytest.raises(foresum.TableError, match="matches no file"):
        table.refresh(set_aside="**/none.parquet")
    table.refresh(set_aside="**/bad.parquet")
    with pytest.warns(match=f"lacks files of {pool.name} that were set aside: 1"):
        assert answer() == (11, 1)
    with pytest.raises(foresum.TableError, match=r"set aside.*bad\.parquet"):
        pool.db.purge(pool.name)
    table.refresh(set_aside="**/*-02/*")
    pool.workers[0].kill()
    pool.start_all()
    assert "a.parquet" in str(table.refresh().info.warnings) and answer() == (1, 2)
    table.refresh(accept="**/*-02/*")
    assert answer() == (11, 1)
    write(folder / BAD, {"x": [100]}, **PLAIN)
    eventually(lambda: answer() == (111, 0))


def test_a_file_with_only_replicas_cannot_be_set_aside(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0)
    with pytest.raises(foresum.TableError, match=r"only replicas are left of \w+/a\.parquet"):
        table.refresh(forget_absent=True).refresh(set_aside="*")
    assert pool.total() == 11


@pytest.mark.parametrize(
    ("kind", "text", "value"),
    [
        ("BIGINT", "7", 7),
        ("BIGINT", "7.4", None),
        ("VARCHAR", "a%20b", "a b"),
        ("VARCHAR", "__HIVE_DEFAULT_PARTITION__", None),
        ("DATE", "2026-11-31", None),
    ],
)
def test_only_a_plain_value_of_its_type_is_known_from_a_folder(engine, kind, text, value):
    columns, paths = (Column("k", kind),), [f"k={text}/a", "a"]
    layout = Layout("parquet", columns, (Shape((), partitions=("k",)),))
    known = summaries_by_folders(engine, layout, paths)
    assert known["min0"].to_pylist() == [value, None]
    assert known["nulls0"].to_pylist() == [None if value is None else 0, None]
    stored = Layout("parquet", columns, (*layout.shapes, Shape(columns)))
    assert summaries_by_folders(engine, stored, paths).column_names == ["rows"]
