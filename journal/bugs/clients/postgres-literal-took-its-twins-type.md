# A quoted text took the type of its twin elsewhere

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** A text was read as bytes or as a time, if the same text stood beside such a column in that query.

**Cause.** A literal with no cast in the plan was thought to be the copy of a key of a group.

**Fix.** Literals are twins only if what is around them is alike too.

**Test.** `tests/postgres/test_meaning.py`.
