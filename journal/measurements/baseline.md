# The baseline

The baseline is commit `ea04947`, marked "Baseline:". The main job first ran end to end a few
commits before it.

It was timed on the reference table (512 chunks, 33 GB, in the page cache) with three coordinators
and 32 workers, on an otherwise idle virtual machine of 32 AMD EPYC cores. Three runs alternated with
three of `ee86741`, some twenty minutes of work later. A run gives each query's median of three jobs
(one job, for the wide ones), and each kind's geometric mean. Every answer matched DuckDB 2.0.1's,
and in each run 234 of 243 bounds held.

Milliseconds, for each of the three runs. The baseline's first run had to wait for the host's CPUs.

| `ea04947` | Ready | Exact | DuckDB |
| --- | --- | --- | --- |
| broad | 147, 110, 107 | 799, 688, 690 | 641, 568, 565 |
| concentrated | 163, 147, 140 | 319, 296, 280 | 270, 240, 232 |
| sparse | 96, 83, 73 | 302, 276, 264 | 298, 259, 252 |
| census | when exact | 1,106, 1,179, 1,080 | 947, 926, 896 |
| `top_users` | when exact | 6,274, 4,813, 4,781 | 5,017, 2,745, 2,518 |
| `spend_by_user` | when exact | 16,893, 13,739, 12,485 | 11,661, 7,016, 6,074 |

| `ee86741` | Ready | Exact | DuckDB |
| --- | --- | --- | --- |
| broad | 80, 73, 75 | 709, 660, 665 | 590, 553, 553 |
| concentrated | 101, 100, 103 | 290, 288, 284 | 247, 232, 226 |
| sparse | 77, 60, 67 | 287, 265, 273 | 259, 256, 247 |
| census | when exact | 1,026, 1,095, 1,082 | 884, 873, 883 |
| `top_users` | when exact | 3,583, 3,434, 3,720 | 2,735, 2,571, 2,621 |
| `spend_by_user` | when exact | 11,740, 11,187, 10,722 | 6,348, 6,013, 6,429 |

Building samples took 25.6, 19.6 and 19.0 s, and then 21.2, 21.4 and 20.4 s, for 626 MB. At
`ee86741`, 200 jobs at once took 21.3, 21.0 and 21.8 s, with answers unchecked.

The wide queries were the clear miss: see `wide-memory.md`.

## Against `127539c`

The same machine type and table, again in three alternating runs. Each run was:

```sh
foresum bench --data logs --coordinators 3 --workers 32 --repeats 2
foresum bench load --data logs --coordinators 3 --workers 64 --throttle --jobs 70 --rate 4.2 --wide-share 0
```

All 612 answers matched DuckDB's. The baseline's first run again waited most for the host's CPUs
(15 s, against 1.5 to 5.5 s).

One query at a time, in milliseconds. In every run 156 of 162 bounds held.

| `ea04947` | First | Ready | Exact | DuckDB |
| --- | --- | --- | --- | --- |
| broad | 65, 64, 55 | 127, 126, 113 | 739, 724, 639 | 612, 599, 537 |
| concentrated | 56, 56, 53 | 150, 153, 136 | 291, 298, 286 | 243, 236, 229 |
| sparse | 61, 56, 52 | 94, 82, 80 | 274, 287, 270 | 243, 258, 242 |
| census | 148, 104, 100 | when exact | 1,171, 1,107, 1,060 | 1,223, 1,119, 1,217 |
| wide | 179, 157, 169 | when exact | 8,702, 7,632, 7,690 | 5,685, 4,209, 4,003 |
| `top_publishers` | | 187, 172, 166 | 1,275, 1,104, 970 | 801, 717, 649 |
| `spend_by_country` | | 210, 202, 173 | 795, 804, 722 | 581, 566, 520 |

| `127539c` | First | Ready | Exact | DuckDB |
| --- | --- | --- | --- | --- |
| broad | 60, 55, 53 | 95, 93, 83 | 742, 721, 714 | 620, 587, 580 |
| concentrated | 57, 59, 53 | 117, 117, 105 | 319, 322, 308 | 244, 249, 238 |
| sparse | 59, 51, 53 | 77, 73, 69 | 308, 294, 294 | 273, 262, 259 |
| census | 111, 119, 92 | when exact | 1,184, 1,137, 1,028 | 1,239, 1,123, 1,037 |
| wide | 163, 162, 163 | when exact | 5,560, 4,984, 4,952 | 4,443, 4,353, 4,150 |
| `top_publishers` | | 105, 107, 102 | 1,192, 1,064, 1,052 | 787, 714, 727 |
| `spend_by_country` | | 181, 181, 141 | 908, 836, 801 | 625, 585, 561 |

