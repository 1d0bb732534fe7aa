# A test of slices did not always reach one

**Found by** a full run of the tests.

**How it showed.** The answer was right, but no slice had run, as the shards lacked `user_id`.

**Cause.** The table had no seed, and what is sharded turns on its sample. Seeds 38, 97 and 102 gave the same result, of 39 that were tried.

**Fix.** The test gives its table a seed, with which 13 of 13 runs reached the refused slice. Its assertions are the same.

**Test.** `tests/e2e/test_failing_slices.py`.
