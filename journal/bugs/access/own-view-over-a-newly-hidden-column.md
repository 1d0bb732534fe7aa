# A reader's own view changed its meaning when a column was hidden

**Found by** an independent test of statements and grants.

**How it showed.** Bob made `v(who, land, amount) AS SELECT * FROM b`, and the first column was then hidden from him.
`sum(amount)` was an exact 300 for 15. Another's view over his `UNION ALL` of stars gave 0 for 1.

**Cause.** A star in one's own view was always let through, as if it had been written under today's grants.

**Fix.** A view records the columns that its maker had of any table granted in part. It is let through only while those
are unchanged, and not beneath another's view. `unnamed_subquery.x` is now followed too.

**Cost.** A stored view has the new field `granted`. One from an earlier release has none, so if it needs this leeway
its maker must make it again.

**Test.** The two tests of `ones_own_view_is` in `tests/access/test_hidden_in_views.py`.
