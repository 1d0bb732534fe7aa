"""Values that pass for names: in a mistyped query, and in the columns of a grant."""

import asyncio
import signal
import subprocess
import sys
from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import foresum
from foresum.cli import main
from foresum.coordinator.audit import archive, records, texts
from foresum.coordinator.purging import made
from foresum.ledger import Record
from foresum.model.catalog.purge import Purge, Removed, purge_key
from foresum.model.codec import decode, encode
from tests.purge import test_leftovers
from tests.purge.test_leftovers import purge

cluster, db = test_leftovers.cluster, test_leftovers.db
ROWS = {"who": ["ann", "bob", "zoe"], "pay": [1, 2, 3]}


def test_a_refused_text_keeps_its_words_only_if_it_parses(cluster, db):
    db.upload("staff", ROWS, private=True)
    db.grant("staff", "dee", columns=["who"])
    kept = {
        "SELECT pay FROM staff WHERE who = 'zoe'": "SELECT pay FROM staff WHERE who = ?",
        "CREATE TABLE t AS SELECT pay FROM staff": "CREATE TABLE t AS SELECT pay FROM staff",
        "FROM staff WHERE who IN ('O'Brien', 'zoe')": "?",
        "FROM staff WHERE who IN ('O'Brien', 'zoe', 'D'Arcy')": "?",
        "FROM staff WHERE who = Zoe Smith": "?",
    }
    with foresum.connect(cluster.url, user="dee") as dee:
        for sql, expected in kept.items():
            with pytest.raises(foresum.QueryError):
                dee.submit(sql)
            (last,) = db.audit(user="dee", limit=1).to_pylist()
            assert (last["sql"], last["tables"]) == (expected, ["staff"])


def test_a_purge_takes_from_grants_only_the_columns_that_are_gone(cluster, db):
    db.upload("people", ROWS, private=True)
    db.grant("people", "bo", columns=["pay"])
    make = "CREATE OR REPLACE TABLE wide AS PIVOT people ON who USING sum(pay)"
    db.submit(make).result(60)
    for user, columns in {"cy": ["zoe"], "dee": ["ann", "zoe"], "eve": None}.items():
        db.grant("wide", user, columns=columns)
    details = str(db.audit(action="grant")["detail"].to_pylist())
    assert "zoe" not in details and '["pay"]' in details
    with foresum.connect(cluster.url, user="dee") as dee:
        dee.submit("CREATE VIEW dees AS FROM wide").result(60)
        db.submit(make.replace("people", "(FROM people WHERE pay < 3)")).result(60)
        purge(db, "wide")
        assert dee.submit("FROM dees").result(60).to_pylist() == [{"ann": 1}]
    left = {grant.user: grant.columns for grant in db.table("wide").info.grants}
    assert left == {"dee": ("ann",), "eve": None}


def test_a_small_table_of_files_keeps_its_grants_whole(cluster, db, tmp_path):
    pq.write_table(rows := pa.table(ROWS), path := tmp_path / "a.parquet")
    db.add_table("filed", tmp_path, private=True, samples=False)
    db.grant("filed", "dee", columns=["pay"])
    pq.write_table(rows.drop(["pay"]), path)
    purge(db, "filed")
    pq.write_table(pa.table({"who": ["cy"], "pay": [4]}), path)
    db.table("filed").refresh()
    with foresum.connect(cluster.url, user="dee") as dee:
        assert dee.submit("FROM filed").result(60).to_pylist() == [{"pay": 4}]


def test_refused_texts_share_one_parser(monkeypatch):
    assert texts._parses("FROM staff")
    monkeypatch.setattr(texts.Engine, "_connect", Mock(side_effect=AssertionError))
    assert not texts._parses("FROM staff WHERE") and texts._parses("DROP TABLE staff")


def test_a_purge_that_is_not_clean_fails(cluster, db):
    def status(*words):
        return CliRunner().invoke(main, ["tables", "purge", *words], env=env).exit_code

    env = {"FORESUM_URL": cluster.url}
    db.upload("first", ROWS)
    db.submit("CREATE TABLE second AS FROM first").result(60)
    assert (status("first"), status("first", "--status")) == (1, 1)
    db.table("second").drop()
    assert status("second") == 0 and db.last_purge("first").is_clean


def test_a_repeat_does_not_ask_for_a_made_table_to_be_purged_again():
    last = Purge("people", "root", 1.0, Removed(), frozenset(), frozenset("w"), "", made=("m",))
    for is_cleared, named in (True, ()), (False, ("m",)):
        own = replace(last, table="m", began=2.0, made=(), is_cleared=is_cleared)
        view = {purge_key("m"): Record(encode(own), 1)}
        assert made.remaining(view, last) == ("m",)
        assert made.at_first(view, replace(last, began=3.0), [], last, set()) == named


def test_what_an_earlier_release_called_clean_is_cleaned():
    def record(action, **fields):
        return replace(records.blank("dee", action), tables=("wide",), **fields)

    good = [
        record("create_table", time=1.0),
        record("query", outcome="denied", sql="SELECT pay FROM wide WHERE who = ?"),
        record("query", job="j", sql="SELECT date? FROM wide"),
    ]
    typos = "who IN ('O'Brien', 'zoe')", "a = 'b AND who LIKE '%zoe%'", "who = \u2018zoe\u2019"
    bad = [record("query", outcome="denied", sql=records.masked(sql)) for sql in typos]
    bad.append(record("grant", detail='{"user":"dee","columns":["ann","zoe"]}'))
    stored = {"old": archive._parquet(archive._rows(good + bad))}
    old = encode({"blob": "old", "first": 0.0, "last": 1.0, "sealed": 2.0, "is_clean": True})
    mirror = Mock(listeners=[], records={})

    async def commit(change):
        mirror.listeners[0]({key: Record(value, 1) for key, value in change.put.items()})
        stored["named"] = stored[decode(*change.put.values(), archive.Segment).blob]
        return True

    def put(data, _):
        stored["new"] = data
        return "new"

    mirror.commit, blobs = commit, AsyncMock()
    blobs.get.side_effect, blobs.put.side_effect = stored.get, put
    log = archive.Archive(Mock(), mirror, blobs)
    mirror.listeners[0]({archive.SEALED + "a": Record(old, 1)})
    asyncio.run(log.remask())
    after = archive.unsealed(stored["named"])
    assert after[:3] == good and len(after) == 7 and "zoe" not in str(after)


HANGING_UP = """
import signal, sys
from foresum.cli import main
from foresum.cluster import operate
from foresum.system import drafted

def backup(_, file, __):
    with drafted(file) as draft:
        draft.write_text("zoe")
        signal.raise_signal(signal.SIGHUP)
    sys.exit()

operate.backup = backup
signal.signal(signal.SIGHUP, signal.Handlers(int(sys.argv.pop())))
main()
"""


@pytest.mark.parametrize("way, left", [(signal.SIG_DFL, []), (signal.SIG_IGN, ["b.tar"])])
def test_a_backup_that_is_hung_up_on_leaves_no_draft(cluster, tmp_path, way, left):
    (config,) = cluster.folder.glob("*.toml")
    words = "backup", "--config", config, tmp_path / "b.tar", str(way.value)
    done = subprocess.run([sys.executable, "-c", HANGING_UP, *words], timeout=60, check=False)
    assert [path.name for path in tmp_path.iterdir()] == left
    assert done.returncode == (0 if left else 130)
