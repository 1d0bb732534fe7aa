# `public.t` read a CTE named `t`

**Found by** an independent test of clients, against PostgreSQL 15. It showed as a wrong value with no message.

**Cause.** The gateway deletes the schema from the tokens.

**Fix.** It leaves a comment in its place, and the translation renames a CTE that would hide such a table.

**Test.** `tests/postgres/test_meaning.py`.
