# A table of another name lacked the files that only replicas kept

**Found by:** An independent test of the core, on real processes.

**How it showed:** A disk was replaced, and the pool repaired `events`. A table that was then added on the same source
had 4 of the 6 files, and was fresh.

**Cause:** Replicas belong to a name, and an add searched only its own.

**Fix:** An add has the workers copy, under its own name, each other name's replica of a file that its source covers and
no live worker has (`coordinator/catalog/sources/borrowing.py`). It then takes those back as it would after a drop. Files
that were deleted, removed, rewritten or purged under the other name are not copied. The repair asks the workers for their
replicas again whenever it meets a new table, or it would take the copies for lost.

**Option that lost:** One replica for both tables. Each rule by which a replica goes would have had to ask both.

**Cost:** Those files are stored twice, and the add waits for the copies. To delete one, `remove` it from each table.

**Test:** `tests/repair/test_other_tables.py`.
