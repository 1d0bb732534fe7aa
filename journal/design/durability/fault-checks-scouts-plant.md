# A planted bug was caught by one seed in a thousand

`test_shard_plants.py` plants a bug in the scouts, and needs one of 999 schedules to catch it. At 0.4.0 a search of those seeds found only 852. Fixes to drains and to the order of sets
changed the schedules' steps, and then none did. The checker had not gone blind: of the next 2,200 seeds, at least 26 caught it.

Only a fifth of the simulated queries are scouted. Under this plant all now are, with the same seeds, limit and assertions, and at least 17 of the 999 catch it.
