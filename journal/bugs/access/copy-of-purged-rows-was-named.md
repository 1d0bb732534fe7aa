# A table made after a purge kept it from being clean

**Found by** reading the code, while origins were given ids.

**How it showed.** After a `DELETE` and a clean purge, a copy of the table was named as having its old rows.

**Cause.** A `DELETE` reads its own table, which so became one of its own origins, at the rank from before the purge. Copies
inherited that.

**Fix.** A purge raises those origins of its table that stand for the table itself.

**Test.** `tests/access/test_identity.py`.
