# A made table spelt out a hidden column's categories

**Found by** an independent test of the fixes of access.

**How it showed.** Its owner replaced a granted table with `SELECT a, typeof(a) FROM t`. Bob kept his grant, and the text listed
categories that only a hidden column used.

**Cause.** A made table's `ENUM`s keep only their own values, so the columns that lent others were not counted among its sources.

**Fix.** They count if the query has a word that can spell out a type.

**Test.** `test_one_that_spells_out_its_type_loses_them` in `tests/access/test_hidden_categories.py`.
