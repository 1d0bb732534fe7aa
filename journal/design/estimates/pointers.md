# Pointers to row groups

## The problem

A cell needs about 10,000 sampled rows for ±2%. At 40 TB that is 0.26% of its column's total. A smaller cell that was spread through the table needed
35 to 95% of the chunks, however well they were ranked, as a scan removes only its own share of the variance.

Row groups drawn at random do not help. A few unread ones could be full of matching rows, so a valid bound needs most of them. The textbook interval, which
trusts the spread that it has seen, held 0 to 16% of the time on five tables with bursts.

## The design

The sample already proves that no large burst is hidden, since one would hold a sampled row. So each matching row of the estimating sample *points* at its
row group. It is thinned to the chance `1 - exp(-b·x)`, where `x` is its value. A row group with the total `y` is then missed with the chance `exp(-b·y)`,
whatever its rows are, and `1/b` is τ. Row groups are also drawn by a guess from the ranking sample, which bounds the other side. Ready then takes about
`4 / error` sampled rows, in place of `(2 / error)²`.

| Question | Options | Choice |
| --- | --- | --- |
| A row's chance to point | Its own chance to be sampled; thinned to follow its values | Thinned. The first needs every weighted column of each row group that is read. |
| Several terms in a row | Add their pulls; take the greatest | The greatest. A sum would halve the reach of a count beside a sum. It costs a query over the matching rows, as the pull is not a total of any term. |
| What a pack stores | The row's place; its row group | The row group, at four bits a row or less. A place would have spared the build a look at the footer, for about 1.5 bytes a row. |
| The guess's level | As the ranking sample has it; fitted to the row groups read | Fitted, with a jackknife variance. That sample has only 80 rows of a cell at the limit. A plain ratio was not used, as it spreads bursts that were sure to be read over all the other row groups. |
| The guess's shape | Runs of 40 hits; runs that part only on evidence; one for each term | Parted on evidence, and shared by a group's terms, so that a mean's errors cancel. |
| Which groups | By the estimate's headline rows; by the ranking sample's | The ranking sample's. The estimate says only how many, and how great the effort. |
| A row group that is lost | Count its chunk from the sample; drop the wave | Drop the wave. Only chunks that were pointed at can be found lost, so the first is biased. |
| Old samples | Draw them again; let them point at whole files | Whole files. Old jobs must still verify against their packs. |

## At full size, in simulation

[`pointers_at_scale.py`](../../../experiments/estimates/pointers_at_scale.py) plays the product's guesses, fit and bounds on 20,000 chunks of 16 row groups, with
the hits that a 40 TB table's samples would have. These are shares of the row groups at ±2%, over 400 seeds.

| Cell | Median read | Ready, of 400 | Held | Held with no τ, of 60 |
| --- | --- | --- | --- | --- |
| 0.1%, steady | 0.18% | 400 | 100.0% | 93.3% |
| 0.02%, steady | 0.18% | 400 | 100.0% | 98.3% |
| 0.01%, steady | 0.18% | 394 | 100.0% | 95.0% |
| 0.05%, daily swings of a half | 0.59% | 400 | 96.2% | 93.3% |
| 0.02%, daily swings of a half | 0.62% | 400 | 96.8% | 91.7% |
| 0.05%, in 3% of the time | 0.18% | 400 | 100.0% | 65.0% |
| 0.03%, grows 400 times | 0.47% | 400 | 97.2% | 86.7% |
| 0.03%, 1% in one row group | 0.18% | 400 | 100.0% | 95.0% |
| 0.03%, 3% in 3 row groups | 0.18% | 400 | 100.0% | 88.3% |
| 0.03%, 3% in 30 row groups | 0.31% | 400 | 97.5% | 93.3% |
| 0.1%, half in 320 row groups | 0.85% | 400 | 97.2% | 100.0% |
| 0.1%, log-normal by row group | 0.91% | 400 | 97.0% | 95.0% |
| 0.1%, Pareto 1.2 by row group | 4.12% | 400 | 97.2% | 100.0% |
| 0.1%, first row group of each file | Late | 0 | | |

A row group of 128 MB costs about what a scan spends on it, and the samples' reads add under 0.1%. So the composed cost is those shares, against an aim of 2.8%.

## On real tables

These ran once each on a busy machine, so they are only shares of each job's own cost. With [`narrow.py`](../../../benchmarks/latency/narrow.py), on 151 million rows
in 72 files of 128 row groups, at ±4%:

| Cell | 0.5.0 | Now |
| --- | --- | --- |
| A count of 0.05% | 71% | 23% |
| A count of 0.02% | 93% | 26% |
| Two groups of 0.05% | 77% | 21% |
| A ratio of 0.05% to 0.1% | 81% | 37% |
| A campaign of 0.05%, in a quarter of the files | 36% | 12% |
| Four cells of about 0.1%, which the sample almost serves | 18 to 29% | 18 to 30% |

That is about a third, and the aim was a fifth. A table this small has three floors that 40 TB has not. A row group holds 3 to 16 matching rows, so their noise
sets the count. Each wave opens every file, for a tenth of its scan. And the samples are 2% of the rows, which DuckDB reads for a tenth of the kernel's scan.

On 33 million rows of URLs and JSON at ±14%, with four throttled workers, 17 of 28 ad-hoc queries were ready within 5% of their cost. The aim was three in four.
Pointers took three others from 58, 76 and 9.5% to 28, 15 and 6.4%. Their row groups have 10,240 rows, and a few that match.

The suite `bursts` ran on 60 seeds. "Many bursts" held only 54 times there, and 236 times on the next 240. Four of its 28 cases say little: one is ready from the
sample, and three need most of the table.

## Wrong guesses

- **That tickets lower τ.** A read row group adds at most `0.6/b` by chance once a tenth of all are drawn. But one that is missed is as large as before,
  and it is that tail which the allowance must cover. So a cell with under `4 / error` sampled rows stays out of reach.
- **That DuckDB could read the row groups.** It took 3 to 4.4 ms for each, where the kernel's scan takes 0.4. The kernel now filters them, and DuckDB sees
  only the rows that pass: 0.5 ms each, and 4.5 ms for a file of 128 row groups. Objects and texts that hardly repeat still go to DuckDB.
- **That the ranking's forecast is the price of scans.** It said 3 or 4 chunks of 32 where 7 to 11 were scanned, and 47 of 200 for 121. It ranks by its
  sample's luck. The guesses now set a floor.
- **That the aim needed reads of its own.** The ranker has usually made them. Borrowing those took a job's reads of samples from 13 tasks to 7.

## Not done

Quantiles, windows, grouping sets and joins that repeat rows have no pointers. A job whose catalog sends it straight to shards never weighs them.
The exact answer reads the row groups again.
