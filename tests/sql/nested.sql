-- a union joined to its own aggregate
WITH t AS (SELECT k, avg(price) AS m FROM u GROUP BY 1) SELECT count(*) FROM u JOIN t USING (k)
  WHERE price > m;

-- a union joined to its own top keys
WITH top AS (SELECT zip FROM u GROUP BY 1 ORDER BY sum(id) DESC LIMIT 1) SELECT zip, count(*) FROM u
  JOIN top USING (zip) GROUP BY 1;

-- a union filtered by its own maximum in a CTE
WITH late AS (FROM u WHERE id > (SELECT max(id) FROM u) - 30) SELECT count(*) FROM late;

-- rows of a union beside its own maximum
SELECT id FROM u, (SELECT max(id) AS m FROM u) WHERE id = m;

-- a correlated aggregate over a union
SELECT count(*) FROM u WHERE price > (SELECT avg(price) FROM archive a WHERE a.k = u.k);

-- filtered distinct lists over a union
SELECT list(DISTINCT k«¦ ORDER BY k») FILTER (k > 1) AS a, first(DISTINCT k«¦ ORDER BY k») FILTER (k
  > 1) AS b FROM u;

-- filtered distinct lists over a padded join
SELECT l.id, array_agg(DISTINCT zip«¦ ORDER BY zip») FILTER (zip > 1) AS a FROM labels l LEFT JOIN
  events USING (k) GROUP BY 1;

-- ordered distinct aggregates over a union
SELECT list(DISTINCT k ORDER BY k DESC) AS a, string_agg(DISTINCT name, ', '«¦ ORDER BY name») AS b
  FROM u;

-- any_value in an order over a union
SELECT any_value(id ORDER BY id DESC) FROM u;

-- distinct rows of a union
SELECT DISTINCT * FROM u;

-- a constant of an empty union
SELECT DISTINCT 'x' FROM u WHERE id < 0;

-- a constant key of an empty union
SELECT 'x', one FROM (SELECT 1 AS one FROM u WHERE id < 0) GROUP BY ALL;

-- an empty union that a lookup is tied to
SELECT id FROM labels l WHERE EXISTS (SELECT 1 FROM u WHERE u.id < 0 AND l.name = 'a');

-- ordered: a sorted view of a union
SELECT id FROM (FROM u ORDER BY id DESC) LIMIT 5;

-- ordered: a union's own order
SELECT * FROM (SELECT id FROM events UNION ALL SELECT id FROM archive ORDER BY id DESC) LIMIT 5;

-- ordered: a union sorted by an arm's item
SELECT k, sum(id) FROM events GROUP BY 1 UNION ALL SELECT k, -sum(id) FROM archive GROUP BY 1 ORDER
  BY sum(id);

-- ordered: a page of a union's rows
SELECT zip, id FROM u LIMIT 10 OFFSET 30;

-- ordered: a page of two arms
SELECT zip, id FROM events UNION ALL SELECT zip, id FROM archive LIMIT 5 OFFSET 5;

-- ordered: an order beneath a stage's top
WITH s AS (FROM events ORDER BY id DESC), t AS (SELECT id FROM s LIMIT 9) SELECT *, (SELECT count(*)
  FROM archive) FROM t LIMIT 3;

-- ordered: tied groups of a union
SELECT id * 37 % 61 AS i, count(*) AS n FROM u GROUP BY 1 ORDER BY n«¦, i» LIMIT 9 OFFSET 20;

-- ordered: tied rows of a union
SELECT -id, zip FROM u ORDER BY zip«¦, 1» LIMIT 9 OFFSET 9;

-- ordered: tied rows of an upload
SELECT -id, zip FROM upload ORDER BY zip«¦, 1» LIMIT 9 OFFSET 3;

-- ordered: tied groups of an upload
SELECT count(*) AS n, -id AS i FROM upload GROUP BY i ORDER BY n«¦, i» LIMIT 5;

-- tied groups in a window over a union
SELECT -id AS i, row_number() OVER (ORDER BY count(*)«¦, -id») AS r FROM u GROUP BY 1;

-- tied groups in a window over an upload
SELECT -id AS i, row_number() OVER (ORDER BY count(*)«¦, -id») AS r FROM upload GROUP BY 1;

