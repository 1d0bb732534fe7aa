# A stray apostrophe turned the audit log's masking inside out

**Found by** an independent test of the operator's tools.

**How it showed.** `name = 'O'Brien' AND email = 'ann@example.org'` was recorded as `name = ?Brien?ann@example.org?`,
and outlasted a purge.

**Cause.** The masking trusted the quotes of a text that had never parsed.

**Fix.** A query with no job keeps its words only if DuckDB parses it. That runs in an executor, as the text may be
costly. Otherwise its record has `?`, and still lists its tables. Earlier records have lost their quotes, so a purge
blanks those with no job in which a word touches a `?` or an `@`, or that have curly quotes or backticks.

**Cost.** One call to a planner for each refused query. With no planner for 10 s, the text is not recorded. A sound
refused text such as `date'2026-01-01'` is blanked too. An earlier record of a value that had no quotes at all stays as
it is.

**Tests.** `tests/purge/test_named_by_values.py` and `test_marked.py`.
