# The main job at full size, after mending what the first run showed

**The questions.** [The first full run](the-full-run.md) left three that one machine cannot answer, since there the nodes share cores, a disk and a loopback link.

1. In a crowd, which workers hold up the jobs near p95, and what do a relay, a front, a gateway and a planner spend their cores on? That needs each task's record and profiles of real
   machines. 130 workers are the fewest that form cells.
2. Do the changes that follow help with real relays, and do the builds still fit the disks? The same 130 answer that.
3. What are the release's figures? That needs the largest pool that can be had.
