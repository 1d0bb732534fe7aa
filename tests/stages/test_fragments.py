"""Joins and windows over large tables' rows, as a user meets them: from submit to verify."""

import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

import foresum
from foresum.cli import main
from foresum.client.snapshot import Snapshot
from tests.sql.messy import difference

JOIN = """SELECT e.region, count(*) AS n, sum(o.price_micros) AS spend
    FROM events e JOIN older o USING (user_id) WHERE e.ts >= '2026-11-25' GROUP BY 1 ORDER BY 1"""
LAST = """SELECT user_id, auction_id, ts FROM events
    QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY ts DESC, auction_id) = 1
    ORDER BY user_id"""
QUERIES = {
    "inner": JOIN,
    "deduplication": LAST,
    "full": """SELECT e.device, count(o.user_id) AS matched, count(*) AS n
        FROM events e FULL JOIN older o USING (user_id) GROUP BY 1""",
    "asof, and a lookup": """SELECT tags, count(*) AS n, max(o.ts - e.ts) AS longest
        FROM older o ASOF JOIN events e ON o.user_id = e.user_id AND o.ts >= e.ts
        JOIN regions r ON r.region = o.region GROUP BY 1""",
    "sessions": """SELECT device, count(*) FILTER (gap > INTERVAL 30 MINUTE) AS breaks FROM (
        SELECT device, ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts, auction_id) AS gap
        FROM events) GROUP BY 1""",
    "one window": "SELECT sum(x) AS x FROM (SELECT rank() OVER (ORDER BY ts) AS x FROM events)",
    "a union's median": "SELECT median(bid_cpm) AS x FROM (FROM events UNION ALL FROM older)",
    "a long list": "SELECT count(*) FROM older WHERE auction_id IN (SELECT auction_id FROM events)",
    "no chunk": """SELECT count(*) AS n FROM events e JOIN older USING (user_id)
        WHERE e.ts < '2000-01-01'""",
    "a lateral list": """SELECT n, count(*) AS items, mad(n) AS spread
        FROM (SELECT [device, region] AS list FROM events),
        unnest(list) WITH ORDINALITY v(item, n) GROUP BY n""",
    "a pivot with no list": """WITH pairs AS (SELECT e.device, o.region, hour(e.ts) // 12 AS half,
        o.price_micros FROM events e JOIN older o USING (user_id))
        PIVOT pairs ON device, half USING sum(price_micros) GROUP BY region ORDER BY region""",
    "no row": "SELECT e.ts FROM events e JOIN older USING (user_id) WHERE false",
}


@pytest.mark.parametrize("name", QUERIES)
def test_the_answer_is_duckdbs_and_verifies(check, name):
    job = check(QUERIES[name])
    assert job.snapshot().manifest.fragments
    assert job.verify() == []


@pytest.mark.parametrize(
    "sql",
    [
        """PIVOT (SELECT device, lag(device) OVER (PARTITION BY user_id ORDER BY ts, auction_id)
            AS previous FROM events) ON device""",
        """PIVOT (FROM events QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY auction_id)
            = 1) ON upper(DEVICE), won USING sum(price_micros), count(*) GROUP BY Region""",
        """WITH top AS (SELECT e.device, o.region FROM events e JOIN older o USING (user_id)
            ORDER BY e.auction_id, o.auction_id LIMIT 500)
            FROM (PIVOT top ON device) JOIN (SELECT region, count(*) FROM top GROUP BY 1)
            USING (region)""",
        """PIVOT (SELECT user_id, ts AS later, region FROM older) o ASOF JOIN
            (SELECT user_id AS id, ts, min(device) AS device FROM events GROUP BY ALL) e
            ON user_id = id AND later >= ts ON device USING max(ts) GROUP BY region""",
    ],
)
def test_a_pivot_with_no_list_takes_rows_that_an_order_has_chosen(check, sql):
    job = check(sql)
    assert job.snapshot().manifest.fragments
    assert job.verify() == []


TIED = """WITH once AS (SELECT hour(ts) AS hour, auction_id, won, campaign_id, bid_cpm
    FROM events QUALIFY row_number() OVER (PARTITION BY hour(ts)) = 1) """


@pytest.mark.parametrize("measure", ["count(auction_id)", "count(*) FILTER (won IS NOT NULL)"])
def test_a_pivots_columns_are_those_of_the_rows_that_won_their_ties(db, measure):
    rows = db.submit(f"{TIED} PIVOT once ON campaign_id USING {measure} GROUP BY hour").result(60)
    totals = [pc.sum(column).as_py() for column in rows.columns[1:]]
    assert min(totals) >= 1
    assert sum(totals) == len(rows) == 24


