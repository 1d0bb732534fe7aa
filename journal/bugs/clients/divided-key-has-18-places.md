# A divided key has only 18 places

**Found by** an independent test of the latest fixes.

**How it showed.** Over Postgres, keys of `1e-20` and `2e-20` are one group, and NaN, `1e25`, a boolean or a product of two
keys fails. A comparison with Postgres also showed that such a key was refused in a `CREATE`, which 0.2.0 took.

**Cause.** A key `k::numeric` that is also divided is a `DECIMAL(38,18)`. A `DOUBLE` merged long ids, which are more common. In
a `CREATE`, the `SELECT` after `AS` was taken for an alias.

**Fix.** Only for the `CREATE`.

**Tried and undone.** The binder was asked for the type of each operand. Exact numbers got a decimal of their own places, and
floats stayed floats unless arithmetic stood beside the cast. A check of that fix found wrong answers from ordinary values:

- An outer query, a window or a `CASE` computed with the float in binary, so `floor(x * 100)` of 0.29 was 28.
- DuckDB rounds what meets a decimal to its places, so the median of 1 to 4 was 2, and `j::numeric > '1.6'` lost the group 2.

Any type with fewer than 18 places has the second fault, and one with more leaves less room for what it meets.

**Test.** `tests/postgres/test_keys.py`. The cases that need another type are expected to fail. Those that the undone fix broke pass.
