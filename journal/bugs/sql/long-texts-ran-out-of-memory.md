# Grouping by a few long texts ran out of memory

**Found by** independent tests of sizes and of jobs under load.

**It showed** as "malloc of size 3200000000 failed", for a median by 20 texts in a file of 9 MB, and for 36 keys of 140
KB among short ones.

**Cause.** State was sized by its codes, and then spelt out. Arrow reserves a dictionary's mean length for every row.
Scans listed up to 2 million rows at once, however long.

**Fix.** State counts its long texts as they will be spelt, and is expanded in parts. A job that runs out of memory
scans 2,048 rows at a time from then on. That alone was not enough: malloc does not reuse a freed aligned array for one
of the same size, so those scans have it map their arrays. Thousands of different texts of 3 KB in a million rows are
still very slow.

**Cost.** A pass over the codes of dictionaries that have a text of over 64 bytes.

**Tests.** `tests/e2e/test_ending.py` and `tests/fold/test_long_texts.py`.