def test_each_use_of_a_pivoted_cte_has_the_same_winners(db):
    cells = "UNPIVOT (PIVOT once ON campaign_id USING count(*) GROUP BY hour) ON * EXCLUDE hour"
    sql = f"""{TIED} SELECT count(auction_id) AS n, count(won) AS m FROM ({cells}) c JOIN once
        ON c.hour = once.hour AND c.name = campaign_id::TEXT AND c.value = 1"""
    assert db.submit(sql).result(60).to_pylist() == [{"n": 24, "m": 24}]


def test_the_snapshot_lists_each_tables_chunks(check):
    job = check(JOIN, reuse=False)
    snapshot = job.snapshot()
    scans = {stage.table: stage.chunks for stage in snapshot.stages}
    assert len(scans["older"].scanned) == 6
    assert 0 < len(scans["events"].scanned) < len(scans["events"].pruned)
    assert len(snapshot.chunks.scanned) + len(snapshot.chunks.pruned) == 30
    assert snapshot.cost > 0
    states = job.story()["state"].to_pylist()
    assert states.count("scanned") == len(scans["events"].scanned)


def test_a_repeat_is_reused(check):
    check(JOIN)
    assert check(JOIN).snapshot().manifest.reused


@pytest.mark.parametrize(
    ("damage", "fault"),
    [
        (lambda t: t[1:], "rows in place of"),
        (lambda t: t.set_column(1, "v1", pc.add(t["v1"], 1)), "the values of n differ"),
        (lambda t: t.set_column(1, "v1", t["v1"][::-1]), "paired into other rows"),
    ],
)
def test_verify_finds_a_damaged_answer(check, monkeypatch, damage, fault):
    job, head = check(JOIN), Snapshot.head
    monkeypatch.setattr(Snapshot, "head", lambda self, rows: damage(head(self, rows)))
    (found,) = job.verify()
    assert fault in found


def test_explain_shows_the_fragments(cluster, check):
    job = check(JOIN, reuse=False)
    words = ["explain", "--job", job.id]
    shown = CliRunner().invoke(main, words, env={"FORESUM_URL": cluster.url}).output
    assert "Fragment 1" in shown
    assert "older (" in shown
    assert "pruned" in shown


def test_a_result_that_outgrows_a_lookup_is_joined_by_an_exchange(check):
    job = check("""WITH firsts AS (SELECT user_id, min(ts) AS since FROM events GROUP BY 1)
        SELECT date_diff('week', since, ts) AS week, count(DISTINCT user_id) AS users
        FROM events JOIN firsts USING (user_id) GROUP BY 1""")
    assert job.snapshot().manifest.fragments
    assert job.verify() == []


def test_a_table_that_only_looks_small_is_read_by_the_chunk(db, tmp_path):
    rows = pa.table({"k": [1, 2] * 20_000, "text": ["x" * 200] * 40_000})
    pq.write_table(rows, tmp_path / "packed.parquet")
    table = db.add_table("packed", tmp_path, samples=False)
    sql = "SELECT max(n) AS n FROM (SELECT row_number() OVER (PARTITION BY k) AS n FROM packed)"
    job = db.submit(sql)
    assert job.result(60).to_pylist() == [{"n": 20_000}]
    assert job.snapshot().manifest.fragments
    table.drop()


def test_views_parameters_made_tables_and_postgres(cluster, db, duck):
    rows = "SELECT e.region, o.latency_ms FROM events e JOIN older o USING (user_id)"
    sql = "SELECT region, count(*) AS n FROM {} WHERE latency_ms > {} GROUP BY 1 ORDER BY 1"
    truth = duck.sql(sql.format(f"({rows})", 40)).to_arrow_table()
    db.submit(f"CREATE VIEW met AS {rows}").result(60)
    db.submit(f"CREATE TABLE meetings AS {sql.format('met', '?')}", params=[40]).result(60)
    assert not difference(db.submit("FROM meetings ORDER BY 1").result(60), truth, True)
    with psycopg.connect(cluster.postgres_url, autocommit=True) as postgres:
        found = postgres.execute(sql.format("met", "%s"), [40]).fetchall()
    assert found == [tuple(row.values()) for row in truth.to_pylist()]
    for drop in ("DROP TABLE meetings", "DROP VIEW met"):
        db.submit(drop).result(60)


def test_a_target_must_name_a_column(db):
    with pytest.raises(foresum.Error, match="Did you mean spend"):
        db.submit(JOIN, targets={"spent": 0.1})


def test_a_job_stops_at_its_max_cost(db):
    with pytest.raises(foresum.Error, match="max_cost"):
        db.submit(LAST, max_cost=1e-12, reuse=False).result(60)