-- ordered: a position beside a constant over a padded join
SELECT -e.id, 1 FROM labels LEFT JOIN events e USING (k) ORDER BY 1 NULLS FIRST LIMIT 4;

-- ordered: swapped aliases over a padded join
SELECT e.id AS price, price AS id FROM tiers LEFT JOIN events e USING (k) ORDER BY price;

-- ordered: a page of a padded join to a union
SELECT l.k FROM labels l LEFT JOIN u USING (k) ORDER BY u.id NULLS FIRST, 1 LIMIT 30 OFFSET 1;

-- a padded join in a CTE
WITH j AS (SELECT l.id, e.id AS seen FROM labels l LEFT JOIN events e USING (k)) SELECT id,
  count(seen) FROM j GROUP BY 1;

-- a padded join under a PIVOT
PIVOT (SELECT _m0, zip FROM tiers LEFT JOIN events USING (k)) ON zip IN (1, 2) USING count(*);

-- a padded join whose large side is a join
SELECT t.k, count(e.id) FROM events e JOIN labels USING (k) RIGHT JOIN tiers t ON t.k = e.zip GROUP
  BY 1;

-- a natural padded join
SELECT k, count(id) FROM tiers NATURAL LEFT JOIN events GROUP BY 1;

-- a padded join by names like ours
SELECT _k0, _0, "user", count(id) FROM (SELECT k AS _k0, k AS _0, k AS "user" FROM tiers) LEFT JOIN
  (SELECT k AS _k0, k AS _0, k AS "user", id FROM u) USING (_k0, _0, "user") GROUP BY ALL;

-- a lambda's parameter with a column's name
SELECT t.k, count(id) FROM tiers t LEFT JOIN events e ON list_transform([t.k], lambda zip: zip +
  1)[1] = e.k GROUP BY 1;

-- a key that is qualified in one place
SELECT t._m0, count(id) FROM tiers t LEFT JOIN events USING (k) GROUP BY _m0;

-- keys that are spelled in two ways
SELECT ts::DATE, geo.zip, count(*) FROM u GROUP BY ts::date, geo;

-- ordered: a constant key beside a LIMIT
SELECT 1 AS one, k, count(*) FROM u GROUP BY 1, 2 ORDER BY 2 LIMIT 1;

-- a key whose name is an alias too
SELECT upper(e.name) AS name, count(*) FROM u e JOIN tiers USING (k) GROUP BY e.name HAVING name =
  'b';

-- an alias in the HAVING of a union
SELECT k // 3 AS k, count(*) FROM u GROUP BY 1 HAVING k // 3 = 0;

-- ordered: a key's name beside a share of a total
SELECT coalesce(e.name, 'none') AS name, count(*) / (SELECT count(*) FROM archive) AS share FROM
  events e JOIN tiers USING (k) GROUP BY e.name ORDER BY name IS NULL DESC, e.name;

-- a share of a total of rows
WITH c AS (SELECT id AS p FROM events) SELECT p / (SELECT sum(p) FROM c) FROM c LIMIT 5;

-- a lookup's star after a right join
SELECT l.*, count(*) FROM labels l RIGHT JOIN events USING (k) GROUP BY ALL;

-- a star over joined lookups
SELECT * FROM labels JOIN tiers USING (k) RIGHT JOIN events USING (id);

-- a replaced column that two tables have
SELECT * REPLACE (5 AS k) FROM tiers t JOIN events e ON t.k = e.k;

-- the column of a USING beside another of its name
SELECT count(*) FROM events e JOIN labels USING (k) JOIN tiers t ON t.k = e.zip WHERE k > 1;

-- an unaliased aggregate in a union by name
SELECT k, count(*) FROM events GROUP BY 1 UNION ALL BY NAME SELECT count(*), k FROM upload GROUP BY
  2;

-- unaliased columns in a natural join
SELECT count(*) FROM (SELECT upper(name) FROM events) NATURAL JOIN (SELECT upper(name) FROM labels);

-- an unaliased column by its name
SELECT "count_star()" + 1 AS n, * REPLACE (0 AS "sum(id)") FROM (SELECT k, count(*), sum(id) FROM
  events GROUP BY 1);

