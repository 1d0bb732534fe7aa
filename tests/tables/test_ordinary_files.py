"""Ordinary files and folders only look like those that are left out or refused."""

import json
import os
import random
from pathlib import Path

import pytest

import foresum
from foresum.model.errors import TableError
from foresum.tables import Survey, list_files
from foresum.tables.inspection import inspect
from foresum.tables.stores import s3
from tests.tables.rig import contents, table_of, types, write


@pytest.fixture(params=["disk", "s3"])
def listed(request, tmp_path, monkeypatch):
    def letters(names, source=""):
        for name in names:
            write(tmp_path / name, {"x": [1]})
        monkeypatch.setattr(s3, "objects", lambda url, *_: [(f"{url}/{n}", 1, 1, 0) for n in names])
        monkeypatch.setattr(s3, "inside", lambda _: [])
        root = "s3://logs/t" if request.param == "s3" else tmp_path
        return "".join(sorted(file.path[-1] for file in list_files(f"{root}/{source}", tmp_path)))

    return letters


@pytest.mark.parametrize(
    ("names", "counted"),
    [
        (["_day=1/a", "_day=2/b", "fill_day=2.sql"], "ab"),
        (["_day=1/a", "part=b"], "ab"),
        (["site=a/day=1/a", "site=b/_day=1/b"], "ab"),
        (["_new_user=0/a", "_new_user=1/b", "_SUCCESS", "README"], "ab"),
        (["user=1/_new_user=0/a", "user=2/_new_user=1/b"], "ab"),
        (["_stage_id=1/a", "_tmp__stage_id=1/b", "_old__stage_id=1/c"], "a"),
        (["site=1/day=1/a", "site=2/_new_day=1/b"], "a"),
    ],
)
def test_every_partition_is_listed(listed, names, counted):
    assert listed(names) == counted


@pytest.mark.parametrize(
    "names",
    [
        ["day=1/a", "_site=1/b"],
        ["a", "_old_price=1/b"],
        ["_day=1/a", "_archive_day=1/b"],
        ["site=a/day=1/a", "site=b/_archive_day=1/b"],
    ],
)
def test_a_folder_that_may_be_a_partition_is_not_left_out_in_silence(listed, names):
    with pytest.raises(TableError, match="may be a partition or a spare copy"):
        listed(names)
    assert listed(names, names[1].replace("1/b", "*").replace("=b", "=*")) == "b"


@pytest.mark.parametrize("copy", ["_old_day", "_archive_day"])
def test_a_worker_that_holds_only_a_copy_does_not_add_its_rows(engine, tmp_path, copy):
    write(tmp_path / "w1/t/day=1/a.parquet", {"x": [1]})
    write(tmp_path / f"w2/t/{copy}=1/a.parquet", {"x": [1]})
    listings = {name: list_files("workers:t", tmp_path / name) for name in ("w1", "w2")}
    survey = Survey("t", listings, source="workers:t")
    for name, files in listings.items():
        survey.receive(name, inspect(engine, survey.order(files), tmp_path / name))
    with pytest.raises(TableError, match="spare copy"):
        survey.table(engine)


def test_an_upgrade_takes_no_change_into_a_pinned_table(tmp_path, monkeypatch):
    (path := tmp_path / "a.csv").write_text("k,x\na,1\n")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / "escaping"), os.pathsep)
        with foresum.LocalCluster(tmp_path / "c", workers=1) as up, foresum.connect(up.url) as db:
            db.add_table("t", path, pinned=True).wait()
    path.write_text("k,x\na,2\n")
    with foresum.LocalCluster(tmp_path / "c", workers=1) as up, foresum.connect(up.url) as db:
        with pytest.raises(foresum.Error, match=r"a\.csv has changed.* a refresh"):
            db.submit("SELECT max(x) FROM t").result()
        db.table("t").refresh()
        assert db.submit("SELECT max(x) FROM t").result()[0].to_pylist() == [2]


@pytest.mark.parametrize("brands", [2, 5])
def test_a_log_with_a_brand_named_total_is_taken(engine, tmp_path, brands):
    dice, names = random.Random(0), ["Acme Total", "b", "c", "d", "e"][:brands]
    rows = [f"{names[i % brands]},{dice.randint(90, 99)},{int(i < 2)}\n" for i in range(2000)]
    assert len(contents(engine, table_of(engine, tmp_path, "k,n,won\n" + "".join(rows)))) == 2000


@pytest.mark.parametrize(
    "lines",
    [
        ["k,n,is_new", "Acme Total,70,1", "b,6,0", "c,4,1", "d,30,0"],
        ["k,n", "Total Wine,7", "b,7"],
        ["k,n", "Total Wine,200", "b,120", "c,81"],
        ["k,n", "a,   1,", "b,  20,"],
        [
            "english,german",
            *(f"{a}{b},{b}{a}" for a in "ghijklmn" for b in "opqrstuv"),
            "english,x",
        ],
        ["k,n", "Acme Total,200", "b,120", "c,81"],
        ["city,n", '"Austin, TX",1,', '"Waco, TX",2,'],
        ["k, n", "a, b,", "c, d,"],
        ["day,n", "2024-03-01,250,", "2024-03-02,300,"],
        ["k,a,b", '"x","1","200",'],
        ["page,hour,status", *["p,7,200,"] * 30],
        ["CCY,Name", "EUR,Euro", "CHF,Franc"],
        ["ID,NAME", "OH,OHIO", "UT,UTAH"],
        ["ID,Bundesland", "BY,Bayern", "HE,Hessen"],
    ],
)
def test_an_ordinary_csv_file_needs_no_option(engine, tmp_path, lines):
    table = table_of(engine, tmp_path, "\n".join([*lines, ""]))
    assert len(contents(engine, table)) == len(lines) - 1


