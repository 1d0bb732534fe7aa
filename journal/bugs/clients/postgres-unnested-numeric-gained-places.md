# An item of `FROM unnest(array[0.25, 0.5])` was spelled `0.50`

**Found by** an independent comparison with a real PostgreSQL. 0.4.0 did so too.

**Cause.** A table function's column has no source, so its places passed for fixed.

**Fix.** Its text is refused if the items of such an array differ in their places, as in a select list.

**Test.** Lines of `tests/postgres/meanings.sql`.
