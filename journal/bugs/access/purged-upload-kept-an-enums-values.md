# A purged upload kept all the values of a Polars Enum

**Found by** an independent test of purges.

**It showed** as the erased value in the upload's blob, after it had been uploaded again without it, and purged.

**Cause.** Parquet cannot take a dictionary of string views, so the column was kept as it was. Polars also lists
every value in the field's metadata, which was kept too.

**Fix.** At every depth, such a dictionary is first given plain strings, and only Arrow's own metadata is kept.

**Test.** `test_an_upload_keeps_no_unused_value_of_an_enum`
