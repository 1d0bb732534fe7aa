# Another `seed` gave the same estimate from thin shards

**Found by:** An independent test of early answers.

**How it showed:** Tables that were added with two seeds gave the same click rate, with the same bounds.

**Cause:** One hash deals every table, and thin shards kept the ids at its low end. A first attempt stopped there: a slice of a join
must have the same ids in each table, and each table draws its own seed.

**Fix:** A seed that the user gives shuffles the hash's 256 parts, and thin shards keep the first ones. Tables that were given none
keep the hash's own order, as do all stored tables. The hash itself is unchanged, so whole shards still meet without an exchange,
and can still serve a slice. A salt would have lost both. A thinner table's part lies within a thicker one's, and two seeds share
keys only as two random samples do. A plan numbers its ranges in the same order, so drawing, tiers and a snapshot's basis are as they were.

The exchange had its own copy of the rule that gives a key its shard, which the shuffle made wrong. Estimates of seeded joins then
missed by far, and `tests/differential/test_sharded.py` caught it. Both now call `dealing.homes`.

**Tried first:** The seed's low bits chose one run of the hash. Thin shards of a sixteenth have only 16 such runs, so seeds 1 and 17
kept the same ids, and so did 0 and none.

**Cost:** A join of tables with unlike seeds follows the largest seeded one. It is still early, but each slice scans the others' files,
unless they have whole shards by that id. A seeded slice lies in up to 16 whole shards, and not in a run of them.

**Tests:** The last two of `tests/e2e/test_ready_rows.py`, and `tests/sharding/test_thin.py::test_any_two_seeds_share_keys_only_by_chance`.