Over six jobs each, `top_users` went from 4.3–5.5 s to 3.0–4.4 s, and `spend_by_user` from
12.8–14.3 s to 7.9–8.3 s. Building samples took 24.9, 19.5 and 18.4 s, and then 20.9, 20.3 and 19.8 s.

The busy pool, in milliseconds:

| `ea04947` | Jobs | Ready, p50 | Ready, p95 | Exact, p95 |
| --- | --- | --- | --- | --- |
| broad | 50 | 259, 273, 297 | 786, 901, 707 | 12,455, 12,181, 11,055 |
| concentrated | 17 | 317, 336, 232 | 1,660, 1,996, 1,780 | 13,588, 17,082, 13,526 |
| sparse | 3 | 2,044, 2,191, 2,078 | 6,361, 6,330, 6,039 | 13,827, 13,275, 13,240 |

| `127539c` | Jobs | Ready, p50 | Ready, p95 | Exact, p95 |
| --- | --- | --- | --- | --- |
| broad | 50 | 313, 278, 326 | 842, 1,032, 891 | 16,827, 15,335, 14,518 |
| concentrated | 17 | 284, 273, 286 | 684, 817, 762 | 8,346, 9,312, 8,330 |
| sparse | 3 | 702, 873, 833 | 1,385, 1,588, 1,552 | 5,765, 6,312, 5,785 |

| All 70 jobs | Seconds until the last ended | Cost | Bounds that held, of 635 |
| --- | --- | --- | --- |
| `ea04947` | 22.6, 22.0, 21.9 | 0.811, 0.789, 0.794 | 603, 609, 607 |
| `127539c` | 26.7, 27.4, 26.5 | 0.958, 0.984, 0.944 | 610, 609, 609 |

By the medians:

- **Better.** Alone, broad queries are ready 26% sooner and concentrated ones 22%, and wide ones are
  exact 35% sooner. On the busy pool, p95 to ready is 2.3 times sooner for concentrated jobs and 4.1
  times for the three sparse ones.
- **No better.** Broad jobs' p95 to ready on the busy pool went from 786 to 891 ms, with ranges that
  overlap.
- **Worse.** Alone, concentrated queries are exact 10% later and sparse ones 7%, though DuckDB was
  also 3% and 8% slower in those runs. On the busy pool, broad jobs' p95 to exact is 26% later, and
  the same 70 jobs take 21% longer and cost 21% more. See `mid-size-state.md` for the cause.

## Against `a7d852e`

The same machine type, table and two commands, in three alternating runs. All 612 answers matched
DuckDB's, and no job was refused.

The host was busier than last time, and the baseline had the worse of it. Its runs waited 512, 30
and 286 s for the host's CPUs, and those of `a7d852e` 176, 60 and 9 s, out of 4,500 to 5,900 CPU
seconds a run. That flatters `a7d852e`. The second pair of runs is the most even.

One query at a time, in milliseconds. In every run 156 of 162 bounds held.

| `ea04947` | First | Ready | Exact | DuckDB |
| --- | --- | --- | --- | --- |
| broad | 87, 68, 62 | 171, 130, 115 | 903, 745, 685 | 747, 643, 576 |
| concentrated | 67, 59, 57 | 182, 150, 141 | 377, 298, 293 | 336, 241, 237 |
| sparse | 62, 53, 55 | 127, 79, 88 | 326, 278, 287 | 345, 262, 250 |
| census | 261, 77, 150 | when exact | 1,468, 1,130, 1,330 | 1,654, 1,361, 1,598 |
| wide | 210, 167, 167 | when exact | 10,674, 7,305, 7,915 | 6,858, 4,018, 4,947 |
| `top_publishers` | 81, 67, 67 | 209, 159, 163 | 1,621, 1,103, 1,084 | 906, 712, 685 |
| `spend_by_country` | 103, 94, 81 | 238, 208, 180 | 913, 832, 747 | 675, 688, 564 |

