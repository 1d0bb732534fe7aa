# The refusal of a long line advised an option that Foresum lacks

Found by a second trial of faults that 0.6.0 had mended.

**How it showed.** The message held the line, and DuckDB's `max_line_size`.

**Cause.** Python's reader limits each field and DuckDB's the line, so two long fields passed the first.

**Fix.** DuckDB's message is replaced.

**Test.** `tests/tables/test_stated_text.py`.