@pytest.mark.parametrize(
    "text",
    [
        "k,n,rate\na,8,0.5\nb,2,0.1\nEast Total,10,0.3\nc,7,0.2\nWest Total,7,0.2\nTotal,17,0.3\n",
        *(
            f"k,n\na,10\nb,20\nc,5\n{label},35\n"
            for label in ("SUM", "sum", "Total: Account", "Total for East", "Sum of all")
        ),
        "k,n\nAcme Total,10\nTotal Wine,20\nc,5\nTotal,35\n",
        "k,n\nTotal Wine,20\nb,10\nc,5\nReport Total,35\n",
        "k,n\na,1.5\nb,NaN\nc,2\nTotal,3.5\n",
        "id,k,n\n1,a,7\n,Total,7\n",
        "k,year,n\na,2024,7\nb,2024,0\nTotal,2024,7\n",
        "k,n\na,33\nb,33\nc,33\nReport Total,100\n",
        "k,n\nTotal,100\na,33\nb,33\nc,33\n",
    ],
)
def test_true_totals_are_refused(engine, tmp_path, text):
    with pytest.raises(TableError, match="row of totals, so n"):
        table_of(engine, tmp_path, text)


def test_a_stated_separator_settles_a_comma_after_every_row(engine, tmp_path):
    with pytest.raises(TableError, match="state `separator`"):
        table_of(engine, tmp_path, "k,a,b\nx,7,200,\n")
    assert contents(engine, table_of(engine, tmp_path, separator=",")) == [("x", 7, 200)]


@pytest.mark.parametrize("value", [5, 1.5, True, [1], [{"k": 1}]])
@pytest.mark.parametrize("wrap", [lambda v: {"A b": v, "n": 2**60 + 1}, lambda v: [{"a": [v]}]])
def test_a_nested_empty_object_is_null_beside_other_values(engine, tmp_path, wrap, value):
    texts = [json.dumps({"x": wrap(each)}) for each in ({}, value)]
    table = table_of(engine, tmp_path, *texts, suffix="jsonl")
    assert contents(engine, table) == [(wrap(None),), (wrap(value),)]


def test_an_empty_object_is_null_in_a_map_of_numbers(engine, tmp_path):
    texts = '{"x":{"a":{},"b":9007199254740993}}', '{"x":{"":1}}'
    table = table_of(engine, tmp_path, *texts, suffix="jsonl")
    assert contents(engine, table) == [([("a", None), ("b", 2**53 + 1)],), ([("", 1)],)]


@pytest.mark.parametrize(
    ("usual", "odd", "kind"),
    [
        (1.5, {}, "VARCHAR"),
        ([1], {}, "VARCHAR"),
        ({"a": [1]}, {"a": [{}]}, "VARCHAR"),
        ({"a": 1}, {}, "STRUCT(a BIGINT)"),
        ({"a": {"b": 1}, "n": 1}, {"a": {}, "n": None}, "STRUCT(a STRUCT(b BIGINT), n BIGINT)"),
        (1, None, "BIGINT"),
    ],
)
def test_one_files_map_holds_an_empty_object_beside_other_values(
    engine, tmp_path, usual, odd, kind
):
    row = {"x": {f"k{n}": usual for n in range(1001)} | {"odd": odd}}
    table = table_of(engine, tmp_path, json.dumps(row), '{"x":{}}', suffix="jsonl")
    assert types(table) == {"x": f"MAP(VARCHAR, {kind})"}
    found = dict(contents(engine, table)[0][0])
    if kind == "VARCHAR":
        assert {key: json.loads(text) for key, text in found.items()} == row["x"]
    else:
        assert found["k7"] == usual


@pytest.mark.parametrize("last", ["Indonesian", "Bahasa Indonesia", "Congo"])
def test_a_language_or_another_codes_place_may_be_in_a_header(engine, tmp_path, last):
    table = table_of(engine, tmp_path, f"ID,English,{last}\nAA,Cat,Kucing\nAB,Dog,Anjing\n")
    assert list(types(table)) == ["ID", "English", last]
    assert len(contents(engine, table)) == 2


@pytest.mark.parametrize(
    "text",
    [
        "ID,Indonesia\nDE,Germany\n",
        "ID,Republic of Indonesia\nFR,French Republic\n",
        "Jakarta,Indonesien,ID\nParis,Frankreich,FR\n",
        "ID,Indonesian\nEN,English\n",
        "ID,IND,Bahasa Indonesia\nDE,DEU,Deutsch\n",
        "id,IDN,Indonesia\nde,DEU,Germany\n",
        "ID,Idaho\nOH,Ohio\n",
        "ID,State of Idaho\nOH,State of Ohio\n",
        "COD,DR Congo\nFRA,France\nUSA,US\n",
        "CC,Cocos (Keeling) Islands\nFR,France\n",
    ],
)
def test_a_place_whose_code_is_a_heading_is_not_taken_for_a_header(engine, tmp_path, text):
    with pytest.raises(TableError, match="written as the rows are"):
        table_of(engine, tmp_path, text)


def test_days_in_one_file_and_serial_numbers_in_another_are_text_with_a_warning(engine, tmp_path):
    table = table_of(engine, tmp_path, "k,day\na,2024-01-15\n", "k,day\nb,45306\n")
    assert contents(engine, table) == [("a", "2024-01-15"), ("b", "45306")]
    note = dict(table.layout.notes)["day"]
    assert f"DATE in {tmp_path}/0.csv" in note and f"BIGINT in {tmp_path}/1.csv" in note
