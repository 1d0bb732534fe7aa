"""A doubt about text follows its value, into a write too, and stays off the fields beside it."""

import json

import pytest

import foresum
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.planner.composite.scripts import Question, refuse_doubts
from tests.tables.rig import table_of


def lines(*rows):
    return "".join(f"{json.dumps(row)}\n" for row in rows)


@pytest.fixture(scope="module")
def log(engine, tmp_path_factory):
    rows = (
        {"x": x, "n": 1, "even": "900", "s": own | {"inner": own}, "a": [own], "m": {"": own}}
        for x in ("900", "1200")
        for own in [{"v": x, "w": "a"}]
    )
    return table_of(engine, tmp_path_factory.mktemp("log"), lines(*rows), suffix="jsonl")


def judge(table, sql):
    refuse_doubts(Question(Request(sql), 0.0, {"t": table.layout}, {}))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(if(n < 3, x, NULL)) FROM t",
        "SELECT max(y) FROM (UNPIVOT t ON x INTO NAME name VALUE y)",
        "SELECT count(*) FROM t WHERE even > '99'::VARCHAR",
        "SELECT count(*) FROM t WHERE even > 99::VARCHAR",
        "SELECT max(x) FROM t, (SUMMARIZE t)",
        "SUMMARIZE SELECT max(x) FROM t",
        "SELECT max(s['V']) FROM t",
        "SELECT max(s->>'v') FROM t",
        "SELECT max(s->'inner'->>'v') FROM t",
        "SELECT max(s->'/inner'->>'v') FROM t",
        "SELECT max(s->>(s.w)) FROM t",
        "SELECT max(json_value(s, '$.inner.v')) FROM t",
        "SELECT max(a->>'$[0].v') FROM t",
        "SELECT max(a->0->>'v') FROM t",
        "SELECT max(m['k']['v']) FROM t",
        "SELECT max(m->'k'->>'v') FROM t",
        "SELECT max(m::JSON->>'$.k.v') FROM t",
        "SELECT list_max([e['v'] for e in a]) FROM t",
    ],
)
def test_it_is_followed(log, sql):
    with pytest.raises(QueryError, match="This query orders"):
        judge(log, sql)


@pytest.mark.parametrize(
    "value",
    [
        "s['w']",
        "s->>'w'",
        "s->'inner'->>'w'",
        "json_extract_string(s, '$.inner.w')",
        "a[1]['w']",
        "a->>'$[0].w'",
        "a->0->>'w'",
        "m['k']['w']",
        "list_max([e['w'] for e in a])",
        "if(x = '900', 'few', 'many')",
        "even > '100'::VARCHAR",
    ],
)
def test_other_text_is_ordered(log, value):
    judge(log, f"SELECT max({value}) FROM t")
    with pytest.raises(QueryError, match="This query orders x"):  # so it was bound
        judge(log, f"SELECT max({value}), max(x) FROM t")


def answer(db, sql):
    return db.submit(sql).result()[0].to_pylist()


@pytest.fixture
def sales(db, tmp_path):
    rows = (
        {"v": v, "s": {"v": v}, "user_id": v, "day": "20260301", "price": f"${v}"}
        for v in ("900", "1200")
    )
    (tmp_path / "0.jsonl").write_text(lines(*rows))
    with pytest.warns(UserWarning, match="is read as text"):
        table = db.add_table("doubted_sales", tmp_path, samples=False)
    yield
    db.submit("DROP TABLE IF EXISTS doubted_copy").result()
    table.drop()


@pytest.mark.usefixtures("sales")
def test_a_write_must_say_whether_it_stores_numbers(db):
    make, insert = "CREATE TABLE doubted_copy AS", "INSERT INTO doubted_copy"
    for value in "v", "s":
        with pytest.raises(foresum.QueryError, match=r"(?s)would store (s\.)?v.*`quoted_numbers`"):
            answer(db, f"{make} SELECT {value} FROM doubted_sales")
    answer(db, f"{make} SELECT v::INT AS n, v || '' AS label, user_id, day FROM doubted_sales")
    with pytest.raises(foresum.QueryError, match="would store v"):
        answer(db, f"{insert} (label) SELECT v FROM doubted_sales")
    answer(db, f"{insert} (n) SELECT v FROM doubted_sales")
    assert answer(db, "SELECT [max(n), count(n)] FROM doubted_copy") == [[1200, 4]]


@pytest.mark.usefixtures("sales")
@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a made table has no doubts")
def test_a_copy_of_numbers_with_symbols_is_not_ordered_as_text(db):
    answer(db, "CREATE TABLE doubted_copy AS SELECT price FROM doubted_sales")
    with pytest.raises(foresum.QueryError, match="orders price"):
        answer(db, "SELECT max(price) FROM doubted_copy")
