# Ordered categories from Parquet that has no dictionary (open)

**Found by** an independent check of the fixes to uploads.

**How it shows.** A frame is written with `use_dictionary=False`, read by pyarrow and uploaded. If its row groups meet the
categories in different orders, the upload is refused. Otherwise the `ENUM` has the order in which the rows first have them.

**Cause.** Parquet keeps the order only in its dictionary, so this file has none. pyarrow makes one from the rows, and calls it ordered.
The table that Foresum is given is the same as one whose owner chose that order.

**Tried.** Nothing in the table tells the two apart, so no fix can bring the order back. Taking disagreeing pieces for text would
sort `high` before `low` without a word. So they stay refused, and the message now gives this cause.

**Test.** The two tests of an order that Parquet did not keep, in `tests/client/test_uploads.py`. The second is expected to fail.
