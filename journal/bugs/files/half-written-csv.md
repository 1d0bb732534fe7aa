# A half-written CSV file was counted, with its last value cut

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** A sum was 124, where the file came to give 123,457.

**Cause:** A prefix of a CSV file is a CSV file.

**Fix:** A file whose last line has no end is refused while it is open for writing, which a read lease tells.
If it was only noticed, it must also lie still for 1 s, or 4 s where no lease can be had. Refusing all such
files would break the many that are finished.

A writer that died leaves one more sign: buffers and disks hold whole blocks. So a file with no last line end whose
size is a multiple of 4,096 is refused, unless the table has another file with no such end. A finished lone file with
no last line end has such a size once in 4,096 times, and is told to end its line. Ten `SIGKILL`s of each writer left:

| Writer | Whole rows | No last line end, now refused | A cut row, at another size |
| --- | --- | --- | --- |
| `awk`, which uses C's `stdio` | 0 | 10 | 0 |
| Perl | 0 | 10 | 0 |
| Python's `csv` | 10 | 0 | 0 |
| pyarrow | 9 | 1 | 0 |
| DuckDB | 8 | 0 | 2 |

**Why the rest cannot be closed:** `b,123` with no line end is what a writer of `b,123456` leaves if it dies, and also
what `"\n".join(lines)` leaves when it is done. The bytes, times and locks are the same, so any rule gives both the
same verdict, and RFC 4180 allows the second. Only the writer can tell them apart, by renaming the file when it is done.
Nor does the table's past tell. Its other files may all end their last lines, or this one may have done so before it
grew, but the same is true when someone adds a file, or a row, in an editor that writes no last line end.

**Test:** `test_a_last_line_that_is_being_written_is_not_counted`, `test_a_last_line_that_is_written_by_turns_must_lie_still`,
`test_a_last_line_that_is_cut_at_the_end_of_a_block_is_not_counted`, in `tests/tables/test_unseen.py`.

Still failing: `test_a_last_line_whose_writer_has_died_is_not_counted`, in the same file.
