# The word `show` in a string dropped a made table's grants

**Found by** an independent test of grants.

**How it showed.** A replace that read an `ENUM` with categories from a hidden column lost its grants.

**Cause.** Words that may spell out a type were sought in the whole text of the query.

**Fix.** Strings are left out. A column of such a name still counts, which errs on the closed side.

**Test.** `test_a_table_that_is_made_keeps_its_grants_and_only_its_own_categories` in `tests/access/test_hidden_categories.py`.
