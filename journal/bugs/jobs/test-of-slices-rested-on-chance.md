# A test of slices did not always reach one

**Found by** a full run of the tests.

**How it showed.** The answer was right, but no slice had run, as the shards lacked `user_id`. That happened with 3 of 39 seeds.

**Cause.** The test's data lay on the line between an id that repeats and one that does not. Its users had 1.5 rows each, and a
key needs 1.15. The table has a fifth of the rows that shards need by default, so the choice is made from 3,900 sampled rows, in
which about seven users are met twice. With seeds 38, 97 and 102 only two were, and the estimate was 1.10 or 1.11. With seeds 1, 2
and 3 it was 1.84, 1.21 and 1.97. Leaving out such an id costs time, and changes no answer.

**Fix.** Pinning the table's seed was tried first, and its review refused that. Now each user has five rows, so about 38 are met twice,
and the seed is drawn again. The assertions are the same. It passed with 18 seeds of 18, those three included, and it still fails
if a refused slice fails its job.

**Test.** `tests/e2e/test_failing_slices.py`.
