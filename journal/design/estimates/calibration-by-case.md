# The bounds from samples, case by case

These runs are from before 0.3.0, which waits longer before it calls some series ready. docs/reference/calibration.md has the method.

## Reading the tables

Take "96.7%, 21%". Of the headline cells' bounds, 96.7% held the truth. In the median seed, the widest bound was 21%
of the true value. A row that is not in the exact answer, and not in doubt, counts as a miss.

| Word | Means |
| --- | --- |
| first, ready | The job's first snapshot, and its first ready one |
| Warm, cold | Every file has samples, or none has. |
| Half warm | The later half of the files have no samples. |
| Slid | The samples were first built on the earlier half, and then refreshed. |
| A dash | It was never ready before it was exact. |
| A number in brackets | How many seeds were ready early, where not all were |

The figures are from 111 to 147 seeds a case, counted from 5,000, so each has a standard error of up
to 2.1 points. No case fails. The lowest figure, 92.4%, is 1.3 of those below 95%. No ready snapshot
was wrong in a headline cell by over three times the asked error. A seed takes about 75 s and 11 s
of CPU in the two suites, on a busy AMD EPYC.

## Built to fool them

48 files of 8,000 rows, in 32 row groups each.

| Case | Warm: first | ready | Half warm: first | ready | Cold: first | ready |
| --- | --- | --- | --- | --- | --- | --- |
| giant rows in three chunks | 96.6%, 3.6% | 96.6%, 3.6% | 100.0%, 506× | 95.8%, 0.4% | 100.0%, 512× | - |
| giant rows in one row group | 92.4%, 7.8% | 92.4%, 7.8% | 100.0%, 113× | 94.1%, 0.6% | 100.0%, 113× | - |
| giants made by a CASE | 100.0%, 226% | 98.2%, 9.3% | 100.0%, 843% | 100.0%, 9.2% | 100.0%, 842% | - |
| infinite variance | 96.7%, 21% | 94.0%, 7.1% | 100.0%, 3,486× | 95.5%, 1.3% | 100.0%, 3,651× | - |
| sorted files | 99.1%, 11% | 97.7%, 4.3% | 100.0%, 49% | 100.0%, 9.8% | 100.0%, 49% | 100.0%, 9.7% |
| refunds | 93.7%, 20% | 95.5%, 7.3% | 100.0%, 111× | 95.5%, 1.5% | 100.0%, 140× | - |
| rare filter | 99.1%, 11× | - | 99.5%, 1,954× | - | 99.1%, 2,109× | - |
| rare exception to a rate | 100.0%, 1.3% | 100.0%, 1.3% | 100.0%, 4.7% | 100.0%, 4.7% | 100.0%, 5.0% | 100.0%, 5.0% |
| rate over all rows | 97.3%, 6.7% | 97.3%, 6.7% | 100.0%, 7.7% | 100.0%, 7.7% | 100.0%, 7.3% | 100.0%, 7.3% |
| average of a few rows | 100.0%, 60× | - | 100.0%, 59× | - | 100.0%, 59× | - |
| product of columns | 99.1%, 29% | 93.7%, 2.3% | 100.0%, 39× | 92.8%, 1.2% | 100.0%, 63× | - |
| near ties in a top 10 | 99.5%, 119% | 97.9%, 10% | 100.0%, 177% | 98.0%, 7.0% | 100.0%, 174% | - |
| near ties at a HAVING | 99.2%, 108% | 97.9%, 10% | 99.8%, 165% | 98.4%, 7.0% | 100.0%, 167% | - |
| many small groups | 99.8%, 5,958× | - | 100.0%, 23,836× | - | 100.0%, 154× | - |
| chunks all alike | 94.6%, 33% | 97.3%, 4.8% | 100.0%, 172% | 94.6%, 2.7% | 100.0%, 173% | - |
| common filter | 96.4%, 3.7% | 96.4%, 3.7% | 100.0%, 17% | 100.0%, 9.0% | 100.0%, 19% | 100.0%, 9.4% |
| valuable chunks are slow | 97.3%, 17% | 97.3%, 6.4% | 100.0%, 22× | - | 100.0%, 22× | - |
| all cells at once | 98.2%, 46% | 95.5%, 5.5% | 100.0%, 30× | 96.4%, 2.8% | 100.0%, 34× | - |
| standard deviation | 100.0%, 25% | 93.7%, 1.6% | 100.0%, 772% | 95.5%, 0.9% | 100.0%, 870% | - |
| correlation | 100.0%, 95% | 100.0%, 5.7% | 100.0%, open | 100.0%, 3.1% | 100.0%, open | - |
| covariance far from zero | 100.0%, 71× | - | 100.0%, 170× | - | 100.0%, 233× | - |
| quantiles | 99.5%, 813% | 100.0%, 10% (4) | 100.0%, 95× | 100.0%, 10% (3) | 100.0%, 95× | - |
| rollup | 97.1%, 59% | 94.3%, 7.4% | 99.2%, 41× | 97.1%, 6.6% | 100.0%, 45× | - |
| lookup join | 98.2%, 24% | 99.1%, 2.7% | 100.0%, 31× | 95.5%, 1.5% | 100.0%, 34× | - |
| share of total | 97.6%, 10% | 96.4%, 3.2% | 100.0%, 5,085× | 95.5%, 0.7% | 100.0%, 22,698× | - |
| day over day | 98.2%, 55% | 94.4%, 5.8% | 100.0%, 24× | - | 100.0%, 27× | - |
| running totals of small groups | 100.0%, 7,698× | - | 100.0%, 31,459× | - | 100.0%, 17,505× | - |
| greatest of like counts | 98.2%, 86% | 98.2%, 10% | 100.0%, 139% | 100.0%, 6.4% | 100.0%, 136% | - |
| least of like counts | 100.0%, 90% | 98.2%, 9.3% | 100.0%, 205% | 100.0%, 6.8% | 100.0%, 200% | - |
| counts just under a line | 98.2%, 700% | - | 100.0%, 700% | - | 100.0%, 800% | - |
| near ties at the head of a long LIMIT | 98.6%, 128% | 95.7%, 10% | 100.0%, 188% | 96.1%, 7.5% | 100.0%, 184% | - |
| near ties at an OFFSET | 99.6%, 95% | 97.5%, 9.3% | 100.0%, 195% | 97.8%, 6.9% | 100.0%, 192% | - |
| latest hour, just begun | 100.0%, 10% | 100.0%, 0.0% | 100.0%, 75% | 100.0%, 0.0% | 100.0%, 75% | 100.0%, 0.0% |
| every hour of a chart | 97.4%, 14% | 97.0%, 1.6% | 99.1%, 75% | 100.0%, 1.2% (19) | 100.0%, 75% | - |
| a measure that began later | 95.0%, 5.0% | 95.0%, 5.0% |  |  |  |  |
| the same, slid | 95.0%, 5.0% | 95.0%, 5.0% | | | | |
| deviation of a steady level | 99.1%, 15% | 100.0%, 3.7% | 100.0%, 43% | - | 100.0%, 45% | - |
| deviation of giant rows | 95.9%, 4.6% | 95.9%, 4.6% | 100.0%, 84× | 95.5%, 0.5% | 100.0%, 91× | - |
| guarded rate in a top 3 | 99.2%, 90% | 97.1%, 5.9% | 100.0%, 244% | 98.9%, 3.0% | 100.0%, 256% | - |
| share of nearly all | 100.0%, 1.5% | 100.0%, 1.5% | 100.0%, 27% | 100.0%, 9.5% | 100.0%, 34% | 100.0%, 9.4% |
| moving total | 96.4%, 25% | 93.8%, 3.8% | 99.7%, 12× | - | 100.0%, 13× | - |
| lookup key of another type | 97.3%, 10% | 93.7%, 4.0% | 100.0%, 289% | 92.8%, 0.8% | 100.0%, 314% | - |
| range join | 94.6%, 9.5% | 94.6%, 9.5% | 100.0%, 17% | 100.0%, 9.4% | 100.0%, 23% | 100.0%, 8.7% |
| nearly all of a known sum | 99.1%, 1.3% | 99.1%, 1.3% | 100.0%, 520× | 94.6%, 0.4% | 100.0%, 527× | - |
| half of a known count | 96.4%, 8.3% | 96.4%, 8.3% | 100.0%, 18% | 100.0%, 9.5% | 100.0%, 24% | 100.0%, 8.4% |
| most of each day | 97.0%, 13% | 95.8%, 4.3% | 99.2%, 14× | - | 100.0%, 15× | - |

