# A view changed its meaning for a reader with more columns than its maker had

**Found by** an independent test of access.

**How it showed.** `v(region, spent) AS FROM b` was made without `salary`. With that column, `sum(spent)` was an exact
300 for 15.

**Cause.** A view was checked only against the columns that are hidden from its reader.

**Fix.** It is also checked against those that were hidden from its maker, and refused if it depends on them.

**Test.** `test_a_view_that_was_made_without_a_column_does_not_change_its_meaning_with_it` in
`tests/access/test_hidden_in_views.py`.
