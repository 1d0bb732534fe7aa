"""The shell's settings, and what Tab offers."""

import json

import pyarrow as pa
import pytest
from prompt_toolkit.completion import CompleteEvent
from prompt_toolkit.document import Document

from foresum.cli.completion import Names
from foresum.cli.prompt import COMMANDS
from tests.cli.test_commands import SQL, foresum, in_terminal


def test_the_error_and_the_format_hold_for_later_queries(shared_cluster, db, true_answer):
    typed = f".error 25%\n.error\n.format json\n{SQL} LIMIT 77;\n"
    done = foresum("shell", "--url", shared_cluster.url, input=typed)
    assert json.loads(done.stdout) == true_answer(SQL).to_pylist()
    assert "ready at ±25%" in done.stderr
    assert [j.request.error for j in db.jobs() if j.request.sql.endswith("LIMIT 77")] == [0.25]


@pytest.mark.parametrize("entry", [".error 5", ".error nan", ".error x%", ".format parquet"])
def test_a_bad_setting_is_refused(shared_cluster, entry):
    complaint = foresum("shell", "--url", shared_cluster.url, input=entry, status=1).stderr
    assert "such as 0.05" in complaint or "table, csv, json" in complaint


def test_tab_offers_the_names_that_fit(db, monkeypatch):
    odd = pa.table({"price list": [1], "primary": [2], "pri\x1bvate": [3]})
    table = db.upload("odd_names", odd)
    ours = [each for each in db.tables() if each.name in ("events", "odd_names")]
    monkeypatch.setattr(db, "tables", lambda: ours)  # other tests leave theirs, such as `prices`

    def offered(text, earlier=""):
        document = Document(text.replace("|", ""), text.index("|"))
        found = Names(db, COMMANDS, lambda: earlier).get_completions(document, CompleteEvent())
        return {text[: text.index("|") + each.start_position] + each.text for each in found}

    assert offered("sum(PRI|) FROM events") == {"sum(price_micros"}
    assert offered("e.pri|", earlier="FROM Events e SELECT\n") == {"e.price_micros"}
    assert offered("pri| FROM odd_names") == {'"price list"', '"primary"'}
    assert offered('"price l|') == {'"price list"'}
    assert offered("pri|") >= {"price_micros", '"primary"'}
    assert offered(".describe odd_|") == {".describe odd_names"}
    assert offered(".e|") == {".exact", ".error"}
    assert offered("WHERE region = 'pri|") == set()
    table.drop()


def test_tab_completes_a_column_in_a_terminal(shared_cluster, tmp_path):
    typed = [
        ("foresum>", "FROM events SELECT max(latency_\t"),
        ("ms", ");\r"),
        ("EXACT", ""),
        ("foresum>", ".quit\r"),
    ]
    history = tmp_path / "history"
    in_terminal("shell", "--url", shared_cluster.url, "--history", history, typed=typed)
    assert "max(latency_ms);" in history.read_text()
