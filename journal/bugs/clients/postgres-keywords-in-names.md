# The Postgres gateway took users' names for its keywords

**Found by:** An independent test of Postgres clients.

**How it showed:** `avg("offset")::integer` lost its cast. `count(*) AS pg_class` said that the table did not exist.
With no table, `'{0}'` was a list and `COLLATE` was dropped.

**Cause:** Tokens were matched by name, whatever their quotes or place.

**Fix:** A cast is dropped only from a number after `LIMIT` or `OFFSET`. A catalog's name counts only in the place of a
table, and the catalog's respellings apply only to its queries.

**Test:** `test_a_users_names_and_texts_are_left_alone` and the test after it, in `tests/postgres/test_values.py`.
