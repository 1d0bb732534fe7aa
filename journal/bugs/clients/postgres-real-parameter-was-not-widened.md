# A `real` parameter made arithmetic single-precision

**Found by** an independent test of clients.

**How it showed.** `123456789 * %s` with JDBC's `setFloat(0.5)` gave 61728396.

**Cause.** The rules for a `real` ran only if a column or a cast was one.

**Fix.** A parameter counts too, also in an array.

**Test.** `tests/postgres/test_meaning.py`.
