"""What a purge used to miss, or wait on for ever."""

import pandas as pd
import polars as pl
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import foresum
from faults.decoding import files_with
from foresum.coordinator.purging.rewriting import rewritten
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.config import Limits
from foresum.system import files_under
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
ERASED = "z@erased.org"
OTHERS = [f"u{n}" for n in range(100)]


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=2, planners=1, limits=Limits(planner_memory_mb=512)) as made:
        yield made


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db
        for table in db.tables():
            table.drop()


def put(path, emails):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"email": emails}), path)
    return path


def is_over(db, name):
    return not (info := db.last_purge(name)).working + info.absent


def purge(db, name):
    """Without waiting for ever."""
    db._transport.write("POST", f"/v1/tables/{name}/purge")
    eventually(lambda: not db.last_purge(name).working)
    return db.last_purge(name)


def stop(db, node):
    node.kill()
    eventually(lambda: len(db.pool().workers) == 1)


@pytest.mark.parametrize("values", [["a", ERASED], [["a"], [ERASED]], [{"x": "a"}, {"x": ERASED}]])
def test_a_slice_is_written_without_what_follows_it(values):
    data = table_to_bytes(first := pa.table({"v": values}).slice(0, 1))
    assert table_from_bytes(data) == first and ERASED.encode() not in bytes(data)


def test_the_new_version_has_nothing_of_the_last_files_summary(cluster, db, tmp_path):
    for number in range(2):
        put(tmp_path / f"{number}.parquet", OTHERS)
    last = put(tmp_path / "2.parquet", [ERASED])
    db.add_table("people", tmp_path, accept_duplicates=True).wait()
    last.unlink()
    purge(db, "people")
    assert files_with(ERASED, cluster.folder) == []


def test_an_upload_keeps_nothing_that_its_frame_had_filtered_out(cluster, db):
    number = int.from_bytes(ERASED[:8].encode(), "little")
    rows = pa.table(
        {
            "kind": pa.array(pd.Categorical(["a", "b", ERASED])),
            "view": pa.array(["a" * 20, None, ERASED * 2], pa.string_view()),
            "masked": pc.if_else([True, False, True], pa.array([1, number, 3]), None),
            "time": pa.array([0, 1, 2], pa.timestamp("s", "UTC")),
            "span": pa.array([(1, 2, 3000)] * 3, pa.month_day_nano_interval()),
        }
    )
    db.upload("names", rows.slice(0, 2))
    before = db.submit("FROM names").result()
    purge(db, "names")
    assert files_with(ERASED[:8], cluster.folder) == []
    assert db.submit("FROM names").result() == before


@pytest.mark.parametrize("depth", ["flat", "list", "array", "struct"])
def test_an_upload_keeps_no_unused_value_of_an_enum(cluster, db, depth):
    kind = pl.Enum(["a", ERASED])
    values, kind = {
        "flat": (["a", None], kind),
        "list": ([["a"], None], pl.List(kind)),
        "array": ([["a"], None], pl.Array(kind, 1)),
        "struct": ([{"x": "a"}, None], pl.Struct({"x": kind})),
    }[depth]
    db.upload("names", pl.DataFrame({"v": pl.Series(values, dtype=kind)}))
    before = db.submit("FROM names").result()
    assert before["v"].to_pylist() == values
    purge(db, "names")
    assert files_with(ERASED, cluster.folder) == []
    after = db.submit("FROM names").result()
    assert (after.schema, after.to_pylist()) == (before.schema, before.to_pylist())


def test_no_list_of_columns_and_no_view_keeps_an_erased_category(cluster, db):
    frame = pd.DataFrame({"who": pd.Categorical([ERASED, "joe"], ordered=True)})
    db.upload("ranking", frame)
    db.submit("CREATE VIEW ranked AS FROM ranking").result()
    job = db.submit("SELECT data_type FROM information_schema.columns")
    job.result()
    db.upload("ranking", frame[frame.who != ERASED], replace=True)
    purge(db, "ranking")
    with pytest.raises(foresum.NotFound):
        db.job(job.id)
    assert files_with(ERASED, cluster.folder) == []


