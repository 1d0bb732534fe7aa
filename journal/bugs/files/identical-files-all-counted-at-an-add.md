# Identical files all counted at an add

Found by a trial of the known issues on real processes.

**How it showed.** A file in mid-move counted twice, and three downloads of one export three times.

**Cause.** An add guessed from their names and number that they were batches that repeat.

**Fix.** The guess is gone, so an add and a refresh have one rule. Tests that repeat a file state `accept_duplicates`.

**Test.** `tests/tables/test_duplicates.py`.
