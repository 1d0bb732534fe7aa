# Uneven logs for the differential tests

**The problem.** 0.6.0 passed 30,500 random queries and still counted a day with no values as all its rows. Two kinds of table were
tested. The messy ones have columns that are null in a whole file, but are a few hundred rows, so they never get shards by key or a
sharded rollup. The logs that force those synopses drew every value at random in each row. So each span, shard and group looked like
every other, and no code that leaves out what is the same in a whole part ever ran on a count.

**What was tried.** `tests/differential/uneven.py` fills parts of each column with one value: null, zero, false, empty, an infinity or
NaN. A part is a file, a day, a group, or all files before or after some point. One file may be empty. All runs are against 0.6.0, with
120 queries a round and the sharded rollup forced.

| Parts and queries | Rounds | Rounds that showed the bug | Wrong answers |
| --- | --- | --- | --- |
| Runs of up to five old files or of the newest few; windows as before | 4 | 1 | 2 |
| Also all but the newest file; a quarter of windows on the last hours; a build after the new file | 6 | 1 | 1 |

The first guess was that any null day would do. It does not: a wrong answer needs every span that a job reads to be null in a measure
that the rollup has, and a table of eight files has only two spans. The second row's changes were meant to raise the rate, and did not
measurably. They stay, as they reach a span of new files, which the first never did.

**The choice.** Random rounds find this kind about once in 400 queries, which suits long runs but not a short test. So there are three
layers: the fold's own test leaves out every implied column of a state in turn, the rollups' test has a span for each kind of value,
and one seeded uneven round that fails on 0.6.0 runs with the other tests. Long runs of `forced` and `sharded` are uneven by default.
The even rounds stay as they were, since the estimators' shortcuts are used less often when whole parts are infinite.
