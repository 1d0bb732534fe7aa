# The largest light key

## The problem

On [130 machines](../../measurements/sharded-rollups-and-relays.md), a first wave left a count of wins by advertiser 295 to 700 times too wide. By the table's
own figures it should have been under 100. A wave's bounds allow for the largest key that is not on the heavy list, so that list was suspect.

It was chosen from the two shallowest layers of the ranking sample. Those have about 130,000 weighted rows, and fewer once they are thinned to equal chances.
The 256th key is then seen a few times, and some far larger key is missed by chance. This is the largest light key over the true 257th, as the median of 20 draws from
the reference table's law:

| Rows, at equal chances | 50,000 | 100,000 | 250,000 | 1 million | 4 million |
| --- | --- | --- | --- | --- | --- |
| Times too large | 2.9 | 2.2 | 1.65 | 1.28 | 1.13 |

The [earlier forecasts](more-jobs-ready-from-waves.md) took the list to be perfect, and so did not show this. The run's own list was not kept, so the cause is inferred.

## What was built

- **A deeper sample ranks the heavy keys.** It has a hundredth of the table's rows, up to about 2.5 million or 160 MB, and only the key's column is decoded. Rows count by their
  inverse chances. A table gets it with its next sharding, as the list is part of the dealing.
- **One vast key no longer uses up the share that peaks follow.** A span's bound on its small keys is the greatest of any segment's. That came from the segment with the largest key,
  where the 40% of rows that are followed reached the fewest others. A key now counts for at most 1% towards it.
- **A wave in a crowd calls fewer workers.** A shard with a digest took 7.2 ms alone, and 3.5 ms more for each further one, before any message. So each worker is given as many as a read of all
  the shards would give it, unless that leaves under 32 workers. For 512 of 4,096 shards on 500 workers, that is 63 calls in place of 160. This was not timed on a pool.

No bound's formula changed. Peaks are exact facts whichever keys are followed.

## What each gains

These are **forecasts.** Eight real shards at the density of 15 billion rows gave digests for the 114 jobs a crowd that read rows of shards in that run. The product's estimator then said
what share each needs. The peaks took in four keys of the given rank. A job costs its share times the read's measured CPU or bytes, and 0.03 s for its calls.

| Each on top of the last | Pool seconds to ready | Without the 25 dearest | Jobs that need over 75% |
| --- | --- | --- | --- |
| The largest light key has rank 55 | 14.3 | 4.77 | 66 |
| Rank 180 | 13.5 | 4.53 | 61 |
| No key counts for over 1% | 13.3 | 4.41 | 60 |

| Not built | Gain, without the dearest |
| --- | --- |
| Follow large spread rows, so that the dearest row does not bound every value | 0.7% |
| Bound each span apart, so that an hour allows only for its own span's small keys | 0.2% |
| Follow every key, for over twice the cost of peaks | 4%, of which the cap above has most |
| A tenth of the allowance, which no known fact gives | 15% |
| No allowance, which is unsound | 21% |
| First waves of just the size that is needed | 0.16 s of the 13.3 |

**The wrong guess was that the allowance is most of what is left.** Even with none, 47 jobs need over three quarters of the shards. They rank by an extreme, group by the key,
or have groups too small for ±2%. To spread thousands of keys would lower it sevenfold, but by calculation a distinct count of under 100,000 could then not be early.