## With covers

40 files of 8,000 rows, with rollups. These are from 50 seeds, with a standard error of 3.1 points.
The lowest, 90.0%, was 98.7% on 75 other seeds.

| Case | Warm: first | ready | Half warm: first | ready |
| --- | --- | --- | --- | --- |
| a shop with a season | 98.0%, 14% | 96.0%, 7.8% | 100.0%, 124× | 96.0%, 5.4% |
| nearly all of its rows | 99.0%, 3.5% | 99.0%, 3.5% | 100.0%, 64× | 94.0%, 3.9% |
| all but its dearest rows | 98.0%, 2.4% | 98.0%, 2.4% | 100.0%, 22× | 96.0%, 3.7% |
| its mean price by kind | 100.0%, 79% | 99.0%, 9.3% | 100.0%, 1,242× | 99.3%, 9.0% |
| a shop that fades away | 96.0%, 50% | 98.0%, 8.1% | 98.0%, 19× | 90.0%, 8.6% |
| a cover that points elsewhere | 100.0%, 171% | - | 100.0%, 3,974× | - |
| a giant in a chunk of one row | 96.0%, 30% | 100.0%, 8.3% | 100.0%, 579× | 97.9%, 6.9% (48) |
| a shop too small to sample | 100.0%, 937% | - | 100.0%, 575× | - |
| shops by a lookup | 100.0%, 16% | 97.0%, 8.7% | 100.0%, 73× | 95.0%, 2.4% |

