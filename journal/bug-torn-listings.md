# Files that moved during a listing were counted twice, or not at all

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** While objects moved in S3, half of the exact, fresh answers were wrong. Local folders
showed it too.

**Cause:** A listing is not one instant. Only losses were confirmed, by a second listing that was as torn as
the first.

**Fix:** A worker tells of a listing only once the next shows it sound: no arrival followed by a loss, and no
loss by an arrival. Demanding two equal listings was rejected, as a growing table never gives them. With no
sound listing the table keeps its version, and after 30 s takes the files as stale, so that jobs go on. Costs:
a change takes two listings. While 400 objects moved, 179 of 238 answers were stale, and while 600 local files
did, 11 of 12, on a busy machine; none was wrong.

What is left cannot be closed without a snapshot, which neither S3 nor a file system gives. A file that dodges
two listings in a row, by moving again each time, looks deleted. Two files that arrive during one listing may
be taken in the other order. Workers' disks are listed one by one.

**Test:** `test_files_that_move_once_are_each_listed_once`, `test_a_file_that_moves_during_a_listing`, in
`tests/tables/test_confirming.py`.

Still failing: `test_a_file_that_dodges_two_listings_is_not_taken_for_deleted`, in the same file.
