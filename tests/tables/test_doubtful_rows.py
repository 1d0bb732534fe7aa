"""A row that may be a total or a header is not counted in silence, and a true one can be kept."""

import random
from pathlib import Path

import pytest

from foresum.model.errors import TableError
from foresum.tables import amending
from tests.tables.rig import add, contents, table_of

CHANCE = "shop,n\nAldi,1\nCostco,2\nTotal Wine,3\n"


@pytest.mark.parametrize("name", ["Total Wine", "Acme Total"])
def test_a_name_that_sums_the_others_on_some_days_is_a_name(engine, tmp_path, name):
    dice, shops = random.Random(0), ["Aldi", name, "Costco", "Target"]
    days = [[dice.randrange(10) for _ in shops] for _ in range(20)] + [[1, 6, 2, 3]]
    texts = ["shop,n\n" + "".join(map("{},{}\n".format, shops, day)) for day in days]
    table = table_of(engine, tmp_path, *texts, accept_duplicates=True)
    assert len(contents(engine, table)) == 84
    assert not table.layout.notes
    (new := tmp_path / "new.csv").write_text(texts[-1])
    assert len(add(engine, tmp_path, table).chunks) == 22
    witnesses = {chunk.path for chunk in amending.extract(table, [str(new)]).chunks}
    for path in set(tmp_path.glob("*.csv")) - {new, *map(Path, witnesses)}:
        path.unlink()
    assert len(add(engine, tmp_path, accept_duplicates=True).chunks) == len(witnesses) + 1 < 10


@pytest.mark.parametrize(
    "other",
    [
        "shop,n\na,5\nb,4\nTotal Gym,1\n",
        "shop,n\na,5\nb,4\nTotal Wine,20\n",
        "shop,n\na,5\nb,-4\nTotal Wine,2\n",
        "shop,n\na,5\nb,4\nTotal Wine,0\n",
        "shop,n,rate\na,5,0.9\nb,4,0.1\nTotal Wine,20,0.5\n",
    ],
)
def test_a_total_that_does_not_add_up_excuses_no_other(engine, tmp_path, other):
    with pytest.raises(TableError, match=r"0\.csv.* row of totals"):
        table_of(engine, tmp_path, CHANCE, other)


@pytest.mark.parametrize("types", [{}, {"Shop": "text", "n": "BIGINT"}])
def test_only_all_rows_keeps_a_name_like_a_total(engine, tmp_path, types):
    with pytest.raises(TableError, match=r"0\.csv.*only a name, state `all_rows`"):
        table_of(engine, tmp_path, CHANCE, types=types)
    assert len(contents(engine, table_of(engine, tmp_path, types=types, all_rows=True))) == 3


@pytest.mark.parametrize(
    "rows",
    [
        "a,1\nb,2\nTotal,3\n",
        "a,1\nb,2\nEast Total,3\nc,4\nWest Total,4\nGrand Total,7\n",
        "a,1000.25\nb,2000.50\nReport Total,3000.75\n",
    ],
)
def test_a_sure_total_is_refused_whatever_is_stated(engine, tmp_path, rows):
    other = "k,n\na,5\nb,4\nTotal,1\nReport Total,1\n"
    with pytest.raises(TableError, match="row of totals"):
        table_of(engine, tmp_path, f"k,n\n{rows}", other, types={"k": "VARCHAR"})


@pytest.mark.parametrize("total", ["9.832224", "9.832231", "9.83", "10", "9.655701"])
def test_scores_that_cancel_have_a_total_only_within_their_own_rounding(engine, tmp_path, total):
    dice = random.Random(1)
    scores = [round(dice.gauss(0, 5), 6) for _ in range(600)]
    scores.append(9.832224 - sum(scores))
    text = "word,x\n" + "".join(f"w,{x:.6f}\n" for x in scores) + f"total,{total}\n"
    if total == "9.655701":
        assert len(contents(engine, table_of(engine, tmp_path, text))) == 602
    else:
        with pytest.raises(TableError, match="row of totals"):
            table_of(engine, tmp_path, text)


def test_zeros_that_pad_rounded_values_excuse_no_total(engine, tmp_path):
    rows = "".join(f"d,{x:.4f}\n" for x in (41.2, -37.86, 12.11, -20.01, 8.49, -1.31))
    with pytest.raises(TableError, match="row of totals"):
        table_of(engine, tmp_path, f"desk,pnl\n{rows}Total,2.6400\n")


@pytest.mark.xfail(reason="its bytes are also those of a total", raises=TableError, strict=True)
def test_a_firm_named_total_needs_no_option(engine, tmp_path):
    assert len(contents(engine, table_of(engine, tmp_path, "k,n\nAral,1\nEsso,2\nTotal,3\n"))) == 3


def test_a_firm_named_total_is_kept_if_all_rows_are_stated_to_be_true(engine, tmp_path):
    with pytest.raises(TableError, match="state `all_rows`"):
        table_of(engine, tmp_path, text := "k,n\nAral,1\nEsso,2\nTotal,3\n")
    table = table_of(engine, tmp_path, text, all_rows=True)
    assert contents(engine, table) == [("Aral", 1), ("Esso", 2), ("Total", 3)]


