# With every core busy, wide queries wait on memory

## Problem

On a few workers, the two wide queries ran level with DuckDB (`large-state.md`). On 32 workers and
32 cores they took 1.4 and 1.8 times as long (`baseline.md`). A chunk of `spend_by_user` cost 175 ms
of CPU with six workers on one machine, and about 570 ms with 32 on another, where a plain sum was
only 1.6 times dearer.

One worker's profile, of 1,374 samples, had 299 in the reducer's DuckDB grouping (partitions had
outgrown NumPy's path), 225 in reordering whole chunks, 193 in reading them, and 57 in having DuckDB
group the first chunk.

Grouping alone, in nanoseconds a row of user and kernel time, with 16 processes at once:

| Rows at a time | NumPy, as in `numbering.py` | NumPy, summing in the slots | Arrow |
| --- | --- | --- | --- |
| 4,000,000 | 20.5 + 20.8 | 27.9 + 14.0 | 33.2 + 0.3 |
| 375,000 | 24.0 + 20.7 | 26.6 + 21.6 | 34.1 + 8.1 |
| 94,000 | 12.9 + 0.0 | 10.6 + 0.1 | 26.7 + 0.6 |

The size matters far more than the method. The kernel time came with page faults on freed arrays.

## Options

Seconds until exact, two jobs each, one after another on one 32-core machine. The first two rows ran
just after the table was written, and may be slow for that reason alone.

| Way | `top_users` | `spend_by_user` | Kept |
| --- | --- | --- | --- |
| before | 5.1, 4.1 | 11.4, 13.1 | |
| cut in morsels, group 100,000 rows at a time, keep freed memory | 4.5, 4.3 | 11.2, 10.6 | yes |
| that, with huge pages and one malloc arena | 3.6, 3.6 | 8.7, 8.0 | no: must be set before the process starts |
| that, with 256 partitions | 3.8, 3.4 | 8.1, 8.1 | no: four times the fetches and pages for every job |
| that, with one batch for a whole grant | 3.5, 3.5 | 8.2, 7.6 | yes |
| that, with default allocators and no memory ceiling | 3.5, 3.8 | 8.9, 8.2 | no |

The last four are within noise of each other, so the longer batch won on its CPU time (192 and 200
machine seconds against 205 to 226) and for needing less code. Two more changes came from the
profiles: a reducer cuts its partition again and groups it in cache, and a job whose sample already
has too many groups to send cuts rows from its first chunk.

A batch used to be sized by the groups in earlier ones. One chunk has nearly a group a row, so that
cut each grant in three. It now ends when its rows really fill 384 MB, and the rest is queued again.

## Result

| | Foresum | DuckDB | Machine seconds | Those, before |
| --- | --- | --- | --- | --- |
| `top_users` | 3.30, 2.77, 2.83 | 5.24, 2.60, 2.54 | 79, 68, 70 | 98, 90, 97 |
| `spend_by_user` | 9.13, 7.33, 7.24 | 10.36, 7.65, 7.29 | 205, 176, 173 | 317, 292, 279 |

The two sets ran at different times, with other tenants on the host: DuckDB took 6.0 to 6.4 s for
`spend_by_user` in the earlier one. ClickHouse's reported mark, 0.72 and 0.44 of DuckDB's time, is
not reached. Reading the rows and reordering them were each about an eighth of the profile, and NumPy
needs several passes where compiled code needs one.

## Wrong guesses

- That the gain would show with eight workers. It did not: CPU time there is unchanged.
- That page faults were the cause. Huge pages cut them by half or more, and gained nothing clear.
- That sorting packed words would cut faster than a stable `argsort`. It took 25 to 39 ns a row,
  against 10 to 14.

## A cold job's first look

A probe shared each core with the sweep, and the first estimate came at 26% to 46% of the exact
time (one job a query). The sweep now waits up to 0.15 s for the probe, and it comes at 19% to 42%.
