# Tests of vanished disks raced, and one of Ctrl-C needed the foreground

**Found by** an independent study of tests that fail now and then, which paused tests and their clusters at random lines.

**How it showed.** A test waited in vain for a table to say that its folder is empty. The test of Ctrl-C in a piped shell
failed whenever a script had started the suite in the background.

**Cause.** A disk was taken away by a rename and then a `mkdir`. A worker that looked in between found the folder missing,
and rightly took its files for deleted. The shell inherited an ignored SIGINT.

**Fix.** `tests/tables/disks.py` pauses the workers for those two steps. The shell starts with SIGINT's default action.

**Test.** Those in `tests/tables/test_following.py`, `tests/tables/test_freshness.py`, `tests/purge/test_returning.py`
and `tests/cli/test_reading.py`.

The test of a restored copy paused a worker for 4 of the 6 s after which its unwatched table is stale, so a second's delay
failed it. It now waits for the next check, and meanwhile allows only that reason for staleness.

The test of a last line that must lie still waited for a second chunk. A file that was created 0.1 s before its first write
is one while it is empty, so the test now waits for the row.
