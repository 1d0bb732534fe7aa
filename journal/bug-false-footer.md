# A false footer was believed, even after its rows had been read

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** A count above a false maximum was 0, and a column that was called all null summed to 0.

**Cause:** A footer was held only to itself.

**Fix:** A file of up to 8 MiB is decoded when it is added, and held to its footer. A larger one, or an
object, is held to its samples' summaries before the next job, and becomes a new chunk if they differ. Adding
200 files of 50,000 rows took 0.74 s for 0.44 s (2 workers, an idle AMD EPYC, medians of 3). What is left is
open: only reading every value disproves a footer, and a table can be queried before that. A large file's
footer that is false within its whole range, for one row group, also stays.

**Test:** `test_a_small_files_range_is_held_to_its_rows`,
`test_a_large_files_range_is_dropped_once_its_samples_disprove_it`, in `tests/tables/test_proving.py`. Still
failing: `test_a_large_files_false_range_is_not_believed_before_it_has_samples`.