def test_the_margin_that_pandas_labels_all_is_refused(engine, tmp_path):
    with pytest.raises(TableError, match="row of totals"):
        table_of(engine, tmp_path, "k,n\na,120\nb,35\nc,71\nAll,226\n")
    assert len(contents(engine, table_of(engine, tmp_path, "k,n\na,120\nb,35\nAll,7\n"))) == 3


@pytest.mark.parametrize(
    "text", ["id,k\n1,Kids\n2,Adults\n3,All\n", ",k,n\n0,a,5\n1,b,9\n2,c,4\n3,All,12\n"]
)
def test_a_rows_own_number_is_no_sum(engine, tmp_path, text):
    assert len(contents(engine, table_of(engine, tmp_path, text))) == text.count("\n") - 1
    with pytest.raises(TableError, match="so n would be counted twice"):
        table_of(engine, tmp_path, "id,k,n\n1,a,5\n2,b,9\n3,All,14\n")


def test_a_firm_named_total_is_kept_if_its_numbers_are_stated_to_be_text(engine, tmp_path):
    table = table_of(engine, tmp_path, "k,n\nAral,1\nEsso,2\nTotal,3\n", types={"n": "VARCHAR"})
    assert contents(engine, table) == [("Aral", "1"), ("Esso", "2"), ("Total", "3")]


@pytest.mark.parametrize("header", ["k,n", "k,k", ",k,n", "column0,column1"])
def test_a_header_comes_again_under_other_names(engine, tmp_path, header):
    names = list("abc")[: header.count(",") + 1]
    text = 2 * (f"{header}\n" + 60 * (",".join("1" * len(names)) + "\n"))
    with pytest.raises(TableError, match="header comes again"):
        table_of(engine, tmp_path, text, header=True, columns=tuple(names))


def test_a_row_may_equal_the_stated_names(engine, tmp_path):
    table = table_of(engine, tmp_path, "k,v\na,b\n", header=True, columns=("a", "b"))
    assert contents(engine, table) == [("a", "b")]


@pytest.mark.parametrize("titles", [0, 2])
def test_a_row_that_equals_the_header_can_be_kept(engine, tmp_path, titles):
    text = titles * "A graph\n" + "source,target\na,b\nsource,target\n"
    advice = f"`header` as false, `skip` as {titles + 1} and the `columns`"
    with pytest.raises(TableError, match=advice):
        table_of(engine, tmp_path, text, header=True, skip=titles)
    table = table_of(engine, tmp_path, header=False, skip=titles + 1, columns=("source", "target"))
    assert contents(engine, table) == [("a", "b"), ("source", "target")]


@pytest.mark.parametrize(
    ("doubtful", "witness"),
    [
        (CHANCE, "shop,n\nTotal Wine,1\nAldi,5\n"),
        ("k;n\na;1.500\n", "k;n\nb;1.5\n"),
    ],
    ids=["total", "point"],
)
def test_a_doubt_stays_settled_when_the_file_that_settled_it_goes(
    engine, tmp_path, doubtful, witness
):
    table = table_of(engine, tmp_path, doubtful, witness)
    first = contents(engine, table)[: -witness.strip().count("\n")]
    (tmp_path / "1.csv").unlink()
    for _ in range(2):
        table = add(engine, tmp_path, table)
        assert contents(engine, table) == first and not table.layout.notes
    with pytest.raises(TableError):
        add(engine, tmp_path)


def test_headers_stay_headers_when_the_file_that_showed_it_goes(engine, tmp_path):
    table = table_of(engine, tmp_path, "k,a\nx,y\n", "k,b\nx,y\n", "k,a,b,n\nx,y,z,1\n")
    (tmp_path / "2.csv").unlink()
    assert len(add(engine, tmp_path, table).chunks) == 2
    with pytest.raises(TableError, match="first line"):
        add(engine, tmp_path)


def test_a_settled_doubt_excuses_no_other(engine, tmp_path):
    table = table_of(engine, tmp_path, CHANCE, "shop,n\nTotal Wine,1\nAldi,5\n")
    (tmp_path / "1.csv").unlink()
    (tmp_path / "2.csv").write_text(CHANCE.replace("Total Wine", "Report Total"))
    assert [chunk.id for chunk in add(engine, tmp_path, table).chunks] == [0]


@pytest.mark.parametrize("others", ["", ",7"])
@pytest.mark.parametrize("some", [("All,2", "All,3"), ("Mobile,1", "All,6")])
def test_all_may_be_an_ordinary_value(engine, tmp_path, some, others):
    rows = some[0], "Mobile,1", "Desktop,2", some[1], "Mobile,1", "Desktop,1"
    text = f"device,n{others and ',m'}\n" + "".join(f"{row}{others}\n" for row in rows)
    assert len(contents(engine, table_of(engine, tmp_path, text))) == 6


@pytest.mark.parametrize(
    "text",
    [
        "k,n,m\na,1,5\nb,2,6\nAll,3,11\na,4,7\nb,5,8\nAll,9,15\n",
        "k,n\na,120\nAll,35\nAll,71\nTotal for East,226\n",
    ],
)
def test_totals_are_found_though_several_rows_are_labelled_all(engine, tmp_path, text):
    with pytest.raises(TableError, match="row of totals"):
        table_of(engine, tmp_path, text)
