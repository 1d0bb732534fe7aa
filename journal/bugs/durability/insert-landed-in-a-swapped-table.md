# After an upgrade, an INSERT landed in a table that had taken the name

**Found by** an independent test of upgrades.

**How it showed.** Two of 0.5.0's tables were swapped under a running `INSERT`, and its row went into the other.

**Cause.** Tables are told apart by `Entry.birth`, which was empty for all of those.

**Fix.** A rename gives a birth to a table that has none. An empty one under a name is then always the first table, so
neither an upgrade nor a restore needs a step.

**Test.** `tests/access/test_identity.py`.
