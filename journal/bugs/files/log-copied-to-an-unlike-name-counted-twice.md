# A log that was copied to an unlike name was counted twice

**Found by** a review of the fixes for rotated logs.

**How it showed.** `app.jsonl` had never been seen to grow. It was compressed to `monday.jsonl.gz`, or gained a line and was copied,
and its new file stayed unreadable. The stale version had both its old chunk and the copy.

**Cause.** A copy with other bytes than the chunk was guessed from its name, which also [took damage for a
rotation](damaged-file-was-taken-for-a-rotated-log.md).

**Fix.** Nothing is guessed. If a version would keep the chunk of a file that has been begun anew, the workers look whether one of
its new files begins with that chunk, by its size and fingerprint. An archive's start is decompressed for that. A new file that
does begin so is taken for the copy, whatever it was meant to be. Objects in S3 are not appended to, and are not searched.

**Cost.** One more call, and a hash of each new file's start, only while such a file is unreadable.

**Test.** `test_old_rows_count_once_under_an_unlike_name` and `test_a_worker_finds_the_old_rows_in_an_archive`, in
`tests/tables/test_rotation.py`. In `test_a_damaged_file_keeps_its_chunk_though_another_arrives`, the other file happened to be a
grown copy of the damaged one. It now has other rows.
