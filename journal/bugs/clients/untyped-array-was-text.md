# A Postgres array of no stated type was text, or a list of texts

**Found by:** An independent test of the clients.

**How it showed:** With a list from psycopg, `contains(%s, country)` searched for a substring, and `len(%s)` counted characters.
`id = ANY($1)` failed for `{1,2}`.

**Cause:** Only some places were known to take an array, and its items were always texts.

**Fix:** Text in braces is tried as text, as a list of texts, and as a list of what its items spell. A string and a list
are the same bytes, so where DuckDB takes either and Postgres neither, it is refused.

**Test:** `test_an_array_of_no_stated_type_is_what_its_place_calls_for` and `test_what_may_be_a_list_or_a_text_is_refused`,
in `tests/postgres/test_values.py`.
