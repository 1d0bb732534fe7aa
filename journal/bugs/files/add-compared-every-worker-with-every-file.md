# An add compared every worker with every file

**Found by:** [The run on 496 workers](../../measurements/where-the-time-goes.md#faults-that-it-showed). Adding 10,000 files held one front
process at a whole core for 24 s with the pool idle, and then another.

**How it was traced:** With 10,000 tiny files on six local workers, nothing showed: the front used 3.0 s of CPU. With 64 it used 6.5 s, and a
profile put 3.4 s in `listings.differences`. That is 26 s for 496 workers.

**Cause:** For each whole listing, every path of the table that the holder had not listed was looked up, to see whether it should have.

**Fix:** `Table.originals` has each holder's paths. The front then used 3.2 s with 64 workers. These are single runs on a busy machine.

**Not shown:** That the second coordinator began because the first was too busy to answer the client. The longest silence here was 0.34 s, and a client
leaves after about 2. The next large run should say whether an add is still made twice.

**Test:** `tests/tables/test_large_pools.py`.
