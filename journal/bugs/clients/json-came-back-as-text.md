# A `json` column came back as text

**Found by** an independent test of an analyst's week.

**How it showed.** SQLAlchemy gave a string, and stored it encoded twice.

**Cause.** The catalog went by the SQL type, and the rows by Arrow's.

**Fix.** Rows go by the note that their field has of its SQL type.

**Test.** `test_json_is_sent_as_json` in `tests/writes/test_casts.py`.
