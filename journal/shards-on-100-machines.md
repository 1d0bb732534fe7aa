# Shards on 100 machines

**The question.** One machine holds a table of some tens of shards, where no few of them make a job ready, and where the build's exchange never leaves
the page cache. With 2,000 chunks on 100 one-core machines: how long does the build take, how many of the jobs that rollups miss are ready early, and what
limits p95 to ready? Fewer machines cannot hold that table at the measured 20 chunks each.

**The second question.** The first run's tail had three causes that one machine did not reproduce: a column that the shards lacked, scans of windows' edges that
waited behind large reads, and slow submits. Do the fixes remove them?
