# Another `seed` gave the same estimate from thin shards

**Found by:** An independent test of early answers.

**How it showed:** Tables that were added with two seeds gave the same click rate, with the same bounds.

**Cause:** One hash deals every table, and thin shards kept the ids at its low end. A first attempt stopped there: a slice of a join
must have the same ids in each table, and each table draws its own seed.

**Fix:** A seed that the user gives now chooses which part of the hash is kept, as `Sharding.prefix`. A seed that was drawn counts
as 0, so tables with none still keep the same ids, as do all stored tables. The hash itself is unchanged, so whole shards still meet
without an exchange, and can still serve a slice. A salt would have lost both.

The prefix is the seed's low bits, reversed. So a thinner table's part lies within a thicker one's, and the seeds from 0 to 15 share
no id. Thin shards of a sixteenth have only those 16 parts, so seeds that differ by a multiple of 16 may keep the same ids.
A plan numbers its ranges from its own part, by an xor, so drawing, tiers and a snapshot's basis are as they were.

**Still open:** The manual promises this of any other seed, and 1 and 17 keep the same ids. A strict expected failure shows it:
`tests/sharding/test_thin.py::test_seeds_that_are_16_apart_choose_other_keys`.

**Cost:** A join of tables with unlike seeds follows the largest seeded one. It is still early, but each slice scans the others' files,
unless they have whole shards by that id.

**Tests:** The last two of `tests/e2e/test_ready_rows.py`, and `tests/sharding/test_thin.py::test_a_seed_chooses_their_keys`.
