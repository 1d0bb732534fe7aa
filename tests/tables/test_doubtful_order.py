"""Text that may be numbers or dates stays text, and only a query that orders it is refused."""

import json

import pyarrow as pa
import pytest

import foresum
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.planner.composite.scripts import Question, refuse_doubts
from tests.tables.rig import add, ask, table_of, types, write
from tests.tables.test_refused_doubts import left_out

PRICES = "id,x\n" + "".join(f"{n},123456\n" for n in range(60))


def lines(*rows):
    return "".join(f"{json.dumps(row)}\n" for row in rows)


def column(*values):
    return "k,x\n" + "".join(f'{n},"{value}"\n' for n, value in enumerate(values))


def events(*values):
    return lines(*({"x": [{"value": {"n": value}}]} for value in values))


def refusal(table, sql):
    lookups = {"l": pa.table({"x": ["5"]})}
    try:
        refuse_doubts(Question(Request(sql), 0.0, {"t": table.layout}, lookups))
    except QueryError as error:
        return str(error)
    return ""


@pytest.mark.parametrize(
    ("suffix", "texts", "place", "told"),
    [
        ("csv", [column(900, 1200, "-")], "x", "also '-'. State `nulls`"),
        ("csv", [column(900), column("None")], "x", "`nulls`"),
        ("csv", [column(5, "#DIV/0!")], "x", "`nulls`"),
        ("csv", [column(900, 1200, "pending")], "x", "a word"),
        ("csv", [column("1,200", 900)], "x", "`decimal`"),
        ("csv", [column("$1,200.50", "$9")], "x", "`decimal`"),
        ("csv", [column("1 200,5 €", "9 €")], "x", "`decimal`"),
        ("csv", [column("9%", "12%")], "x", "`decimal`"),
        ("csv", [column("01/15/2027", "12/31/2026")], "x", "`date_format`"),
        ("csv", [column("2027-01-15"), column("31.12.2026 10:00")], "x", "`date_format`"),
        ("csv", [column("Jan 5, 2027", "Dec 31, 2026")], "x", "`date_format`"),
        ("csv", ["K,VERIFIED_CLICKS\n1,900\n2,1200\n3,-\n"], "verified_clicks", "`nulls`"),
        ("jsonl", ['{"x":1}', '{"x":2}\n{"x":"NA"}'], "x", "`nulls`"),
        ("jsonl", ['{"x":{"y":1}}', '{"x":{"y":"NA"}}'], "x.y", "`nulls`"),
        ("jsonl", ['{"x":{"y":"-"}}\n{"x":{"y":2}}'], "x.y", "`nulls`"),
        ("jsonl", ['{"user_id":"900"}', '{"user_id":"1200"}'], "user_id", "`quoted_numbers`"),
        ("jsonl", ['{"x":[{"y":900}]}', '{"x":[{"y":"1200"}]}'], "x[1].y", "`quoted_numbers`"),
        ("jsonl", ['{"x":"-5"}\n{"x":"-7"}'], "x", "`quoted_numbers`"),
        ("jsonl", ['{"x":"9.5"}', '{"x":"12.5"}'], "x", "`quoted_numbers`"),
        ("jsonl", ['{"x":{"":"9","b":"12"}}'], "x['b']", "`quoted_numbers`"),
        ("jsonl", ['{"x":{"on":"01/15/2027"}}'], "x.on", "`date_format`"),
    ],
    ids=lambda value: repr(value)[-24:],
)
def test_the_refusal_names_what_settles_it(engine, tmp_path, suffix, texts, place, told):
    table = table_of(engine, tmp_path, *texts, suffix=suffix)
    assert told in refusal(table, f"SELECT max({place}) FROM t")
    assert not refusal(table, f"SELECT {place}, count(*) FROM t GROUP BY 1 ORDER BY 2")
    assert "is read as text" in str(table.layout.notes)


