# Bytes written after the name of their type were misread

**Found by:** An independent test of the clients.

**How it showed:** `bytea '\x0102'` was three bytes, where `'\x0102'::bytea` was two.

**Cause:** Only a literal under a cast was respelled for DuckDB.

**Fix:** One that follows `bytea` is too.

**Test:** `test_bytes_after_the_name_of_their_type_are_read_as_in_postgres`, in `tests/postgres/test_values.py`.
