# To place shards took seconds when a zone came or went

**Found by:** An independent test of cells. It runs on a thread of the front, in each round of repair.

**Cause:** With no more zones than copies, the next seats were seldom in the zone that a shard lacked, so each copy went through all the workers.
Levelling also tried the same giver against the same zone again and again, through all its shards.

**Fix:** A heap of workers for each zone, and a round of levelling remembers which pairs were refused. With three zones, three copies and 500 workers,
a zone's return took 3.4 s, and takes 0.28.

**Test:** `test_to_place_shards_is_not_quadratic_with_few_zones`.
