# A damaged sector in a worker's state gave a wrong exact answer

**Found by** an independent test of large state under faults. A search for the same mistake found the other files.

**How it showed.** With 512 bytes of a held run zeroed, a distinct count was exact and too low. A sum over a table that
DuckDB had spilled changed in the same way.

**Cause.** Held runs were checked only by size. Fetched parts, pages of answers, staged rows of samples and rollups,
candidates and DuckDB's spills were not checked at all.

**Fix.** A block has a checksum of its header and of each 16 KB of its rows, and a reader checks the pages that its
slice touches. The other files end in a checksum. A damaged file is deleted, and made again as a lost one is. None of
these files outlives its worker, so nothing migrates, but blocks cross between workers in the new form. DuckDB has no
checksum of its spills but the tag of its cipher, so that is turned on. It is slow: on a busy machine, making and
reading a table of 240 MB in 64 MB of memory took 10.1 s in place of 0.9 s. Only a query that passes an executor's
memory in DuckDB pays that.

**Test.** `tests/fold/test_damage.py`.
