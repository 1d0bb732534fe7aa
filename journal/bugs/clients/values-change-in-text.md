# Values changed on their way out as text

**Found by:** An independent test of the clients.

**How it showed:** A NaN or an infinity in a list became null. 1900 in Kolkata was 10 s late. `24:00` was midnight, year
40000 was no date, and 14 months were 420 days. A nested infinite date, or the zone `PST`, gave an error inside a 200.

**Cause:** Only top-level values were spelt with care, and Arrow's own text drops an offset's seconds.

**Fix:** `model/spelling.py` spells values at any depth, for JSON, CSV and Postgres. It goes value by value only for
columns with zoned times before 1974, or far years.

**Test:** `tests/client/test_values.py`, which has DuckDB read each value back.
