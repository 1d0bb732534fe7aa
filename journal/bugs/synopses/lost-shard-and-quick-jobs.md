# A job that had lost a shard still took its exact answer for quick

Found by a fault test on 500 machines, and tried again on 8 workers of one machine: 32 million rows, with both holders of a
quarter of the files and shards killed.

**How it showed.** Jobs whose exact answer was judged quick asked for every shard, met the lost one, and gave up all the others.
With `quick_scan` raised to stand for a large pool, two distinct counts were ready from samples after 1.1 and 1.0 s. A sum and a
distinct count with a filter on a column that the shards lack were not ready in 25 s. All were exact once a holder returned.

**Fix.** No exact answer counts as quick while a shard has no holder, so the job first estimates from samples or the other shards.
The two counts then took 0.5 s each, in one run.

A job that needed over three quarters of the shards still asked for them all. While a shard has no holder, it now has waves too,
and a late wave holds the other shards back. Only the planner's rig has shown that.

Two kinds of job still went to the files unready: one that was guessed to need more than all the shards, and one that had sent its reads when the holders
died, as most of a crowd has. The first now has a last wave of every shard that is left. The second starts again, once, as what it has counted has no digests.

**Still open.** Jobs on sharded rollups, and those that shards cannot bound, get no such estimate. A job that the remaining samples and shards cannot make ready waits for the lost files, as every exact answer must.

**Test.** `test_a_cheap_job_has_a_wave_if_a_shard_has_lost_its_holders`.
