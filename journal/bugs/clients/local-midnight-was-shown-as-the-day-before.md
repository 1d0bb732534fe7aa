# A local midnight was shown as 23:00 of the day before

Found by an independent test of the clients.

**How it showed.** In any summer past 2037, and in zones whose rules are newer than the host's.

**Cause.** DuckDB computed the time by its own rules, and Arrow spelt it by the host's.

**Fix.** The offsets come from DuckDB, once for each distinct second. Answers in UTC do not load it.

**Test.** `tests/client/test_zone_rules.py`.
