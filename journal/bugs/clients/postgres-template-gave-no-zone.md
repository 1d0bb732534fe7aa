# `to_timestamp` with a template gave a time with no zone

**Found by** reading the manual, which listed it as a difference.

**How it showed.** Its epoch was hours off outside UTC, and `AT TIME ZONE` moved it the wrong way. A template with no
year gave 1900, and not 1 BC.

**Cause.** It was respelled as a bare `strptime`.

**Fix.** It is cast to `timestamptz`, and 1900 years are taken off if it has no year. A time filter such as Superset's
has the same early answers as before. Clients now get a time with a zone, as they do from Postgres. DuckDB cannot
cast that to `time`, so such a cast now passes through the local time.

**Test.** `tests/postgres/test_meaning.py`.