def test_no_view_keeps_an_erased_field_name(cluster, db, tmp_path):
    file, kept = tmp_path / "a.jsonl", '{"seen": {"bob": 1}}\n'
    file.write_text(kept + kept.replace("bob", ERASED))
    db.add_table("keyed", tmp_path)
    db.upload("apart", pa.table({"n": [1]}))
    for view, source in ("near", "keyed"), ("far", "near"), ("elsewhere", "apart"):
        db.submit(f"CREATE VIEW {view} AS FROM {source}").result()
    file.write_text(kept)
    purge(db, "keyed")
    assert files_with(ERASED, cluster.folder) == []
    assert db.submit("FROM far").result().to_pylist() == [{"seen": {"bob": 1}}]
    assert list(db.table("far").columns()) == ["seen"]
    db.table("apart").drop()
    assert list(db.table("elsewhere").columns()) == ["n"]


def test_categories_keep_their_order_through_purges(cluster, db):
    kind = pl.Enum(["low", ERASED, "mid", "high"])
    was, now = pl.Series(["mid", "low"], dtype=kind), pl.Series(["high", "mid"], dtype=kind)
    db.upload("tiers", pl.DataFrame({"was": was, "now": now}))
    for _ in range(2):
        purge(db, "tiers")
    assert files_with(ERASED, cluster.folder) == []
    found = db.submit("SELECT bool_and(now > was) AS rose, max(now) AS top FROM tiers").result()
    assert found.to_pylist() == [{"rose": True, "top": "high"}]


def hiding_places():
    """Of each, the first two rows do not have the value."""
    words, span = (
        pa.array(["a", "b", ERASED]),
        pa.array([(0, 1, 0)] * 3, pa.month_day_nano_interval()),
    )
    coded, tags = words.dictionary_encode(), pa.array([0, 1, 0], pa.int8())
    nulls = pa.array([False, True, False])
    masked = pa.array(["a", ERASED, "c"])
    yield "null", pa.DictionaryArray.from_arrays([0, 1, 2], ["a", None, ERASED])
    yield "sparse", pa.UnionArray.from_sparse(tags, [masked, pa.array([1, 2, 3])])
    places = pa.array([0, 0, 2], pa.int32())
    yield "dense", pa.UnionArray.from_dense(tags, places, [words, pa.array([1])])
    beside = pa.StructArray.from_arrays([span, coded, masked], ["t", "c", "m"], mask=nulls)
    yield "struct", beside
    full = pa.StructArray.from_arrays([span, masked], ["t", "m"])
    yield "list", pa.ListArray.from_arrays([0, 1, 2, 3], full, mask=nulls)
    yield "array", pa.FixedSizeListArray.from_arrays(full, 1, mask=nulls)
    yield "map", pa.MapArray.from_arrays([0, 1, 2, 3], masked, span, mask=nulls)


@pytest.mark.parametrize("column", [pytest.param(c, id=name) for name, c in hiding_places()])
def test_nor_does_a_column_that_parquet_cannot_hold(column):
    rows = pa.table({"v": column})[:2]
    data = rewritten(table_to_bytes(rows))
    assert ERASED.encode() not in bytes(data)
    again = table_from_bytes(data)
    assert (again.schema, again.to_pylist()) == (rows.schema, rows.to_pylist())


def test_a_made_table_keeps_its_types(db):
    db.submit(
        """CREATE TABLE made AS SELECT 7::HUGEINT AS total, md5('')::UUID AS id, '[1]'::JSON AS j,
        'high'::ENUM('low', 'high') AS level, ['a']::ENUM('b', 'a')[1] AS levels"""
    ).result(120)
    sql = "SELECT total // 2, typeof(COLUMNS(*)) FROM made"
    before = db.submit(sql).result(120)
    purge(db, "made")
    assert db.submit(sql).result(120) == before and "ENUM" in before[-1][0].as_py()


