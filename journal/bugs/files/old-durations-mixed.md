# Durations of two units stayed mixed in a table that an earlier release added

**Found by:** An independent test of file readers.

**How it showed:** 5 ns and 5 µs summed to 10. A new file in another unit also joined such a table.

**Cause:** A duration is read as a `BIGINT`, and 0.2.0 did not note its unit.

**Fix:** Before its first job, such a table's Parquet files with a `BIGINT` are asked for their units. They keep their
ids and samples. A table that mixes units is refused, as a new one is, and answers again by itself once its files agree.
That costs about what adding the table did, once. Lakes are left alone, as their logs give the types.

Marking those files as outdated was tried first. It would have refused nearly every pinned Parquet table that has lost
a file. Instead, a file that cannot be read holds up nothing, since no job can count it. An absent worker holds up
jobs only if its columns are not known to be plain numbers in other files.

**Test:** `tests/tables/test_durations.py`.
