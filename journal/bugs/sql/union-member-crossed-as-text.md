# A union that held an ENUM or a BIT became null

**Found by:** The test of each type's extremes, once it had every type.

**How it showed:** Over a large table, `[union_value(u := x)]` was `[NULL]` if x was an `ENUM`, `BIT`, `BIGNUM`, `UHUGEINT` or
`TIMETZ`. Outside a list, the job failed with a conversion error.

**Cause:** A value with such a type anywhere in it went into the state as one text, which DuckDB cannot cast back to a union.

**Fix:** Only the members of those types become text, and the value keeps its shape.

**Test:** `test_a_union_keeps_a_member_that_crosses_as_text`, in `tests/sql/test_small_rows.py`.