def test_files_that_nobody_would_delete_do_not_hold_it_up(cluster, db):
    coordinator, worker, _ = (node.folder for node in cluster.nodes)
    wide = "SELECT repeat(md5(i::VARCHAR), 30) AS s FROM range(300000) AS r(i)"
    db.submit(
        f"SELECT sum(n) FROM (SELECT row_number() OVER (ORDER BY s) n FROM ({wide}))"
    ).result()
    assert files_under(coordinator / "spill-0")
    living = next((worker / "spill").iterdir())
    strays = [coordinator / "spill-7/0", worker / "held/late%2F1", worker / "spill/9999", living]
    for folder in strays:
        put(folder / "run", [ERASED])
    db.upload("names", pa.table({"a": [1]}))
    assert purge(db, "names").absent == ()
    assert files_with(ERASED, cluster.folder) == []


def test_it_says_what_it_waits_for(cluster, db):
    db.upload("names", pa.table({"a": [1]}))
    stray = put(cluster.nodes[1].folder / "staging" / ("0" * 32) / "rows", [ERASED])
    db._transport.write("POST", "/v1/tables/names/purge")
    eventually(lambda: "worker-0 has yet to remove" in str(db.last_purge("names").waiting))
    stray.unlink()
    stray.parent.rmdir()
    eventually(lambda: is_over(db, "names"))
    assert db.last_purge("names").waiting == ()


@pytest.mark.parametrize(("is_pinned", "is_rewritten"), [(1, 1), (0, 1), (1, 0)])
def test_an_absent_holders_files_are_looked_at_when_it_returns(
    cluster, db, is_pinned, is_rewritten
):
    name, (_, up, down) = f"t{is_pinned}{is_rewritten}", cluster.nodes
    put(up.folder / f"chunks/{name}/a.parquet", OTHERS)
    own = put(down.folder / f"chunks/{name}/b.parquet", OTHERS + [ERASED] * is_rewritten)
    options = {"pinned": bool(is_pinned), "accept_duplicates": not is_rewritten}
    db.add_table(name, f"workers:{name}", **options).wait()
    stop(db, down)
    if is_rewritten:
        put(own, OTHERS)
    assert purge(db, name).absent == (down.name,)
    later = db.submit(f"SELECT max(email) FROM {name}")
    down.start()
    eventually(lambda: is_over(db, name))
    assert files_with(ERASED, cluster.folder) == []
    assert (later.id in [job.id for job in db.jobs()]) != is_rewritten


def test_a_forgotten_worker_holds_up_no_purge_and_brings_back_no_file(cluster, db):
    _, up, down = cluster.nodes
    for node in up, down:
        put(node.folder / "chunks/both/a.parquet", OTHERS)
        put(node.folder / "chunks/both/b.parquet", ["gone"])
    table, count = db.add_table("both_", "workers:both").wait(), "SELECT count(*) FROM both_"
    stop(db, down)
    (up.folder / "chunks/both/b.parquet").unlink()
    db.upload("names", pa.table({"a": [1]}))
    assert purge(db, "names").absent == (down.name,)
    table.refresh(forget_absent=True)
    eventually(lambda: is_over(db, "names"))
    assert purge(db, "both_").absent == ()
    down.start()
    eventually(lambda: "b.parquet on worker-1" in str(db.submit(count).wait_exact().stale))
    with pytest.raises(foresum.TableError, match="purged"):
        table.refresh()
    assert db.submit(count).result(allow_stale=True)[0][0].as_py() == len(OTHERS)
    assert table.refresh(accept_erased=True).info.rows == len(OTHERS) + 1


def test_no_executor_outlasts_a_purge_with_the_plans_that_it_has_cached(db, cluster, tmp_path):
    def executors():
        family = psutil.Process(cluster.nodes[0].pids[0]).children(recursive=True)
        planners = {p.pid for p in family if "foresum.coordinator.planners" in p.cmdline()}
        return {p.pid for p in family if p.ppid() in planners and p.parent().ppid() in planners}

    put(tmp_path / "a.parquet", OTHERS)
    db.add_table("planned", tmp_path, samples=False)
    db.submit(f"SELECT count(*) FROM planned WHERE lower(email) = '{ERASED}'").result(60)
    before = executors()
    assert before
    purge(db, "planned")
    eventually(lambda: not any(map(psutil.pid_exists, before)))
    assert db.submit("SELECT count(*) FROM planned").result(60)[0].to_pylist() == [100]
