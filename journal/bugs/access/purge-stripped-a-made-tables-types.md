# A purge stripped a made table's types

**Found by** an independent test of the operator's tools.

**How it showed.** After a purge, `total // 2` gave 3.5 for 3, a `UUID` matched nothing, and an `ENUM` compared as text.

**Cause.** The rewrite that rids an upload of unused values dropped all notes on its fields but Arrow's own.

**Fix.** The note of a stored type stays. An `ENUM`'s values are part of the type that the query wrote, so the manual
lists them with a view's SQL, as the owner's to replace.

**Test.** `test_a_made_table_keeps_its_types` in `tests/purge/test_leftovers.py`.
