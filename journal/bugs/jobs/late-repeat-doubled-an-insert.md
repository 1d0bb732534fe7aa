# A late repeat doubled an INSERT

**Found by** an independent test of writes.

**How it showed.** The same HTTP request added its row again, once its job had expired and been forgotten.

**Cause.** The job was the statement's only receipt.

**Fix.** The commit that records a statement's job also writes a receipt. The last 16,384 are kept, above a floor of their
own. With the other calls' floor, a few INSERTs a second would have made a long add too old.

**Test.** `tests/durability/test_repeats.py`.
