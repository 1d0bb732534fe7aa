# What the fixes after 0.4.0 cost

`python -m benchmarks.latency.fixed_cost FOLDER --jobs 100 --crowd 300`, on an idle machine of 32 cores, with b381b0fb and 1acadeb4 in turn. Each cell has three runs, in ms.

| | b381b0fb | 1acadeb4 |
| --- | --- | --- |
| Alone, median to ready | 36, 45, 41 | 43, 39, 40 |
| Crowd, median submit | 450, 510, 463 | 563, 568, 522 |
| Crowd, median to ready | 794, 895, 851 | 924, 924, 935 |
| Crowd, p95 to ready | 1,158, 1,207, 1,155 | 1,206, 1,236, 1,308 |
| Crowd, planners' CPU for a job | 21.8, 23.2, 22.5 | 24.2, 25.2, 25.1 |

A lone job shows no change. A crowd is ready about 9% later. The likely causes are the further parse and the checks of each plan. They were not timed apart.

## Later fixes

The same machine and method, with 6347fc7d. The other rows are timed from Python, on a local cluster of four workers and 25.6 million generated rows.

| | b381b0fb | 6347fc7d |
| --- | --- | --- |
| Alone, median to ready | 35, 39, 38 | 43, 38, 38 |
| Crowd, median to ready | 762, 787, 787 | 879, 829, 802 |
| Crowd, p95 to ready | 1,107, 1,085, 1,121 | 1,254, 1,111, 1,096 |
| Adding 24 files of 64 MB, from the page cache | 201, 178, 137 | 255, 246, 239 |
| Uploading 64 MB | 475, 392, 430 | 928, 943, 962 |
| A `COPY` into 365 partitions | 3,712, 3,366, 3,483 | 4,479, 4,793, 4,425 |
| A self-join | 836, 874, 1,037 | 870, 961, 885 |
| Ten rewritten Postgres queries | 739, 759, 806 | 996, 1,099, 981 |

An add now hashes every byte, so from a cold disk or S3 it takes as long as reading the table. That was not timed.

Before these, another rewritten query had gone from 108, 100 and 100 ms to 226, 187 and 182, and an add with `samples=False` from 693, 458 and 448 to 787, 737 and 725.
On a busy machine, a `COPY` of 2 million rows into 2,000 partitions took 13 to 14 s, against 5.4.

## The last of them

The same command and machine, with 684d67d0. The host had other tenants, and the cores waited 18 to 160 s for it in a run.

| | b381b0fb | 684d67d0 |
| --- | --- | --- |
| Alone, median to ready | 61, 34, 46 | 45, 43, 43 |
| Crowd, median to ready | 1,390, 1,023, 1,130 | 1,063, 1,004, 1,074 |
| Crowd, p95 to ready | 1,804, 1,349, 1,509 | 1,460, 1,425, 1,475 |
| Crowd, planners' CPU for a job | 26.3, 23.6, 24.4 | 25.7, 25.7, 27.0 |

The noise is larger than the 5 to 9% above, so this shows only that the job has not become much slower. Heavy adds now hash in the
background. Their other costs were not timed, and each fix's entry names its own.

## The release

The same command and machine, with 1d98a74b, on a quiet host.

| | b381b0fb | 1d98a74b |
| --- | --- | --- |
| Alone, median to ready | 34, 36, 33 | 38, 39, 36 |
| Alone, p95 to ready | 52, 55, 52 | 62, 63, 58 |
| Crowd, median to ready | 811, 767, 805 | 776, 812, 850 |
| Crowd, p95 to ready | 1,126, 1,151, 1,197 | 1,109, 1,162, 1,209 |
| Crowd, planners' CPU for a job | 21.5, 21.1, 21.5 | 22.9, 23.2, 24.5 |

A lone job is ready about 10% later, and a crowd about as soon.

The checksums of columns (5de53ad2) were timed against their parent, on 24 files of 64 MB and four workers:

| | Parent | 5de53ad2 |
| --- | --- | --- |
| Adding them with no samples | 420, 430, 470 | 490, 450, 430 |
| The first exact scan | 150, 130, 150 | 150, 150, 140 |
| Adding them and building their synopses | 4,890, 3,640, 3,840 | 3,820, 3,950, 4,470 |

That is within the noise. Believing no unproved footer costs more, until a new table is sampled. In single runs on a busy machine, with
48 million rows, a narrow range took 0.75 s for 0.12, and a top row 2.25 s for 0.14.
