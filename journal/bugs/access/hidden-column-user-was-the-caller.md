# A hidden column `user` was the caller over Postgres

**Found by** an independent test of grants over Postgres.

**How it showed.** With that column withheld, `sum(n) WHERE user = 'al'` gave al the sum of every row. 0.2.0 refused it.

**Cause.** The word is the caller where no column has it, and only the granted columns were looked at.

**Fix.** On a table that the caller has only in part, `user` is refused whatever is hidden, so the refusal tells of no column.
`current_user` works.

**Test.** `test_user_is_not_the_caller_where_it_may_be_a_hidden_column` in `tests/postgres/test_users.py`.
