# The main job at full size

**The questions.** One machine has neither 15 billion rows, nor hundreds of links, disks and relays. So it cannot answer these, for a pool set up as the manual advises, with announced files, three copies and zones:

1. What are the median and p95 to ready, for two jobs a second and for 600 at once, and what is the limit now?
2. How many jobs a second can it take with no growing queue?
3. What do jobs see when a random 5% of the workers and a coordinator are lost under load?
4. How soon are narrow ad-hoc questions ready?
5. How long do the first samples and all the synopses take?

The run asks for 1,000 machines. First 130, the fewest that form cells, show whether the new order of jobs, the builds and three copies work with real relays, and that the scripts run unattended.
