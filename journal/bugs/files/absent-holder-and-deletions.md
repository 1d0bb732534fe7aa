# Deletions went wrong while a holder was absent or emptied

Found by an independent test of the pool under stress, and a reproduction of the known issues on real processes.

**How it showed.** A file that was deleted just after a crash hung every job. A returning worker's file was left out
until some later restart. `remove=` was ignored after a disk was replaced, and a pinned table stayed stale after a
repair.

**Cause.** An absent original was struck off only if there were replicas, and its worker's listing was still taken as
known. `remove=` went by the version before the survey. A pinned table never struck off a lost copy.

**Fix.** A deletion always strikes absent originals off, and voids their listings. `remove=` goes by what the survey
sees. A pinned table strikes off lost copies and keeps its files.

**Cost.** None known.

**Test.** `tests/repair/test_last_copies.py`, `test_a_file_that_is_deleted_while_*` and
`test_a_pinned_table_stays_fresh_*`.