-- a field in parentheses has another name
SELECT max(zip) FROM (SELECT (geo).zip, id AS zip FROM events);

-- ordered: a name that a CTE repeats
WITH j AS (SELECT *, -id AS id FROM events) SELECT * EXCLUDE (k) FROM j WHERE id_1 < 0 ORDER BY id
  LIMIT 4;

-- ordered: a column beside a field of its name
SELECT geo.zip, id FROM events ORDER BY zip, id;

-- ordered: a USING's column beside both sides' own
SELECT e.k, e.id, t.k FROM events e LEFT JOIN tiers t USING (k) ORDER BY k, 2;

-- ordered: names that differ in the case of a letter past ASCII
SELECT "δ", "Δ", id AS "É", -id AS "é" FROM (SELECT id, k AS "Δ", zip AS "δ" FROM events) ORDER BY
  "É";

-- a dotted capital in a correlated subquery
SELECT count(*) FROM (SELECT k AS "İ" FROM events) WHERE EXISTS (FROM tiers WHERE k = "İ");

-- ordered: an alias that is a name of the clock
SELECT id AS localtime, "current_date" FROM (SELECT id, k AS current_date FROM events) ORDER BY
  localtime DESC LIMIT 2;

-- the clock beside an alias of its name
SELECT max(d) AS d, max(«current_date¦DATE '2026-11-03'») AS today FROM (SELECT current_date AS d
  FROM (SELECT ts::DATE AS current_date FROM events));

-- ordered: rows that are sorted by a constant
SELECT -id, 1 FROM events ORDER BY 2«¦, 1» LIMIT 3;

-- two aliases of one column in grouping sets
SELECT zip AS a, zip AS b, count(*), grouping(a) FROM events GROUP BY GROUPING SETS ((a), (b));

-- one column twice in a rollup
SELECT zip, count(*) FROM events GROUP BY ROLLUP (zip, events.zip);

-- quantiles from the top
SELECT quantile_disc(id, 0.25 ORDER BY id DESC) AS a, quantile_cont(id, 0.1 ORDER BY id DESC) AS b,
  percentile_disc(0.5) WITHIN GROUP (ORDER BY id DESC) AS c, quantile_disc(DISTINCT k, 0.1 ORDER BY
  k DESC) AS d FROM events;

-- the first distinct value of sorted rows
SELECT first(DISTINCT price) AS a, arbitrary(price) AS b, list(DISTINCT price«¦ ORDER BY price
  DESC») AS c FROM (FROM events ORDER BY price DESC);

-- the first value that is not null among peers
SELECT id, first_value(CASE WHEN id = 45 THEN id END IGNORE NULLS) OVER () FROM events GROUP BY id;

-- the entropy of no rows
SELECT k, (SELECT entropy(zip) FROM events e WHERE e.k = t.k) FROM tiers t;

-- a join that would fail on groups that HAVING drops
SELECT t.k, n FROM (SELECT if(k = 1, '1', 'n/a') AS code, count(*) AS n FROM events GROUP BY 1
  HAVING code <> 'n/a') JOIN tiers t ON code::INT = t.k;

