# Rolling up small files together raised a `KeyError`

**Found by** an independent test of the code of large pools.

**How it showed.** With 64 or more small files and a negative zero, each bundled task of a build logged an internal error twice. Its
files were then read singly, so answers were right.

**Cause.** Once the kernel had declined a bundle, the fallback tried the kernel again, with a key `_chunk` that its layout lacked.

**Fix.** The fallback goes straight to DuckDB.

**Test.** `test_small_files_are_rolled_up_together_though_the_kernel_declines` in `tests/rollups/test_answers.py`.
