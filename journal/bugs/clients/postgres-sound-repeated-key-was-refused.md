# `GROUP BY price IN (SELECT ...)` was refused though nothing was rounded

**Found by** an independent comparison with a real PostgreSQL. 0.4.0 answered it.

**Cause.** Types were asked of one copy of the key, which then matched no other. Every such key was refused for that.

**Fix.** All copies are marked alike, so their types are found. Only a key that needs a cast is still refused.

**Test.** A line of `tests/postgres/meanings.sql`.
