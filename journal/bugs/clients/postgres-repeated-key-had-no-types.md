# `0.5 IN (SELECT ...)` was rounded in a repeated group's key

**Found by** the seeded comparison with a real PostgreSQL, once it had groups.

**Cause.** One copy was given types by itself. It then matched no other, so the plan failed and no rule applied.

**Fix.** That is refused, with the advice to give the key's position.

**Test.** Lines of `tests/postgres/meanings.sql`.
