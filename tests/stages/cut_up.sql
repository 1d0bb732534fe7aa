-- stages: 2
WITH a AS (SELECT format, sum(price_micros) AS s FROM events WHERE ts >= '2026-11-20' GROUP BY 1), b
  AS (SELECT format, sum(price_micros) AS s FROM older GROUP BY 1) SELECT format, a.s, b.s AS t, a.s
  // b.s, a.s * 2 FROM a FULL JOIN b USING (format) ORDER BY 1;

-- stages: 2
SELECT 'a' AS k, count(*) FROM events WHERE ts >= '2026-11-20' UNION ALL SELECT 'b', count(*) FROM
  events;

-- stages: 2
SELECT count(*) FROM events WHERE ts >= (SELECT max(ts) FROM events) - INTERVAL 1 DAY;

-- stages: 3
SELECT count(*) FROM events WHERE bid_cpm > (SELECT avg(bid_cpm) FROM older WHERE bid_cpm > (SELECT
  median(bid_cpm) FROM events));

-- stages: 2
SELECT count(*) FROM events WHERE bid_cpm > (SELECT max(bid_cpm) FROM older WHERE false);

-- stages: 2
SELECT device, count(*) FROM events WHERE publisher_id IN (SELECT publisher_id FROM events GROUP BY
  1 HAVING count(*) > 2000) GROUP BY 1;

-- stages: 2
SELECT count(*) FROM events WHERE user_id IN (SELECT user_id FROM older WHERE won);

-- stages: 2
SELECT count(*) FROM events WHERE price_micros NOT IN (SELECT price_micros FROM older WHERE
  latency_ms > 200);

-- stages: 2
SELECT count(*) FROM events WHERE country NOT IN (SELECT country FROM older WHERE false);

-- stages: 2
SELECT region, sum(bid_cpm) / (SELECT sum(bid_cpm) FROM events) FROM events GROUP BY 1;

-- stages: 2
SELECT country, count(*) / (SELECT count(*) FROM older) AS x FROM events GROUP BY country ORDER BY x
  DESC LIMIT 3;

-- stages: 2
SELECT campaign_id, count(*) FROM events GROUP BY 1 HAVING count(*) > (SELECT count(*) / 100 FROM
  events);

-- stages: 2
SELECT count(*) FROM events JOIN (SELECT campaign_id, avg(bid_cpm) AS m FROM events GROUP BY 1)
  USING (campaign_id) WHERE bid_cpm > 5 * m;

-- stages: 2
SELECT count(*) FROM events e WHERE bid_cpm > (SELECT 5 * avg(bid_cpm) FROM older WHERE
  older.campaign_id = e.campaign_id AND won);

-- stages: 2
SELECT count(*) FROM events e WHERE (SELECT count(*) FROM older o WHERE o.publisher_id =
  e.publisher_id) = 0;

-- stages: 2
SELECT region, (SELECT count(*) FROM events e WHERE e.region = r.region) AS n, EXISTS (FROM older
  WHERE region = r.region AND won) AS has FROM regions r ORDER BY 1;

-- stages: 2
SELECT kind, count(*) AS n, avg(x), min(x), count(DISTINCT x) FILTER (x < 50), count_if(x > 9) FROM
  (SELECT 'new' AS kind, latency_ms AS x FROM events UNION ALL SELECT 'old', price_micros FROM older
  UNION ALL SELECT region, 1 FROM regions) WHERE x > 0 GROUP BY ROLLUP (kind) HAVING count(*) > 1
  ORDER BY n;

-- stages: 2
SELECT DISTINCT upper(device) FROM (FROM events UNION ALL FROM older) ORDER BY 1;

-- stages: 2
SELECT count(*) FROM (SELECT user_id FROM events WHERE clicked INTERSECT SELECT user_id FROM older);

-- stages: 2
SELECT auction_id FROM events WHERE latency_ms > 230 UNION ALL (SELECT auction_id FROM older ORDER
  BY 1 LIMIT 3);

-- stages: 2
SELECT auction_id, bid_cpm FROM events WHERE bid_cpm = (SELECT max(bid_cpm) FROM events);

-- stages: 3
WITH recent AS (FROM events WHERE ts > (SELECT max(ts) FROM older) - INTERVAL 2 DAY) SELECT count(*)
  FROM recent UNION ALL SELECT sum(latency_ms) FROM recent;

-- stages: 2
WITH c AS (SELECT country, count(*) AS n FROM older GROUP BY 1) SELECT count(*) FROM events JOIN c
  USING (country) WHERE n = (SELECT max(n) FROM c);

-- stages: 2
PIVOT (SELECT region, device, price_micros FROM events) ON device USING sum(price_micros) ORDER BY
  region;

-- stages: 2
PIVOT events ON won, format IN ('video', banner) USING count(*) AS n, max(latency_ms) + 1 AS m GROUP
  BY region;

-- stages: 0
SELECT * FROM (SELECT device, latency_ms % 2 AS odd, bid_cpm FROM events) PIVOT (avg(bid_cpm) FOR
  odd IN (0 AS even, 1, 7));

-- stages: 0
UNPIVOT (SELECT count(*) AS n, count(price_micros) AS m FROM events) ON n, m;

-- stages: 2
PIVOT older ON latency_ms % 3 USING count(*) GROUP BY device;

-- stages: 1
SUMMARIZE SELECT latency_ms FROM older ORDER BY auction_id LIMIT 100;

-- stages: 2
SELECT * FROM events AS e, (VALUES ('tv'), ('tablet')) AS v(kind) WHERE kind = device AND latency_ms >
  (SELECT max(latency_ms) - 20 FROM older WHERE device = kind);

-- stages: 2
SELECT u.device, count(*) AS n, n * 2 FROM (FROM events UNION ALL FROM older) AS u GROUP BY device;

-- stages: 2
SELECT device, count(*) AS n, n * 2, approx_count_distinct(won) FROM (SELECT device, won FROM events
  UNION ALL BY NAME SELECT 1 AS other, device FROM older) GROUP BY ALL;

-- stages: 2
SELECT * FROM (FROM events UNION ALL FROM older) WHERE latency_ms > 240;

-- stages: 2
SELECT device AS d, ts FROM (FROM events UNION ALL FROM older) WHERE won ORDER BY d, -latency_ms, 2
  LIMIT 5 OFFSET 2;

-- stages: 2
SELECT sum(latency_ms) FROM (FROM (FROM events UNION ALL FROM older) ORDER BY auction_id LIMIT 9);
