# An erased S3 object counted again if it was uploaded another way

**Found by:** an independent test of the operator's tools.

**How it showed:** An object that was written in parts was erased and purged. The same bytes came back by a plain PUT,
or as a local file, and were counted.

**Cause:** An object was known only by its ETag, which also depends on how it was put.

**Fix:** A chunk in S3 also has a fingerprint of the bytes that its inspection fetches anyway. For Parquet of over 256
KB that is its size and footer, so such an object is still not known as a local file, nor the reverse.

**Cost:** 25 bytes for each object in a table's version. Objects that an earlier release inspected are known only by
their ETags.

**Test:** `tests/tables/test_s3.py`.