| `a7d852e` | First | Ready | Exact | DuckDB |
| --- | --- | --- | --- | --- |
| broad | 60, 63, 56 | 92, 97, 96 | 748, 741, 733 | 634, 639, 597 |
| concentrated | 58, 59, 56 | 118, 122, 112 | 313, 306, 296 | 247, 256, 230 |
| sparse | 52, 56, 47 | 73, 79, 76 | 300, 306, 293 | 263, 290, 259 |
| census | 279, 119, 93 | when exact | 1,583, 1,134, 1,075 | 1,939, 1,291, 1,126 |
| wide | 178, 196, 157 | when exact | 4,897, 5,321, 4,697 | 4,533, 4,964, 4,113 |
| `top_publishers` | 88, 80, 71 | 129, 121, 103 | 1,199, 1,150, 1,075 | 777, 740, 743 |
| `spend_by_country` | 60, 105, 60 | 125, 187, 191 | 815, 840, 864 | 599, 693, 591 |

Every wide job, in seconds:

| Query | Foresum | DuckDB |
| --- | --- | --- |
| `top_users`, `ea04947` | 7.5, 5.8, 4.3, 4.3, 4.4, 4.4 | 5.6, 3.5, 2.6, 2.5, 2.5, 2.8 |
| `top_users`, `a7d852e` | 3.0, 2.9, 3.5, 3.4, 2.9, 2.9 | 2.7, 2.7, 3.4, 2.9, 2.5, 2.6 |
| `spend_by_user`, `ea04947` | 17.7, 16.5, 11.7, 13.2, 14.9, 13.5 | 12.1, 8.6, 6.0, 6.7, 11.4, 6.8 |
| `spend_by_user`, `a7d852e` | 8.2, 7.9, 8.8, 7.9, 7.7, 7.7 | 6.9, 8.2, 8.8, 7.0, 6.2, 7.0 |

The slowest broad job was ready in 562, 258 and 212 ms, and then 148, 207 and 218 ms. Building
samples took 28.4, 19.4 and 18.6 s, and then 23.0, 20.1 and 20.3 s.

The busy pool, in milliseconds:

| `ea04947` | Jobs | Ready, p50 | Ready, p95 | Exact, p95 |
| --- | --- | --- | --- | --- |
| broad | 50 | 409, 394, 737 | 1,111, 977, 2,817 | 16,908, 16,307, 18,899 |
| concentrated | 17 | 393, 377, 948 | 2,262, 2,312, 3,440 | 18,699, 18,210, 20,314 |
| sparse | 3 | 2,374, 2,388, 2,849 | 7,302, 8,667, 11,686 | 14,823, 14,831, 16,995 |

| `a7d852e` | Jobs | Ready, p50 | Ready, p95 | Exact, p95 |
| --- | --- | --- | --- | --- |
| broad | 50 | 345, 229, 256 | 1,203, 653, 802 | 13,896, 8,257, 12,909 |
| concentrated | 17 | 403, 229, 256 | 1,185, 598, 735 | 9,528, 5,132, 10,103 |
| sparse | 3 | 893, 679, 846 | 1,278, 768, 849 | 5,417, 2,485, 2,871 |

| All 70 jobs | Seconds until the last ended | Cost | Bounds that held |
| --- | --- | --- | --- |
| `ea04947` | 23.6, 23.3, 24.7 | 0.843, 0.837, 0.879 | 606 of 635, 603 of 635, 567 of 596 |
| `a7d852e` | 22.7, 21.2, 21.5 | 0.818, 0.765, 0.782 | 586 of 616, 609 of 635, 607 of 635 |

The slowest broad job was ready in 3.1, 3.1 and 4.7 s, and then 1.8, 1.0 and 0.9 s.

By the medians:

- **Better, with ranges apart.** Alone, broad queries are ready 26% sooner and concentrated ones
  21%, and wide ones are exact 38% sooner. On the busy pool, p95 to ready is 3.1 times sooner for
  concentrated jobs and 10 times for the three sparse ones. Broad jobs' p50 to ready is 37% sooner
  and their p95 to exact 24%. The 70 jobs take 9% less time and cost 7% less.
- **No better, as the ranges meet.** Alone: the sparse query's time to ready (88 to 76 ms), and the
  time to exact of broad queries (745 to 741 ms) and the census (1,330 to 1,134 ms). On the busy
  pool: broad jobs' p95 to ready (1,111 to 802 ms) and concentrated jobs' p50 (393 to 256 ms).