@pytest.mark.parametrize(
    ("suffix", "sound", "doubtful", "place", "told", "had_numbers"),
    [
        ("csv", PRICES, "id,x\n1,-\n2,5\n", "x", "`nulls`", True),
        ("csv", PRICES, "id,x\n1,None\n", "x", "`nulls`", True),
        ("csv", PRICES, "id,x\n1,#DIV/0!\n2,5\n", "x", "`nulls`", True),
        ("jsonl", '{"x":1}', '{"x":2}\n{"x":"NA"}', "x", "`nulls`", True),
        ("jsonl", '{"x":{"y":1}}', '{"x":{"y":"NA"}}', "x.y", "`nulls`", True),
        ("jsonl", '{"x":{"y":1}}', '{"x":{"y":"-"}}\n{"x":{"y":2}}', "x.y", "`nulls`", True),
        ("jsonl", events(900), events("1200"), "x[1].value.n", "`quoted_numbers`", True),
        ("jsonl", events("900"), events("1200"), "x[1].value.n", "`quoted_numbers`", False),
        ("jsonl", events(None), events("-5", "-7"), "x[1].value.n", "`quoted_numbers`", False),
        ("jsonl", '{"x":"9.5"}', '{"x":"12.5"}', "x", "`quoted_numbers`", False),
        ("jsonl", '{"y":1}', '{"y":2,"x":{"":"9","b":"12"}}', "x['b']", "`quoted_numbers`", False),
    ],
    ids=lambda value: repr(value)[-24:],
)
def test_a_doubt_is_noticed_whenever_its_file_comes(
    engine, tmp_path, suffix, sound, doubtful, place, told, had_numbers
):
    before, sql = table_of(engine, tmp_path, sound, suffix=suffix), f"SELECT max({place}) FROM t"
    (tmp_path / f"new.{suffix}").write_text(doubtful)
    assert told in refusal(add(engine, tmp_path), sql)
    if had_numbers:  # which a refresh never turns into text
        assert f"new.{suffix}" in left_out(engine, tmp_path, before)
    else:
        refreshed = add(engine, tmp_path, before)
        assert len(refreshed.chunks) == 2 and told in refusal(refreshed, sql)


@pytest.mark.parametrize(
    "values",
    [
        ["02134", "90210"],
        ["10.0.0.1", "9.0.0.1"],
        ["1.2.10", "1.10.2"],
        ["85123A", "710", "9"],
        ["1984", "7", "Alien", "Brazil", "Casino", "Dune", "Fargo"],
        ["555-0100", "1-555-0199"],
        ["-", "None"],
    ],
    ids=repr,
)
def test_plain_text_is_ordered_as_ever(engine, tmp_path, values):
    assert not refusal(table_of(engine, tmp_path, column(*values)), "SELECT max(x) FROM t")


@pytest.fixture(scope="module")
def log(engine, tmp_path_factory):
    rows = (
        {"x": x, "n": 1, "day": "20260301", "s": {"v": x, "w": "a"}, "a": [{"v": x, "w": "a"}]}
        for x in ("900", "1200")
    )
    return table_of(engine, tmp_path_factory.mktemp("log"), lines(*rows), suffix="jsonl")


