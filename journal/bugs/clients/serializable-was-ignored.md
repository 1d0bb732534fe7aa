# `SERIALIZABLE` was accepted and ignored

**Found by** an independent test of writes.

**How it showed.** Two loaders both inserted a missing day, and a move of rows deleted one that it had not copied.

**Cause.** The level was parsed and dropped.

**Fix.** Both strict levels are checked by versions: see `journal/design/clients/isolation-by-versions.md`. Settings and modes that could change a result, and cannot be honoured, are refused.

**Test.** `test_of_two_loaders_of_one_day_the_later_fails` in `tests/writes/test_isolation.py`.
