# A view's listed columns showed an earlier private table

**Found by:** an independent test of access and the audit log.

**How it showed:** A private upload with a `PIVOT` view was replaced by a shared one. Everyone was then told the old
values, as the view's columns, even after a purge. An `ENUM`'s values did the same, and so did the stored columns of a
view that no longer compiled.

**Cause:** A view's columns were cached by its text and its tables' column types, for all users.

**Fix:** A view whose columns depend on rows is listed with none. The cache's key has each table's guard and its lineage
or rows. Stored columns are shown to others only if the view was made from shared tables.

**Cost:** Tools list no columns for a view with an unlisted `PIVOT`. A broken view from an earlier release lists its old
columns only to its maker and operators.

**Test:** `tests/access/test_listings.py`.
