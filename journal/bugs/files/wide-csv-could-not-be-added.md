# A CSV file of 1,000 columns could not be added

**Found by:** An independent test of clients and SQL.

**How it showed:** After two minutes, the add failed with "no reply to Inspect in 62 s".

**Cause:** One query tried every spelling of every column, and another made all the summaries. DuckDB takes a time to plan
them that grows with the square of the columns. `refuse_far_times` also listed the summaries' names again for each column.

**Fix:** Spellings are tried for 32 columns at a time, and summaries are made for 200. The names are listed once.
A file of more than 200 columns is read once for each 200, and one more time for each 32 columns whose first rows misled.

**Test:** `tests/tables/test_wide.py`.
