# A task that was done again repeated some groups and lost others

- **Found by.** A search for the mistake of [listed rows](../jobs/lost-worker-repeats-listed-rows.md) elsewhere. For 38 queries,
  it put each stage together from the parts of two different scans.
- **How it showed.** An outer `GROUP BY zero::TEXT` over 997 groups, whose key held both 0.0 and -0.0, gave 1,010 rows. So
  did one over `min(zero)`, and intervals of a month and of 30 days did alike. It showed on a real pool too. Sorts, limits,
  joins and windows were right.
- **Cause.** A merge keeps whichever of two equal values it meets first. A task whose run was lost was done again, and
  might keep the other. The next stage put that group in another partition, and its finished parts were kept.
- **Fix.** If a plan's state has floats or intervals as keys, values or extremes, the stages after a repeated task begin
  again. That costs their finished parts. Likewise a job's next owner no longer resumes a stage, or keeps its rows, if an
  earlier stage's result that it joins to has come out otherwise. That was found by reading, and not shown on a pool.
- **Test.** `tests/e2e/test_rescans.py`, which also asserts that a reduce has failed, `tests/stages/test_resuming.py`, and
  `test_a_stage_begins_again_if_its_input_may_have_come_out_otherwise`.
