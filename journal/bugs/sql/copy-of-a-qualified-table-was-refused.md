# A COPY of a qualified table was refused

**Found by** an independent test of the clients.

**How it showed.** Over Postgres, `COPY public.t TO 'folder'` was refused, though `COPY public.t TO STDOUT` worked.

**Cause.** `public.` was dropped only from a name that follows `FROM` or `JOIN`.

**Fix.** It is dropped after `COPY` too.

**Test.** `tests/unload/test_reading_back.py`.
