# A hot key named a column within a hidden view

**Found by:** A reading of the code that reads messages.

**How it showed:** Only in a test of the handler. A job's message that began with a hot key, as in "the key t.tier =
gold has 3 GB of rows", was shown to a reader who may not know the view's text.

**Cause:** The message was cut at " Error: ", and all before that was kept. One with no such mark was kept whole.

**Fix:** Of a running or failed job's message, such a reader gets only DuckDB's class of error, if the message begins
with one. `awaits` still says what the job waits for. To withhold the class too broke a test of what the reader is told,
so this still reads words. The SQLSTATE is still chosen by a message's first phrase, which a hot key's value can supply:
that is an expected failure in the same file.

**Cost:** That reader sees no text of a job's progress.

**Test:** `test_a_hot_key_within_a_hidden_view_is_not_named`, in `tests/e2e/test_words_of_failures.py`.