- **Worse, though each is inside the baseline's range.** Alone, concentrated queries are exact 3%
  later, the sparse one 5%, `top_publishers` 4% and `spend_by_country` 1%. The single query that
  lost most is `fraud_spend`, at 12% (336, 282 and 273 ms, then 316, 316 and 286). The first
  estimate is 7% later for wide queries and 19% for `top_publishers`. Samples take 5% longer to
  build.

On the busy pool the baseline was slower here than in the section above. Against those quieter
runs, broad jobs at `a7d852e` are no better at p95: ready in 802 ms against 786, and exact in 12.9 s
against 12.2. The 70 jobs' time and cost are level too (21.5 s against 22.0, and 0.782 against
0.794). So the 21% loss at `127539c` is gone, but a gain in throughput is not certain.

## Against `20dc3b5`

The same machine type, table and two commands, in three alternating runs. All 612 answers matched
DuckDB's. The baseline's runs waited 101, 2 and 68 s for the host's CPUs, and the others 12, 47 and 9.

| Milliseconds | `ea04947` | `20dc3b5` |
| --- | --- | --- |
| Alone: broad ready | 129, 130, 143 | 88, 86, 90 |
| concentrated ready | 165, 142, 150 | 117, 115, 118 |
| sparse ready | 95, 83, 85 | 71, 69, 74 |
| broad exact | 745, 725, 739 | 734, 711, 716 |
| concentrated exact | 320, 311, 307 | 318, 313, 314 |
| sparse exact | 315, 301, 313 | 292, 272, 309 |
| census exact | 1,234, 1,111, 1,110 | 1,265, 1,412, 1,306 |
| wide exact | 9,318, 7,449, 7,619 | 5,067, 4,942, 4,802 |
| Building samples | 24,400, 20,000, 20,100 | 21,600, 20,800, 22,200 |
| Busy pool, p95: broad ready | 825, 913, 779 | 682, 739, 638 |
| concentrated ready | 2,094, 2,191, 1,955 | 788, 658, 667 |
| sparse ready | 7,001, 5,800, 6,412 | 760, 825, 718 |
| broad exact | 15,211, 12,812, 13,414 | 12,106, 11,009, 8,450 |
| The last of 70 jobs ends | 22,754, 22,199, 22,698 | 21,500, 21,774, 21,190 |

The same comparison ran just before at two commits that differ only in how a client leaves a coordinator:

| Milliseconds | Baseline | `2268430` | Baseline | `4052ceb` |
| --- | --- | --- | --- | --- |
| Alone: broad ready | 169, 136, 111 | 89, 77, 89 | 158, 111, 149 | 85, 104, 79 |
| census exact | 1,315, 1,210, 1,058 | 1,573, 1,390, 1,232 | 1,290, 1,158, 1,121 | 1,619, 1,406, 1,244 |
| Busy pool, p95: broad ready | 809, 818, 785 | 839, 653, 772 | 880, 833, 751 | 732, 641, 745 |
| concentrated ready | 1,878, 2,549, 2,095 | 752, 788, 794 | 2,325, 1,760, 2,062 | 703, 864, 740 |

- **Better.** On the busy pool, p95 to ready is 3.1 times sooner for concentrated jobs. For broad ones it
  is 17% sooner, but only 5% in the first comparison, where the ranges overlap. Alone, broad queries are
  ready 32% sooner, and wide ones are exact 35% sooner.
- **Worse.** The census is exact about 18% later, and was later in all nine pairs. I have not found why.
  At `a7d852e` the two were level. Samples take about 7% longer to build.

## Release 0.1.0

These are the release's figures, from before rollups, key samples, executors and the scan kernel. Unless
a section says otherwise they are from the machine and table above, and every exact answer matched
DuckDB 2.0.1's. The kinds are those of `foresum bench`. `docs/reference/benchmarks.md` has today's figures.

### One query at a time

```sh
foresum bench --data logs --coordinators 3 --workers 32 --repeats 2
```

Times are until the client holds the rows. A run takes each query's median of two jobs, then each
kind's geometric mean. These are the median (and range) of three runs, in milliseconds.

| Kind | First | Ready | Exact | DuckDB | Ready sooner by | Exact over DuckDB |
| --- | --- | --- | --- | --- | --- | --- |
| broad | 57 | 88 (86–90) | 716 (711–734) | 609 (601–615) | 6.9× | 1.18 |
| concentrated | 60 | 117 (115–118) | 314 (313–318) | 255 (247–257) | 2.2× | 1.23 |
| sparse | 49 | 71 (69–74) | 292 (272–309) | 267 (250–269) | 3.8× | 1.09 |
| census | 109 | when exact | 1,306 (1,265–1,412) | 1,214 (1,187–1,233) | | 1.08 |

