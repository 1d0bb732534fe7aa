# A time zone of no offset was refused over Postgres

**Found by** an independent test of clients.

**How it showed.** `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE` failed. 0.2.0 ignored it, which was right for that offset alone.

**Cause.** The fix of ignored offsets refused them all.

**Fix.** An offset of zero, and `utc` in any case, set UTC.

**Test.** `test_a_zone_of_no_offset_is_utc` in `tests/postgres/test_queries.py`.
