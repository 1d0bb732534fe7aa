# Gamma intervals, not a confidence sequence

## The problem

A job looks at its bounds after every scanned chunk, and stops at the first look that is narrow
enough. An interval built for one look can fail when the look is chosen by its own width. The known
cure is a confidence sequence, which holds at all looks at once (Howard, Ramdas, McAuliffe and
Sekhon, [arXiv:1810.08240](https://arxiv.org/abs/1810.08240); the abstract and the `confseq`
README were read, not the paper). It was not obvious that we could do without one.

## What was tried

`python -m experiments.estimates.confidence_sequence` scans 512 chunks, largest first, and stops at ±2%.
"Hits" is the expected number of sampled rows that match. The sequence is a gamma mixture of Poisson
likelihood ratios, tuned in its own favour to the count at which it stops. 2,000 trials a row. Each
cell gives the median chunks scanned, the coverage at ready, and the share of jobs right at every look.

| Hits, and chunks | Normal | Gamma with τ | Confidence sequence |
| --- | --- | --- | --- |
| 200, skewed | 275, **88.4%**, 0.0% | 404, 97.0%, 62.3% | 404, 96.9%, 95.3% |
| 1,000, skewed | 126, 94.8%, 0.1% | 148, 95.5%, 50.3% | 246, 99.8%, 97.2% |
| 5,000, skewed | 9, 95.2%, 0.4% | 10, 95.2%, 45.8% | 60, 99.8%, 97.4% |
| 5,000, alike | 246, 95.4%, 49.5% | 256, 95.8%, 53.2% | 407, 99.8%, 97.2% |
| 9,500, alike | 6, 95.3%, 52.6% | 16, 94.9%, 54.9% | 307, 99.6%, 97.8% |
| 12,000, alike | 0, 94.7%, 51.3% | 0, 94.7%, 53.6% | 252, 99.8%, 97.5% |

## The choice

Gamma. Stopping on width costs it nothing that shows: the width is nearly the same whichever way
the estimate errs, so the stop says little about the error. The sequence turns a job that needs no
scan into one that scans half the table, and spends that on a promise we do not make.

The price is in the last figure of each cell. About half of all jobs that look 512 times miss at
*some* look. So the manual promises each snapshot alone, and never their intersection.

## Details that mattered

- Fay and Feuer's abstract (Statistics in Medicine 16, 1997) claims exactness for equal weights, and
  a conservative interval otherwise. Threshold sampling makes the weights nearly equal, so the
  interval is close to exact and has little slack: in the calibration plain sums and counts cover
  about 95 to 97% at ready.
- Rows kept with certainty are added outside the gamma. Inside it they would raise its shape, and so
  take away skew that the uncertain rows really have.
- Quantiles come from Wilson and Hilferty's cube, a few array operations for 20,000 groups. The
  tests hold it within 1% of the exact upper limit, down to no hits.
- A signed sum is two independent gammas, whose errors are combined by root sum of squares.
- For ratios there is no threshold between "few hits" and "many". Every operation computes both the
  interval of its parts and a linear bound from the covariances, and keeps the tighter. The linear
  bound adds a unit of size τ with the most skew that τ allows. The first idea was to add only the
  gamma's excess over the normal limit. On paper that gives 1.95/n for a rate with no exception
  seen, where 3.69/n is needed, so it was never built.
- The seeded test of random queries on messy tables found two faults that the calibration did not:
  a covariance missing for an aggregate that no output uses, and a standard deviation shown for a
  group that turned out to have one row.

## A low figure that was chance

"Chunks all alike", warm, covered 93.6% at ready on seeds 0 to 999. The guess was that stopping at
the first ready look had a cost after all. It was wrong: in 2,930 fresh seeds every job was ready at
±5% with no chunk scanned, so the look was never chosen. Those seeds covered 95.3% (standard error
0.4), and all 3,930 together 94.9%. `python -m experiments.estimates.alike_coverage` redraws that one sample a
million times from the rows' real chances, and covers 95.14%: 2.42% too high and 2.45% too low.
Nothing was widened, and the manual's table keeps its seeds.

## A low figure that was real

Footers give `count(*)` exactly, so every total was cut to what the footers allow. In a trial of 40
seeds a rate that had never missed in 1,000 missed twice. Keeping the tighter of a ratio's two
intervals is safe only because interval arithmetic has slack. With an exact denominator it has none,
and their misses add. On 390 seeds `count(*) FILTER (…) / count(*)` covered 93.6% with the cut and
99.0% without. So totals that meet in one expression are cut only while a chunk is unread, and
"rate over all rows" joined the calibration.

## The calibration after these changes

Both suites were run again on seeds 0 to 999 (the traps at 127539c, the flights at 22169ac, with the
same estimator). No case fails. "Rate over all rows" covers 98.2% warm. The four lowest figures are
as before: 93.6%, 94.5%, and 94.9% twice. Cutting to the footers' limits took the first cold bound of
"giant rows in one row group" from 179 times the truth to 113, and made the cold top destinations
ready before they are exact. Most other cells did not move.
