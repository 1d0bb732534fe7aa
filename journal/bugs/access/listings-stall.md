# One view, or one wide upload, stalled everyone's listings

**Found by:** an independent test of access and the audit log.

**How it showed:** Each `SHOW TABLES` took 20 s beside a `PIVOT` view of a self-join. An upload of 60,000 columns froze
the coordinator for 16 s.

**Cause:** A listing ran the view's source to find its values, and forgot that this failed. DuckDB described the whole
upload on the event loop, in quadratic time.

**Fix:** A listing finds no values, an outline joins to empty lookups, and a slow failure is remembered until the view's
tables change, for an hour at most. Schemas are described 256 columns at a time, in a thread.

**Cost:** See view-columns-of-an-earlier-table.md.

**Test:** `tests/access/test_listings.py`.
