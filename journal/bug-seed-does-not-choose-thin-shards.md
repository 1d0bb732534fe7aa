# Open: another `seed` gives the same estimate from thin shards

**Found by:** An independent test of early answers.

**How it showed:** Tables that were added with two seeds gave the same click rate, with the same bounds.

**Cause:** One hash deals every table, and thin shards keep the ids at its low end.

**Why it is open:** A slice of a join must have the same ids in each table, and each table has its own seed. If the seed chose the
ids, two tables that each keep one id in 16 would share one in 256, and their shards would no longer meet without an exchange.
So the ids can follow only something that all the joined tables share. That would be a new setting, and a new format of shards.

**Test:** `tests/e2e/test_ready_rows.py::test_another_seed_gives_another_estimate_from_thin_shards`, which is expected to fail.