-- an approximate count over a lookup
SELECT «approx_count_distinct(¦count(DISTINCT »i) AS n, «approx_quantile¦quantile_disc»(i * i, 0.37)
  AS q FROM range(5000) r(i);

-- an approximate count over groups
SELECT «approx_count_distinct(¦count(DISTINCT »x) AS n FROM (SELECT id * 1000 + i AS x FROM u,
  range(70) r(i) GROUP BY 1);

-- an approximate count in a window
SELECT id, «approx_count_distinct(¦count(DISTINCT »id) OVER () AS n FROM events GROUP BY 1;

-- the type of an approximate quantile
SELECT «approx_quantile(id::FLOAT¦quantile_disc(id::DOUBLE», 0.5) AS q FROM events;

-- open choices over an upload
SELECT «any_value¦min»(-id) AS a, list(-id«¦ ORDER BY -id») AS b, mode(-id«¦ ORDER BY -id») AS c,
  «approx_top_k(-id, 2)¦[-929, -928]» AS d FROM upload;

-- a sorted subquery's order in a later stage
SELECT count(*) FROM events WHERE id = (SELECT list(id)[1] - 320 FROM (SELECT id FROM archive ORDER
  BY id DESC LIMIT 5));

-- nanoseconds under an alias that is another column's name
SELECT DISTINCT ts::DATE AS d FROM (SELECT «TIMESTAMP_NS '2026-11-01 23:59:59.999999999'¦DATE
  '2026-11-01'» AS ts FROM events);

-- an argument that fails outside its FILTER
SELECT sum(«if(k = 1, '1', 'x')::INT¦k») FILTER (k = 1) AS a, max(«if(k = 1, '1', 'x')::INT¦k»)
  FILTER (k = 1) AS b FROM events;

-- the clock in HAVING, beside an alias of its name
SELECT zip AS current_date FROM events GROUP BY 1 HAVING typeof(current_date) = 'DATE';

-- a padded join within another
SELECT t.k, count(e.id) FROM tiers t LEFT JOIN (labels LEFT JOIN events e USING (k)) USING (k)
  GROUP BY 1;

-- a subquery in the condition of a padded join
SELECT l.id, count(e.id) FROM labels l LEFT JOIN events e ON e.k = l.k AND l.k IN (SELECT k FROM
  tiers) GROUP BY 1;

-- the column of a semi join's USING
SELECT count(*) FROM events SEMI JOIN tiers USING (k) JOIN tiers t ON true WHERE k > 1;

-- a key of joined lookups that is qualified in one place
SELECT t._m0, count(*) FROM labels FULL JOIN tiers t USING (k) JOIN events USING (k) GROUP BY _m0;

-- an alias with a stored column's name in a correlated subquery
SELECT count(*) FROM (SELECT k AS name FROM events) WHERE EXISTS (FROM tiers WHERE k = name + 1);

-- moments of huge and tiny values
SELECT regr_r2(k * 1e80, zip * 1e80), regr_r2(k * 1e-90, zip * 1e-90), covar_pop(k * 1e301, zip *
  1e-10) FROM events;

-- sums of floats that are not finite, or of none
SELECT sum(wild), avg(wild), sum(wild) FILTER (wild = 'inf'), sum(wild) FILTER (wild IS NULL),
  (SELECT sum(wild) FROM upload) AS o FROM u;

-- ordered: a union sorted by an item that is rewritten
SELECT sum(tiny) FROM upload UNION ALL SELECT sum(tiny) FROM events ORDER BY sum(tiny);

-- an approximate count that is called as a method
SELECT «i.approx_count_distinct()¦count(DISTINCT i)» AS n FROM range(5000) r(i);

-- a lambda's parameter with a table's name
SELECT list_transform([geo], lambda e: e.zip), list_transform([geo], lambda g: g.zip), count(*) FROM
  events e GROUP BY 1, 2;

-- tied rows in a frame over an upload
SELECT i, first_value(i) OVER (ORDER BY zip«¦, i») AS f, sum(i) OVER (ORDER BY zip«¦, i» ROWS 1
  PRECEDING) AS s FROM (SELECT -id AS i, zip FROM upload);

-- a column called t in a correlated subquery over a union
SELECT count(*) AS n FROM (SELECT id AS t FROM events UNION ALL SELECT k FROM labels)
  WHERE EXISTS (FROM (SELECT k AS z FROM events) WHERE z = t + 1);

-- a constant that grouping sets null, by its alias
SELECT 1 AS m, 'x' AS w, count(*), grouping(w) FROM events GROUP BY ROLLUP (1, w) HAVING m IS NOT NULL;

-- an alias for one of two columns of one name
WITH r(price) AS (SELECT id AS k, name, zip AS k FROM upload UNION ALL SELECT id, name, zip FROM events ORDER BY 1 LIMIT 17)
SELECT price, avg(r.k) FROM r GROUP BY 1;

-- a struct named after its keys
SELECT to_json(struct_pack(k, n)) AS j FROM (SELECT k, count(*) n FROM events GROUP BY k);

-- a struct named after aliases, a lookup's column and a column in another case
SELECT to_json(struct_pack(g, _m0, ZIP)) AS j, count(*) FROM (SELECT k, k + 1 AS g, zip FROM u)
  JOIN tiers USING (k) GROUP BY 1;

-- a struct named after columns that changed places
SELECT count(*) FROM (SELECT k AS zip, zip AS k FROM events) WHERE struct_pack(k, zip).k = 1;

-- a struct named after a parameter and an aggregate
SELECT to_json(list_transform([k], lambda z: struct_pack(z))) AS a, to_json(struct_pack(max(id))) AS b
  FROM events GROUP BY k;

-- a method of an outer column in a subquery over a lookup
SELECT count(*) FROM (SELECT name || 'z' AS name FROM events) WHERE EXISTS (FROM tiers WHERE _m0 < name.reverse());

-- a correlated IN with GROUP BY ALL
SELECT count(*) FROM events o WHERE price IN (SELECT price FROM archive a WHERE a.k = o.k AND zip = 1 GROUP BY ALL);

-- a correlated scalar with GROUP BY ALL
SELECT count(*) FROM events o WHERE (SELECT k FROM archive a WHERE a.id = o.id + 300 GROUP BY ALL) > 1;

-- a correlated count that GROUP BY ALL groups by an outer column
SELECT count(*) FROM events o WHERE (SELECT count(*) + o.zip FROM archive a WHERE a.k = o.k + 3 GROUP BY ALL) > 0;

-- a subquery of the inner rows in a correlated IN
SELECT count(*) FROM events o
  WHERE zip IN (SELECT (SELECT max(i) FROM range(9) r(i) WHERE i = zip) FROM archive a WHERE a.id = o.id + 300);

-- an alias in a correlated EXISTS, with an outer column's name
SELECT count(*) FROM (SELECT k, 0 AS w FROM tiers) o
  WHERE EXISTS (SELECT price * 2 AS v, v + 1 AS w FROM archive a WHERE a.k = o.k AND w > 5);

-- an alias in a correlated IN, with an outer column's name
SELECT count(*) FROM (SELECT k, zip, 0 AS w FROM events) o
  WHERE zip IN (SELECT zip + 0 AS w FROM archive a WHERE a.k = o.k AND w > 1);

-- a correlated EXISTS of empty lists
SELECT count(*) FROM events o
  WHERE EXISTS (SELECT unnest(list_filter([zip], lambda z: z > 2)) FROM archive a WHERE a.id = o.id + 300);

-- an inner and an outer list unnested in step
SELECT count(*) FROM events o
  WHERE 11 IN (SELECT unnest([zip, 10]) + unnest([o.zip, 0]) FROM archive a WHERE a.id = o.id + 300);

-- equal intervals in a correlated condition
SELECT count(*) FROM events o WHERE EXISTS (SELECT 1 FROM archive a WHERE a.k = o.k
  AND o.ts - INTERVAL 1 MONTH + CASE WHEN zip = 1 THEN INTERVAL 1 MONTH ELSE INTERVAL 30 DAY END = o.ts);

-- both zeros in a correlated condition
SELECT count(*) FROM events o
  WHERE EXISTS (SELECT 1 FROM archive a WHERE a.k = o.k AND signbit((zip - 2) * 0e0 * o.zip));

-- a struct and a method in a correlated condition
SELECT count(*) FROM events o WHERE EXISTS (SELECT 1 FROM archive a
  WHERE to_json(struct_pack(zip, w := o.k))->>'zip' = '1' AND name.replace('a', o.name) = o.name);

-- guarded casts in a correlated condition
SELECT count(*) FROM events o WHERE EXISTS (SELECT 1 FROM archive a WHERE a.k = o.k
  AND try(coalesce(name::INT, o.k)) IS NULL AND CASE WHEN o.k > 100 THEN name::INT > 0 ELSE zip = 1 END);

-- a guarded cast in a padded join
SELECT count(*), count(e.id) FROM tiers t LEFT JOIN events e
  ON e.k = t.k AND CASE WHEN t.k > 100 THEN e.name::INT > 0 ELSE e.zip < 3 END;

-- a correlated CTE beside a table with its outer name
SELECT count(*) FROM events
  WHERE EXISTS (WITH c AS (SELECT i FROM range(9) r(i) WHERE i = k) SELECT 1 FROM tiers JOIN c ON i = tiers.k);

-- correlated CTEs that use each other, over lookups
SELECT k, (WITH c(j) AS (SELECT i FROM range(9) r(i) WHERE i < k), d AS (SELECT j FROM labels, c)
  SELECT count(*) FROM labels WHERE id IN (FROM d)) AS n FROM tiers;

-- a correlated CTE in a lateral subquery
SELECT k, n FROM tiers, (WITH c AS (SELECT i FROM range(9) r(i) WHERE i < k) SELECT count(*) n FROM labels, c);

-- a padded join whose lookup is named like a struct column
SELECT count(*), count(e.id) FROM (SELECT k AS zip, k FROM tiers) geo LEFT JOIN events e
  ON e.zip = geo.zip AND geo.k > 0;

-- a padded join on the column of an earlier USING
SELECT count(*), count(e.id) FROM tiers JOIN tiers b USING (k) LEFT JOIN events e ON e.zip = k;

-- a padded join on the column of a full join's USING
SELECT count(*), count(e.id) FROM tiers FULL JOIN labels USING (k) LEFT JOIN events e ON e.zip = k;

-- the column of a USING beside a stage of one row
SELECT count(*) FROM events JOIN tiers USING (k), (SELECT max(k) k FROM archive) WHERE k < 3;

-- a correlated average plus a subquery over a large table
SELECT count(*) FROM events o
  WHERE id > (SELECT avg(id) - 300 + (SELECT max(k) FROM events) FROM archive a WHERE a.k = o.k);

-- GROUP BY ALL of a star of constants, over no rows
SELECT *, count(*) FROM (SELECT 'web' AS source FROM events WHERE id < 0) GROUP BY ALL;

-- GROUP BY ALL of a constant's alias, over no rows
SELECT 5 AS z, z + 1 AS y, count(*) FROM events WHERE id < 0 GROUP BY ALL;

-- a correlated CTE that reads a stage
WITH c AS (SELECT k, sum(price) z FROM archive GROUP BY k)
SELECT k, (WITH e AS (SELECT z FROM c WHERE c.k = o.k) SELECT max(z) FROM labels, e) AS z FROM tiers o;

-- a lookup's own column beside a correlated aggregate
SELECT k, (SELECT max(price) - (SELECT max(i) FROM range(9) r(i), labels WHERE id = o.k)
  FROM archive a WHERE a.k = o.k) AS x FROM tiers o;

-- a method of a table called main
SELECT main.name.upper() AS x, count(*) FROM events AS main GROUP BY 1;

-- a correlated EXISTS that unnests a struct
SELECT k FROM tiers o WHERE EXISTS (SELECT unnest({'a': zip, 'b': id}) FROM archive a WHERE a.k = o.k);

-- a struct named after a parameter and an alias in another case
SELECT count(*) AS "N", to_json(struct_pack(n)) AS a,
  to_json(list_transform([1], lambda K: struct_pack(K))) AS b FROM events;

-- a struct's names under JSON's arrow, and beside an alias in another case
SELECT (to_json(struct_pack(K, zip))->'$.k')::INT AS a, to_json(list_transform([1], lambda z: struct_pack(Z))) AS b,
  count(*) FROM events GROUP BY ALL;

-- a name of the clock in HAVING that is an alias, and a column that is no key
SELECT k, max(price) FILTER (price > 50) AS "current_date" FROM (SELECT k, price, zip AS "current_date" FROM events)
  GROUP BY k HAVING "current_date" IS NOT NULL AND min("current_date") < 3;

-- a test of a key, beside its opposite as a key of grouping sets
SELECT k, k IS NULL AS e, k IN (1, 2) AS f, k NOT IN (1, 2) AS g, count(*) AS n FROM events
  GROUP BY ROLLUP (k, k IS NULL, 3) HAVING k IS NOT NULL;

-- a test and its opposite, both keys of grouping sets
SELECT k IS NULL AS e, k IS NOT NULL AS f, count(*) AS n FROM u GROUP BY CUBE (1, k IS NOT NULL);

-- the alias of a share of a sorted union that has a subquery
WITH r AS (SELECT k FROM events UNION ALL SELECT k FROM labels WHERE k >= (SELECT min(k) FROM events) ORDER BY 1)
SELECT k, count(*) / (SELECT count(*) FROM r) AS share FROM r GROUP BY 1 HAVING share IS NOT NULL;

-- an outer column that is named as a correlated subquery's item
SELECT count(*) FROM (SELECT price AS "count_star()" FROM events UNION ALL SELECT id FROM upload)
  WHERE 1 < (SELECT count(*) FROM labels WHERE k = "count_star()");

-- a sort by a column that is named as an item with no alias
FROM (SELECT count(*) FROM (SELECT id % 7, k, count(*) FROM events GROUP BY 1, 2)
  GROUP BY "count_star()" ORDER BY "count_star()" LIMIT 1);

-- a sort by a column that is named as an item with no alias, after a star
WITH a AS (SELECT -k AS k, upload.k + 1 AS "(k + 1)" FROM upload)
FROM (SELECT *, k + 1 FROM a ORDER BY "(k + 1)" LIMIT 3);

-- ordered by an item of an arm that reads a column of that item's name
WITH a AS (SELECT k, count(*) FROM events GROUP BY k, zip)
SELECT k, count(*) FROM a WHERE "count_star()" > 1 GROUP BY k UNION ALL SELECT 9, 0 ORDER BY count(*), 1;

-- a tied pick whose partner nothing reads is as if it stood alone
SELECT k, b FROM (SELECT k, arg_max_null(geo, zip) AS a,
  «arg_max_null(id, zip)¦first(id ORDER BY zip DESC, id DESC)» AS b FROM events GROUP BY k);

-- tied picks of a lookup, whose filters differ
SELECT zip, first(name ORDER BY k > 1«¦, name, CASE WHEN id % 3 > 0 THEN price END») FILTER (id % 2 = 0) AS a,
  first(price ORDER BY k > 1«¦, CASE WHEN id % 2 = 0 THEN name END, price») FILTER (id % 3 > 0) AS b
FROM upload GROUP BY zip;

-- tied lists of a union, whose filters differ
SELECT list(name«¦ ORDER BY name») FILTER (id % 2 = 0) AS a,
  list(id«¦ ORDER BY CASE WHEN id % 2 = 0 THEN name END, id») FILTER (id % 3 > 0) AS b FROM u;

-- a tied pick whose partner a star excludes
SELECT * EXCLUDE (a) FROM (SELECT k, first(name ORDER BY zip) AS a, first(-id ORDER BY zip«¦, -id») AS b FROM events GROUP BY k);

-- a star that excludes one of two picks of one name
SELECT * EXCLUDE (a) FROM (SELECT first(name ORDER BY zip«¦, name») AS b, count(*) AS a,
  first(-id ORDER BY zip«¦, name, -id») AS a FROM events GROUP BY k);

-- a sorted subquery's failing cast that a star excludes
SELECT * EXCLUDE (n) FROM (SELECT id, «name::INT¦1» AS n FROM upload ORDER BY id LIMIT 3);

-- JSON among a stage's texts
SELECT count(*) FROM events WHERE to_json(k) IN (SELECT if(k < 3, k::VARCHAR, 'other') FROM archive GROUP BY 1);

-- JSON, by its alias, among a stage's numbers
SELECT to_json(name) AS j, count(*) FROM events WHERE j NOT IN (SELECT zip FROM archive) GROUP BY 1;

-- an unread list that has the name of a column which its partner reads
SELECT k, b FROM (SELECT k, list(name) FILTER (price > 0) AS price, list(id«¦ ORDER BY id») FILTER (price > 0) AS b
  FROM events GROUP BY k);

-- the alias of a key by position, whose value a later key has
SELECT price AS p, p AS q, count(*) FROM events GROUP BY CUBE (1, price) HAVING p IS NULL OR p > 1;

-- ordered by what an item spells, which a later key spells too
SELECT k + 1 AS a, count(*) FROM events GROUP BY CUBE (1, k + 1) ORDER BY k + 1 DESC, 2;

-- ordered by a table's column, which an arm shows by its bare name
SELECT count(*), k FROM events GROUP BY k UNION ALL SELECT 0, 9 ORDER BY events.k;

-- ordered by a table's column, which an arm shows by a star
SELECT -id, * FROM events e UNION ALL SELECT -id, * FROM archive ORDER BY e.id DESC;

-- ordered by a table's column, in an arm that reads a column of an item's name
WITH a AS (SELECT k, count(*) FROM upload GROUP BY k, zip)
SELECT k, count(*) FROM a WHERE "count_star()" > 1 GROUP BY k UNION ALL SELECT 9, 0 ORDER BY a.k;

-- an item that is named as a column of a PIVOT
WITH p AS (PIVOT (SELECT k, zip, price FROM events) ON zip IN (1, 2) USING sum(price)) SELECT k, 1, "1" FROM p;

-- an item that is named as a column of a PIVOT, before a star in an arm
WITH p AS (PIVOT (SELECT k, zip, price FROM upload) ON zip IN (1, 2) USING sum(price))
SELECT 1, * FROM p WHERE "1" > 0 UNION ALL SELECT 2, * FROM p;

-- GROUPING of no arguments is of every key
SELECT GROUPING() AS g, k, zip, count(*) FROM events GROUP BY ROLLUP (k, zip);

-- GROUPING of no arguments, in the order in which the keys first come
SELECT GROUPING_ID() AS g, k, zip, count(*) FROM u GROUP BY GROUPING SETS ((zip), (k, zip), (k));

-- GROUPING of no arguments, beside a constant key and a repeated one
SELECT GROUPING() AS g, k, count(*) FROM events GROUP BY CUBE (zip, k, zip), 1 + 1;

-- GROUPING of no arguments leaves out the subtotals
SELECT sum(n) FROM (SELECT count(*) AS n FROM events GROUP BY CUBE (k, zip) HAVING GROUPING() = 0);

-- a mean of floats that has a subquery of the same groups
WITH c AS (SELECT k, sum(price::DOUBLE) AS s FROM events GROUP BY k)
  SELECT avg(abs(s - (SELECT avg(s) FROM c))) FROM c;

-- a sum of floats that has a subquery of the same groups in its filter
WITH c AS (SELECT k, count(*) AS n FROM events GROUP BY k)
  SELECT sum(pow(n / (SELECT sum(n) FROM c), 2)) FILTER (n >= (SELECT min(n) FROM c)) FROM c;

-- a sum of a lookup's floats that has a subquery of a large table
SELECT sum(price::DOUBLE * (SELECT count(*) FROM events)) FROM upload;

-- a sum of a lookup's floats that has a subquery of a large table's keys
SELECT sum(price::DOUBLE) FILTER (k IN (SELECT k FROM events GROUP BY k)) FROM upload;

-- picks and lists that have a subquery of the same groups
WITH c AS (SELECT k, count(*) AS n FROM events GROUP BY k)
  SELECT list(n + (SELECT max(n) FROM c) ORDER BY k), arg_max(n * (SELECT min(n) FROM c), n) FROM c;

-- groups are filtered above a window that nothing reads, and aggregated again
WITH c AS (SELECT id, max(price) AS hi FROM events GROUP BY id)
  SELECT max(hi) FROM (SELECT hi FROM (SELECT *, lag(hi) OVER (ORDER BY id) AS r FROM c) WHERE id < 9);

-- groups are filtered above a window that nothing reads, and made distinct
WITH c AS (SELECT id, max(price) AS hi FROM events GROUP BY id)
  SELECT DISTINCT hi FROM (SELECT hi FROM (SELECT *, rank() OVER (ORDER BY hi) AS r FROM c) WHERE id < 9);

-- a window's ties beneath a correlated subquery go by the keys
SELECT id, before FROM (SELECT id, lag(id) OVER (ORDER BY count(*)«¦, id») AS before, sum(big) AS s
  FROM events GROUP BY id) AS g WHERE NOT EXISTS (FROM upload WHERE upload.k = g.id + 1);

-- a running sum of shares of another table's count
SELECT k, sum(count(*) / (SELECT count(*) FROM upload)) OVER (ORDER BY k) > 0.51 FROM events GROUP BY k;

-- a running sum that has a subquery of another large table
SELECT k, sum(count(*) * (SELECT count(*) FROM archive)) OVER (ORDER BY k) FROM events GROUP BY k;
