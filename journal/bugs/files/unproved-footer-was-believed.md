# A heavy add's footers were believed until they had been proved

**Found by:** A reading of the code against the promises. It is what false-footer.md left.

**How it showed:** Just after an add of over 64 MiB (16 MiB in S3), an exact count above a false maximum was 0.

**Cause:** Such an add reads only footers, and jobs pruned files and row groups by them.

**Fix:** A chunk notes that its statistics are unproved. A job's planner takes such a chunk as one whose footer is false,
unless the job's synopsis has read it and found no fault. With no samples, the background read clears the note. The view
is a function of the version and the synopsis, so `verify` derives the same one, and no chunk or build is disturbed.

**Rejected:** Proving at the add makes a large table wait for a whole read, and its later files hold up every job.
Storing the doubt in the shapes would change the layout as proofs arrive, which starts builds again.

**Cost:** Until a file of a heavy add is sampled, only its folders prune it, and its ranges bound no sum. On a fresh table of
24 files and 36 million rows, a range within one file took 0.50 s for 0.10 s, and three whole scans 1.19 s for 0.97 s
(single runs, on a busy machine). After `wait()` nothing differs. `Chunk` has a new field.

No proof compared the statistics of a struct's fields, by which DuckDB prunes too. A proof at the add, or with no samples,
now does, at the cost of decoding them (`test_the_range_of_a_structs_field_is_held_to_its_rows`).

**Left open:** A build does not, so a heavy add's fields are believed once it is sampled. An expected failure shows that.
Files that an earlier release added have no note.

**Test:** `test_no_answer_rests_on_a_footer_that_has_yet_to_be_proved`, in `tests/tables/test_unread.py`, and
`test_only_what_an_unproved_footer_claims_is_set_aside`, in `tests/tables/test_proving.py`.