@pytest.mark.parametrize(
    "sql",
    [
        "FROM t ORDER BY 1",
        "SELECT n FROM t ORDER BY n, s.v LIMIT 1",
        "SELECT count(*) FROM t WHERE x > '1000'",
        "SELECT count(*) FROM t WHERE (x, n) > ('1000', 0)",
        "SELECT count(*) FILTER (x BETWEEN '1' AND '2') FROM t",
        "SELECT count(*) FROM t WHERE day > '9'",
        "SELECT arg_max(n, x), 1 FROM t",
        "SELECT median(nullif(trim(x), '-')) FROM t",
        "SELECT list(n ORDER BY x) FROM t",
        "SELECT rank() OVER (ORDER BY x) FROM t",
        "SELECT greatest(x, '5') FROM t",
        "SELECT max(u.v) FROM (SELECT unnest(a) AS u FROM t)",
        "SELECT list_max([e.v for e in a]) FROM t",
        "SELECT list_filter(a, lambda e: e.v > '5') FROM t",
        "SELECT list_sort(list(x)) FROM t",
        "SELECT max(p.q) FROM (SELECT {'q': x} AS p FROM t)",
        "WITH c AS MATERIALIZED (SELECT n, any_value(x) AS y FROM t GROUP BY 1) FROM c ORDER BY y",
        "SELECT max(x) FROM (SELECT x FROM l UNION ALL SELECT x FROM t)",
        "SELECT count(*) FROM t JOIN l ON t.x < l.x",
        "SELECT count(*) FROM l WHERE x > ANY (SELECT x FROM t)",
        "SELECT count(*) FROM t WHERE EXISTS (FROM l WHERE l.x > t.x)",
    ],
)
def test_each_way_to_order_it_is_refused(log, sql):
    assert "This query orders" in refusal(log, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT x, s FROM t LIMIT 5",
        "SELECT max(s.w), max(a[1].w), arg_max(x, n), count(DISTINCT x) FROM t WHERE x = '900'",
        "SELECT max(TRY_CAST(x AS DOUBLE)), max(x || ''), max(length(x)) FROM t",
        "SELECT max(day) FROM t WHERE day >= '20260101'",
        "SELECT max(l.x) FROM t JOIN l USING (x)",
        "SUMMARIZE t",
    ],
)
def test_other_uses_are_not(log, sql):
    assert not refusal(log, sql)


@pytest.mark.parametrize("options", [{"quoted_numbers": False}, {"types": {"x": "VARCHAR"}}])
def test_text_that_is_stated_may_be_ordered(engine, tmp_path, options):
    text = lines({"x": "900"}, {"x": "1200"})
    table = table_of(engine, tmp_path, text, suffix="jsonl", **options)
    assert not refusal(table, "SELECT max(x) FROM t")


def test_quoted_numbers_keeps_two_spellings_apart(engine, tmp_path):
    pairs = ("16.1", "900"), ("16.10", "1200"), ("9", "5")
    text = lines(*({"osv": osv, "user_id": n} for osv, n in pairs))
    table = table_of(engine, tmp_path, text, suffix="jsonl", quoted_numbers=True)
    assert ask(engine, table, "SELECT count(DISTINCT osv), max(user_id) FROM t") == [(3, 1200)]
    assert refusal(table, "SELECT max(osv) FROM t")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="each file is typed by itself")
def test_nor_does_it_merge_two_spellings_from_two_files(engine, tmp_path):
    texts = lines({"osv": "16.1"}), lines({"osv": "16.10"})
    table = table_of(engine, tmp_path, *texts, suffix="jsonl", quoted_numbers=True)
    assert ask(engine, table, "SELECT count(DISTINCT osv) FROM t") == [(2,)]


def test_folders_that_stay_text_are_not_compared_with_a_shorter_number(engine, tmp_path):
    table = None
    for hour in "08", "09", "10":
        write(tmp_path / f"hour={hour}/a.parquet", {"x": [1]})
        table = add(engine, tmp_path, table)
    assert types(table)["hour"] == "VARCHAR" and "`replace`" in dict(table.layout.notes)["hour"]
    assert refusal(table, "SELECT count(*) FROM t WHERE hour >= '9'")
    assert not refusal(table, "SELECT max(hour) FROM t WHERE hour >= '09'")


def test_a_log_goes_on_answering_when_a_field_comes_into_doubt(db, tmp_path):
    (tmp_path / "0.jsonl").write_text(lines({"device": {"osv": "16.1"}, "price": 3}))
    table, latest = (
        db.add_table("bids", tmp_path, samples=False),
        "SELECT max(device.osv) FROM bids",
    )
    assert db.submit(latest).result()[0].to_pylist() == ["16.1"]
    (tmp_path / "1.jsonl").write_text(lines({"device": {"osv": "9.3"}, "price": 4}))
    table.refresh()
    assert db.submit("SELECT sum(price) FROM bids").result()[0].to_pylist() == [7]
    with pytest.raises(foresum.QueryError, match=r"(?s)orders device\.osv.*`quoted_numbers`"):
        db.submit(latest).result()
    with pytest.raises(foresum.QueryError, match="orders device"):
        db.submit("PIVOT (SELECT price, device.osv FROM bids) ON price USING max(osv)").result()
    table.drop()
