"""Joins in any order, subqueries that use the table's columns, and unnest, against DuckDB."""

import pytest

from foresum.model.errors import QueryError

RATES = "(VALUES ('amer', 1), ('emea', 2), ('emea', 5), (NULL, 0)) AS r(continent, k)"
TO_COUNTRY, TO_RATE = "e.country = c.country", "c.continent = r.continent"


@pytest.mark.parametrize(
    "source",
    [
        f"{RATES}, countries c, events e WHERE {TO_RATE} AND {TO_COUNTRY}",
        f"labels, {RATES}, events e, countries c WHERE k = num AND {TO_RATE} AND {TO_COUNTRY}",
        f"{RATES} JOIN countries c USING (continent) JOIN events e USING (country)",
        f"events e JOIN ({RATES} NATURAL JOIN countries c) USING (country) WHERE r.k < n",
        f"events e LEFT JOIN ({RATES} JOIN countries c USING (continent)) ON {TO_COUNTRY}",
        f"events e ANTI JOIN ({RATES} JOIN countries c ON {TO_RATE}) ON {TO_COUNTRY} AND k > 1",
        f"countries c LEFT JOIN {RATES} USING (continent) JOIN events e USING (country)",
        f"countries c FULL JOIN {RATES} USING (continent) RIGHT JOIN events e ON n = r.k",
        f"countries c SEMI JOIN {RATES} USING (continent) JOIN events e USING (country)",
        f"{RATES} ASOF JOIN labels ON k >= num AND num <> 1 JOIN events e ON n = k",
        f"{RATES}, events e LEFT JOIN countries c USING (country) WHERE {TO_RATE} OR n = k",
        f"events e CROSS JOIN {RATES} LEFT JOIN labels ON k = num JOIN countries c ON {TO_RATE}",
        "labels JOIN events e ON won AND price > (SELECT max(num) FROM labels) AND n = num",
        "events e, labels WHERE (n = num AND won) OR (label > 'b' AND n = num)",
        "events e, LATERAL (SELECT max(label) AS top FROM labels WHERE num < n)",
        "events e LEFT JOIN LATERAL (FROM labels WHERE num = e.n ORDER BY 2 LIMIT 2) ON true",
        "events e, unnest(tags)",
        "events e CROSS JOIN unnest(e.tags) AS u(tag) JOIN labels ON label = tag WHERE num = n",
        "events e LEFT JOIN unnest(tags) AS tag ON true",
        "events e, unnest(tags) WITH ORDINALITY AS u(tag, place) WHERE place > 1",
        "events e, unnest([n, 3]) AS a(x), range(a.x) AS b(y)",
    ],
)
def test_a_from_clause(messy, source):
    messy.check(f"SELECT * FROM {source}")
    messy.check(f"SELECT device, count(*), sum(price) FROM {source} GROUP BY 1")


@pytest.mark.parametrize(
    ("source", "fanout"),
    [
        (f"{RATES}, labels, countries c, events e WHERE {TO_RATE} AND {TO_COUNTRY} AND k = num", 6),
        ("labels, events WHERE (n = num AND won) OR (n = num AND label = 'a')", 3),
    ],
)
def test_each_lookup_follows_the_one_that_it_is_tied_to(messy, source, fanout):
    plan = messy.plan(f"SELECT count(*) FROM {source}")
    assert (plan.fanout, "CROSS" in plan.joins) == (fanout, False)


def test_a_join_of_lookups_keeps_each_ones_own_columns(messy):
    source = f"events e LEFT JOIN (countries c FULL JOIN {RATES} USING (continent)) ON n = k"
    messy.check(f"SELECT continent, c.continent, r.*, rate FROM {source}")
    with pytest.raises(QueryError, match="mbiguous"):
        messy.plan(
            f"SELECT k FROM {source.replace('USING (continent)', 'ON true')} WHERE continent"
        )


@pytest.mark.parametrize(
    "test",
    [
        "EXISTS (FROM labels WHERE num = n)",
        "NOT EXISTS (FROM countries t WHERE t.country = e.country AND rate > bid)",
        "EXISTS (FROM countries WHERE country = 'US' AND rate = n)",
        "EXISTS (FROM countries l0 WHERE country = e.country AND rate > geo.zip - e.geo.zip)",
        "n NOT IN (SELECT num + id % 2 FROM labels WHERE label <> device)",
        "price > (SELECT 9 * count(*) FROM labels WHERE num = n)",
        "bid >= ALL (SELECT rate FROM countries c WHERE c.country <> e.country)",
        "EXISTS (FROM labels WHERE EXISTS (FROM countries WHERE rate > num + n))",
        "(SELECT count(*) FROM unnest(tags) AS u(tag) WHERE tag > 'a') > 0",
        "EXISTS (FROM labels WHERE num = hour(tz) // 8)",
        "device > ANY(tags)",
    ],
)
def test_a_subquery_may_use_the_tables_columns(messy, test):
    messy.check(f"SELECT device, count(*) FROM events e WHERE {test} GROUP BY 1")
    messy.check(f"SELECT id, {test} AS x FROM events e")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n, (SELECT min(label) FROM labels WHERE num = n), count(*) FROM events GROUP BY n",
        "SELECT n FROM events GROUP BY n HAVING count(*) > (SELECT sum(num * n) FROM labels)",
        "SELECT id, unnest(tags), unnest([n, 1, 2]) + 1 FROM events WHERE won",
        "SELECT tag, sum(price) FROM (SELECT unnest(tags) AS tag, price FROM events) GROUP BY 1",
        "SELECT upper(unnest(tags)) AS tag, count(*) FROM events GROUP BY tag HAVING tag > 'A'",
        "SELECT DISTINCT unnest(tags) FROM events",
        "SELECT unnest(tags), count(*) FROM events GROUP BY tags",
        "FROM (SELECT n, unnest(quantile(id, [0.1, 0.9])) q FROM events GROUP BY n) WHERE q > 9",
        "SELECT unnest(t), sum(c) FROM (SELECT tags t, max(n) c FROM events GROUP BY 1) GROUP BY 1",
        "SELECT id, unnest(tags) AS tag FROM events ORDER BY id DESC, tag LIMIT 9",
        "SELECT unnest(tags) FROM (FROM events ORDER BY id LIMIT 60)",
    ],
)
def test_a_query(messy, sql):
    messy.check(sql)


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT count(*) FROM events WHERE EXISTS (FROM labels WHERE num = m)", "no column m"),
        ("SELECT count(*) FROM events WHERE EXISTS (FROM labels WHERE upper(num))", "upper"),
        ("SELECT count(*) FROM events WHERE unnest(tags) = 'a'", "UNNEST not supported"),
    ],
)
def test_refusals(messy, sql, message):
    with pytest.raises(QueryError, match=message):
        messy.plan(sql)
