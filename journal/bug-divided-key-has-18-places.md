# A divided key had only 18 places

**Found by** an independent test of the latest fixes.

**How it showed.** Over Postgres, keys of `1e-20` and `2e-20` were one group, and NaN, `1e25`, a boolean or a product of two
keys failed. A comparison with Postgres then showed that such a key was refused in a `CREATE`, which 0.2.0 took.

**Cause.** A key `k::numeric` that is also divided was a `DECIMAL(38,18)`. A `DOUBLE` had merged long ids. In a `CREATE`, the
`SELECT` after `AS` was taken for an alias.

**Fix.** `keys.py` asks the binder for the type of each cast's operand. Exact numbers get a decimal that holds them, and floats
stay floats. A float that is rounded or computed with is still made a decimal, after the grouping: `floor(k::numeric * 100)` of
0.29 must be 29. Decimals of 38 digits get nine places, as `coalesce(k::numeric, 0.5)` gave 1 with none.

**Cost.** One more compile for each such cast, and one for the query.

**Still open.** That computed float has 18 places. So has a key of text, which may spell a long id or a tiny fraction, and one
whose operand is not found, as after `END`. So has one in a view: a type that was chosen for integers would round the floats of
a table that replaced them.

**Test.** `tests/postgres/test_keys.py`, whose last test is expected to fail.
