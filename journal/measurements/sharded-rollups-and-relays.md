# Sharded rollups and level crowds, on 130 machines

**The questions.** One machine has neither a table of billions of rows nor relays with cores and links of their own. So it cannot answer these:

1. [Sharded rollups](../design/synopses/sharded-rollups.md) are on by default from a billion rows. They have never run on a real table that large, or through the build's relays.
   Are they built, and are the answers right? What share of a crowd do they serve, and what do they save and cost?
2. The [new scheduling of crowds](../design/jobs/level-crowds.md) has been shown only in simulation. With real relays, where does a crowd's p95 go now?
   Is the fast class still the tail, and how much of a relay's core do its tasks get?

The run asks for 130 workers of one core, with 20 chunks each, and uses the scripts of [the run on 496 machines](where-the-time-goes.md).
