# A value in a job's message chose its SQLSTATE

**Found by:** A review of every decision that reads a message.

**How it showed:** A window failed on a hot key whose value was `no table`, and Postgres clients got `42P01`. So did a
`strptime` of that text. A job that ran out of memory, or could not read a file, gave `42000`.

**Cause:** A failed job kept only its message, and the gateway searched that for phrases. To withhold the message of a
hidden view, the coordinator also searched it for DuckDB's class.

**Fix:** `model/causes.py` sorts an error where it is met. The cause travels in `Failed`, `Conclude` and `Progress`, and the
gateway maps it to a SQLSTATE. DuckDB's own errors are still sorted by their words, once, as it gives nothing else. The
values that an `Invalid Input Error` quotes are left out of that.

**Cost:** `Progress` has one more field. A hidden view's failure now names DuckDB's class only for a conversion or a value
out of range, and not at all if an earlier release recorded it.

**Test:** `tests/e2e/test_words_of_failures.py`.
