# `unnest` of an array of arrays gave arrays

**Found by** an independent test of the Postgres port.

**How it showed.** It counted 2 rows for 4.

**Cause.** To Postgres that is one array of two dimensions.

**Fix.** What `ARRAY[...]` builds is flattened first. A stored list of lists is no array of Postgres, and is left.

**Test.** `tests/postgres/test_meaning.py`.
