# What adding a CSV file costs

Adding a large CSV file took 18 times the CPU of a scan. These are CPU seconds for 81 MB of the ad log, 600,000 rows of 17
columns, from single runs on a busy machine. A scan of all its columns took 0.6 to 1.0 s, and of two, 0.35 s.

| Step | Before | After |
| --- | --- | --- |
| Python's rows, hashed | 2.2 | None |
| DuckDB's rows, hashed in Python, and counted | 1.3 | About 1, as bytes |
| Summaries, which check each value's type | 2.3 | 2.5 |
| Summaries again, as one column had no value in the first rows | 2.0 | 0.4 |
| Choosing types | 0.6 | 0.7 |
| All | 8.4 | 4.5 |

If a file has no quote and no carriage return, DuckDB's fields, joined again, must be its very bytes. That proves as much as
Python's reader does. Any other file is still read both ways. And only the columns whose type has changed are summarised again.

The guess that patterns make the summaries slow was wrong, at least for integers. Printing each again and comparing it, before
trying the pattern, took 2.6 s against 2.5.
