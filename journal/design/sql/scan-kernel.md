# Scans share a decode, and a kernel works on dictionary codes

## Problem

A third of drill-down traffic holds a constant or an expression that no rollup foresaw. DuckDB took
20 to 40 ns a row for it, and 600 jobs must be exact in an eighth of DuckDB's time.
[Cubes](fused-scans.md) gave only 2.3 times on such traffic, as few jobs filter on the same columns.

Figures are CPU nanoseconds a row on a 2.6 GHz EPYC, so 1 ns is about 2.6 cycles. Unless marked as
rough, they are medians of three runs on a quiet machine. Rough ones are from a busy one.

## The roofline

From `experiments/sql/kernel_roofline.py`. No scan can cost less than reading and decompressing.

| Column | Stored bytes | Read and decompress | Decode in all | pyarrow, keeping dictionaries |
| --- | --- | --- | --- | --- |
| a label, Snappy | 0.26 | 0.4 | 1.4 | 2.2 |
| an id of 800 values | 1.0 | 0.6 | 1.2 | 2.7 |
| a price, 70% null | 1.1 | 1.3 | 2.8 | 9.0 |
| a double | 10.1 | 1.7 | 3.0 | 5.7 |
| a user id | 8.8 | 7.9 | 7.8 | 15.2 |
| a time | 7.3 | 9.6 | 11.1 | 18.7 |
| a label, Zstandard | 0.18 | 2.2 | 3.1 | 5.7 |
| a text id of 6,000 values, Zstandard | 1.4 | 5.8 | 7.7 | 11.4 |
| a decimal, Zstandard | 2.3 | 6.0 | 6.6 | 49 |

Bytes are not the limit: a typical query reads 3 to 5 of them a row. Decompression is. Each loop
after it handles 4-byte codes and a table in cache, and costs (rough) 0.3 ns to gather, 0.45 to select,
0.35 to count, 0.6 to add an integer, 1.0 to hash and 2.7 to add a double exactly. Over 100 drill-downs
on the ad log, the loops come to about 2 ns a row for each job, and about 4.5 with a decode of its own.

A job among 100 costs 2.9, so it is within 1.5 times of that. A job alone costs 10.3, over twice its
roofline. The rest is Python: some 80 µs for each column of each row group, and a few milliseconds to
translate a new plan, which two chunks do not hide.

## What each part gains

From `experiments/sql/kernel_speed.py`, over 100 drill-downs. [Another entry](../../measurements/component-figures.md#the-scan-kernel) has the
result beside DuckDB and ClickHouse.

| | Ad log | Parcels |
| --- | --- | --- |
| Before, alone | 18.3 | 42.5 |
| **Kernel, alone** | 10.3 | 24.1 |
| Without using footers | 15.1 | 28.6 |
| On columns that pyarrow decodes to values | 34.4 | 82.1 |
| Cubes: 5, 20 and 100 jobs together | 15.9, 12.3, 8.6 | 33.0, 25.4, 18.1 |
| **Kernel: the same** | 6.0, 4.4, 2.9 | 13.2, 7.2, 4.6 |

Cubes lost at every size, and were removed. Files that only DuckDB can read now share its decode.

| Change | Rough gain |
| --- | --- |
| cramjam's Snappy in place of pyarrow's | A user id from 21 to 10, a time from 24 to 11. Zstandard is the same in both. |
| Four lanes for a small table | A sum into 4 groups from 1.9 to 0.7, and into sorted groups from 3.3 to 0.6. Each row had waited for the last one's store. |
| A first pass of hash lookups with no branches | Within the noise of a busy machine: a tenth or so. |
| Declining texts that hardly repeat | Unique ids had cost 770, against DuckDB's 73. |

## Exactness

Copying DuckDB's rules for types would drift from them. So the kernel asks DuckDB for each type and
constant, has it evaluate other functions on the dictionary, and declines whenever a value is in doubt.
About 2,500 random queries on random files, beyond those of the tests, differed once: in the sign of a NaN.

## Loading compiled code

| Way | To start a process | Memory |
| --- | --- | --- |
| Import numba, and compile one trivial function | 0.7 s | 130 MB |
| **Load an object file with llvmlite** | 0.06 s | 50 MB, of which 5 are private |

With numba's own cache every executor that was forked before the first compile ended would pay the
first row, and each test's cluster too. The price of the second is that loops cannot allocate or raise.

## Arithmetic on two columns with nulls

Timing the release beside this code showed `max(price_micros + latency_ms)` at twice its old CPU. To
mark the null rows, the kernel copied the values under a mask and recoded every row. Whole numbers now
keep their values, and only the codes of null rows are zeroed. On one core of a busy host a chunk went
from 28 to 16 ms for the maximum and from 31 to 11 for the sum, against DuckDB's 26. Floats still take
the old way, as a stray infinity would make the next operation decline. A profile without the
executors' `mallopt` settings read 57 ms, half of it page faults.

## What lost

- Snappy decoders of our own, with branches and without, in `experiments/sql/kernel_snappy.py`. At their best
  over rough runs they matched cramjam on times (5.6 against 6.1), and lost on ids (8.6 against 5.1).
- Batches of 520,000 rows were no quicker than those of 200,000, within the noise. With 50,000, shared
  scans of parcels took nearly twice as long.
- Halving the first guess at a scan's cost, `BYTE_SECONDS`. The ad log now costs 2.4e-10 s a byte and
  parcels 7e-10, so the old 4e-10 lies between them. With the lower guess a simulated flood delayed another
  analyst three times over.

## Where it gains nothing

- A selective filter spares a column only if no row of the batch is left. Most of a column's cost is
  decompressing its dictionary, which one row needs as much as all. So jobs filtered to one merchant cost
  as much as in DuckDB when alone (27 against 25).
- Grouping a million distinct pairs takes 138, against DuckDB's 120. Listing them takes 16 against 28,
  and that is the path of large state after a worker's first slice.