**Those gains cost 22 s of all 32 cores to build samples, once, and 626 MB (1.9% of the table).**
That is the time of about 35 broad scans by DuckDB.

Each of these kinds is exact within 1.2 times DuckDB's time plus 100 ms. Two single queries miss
that: `top_publishers` in every run (medians of 1,094 ms against 730), and `spend_by_country` in two
of the three (816 against 591). The slowest broad job was ready in 160 ms. In each run, 156 of 162
bounds at 95% held.

The wide queries are ready only when exact. These are all six jobs of each, in seconds. The one in
bold misses the same limit.

| Query | Foresum | DuckDB |
| --- | --- | --- |
| `top_users` | 3.17, 3.10, **3.21**, 3.01, 3.03, 2.88 | 2.61, 2.74, 2.58, 2.53, 2.66, 2.49 |
| `spend_by_user` | 8.29, 8.09, 7.97, 7.76, 7.46, 8.15 | 7.00, 7.26, 7.13, 7.07, 6.47, 7.07 |

`spend_by_user` returns 10 million rows. DuckDB's best for the two on this hardware, in other runs,
was 2.4 s and 6.0 s.

### A larger table

The same benchmark, on a folder with four symbolic links to each file, for six of the broad queries
(all but `daily_spend` and `win_rate_by_device`). This section and the next are from an earlier run,
so their figures for 512 chunks with samples differ a little from those above.

| Chunks | Ready | DuckDB | Ready sooner by | Building samples |
| --- | --- | --- | --- | --- |
| 512 | 89 ms | 522 ms | 5.8× | 24 s, 0.6 GB |
| 2,048 | 91 ms | 1,898 ms | 21× | 79 s, 2.5 GB |

On the larger table they were exact in 1,991 ms, and 120 of 129 bounds held.

### With no samples

```sh
foresum bench --data logs --coordinators 3 --workers 32 --no-samples --only broad
```

| First estimate | Exact | Exact, with samples | DuckDB |
| --- | --- | --- | --- |
| 212 ms | 798 ms | 756 ms | 618 ms |

The first estimate comes at 27% of the exact time: from 19% for `daily_spend` to 42% for
`top_publishers`. At this size no cold job reaches ±2% before it is exact.

### 200 jobs at once

```sh
foresum bench load --at-once --data logs --coordinators 3 --workers 32
```

All were exact after 26 s, and none was refused. DuckDB took 79 s for them, one after another. They
have 177 different texts, and 1,634 of their 1,710 bounds held.

### A busy pool

These use three coordinators and throttled workers in the four standard classes. All but the first
ran beside other programs, at load averages of 18 to 53 unless one is given, with 16 workers, which
add up to about seven cores.

#### On a quiet machine

```sh
foresum bench load --data logs --coordinators 3 --workers 64 --throttle --jobs 70 --rate 4.2 --wide-share 0
```

This is four times the workers and the rate that keep the next section's pool about 80% busy. How
busy this one was is not measured. Seconds, over all jobs, for each of three runs:

| Kind | Jobs | Ready, p50 | Ready, p95 | Exact, p95 |
| --- | --- | --- | --- | --- |
| broad | 50 | 0.24, 0.26, 0.25 | 0.68, 0.74, 0.64 | 12.1, 11.0, 8.5 |
| concentrated | 17 | 0.26, 0.25, 0.22 | 0.79, 0.66, 0.67 | 6.6, 5.9, 4.9 |
| sparse | 3 | 0.72, 0.82, 0.70 | 0.76, 0.83, 0.72 | 4.1, 3.4, 3.3 |

With so few concentrated and sparse jobs, their p95 is the slowest one. The slowest broad job was
ready in 0.78, 0.95 and 0.94 s, and all 70 were exact after 21.5, 21.8 and 21.2 s. No job was
refused, and 1,822 of the three runs' 1,905 bounds held.

#### A crowd, and a flood

```sh
python -m benchmarks.load.busy logs cluster --rate 1.05 --seed 1
```

100 jobs keep the pool 81 to 83% busy. In the flood, one more analyst submits 100 at the start. The
figures are p95 seconds to ready, for seeds 1 and 2, of the jobs that are ready early when idle.

