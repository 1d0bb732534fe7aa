# What it costs to move a row

`python -m benchmarks.queries.exchange roofline` gives these, in nanoseconds for a row of 20 bytes, on one
core of a machine with a load of about 40.

| One copy | One checksum | One write to the page cache | Writing 16 partitions | Writing 256 | Reading |
| --- | --- | --- | --- | --- | --- |
| 2.2 | 2.1 | 7.5 | 43 | 69 | 9 |

A writer must at least copy, check and write each row, which is 12 ns. So it is 3.6 to 5.8 times
its floor. In a profile of three joins, DuckDB took about 60% of the tasks' time, and scattering rows
about 15%. The workers' own processes took another 7 ns or so for each byte exchanged, in copies
and sockets. That is more than the writer's whole cost, and is the place to look next.

## Tried

The figure is the workers' CPU for a join that moves 770 MB, as the mean of two runs. Runs differ
by up to 1 s.

| Change | Before, s | After, s | Kept |
| --- | --- | --- | --- |
| zlib-ng's CRC-32, which is ten times as fast on cached bytes | 21.4 | 18.6 | Yes |
| A frame's length is not joined to its rows | 18.6 | 17.5 | Yes |
| A buffer of 8 MB in place of 32 | 17.5 | 17.6 | No |
| malloc keeps what the worker's own process frees | 17.6 | 16.7 | No: within the noise |

- Columns with nulls now go through the compiled loops, and not Arrow's `take`. Text ids fell from
  60–80 ns a row to 25, and integers from 19 to 13.
- Copying texts eight bytes at a time gained nothing that could be told from noise.
- Narrowing integers, as large state does, was not tried. It would save a network's bytes, but a
  frame has only a few thousand rows over which to spread its calls.
- A `LEFT JOIN` to a rare side that is too large to broadcast still moves every row of the large
  side, and takes about five times DuckDB's CPU. The rows that fail a Bloom filter could be joined to
  nothing where they lie. That needs a second output from each task, and was not built.

## Memory

One worker with a limit of 512 MB, each run once, before the changes above:

| Query | 16 million rows, CPU | 160 million rows (5.1 GB moved), CPU | Peak |
| --- | --- | --- | --- |
| Join | 8.2 s | 93.4 s | 595 MB |
| Sessions | 10.6 s | 109.2 s | 573 MB |

The limit is on one task. The peak adds up all the worker's processes, and counts the pages that
they share once for each.

## Ten times the rows took 13.3 times the CPU

The guess was that 256 partitions cost more to write than 16. The stages' own sizes showed another cause. The benchmark's columns are delta coded, so 160 million rows take under 5 MB, and partitions
were counted from stored bytes. The join got 10 partitions of 640 MB, and relays moved every row again to cut them finer. At 16 million rows, its 7 partitions were just small enough.

A scan's rows, times their width, now set a floor on the partitions. The larger join gets 192, and moves its rows once. On one worker of 512 MB and a busy machine:

| Workers' CPU, s | 16 million rows | 160 million |
| --- | --- | --- |
| Before | 4.4 to 5.4, in five runs | 69 and 72 |
| After | 5.2 to 6.0, in three | 55 |

The floor does not add scan tasks, since their number also decides what is broadcast. Such a table is still scanned by few.
