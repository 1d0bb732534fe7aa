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

`docs/benchmarks.md` has today's figures.
