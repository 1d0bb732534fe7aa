# Kafka Connect's keys counted as rows

**Found by:** Reading files in the layouts of real writers.

**How it showed:** With `store.kafka.keys`, 3 events counted as 6.

**Cause:** The sink writes `X.keys.parquet` beside `X.parquet`, and any file of the table's format was a chunk.

**Fix:** A listing leaves out names of the sink's own form, with a partition and an offset. It does not ask for the file beside it,
which may land later. Under other names, a survey refuses such a pair if their columns differ. It also refuses any file that shares
no column with the others, until the type of one of its columns is stated.

**Rejected:** To leave out every `*.keys.*`. `api.keys.csv` may be a table's only data, and a skipped file is a silent wrong answer.

**Test:** `tests/tables/test_writers.py`.
