# Limits crossed their estimates, and so claimed no error

- **Found by.** The differential test of shards, once it asked at a confidence of 1 - 10⁻⁹ and held every early snapshot to DuckDB's
  answer. Two of its first 400 queries missed. The calibration suites had not shown these, as they count misses against a rate of 5%.
- **How it showed.** A mean's upper bound was equal to its estimate. An answer widens each bound to take in the value shown, so a limit on
  the wrong side of the value came out as no error on that side. There were three causes.

| Cause | When | Fix |
| --- | --- | --- |
| The range of an argument was that of the light keys. A mean was cut to it, and a sum to its sign. | Slices, where bots or null ids take a mean past every other key's value. One such bound missed in 11 runs of 12 at 95%. | The range takes in the means of the heavy keys' totals. |
| Wilson and Hilferty's cube falls, and turns negative, once a variance is many times the total's square. Rows cannot give such a variance, but Student's factor on a few batches can. | Small waves, at a high confidence or with few batches. | The cube stops at its peak, and the normal limit takes over. |
| A mean's error was divided by its count's lower limit, which slack can take below zero. Both sides then crossed. | A group that most digests had left out. This one came from reading the code. | Such a count leaves the linear limits open. |

A later run found a fourth way to claim no error. With two or three batches, as through cells, a small group's totals often tie. Its variance was then zero, and its lower
bound equal to its value. Only a count that met no other term had a floor under its variance. Now every total has one: what it would be if all rows added alike.
Ratios still use the raw variances, as a floor under one term alone would widen every mean, and their limits allow for an unseen key anyway.

- **Cost.** Only bounds that were too narrow have changed. Where heavy keys lie outside the light ones' range, a mean's allowance for one unseen key is a little wider.
- **Test.** `tests/estimate/test_crossed_limits.py`, and every estimate of `tests.differential.sharded`.
