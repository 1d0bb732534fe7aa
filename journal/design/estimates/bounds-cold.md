# The safe cold bound, not the tuned one

## The problem

With no stored sample the unit is a row group, and footers say only how many rows it has and how
large its values get. The most that one unit could add, τ, is then a whole block of the largest
value. That is valid and very wide. A τ taken from the rows seen is narrow, and may be wrong.

## What was tried

`python -m experiments.estimates.tuned_cold_bound FOLDER`, on the row groups of the reference table (512
chunks, about 13 blocks each), 1,000 trials. Safe draws one block in 16. Tuned draws two a chunk by
size, uses their variance, and takes τ as four times the largest weighted row seen.

| Query | Safe: covered | median width | Tuned: covered | median width | ready at ±2% |
| --- | --- | --- | --- | --- | --- |
| total spend | 100% | +5,294% | **91.9%** | 0.2% | 100% |
| video wins | 100% | 24% | 94.9% | 0.1% | 100% |
| fraud spend | 100% | +4,000,000% | 97.0% | 9.4% | 0% |
| fraud, each burst in one row group | 99.4% | +12,000,000% | **51.8%** | 106% | 0.3%, all over 6% wrong |

The first tuned version drew blocks evenly. It covered 84% on total spend, partly because each
file's short last block is unlike the others. That was unfair to it, and was fixed before comparing.

## The choice

Safe, and the tuned bound is not offered. It misses half the time on a layout that real logs have,
and under-covers even on total spend, where a few chunks carry the variance with one degree of
freedom each. A user cannot tell from the output which case they are in.

The cost is large, and the manual says so. Cold, a sum of a heavy-tailed column has a useful value
and lower bound, and an upper bound too wide to use. Counts and rates do better: ±24% for video wins.

## How blocks are drawn

One block is drawn from each run of `stride` blocks in a file, and the draw may fall past the file's
end. Every block then has the same chance whatever the file's length, and a file of one block (text,
or a small Parquet file) needs no special case. Nothing depends on which probes finish first. With
one draw a run, the square of the draw bounds its variance. A variance from pairs of draws is much
tighter, as the table shows, but τ would still set the width.

## Wrong guesses

- A probe of one block in 16 was expected to cost 6% of a scan. It cost 15 to 27% of the scan's CPU
  on the eight broad queries. With one in 32 it is 8 to 14% on four of them, so that is used where
  there are blocks enough for a first look but too few to reach ±2%. The point estimate suffers:
  total spend was 30% low on the one seed tried, since only 4 chunks in 10 are drawn from.
- Probes at first returned all their groups. A cold job with millions of groups stalled its planner,
  and another ran a worker's probe out of memory. A grouped query now probes about two blocks first,
  gives up if they hold over 25,000 groups, and treats running out of memory the same way.

## Chunks that are not even probed

At first they left one bound open, and the value was the bare subtotal: on a table of 36 small files,
a third of the truth. A checker that pairs rows by nearest value, as it must when a key is not
selected, then found 56% to 80% of first cells covered. Now the footers' row counts and ranges close
the bound, and the value is scaled up by rows. The same queries are covered in every cell. The scaled
value carries no slopes, so no bound rests on it.

An unread chunk now widens only its own share: the sampled and probed chunks keep their gamma
interval, and the unread ones add their rows times their range. Probed bounds are cut to the same
limits, which also makes a bare `count(*)` exact from the first snapshot.

Two things were left as they are. A cold float sum stays open: footers omit NaN, one NaN makes the
sum NaN, and "bounded unless there is one" is not the promise that a bound makes. And a probe with
over 64 groups a chunk still serves one snapshot only; later ones fall back to the footers' limits.

## A trial first

A probe of a large table drew up to 40,000 row groups, and made 2 jobs of 42 early. Footers cannot say beforehand which: they limit a total only from above.
So such a probe now draws 1,000. Its variances and τ are then scaled to finer strides, and the coarsest that should make the job ready takes the trial's place. With none, the job reads no more.
Its first snapshot is the wider for that. Every file is still opened, as a file that is lost only when drawn would bias the rest.

Betting bounds were not built. A draw's square still stands for its variance, so a count needs about 10,000 draws for ±2%, and quantiles have no probe.
