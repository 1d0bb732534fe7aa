# One malformed Parquet file failed jobs on healthy tables

**Found by** an independent test of the readers, on DuckDB's collection of bad files.

**How it showed.** After such a file was refused, 22 good ones in a row failed with "database has been invalidated".

**Cause.** DuckDB refuses all queries once one has met a bug of its own. An executor was replaced only if its call's error began
with those words. A reader puts the file's name first, and an inspection returns the error as a finding.

**Fix.** After any error the engine asks DuckDB for a constant, and connects anew if that is refused as fatal. So the
other files of the same call are read too.

**Cost.** One trivial query for each error. Not timed.

**Test.** `tests/executors/test_broken_engine.py`.
