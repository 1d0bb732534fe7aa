# Building samples within a hard budget, on an uneven pool

## The rate

**Problem.** Packs must never pass 2% of the table. Their size is known only once they are written,
yet the rate must not depend on the sample that gives the estimates.

**Choice.** Draw once, generously, keeping each row's priority. Pack the ranking sample first. Its
rows and bytes are an independent measure of what a rate costs, and set the estimating sample's rate
with a margin of three standard deviations and 5%. The result was 1.86%, 1.88% and 1.87% on 64 chunks,
512 chunks and one chunk of 1.9 GB.

If the estimating sample still overruns, it is packed again at a lower rate, and an update that
overruns leads to a fresh build. These are the only two places where a rate can depend on its draw.
They see only its total bytes, and treat all chunks alike. The alternative was to break the budget.

## Sharing the work

**Problem.** Machines differ 6.7-fold in speed, and a chunk may be readable on only two of them.

`experiments/synopses/sample_dealing.py` runs the real dealer over 20,000 chunks and 1,000 workers that only
sleep, for 0.25 s a chunk at full speed. The ideal is 12.5 s. Times for fixed shares are computed.

| Chunks | Fixed equal shares | One call at a time, late ones repeated | Dealer's CPU |
| --- | --- | --- | --- |
| on shared storage | 33.3 s | 13.4 s | 0.3 s |
| two copies, placed evenly | 56.7 s | 16.8 s | 1.0 s |
| two copies, placed by speed | 26.7 s | 18.2 s | 1.5 s |

I expected copies placed by speed to do best, and they did not. The likely cause, which I have not
confirmed, is that fast workers begin with the chunks that they share with slow ones, and are left
with those that only they can read.

## What failed

- **Summaries cost more than the draw:** 288 ms against 162 ms for a 64 MB chunk. The first version
  took 393 ms. Aggregates with `FILTER` cost about 40 ms of that, and the minimum and maximum of four
  text columns, measured apart, 89 ms; these now come from the counted values. With packing and
  warming, a build costs 0.6 to 0.7 s a chunk, twice the 0.3 s of the prototype.
- **Uncompressed staging** peaked at 10.0% of the table (512 chunks: 71 s on 5 workers, 0.61 s of CPU
  a chunk). Compressed, in bands of priority so that a
  shallow layer decodes little, it peaks at 5.7% (64 chunks: 0.70 s of CPU a chunk).
- **All value counts in one query** ran out of 1 GB on 200 text columns of 60,000 rows. DuckDB's
  `histogram` needed between 128 and 256 MB for 40 columns of seven values each. They now go 16 at a
  time.
- **A claim stood still while its synopsis was committed,** and could be taken over. Scaling its
  patience by the table's size hid that. Renewing the one key would have fenced the builder's own
  commit, so a second key now beats.
- **A shallow pack asked each worker for all its rows in one call.** With 1,700 chunks a worker on an
  overloaded host, that passed the 15 s timeout, and every chunk was drawn again. A call now names 64.
