# Some values were changed to fit their types

**Found by:** An independent test of the readers and clients.

**How it showed:** JSON numbers of 17 digits were rounded, so 1,000 times counted as 420. A stated list's bad item was
null. Some stated times were rounded into the next day. An upload in `datetime64[900s]` fell in 1970.

**Cause:** JSON went by the number of digits alone. The rest were left to DuckDB's casts and Arrow's conversion.

**Fix:** A JSON file is refused if over 5% of its long fractions are not the nearest print of a DOUBLE. A few are
allowed, since some programs print a last digit that is not the nearest. Lists are cast strictly, times are truncated,
and NumPy's multiplier is applied.

**Cost:** Inspecting a JSON file makes one more pass over its text.

**Test:** `tests/tables/test_named_doubts.py`.