## Flights from New York in 2013

365 files of one row group each.

| Case | Warm: first | ready | Half warm: first | ready | Cold: first | ready |
| --- | --- | --- | --- | --- | --- | --- |
| miles by carrier | 95.4%, 40% | 95.2%, 9.7% | 97.6%, 30× | 96.2%, 6.4% | 97.8%, 30× | - |
| net delay by month | 97.2%, 66% | 96.4%, 9.1% | 100.0%, 402× | 98.0%, 8.2% | 100.0%, 468× | - |
| mean delay by airport | 98.6%, 60% | 96.8%, 9.4% | 100.0%, 143× | 97.2%, 9.3% | 100.0%, 191× | - |
| cancellations | 96.6%, 52% | 96.6%, 9.8% | 99.3%, 692% | 95.2%, 8.7% | 98.6%, 701% | - |
| top destinations | 99.7%, 72% | 97.0%, 9.7% | 99.9%, 899% | 97.0%, 9.7% | 98.6%, 890% | 100.0%, 9.6% |

Cold bounds on tables this small are valid but mostly too wide to use.

## Key samples and extremes

`foresum bench calibrate --suite ids` works [as the other suites do](../../../docs/reference/calibration.md), on 40
files of 10,000 rows. In one id column a third of the values are null, a third are one placeholder,
and each file has five crawlers. The figures are from 151 seeds warm and 38 otherwise, so their
standard errors are 1.8 and 3.5 points. No case fails. The last is half warm, not slid.

| Case | Warm: first | ready | Slid: first | ready |
| --- | --- | --- | --- | --- |
| users | 96.7%, 10% | 96.7%, 9.3% | 92.1%, 5.8% | 92.1%, 5.8% |
| users by kind | 96.5%, 19% | 94.7%, 9.3% | 93.0%, 11% | 93.0%, 9.2% |
| bots and nulls | 93.4%, 13% | 95.4%, 9.3% | 94.7%, 7.4% | 94.7%, 7.4% |
| bots in a few rows | 96.7%, 31% | 94.0%, 9.1% | 100.0%, 18% | 100.0%, 9.3% |
| near ties in a top 5 of users | 99.5%, 58% | 98.3%, 10.0% | 98.4%, 30% | 96.3%, 10% |
| near ties at a HAVING on users | 98.7%, 49% | 98.0%, 8.8% | 98.7%, 25% | 97.5%, 9.3% |
| users of each day | 96.7%, 284% | 96.0%, 9.2% | 96.2%, 124% | 96.2%, 9.5% |
| two ids beside a sum | 95.6%, 14% | 96.7%, 9.5% | 94.7%, 7.8% | 94.7%, 7.8% |
| share of users who won | 100.0%, 26% | 100.0%, 8.3% | 100.0%, 14% | 100.0%, 8.5% |
| rows for each user | 100.0%, 21% | 98.7%, 8.4% | 100.0%, 13% | 100.0%, 8.0% |
| users under a rollup | 96.7%, 14% | 96.9%, 9.3% | 93.0%, 7.8% | 93.0%, 7.8% |
| users by a lookup | 96.7%, 14% | 95.0%, 9.3% | 94.1%, 7.6% | 94.1%, 7.6% |
| too few users | 98.7%, 522% | - | 97.4%, 219% | - |
| highest price | 99.6%, 23% | 99.1%, 3.8% | 98.2%, 15% | 97.4%, 7.6% |
| top 5 prices | 100.0%, 0.0% | 100.0%, 0.0% | 100.0%, 0.0% | 100.0%, 0.0% |
| highest of a few rows | 100.0%, 800% | 100.0%, 0.0% | 100.0%, 650% | 100.0%, 0.0% |
| users in new files |  |  | 92.1%, 6.4% | 92.1%, 6.4% |
