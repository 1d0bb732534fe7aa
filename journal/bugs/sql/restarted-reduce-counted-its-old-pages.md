# A reduce that began again had its old pages counted against `result_mb`

- **Found by.** A reading of the fix for [listed rows](../jobs/lost-worker-repeats-listed-rows.md).
- **How it showed.** Only in a test: an answer under the limit failed as larger than it.
- **Cause.** A coordinator adds up the largest attempt at each part, and knows a part by its first partition. A reduce that
  begins again on fewer workers is cut into other parts, which were added to the old ones.
- **Fix.** A task says how often its job has begun stages again, and pages are added up apart for each time.
- **Test.** `test_pages_from_before_a_restart_do_not_count_against_the_limit`.
