# `(a|ab)(bcd)?` matched too little

**Found by** an independent test of the fixes to the Postgres port, and then random patterns on a real PostgreSQL.

**How it showed.** It matched only `ab` of `abcd`. `(.*?)_(.*)` took too much. `substring` of a group that took no part was empty and not null. With `g`, or in a split, `l*` found other empty matches. A repeated group had another last part.

**Cause.** Postgres takes the longest match, or the shortest if its first quantifier is lazy. DuckDB takes the first. RE2 has a longest-match option, but DuckDB 2.0.1 has no flag or setting for it, and moving alternatives by their spelling was a guess.

**Fix.** `patterns.py` runs the automaton both ways over all texts at once. A pattern passes as written, or with longer alternatives first, only if the two never differ. Otherwise it is refused. A pattern that is not a constant is refused on a row where it has a choice. Of 1,800 random patterns with 25 texts each, 941 agreed, the rest were refused, and none differed.

**Test.** `tests/postgres/test_stars_and_groups.py`, and `test_meaning.py` beside it.
