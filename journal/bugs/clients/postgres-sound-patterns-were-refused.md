# Patterns that 0.4.0 answered rightly were refused

**Found by** an independent test of the check of patterns.

**How it showed.** `substring(s FROM '(.*?)_.*')` and `(\w+ )+` were refused.

**Cause.** No spelling gave the shortest match, and any repeated group of varying length was held to be unsafe.

**Fix.** A lazy pattern is also tried with its last quantifier lazy. A repeated group passes if no match of it begins another, or none ends
another, as a text then splits in one way only. `([a-z]+,?)+` stays refused: 0.4.0 gave another group than Postgres.

**Test.** Lines of `tests/postgres/meanings.sql`.
