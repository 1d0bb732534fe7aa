# A test of a flood rested on one schedule

**Found by:** A full run of the tests.

**How it showed:** After a chunk gained one more field, a simulated analyst waited 1.97 times as long beside a flood of 150 jobs. The limit is 1.6.

**Cause:** The simulated network times each byte, so the field made the test's one seed another schedule. The ratio varies widely between
schedules, and did so before. With seeds 1 to 12:

| Code | Least | Mean | Most | Over 1.6 |
| --- | --- | --- | --- | --- |
| b381b0fb and 739b2e4e | 1.14 and 1.28 | 1.43 and 1.46 | 1.92 and 1.66 | 2 and 2 |
| With the field | 1.27 | 1.50 | 1.97 | 3 |

The means' standard error is about 0.05. So the test passed by its seed, and any change of a message had one chance in five of failing it.

**Fix:** The product is unchanged, as only speed work would narrow the spread. The same limit now holds for the mean of those 12
schedules, which is surer to fail on a real slowing than one schedule was. That it holds in each of them is an expected failure.

**Test:** `test_a_flood_hardly_delays_another_analyst` and the next, in `tests/planner/test_crowds.py`.

Later fields made all 12 schedules pass by luck, which a strict expected failure reports as a failure. It now goes on through 40 schedules,
until one exceeds the limit.