| Kind | Jobs | Idle | Busy | Limit: twice idle + 0.5 | Flooded | Over busy |
| --- | --- | --- | --- | --- | --- | --- |
| broad | 67, 54 | 0.58, 0.33 | 0.75, 0.54 | 1.66, 1.16 | 0.74, 0.64 | 0.99, 1.19 |
| concentrated | 20, 28 | 0.80, 0.63 | 0.96, 0.56 | 2.10, 1.76 | 1.06, 1.18 | 1.10, 2.11 |
| sparse | 4, 4 | 0.73, 0.88 | 1.31, 1.26 | 1.96, 2.26 | 1.78, 2.04 | 1.36, 1.62 |

The target for a flood is 1.25 times. It is met for broad queries, and missed for sparse ones and
for concentrated ones on seed 2, whose flood ran at a load average of 81. With so few jobs, a p95 is
one of the slowest four. Broad jobs were exact in 12 and 21 s at p95 on the busy pool, and in 39 and
61 s under the flood. Every exact answer matched DuckDB's, and 95 to 96% of the bounds at ready held
the truth.

#### Machine classes

```sh
python -m experiments.jobs.placement logs clusters blind ours blind ours blind ours
```

"Blind" treats all machines as alike, but still moves and duplicates late work. Three runs of each:

| | Foresum | Blind | Target |
| --- | --- | --- | --- |
| Concentrated queries ready | 0.28, 0.15, 0.16 s | 0.29, 0.28, 0.29 s | 2 times sooner: missed |
| Cost of total spend, loose deadline | 0.0047, 0.0048, 0.0051 | 0.0101, 0.0089, 0.0095 | 30% less: met |
| Cost of spend by country, the same | 0.0103, 0.0100, 0.0102 | 0.0168, 0.0169, 0.0175 | met |
| Total spend exact, over the pool's ideal | 1.16, 1.17, 1.24 | 1.29, 1.36, 1.43 | 1.25: met |
| Spend by country, the same | 1.38, 1.26, 1.44 | 1.55, 1.58, 1.55 | missed |

#### A thousand worker processes

```sh
foresum generate tiny --chunks 20000 --rows 300
python benchmarks/scale/many_workers.py tiny 1000 20
```

Twenty jobs come at one a second, on a table with no samples. In its worst ten seconds the busiest
planner used 37% of a core and the busiest front process 6%, against a target of 60%. That is one run.
The workers took 41 GB and overloaded the host (load average 114), so the jobs took 38 s in all.

### Many machines

