# Building every synopsis from one reading

**Problem.** A chunk was read to summarise it, again to draw it, and again for each kind of view.
Reads dominate on slow machines and on S3. But the weights come from all the summaries, so they are
not known while a chunk is first read.

## Weights before the evidence

| Option | Why, or why not |
| --- | --- |
| Keep the pilot's weights | One reading. But with three heavy chunks in 48, its scale was 0.05 of the true one if it missed them, and 3.8 times if it met one. |
| Keep them unless the summaries disagree, and then start again | Two readings of all of a skewed table. Not built. |
| Keep candidates by a generous guess, and draw by the true weights (chosen) | The samples do not depend on the guess, so nothing about their quality, independence or seed had to be shown again. It stages rows twice. |

`python -m experiments.synopses.build_guess` counts the chunks of 48 that are read again:

| Table | Margin 1.0 | 1.3 | 1.6 (chosen) | 2.0 |
| --- | --- | --- | --- | --- |
| Even | 0 | 0 | 0 | 0 |
| Three heavy chunks, missed or seen | 48 | 3 | 3 | 3 |
| Log-normal chunks | 14 | 14 | 15 | 17 |
| Growing 20-fold | 48 | 0 | 0 | 0 |
| A region a chunk | 3 | 3 | 3 | 1 |

Falling short costs a whole pass, and a wider margin a few percent, hence 1.6. The guess takes the
pilot's median chunk where that is lighter than its mean. On 32 chunks of each generated schema no
chunk was drawn from its file, and candidates were 2.0 to 2.3 times the samples' rows.

## CPU

The aim was that all synopses cost no more than samples alone did in 0.1.0. **It is missed:** 1.66
times on the ads (idle machine), and 1.26 on the parcels. These steps were measured beside 0.1.0 on a
busy machine, with 2 workers, one run each:

| Step | Builds | Chunks | CPU for 64 MB | 0.1.0 | Ratio |
| --- | --- | --- | --- | --- | --- |
| One reading | Samples, 4 rollups | 32 | 1.50 s | 1.13 s | 1.32 |
| Distinct values of a pack by sorting; weights and counts in compiled loops; LZ4 staging | The same | 32 | 1.25 s | 1.16 s | 1.08 |
| Excerpts from the same pieces, and waves | Also a key sample and 4 extremes | 96 | 1.55 s | 1.04 s | 1.49 |

By themselves, excerpts had cost about 350 ms a chunk in DuckDB. Hashing integer ids in NumPy and
taking rows from the dictionaries came later, and were not measured apart.

The last row's profile, as shares of the build: grouping for the rollups 15%; the key sample 10%;
candidates 11%; drawing and staging 12%; decoding, summaries and encoding packs 8% each; extremes 6%;
gathering rows, warming and choosing views 4% each. I had expected decoding to be most of the cost.
Once it is done only once, nothing is. What is left to gain is in building less at first: the views
take about half of the CPU, with their packing.

Against 0.1.0, which built only summaries and samples, by `benchmarks/storage/build.py`:

| Table | Version | Build | CPU for 64 MB | Packs on disk |
| --- | --- | --- | --- | --- |
| Ads: 96 chunks, 12 workers, idle machine, median of 3 | 0.1.0 | 9.3 s | 0.90 s | 1.88% |
| | This | 16.1 s | 1.49 s | 4.46% |
| Parcels: 32 chunks, 3 workers, overloaded machine, both at once | 0.1.0 | 20.5 s | 1.78 s | 1.88% |
| | This | 28.4 s | 2.24 s | 5.15% |

## Adding many small files

20,000 files of 200 rows took 146 s of CPU, against 23 s in 0.1.0. Half was a DuckDB query for each
file, to learn whether a column's range is in the old fields. It was asked whenever a row group had
no range, as a column of nulls has none. Not asking then gave 41 s. For writers that are not known
the query remains, once a batch: 0.5 ms a file in place of 2.9. The rest is spread over pyarrow's
accessors for statistics, which the checks of a footer read in full.
