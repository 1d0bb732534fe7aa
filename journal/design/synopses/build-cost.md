# Why samples cost fifty scans

## The problem

On 100 machines and 2,000 chunks a scan took 3 s, samples alone 159 s, and all synopses 448 s. The aims were 30 and 120 s.

## The roofline

That pool has 40 cores' worth of CPU and reads 7 GB/s. The table has 4.4 billion rows in about 196 GB. A scan reads one or
two narrow columns of 17. A sample needs every column, and a summary needs every value. **So one reading takes 28 s for its
bytes alone, which is ten scans.** 30 s also allows only 270 ns of CPU a row, and 120 s allows 1,090.

In a profile of 0.3.0, decoding took 135 ns a row, summaries 86, checking the files' statistics 37, sieving 100, and
drawing and packing 65. Rollups and excerpts, which shared that reading, took about as much again. None is most of it.
By CPU, samples should have taken about 100 s on that pool. I put the rest down to the steps at which all workers wait for
the slowest, where a cheap worker needs 10 s for one chunk. There were about 25 such steps. That part was not measured.

## What changed

- A long first build reads for summaries and samples alone. Views follow from a reading of their own columns.
- Views and shards are built side by side, so that each fills the other's waits.
- A first wave lasts 20 s in place of 10, so that pool no longer draws provisional samples.
- The pilot is taken from chunks that fast workers hold.
- The sieve hashes in a compiled loop, and staged files use a quicker CRC.

`benchmarks/storage/build.py --workers 10 --throttle` ran on 64 chunks of the ad log, which were 16 files linked four times. There
was one run of each, on a machine with a load of 75 to 85, so trust the CPU and not the seconds.

| Version | Samples: seconds, and ns a row | Rollups: seconds | Everything: seconds, and ns a row | Charged bytes a row | On disk |
| --- | --- | --- | --- | --- | --- |
| 0.3.0, with blocks | 27.8, 898 | 21.4 | 46.7, 1,444 | 89 | 47% |
| With shards | 20.1, 431 | 46.4 | 78.9, 2,067 | 123 | 93% |

**Samples cost half of what they did, and everything costs 1.4 times as much. Both aims are missed.** Rollups come later.
The loop and the CRC were not measured apart from each other: together they are within the noise, at 469 against 431 to
483 ns. Nearly all of the samples' gain is from leaving the views until later.

Shards take about 900 ns a row. In a sampled profile, dealing took 180, unpacking 100, coding and sorting 410, and the
bounds for early answers 110. Moving the bytes took the rest. Blocks took about 400.

## What failed

| Tried | Result |
| --- | --- |
| Leaving views until later in a table without rollups | Samples took 392 ns a row in place of 520, but everything took 659 in place of 534, and 71% more bytes. Such a table keeps its one reading. |
| Keeping freed memory in the executors, to spare page faults | 2,086 ns a row against 2,163, which is noise. |
| Dealing shards in the samples' reading | Not built. The key, the heavy keys and the columns are chosen from the samples, and those would come later. |

## What is left

Views could be derived in the reading that deals shards, which would save about 130 ns and 34 bytes a row. The rollups that
are guessed before any job has run cost about 550 ns a row, and traffic often replaces them. Without both, a build would
take about 1,400. Samples in 30 s would need summaries from part of the rows, and those could not prune.

## On 100 machines

One run had 3.0 billion rows in 130 GB. Samples were stored 46 s after the table was added: 4 s for the pilot, 20 to read,
7 to draw and 12 to pack. That reading is at its roofline of 19 s. Everything took 258 s more, of which about 70 were a
second choice of rollups. Each of four spans took 4 s to deal, 22 to write and 6 to 10 to copy, where its CPU needs about 16.

So spans after the first now go three at a time, and a fast holder is given less of the writing, as it fetches no faster
than a cheap one. Neither change has been measured on such a pool. On 10 local workers, three at a time stored shards 23 s
after the samples in place of 29. The whole build was no shorter there, and staged 117% of the table's bytes in place of 52%.