These ran [the scale scripts](../../benchmarks/README.md#many-machines) on virtual machines with AMD EPYC cores
and 4 GB a core, over TLS. Workers have one core, a standard class and about 20 chunks' share of the
table, in two copies on their own disks. The three coordinators and the client have eight cores each
(two, with 40 workers). All traffic passes through tunnels on the machines' own cores, so the network
is slower than a real one, and processors can differ twofold. Each figure is from one run unless it
shows more.

| Workers | Chunks | Size | Building samples | Planners |
| --- | --- | --- | --- | --- |
| 12 | 240 | 15 GB | 62 s | 15 |
| 40 | 800 | 51 GB | 69 s | 6 |
| 96 | 1,920 | 124 GB | 103 s | 15 |
| 996 | 20,000 | 1.3 TB, 30 billion rows | 321 s, with one build lost and redone | 9 |

**On 1,000 machines, early answers held up under steady traffic. Some exact ones never came, and 600
jobs at once overloaded the coordinators.** Only the figures for 40 workers are from `2268430`. The
others predate the [changes for large pools](#changes-not-yet-run-on-1000-machines).

| Target | Measured on 996 workers | |
| --- | --- | --- |
| Steady traffic: p95 to ready in 3 s (broad) and 14 s (concentrated) | 1.4 s and 0.7 s, but 8 of 100 jobs never became exact | Met |
| 600 at once: broad p95 to ready in 14 s | 26 s; 25 s twice on 96 workers | Missed |
| 600 at once: all exact in 510 s | 515 were when the run was stopped at 137 s; all in 114 and 119 s on 96 workers | Not shown |
| Ready on 400 times less CPU than DuckDB's scan | 660 times over the eight broad queries; 170 for `spend_by_country` | Met, but for that one |
| Eight times the chunks a second, from 100 to 1,000 machines | 7.6 times in the crowd; 6.9 and 7.8 for two lone jobs | Missed |
| Faults at most double p95 to ready | Not run; 1.3 times [on 40 workers](#faults-and-a-cold-table) | Not shown |
| 10 million groups; a cold job | Not run. 10 million groups took 20 s on 12 workers, 19 s on 40, and 71 and 40 s on 96 | Not shown |

On 996 workers, two of the nine planners were stuck throughout, assigning chunks to workers that they
had no time to accept. The two lone jobs ran earlier, with 15 planners.

#### Steady traffic

100 jobs at 0.5 a second, on 996 workers. Seconds; a job that never got there counts as the slowest.

| Kind | Jobs | Ready, p50 | Ready, p95 | Never ready | Exact, p50 | Never exact |
| --- | --- | --- | --- | --- | --- | --- |
| broad | 57 | 0.50 | 1.39 | 1 | 9.3 | 5 |
| concentrated | 26 | 0.35 | 0.71 | 0 | 3.0 | 0 |
| sparse | 12 | 0.88 | 2.36 | 0 | 4.0 | 1 |
| census | 4 | 5, 12, 103 | | 1 | | 1 |
| wide | 1 | | | 1 | | 1 |

The eight unfinished jobs were cancelled at 240 s. Six belonged to coordinators with a stuck planner,
and the other two had large state. Six top-publisher jobs were ready within 1.4 s but exact only
after 47 to 126 s, as each one-core reducer had to connect to a thousand peers. All 92 exact answers matched DuckDB's, and 762 of 798 bounds held.

#### 600 jobs at once

| Workers | Broad ready, p50 / p95 | Concentrated | Sparse | Exact |
| --- | --- | --- | --- | --- |
| 96 | 13.2 / 24.6 | 15.8 / 28.8 | 24.7 / 33.6 | All by 114 s |
| 96, again | 12.9 / 25.2 | 16.1 / 29.3 | 25.2 / 34.2 | All by 119 s |
| 996 | 23.2 / 26.4 | 23.5 / 29.4 | 23.0 / never | 515 by 137 s |

In the first run all 600 answers matched DuckDB's, and 4,323 of 4,532 bounds held. The other two runs'
answers were not checked. On 996 workers the client's machine was also fetching the nodes' logs in the
first seconds. An earlier try there, with 15 planners and before reports were slowed for large pools,
saturated the coordinators' network: they lost their quorum, and did not recover until the jobs were
cancelled.

#### CPU to be ready

80 broad jobs on 996 workers, each stopped when ready, took 0.75 CPU seconds each in all processes of
all machines, beyond what those use when idle. Plain DuckDB takes 205 to 968 CPU seconds to scan the
table for the same queries, and 497 on the mean. By the machine time that each was charged, the
queries range from 170 times less (`spend_by_country`) and 530 (`top_publishers`) to 2,000. The samples
are not counted: they cost about 1.1 CPU seconds a chunk, or 43 such scans. 706 of 760 bounds held;
these are ten repeats of 76 bounds on one sample.

#### Faults, and a cold table

On 40 workers and 800 chunks: 100 jobs at 2 a second, which saturates the pool. About 16 s in, one
coordinator is cut off and two of the four fast workers are killed, for 20 s. Fast workers hold most
of the samples, and those two also held both copies of five chunks. Seconds to ready, p50 / p95:

| | Broad | Concentrated | Sparse |
| --- | --- | --- | --- |
| No faults | 0.15 / 0.71 | 0.17 / 0.61 | 0.73 / 1.42 |
| Faults | 0.26 / 0.94 | 0.22 / 0.72 | 0.68 / 2.10 |

All 200 answers matched DuckDB's, and 1,267 of 1,340 bounds held. A job whose filter needs one of the
lost chunks to be ready waits out the outage, as 2 in 100 did in a rehearsal on one machine.

With no samples, total spend and spend by country gave a first estimate in 0.31 and 0.32 s. They were
ready only when exact, at 0.9 and 1.2 s.

#### Changes not yet run on 1,000 machines

These answer what went wrong there. They were measured with worker processes on one 32-core machine,
which shows neither a real network nor a real pool's capacity. Each has three runs, without the
changes and with them, alternately.

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| Waiting connections are accepted together, and a slow submit is not repeated | 600 jobs at once on 200 workers, ready from a few packs: p95 to ready | 10.3, 10.0, 11.1 s | 6.7, 7.7, 7.7 s |
| Planners pace their writes | 600 jobs at once on 400 workers: the planners' writes a second, at the peak | 59,000, 68,000, 61,000 | 19,000, 16,000, 17,000 |
| Workers that fall quiet together are excused | The same: times that a worker was declared silent | 1,079, 1,107, 1,198 | 214, 184, 165 |
| Runs are gathered before the reduce | Top publishers on 250 workers with slow connections: time to exact | 14.5, 14.6, 14.8 s | 4.7, 3.5, 3.5 s |

The first three are from `experiments/jobs/crowd.py`, whose workers only mime their sweeps, so no answer is
checked. The last is from `experiments/sql/mid_size_state.py`, on a busy host.

#### The bottleneck

| Workers | What ran out first |
| --- | --- |
| 12 | The workers' throttles. No control process passed half a core. |
| 96 | In a crowd, each coordinator's front process for the first ten seconds, and then the workers. |
| 996 | The coordinators' network, and in a crowd their front processes (70 to 98% of a core) and planners. For large state, the reducers' connections. |

Every planner hears every worker, and a swept job talks to each of them, so control traffic grows with
the machines and not with the data. On 3,000 machines it triples, which three coordinators like these
would not carry in a crowd: that needs a faster network, or reports relayed through one link to each
coordinator. Chunks of 2 GB ease it, since an exact job then takes ten times as long for the same
messages, and they do not change what a broad query reads to be ready. Exact answers are then bound
by the workers, at about 0.05 a second [in simulation](../../docs/internals/testing.md).

## Against `03ea322`

Drill-downs, one at a time, on 64 reference chunks and 16 workers of an otherwise idle machine of 32 AMD EPYC
cores. Each run adds the table to a new cluster, waits, plays 40 jobs that stop when ready, waits again, and
times 60 others. Table and traffic had new seeds. `03ea322` alternated three times with the baseline, and then on
another such machine three times with the release `eb3b88d`. No job was refused or failed. **Answers were not
checked against DuckDB's**, and the table is small, so little is gained by being early.

| Seconds | `ea04947` | `03ea322` | `eb3b88d` | `03ea322` |
| --- | --- | --- | --- | --- |
| Ready, p50 | 0.18, 0.14, 0.18 | 0.05, 0.06, 0.06 | 0.16, 0.16, 0.16 | 0.05, 0.05, 0.05 |
| Ready, p95 | 0.73, 0.37, 0.48 | 0.15, 0.18, 0.20 | 0.47, 0.44, 0.45 | 0.14, 0.17, 0.16 |
| Ready, the slowest job | 1.15, 0.85, 1.21 | 0.74, 1.02, 1.07 | 0.95, 0.93, 0.98 | 0.74, 0.78, 0.72 |
| Exact, p50 | 0.24, 0.17, 0.21 | 0.05, 0.06, 0.06 | 0.18, 0.18, 0.19 | 0.05, 0.05, 0.05 |
| Exact, p95 | 0.73, 0.53, 0.61 | 0.21, 0.23, 0.21 | 0.52, 0.51, 0.52 | 0.18, 0.20, 0.19 |
| First snapshot, p95 | 0.15, 0.07, 0.10 | 0.15, 0.18, 0.20 | 0.07, 0.08, 0.08 | 0.14, 0.17, 0.16 |
| The first build | 9.3, 6.3, 8.6 | 22.1, 17.0, 20.0 | 7.4, 6.6, 7.4 | 17.9, 16.4, 16.9 |
| The build after the 40 jobs | none | 34.1, 35.3, 26.8 | none | 21.2, 22.3, 33.3 |
| CPU of the whole run | 268, 219, 265 | 528, 415, 462 | 236, 227, 236 | 401, 389, 417 |
| Cost of the 60 jobs, at the classes' prices | 0.199, 0.181, 0.206 | 0.025, 0.032, 0.033 | 0.176, 0.177, 0.174 | 0.025, 0.028, 0.025 |
| Jobs ready before they were exact | 19, 20, 20 | 1, 1, 1 | 21, 20, 20 | 1, 1, 1 |

By the medians:

- **Better, with ranges apart.** The p95 to ready is 2.7 times sooner than the baseline's and 2.8 times sooner
  than the release's. The p95 to exact is 2.9 and 2.7 times sooner, and the jobs cost a sixth or a seventh.
- **No better than the baseline, as the ranges meet.** The slowest job's time to ready.
- **Worse.** The first snapshot's p95 is about twice as late, as it is now nearly always the exact one. The first
  build takes 2.3 times as long, and a second follows. So a whole run of only 100 jobs takes 1.7 times the CPU.
