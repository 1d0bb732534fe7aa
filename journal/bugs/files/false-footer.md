# A false footer was believed, even after its rows had been read

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** A count above a false maximum was 0, and a column that was called all null summed to 0.

**Cause:** A footer was held only to itself.

**Fix:** A file of up to 8 MiB is decoded when it is added, and held to its footer. Adding 200 files of 50,000 rows
took 0.74 s for 0.44 s (2 workers, an idle AMD EPYC, medians of 3). A larger one, or an object, is held to its footer
while its samples are built, row group by row group, and becomes a new chunk before the next job if they differ.
That uses the values that the build has decoded anyway: summarising a file of 68 MB took 0.31 s of CPU for 0.27 s
(medians of 7, on a busy machine). Small objects with several row groups are no longer read in bundles. A column that
is read as another type than it is stored in is checked only by the file's whole range.

Later, small objects came to be proved as they are added, and so did large files that come up to 64 MiB at a time (16 MiB
in S3). With no samples, the other objects are proved in the background, a row group at a time, which downloads them once
more. See `tests/tables/test_unread.py`.

That left the time until a heavier add's files have been sampled or read. A range is a claim about every
value, so only reading them all disproves it. There are two complete fixes, and the second was taken: see
unproved-footer-was-believed.md.

| Way | Gives up |
| --- | --- |
| Read every file when it is added. Tried: that file took 0.36 s of CPU for 0.014 s, and from S3 it is a whole download. | A table that can be queried at once |
| Believe no footer until then. Tried: a narrow range of a 238 MB file took 0.17 s of CPU for 0.008 s, and one column's sum 0.083 s for 0.049 s (medians of 5, on a busy machine). | Pruning, and bounds from footers, on a new table |

Page headers and page indexes are no second witness: they come from the same writer, and many files have neither.

**Test:** `test_a_small_files_range_is_held_to_its_rows`,
`test_a_large_files_range_is_dropped_once_its_samples_disprove_it`, `test_so_is_the_range_of_one_row_group` and
`test_a_build_disproves_only_a_false_row_group`, in `tests/tables/test_proving.py`.
