# Distinct counts of ids with a pattern were too low

**Found by** an independent test of shortcuts and error bounds.

**How it showed.** A ready count of ids such as `shop0042-cus0173` was 14% low, for every seed.

**Cause.** Keys came from DuckDB's hash, which gives a million such ids 863,696 values. The seed was mixed in
afterwards. The hash of a HUGEINT has the same fault.

**Fix.** Any id but an integer of up to 64 bits is hashed with MD5. The check that a key sample carries covers the new
function, and a job ignores a sample whose check differs. The tables' edition rose, so an upgrade builds key samples and
layouts again. Drawing a key sample or banding a block by text ids costs an MD5 for each dictionary entry.

**Test.** `tests/excerpts/test_hashing.py`.
